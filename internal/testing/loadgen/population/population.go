// Package population is the load generator's model of the accounts and their records.
//
// The follow graph and the bulk-loaded records are functions of the seed, so they take no memory and every load
// generator of a run knows them. Only the writes of the measured traffic are stored, in a journal per account.
// Once every DID is set, a Population is safe for concurrent use.
package population

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// ID is the index of an account. Classes take consecutive ranges, in their order.
type ID uint32

// maxRecordsPerKind keeps the bulk-loaded records of one kind at least 10 ms apart.
const maxRecordsPerKind = 200_000_000

// Salts separate the random sequences that the seed determines.
const (
	saltAttributes = iota
	saltFollows
	saltKey
	saltContent
	saltSubject
	saltSample
	saltKeyType
)

// Account is the state of one account.
type Account struct {
	did    didSuffix
	counts [bulkKindCount]uint32
	class  uint8
	// LoadedRev is the revision that every view had before the traffic started. It is 0 in other shares.
	LoadedRev ids.TID

	host     atomic.Uint32
	inactive atomic.Bool
	damaged  atomic.Bool
	head     atomic.Uint64
	token    atomic.Pointer[string]
	journal  atomic.Pointer[journal]
}

// Host returns the index of the account's current host.
func (a *Account) Host() int { return int(a.host.Load()) }

// Token returns the access token, which only the owning share has.
func (a *Account) Token() string {
	if token := a.token.Load(); token != nil {
		return *token
	}
	return ""
}

// SetSession sets the account's host and its access token there.
func (a *Account) SetSession(host int, token string) {
	a.host.Store(uint32(host))
	a.token.Store(&token)
}

// Head returns the highest acknowledged revision.
func (a *Account) Head() ids.TID { return ids.TID(a.head.Load()) }

// AdvanceHead records an acknowledged revision.
func (a *Account) AdvanceHead(rev ids.TID) {
	for head := a.head.Load(); uint64(rev) > head && !a.head.CompareAndSwap(head, uint64(rev)); {
		head = a.head.Load()
	}
}

// Inactive reports whether the account's last acknowledged status hides it.
func (a *Account) Inactive() bool { return a.inactive.Load() }

// SetInactive records an acknowledged change of status.
func (a *Account) SetInactive(isInactive bool) { a.inactive.Store(isInactive) }

// Damaged reports whether a fault has withheld or falsified a commit of the account, or moved it.
func (a *Account) Damaged() bool { return a.damaged.Load() }

// SetDamaged records such a fault.
func (a *Account) SetDamaged() { a.damaged.Store(true) }

// BulkCount returns the number of bulk-loaded records of a kind.
func (a *Account) BulkCount(kind Kind) int {
	if kind >= bulkKindCount {
		return 0
	}
	return int(a.counts[kind])
}

// BulkTotal returns the number of bulk-loaded records.
func (a *Account) BulkTotal() int {
	total := 0
	for _, count := range a.counts {
		total += int(count)
	}
	return total
}

// Population is the model of all accounts of a workload.
type Population struct {
	Share Share
	// Reused is true if an earlier run loaded the accounts. Its other writes are not in the model.
	Reused bool

	definition *workload.Workload
	created    time.Time
	accounts   []Account
	idsByDID   map[didSuffix]ID
	classStart []ID // The first account of each class, and then the account count.
	volatile   []bool
	// definedCount is the number of accounts in the workload, which Truncate does not change.
	definedCount int
	// referencedCount is the number of accounts before the trailing classes that nobody follows, likes or reads.
	referencedCount int
	// exactlyFollowed lists the accounts with a stated follower count.
	exactlyFollowed []ID
	corpus          string
	// cachedRefs is a direct-mapped cache, which saves encoding and hashing a popular post for each like.
	cachedRefs [1 << 19]atomic.Pointer[PostRef]

	popular, authors, writers, readers Sampler
}

// New derives the population from a workload. Accounts have no DID yet.
func New(definition *workload.Workload, share Share, hostCount int) (*Population, error) {
	p := &Population{
		Share: share, definition: definition, created: time.Now(),
		accounts: make([]Account, definition.Population.AccountCount()),
		corpus:   GenerateCorpus(definition.Seed),
	}
	p.definedCount = len(p.accounts)
	if share.Count > len(p.accounts) {
		return nil, fmt.Errorf("%d shares are more than the %d accounts", share.Count, len(p.accounts))
	}
	if err := p.assignClasses(hostCount); err != nil {
		return nil, err
	}
	p.drawAttributes(hostCount)
	if p.authors.Empty() {
		return nil, errors.New("no account has both posts and popularity, so nothing can be liked or read")
	}
	if err := p.checkActivity(); err != nil {
		return nil, err
	}
	return p, nil
}

func (p *Population) assignClasses(hostCount int) error {
	next := ID(0)
	for index, class := range p.definition.Population.Classes {
		if class.Host != nil && *class.Host >= hostCount {
			return fmt.Errorf("class %s has host=%d, but the network has %d hosts", class.Name, *class.Host, hostCount)
		}
		p.classStart = append(p.classStart, next)
		p.volatile = append(p.volatile, p.definition.HasBulkWrites(class.Name) || p.definition.IsFaultSubject(class.Name))
		for range class.Count {
			p.accounts[next].class = uint8(index)
			if class.Followers > 0 {
				p.exactlyFollowed = append(p.exactlyFollowed, next)
			}
			next++
		}
		if class.Followers > 0 || class.Popularity != workload.Constant(0) {
			p.referencedCount = int(next)
		}
	}
	p.classStart = append(p.classStart, next)
	return nil
}

func (p *Population) drawAttributes(hostCount int) {
	count := len(p.accounts)
	hosts := NewZipfSampler(hostCount, p.definition.Population.HostSkew)
	popularity, writeActivity, readActivity := make([]float32, count), make([]float32, count), make([]float32, count)
	for id := range ID(count) {
		account, class, random := &p.accounts[id], p.Class(id), p.newRandom(saltAttributes, id, 0)
		hostIndex := hosts.Pick(random)
		for p.definition.IsDestroyed(int(hostIndex)) {
			hostIndex = hosts.Pick(random)
		}
		account.host.Store(uint32(hostIndex))
		if class.Host != nil {
			account.host.Store(uint32(*class.Host))
		}
		account.counts = [bulkKindCount]uint32{
			Post:   uint32(class.Posts.SampleInt(random, maxRecordsPerKind)),
			Reply:  uint32(class.Replies.SampleInt(random, maxRecordsPerKind)),
			Like:   uint32(class.Likes.SampleInt(random, maxRecordsPerKind)),
			Repost: uint32(class.Reposts.SampleInt(random, maxRecordsPerKind)),
			Follow: uint32(len(p.listExactFollows(id)) + class.Follows.SampleInt(random, max(0, p.referencedCount-1-len(p.exactlyFollowed)))),
		}
		popularity[id] = float32(class.Popularity.Sample(random))
		if p.Share.Owns(id) && !p.IsVolatile(id) {
			writeActivity[id], readActivity[id] = float32(class.WriteActivity.Sample(random)), float32(class.ReadActivity.Sample(random))
		}
	}
	p.popular = NewSampler(count, func(index int) float64 { return float64(popularity[index]) })
	p.authors = NewSampler(count, func(index int) float64 {
		return float64(popularity[index]) * float64(min(p.accounts[index].counts[Post], 1))
	})
	p.writers = p.newOwnedSampler(writeActivity)
	p.readers = p.newOwnedSampler(readActivity)
}

func (p *Population) newOwnedSampler(weights []float32) Sampler {
	return NewSampler(p.OwnedCount(), func(index int) float64 { return float64(weights[p.OwnedID(index)]) })
}

func (p *Population) newRandom(salt uint64, id ID, value uint64) *rand.Rand {
	return NewRandom(p.definition.Seed, salt, uint64(id), value)
}

// IsInSample reports whether the account is in a fixed pseudorandom fraction of the population. A smaller fraction
// selects a subset of a larger one.
func (p *Population) IsInSample(id ID, fraction float64) bool {
	return float64(hash(p.definition.Seed, saltSample, uint64(id))>>11)/(1<<53) < fraction
}

// UsesP256 reports whether the account asks for a P-256 signing key instead of a K-256 key.
func (p *Population) UsesP256(id ID) bool {
	return p.newRandom(saltKeyType, id, 0).Float64() < p.definition.Population.P256Fraction
}

// Len returns the number of accounts in all shares.
func (p *Population) Len() int { return len(p.accounts) }

// Truncate keeps only the first count accounts, which must include the referenced ones. Their records do not change.
// No other call may be concurrent.
func (p *Population) Truncate(count int) error {
	p.accounts = p.accounts[:count]
	for index, start := range p.classStart {
		p.classStart[index] = min(start, ID(count))
	}
	p.writers, p.readers = p.writers.Truncate(p.OwnedCount()), p.readers.Truncate(p.OwnedCount())
	return p.checkActivity()
}

func (p *Population) checkActivity() error {
	if p.writers.Empty() || p.readers.Empty() {
		return fmt.Errorf("share %s has no account with writeActivity, or none with readActivity", p.Share)
	}
	return nil
}

// ReferencedCount returns the number of accounts, from the first, whose DIDs can be in bulk-loaded records.
func (p *Population) ReferencedCount() int { return p.referencedCount }

// OwnedCount returns the number of accounts in this share.
func (p *Population) OwnedCount() int { return p.Share.Divide(len(p.accounts) - p.Share.Index) }

// OwnedID returns the account at index, which is below OwnedCount.
func (p *Population) OwnedID(index int) ID { return ID(index*p.Share.Count + p.Share.Index) }

// Owned yields the accounts of this share.
func (p *Population) Owned() iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for index := 0; index < p.OwnedCount() && yield(p.OwnedID(index)); index++ {
		}
	}
}

// CountOwnedRecords returns the number of bulk-loaded records of this share, profiles included.
func (p *Population) CountOwnedRecords() int {
	count := 0
	for id := range p.Owned() {
		count += 1 + p.accounts[id].BulkTotal()
	}
	return count
}

// Account returns the state of an account.
func (p *Population) Account(id ID) *Account { return &p.accounts[id] }

// Class returns the class of an account.
func (p *Population) Class(id ID) *workload.Class {
	return &p.definition.Population.Classes[p.accounts[id].class]
}

// FirstOfClass returns the first account of a class of the workload.
func (p *Population) FirstOfClass(name string) ID {
	return p.classStart[p.definition.Population.FindClass(name)]
}

// OwnedOfClass returns this share's accounts of a class of the workload.
func (p *Population) OwnedOfClass(name string) []ID {
	var owned []ID
	index := p.definition.Population.FindClass(name)
	for id := p.classStart[index]; id < p.classStart[index+1]; id++ {
		if p.Share.Owns(id) {
			owned = append(owned, id)
		}
	}
	return owned
}

// IsVolatile reports whether a purge, an import or a fault names the account. A view may then rightly hide it, and it
// takes no part in the ordinary writes.
func (p *Population) IsVolatile(id ID) bool { return p.volatile[p.accounts[id].class] }

// PickPopular draws an account of any share by popularity.
func (p *Population) PickPopular(random *rand.Rand) ID { return ID(p.popular.Pick(random)) }

// PickWriter draws an account of this share by write activity.
func (p *Population) PickWriter(random *rand.Rand) ID { return p.OwnedID(p.writers.Pick(random)) }

// PickReader draws an account of this share by read activity.
func (p *Population) PickReader(random *rand.Rand) ID { return p.OwnedID(p.readers.Pick(random)) }
