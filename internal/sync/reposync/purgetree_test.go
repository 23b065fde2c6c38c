package reposync

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/purgetree"
)

// ListRecordCIDs counts the same size for every record.
func (s memoryRecordSink) ListRecordCIDs(did ids.DID, afterPath string, maxBytes int, visit func(string, cid.CID) error) (lastPath string, err error) {
	const recordBytes = 256
	records := s.getRepo(did).Records
	for _, path := range slices.Sorted(maps.Keys(records)) {
		if path <= afterPath {
			continue
		}
		if maxBytes -= recordBytes; visit(path, records[path]) != nil || maxBytes <= 0 {
			return path, nil
		}
	}
	return "", nil
}

const (
	spamCount      = 2000
	spamPerCommit  = 40
	warmingCommits = 10 // Their proofs pay for the tree.
)

// purgeSimulation has one account whose posts are stored, and are deleted in a scattered order.
type purgeSimulation struct {
	*overloadSimulation
	spammer *hostedRepo
	paths   []string // Those that remain.
}

func newPurgeSimulation(t *testing.T) *purgeSimulation {
	s := &purgeSimulation{overloadSimulation: newOverloadSimulation(t, 1, func(s *overloadSimulation) { s.relayHostname = "relay.test" })}
	s.spammer = s.subjects[0]
	for index := range spamCount {
		s.paths = append(s.paths, fmt.Sprint("app.bsky.feed.post/spam", index))
	}
	for paths := range slices.Chunk(s.paths, firehose.MaxOps) {
		var writes []repo.Write
		for _, path := range paths {
			writes = append(writes, repotest.Put(path, nil))
		}
		s.publish(s.spammer.commit(writes...))
	}
	s.random.Shuffle(len(s.paths), func(i, j int) { s.paths[i], s.paths[j] = s.paths[j], s.paths[i] })
	s.write(delivery.DefaultDeliveryTimeout)
	if s.purge(warmingCommits) == 0 {
		t.Fatalf("all of the first %d commits needed their proofs", warmingCommits)
	}
	return s
}

func (s *purgeSimulation) deletePosts(count int) *firehose.Commit {
	var writes []repo.Write
	for _, path := range s.paths[:count] {
		writes = append(writes, repotest.Delete(path))
	}
	s.paths = s.paths[count:]
	return s.spammer.commit(writes...)
}

// purge returns the number of its commits that needed no proof.
func (s *purgeSimulation) purge(commitCount int) int {
	startCount := readCounter(s.engine.env.Metrics.CommitsWithoutProof)
	for range commitCount {
		s.publish(s.deletePosts(spamPerCommit))
		s.write(time.Second)
	}
	s.write(delivery.FreshnessTarget)
	return int(readCounter(s.engine.env.Metrics.CommitsWithoutProof) - startCount)
}

// expectExactRecords does not rely on the checks of the sink.
func (s *purgeSimulation) expectExactRecords() {
	s.t.Helper()
	s.expectStored(s.spammer)
	if stored, expected := s.sink.getRepo(s.spammer.DID).Records, s.spammer.clone().Records; !maps.EqualFunc(stored, expected, cid.CID.Matches) {
		s.t.Errorf("the %d stored records differ from the host's %d", len(stored), len(expected))
	}
}

func TestPurgeNeedsNoProofsOnceItsTreeIsBuilt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const commitCount, maxBytesPerDelete = 10, 100
		s := newPurgeSimulation(t)
		s.publish(s.deletePosts(1)) // A live commit does not pass the tree.
		s.write(time.Second)
		startBytes := readCounter(s.engine.env.Metrics.PrefetchedBytes)
		if count := s.purge(commitCount); count != commitCount {
			t.Errorf("%d commits needed no proof, expected all %d", count, commitCount)
		}
		if byteCount := readCounter(s.engine.env.Metrics.PrefetchedBytes) - startBytes; byteCount > commitCount*spamPerCommit*maxBytesPerDelete {
			t.Errorf("%v bytes were fetched, expected at most %d for each delete", byteCount, maxBytesPerDelete)
		}
		for len(s.paths) > 0 { // A backlog, with small commits between the bulk ones.
			s.publish(s.deletePosts(min(len(s.paths), []int{1, spamPerCommit, spamPerCommit}[s.random.IntN(3)])))
		}
		s.write(delivery.DefaultDeliveryTimeout)
		s.expectExactRecords()
		s.expectOnlyFetched()
	})
}

func TestPurgeReturnsToProofsIfItsTreeDoesNotFit(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(*purgeSimulation){
		"new record": func(s *purgeSimulation) { s.publish(s.spammer.commit(newPost())) },
		"idle":       func(s *purgeSimulation) { s.write(2 * purgetree.IdleTimeout) },
		"restart": func(s *purgeSimulation) {
			s.stop()
			s.startEngine(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := newPurgeSimulation(t)
				disturb(s)
				s.write(delivery.FreshnessTarget)
				if count := s.purge(1); count > 0 {
					t.Errorf("%d commits needed no proof, expected none", count)
				}
				s.expectExactRecords()
				s.expectOnlyFetched()
			})
		})
	}
}

func TestRelayCannotChangeTheDeletesOfACommitWithoutProof(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newPurgeSimulation(t)
		// Both paths have the same length, so only the operations differ from the announced frame.
		deleted := s.paths[0]
		index := slices.IndexFunc(s.paths[spamPerCommit:], func(path string) bool { return len(path) == len(deleted) })
		from, to := []byte(deleted+"\x64prev"), []byte(s.paths[spamPerCommit+index]+"\x64prev")
		for _, relay := range s.relays {
			relay.update(func() { relay.alterFetched = func(frame []byte) []byte { return bytes.Replace(frame, from, to, 1) } })
		}
		if count := s.purge(1); count > 0 {
			t.Error("the forged commit has passed the check against the tree")
		}
		s.write(3 * delivery.DefaultDeliveryTimeout)
		s.expectExactRecords()
		s.expectOnlyFetched(s.spammer)
	})
}
