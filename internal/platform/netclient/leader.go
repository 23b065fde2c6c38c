package netclient

import (
	"context"
	"net/http"
	"slices"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
)

// leaderPollInterval is below the time for which a stream waits for a silent member.
const leaderPollInterval = 200 * time.Millisecond

// WaitForBetterMember returns true once another member than member leads service and is ready, and selects that one for
// the next request. It returns false when ctx ends, and at once for a service that names no members. It asks only the
// other members, so it also notices the successor of a paused one. Mirrors have no leader: there it waits for the one at
// service, because subscribers that stay where they failed over to end up on the relay's own link.
func (c *Client) WaitForBetterMember(ctx context.Context, service, member string) bool {
	for attempt := 0; ; attempt++ {
		others, hasLeader := c.members.listOtherMembers(service, member)
		if len(others) == 0 && (hasLeader || member == service) || syncutil.Sleep(ctx, leaderPollInterval, nil) != nil {
			return false
		}
		if !hasLeader {
			if member != service && c.isReady(ctx, service) && c.members.preferMember(service, service, false) {
				return true
			}
			continue
		}
		leader := c.fetchLeader(ctx, others[attempt%len(others)]+healthPath)
		if slices.Contains(others, leader) && c.fetchLeader(ctx, leader+readinessPath) == leader && c.members.preferMember(service, leader, true) {
			return true
		}
	}
}

func (c *Client) isReady(ctx context.Context, member string) bool {
	response, err := sendProbe(ctx, c.directClient, member+readinessPath)
	return err == nil && response.StatusCode == http.StatusOK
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

// preferMember returns false for a member that has failed recently.
func (t *memberTable) preferMember(service, member string, isLeader bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.services[service]
	if state == nil || !slices.Contains(state.members, member) || time.Since(state.failedAt[member]) <= failureBackoff {
		return false
	}
	if state.preferred = member; isLeader {
		state.leader = member
	}
	return true
}
