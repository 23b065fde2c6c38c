// Package dataset derives accounts, identities, a follow graph and repositories from a seed.
//
// Everything but the DID table is computed on demand. A did:plc is the hash of a signed operation, which is too
// expensive to repeat for every follow record, so the table is computed once, in ranges that generators exchange.
// A Dataset is safe for concurrent use once its table is complete.
package dataset

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/testing/loadgen/population"
)

// Account is an index from 0 to Config.Accounts-1. Popularity falls as the index rises.
type Account int32

// MostFollowed is the account that has exactly Config.Followers followers.
const MostFollowed Account = 0

// Limits of Config.
const (
	MinAccounts     = 1000
	MaxAccounts     = 100_000_000
	MaxMeanFollows  = 100
	MaxPopularPosts = 10_000
)

const (
	// maxFollows bounds the exponential distribution, and is well below MinAccounts so that distinct subjects exist.
	maxFollows = 700
	// popularityOffset flattens the head of the Zipf distribution: with 30 million accounts and 60 follows each, the
	// most popular account after MostFollowed has about 1.4 million followers.
	popularityOffset = 100
)

// Salts separate the random sequences of one account.
const (
	saltFollows = iota
	saltPosts
	saltText
	saltSigningKey
	saltRotationKey
	saltAvatar
)

// Config is the size of a Dataset.
type Config struct {
	Accounts    int `yaml:"accounts"`
	MeanFollows int `yaml:"meanFollows"` // Of the accounts that are not Readers.
	Followers   int `yaml:"followers"`   // Of MostFollowed.
	// PopularPosts is the number of additional initial posts of MostFollowed. It falls with popularity.
	PopularPosts   int     `yaml:"popularPosts"`
	AvatarFraction float64 `yaml:"avatarFraction"`
	Readers        Readers `yaml:"readers"`
}

// Validate returns an error that names the first field that is out of range.
func (c Config) Validate() error {
	switch {
	case c.Accounts < MinAccounts || c.Accounts > MaxAccounts:
		return fmt.Errorf("accounts is %d, expected %d to %d", c.Accounts, MinAccounts, MaxAccounts)
	case c.MeanFollows < 1 || c.MeanFollows > MaxMeanFollows:
		return fmt.Errorf("meanFollows is %d, expected 1 to %d", c.MeanFollows, MaxMeanFollows)
	case c.Followers < 1 || c.Followers >= c.Accounts:
		return fmt.Errorf("followers is %d, expected 1 to %d", c.Followers, c.Accounts-1)
	case c.PopularPosts < 0 || c.PopularPosts > MaxPopularPosts:
		return fmt.Errorf("popularPosts is %d, expected 0 to %d", c.PopularPosts, MaxPopularPosts)
	case !(c.AvatarFraction >= 0 && c.AvatarFraction <= 1):
		return fmt.Errorf("avatarFraction is %v, expected 0 to 1", c.AvatarFraction)
	}
	return c.Readers.validate(c.Accounts)
}

// Dataset is the initial state of a network.
type Dataset struct {
	Config
	HostURLs []string

	seed      uint64
	corpus    string
	templates []plc.Data // By host: the fields that all of its identities share.
	table     []byte     // The plc.DIDHash of each account.
	slots     []uint16   // By account; set by IndexTable.
	buckets   []Account  // A hash table by DID with linear probing, of account+1 or 0; set by IndexTable.
}

// New returns a Dataset whose DID table is empty. config must be valid.
func New(config Config, seed uint64, hostURLs []string) *Dataset {
	d := &Dataset{
		Config: config, HostURLs: hostURLs, seed: seed, corpus: population.GenerateCorpus(seed),
		table: make([]byte, config.Accounts*didHashBytes),
	}
	for hostIndex, hostURL := range hostURLs {
		d.templates = append(d.templates, plc.Data{}.WithHost(hostURL).WithRotationKeys(d.DeriveRotationKey(hostIndex).Public()))
	}
	return d
}

// GetHostIndex returns the host that an account's genesis operation names.
func (d *Dataset) GetHostIndex(account Account) int { return int(account) % len(d.HostURLs) }

// GetDID returns the DID of an account.
func (d *Dataset) GetDID(account Account) ids.DID { return d.GetDIDHash(account).DID() }

// DeriveSigningKey returns the key of an account while it is on the given host.
func (d *Dataset) DeriveSigningKey(account Account, hostIndex int) signing.PrivateKey {
	return d.deriveKey(saltSigningKey, uint64(account), uint64(hostIndex))
}

// DeriveRotationKey returns the rotation key that all identities of a host share.
func (d *Dataset) DeriveRotationKey(hostIndex int) signing.PrivateKey {
	return d.deriveKey(saltRotationKey, uint64(hostIndex))
}

func (d *Dataset) deriveKey(values ...uint64) signing.PrivateKey {
	material := binary.BigEndian.AppendUint64(make([]byte, 0, 32), d.seed)
	for _, value := range values {
		material = binary.BigEndian.AppendUint64(material, value)
	}
	return signing.DerivePrivateKey(signing.K256, material)
}

// PickPopular draws an account other than MostFollowed from a Zipf distribution with exponent 1.
func (d *Dataset) PickPopular(random *rand.Rand) Account {
	ratio := float64(d.Accounts-1+popularityOffset) / popularityOffset
	rank := int(popularityOffset*math.Exp(random.Float64()*math.Log(ratio))) - popularityOffset
	return Account(min(1+rank, d.Accounts-1))
}

// PickUniform draws an account other than MostFollowed.
func (d *Dataset) PickUniform(random *rand.Rand) Account {
	return Account(1 + random.IntN(d.Accounts-1))
}

// Permute maps the indexes below Accounts-1 one-to-one to the accounts after MostFollowed, in a scattered order.
func (d *Dataset) Permute(index int) Account {
	const prime = math.MaxInt32 // Above MaxAccounts, and therefore coprime to the modulus.
	return Account(1 + index*prime%(d.Accounts-1))
}

// IsFollower reports whether account follows MostFollowed.
func (d *Dataset) IsFollower(account Account) bool {
	return account != MostFollowed && int(d.Permute(int(account)-1)) <= d.Followers
}

// ListFollows returns the distinct accounts that an account follows, at least one of them.
func (d *Dataset) ListFollows(account Account) []Account {
	random := population.NewRandom(d.seed, saltFollows, uint64(account))
	count := d.drawFollowCount(account, random)
	follows, isFollowed := make([]Account, 0, count), make(map[Account]bool, count)
	if d.IsFollower(account) {
		follows = append(follows, MostFollowed)
	}
	for len(follows) < count {
		if subject := d.PickPopular(random); subject != account && !isFollowed[subject] {
			follows, isFollowed[subject] = append(follows, subject), true
		}
	}
	return follows
}
