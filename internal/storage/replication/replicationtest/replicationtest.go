// Package replicationtest runs the members of a replicated service inside a test process.
// A Cluster must be used by one goroutine at a time.
package replicationtest

import (
	"errors"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
)

// Service is a role that runs on a replication.Group.
type Service interface {
	daemon.Service
	daemon.Replicated
}

// OpenFunc opens one member. config has the members and the secret; the function adds the role's own settings.
type OpenFunc[S Service] func(node *daemon.Node, config replication.Config) (S, error)

// Cluster is a replicated service, whose public URL is that of its first member.
type Cluster[S Service] struct {
	URL     string
	Members []*daemontest.Instance[S]

	t    testing.TB
	role string
	open OpenFunc[S]
}

// New reserves the members' addresses and data directories, and starts nothing.
func New[S Service](t testing.TB, role string, memberCount int, open OpenFunc[S]) *Cluster[S] {
	t.Helper()
	cluster := &Cluster[S]{t: t, role: role, open: open}
	for range memberCount {
		cluster.NewMember()
	}
	return cluster
}

// Start runs a service and waits until every member is ready.
func Start[S Service](t testing.TB, role string, memberCount int, open OpenFunc[S]) *Cluster[S] {
	t.Helper()
	cluster := New(t, role, memberCount, open)
	cluster.Start()
	return cluster
}

// NewMember appends a stopped instance to Members. To join a running group, it needs replication.AddMemberNSID.
func (c *Cluster[S]) NewMember() *daemontest.Instance[S] {
	c.t.Helper()
	member := daemontest.New[S](c.t, c.role, nil)
	if c.URL == "" {
		c.URL = member.URL
	}
	member.Config.PublicURL = c.URL
	member.Open = func(node *daemon.Node) (S, error) {
		// On a slow machine an election can outlast the default LeaderTimeout. A test that expects ErrNoLeader sets its own.
		config := replication.Config{MemberURL: member.URL, Secret: "secret of the test group", LeaderTimeout: time.Minute}
		for _, listed := range c.Members {
			config.Members = append(config.Members, listed.URL)
		}
		return c.open(node, config)
	}
	c.Members = append(c.Members, member)
	return member
}

// Start starts every member, which must be stopped, and waits until all are ready and one leads.
func (c *Cluster[S]) Start() {
	c.t.Helper()
	for _, member := range c.Members {
		member.Start()
	}
	for _, member := range c.Members {
		member.WaitUntilReady()
	}
	c.WaitForLeader()
}

// WaitForLeader waits until exactly one member leads, and returns it and the other members, running or not.
func (c *Cluster[S]) WaitForLeader() (leader *daemontest.Instance[S], followers []*daemontest.Instance[S]) {
	c.t.Helper()
	daemontest.WaitUntil(c.t, c.role+" has a leader", func() error {
		followers = nil
		for _, member := range c.Members {
			if member.Node != nil && member.Service.IsLeader() {
				leader = member
			} else {
				followers = append(followers, member)
			}
		}
		if len(followers) != len(c.Members)-1 {
			return errors.New("no member leads, or several do")
		}
		return nil
	})
	return leader, followers
}
