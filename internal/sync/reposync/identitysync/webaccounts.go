package identitysync

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// No log announces a change of a did:web, and only the directory replica that has fetched its document knows it. So the resume state
// has the identity of each stored did:web account, for any later engine, and the documents are fetched periodically.
const (
	// webCheckIntervals audit intervals, and webCheckPause for each account, separate two fetches of a document.
	webCheckIntervals = 15
	webCheckPause     = 10 * time.Millisecond
	// Documents are fetched in chunks, because one barrier makes few requests at a time.
	webChunkSize = 32
	maxWebChunks = 8
	// A did:web is deactivated once this many consecutive checks have got 404 or 410. A shorter absence may be a deployment.
	maxAbsentChecks = 3
	// maxAgeError bounds the difference between two estimates of the time at which a cache has stored one response.
	maxAgeError = 5 * time.Second
)

// absence describes the consecutive checks that have found no document.
type absence struct {
	checkCount int
	observedAt time.Time // When the origin gave the last response that was counted.
}

// addCheck counts cause, which is an ErrNotFound, unless a cache has repeated a response that is counted already.
func (a absence) addCheck(cause error, now time.Time) absence {
	var cached *identity.CachedAbsenceError
	switch {
	case !errors.As(cause, &cached):
		return absence{a.checkCount + 1, now}
	case cached.StoredAt.Sub(a.observedAt) > maxAgeError:
		return absence{a.checkCount + 1, cached.StoredAt}
	}
	return a
}

// webIdentityRow is the value of a key with WebPrefix.
type webIdentityRow struct {
	Epoch      cid.CID `json:"epoch"`
	SigningKey string  `json:"key,omitempty"`
	Host       string  `json:"host,omitempty"`
	Handle     string  `json:"handle,omitempty"`
}

// EncodeWebIdentity returns the resume state entry that is stored with each identity of a did:web.
func EncodeWebIdentity(id *identity.Identity) repostate.ResumeStateEntry {
	row := webIdentityRow{Epoch: id.Epoch, Host: id.Host, Handle: id.Handle}
	if id.SigningKey.Defined() {
		row.SigningKey = id.SigningKey.DIDKey()
	}
	value, _ := json.Marshal(row) // A defined CID and strings cannot fail.
	return repostate.ResumeStateEntry{Key: resumestate.WebPrefix + string(id.DID), Value: value}
}

// restoreWebIdentities gives the directory replica the identities that the stored heads were verified with. It runs before any input is read.
func (f *Follower) restoreWebIdentities() error {
	return f.env.ScanResumeState(resumestate.WebPrefix, func(name string, value []byte) error {
		var row webIdentityRow
		did := ids.DID(name)
		if err := json.Unmarshal(value, &row); err != nil || !f.env.Slots.Contains(did.Slot()) {
			return err
		}
		head, err := f.env.LoadHead(did)
		if _, isKnown := f.env.Identities.Lookup(did); err != nil || isKnown && head.Epoch != row.Epoch {
			return err
		}
		key, _ := signing.ParseDIDKey(row.SigningKey) // The identity may have no key.
		return f.env.Identities.StoreWebIdentity(identity.Identity{DID: did, Epoch: row.Epoch, SigningKey: key, Host: row.Host, Handle: row.Handle, KeyReused: true, Rotated: true})
	})
}

// ResolveWebDIDs fetches the documents of those dids that the directory replica cannot know from the directory, and returns
// those that have failed. A failure leaves the directory replica as it is. It returns an error only if ctx is canceled.
func (f *Follower) ResolveWebDIDs(ctx context.Context, dids []ids.DID) (failures map[ids.DID]error, err error) {
	var requests errgroup.Group
	requests.SetLimit(maxWebChunks)
	var mutex sync.Mutex
	failures = make(map[ids.DID]error)
	for chunk := range slices.Chunk(slices.DeleteFunc(slices.Clone(dids), ids.DID.IsPLC), webChunkSize) {
		requests.Go(func() error {
			causes, err := env.WaitForBarrier(ctx, f.env.Identities.StartBarrier(), chunk...)
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(failures, causes)
			return err
		})
	}
	return failures, requests.Wait()
}

// runWebChecks notices the did:web accounts that have moved without any event.
func (f *Follower) runWebChecks(ctx context.Context) error {
	absences := make(map[ids.DID]absence)
	for {
		for after := ids.DID(""); ; {
			page, err := f.env.Identities.ListWebIdentities(after, webChunkSize*maxWebChunks)
			if err != nil {
				return fmt.Errorf("read did:web identities after %q: %w", after, err)
			}
			if len(page) == 0 {
				break
			}
			if err := f.checkWebAccounts(ctx, page, absences); err != nil {
				return err
			}
			after = page[len(page)-1].DID
		}
		if err := syncutil.Sleep(ctx, webCheckIntervals*f.env.AuditInterval, nil); err != nil {
			return err
		}
	}
}

// forgetUnlessUsed removes a did:web that has neither a stored account nor work in progress from the directory replica.
func (f *Follower) forgetUnlessUsed(id identity.Identity) (isStored bool, err error) {
	isUsed := func() (hasEntry bool) {
		f.env.WithLock(func() { hasEntry = f.repos.Entries[id.DID] != nil })
		var head repostate.Head
		head, err = f.env.LoadHead(id.DID)
		isStored = head.Exists() && f.env.Slots.Contains(id.DID.Slot())
		return hasEntry || isStored || err != nil
	}
	if isUsed() {
		return isStored, err
	}
	if err := f.retained.runUnlessRetained(id.DID, f.env.Identities.ForgetWebIdentity); err != nil {
		return false, err
	}
	if isUsed() && err == nil && !f.env.HasIdentity(id.DID) { // Work has begun meanwhile.
		err = f.env.Identities.StoreWebIdentity(id)
	}
	return isStored, err
}

func (f *Follower) checkWebAccounts(ctx context.Context, identities []identity.Identity, absences map[ids.DID]absence) error {
	var dids []ids.DID
	hasRow := make(map[ids.DID]bool)
	for _, id := range identities {
		isStored, err := f.forgetUnlessUsed(id)
		if err == nil && isStored {
			var row string
			row, err = f.env.LoadValue(resumestate.WebPrefix + string(id.DID))
			dids, hasRow[id.DID] = append(dids, id.DID), row != ""
		}
		if err != nil {
			return err
		}
	}
	failures, err := f.ResolveWebDIDs(ctx, dids)
	if err != nil {
		return err
	}
	for _, did := range dids {
		if !errors.Is(failures[did], identity.ErrNotFound) {
			delete(absences, did)
		} else if absences[did] = absences[did].addCheck(failures[did], time.Now()); absences[did].checkCount >= maxAbsentChecks {
			// Like a document without a key and a host, this erases the account until another document starts an epoch.
			if err := f.env.Identities.StoreWebIdentity(identity.Identity{DID: did, Epoch: cid.SumCBOR(nil), KeyReused: true, Rotated: true}); err != nil {
				return err
			}
		}
	}
	err = f.repos.Update(dids, func(_ int, entry *repotable.Entry, _ time.Time) {
		if !hasRow[entry.DID] {
			f.output.QueueResumeState(entry, EncodeWebIdentity(&entry.Identity))
		}
	})
	return cmp.Or(err, syncutil.Sleep(ctx, time.Duration(len(dids))*webCheckPause, nil))
}
