package indexer

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/reposync"
	"mumble.social/mumble/internal/view/viewstate"
)

func newArchivedView(t *testing.T) (*testView, *objectstoretest.Faulty) {
	view := newTestView(t)
	location, store := archivetest.NewFaultyLocation()
	view.archive = location
	return view, store
}

// copyDisk returns a copy of the data directory of a stopped member.
func copyDisk(t *testing.T, member *testMember) string {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(member.Config.DataDir)))
	return directory
}

// reportsUnconfirmed returns whether the partition reports the first account as unconfirmed.
func (v *testView) reportsUnconfirmed(partition viewstate.Partition) (bool, error) {
	response, err := partition.Fill(v.t.Context(), viewstate.FeedPosition{}, []viewstate.Query{{Kind: viewstate.QueryAccount, DID: v.Accounts[0].DID}})
	return err == nil && response.Results[0].IsUnconfirmed, err
}

func TestRebootKeepsServingTheAccountsOfAHostThatIsDown(t *testing.T) {
	for _, memberCount := range []int{1, 3} {
		t.Run(fmt.Sprint("memberCount=", memberCount), func(t *testing.T) {
			view, _ := newArchivedView(t)
			group := view.startGroup(ids.AllSlots, memberCount, false)
			view.CreateAccounts(2)
			view.WriteCommits(10)
			view.waitUntilMatching(group.Members[0].Service)
			requireNoError(t, view.Host.Stop())
			for range 2 {
				for _, member := range group.Members {
					requireNoError(t, member.Stop())
					member.SimulateReboot()
				}
				group.Start()
				requireNoError(t, view.CheckPartition(group.Members[0].Service))
			}
		})
	}
}

func TestRecordFollowsTheFeedAndIsNotWrittenWhileIdle(t *testing.T) {
	view, _ := newArchivedView(t)
	member := view.newStandalone()
	member.Start()
	view.CreateAccounts(1)
	view.WriteCommits(3)
	view.waitUntilMatching(member.Service)
	var previous recordedPosition
	daemontest.WaitUntil(t, "the record has the last offset, and stays the same", func() error {
		_ = syncutil.Sleep(t.Context(), 2*recordInterval, nil)
		recorded, err := member.Service.readRecordedPosition(t.Context())
		if lastOffset := member.Service.group.Events().LastSeq(); recorded != previous || recorded.Offset != lastOffset {
			previous = recorded
			return fmt.Errorf("record = %+v, error = %v; expected offset %d", recorded, err, lastOffset)
		}
		return nil
	})
}

// The witness of the former machine still proves its disk.
func TestDiskOfAFormerMachineIsNotTrusted(t *testing.T) {
	for _, isArchiveLate := range []bool{false, true} {
		t.Run(fmt.Sprint("isArchiveLate=", isArchiveLate), func(t *testing.T) {
			view, store := newArchivedView(t)
			member := view.newStandalone()
			member.Start()
			view.CreateAccounts(1)
			view.waitUntilMatching(member.Service)
			requireNoError(t, member.Stop())
			formerMachine := member.Config
			member.Config.DataDir, member.Config.WitnessDir = copyDisk(t, member), t.TempDir()
			member.Start()
			view.WriteCommits(3)
			view.waitUntilMatching(member.Service)
			requireNoError(t, member.Stop(), view.Host.Stop())

			member.Config = formerMachine
			store.SetFault(objectstoretest.Fault{IsRefused: isArchiveLate})
			member.Start()
			member.WaitUntilReady()
			store.SetFault(objectstoretest.Fault{})
			daemontest.WaitUntil(t, "the account is unconfirmed", func() error {
				isUnconfirmed, err := view.reportsUnconfirmed(member.Service)
				if !isUnconfirmed && !isArchiveLate {
					t.Fatalf("the old state was served; error = %v", err)
				} else if !isUnconfirmed {
					return fmt.Errorf("it is not; error = %v", err)
				}
				return nil
			})
			if _, err := member.Service.GetHeads(t.Context(), nil); err != nil || member.Service.WriteExport(t.Context(), view.Accounts[0].DID, nil) == nil {
				t.Errorf("an unconfirmed account was exported; error = %v", err)
			}
			// The record now has this disk's position, and the account must stay unconfirmed.
			member.Restart()
			if isUnconfirmed, err := view.reportsUnconfirmed(member.Service); !isUnconfirmed {
				t.Errorf("the account is confirmed after a restart; error = %v", err)
			}
			view.Host.Start()
			view.waitUntilMatching(member.Service)
		})
	}
}

func TestUnprovenDiskWaitsForTheArchive(t *testing.T) {
	view, store := newArchivedView(t)
	member := view.newStandalone()
	member.Start()
	view.CreateAccounts(1)
	view.waitUntilMatching(member.Service)
	store.SetFault(objectstoretest.Fault{IsRefused: true})
	view.WriteCommits(3)
	view.waitUntilMatching(member.Service)
	member.Restart() // The witness proves the disk.
	requireNoError(t, member.Stop())
	member.SimulateReboot()
	member.Start()
	daemontest.WaitUntil(t, "the partition names the archive", func() error {
		err := member.Service.Ready()
		if err == nil {
			t.Fatal("the partition is ready without its takedowns")
		} else if !strings.Contains(err.Error(), "takedowns from the archive") {
			return err
		}
		return nil
	})
	store.SetFault(objectstoretest.Fault{})
	view.checkFirstAnswer(member.Service)
}

func TestViewWithoutAnArchiveServesTheAccountsOfAHostThatIsDeclaredGone(t *testing.T) {
	view := newTestView(t)
	member := view.newStandalone()
	member.Start()
	view.CreateAccounts(1)
	view.WriteCommits(3)
	view.waitUntilMatching(member.Service)
	reboot := func() {
		requireNoError(t, member.Stop())
		member.SimulateReboot()
		member.Start()
		member.WaitUntilReady()
	}
	requireNoError(t, view.Host.Stop())
	reboot()
	if isUnconfirmed, err := view.reportsUnconfirmed(member.Service); !isUnconfirmed {
		t.Fatalf("the account is confirmed; error = %v", err)
	}
	_, err := member.Service.UpdateHost(t.Context(), hostpolicy.Update{Hostname: view.Host.URL, Gone: new(true)})
	requireNoError(t, err)
	view.waitUntilMatching(member.Service)
	daemontest.WaitUntil(t, "the account is exported", func() error { return member.Service.WriteExport(t.Context(), view.Accounts[0].DID, io.Discard) })
	reboot()
	requireNoError(t, view.CheckPartition(member.Service))

	// The reversal must also reach the feed, or query nodes keep serving the account from their caches.
	offset := member.Service.group.Events().LastSeq()
	_, err = member.Service.UpdateHost(t.Context(), hostpolicy.Update{Hostname: view.Host.URL, Gone: new(false)})
	requireNoError(t, err)
	daemontest.WaitUntil(t, "the account is unconfirmed again", func() error {
		if isUnconfirmed, err := view.reportsUnconfirmed(member.Service); !isUnconfirmed || member.Service.group.Events().LastSeq() == offset {
			return fmt.Errorf("isUnconfirmed=%t, error = %v; expected true, and a change after offset %d", isUnconfirmed, err, offset)
		}
		return nil
	})
	view.Host.Start()
	view.waitUntilMatching(member.Service)
}

func TestReversedDeclarationWithholdsTheAccountsOfAnOldDiskAfterARestart(t *testing.T) {
	view := newTestView(t)
	member := view.newStandalone()
	member.Start()
	view.CreateAccounts(1)
	view.WriteCommits(3)
	view.waitUntilMatching(member.Service)
	requireNoError(t, view.Host.Stop(), member.Stop())
	member.SimulateReboot()
	for _, isGone := range []bool{true, false} {
		member.Start()
		member.WaitUntilReady()
		_, err := member.Service.UpdateHost(t.Context(), hostpolicy.Update{Hostname: view.Host.URL, Gone: &isGone})
		requireNoError(t, err)
		daemontest.WaitUntil(t, "the declaration decides whether the account is exported", func() error {
			if err := member.Service.WriteExport(t.Context(), view.Accounts[0].DID, io.Discard); (err == nil) != isGone {
				return fmt.Errorf("error = %v with isGone=%t", err, isGone)
			}
			return nil
		})
		requireNoError(t, member.Stop())
	}
}

func TestRecordLosesItsShutdownMarkBeforeThePartitionServes(t *testing.T) {
	view, store := newArchivedView(t)
	member := view.newStandalone()
	member.Start()
	view.CreateAccounts(1)
	view.waitUntilMatching(member.Service)
	requireNoError(t, member.Stop())
	member.SimulateReboot()
	store.SetFaultFunc(func(request objectstoretest.Request) (fault objectstoretest.Fault) {
		if request.IsWrite() {
			fault.Delay = archiveGraceTime / 10
		}
		return fault
	})
	member.Start()
	member.WaitUntilReady()
	if recorded, err := member.Service.readRecordedPosition(t.Context()); err != nil || recorded.IsStopped {
		t.Errorf("record = %+v, error = %v; expected no mark of a shutdown", recorded, err)
	}
}

func TestDeclarationEndsWhenItsHostAnswers(t *testing.T) {
	view, _ := newArchivedView(t)
	member := view.newStandalone()
	member.Start()
	view.CreateAccounts(1)
	view.waitUntilMatching(member.Service)
	requireNoError(t, view.Host.Stop())
	quota := hostpolicy.ByteQuota{BurstBytes: 1 << 30, BytesPerSecond: 1 << 30}
	_, err := member.Service.UpdateHost(t.Context(), hostpolicy.Update{Hostname: view.Host.URL, Gone: new(true), HostQuota: &quota})
	requireNoError(t, err, member.Stop())
	diskWithDeclaration := copyDisk(t, member)
	member.Start()
	member.WaitUntilReady()
	if policy := member.Service.getEngine().GetHostPolicy(view.Host.URL); !policy.Gone {
		t.Fatalf("policy = %+v while the host is down, expected Gone", policy)
	}

	view.Host.Start()
	view.WriteCommits(3)
	view.waitUntilMatching(member.Service)
	expected := hostpolicy.Policy{HostQuota: quota}
	daemontest.WaitUntil(t, "the archive has the end of the declaration", func() error {
		archived, err := member.Service.archive.MergePolicies(t.Context(), nil)
		if value := archived[reposync.HostPolicyPrefix+view.Host.URL]; err != nil || value == "" || strings.Contains(value, `"gone"`) {
			return fmt.Errorf("archived policy = %q, error = %v", value, err)
		}
		return nil
	})
	requireNoError(t, member.Stop(), view.Host.Stop())
	startInDirectory(t, member, diskWithDeclaration)
	member.WaitUntilReady()
	if policy := member.Service.getEngine().GetHostPolicy(view.Host.URL); policy != expected {
		t.Errorf("policy = %+v, expected %+v", policy, expected)
	}
	if isUnconfirmed, err := view.reportsUnconfirmed(member.Service); !isUnconfirmed {
		t.Errorf("the account of an old disk is confirmed; error = %v", err)
	}
}

func TestRebootedPartitionServesWhileItsArchiveRefusesWrites(t *testing.T) {
	view, store := newArchivedView(t)
	member := view.newStandalone()
	member.Start()
	view.CreateAccounts(1)
	view.waitUntilMatching(member.Service)
	requireNoError(t, member.Stop())
	member.SimulateReboot()
	store.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
		return objectstoretest.Fault{IsRefused: request.IsWrite()}
	})
	member.Start()
	member.WaitUntilReady()
	requireNoError(t, view.CheckPartition(member.Service))
}
