package identities

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/directoryclient"
	"mumble.social/mumble/internal/host/state"
)

// cursorDigestKey holds plc.UpdatePage.Digest of the stored cursor.
var cursorDigestKey = state.MetadataKey("directory-cursor-digest")

// cursorSaveInterval bounds both the commands of an idle host and the updates that a new leader reads again.
const cursorSaveInterval = 30 * time.Second

// Watcher follows the directory's updates during one term. It is not safe for concurrent use.
type Watcher struct {
	service             *Service
	cursor, savedSeq    int64
	digest, savedDigest string
	isLoaded            bool
	savedAt             time.Time
	// updatedInRecovery, unless it is nil, collects the accounts whose handle PollInRecovery has yet to compare.
	updatedInRecovery map[ids.DID]struct{}
	// pending holds the accounts whose update the cursor has passed and that are not reconciled yet.
	pending map[ids.DID]struct{}
	backlog backlog
	// lastUnverified is where listUnverified continues.
	lastUnverified directoryclient.OperationID
}

// NewWatcher returns a Watcher that resumes from the stored cursor.
func (s *Service) NewWatcher() *Watcher {
	s.pollState.update(func() {
		s.pollState.awaitingSince, s.pollState.hasCheckedWebIdentities, s.pollState.checkedDIDs = time.Time{}, false, nil
	})
	return &Watcher{service: s, pending: make(map[ids.DID]struct{})}
}

// Poll reconciles each account whose identity has been updated since the last call.
func (w *Watcher) Poll(ctx context.Context) error {
	if w.service.HasStandardDirectory() && !w.backlog.isPresent && time.Since(w.backlog.readAt) < standardPollInterval {
		return nil
	}
	unverified, err := w.listUnverified()
	if err != nil {
		return err
	}
	c := &w.service.pollState
	c.update(func() { c.awaitingSince = cmp.Or(c.awaitingSince, time.Now()) })
	reconcileErr, err := w.readUpdates(ctx, true)
	if ctx.Err() == nil {
		c.update(func() { c.polledAt, c.awaitingSince, c.hasBacklog = time.Now(), time.Time{}, w.backlog.isPresent })
	}
	if err != nil || len(w.backlog.uncheckedDIDs) > 0 {
		return cmp.Or(err, reconcileErr)
	}
	verified, err := w.service.verifyOperations(ctx, unverified)
	if reconcileErr != nil {
		return reconcileErr
	}
	return errors.Join(err, w.saveCursor(ctx, verified))
}

// readUpdates reads the log to its end, or one page of a standard directory's if isPaced. reconcileErr is set if accounts stay pending.
func (w *Watcher) readUpdates(ctx context.Context, isPaced bool) (reconcileErr, _ error) {
	if !w.isLoaded {
		if err := w.loadCursor(ctx); err != nil {
			return nil, err
		}
	}
	for {
		hasMore, err := w.readPage(ctx)
		if err != nil {
			return nil, err
		}
		w.noteProgress()
		if reconcileErr = w.reconcilePending(ctx); !hasMore || isPaced && w.service.HasStandardDirectory() {
			return reconcileErr, nil
		}
	}
}

// noteProgress keeps reads waiting for a poll whose requests the directory answers.
func (w *Watcher) noteProgress() {
	c := &w.service.pollState
	c.update(func() {
		if !c.awaitingSince.IsZero() {
			c.awaitingSince = time.Now()
		}
	})
}

// saveCursor requires that every update up to the cursor has been reconciled.
func (w *Watcher) saveCursor(ctx context.Context, verified []directoryclient.OperationID) error {
	needsAnchor := w.savedAt.IsZero() && w.service.LacksAnchor()
	if hasChanged := w.cursor != w.savedSeq || w.digest != w.savedDigest || needsAnchor; len(verified) == 0 && !(hasChanged && time.Since(w.savedAt) > cursorSaveInterval) {
		return nil
	}
	command := state.Command{Durability: state.Recoverable}
	command.Set(state.DirectoryCursorKey, strconv.AppendInt(nil, w.cursor, 10))
	command.Set(cursorDigestKey, []byte(w.digest))
	w.service.AddAnchor(ctx, &command, w.cursor)
	for _, id := range verified {
		id.MarkVerified(&command)
	}
	if err := w.service.Store.Execute(ctx, &command); err != nil {
		return err
	}
	w.savedSeq, w.savedDigest, w.savedAt = w.cursor, w.digest, time.Now()
	return nil
}

// PollInRecovery is Poll for a state that may lack changes which the host has published. No request may be in progress.
// It also compares dids, whose updates may precede the cursor. CheckWebIdentities covers each did:web.
func (w *Watcher) PollInRecovery(ctx context.Context, dids []ids.DID) error {
	for _, did := range dids {
		if did.IsPLC() {
			w.pending[did] = struct{}{}
		}
	}
	if w.updatedInRecovery == nil {
		w.updatedInRecovery = make(map[ids.DID]struct{})
	}
	// A recovery that is interrupted before the adoptions must read the same updates again.
	if err := cmp.Or(w.readUpdates(ctx, false)); err != nil {
		return err
	}
	return w.adoptHandles(ctx)
}

// adoptHandles gives each account in updatedInRecovery its published handle.
func (w *Watcher) adoptHandles(ctx context.Context) error {
	// One account's adoption can release the handle of another.
	for previousCount := -1; len(w.updatedInRecovery) != previousCount; {
		previousCount = len(w.updatedInRecovery)
		for did := range w.updatedInRecovery {
			if isSettled, err := w.service.adoptPublishedHandle(ctx, did); err != nil && xrpc.ToError(err).Status >= http.StatusInternalServerError {
				return err
			} else if isSettled || err != nil {
				delete(w.updatedInRecovery, did)
			}
		}
		if len(w.updatedInRecovery) == previousCount {
			if isReleased, err := w.service.releaseHandleInCycle(ctx, w.updatedInRecovery); err != nil {
				return err
			} else if isReleased {
				previousCount = -1
			}
		}
	}
	w.updatedInRecovery = nil
	return nil
}

func (w *Watcher) loadCursor(ctx context.Context) error {
	store := w.service.Store
	stored, err := store.ReadRow(state.DirectoryCursorKey)
	if err != nil {
		return err
	}
	if stored != nil {
		digest, err := store.ReadRow(cursorDigestKey)
		if err != nil {
			return err
		}
		w.digest, w.savedDigest = string(digest), string(digest)
		w.cursor, err = strconv.ParseInt(string(stored), 10, 64)
		w.savedSeq, w.isLoaded = w.cursor, err == nil
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, directoryclient.Timeout)
	defer cancel()
	headSeq, err := w.service.Directory.FetchHeadSeq(ctx)
	if w.isLoaded = err == nil; store.CountRepos() == 0 {
		w.cursor = headSeq // No earlier update can concern this host.
	}
	return err
}

func (w *Watcher) readPage(ctx context.Context) (hasMore bool, _ error) {
	if unchecked := w.backlog.uncheckedDIDs; len(unchecked) > 0 {
		w.pending[unchecked[0]], w.backlog.uncheckedDIDs = struct{}{}, unchecked[1:]
		return true, nil
	}
	pageContext, cancel := context.WithTimeout(ctx, directoryclient.Timeout)
	defer cancel()
	page, err := w.service.ListUpdatedDIDs(pageContext, w.cursor)
	if err != nil {
		return false, err
	}
	// The directory has lost the cursor's entry, so any earlier position may have another one too.
	if w.digest != "" && (page.Digest != "" || page.Seq < w.cursor) && page.AfterDigest != w.digest {
		w.service.Logger.Warn("the directory's log has changed at this host's cursor, so its updates are read again", "cursor", w.cursor)
		if err := w.service.MarkOperationsUnverified(ctx); err != nil {
			return false, err
		}
		w.cursor, w.digest = 0, ""
		return true, nil
	}
	for _, did := range page.DIDs {
		w.pending[did] = struct{}{}
	}
	// A page that is not full ends at the head. Sign-ups advance that in every round trip, so no later page need be empty.
	hasMore, w.cursor, w.digest = page.IsFull && page.Seq > w.cursor, page.Seq, page.Digest
	if page.IsFromExport {
		return page.IsFull, w.trackBacklog(ctx, page)
	}
	w.service.EndBacklog()
	return hasMore, nil
}

// reconcilePending keeps the accounts whose failure a retry may cure, and returns one such failure.
func (w *Watcher) reconcilePending(ctx context.Context) (lastError error) {
	for did := range w.pending {
		if w.updatedInRecovery != nil && w.service.Store.GetRepo(did) != nil {
			w.updatedInRecovery[did] = struct{}{}
		}
		if err := w.service.lockAndReconcile(ctx, did); err != nil && xrpc.ToError(err).Status >= http.StatusInternalServerError {
			lastError = err
		} else {
			delete(w.pending, did)
			w.noteProgress()
		}
	}
	return lastError
}

// lockTimeout keeps one account's long migration from delaying the reconciliation of the others.
const lockTimeout = 250 * time.Millisecond

func (s *Service) lockBriefly(ctx context.Context, did ids.DID) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	return s.Locks.Acquire(ctx, string(did))
}

// lockAndReconcile does nothing for a DID that the host does not have.
func (s *Service) lockAndReconcile(ctx context.Context, did ids.DID) error {
	if account := s.Store.GetRepo(did); account == nil || account.IsDeleted() {
		return nil
	}
	release, err := s.lockBriefly(ctx, did)
	if err != nil {
		return err
	}
	defer release()
	checkedAt := time.Now()
	if _, err = s.reconcile(ctx, did); err == nil {
		s.ForgetUpdates(did, checkedAt)
	}
	return err
}

// CompleteRotations finishes the key rotations that a crash or a directory failure interrupted.
func (s *Service) CompleteRotations(ctx context.Context) error {
	dids, err := s.Store.ListRotations()
	for _, did := range dids {
		err = errors.Join(err, s.lockAndReconcile(ctx, did))
	}
	return err
}

// CheckWebIdentities reconciles every did:web account, since those have no feed of updates.
func (s *Service) CheckWebIdentities(ctx context.Context) error {
	const prefix = "did:web:"
	defer s.pollState.update(func() { s.pollState.hasCheckedWebIdentities = true })
	var lastError error
	for after := prefix; ctx.Err() == nil; {
		next, err := s.Store.ListRepos(after, 1)
		if err != nil || len(next) == 0 || !strings.HasPrefix(string(next[0].DID), prefix) {
			return errors.Join(err, lastError)
		}
		after = string(next[0].DID)
		lastError = cmp.Or(s.lockAndReconcile(ctx, next[0].DID), lastError)
	}
	return ctx.Err()
}

// refreshIdentity lets anyone tell the host that one of its accounts has a new DID document.
func (s *Service) refreshIdentity(w http.ResponseWriter, r *http.Request) error {
	var input struct{ Identifier string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	account, err := s.Store.FindRepo(input.Identifier)
	if err != nil {
		return err
	}
	if err := s.limitCaller(r, account.DID); err != nil {
		return err
	}
	if account.IsDeleted() {
		return account.CheckReadable()
	}
	if err := s.lockAndReconcile(r.Context(), account.DID); err != nil {
		return err
	}
	document, err := s.FetchDocument(r.Context(), account.DID)
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, map[string]any{"did": account.DID, "handle": account.Handle, "didDoc": document})
}
