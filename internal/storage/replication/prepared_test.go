package replication

import (
	"testing"
	"time"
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
