package directory_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/directory"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

type replicaInstance = daemontest.Instance[*identity.Replica]

// testGroup is a directory of one or more members, whose config may change while they are stopped.
type testGroup struct {
	*identitytest.Directory
	t       *testing.T
	config  directory.Config
	members []*daemontest.Instance[*directory.Directory]
}

func startGroup(t *testing.T, memberCount int) *testGroup {
	group := &testGroup{t: t, config: directory.Config{DisableRateLimits: true}}
	group.members = replicationtest.New(t, "directory", memberCount, func(node *daemon.Node, members replication.Config) (*directory.Directory, error) {
		config := group.config
		if memberCount > 1 {
			config.Replication = members
		}
		return directory.Open(node, config)
	}).Members
	group.Directory = identitytest.Attach(t, group.members[0])
	group.startMembers()
	group.waitUntilReady()
	return group
}

func (g *testGroup) startMembers() {
	for _, member := range g.members {
		member.Config.AllowPrivateNetwork = true
		member.Start()
	}
}

func (g *testGroup) waitUntilReady() {
	for _, member := range g.members {
		member.WaitUntilReady()
	}
}

func (g *testGroup) saveBackup() []byte {
	var backup bytes.Buffer
	requireNoError(g.t, g.Service.ReadBarrier(g.t.Context()))
	requireNoError(g.t, g.Service.Backup(g.t.Context(), &backup, replication.BackupOptions{}))
	return backup.Bytes()
}

func (g *testGroup) eraseDisks() {
	for _, member := range g.members {
		requireNoError(g.t, member.Stop())
		member.Config.DataDir = g.t.TempDir()
	}
}

func (g *testGroup) restoreBackup(backup []byte) {
	g.eraseDisks()
	_, err := replication.Restore(g.t.Context(), vfs.Default, g.Config.DataDir, bytes.NewReader(backup))
	requireNoError(g.t, err)
	g.startMembers()
}

// startCopy runs a replica that keeps the log, and waits until it is registered.
func (g *testGroup) startCopy() *replicaInstance {
	instance := identitytest.StartReplica(g.t, identity.Config{DirectoryURL: g.URL, KeepsLog: true})
	g.waitUntilListed(instance, instance.URL)
	return instance
}

// waitUntilListed waits until holder has stored a list of copies that includes url.
func (g *testGroup) waitUntilListed(holder *replicaInstance, url string) {
	daemontest.WaitUntil(g.t, "the registration", func() error {
		list, err := plc.Client{HTTP: g.PLC.HTTP, BaseURL: holder.URL + plc.CopyPathPrefix}.FetchCopyList(g.t.Context())
		if !slices.Contains(strings.Fields(list.Note), url) {
			return errors.Join(err, fmt.Errorf("list is %q", list.Note))
		}
		return nil
	})
}

func (g *testGroup) readKeyFile() (key *plc.CheckpointSigner) {
	daemontest.WaitUntil(g.t, "the key file", func() error {
		seed, err := daemon.ReadSecretFile(filepath.Join(g.Config.DataDir, directory.KeyFileName))
		if err == nil {
			key, err = plc.NewCheckpointSigner(seed)
		}
		return err
	})
	return key
}

func (g *testGroup) fetchCheckpoint() plc.Checkpoint {
	checkpoint, err := g.PLC.FetchCheckpoint(g.t.Context(), tlog.Hash{})
	requireNoError(g.t, err)
	return checkpoint
}

// requireRecovering checks that every member refuses reads for longer than a recovery without an absent copy takes.
func (g *testGroup) requireRecovering(awaitedURL string) {
	g.t.Helper()
	daemontest.WaitUntil(g.t, "the leader names the absent copy", func() (err error) {
		for _, member := range g.members {
			err = errors.Join(err, member.Service.Ready())
		}
		if !strings.Contains(fmt.Sprint(err), awaitedURL) {
			return fmt.Errorf("readiness is %v", err)
		}
		return nil
	})
	for start := time.Now(); time.Since(start) < 2500*time.Millisecond; {
		for _, member := range g.members {
			_, err := plc.Client{HTTP: g.PLC.HTTP, BaseURL: member.URL}.Export(g.t.Context(), plc.ExportRequest{Count: 1, Signed: true})
			if !xrpc.HasErrorName(err, plc.ErrorRecovering) || member.Service.Ready() == nil {
				g.t.Fatalf("export error = %v and readiness = %v, expected %s", err, member.Service.Ready(), plc.ErrorRecovering)
			}
		}
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// requireEpoch checks that each replica has the account's last operation after a barrier.
func requireEpoch(t *testing.T, account *identitytest.Account, replicas ...*replicaInstance) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), daemontest.Timeout)
	defer cancel()
	for _, replica := range replicas {
		requireNoError(t, replica.Service.StartBarrier().Wait(ctx))
		if current, _ := replica.Service.Lookup(account.DID); current.Epoch != account.Head {
			t.Fatalf("epoch = %s, expected %s", current.Epoch, account.Head)
		}
	}
}

func TestOldStateCatchesUpFromCopiesAndReplicasResume(t *testing.T) {
	for name, prepareLoss := range map[string]func(*testGroup) (loseState func(copyURL string)){
		"backup": func(group *testGroup) func(string) {
			backup := group.saveBackup()
			return func(string) { group.restoreBackup(backup) }
		},
		"old disks": func(group *testGroup) func(string) {
			var oldDirectories []string
			for index, member := range group.members {
				requireNoError(group.t, member.Stop())
				oldDirectories = append(oldDirectories, group.t.TempDir())
				requireNoError(group.t, os.CopyFS(oldDirectories[index], os.DirFS(member.Config.DataDir)))
			}
			group.startMembers()
			group.waitUntilReady()
			return func(string) {
				group.eraseDisks()
				for index, member := range group.members {
					member.Config.DataDir = oldDirectories[index]
				}
				group.startMembers()
			}
		},
		"rebuild": func(group *testGroup) func(string) {
			key := group.readKeyFile()
			return func(copyURL string) {
				group.eraseDisks()
				group.config.RebuildKey, group.config.RelayURLs = key, []string{copyURL}
				group.startMembers()
			}
		},
	} {
		for _, memberCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("%s/%d members", name, memberCount), func(t *testing.T) {
				t.Parallel()
				group := startGroup(t, memberCount)
				relay := group.startCopy()
				account := group.CreateAccount("alice.test", hostURL)
				loseState := prepareLoss(group)

				original := *account
				group.Migrate(account, "https://thief.example")
				group.Recover(account, original)
				beforeRotation := *account
				group.RotateKey(account)
				identitytest.CreatePopulation(t, group.URL, hostURL, 1100) // More than one command restores.
				view := identitytest.StartReplica(t, identity.Config{DirectoryURL: group.URL})
				requireEpoch(t, account, relay, view)
				expected := group.fetchCheckpoint()
				_, expectedAuditLog := sendRequest(t, group.Directory, http.MethodGet, "/"+string(account.DID)+"/log/audit", "")

				loseState(relay.URL)
				group.waitUntilReady()
				if actual := group.fetchCheckpoint(); actual != expected {
					t.Fatalf("first checkpoint after the recovery = %v, expected %v", actual, expected)
				}
				if _, actual := sendRequest(t, group.Directory, http.MethodGet, "/"+string(account.DID)+"/log/audit", ""); actual != expectedAuditLog {
					t.Errorf("audit log = %s, expected %s", actual, expectedAuditLog)
				}
				group.Recover(account, beforeRotation) // Needs the rank of the restored rotation's signer.
				requireEpoch(t, account, relay, view)
			})
		}
	}
}

func TestRestoreWaitsForCopyThatRegisteredAfterTheBackup(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 3)
	first := group.startCopy()
	backup := group.saveBackup()
	second := group.startCopy()
	first.Restart()
	group.waitUntilListed(first, second.URL)
	requireNoError(t, first.Stop())
	account := group.CreateAccount("alice.test", hostURL)
	requireEpoch(t, account, second)
	requireNoError(t, second.Stop())

	group.restoreBackup(backup)
	first.Start()
	group.requireRecovering(second.URL)
	second.Start()
	requireEpoch(t, account, first, second)
}

func TestOperatorEndsTheWaitForLostCopy(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 1)
	relay := group.startCopy()
	backup := group.saveBackup()
	account := group.CreateAccount("alice.test", hostURL)
	requireEpoch(t, account, relay)
	requireNoError(t, relay.Stop())
	group.restoreBackup(backup)
	group.requireRecovering(relay.URL)

	admin, err := group.Client(), error(nil)
	admin.Token, err = daemon.ReadSecretFile(filepath.Join(group.Config.DataDir, daemon.AdminTokenFileName))
	requireNoError(t, err)
	removal := plc.CopyRegistration{URL: relay.URL}
	if err := group.Client().Procedure(t.Context(), directory.RemoveCopyNSID, removal, nil); err == nil {
		t.Fatal("a copy was removed without the administration token")
	}
	requireNoError(t, admin.Procedure(t.Context(), directory.RemoveCopyNSID, removal, nil))
	group.waitUntilReady()

	// The log has not grown since, so it still takes the entries of the copy when that returns.
	relay.Start()
	requireEpoch(t, account, relay)
}

func TestConfiguredRelaysReplaceTheRegisteredOnes(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 1)
	kept, retired := group.startCopy(), group.startCopy()
	requireNoError(t, retired.Stop())
	group.config.RelayURLs = []string{kept.URL}
	group.restoreBackup(group.saveBackup())
	group.waitUntilReady()
	if _, err := group.PLC.RegisterCopy(t.Context(), retired.URL); !xrpc.HasErrorName(err, "RegistrationClosed") {
		t.Fatalf("registration error = %v, expected RegistrationClosed", err)
	}
}

func TestReplicaAheadOfEveryCopyReturnsItsEntries(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 1)
	backup := group.saveBackup()
	account := group.CreateAccount("alice.test", hostURL)
	view := identitytest.StartReplica(t, identity.Config{DirectoryURL: group.URL, Slots: ids.SlotRange{First: account.DID.Slot(), Last: account.DID.Slot()}})
	group.CreateAccount("bob.test", hostURL)
	group.RotateKey(account)
	requireEpoch(t, account, view)
	view.Restart()
	expected := group.fetchCheckpoint()

	group.restoreBackup(backup)
	requireEpoch(t, account, view)
	if actual := group.fetchCheckpoint(); actual != expected {
		t.Fatalf("checkpoint = %v, expected %v", actual, expected)
	}
}

func TestOnlyEntriesUnderOwnCheckpointAreRestored(t *testing.T) {
	t.Parallel()
	group, other := startGroup(t, 1), startGroup(t, 1)
	backup := group.saveBackup()
	exportLog := func(source *testGroup) plc.ExportPage {
		source.CreateAccount("alice.test", hostURL)
		source.CreateAccount("bob.test", hostURL)
		page, err := source.PLC.Export(t.Context(), plc.ExportRequest{Count: 10, Signed: true})
		requireNoError(t, err)
		return page
	}
	own, foreign := exportLog(group), exportLog(other)
	group.restoreBackup(backup)
	group.waitUntilReady()
	for name, entries := range map[string]plc.SignedEntries{
		"no checkpoint":       {Lines: own.Lines},
		"another key":         {Lines: foreign.Lines, Checkpoint: foreign.Checkpoint},
		"another log's lines": {Lines: foreign.Lines, Checkpoint: own.Checkpoint},
		"reordered":           {Lines: [][]byte{own.Lines[1], own.Lines[0]}, Checkpoint: own.Checkpoint},
		"incomplete":          {Lines: own.Lines[1:], Checkpoint: own.Checkpoint},
		"malformed":           {Lines: [][]byte{own.Lines[0], []byte("{")}, Checkpoint: own.Checkpoint},
	} {
		if err := group.PLC.ReturnEntries(t.Context(), entries); !xrpc.HasErrorName(err, "InvalidRequest") || group.fetchCheckpoint().N != 0 {
			t.Fatalf("%s: error = %v, expected InvalidRequest and an empty log", name, err)
		}
	}
	if _, err := group.PLC.RegisterCopy(t.Context(), other.startCopy().URL); !xrpc.HasErrorName(err, "InvalidRequest") {
		t.Errorf("registration of another directory's copy: error = %v, expected InvalidRequest", err)
	}
	requireNoError(t, group.PLC.ReturnEntries(t.Context(), plc.SignedEntries{Lines: own.Lines, Checkpoint: own.Checkpoint}))
	if actual := group.fetchCheckpoint(); actual != own.Checkpoint {
		t.Fatalf("checkpoint = %v, expected %v", actual, own.Checkpoint)
	}
}

func TestUnsignedLogAndItsRunningReplicasMigrate(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 1)
	group.eraseDisks()
	openSigned := group.Open
	group.Open = directory.OpenUnsigned
	group.startMembers()
	account := group.CreateAccount("alice.test", hostURL)
	identitytest.CreatePopulation(t, group.URL, hostURL, plc.MaxSlotExportCount) // Several steps and pages.
	relay := identitytest.StartReplica(t, identity.Config{DirectoryURL: group.URL, KeepsLog: true})
	unsignedBackup := group.saveBackup()
	group.RotateKey(account)
	requireEpoch(t, account, relay)

	group.Open = openSigned
	group.Restart()
	key := group.readKeyFile()
	group.RotateKey(account)
	requireEpoch(t, account, relay)
	daemontest.WaitUntil(t, "the copy has the unsigned entries", func() error {
		request := plc.ExportRequest{After: plc.MaxSlotExportCount + 1, Count: 10}
		_, err := plc.Client{HTTP: group.PLC.HTTP, BaseURL: relay.URL + plc.CopyPathPrefix}.Export(t.Context(), request)
		return err
	})
	expected := group.fetchCheckpoint()

	group.config.RebuildKey, group.config.RelayURLs = key, []string{relay.URL}
	group.restoreBackup(unsignedBackup)
	group.waitUntilReady()
	if actual := group.fetchCheckpoint(); actual != expected {
		t.Fatalf("checkpoint = %v, expected %v", actual, expected)
	}
}
