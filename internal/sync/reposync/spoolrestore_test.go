package reposync

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/backlog"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/stream"
)

func (s *overloadSimulation) restartEngine() {
	s.stop()
	s.startEngine(false)
}

func (s *overloadSimulation) listSpoolFiles() []string {
	names, err := s.filesystem.List("")
	if err != nil {
		s.t.Fatal(err)
	}
	return names
}

func (s *overloadSimulation) expectNoSpoolFiles() {
	if names := s.listSpoolFiles(); len(names) > 0 {
		s.t.Errorf("the files %q remain, expected none", names)
	}
}

func (s *overloadSimulation) alterSpoolFiles(alter func(content []byte) []byte) {
	for _, name := range s.listSpoolFiles() {
		file, err := s.filesystem.Open(name)
		if err != nil {
			s.t.Fatal(err)
		}
		content, _ := io.ReadAll(file)
		if file, err = s.filesystem.Create(name, vfs.WriteCategoryUnspecified); err == nil {
			_, err = file.Write(alter(content))
		}
		if err != nil {
			s.t.Fatal(err)
		}
	}
}

func publishWithinThePrefetchWindow(s *overloadSimulation, accounts []*hostedRepo) (drainTime time.Duration) {
	return s.publishBulk(accounts, 24)
}

func TestRestartKeepsASpooledBacklog(t *testing.T) {
	t.Parallel()
	for name, trimBacklog := range map[string]func(*overloadSimulation){
		"one restart": func(s *overloadSimulation) {
			s.expireFrames(3 * delivery.FreshnessTarget)
			s.restartEngine()
			s.write(2 * delivery.FreshnessTarget)
			s.expectStaleness(delivery.FreshnessTarget, 3*delivery.FreshnessTarget, CauseDeferred)
		},
		"small commits and further restarts": func(s *overloadSimulation) {
			for range 3 {
				s.publish(commitUpdates(s.subjects[:4], 4, 1)...)
				s.publishBulk(s.subjects[:4], 1)
				s.expireFrames(delivery.FreshnessTarget)
				s.publishBulk(s.subjects[:4], 2) // The relays retain these.
				s.restartEngine()
				s.write(time.Second)
			}
		},
		"small commits behind restored ones": func(s *overloadSimulation) {
			for range 3 {
				s.expireFrames(delivery.FreshnessTarget)
				s.restartEngine()
				s.write(time.Second)
				s.publish(commitUpdates(s.subjects[:4], 4, 1)...)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := findFetchAfterTrim(t, publishWithinThePrefetchWindow, trimBacklog); err != nil {
				t.Error(err)
			}
		})
	}
}

// findFetchAfterDelayedSubscription restarts an engine with a partly spooled backlog, whose relays deliver nothing for delay.
func findFetchAfterDelayedSubscription(t *testing.T, delay time.Duration) error {
	return findFetchAfterTrim(t, publishWithinThePrefetchWindow, func(s *overloadSimulation) {
		s.expireFrames(delivery.FreshnessTarget)
		s.stop()
		s.alterSpoolFiles(func(content []byte) []byte { // As after selectOverflow, only the newest frames are spooled.
			for keptBytes := len(content) / 4; len(content) > keptBytes; {
				headerBytes := backlog.HeaderLengthBytes + int(binary.BigEndian.Uint16(content))
				_, sizeBytes, _ := stream.Peek(content[backlog.HeaderLengthBytes:headerBytes])
				content = content[headerBytes+sizeBytes:]
			}
			return content
		})
		for _, relay := range s.relays {
			relay.update(func() { relay.trimmedSeq, relay.expiringSeq, relay.stalledCount = 0, 0, len(relay.cursors)+1 })
			time.AfterFunc(delay, func() { relay.update(func() { relay.stalledCount = 0 }) })
		}
		s.startEngine(false)
	})
}

func TestRestoredFramesWaitForADelayedSubscription(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{2 * time.Second, 15 * time.Second} {
		if err := findFetchAfterDelayedSubscription(t, delay); err != nil {
			t.Errorf("delay=%s: %v", delay, err)
		}
	}
}

// measureDelayAfterRestart returns the longest delay of one account's commits after a restart. With hasForgedFrame,
// the spool has a frame of that account with a seq that its relay never reaches.
func measureDelayAfterRestart(t *testing.T, hasForgedFrame bool) (maxDelay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1)
		s.stop()
		s.users = s.users[:1]
		if account := s.users[0]; hasForgedFrame {
			frame := []byte("forged")
			summary := firehose.Summary{Type: firehose.TypeCommit, Seq: 1 << 40, DID: account.DID, Rev: account.Head.Commit.Rev + 1, Commit: cid.SumCBOR(frame)}
			header := stream.AppendAnnouncement(nil, summary, len(frame))
			file, err := s.filesystem.Create(fmt.Sprintf(backlog.RetainedFileFormat, uint64(repostate.NewHostID(s.relays[1].url)), 1), vfs.WriteCategoryUnspecified)
			if err == nil {
				_, err = file.Write(slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(len(header))), header, frame))
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		s.startEngine(true)
		s.write(delivery.FreshnessTarget)
		s.ignoreDelays()
		s.write(15 * time.Second)
		time.Sleep(5 * time.Second)
		s.expectStored(s.users...)
		s.sink.update(func() { maxDelay = s.maxDelay })
	})
	return maxDelay
}

func TestForgedFrameInARestoredSpoolDelaysNoValidCommit(t *testing.T) {
	t.Parallel()
	for _, hasForgedFrame := range []bool{false, true} {
		if delay := measureDelayAfterRestart(t, hasForgedFrame); delay > delivery.FreshnessTarget {
			t.Errorf("hasForgedFrame=%t: commits took %s, expected at most %s", hasForgedFrame, delay, delivery.FreshnessTarget)
		}
	}
}

func TestRestartKeepsValidCopiesBesideCorruptOnes(t *testing.T) {
	t.Parallel()
	expectNoBacklogFetch(t, func(s *overloadSimulation) {
		corrupt := s.relays[0]
		corrupt.update(func() { corrupt.expiringSeq, corrupt.alterFetched = int64(len(corrupt.frames)), alterRecord })
		s.write(delivery.FreshnessTarget)
		s.expireFrames(delivery.FreshnessTarget)
		s.restartEngine()
	})
}

// Each of the two relays' files has the frames in its own order, so their first halves together can have every frame.
func TestDamagedSpoolCostsOnlyARepair(t *testing.T) {
	t.Parallel()
	for name, alter := range map[string]func(s *overloadSimulation, content []byte) []byte{
		"truncated": func(_ *overloadSimulation, content []byte) []byte { return content[:len(content)/4+1000] },
		"zeroed": func(_ *overloadSimulation, content []byte) []byte {
			clear(content[len(content)/4:])
			return content
		},
		"altered records": func(_ *overloadSimulation, content []byte) []byte {
			return bytes.ReplaceAll(content, []byte("text"), []byte("test"))
		},
		"headers of another account": func(s *overloadSimulation, content []byte) []byte {
			return bytes.ReplaceAll(content, []byte(s.subjects[0].DID+"\x64size"), []byte(s.subjects[5].DID+"\x64size"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			violation := findFetchAfterTrim(t, publishWithinThePrefetchWindow, func(s *overloadSimulation) {
				s.expireFrames(delivery.FreshnessTarget)
				s.stop()
				s.alterSpoolFiles(func(content []byte) []byte { return alter(s, content) })
				s.startEngine(false)
				s.t.Cleanup(func() { s.expectStored(slices.Concat(s.users, s.subjects)...) })
			})
			if violation == nil {
				t.Error("no repository was fetched, so the files were not damaged")
			}
		})
	}
}

func TestRemoveSpoolLeavesNoFile(t *testing.T) {
	t.Parallel()
	_ = findFetchAfterTrim(t, publishWithinThePrefetchWindow, func(s *overloadSimulation) { // Fetches are expected.
		s.expireFrames(delivery.FreshnessTarget)
		if s.stop(); len(s.listSpoolFiles()) == 0 {
			t.Error("the engine has left no file")
		}
		node := s.network.newNode()
		defer node.Network.Close()
		node.FS = s.filesystem
		backlog.RemoveSpool(node)
		s.expectNoSpoolFiles()
		s.startEngine(false)
	})
}
