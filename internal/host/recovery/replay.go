package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/relays"
	"mumble.social/mumble/internal/sync/stream"
)

// standardBacklogTimeout is the silence that ends the stream of a standard relay, which does not report its last seq.
const standardBacklogTimeout = 10 * time.Second

var errEndOfBacklog = errors.New("the stream has no further missing commit")

// replayStreams applies the missing commits that the relays retain or hold.
//
// The owner of a fenced account may have given up the commits for which it was fenced, and then written others. So the first
// passes leave out the former, which would make the latter a fork.
func (c *comparison) replayStreams(ctx context.Context, statuses []relays.Status) error {
	c.minRevs = make(map[ids.DID]ids.TID)
	for did, revs := range c.missing {
		if c.Store.GetRepo(did).IsDesynchronized() && revs.claimed.Time().After(c.record.LostBefore) && !c.record.LostBefore.IsZero() {
			c.minRevs[did] = ids.NewTID(c.record.LostBefore, 0)
		}
	}
	if len(c.minRevs) > 0 {
		if err := c.repeatReplay(ctx, statuses); err != nil {
			return err
		}
		clear(c.minRevs)
	}
	return c.repeatReplay(ctx, statuses)
}

// repeatReplay repeats its passes while they make progress, because one relay's commits can fill the gap before another's.
func (c *comparison) repeatReplay(ctx context.Context, statuses []relays.Status) error {
	for previousCount := -1; c.commitCount != previousCount; {
		previousCount = c.commitCount
		for _, status := range statuses {
			if err := c.replayStream(ctx, status.URL); err != nil {
				return fmt.Errorf("relay %s: %w", status.URL, err)
			}
		}
		if err := c.replayHeldCommits(ctx); err != nil {
			return err
		}
	}
	return nil
}

// replayStream applies the missing commits in all that the relay retains. The stream is the one method that every relay
// has, and that has no limit. While the host serves, it reads all of it, because the relay's heads may be the new history's.
func (c *comparison) replayStream(ctx context.Context, relayURL string) error {
	replayer := c.newReplayer()
	isDone := func() bool { return len(c.missing) == 0 && !c.isLate() }
	for cursor := int64(0); !isDone(); {
		previousCursor := cursor
		var failure error // Of this host. After it, missing may lack repositories whose commits were not stored.
		err := c.readBacklog(ctx, relayURL, &cursor, isDone, func(summary firehose.Summary, frame []byte) error {
			failure = c.replayFrame(ctx, replayer, summary, frame)
			return failure
		})
		if failure = cmp.Or(failure, replayer.Flush()); failure != nil || errors.Is(err, errEndOfBacklog) || xrpc.HasErrorName(err, "MethodNotImplemented") {
			return failure
		}
		if cursor == previousCursor {
			return fmt.Errorf("reading the stream after seq=%d: %w", cursor, err)
		}
	}
	return nil
}

// newReplayer returns one for commits whose signature replayFrame has checked. It publishes those of active accounts again.
func (c *comparison) newReplayer() *commit.Replayer {
	replayer := &commit.Replayer{Committer: c.Committer}
	replayer.Accept = func(change *commit.Change, checked repo.Checked) error {
		if replayer.Publish = replayer.IsOwn && change.Current.Status() == ""; !replayer.IsOwn {
			return nil
		}
		return acceptOwnCommit(change, checked)
	}
	return replayer
}

func acceptOwnCommit(change *commit.Change, checked repo.Checked) error {
	current := change.Current
	if current.IsDeleted() || checked.Commit.Rev <= getStoredRev(current) {
		return fmt.Errorf("%w: revision %s is not above %s", commit.ErrNotReplayable, checked.Commit.Rev, getStoredRev(current))
	}
	if current.RevisionFloor != 0 { // This host has signed above the import.
		change.Account = current.Clone()
		change.Account.RevisionFloor = 0
	}
	return nil
}

func (c *comparison) replayFrame(ctx context.Context, replayer *commit.Replayer, summary firehose.Summary, frame []byte) error {
	_, isMissing := c.missing[summary.DID]
	if !isMissing && (!c.isLate() || c.isCurrentHistory(summary.Rev) || summary.Rev <= c.skippedRevs[summary.DID]) {
		return nil
	}
	account := c.Store.GetRepo(summary.DID)
	if account == nil || account.IsDeleted() || summary.Rev < c.minRevs[summary.DID] {
		return nil
	}
	// This host's first commit of an account that has moved here follows those of the previous host.
	lacksImport := account.Phase() == handover.MigratingIn && c.missing[summary.DID].proven != 0
	if !lacksImport && summary.Rev <= getStoredRev(account) && !c.mayBeSkipped(account, summary.Rev) {
		return nil
	}
	checked, _, err := commit.CheckFrame(frame)
	if err != nil {
		return nil
	}
	if replayer.IsOwn = !lacksImport || !isSignedByPreviousHost(&checked.Commit, account); replayer.IsOwn {
		if summary.Rev <= getStoredRev(account) {
			return c.noteSkipped(ctx, account, checked.Head)
		}
		if isOwn, err := c.isOwnCommit(ctx, account, &checked.Commit); !isOwn || err != nil {
			return err
		}
		c.noteMissing(account, checked.Commit.Rev, true) // If it follows a gap, it is the proof of that gap.
		if err := c.checkArchiveAge(ctx, checked); err != nil {
			return err
		}
	}
	if err := replayer.Add(frame); errors.Is(err, commit.ErrNotReplayable) {
		return nil
	} else if err != nil {
		return err
	}
	c.noteRecovered(summary.DID, checked.Commit.Rev)
	return nil
}

// readBacklog reads one connection and advances cursor. It passes visit each frame that has a commit, until isDone. It
// returns errEndOfBacklog, or the failure of the connection or of visit.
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
	return stream.Subscribe(ctx, c.Network, request, func(frames [][]byte) error {
		silence.Stop()
		var summary firehose.Summary
		for _, frame := range frames {
			summary, _ = firehose.Peek(frame) // A malformed frame has no Rev, or fails commit.CheckFrame.
			if summary.Rev != 0 {
				if err := visit(summary, frame); err != nil {
					return err
				}
			}
			*cursor = max(*cursor, summary.Seq)
		}
		checkEnd(summary.Rev)
		return nil
	})
}
