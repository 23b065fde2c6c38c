package replication_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
)

func TestSecondSuspicionKeepsTheResultOfAnUnfinishedCheck(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	member, open := service.members[0], service.members[0].Open
	service.commit("a=1")
	service.waitUntilArchived()
	lostSeq := member.Service.GetNextSeq()
	member.cutPower()
	var checkCount atomic.Int64
	member.Open = func(node *daemon.Node) (*listService, error) {
		opened, err := open(node)
		opened.SetDiskCheck(func(context.Context) bool { return checkCount.Add(1) == 1 }) // Later, the other service is down.
		return opened, err
	}
	member.store.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault { // It passes the fence, which precedes Raft.
		return objectstoretest.Fault{IsRefused: request.IsWrite() && strings.Contains(request.Key, "/log/") && member.Service.GetTerm() > 0}
	})
	member.Start()
	daemontest.WaitUntil(t, "the first check is committed", func() error {
		if !member.Service.IsSkippedSeq(lostSeq) {
			return errors.New("no sequence number is skipped")
		}
		return nil
	})
	member.cutPower()
	service.start(member)
	service.requireRestoreCount(1)
	if !member.Service.IsSkippedSeq(lostSeq) || member.Service.IsSkippedSeq(lostSeq-1) {
		t.Errorf("IsSkippedSeq is not true from exactly seq=%d", lostSeq)
	}
}
