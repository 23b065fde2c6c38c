package migration_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/migration"
)

func (u *user) deleteRecords() {
	for uri := range u.textByURI {
		_, err := u.session.DeleteRecord(u.t.Context(), uri)
		requireNoError(u.t, err)
	}
}

// removePrevOfEmptyExports gives the commit of each empty repository a null prev, as on a standard host.
func removePrevOfEmptyExports(next http.RoundTripper, key signing.PrivateKey) roundTripFunc {
	return func(request *http.Request) (*http.Response, error) {
		response, err := next.RoundTrip(request)
		if err != nil || !strings.HasSuffix(request.URL.Path, "sync.getRepo") {
			return response, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil {
			return nil, err
		}
		archive := bytes.NewBuffer(body)
		if snapshot, err := repo.ReadSnapshot(bytes.NewReader(body), repo.SnapshotOptions{}); err == nil && snapshot.Commit.Data == mst.EmptyRoot {
			head, err := repo.SignHead(repo.Commit{DID: snapshot.Commit.DID, Rev: snapshot.Commit.Rev, Data: mst.EmptyRoot}, key)
			archive = new(bytes.Buffer)
			if err := errors.Join(err, repo.WriteExport(archive, head, mst.BlockMap{}, nil)); err != nil {
				return nil, err
			}
		}
		return &http.Response{StatusCode: response.StatusCode, Body: io.NopCloser(archive)}, nil
	}
}

// runUntilStep runs a migration, and ends it before step.
func (n *network) runUntilStep(u *user, step handover.Step) migration.State {
	config := u.config
	config.SaveState = func(state migration.State) error {
		if state.Step == step {
			return errKilled
		}
		return nil
	}
	state, err := migration.Run(u.t.Context(), config, migration.NewState(n.newHost.URL))
	if !errors.Is(err, errKilled) {
		u.t.Fatalf("Run error = %v, expected it to reach step %q", err, step)
	}
	return state
}

func TestResumedMoveLeavesAnAccountThatItsOwnerHasEmptied(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	for _, name := range []string{"extended", "standard"} {
		u := n.createUser(t, name, true)
		if name == "standard" {
			n.useStandardHosts(u, func(*http.Request) {})
			u.config.HTTP.Transport = removePrevOfEmptyExports(u.config.HTTP.Transport, signing.GenerateK256())
		}
		config, state := u.config, n.runUntilStep(u, handover.StepRetire)
		state.Step = handover.StepActivate // The run was killed before it saved the result of that step.
		moved := u.resumeOnNewHost(state)
		u.deleteRecords()
		requireNoError(t, moved.Procedure(t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil))
		_, err := migration.Run(t.Context(), config, state)
		requireNoError(t, err)
		expectEmptyAndDeactivated(t, name, moved)
	}
}

func expectEmptyAndDeactivated(t *testing.T, name string, session *client.Client) {
	t.Helper()
	var status struct {
		Activated      bool
		IndexedRecords int
	}
	requireNoError(t, session.Query(t.Context(), "com.atproto.server.checkAccountStatus", nil, &status))
	if status.Activated || status.IndexedRecords > 0 {
		t.Errorf("%s: status = %+v, expected a deactivated account without records", name, status)
	}
}

func TestRecoveryDoesNotOverwriteANewerCopyThatIsEmpty(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, returningUser, true)
	u.updateBackup()
	recovery, former := u.config, u.session
	u.deleteRecords()
	u.config.BackupDirectory = t.TempDir()
	_, err := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
	requireNoError(t, err)
	recovery.Source = nil
	if _, err := migration.Run(t.Context(), recovery, migration.NewState(n.oldHost.URL)); !errors.Is(err, migration.ErrNewerCopy) {
		t.Fatalf("Run error = %v, expected %v", err, migration.ErrNewerCopy)
	}
	expectEmptyAndDeactivated(t, returningUser, former)
}

func TestRecoveryDoesNotOverwriteAStandardHostsNewerCopyThatIsEmpty(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, returningUser, true)
	u.updateBackup()
	former := u.session
	n.useStandardHosts(u, func(*http.Request) {})
	recovery, formerKey := u.config, signing.GenerateK256()
	u.deleteRecords()
	earlierStay, err := u.config.Directory.FetchHead(t.Context(), u.config.DID)
	requireNoError(t, err)
	u.config.BackupDirectory = t.TempDir()
	_, err = migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
	requireNoError(t, err)

	// The identity's history must name formerKey, which signs the exports, as a key of the old host.
	current, err := u.config.Directory.FetchHead(t.Context(), u.config.DID)
	requireNoError(t, err)
	earlierStay.Data.VerificationMethods["atproto"] = formerKey.Public().DIDKey()
	previous := current
	for _, data := range []plc.Data{earlierStay.Data, current.Data} {
		previous, err = plc.NewUpdate(previous.CID, data, u.config.RotationKey)
		requireNoError(t, errors.Join(err, u.config.Directory.Submit(t.Context(), u.config.DID, previous)))
	}
	recovery.Source, recovery.HTTP = nil, &http.Client{Transport: removePrevOfEmptyExports(recovery.HTTP.Transport, formerKey)}
	if _, err := migration.Run(t.Context(), recovery, migration.NewState(n.oldHost.URL)); !errors.Is(err, migration.ErrNewerCopy) {
		t.Fatalf("Run error = %v, expected %v", err, migration.ErrNewerCopy)
	}
	expectEmptyAndDeactivated(t, returningUser, former)
}

// backup.ImportAndVerifyRepository first empties a standard host's copy, with a commit of the interim key.
func TestEmptyCommitOfAnInterruptedImportIsNotTakenForTheOwners(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	n.useStandardHosts(u, func(*http.Request) {})
	state := n.runUntilStep(u, handover.StepActivate)
	// The interrupted import is of a write that followed the account's creation and the previous import.
	state.ImportedCommit, state.ImportedRev, state.InitialRev = cid.CID{}, state.ImportedRev-1, state.ImportedRev-1
	interimKey := signing.DerivePrivateKey(signing.K256, fmt.Appendf(u.config.RotationKey.Bytes(), "interim signing key of %s on %s", u.config.DID, n.newHost.URL))
	later, err := backup.ReadHead(u.config.BackupDirectory)
	requireNoError(t, err)
	emptyHead, err := repo.SignHead(repo.Commit{DID: u.config.DID, Rev: later.Commit.Rev, Data: mst.EmptyRoot}, interimKey)
	var archive bytes.Buffer
	requireNoError(t, errors.Join(err, repo.WriteExport(&archive, emptyHead, mst.BlockMap{}, nil)))
	moved := u.resumeOnNewHost(state)
	requireNoError(t, backup.CallInOrder(t.Context(), moved, "com.atproto.repo.importRepo", "application/vnd.ipld.car", backup.NewBody(archive.Bytes()), nil))
	u.config.Source = nil
	state, err = migration.Run(t.Context(), u.config, state)
	requireNoError(t, err)
	u.checkMoved(state)
}
