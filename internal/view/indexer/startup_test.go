package indexer

import (
	"errors"
	"net"
	"slices"
	"testing"

	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/indexer/repostore"
)

func TestRestartWithoutTheDirectoryServesACurrentDisk(t *testing.T) {
	view := newTestView(t)
	member := view.newStandalone()
	member.Start()
	view.CreateAccounts(1)
	view.waitUntilMatching(member.Service)
	if err := view.Directory.Stop(); err != nil {
		t.Fatal(err)
	}
	member.Restart()
	view.waitUntilMatching(member.Service)
}

func TestChangesOfStatusDoNotKeepANewPartitionFromServing(t *testing.T) {
	const accountCount, recordCount = 3, 24_000
	view := newTestView(t)
	view.CreateAccounts(accountCount)
	for _, account := range view.Accounts {
		view.WriteRecords(account, recordCount, 1<<30)
	}
	// The partition waits for this host until the others' accounts are stored, and their status is changing.
	awaitedHost, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer awaitedHost.Close()
	view.Directory.CreateAccount("other.test", "http://"+awaitedHost.Addr().String())
	member := view.newStandalone()
	member.Start()
	daemontest.WaitUntil(t, "the accounts are stored", func() error {
		if slices.ContainsFunc(view.Accounts, func(account *hosttest.Account) bool { return member.Service.isUnstored(account.DID) }) {
			return errors.New("one is not")
		}
		return nil
	})
	changeCount := 0
	daemontest.WaitUntil(t, "the partition serves", func() error {
		view.SetActive(view.Accounts[changeCount%accountCount], changeCount/accountCount%2 == 1)
		changeCount++
		if hasJobs, _ := repostore.HasJobs(member.Service.group.Store()); hasJobs {
			_ = awaitedHost.Close()
		}
		return member.Service.Ready()
	})
}
