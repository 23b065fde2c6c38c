package indexer

import (
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/view/viewstate"
)

// movingAccount is an account that moves between new hosts, and one indexer.
type movingAccount struct {
	t       *testing.T
	view    *testView
	group   *testGroup
	host    *hosttest.Host
	session *client.Client
	config  migration.Config
}

func startMovingAccount(t *testing.T) *movingAccount {
	view, key := newTestView(t), signing.GenerateK256()
	httpClient := view.Host.API.XRPC.HTTP
	input := client.SignUpInput{Handle: view.Host.FormatHandle("alice"), RecoveryKey: key.Public().DIDKey()}
	session, err := client.SignUp(t.Context(), view.Host.URL, input, client.Options{HTTPClient: httpClient})
	requireNoError(t, err)
	return &movingAccount{t, view, view.startGroup(ids.AllSlots, 1, false), view.Host, session, migration.Config{
		DID: ids.DID(session.Session().DID), Directory: plc.Client{HTTP: httpClient, BaseURL: view.Directory.URL}, HTTP: httpClient,
		BackupDirectory: t.TempDir(), OtherCopyDirectory: t.TempDir(), RotationKey: key,
	}}
}

func (a *movingAccount) readHostRev() ids.TID {
	head, err := a.host.API.GetLatestCommit(a.t.Context(), a.config.DID)
	requireNoError(a.t, err)
	return head.Rev
}

func (a *movingAccount) createRecord() (uri string, rev ids.TID) {
	result, err := a.session.CreateRecord(a.t.Context(), "test.mumble.note", map[string]any{"$type": "test.mumble.note"})
	requireNoError(a.t, err)
	return result.URI, a.readHostRev()
}

func (a *movingAccount) updateBackup() {
	head, err := a.config.Directory.FetchHead(a.t.Context(), a.config.DID)
	requireNoError(a.t, err)
	key, err := signing.ParseDIDKey(head.Data.SigningKey())
	requireNoError(a.t, err)
	_, err = backup.Backup{Directory: a.config.BackupDirectory, Keys: []signing.PublicKey{key}, ReportProgress: func(string) {}}.Update(a.t.Context(), a.session)
	requireNoError(a.t, err)
}

func (a *movingAccount) moveFromBackup() {
	a.host = hosttest.Start(a.t, a.view.Directory.URL)
	state, err := migration.Run(a.t.Context(), a.config, migration.NewState(a.host.URL))
	requireNoError(a.t, err)
	a.session, err = client.Resume(state.Destination, client.Options{HTTPClient: a.config.HTTP})
	requireNoError(a.t, err)
	a.createRecord() // The first commit of the epoch is then no longer the head.
}

func (a *movingAccount) expectLostRevs(expected map[ids.TID]bool) {
	a.t.Helper()
	partition, hostRev := a.group.Members[0].Service, a.readHostRev()
	var lostRevs viewstate.RevSet
	waitForAccount(a.t, partition, a.config.DID, "the view has the host's head", func(account viewstate.Account) bool {
		lostRevs = account.LostRevs
		return account.Rev == hostRev && !account.Withheld
	})
	for rev, isLost := range expected {
		if lostRevs.Contains(rev) != isLost {
			a.t.Errorf("LostRevs = %v, expected Contains(%s) = %t", lostRevs.ListRanges(), rev, isLost)
		}
	}
}

func TestDeletionBeforeACompleteMoveToAMumbleHostLosesNoRevision(t *testing.T) {
	account := startMovingAccount(t)
	uri, createdRev := account.createRecord()
	account.expectLostRevs(nil)
	requireNoError(t, account.group.Members[0].Stop())
	_, err := account.session.DeleteRecord(t.Context(), uri)
	requireNoError(t, err)
	deletedRev := account.readHostRev()
	account.updateBackup()
	account.moveFromBackup()
	account.group.Start()
	account.expectLostRevs(map[ids.TID]bool{createdRev: false, deletedRev: false})
}

func TestWriteAfterTheBackupIsLostAlthoughTheViewNeverReceivedIt(t *testing.T) {
	account := startMovingAccount(t)
	account.expectLostRevs(nil)
	requireNoError(t, account.group.Members[0].Stop())
	_, keptRev := account.createRecord()
	account.updateBackup()
	_, lostRev := account.createRecord()
	account.moveFromBackup()
	account.group.Start()
	expected := map[ids.TID]bool{keptRev: false, lostRev: true}
	account.expectLostRevs(expected)
	account.group = account.view.startGroup(ids.AllSlots, 1, false) // It has an empty disk.
	account.expectLostRevs(expected)
}

func TestCompleteMoveDoesNotHideTheLossInAnEarlierMove(t *testing.T) {
	account := startMovingAccount(t)
	account.createRecord()
	account.updateBackup()
	_, lostRev := account.createRecord()
	account.expectLostRevs(nil)
	requireNoError(t, account.group.Members[0].Stop())
	account.moveFromBackup()
	account.updateBackup()
	account.moveFromBackup()
	account.group.Start()
	account.expectLostRevs(map[ids.TID]bool{lostRev: true})
}

func TestWriteAfterTheBackupIsLostAlthoughTheFormerHostDeletedTheAccount(t *testing.T) {
	account := startMovingAccount(t)
	_, keptRev := account.createRecord()
	account.updateBackup()
	_, lostRev := account.createRecord()
	account.expectLostRevs(nil)
	did := account.config.DID
	requireNoError(t, account.host.NewAdminClient().Procedure(t.Context(), "com.atproto.admin.deleteAccount", map[string]any{"did": did}, nil))
	waitForAccount(t, account.group.Members[0].Service, did, "the view has purged the account", func(stored viewstate.Account) bool {
		return stored.Status == "deleted" && !stored.Commit.Defined()
	})
	account.moveFromBackup()
	account.expectLostRevs(map[ids.TID]bool{keptRev: false, lostRev: true})
}

func TestMovesThatTheViewMissedLoseExactlyTheWritesAfterEachBackup(t *testing.T) {
	account := startMovingAccount(t)
	uri, createdRev := account.createRecord()
	account.expectLostRevs(nil)
	requireNoError(t, account.group.Members[0].Stop())
	_, err := account.session.DeleteRecord(t.Context(), uri)
	requireNoError(t, err)
	expected := map[ids.TID]bool{createdRev: false, account.readHostRev(): false}
	for _, losesWrite := range []bool{true, false, true} {
		_, keptRev := account.createRecord()
		account.updateBackup()
		if expected[keptRev] = false; losesWrite {
			_, lostRev := account.createRecord()
			expected[lostRev] = true
		}
		account.moveFromBackup()
	}
	account.group.Start()
	account.expectLostRevs(expected)
	account.group = account.view.startGroup(ids.AllSlots, 1, false) // It has an empty disk.
	account.expectLostRevs(expected)
}
