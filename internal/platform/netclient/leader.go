package netclient

import (
	"context"
	"net/http"
	"slices"
	"time"
)

// leaderPollInterval is below the time for which a stream waits for a silent member.
const leaderPollInterval = 200 * time.Millisecond

// WaitForOtherLeader returns true once another member than member leads service and is ready, and selects that one for
// the next request. It returns false when ctx ends, and at once for a service that names no members. It asks only the
// other members, so it also notices the successor of a paused one.
func (c *Client) WaitForOtherLeader(ctx context.Context, service, member string) bool {
	for attempt := 0; ; attempt++ {
		others, hasLeader := c.members.listOtherMembers(service, member)
		if len(others) == 0 || !sleep(ctx, leaderPollInterval) {
			return false
		}
		if !hasLeader { // Mirrors never name one.
			continue
		}
		leader := c.fetchLeader(ctx, others[attempt%len(others)]+healthPath)
		if slices.Contains(others, leader) && c.fetchLeader(ctx, leader+readinessPath) == leader && c.members.preferLeader(service, leader) {
			return true
		}
	}
}

// fetchLeader returns the leader that a successful response names, or "".
func (c *Client) fetchLeader(ctx context.Context, url string) string {
	if response, err := sendProbe(ctx, c.directClient, url); err == nil && response.StatusCode == http.StatusOK {
		return response.Header.Get(LeaderHeader)
	}
	return ""
}

// listOtherMembers also reports whether any response of the service has named a leader.
func (t *memberTable) listOtherMembers(service, member string) (others []string, hasLeader bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.services[service]
	if state == nil {
		return nil, false
	}
	return slices.DeleteFunc(slices.Clone(state.listed), func(listed string) bool { return listed == member }), state.leader != ""
}

// preferLeader returns false for a leader that has failed recently.
func (t *memberTable) preferLeader(service, leader string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.services[service]
	if state == nil || !slices.Contains(state.members, leader) || time.Since(state.failedAt[leader]) <= failureBackoff {
		return false
	}
	state.leader, state.preferred = leader, leader
	return true
}
