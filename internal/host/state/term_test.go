package state

import (
	"errors"
	"os"
	"testing"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

// unrecoveredService is a store whose leader never catches up from relays.
type unrecoveredService struct {
	*replication.Group
	store *Store
}

func TestSurvivorOfALostMajorityAnswersNoWaitingRead(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "host", 3, func(node *daemon.Node, config replication.Config) (*unrecoveredService, error) {
		store, err := Open(node, config)
		if err != nil {
			return nil, err
		}
		return &unrecoveredService{store.Group, store}, nil
	})
	daemontest.WaitUntil(t, "a term starts", func() error {
		leader, _ := cluster.WaitForLeader()
		return leader.Service.store.StartTerm(t.Context(), &Command{})
	})
	survivor, lost := cluster.Members[0].Service.store, cluster.Members[1:]
	if err := survivor.WaitUntilCurrent(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, member := range lost {
		if err := member.Stop(); err != nil {
			t.Fatal(err)
		}
		if err := os.RemoveAll(member.Config.DataDir); err != nil {
			t.Fatal(err)
		}
	}
	daemontest.WaitUntil(t, "the survivor has no leader", func() error {
		if survivor.Group.Ready() == nil {
			return errors.New("it is ready")
		}
		return nil
	})
	result := make(chan error, 1)
	go func() { result <- survivor.WaitUntilCurrent(t.Context()) }()
	for _, member := range lost {
		member.Start()
	}
	if err := <-result; err == nil {
		t.Fatal("a read that waited for the empty members was admitted before the recovery")
	}
}
