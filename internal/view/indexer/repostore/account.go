package repostore

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// Values of account.indexedFrom that are below and above every encoded path.
var (
	indexedFromStart []byte
	indexedFromEnd   = []byte{0xff}
)

// account is a row of tableAccount.
type account struct {
	did        ids.DID
	head       repostate.Head
	host       string
	signingKey signing.PublicKey
	signature  Signature // Of head.Commit, or empty.
	alias      aliasKind

	isTakenDown        bool // By the operator of this view, or a default labeler.
	hasRecordTakedowns bool // It is never cleared.
	isUnconfirmed      bool // The account has a row in tableWithheld.
	// These three are set from format 4 on.
	lostRevs       viewstate.RevSet
	isSuperseded   bool // Its head isHeadSuperseded, and its entries leave their lists.
	hasUnannounced bool // It may have keys under unannouncedKeyPrefix.

	claimedHandle    string
	isHandleVerified bool
	handleDueTime    int64 // The account's row in tableHandleQueue, or zero if it has none.
	handleFailures   int64 // Consecutive verifications that did not succeed.

	// Invariant: exactly the records whose encoded path is at least indexedFrom have entries. A
	// job moves it to indexedFromStart for an account that isListed, and to indexedFromEnd for any other.
	indexedFrom    []byte
	entryCounts    []int64 // By StoredID; trailing zeros may be absent.
	duplicateCount int64   // Rows in tableDuplicate.

	// isDraining means that the records are those of head only after the staged writes whose
	// encoded path is at least drainFrom have been applied.
	isDraining bool
	drainFrom  []byte
}

func (a *account) isActive() bool { return a.head.Active() && !a.isTakenDown }

// isHeadSuperseded reports whether only a former key or host has vouched for the stored records.
func isHeadSuperseded(head repostate.Head) bool {
	return head.State == repostate.AwaitingHost && head.Rev != 0
}

// isListed reports whether the account's entries belong in lists and counts.
func (a *account) isListed() bool { return a.isActive() && !a.isSuperseded }

func (a *account) isAnnouncing() bool { return a.hasUnannounced && a.isActive() }

func (a *account) getIndexTarget() []byte {
	if a.isListed() {
		return indexedFromStart
	}
	return indexedFromEnd
}

func (a *account) isSweeping() bool { return !bytes.Equal(a.indexedFrom, a.getIndexTarget()) }

// isLeavingCounts reports whether the account is inactive, and some of its entries are still counted.
func (a *account) isLeavingCounts() bool { return !a.isActive() && a.isSweeping() }

func (a *account) hasJob() bool { return a.isDraining || a.isSweeping() || a.isAnnouncing() }

func (a *account) isIndexed(encodedPath []byte) bool {
	return bytes.Compare(encodedPath, a.indexedFrom) >= 0
}

func (a *account) getEntryCount(index StoredID) int64 {
	if int(index) < len(a.entryCounts) {
		return a.entryCounts[index]
	}
	return 0
}

func (a *account) adjustEntryCount(index StoredID, isAdded bool) {
	for len(a.entryCounts) <= int(index) {
		a.entryCounts = append(a.entryCounts, 0)
	}
	if isAdded {
		a.entryCounts[index]++
	} else {
		a.entryCounts[index]--
	}
}

func (a *account) getVerifiedHandle() string {
	if a.isHandleVerified {
		return a.claimedHandle
	}
	return ""
}

func (a *account) toPublic() viewstate.Account {
	head, status := &a.head, a.head.Status
	if a.isTakenDown && status != repostate.StatusDeleted {
		status = repostate.StatusTakendown
	}
	return viewstate.Account{
		DID: a.did, Handle: a.getVerifiedHandle(), Host: a.host, SigningKey: a.signingKey,
		Epoch: head.Epoch, Rev: head.Rev, Commit: head.Commit, Data: head.Data,
		Active: a.isActive(), Status: status.String(), IsActiveOnHost: a.isTakenDown && head.Active(), LostRevs: a.lostRevs,
		SyncState: viewstate.SyncState(head.State), // The two types have the same values.
		Withheld:  a.isWithheld(),
	}
}

func (a *account) isWithheld() bool {
	return a.head.State == repostate.AwaitingHost || a.isUnconfirmed || a.isDraining || a.isActive() && a.isSweeping()
}

func (a *account) isUnknown() bool { return a.isWithheld() && new(a.toPublic()).IsUnknown() }

func (a *account) encode(dst []byte) []byte {
	encoder := wire.Encoder{Buffer: a.head.Append(dst)}
	encoder.PutString(a.host)
	encoder.PutKey(a.signingKey)
	encoder.PutByte(byte(a.alias))
	encoder.PutFlags(a.isHandleVerified, a.isDraining, a.isTakenDown, a.hasRecordTakedowns, a.isUnconfirmed, a.isSuperseded, a.hasUnannounced)
	encoder.PutString(a.claimedHandle)
	encoder.PutInt(a.handleDueTime)
	encoder.PutInt(a.handleFailures)
	encoder.PutInt(0) // A field that only format 2 reads.
	encoder.PutBytes(a.indexedFrom)
	encoder.PutLength(len(a.entryCounts))
	for _, count := range a.entryCounts {
		encoder.PutInt(count)
	}
	encoder.PutInt(a.duplicateCount)
	encoder.PutBytes(a.drainFrom)
	if !a.lostRevs.IsEmpty() || len(a.signature) > 0 {
		encoder.PutRevSet(a.lostRevs)
	}
	if len(a.signature) > 0 {
		encoder.PutBytes(a.signature)
	}
	return encoder.Buffer
}

// reuseFor returns an account with only its DID set, which takes over the buffers of a.
func (a *account) reuseFor(did ids.DID) account {
	return account{did: did, entryCounts: a.entryCounts[:0], signature: a.signature[:0]}
}

func (a *account) decode(value []byte) error {
	decoder := wire.NewDecoder(value)
	a.head = wire.ReadWith(decoder, repostate.DecodeHead)
	a.host, a.signingKey, a.alias = decoder.ReadString(), decoder.ReadKey(), aliasKind(decoder.ReadUint8())
	decoder.ReadFlags(&a.isHandleVerified, &a.isDraining, &a.isTakenDown, &a.hasRecordTakedowns, &a.isUnconfirmed, &a.isSuperseded, &a.hasUnannounced)
	a.claimedHandle, a.handleDueTime, a.handleFailures = decoder.ReadString(), decoder.ReadInt(), decoder.ReadInt()
	_, a.indexedFrom = decoder.ReadInt(), decoder.ReadBytes()
	countLength := decoder.ReadLength()
	a.entryCounts = slices.Grow(a.entryCounts[:0], countLength)[:countLength]
	for index := range a.entryCounts {
		a.entryCounts[index] = decoder.ReadInt()
	}
	a.duplicateCount, a.drainFrom = decoder.ReadInt(), decoder.ReadBytes()
	if !decoder.IsAtEnd() {
		a.lostRevs = decoder.ReadRevSet()
	}
	if !decoder.IsAtEnd() {
		a.signature = append(a.signature[:0], decoder.ViewBytes()...)
	}
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("stored account %s: %w", a.did, err)
	}
	return nil
}

// loadAccount returns the stored account, or one with only its DID set.
func loadAccount(reader store.Getter, did ids.DID) (result *account, found bool, err error) {
	result = &account{did: did}
	found, err = store.View(reader, newDIDKey(tableAccount, did), result.decode)
	return result, found, err
}

// LoadHead returns the head of did in db, which is the machine's store, or the zero Head. It is safe
// for concurrent use, and may show a command that is being applied. A commit of did usually
// follows, and then finds the row in the cache.
func (m *Machine) LoadHead(db store.Getter, did ids.DID) (repostate.Head, error) {
	key := newDIDKey(tableAccount, did)
	if !m.filter.mayContain(key) {
		return repostate.Head{}, nil
	}
	value, err := m.accounts.Load().readThrough(db, key)
	if value == nil || err != nil {
		return repostate.Head{}, err
	}
	head, _, err := repostate.DecodeHead(value)
	return head, err
}

// scanHeads visits rows of tableAccount or tableWithheld, both of which start with a head.
func scanHeads(reader writeback.Iterable, bounds *pebble.IterOptions, visit func(ids.DID, repostate.Head) error) error {
	return store.Scan(reader, bounds, func(key, value []byte) error {
		did, _, didErr := compact.DecodeDID(key[1:])
		head, _, headErr := repostate.DecodeHead(value)
		if err := cmp.Or(didErr, headErr); err != nil {
			return err
		}
		return visit(did, head)
	})
}
