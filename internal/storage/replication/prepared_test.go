package replication

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/storage/replication/logarchive"
)

func TestWaitBehindAnEarlierUploadCountsTowardTheTimeout(t *testing.T) {
	for _, test := range []struct {
		age       time.Duration
		sizeBytes int
		expected  time.Duration
	}{
		{0, 100, 5 * time.Second},
		{time.Second, 100, 4 * time.Second},
		{4 * time.Second, 100, 2 * time.Second},
		{time.Minute, 100, 2 * time.Second}, // Behind a large command.
		{time.Second, 10 << 20, 14 * time.Second},
	} {
		command := preparedCommand{sizeBytes: test.sizeBytes, addedAt: time.Unix(0, 0)}
		if timeout := command.computeTimeout(command.addedAt.Add(test.age), time.Second); timeout != test.expected {
			t.Errorf("age=%v and sizeBytes=%d give the timeout %v, expected %v", test.age, test.sizeBytes, timeout, test.expected)
		}
	}
}

func TestWaitForAvailabilityCountsTowardTheTimeout(t *testing.T) {
	runWithHoldingGroup(t, func(group holdingGroup) {
		group.config.Archive.PollInterval = time.Second
		group.leadership = &leadership{ctx: group.t.Context()}
		group.archiver.progress = logarchive.NewProgress()
		group.archiver.service.Store(&serviceState{ID: "service", IsRegistered: true})
		time.AfterFunc(2*time.Second, group.archiver.progress.NoteAvailable)
		queue := preparedQueue{proposals: map[uint64]*Proposal{}}
		queue.add(1, 1, group.ProposeArchived([]byte("a"), nil))
		if timeout := queue.commands[0].computeTimeout(time.Now(), time.Second); timeout != 3*time.Second {
			group.t.Errorf("the timeout after a wait of 2s is %v, expected 3s", timeout)
		}
	})
}
