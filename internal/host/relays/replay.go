package relays

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/stream"
)

// standardBacklogTimeout is the silence that ends the stream of a standard relay, which does not report its last seq.
// A repository that is proven to be incomplete then is fenced.
const standardBacklogTimeout = 10 * time.Second

var (
	errEndOfBacklog  = errors.New("the stream has no further missing commit")
	errForeignCommit = fmt.Errorf("%w: it is not a commit that this host lacks", commit.ErrNotReplayable)
)

// replayStream applies the missing commits in all that the relay retains. The stream is the one method that every relay
// has, and that has no limit.
func (c *comparison) replayStream(ctx context.Context, relay hostapi.Client) error {
	replayer := c.newReplayer(ctx)
	var cursor int64
	for len(c.missingRevs) > 0 {
		previousCursor := cursor
		err := c.readBacklog(ctx, relay.XRPC.BaseURL, &cursor, func() bool { return len(c.missingRevs) == 0 }, func(summary firehose.Summary, frame []byte) error {
			if _, isMissing := c.missingRevs[summary.DID]; !isMissing {
				return nil
			}
			return c.replayFrame(ctx, replayer, summary, frame)
		})
		if flushError := replayer.Flush(); flushError != nil || errors.Is(err, errEndOfBacklog) || xrpc.HasErrorName(err, "MethodNotImplemented") {
			return flushError // The repositories that no relay completes are fenced.
		}
		if _, isLocal := errors.AsType[replayError](err); isLocal || cursor == previousCursor {
			return fmt.Errorf("reading the stream after seq=%d: %w", cursor, err)
		}
	}
	return nil
}

func (c *comparison) newReplayer(ctx context.Context) *commit.Replayer {
	replayer := &commit.Replayer{Committer: c.Committer}
	replayer.Accept = func(change *commit.Change, checked repo.Checked) (err error) {
		replayer.IsOwn, err = c.acceptCommit(ctx, change, checked)
		replayer.Publish = replayer.IsOwn && isActiveAfter(change)
		return err
	}
	return replayer
}

func isActiveAfter(change *commit.Change) bool {
	return cmp.Or(change.Account, change.Current.Account).Status() == ""
}

// replayError is a failure of this host, after which missingRevs may lack repositories whose commits were not stored.
type replayError struct{ error }

// readBacklog reads one connection and advances cursor. It passes visit each frame that has a commit, until isDone. It
// returns errEndOfBacklog, or the connection's failure.
func (c *comparison) readBacklog(ctx context.Context, relayURL string, cursor *int64, isDone func() bool, visit func(firehose.Summary, []byte) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(pageTimeout, func() { cancel(errEndOfBacklog) })
	silence.Stop()
	defer silence.Stop()
	var window *stream.Window
	connectedAt := time.Now()
	checkEnd := func(latestRev ids.TID) {
		switch {
		case isDone(), window != nil && max(*cursor, window.TrimmedSeq) >= window.LastSeq, window == nil && latestRev.Time().After(connectedAt):
			cancel(errEndOfBacklog)
		case window == nil:
			silence.Reset(standardBacklogTimeout)
		}
	}
	request := stream.Request{URL: relayURL, Cursor: new(*cursor), OnConnect: func(reported *stream.Window) {
		window = reported
		checkEnd(0)
	}}
	var failure error
	err := stream.Subscribe(ctx, c.Network, request, func(frames [][]byte) error {
		silence.Stop()
		var summary firehose.Summary
		for _, frame := range frames {
			summary, _ = firehose.Peek(frame) // The replayer rejects a malformed frame.
			if summary.Rev != 0 {
				if err := visit(summary, frame); err != nil {
					failure = replayError{err}
					return failure
				}
			}
			*cursor = max(*cursor, summary.Seq)
		}
		checkEnd(summary.Rev)
		return nil
	})
	return cmp.Or(failure, err)
}

func (c *comparison) replayFrame(ctx context.Context, replayer *commit.Replayer, summary firehose.Summary, frame []byte) error {
	if err := replayer.Add(frame); errors.Is(err, commit.ErrNotReplayable) {
		c.noteSkippedRequests(summary, frame)
		return c.noteUnreplayable(ctx, summary, frame)
	} else if err != nil {
		return err
	}
	c.noteRecovered(summary.DID, summary.Rev)
	return nil
}

// noteUnreplayable takes a commit of this host that follows a gap as proof of that gap.
func (c *comparison) noteUnreplayable(ctx context.Context, summary firehose.Summary, frame []byte) error {
	account := c.Store.GetRepo(summary.DID)
	isEarlier := account != nil && summary.Rev <= max(account.Rev, account.RevisionFloor)
	if isEarlier && !account.IsAwaitingFirstImport() {
		return nil
	}
	checked, _, err := commit.CheckFrame(frame)
	if err != nil {
		return nil
	}
	if c.ancestry.noteCommit(checked.Head, false); account == nil || isEarlier || summary.Rev <= c.provenRevs[summary.DID] {
		return nil
	}
	return c.noteProof(ctx, account.Account, checked.Head)
}

// noteProof adds head to provenRevs if this host has signed it for account.
func (c *comparison) noteProof(ctx context.Context, account *state.Account, head repo.Head) error {
	isOwn, err := c.isOwnCommit(ctx, account, head)
	if isOwn {
		c.ancestry.noteCommit(head, true)
		c.provenRevs[account.DID] = max(c.provenRevs[account.DID], head.Commit.Rev)
	}
	return err
}

func (c *comparison) isOwnCommit(ctx context.Context, account *state.Account, head repo.Head) (bool, error) {
	if head.Commit.DID != account.DID {
		return false, nil
	}
	err := c.verifyOwnSignature(ctx, account, &head.Commit)
	if err == errForeignCommit {
		return false, nil
	}
	return err == nil, err
}

func (c *comparison) noteRecovered(did ids.DID, rev ids.TID) {
	c.recoveredDIDs[did] = struct{}{}
	if c.commitCount++; rev >= c.missingRevs[did] {
		delete(c.missingRevs, did)
	}
}

// staysInactive reports whether an account that is not active yet has a seal that makes it inactive after the commit of rev.
func (c *comparison) staysInactive(current *state.Repo, rev ids.TID) bool {
	seal := c.seals[current.DID]
	if seal == nil { // The stored one is the latest, if any relay keeps seals.
		return state.IsInterimRevision(rev) && len(c.listedSeals) > 0
	}
	return (current.Deactivated || current.Takendown || !current.Commit.Defined()) &&
		(!seal.Precedes(rev) || state.IsInterimRevision(rev)) && (seal.Account.Deactivated || seal.Account.Takendown)
}

// acceptCommit accepts this host's commits, and those of a previous host that precede one.
func (c *comparison) acceptCommit(ctx context.Context, change *commit.Change, checked repo.Checked) (isOwn bool, err error) {
	current, seal := change.Current, c.seals[change.DID]
	isNew := !current.Commit.Defined()
	_, isRecovered := c.recoveredDIDs[change.DID] // Only the first commit may lower the revision, so that catchUp ends.
	if isNew && seal == nil || checked.Commit.Rev <= current.RevisionFloor || isRecovered && checked.Commit.Rev <= current.Rev {
		return false, errForeignCommit
	}
	err = c.verifyOwnSignature(ctx, current.Account, &checked.Commit)
	if isOwn = err == nil; !isOwn && !(err == errForeignCommit && c.ancestry.proven[checked.CID]) {
		return false, err
	}
	if isNew { // restoreAccounts adds the rest.
		change.Account = &state.Account{DID: change.DID, SigningKey: seal.Account.SigningKey, Fenced: true}
		if c.staysInactive(current, checked.Commit.Rev) {
			change.Account.Deactivated, change.Account.Takendown = seal.Account.Deactivated, seal.Account.Takendown
		}
		return isOwn, nil
	}
	if !isOwn || !current.Deactivated && !current.Takendown && !current.IsDesynchronized && current.RevisionFloor == 0 {
		return isOwn, nil
	}
	// The host publishes commits of active accounts only, so one that follows the stored status proves an activation.
	stored, err := c.Store.ReadSeal(current.Account)
	if change.Account = current.Clone(); checked.Commit.Rev > stored.GetTime() && !c.staysInactive(current, checked.Commit.Rev) {
		change.Account.Deactivated, change.Account.Takendown = false, false
	}
	// applySeal hides the account again if it stays incomplete, and only a late comparison has readers until then.
	if seal != nil && !seal.Account.IsDesynchronized && !c.isLate {
		change.Account.IsDesynchronized = false
	}
	change.Account.RevisionFloor = 0
	return true, err
}

// verifyOwnSignature asks the directory only about a key that was replaced twice since the state was saved.
func (c *comparison) verifyOwnSignature(ctx context.Context, account *state.Account, signed *repo.Commit) error {
	did, hasSigned := account.DID, func(key signing.PublicKey) bool { return signed.Verify(key) == nil }
	if c.ownKeys[did] == nil {
		if seal := c.seals[did]; seal != nil {
			c.ownKeys[did] = append(c.ownKeys[did], seal.Account.SigningKey.Public())
		}
		if account.SigningKey.Defined() {
			c.ownKeys[did] = append(c.ownKeys[did], account.SigningKey.Public())
		}
	}
	if slices.ContainsFunc(c.ownKeys[did], hasSigned) {
		return c.noteOwnSignature(ctx, account, signed.Rev)
	}
	if _, isFetched := c.directoryKeys[did]; !isFetched && did.IsPLC() {
		keys, err := c.fetchDirectoryKeys(ctx, did)
		if err != nil {
			return fmt.Errorf("reading the former keys of %s: %w", did, err)
		}
		c.directoryKeys[did] = keys
	}
	if slices.ContainsFunc(c.directoryKeys[did], hasSigned) {
		return nil
	}
	return errForeignCommit
}

// fetchDirectoryKeys returns the signing keys that the identity has named together with this host.
func (c *comparison) fetchDirectoryKeys(ctx context.Context, did ids.DID) (keys []signing.PublicKey, err error) {
	ctx, cancel := context.WithTimeout(ctx, backend.DirectoryTimeout)
	defer cancel()
	_, err = c.Directory.VisitOperations(ctx, did, func(operation plc.AcceptedOperation) {
		hostURL, _ := netclient.NormalizeURL(operation.Data.Host()) // An invalid URL is not this host's.
		if key, err := signing.ParseDIDKey(operation.Data.SigningKey()); err == nil && hostURL == c.PublicURL {
			keys = append(keys, key)
		}
	})
	if err != nil {
		return nil, err
	}
	return keys, nil
}
