package querytest

import (
	"fmt"
	"net/url"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/view/viewstate"
)

// Object is a record or a part of one.
type Object = map[string]any

// Network is a set of partitions that covers every slot, and a source of accounts for them.
type Network struct {
	Partitions []*Partition
	Routing    *viewstate.Routing

	t  testing.TB
	mu sync.Mutex
	// clock issues revisions, record keys and default sort times.
	clock time.Time
}

// NewNetwork returns partitionCount partitions of equal size.
func NewNetwork(t testing.TB, partitionCount int, indexes []viewstate.Index) *Network {
	network := &Network{t: t, clock: time.Now().Add(-time.Minute).Truncate(time.Second)}
	var partitions []viewstate.Partition
	for index := range partitionCount {
		slots := ids.SlotRange{First: index * ids.SlotCount / partitionCount, Last: (index+1)*ids.SlotCount/partitionCount - 1}
		network.Partitions = append(network.Partitions, NewPartition(slots, indexes))
		partitions = append(partitions, network.Partitions[index])
	}
	routing, err := viewstate.NewRouting(partitions...)
	if err != nil {
		t.Fatal(err)
	}
	network.Routing = routing
	return network
}

// NextTID returns a TID above every earlier one.
func (n *Network) NextTID() ids.TID {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.clock = n.clock.Add(time.Millisecond)
	return ids.NewTID(n.clock, 0)
}

// Account is a repository in a Network. It is not safe for concurrent use.
type Account struct {
	viewstate.Account
	Key       signing.PrivateKey
	Partition *Partition
	network   *Network
}

// FormatDID returns the DID that CreateAccount derives from name.
func FormatDID(name string) ids.DID {
	return ids.DID("did:plc:" + cid.SumRaw([]byte(name)).String()[10:34])
}

// CreateAccount creates an active account with the handle name.test.
func (n *Network) CreateAccount(name string) *Account {
	did, key := FormatDID(name), signing.DerivePrivateKey(signing.K256, []byte(name))
	account := &Account{
		Account:   viewstate.Account{DID: did, Handle: name + ".test", Host: "https://host.test", SigningKey: key.Public(), Epoch: cid.SumCBOR([]byte(name)), Active: true},
		Key:       key,
		Partition: n.Partitions[n.Routing.Table().IndexOfSlot(did.Slot())],
		network:   n,
	}
	account.Commit()
	return account
}

// Publish applies the changes that the test has made to the account's fields.
func (a *Account) Publish(writes ...Write) { a.Partition.Apply(a.Account, writes...) }

// Commit applies writes at a new revision.
func (a *Account) Commit(writes ...Write) {
	a.Rev = a.network.NextTID()
	a.Account.Commit = cid.SumCBOR([]byte(a.Rev.String()))
	a.Data = a.Account.Commit
	a.Publish(writes...)
}

// NewWrite returns the creation of a record with a new key and the current time.
func (a *Account) NewWrite(collection string, record Object) Write {
	key := a.network.NextTID()
	typed := Object{"$type": collection, "createdAt": key.Time().Format(time.RFC3339Nano)}
	for name, value := range record {
		typed[name] = value
	}
	value, err := dagcbor.Marshal(typed)
	if err != nil {
		a.network.t.Fatalf("encoding %v: %v", typed, err)
	}
	return Write{Path: collection + "/" + key.String(), Value: value, SortTime: key.Time().UnixMicro()}
}

// Create commits one new record, and returns its URI.
func (a *Account) Create(collection string, record Object) string {
	write := a.NewWrite(collection, record)
	a.Commit(write)
	return a.FormatURI(write.Path)
}

// Delete commits the deletion of the record at uri.
func (a *Account) Delete(uri string) { a.Commit(Write{Path: uri[len(a.FormatURI("")):]}) }

// FormatURI returns the URI of the account's record at path.
func (a *Account) FormatURI(path string) string { return fmt.Sprintf("at://%s/%s", a.DID, path) }

// SignToken returns a service token of the account that is valid for an hour.
func (a *Account) SignToken(audience, nsid string) string {
	now := time.Now()
	claims := servicetoken.Claims{Issuer: a.DID, Audience: audience, Method: nsid, IssuedAt: now.Unix(), ExpiresAt: now.Add(time.Hour).Unix()}
	token, err := servicetoken.Sign(claims, a.Key)
	if err != nil {
		a.network.t.Fatal(err)
	}
	return token
}

// NewReference returns a strong reference to uri, with an arbitrary CID.
func NewReference(uri string) Object {
	return Object{"uri": uri, "cid": cid.SumCBOR([]byte(uri)).String()}
}

// NewParams returns the parameters given as alternating names and values.
func NewParams(pairs ...string) url.Values {
	params := url.Values{}
	for index := 0; index < len(pairs); index += 2 {
		params.Add(pairs[index], pairs[index+1])
	}
	return params
}
