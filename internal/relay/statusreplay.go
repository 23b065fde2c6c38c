package relay

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
	"mumble.social/mumble/internal/sync/stream"
)

// A lost disk can have published a status that neither an old copy nor the archive has. If the account has since returned to
// the status that they do have, no comparison shows a change. But the host's stream has that return, after any cursor from before
// the loss. So a relay whose disk may be old reads each stream again from such a cursor, and repeats the status of every account
// that has an #account event there. See journal/bugs/unarchived-deactivation-hides-a-reactivation.md.

const (
	hostCursorsObjectName = "host-cursors"
	// replayIdleTimeout ends the replay of a standard host, which does not say where its log ends. A dead connection fails sooner.
	replayIdleTimeout   = 45 * time.Second
	maxReplayRetryDelay = 30 * time.Second
	// maxDisconnectedBackoffCount limits the backoff of an attempt that sends no request.
	maxDisconnectedBackoffCount = 4
)

var errReplayEnded = errors.New("the replay has reached the events that the engine reads itself")

// hostCursors has a sequence number for each host's URL.
type hostCursors map[string]int64

// loadHostCursors reads the rows with one of prefixes. A later prefix has priority.
func (s storage) loadHostCursors(prefixes ...string) (hostCursors, error) {
	cursors := make(hostCursors)
	for _, prefix := range prefixes {
		if err := s.scanRows(store.PrefixBounds([]byte(prefix)), func(key, value []byte) (err error) {
			cursors[string(key[len(prefix):])], err = strconv.ParseInt(string(value), 10, 64)
			return err
		}); err != nil {
			return nil, err
		}
	}
	return cursors, nil
}

// loadReplayCursors returns for each host the cursor up to which subscribers have its changes of status.
func (s storage) loadReplayCursors() (hostCursors, error) {
	return s.loadHostCursors(resumeStatePrefix+resumestate.SourcePrefix, statusReplayPrefix)
}

// saveHostCursors sends no request unless a cursor has changed.
func (k *recordKeeper) saveHostCursors(ctx context.Context) error {
	cursors, err := k.sink.loadReplayCursors()
	if err != nil || maps.Equal(cursors, k.savedCursors) {
		return err
	}
	if _, err = k.archive.UpdateObject(ctx, hostCursorsObjectName, func([]byte) ([]byte, error) { return json.Marshal(cursors) }); err == nil {
		k.savedCursors = cursors
	}
	return err
}

// scheduleStatusReplays precedes the engine, which advances the stored cursors.
func (k *recordKeeper) scheduleStatusReplays(ctx context.Context) error {
	if k.isCurrent {
		return nil
	}
	cursors := make(hostCursors)
	if k.archive != nil {
		if err := readJSONObject(ctx, k.archive, hostCursorsObjectName, &cursors); err != nil {
			return err
		}
	}
	stored, err := k.sink.loadReplayCursors()
	if maps.Copy(cursors, stored); err != nil || len(cursors) == 0 {
		return err
	}
	return k.sink.write(func(update *pebble.Batch) (err error) {
		for hostURL, cursor := range cursors {
			err = errors.Join(err, update.Set([]byte(statusReplayPrefix+hostURL), strconv.AppendInt(nil, cursor, 10), nil))
		}
		return err
	})
}

// runStatusReplays returns once every scheduled replay has ended, or ctx has.
func (s *session) runStatusReplays(ctx context.Context) error {
	cursors, err := s.sink.loadHostCursors(statusReplayPrefix)
	if err != nil {
		return err
	}
	var replays errgroup.Group
	for hostURL, cursor := range cursors {
		replays.Go(func() error {
			for failureCount := 0; ; failureCount++ {
				// The engine has its own backoff, and follows bans.
				if source, _ := s.engine.GetSource(hostURL); source.Connected && !source.Banned {
					if err := s.replayStatuses(ctx, hostURL, &cursor); errors.Is(err, errReplayEnded) {
						return s.sink.write(func(update *pebble.Batch) error { return update.Delete([]byte(statusReplayPrefix+hostURL), nil) })
					}
				} else {
					failureCount = min(failureCount, maxDisconnectedBackoffCount)
				}
				if syncutil.Sleep(ctx, syncutil.ComputeRetryDelay(failureCount, maxReplayRetryDelay), nil) != nil {
					return nil
				}
			}
		})
	}
	return replays.Wait()
}

// replayStatuses reads one connection, and advances cursor past the events whose statuses are stored. It never returns nil.
func (s *session) replayStatuses(ctx context.Context, hostURL string, cursor *int64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(math.MaxInt64, func() { cancel(errReplayEnded) })
	defer idleTimer.Stop()
	endRev, endSeq := ids.NewTID(s.node.Now(), 0), int64(math.MaxInt64)
	request := stream.Request{URL: hostURL, Cursor: new(*cursor), OnConnect: func(window *stream.Window) {
		if idleTimer.Reset(replayIdleTimeout); window != nil {
			endRev, endSeq = math.MaxInt64, window.LastSeq
		}
		if *cursor == endSeq {
			cancel(errReplayEnded)
		}
	}}
	var previous firehose.Summary
	return stream.Subscribe(ctx, s.node.Network, request, func(frames [][]byte) error {
		idleTimer.Stop()
		defer idleTimer.Reset(replayIdleTimeout)
		var dids []ids.DID
		lastSeq, hasEnded := *cursor, false
		for _, frame := range frames {
			summary, _ := firehose.Peek(frame) // The engine reports a malformed frame.
			if summary.Type == firehose.TypeError {
				return checkReplayError(frame)
			}
			if summary.Type == firehose.TypeAccount && !isArrival(&previous, frame) {
				dids = append(dids, summary.DID)
			}
			previous, lastSeq = summary, max(lastSeq, summary.Seq)
			hasEnded = hasEnded || summary.Seq >= endSeq || summary.Rev > endRev
		}
		if slices.Sort(dids); len(dids) > 0 {
			if err := s.engine.RepeatStatuses(ctx, hostURL, slices.Compact(dids)); err != nil {
				return err
			}
		}
		if *cursor = lastSeq; hasEnded {
			return errReplayEnded
		}
		return nil
	})
}

// isArrival reports whether the #account event in frame is that of a sign-up or a move, which the engine announces itself.
func isArrival(previous *firehose.Summary, frame []byte) bool {
	event, _ := firehose.Decode(frame)
	account, isValid := event.(*firehose.Account)
	return isValid && account.Active && previous.Type == firehose.TypeIdentity && previous.DID == account.DID
}

// checkReplayError ends the replay of a host whose sequence was reset. Any other error frame is retried.
func checkReplayError(frame []byte) error {
	event, _ := firehose.Decode(frame)
	if frameError, isValid := event.(*firehose.Error); isValid && frameError.Name == "FutureCursor" {
		return errReplayEnded
	}
	return errors.New("the host has ended the stream with an error")
}
