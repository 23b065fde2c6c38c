package identities

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/directoryclient"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
)

// The loss of a retained operation shows in one of two ways. Until a read of the directory's log has followed its
// acknowledgement, and a lookup has followed that read, it is unverified, and a Watcher looks it up. Afterwards it
// is below the cursor, whose digest changes with any loss and makes every operation unverified again.

const (
	verificationPageSize       = 4096
	maxConcurrentVerifications = 16
	// verificationTimeout bounds how long the lookups of one poll delay the next.
	verificationTimeout = 500 * time.Millisecond
)

// listUnverified returns the next operations to look up. It starts over after the last, so that none can block the others.
func (w *Watcher) listUnverified() ([]directoryclient.OperationID, error) {
	limit := verificationPageSize
	if w.service.HasStandardDirectory() {
		limit = 1
	}
	page, err := w.service.ListUnverifiedOperations(w.lastUnverified, limit)
	if w.lastUnverified = (directoryclient.OperationID{}); len(page) == limit {
		w.lastUnverified = page[limit-1]
	}
	return page, err
}

// verifyOperations returns those of unverified that the directory had. It submits the lost ones again.
func (s *Service) verifyOperations(ctx context.Context, unverified []directoryclient.OperationID) (verified []directoryclient.OperationID, _ error) {
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentVerifications)
	var mutex sync.Mutex
	for index, start := 0, time.Now(); index < len(unverified) && time.Since(start) < verificationTimeout; index++ {
		lookups.Go(func() error {
			isVerified, err := s.verifyOperation(ctx, unverified[index])
			if isVerified {
				mutex.Lock()
				defer mutex.Unlock()
				verified = append(verified, unverified[index])
			}
			return err
		})
	}
	err := lookups.Wait()
	return verified, err
}

// verifyOperation is false after a submission, which a read of the log has yet to follow.
func (s *Service) verifyOperation(ctx context.Context, id directoryclient.OperationID) (isVerified bool, _ error) {
	lookupContext, cancel := context.WithTimeout(ctx, directoryclient.Timeout)
	defer cancel()
	last, err := s.Directory.FetchLastOperation(lookupContext, id.DID)
	if err == nil && last.CID.String() == id.CID {
		return true, nil
	}
	if err != nil && !errors.Is(err, plc.ErrNotFound) {
		return false, err
	}
	release, err := s.lockBriefly(ctx, id.DID)
	if err != nil {
		return false, err
	}
	defer release()
	hasChanged, err := s.resubmitLostOperations(ctx, id.DID)
	if hasChanged && err == nil {
		_, err = s.reconcile(ctx, id.DID)
	}
	return !hasChanged && err == nil, err
}

// resubmitLostOperations makes the identity of did agree with the account again, if the directory has lost retained
// operations. It requires the account's lock. It never nullifies an operation that the directory has accepted since.
func (s *Service) resubmitLostOperations(ctx context.Context, did ids.DID) (hasChanged bool, _ error) {
	lost, err := s.ListRetainedOperations(did)
	if err != nil || len(lost) == 0 {
		return false, err
	}
	var head *plc.Operation
	history, err := s.FetchHistory(ctx, did)
	if err == nil {
		head = history.Head().Operation
	} else if !xrpc.HasErrorName(err, "UnresolvableDid") {
		return false, err
	} else if err := s.CheckDirectoryKey(ctx); err != nil { // A second log must not get the identities of the first.
		return false, err
	}
	lost = slices.DeleteFunc(lost, func(retained directoryclient.RetainedOperation) bool {
		return history.FindOperation(retained.Operation.CID) != nil
	})
	for {
		index := slices.IndexFunc(lost, func(retained directoryclient.RetainedOperation) bool {
			return head == nil && !retained.Operation.Prev.Defined() || head != nil && retained.Operation.Prev == head.CID
		})
		if index < 0 {
			break
		}
		s.Logger.Warn("the directory has lost an operation, which is submitted again", "did", did, "cid", lost[index].Operation.CID)
		if err := s.SubmitOperation(ctx, did, lost[index].Operation); xrpc.HasErrorName(err, "InvalidRequest") {
			break
		} else if err != nil {
			return hasChanged, err
		}
		head, hasChanged = lost[index].Operation, true
	}
	for _, retained := range lost {
		if key, err := signing.ParsePrivateKey(retained.FormerKey); err == nil && head != nil && s.namesThisHost(head.Data) && key.Public().DIDKey() == head.Data.SigningKey() {
			hasRepeated, err := s.repeatLostRotation(ctx, s.Store.GetRepo(did), key)
			return hasChanged || hasRepeated, err
		}
	}
	return hasChanged, nil
}

// repeatLostRotation handles an identity that names formerKey, because another operation has taken the position of the lost
// one. If the host can no longer change the identity, the account returns to that key.
func (s *Service) repeatLostRotation(ctx context.Context, account *state.Repo, formerKey signing.PrivateKey) (hasChanged bool, _ error) {
	if account.IsFenced() || findKey(account.Account, formerKey.Public().DIDKey()).Defined() {
		return false, nil
	}
	err := s.updateDocument(ctx, account.DID, mutation.ByHost(account.DID), func(change *commit.Change, data plc.Data) (plc.Data, error) {
		return data.WithSigningKey(account.SigningKey().Public()), checkKeysUnchanged(change, account)
	})
	if xrpc.HasErrorName(err, errorNotRotationKey) {
		_, err = s.updateUnchangedKeys(account, func(change *commit.Change) error {
			return change.Account.Apply(handover.RotationFound{Key: formerKey})
		})
	}
	return true, err
}
