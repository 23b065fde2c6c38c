package replication_test

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestEveryMemberReportsALostMember(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 3)
	for runningCount := 3; runningCount > 0; runningCount-- {
		for _, member := range service.members[:runningCount] {
			for name, expected := range map[string]int{"voters": 3, "responsive_voters": runningCount, "has_leader": runningCount / 2} {
				daemontest.WaitUntil(t, "the metric is right", func() error {
					if value := member.getMetric("mumble_replication_" + name); value != float64(expected) {
						return fmt.Errorf("%s is %v, expected %d", name, value, expected)
					}
					return nil
				})
			}
		}
		service.members[runningCount-1].cutPower()
	}
}
