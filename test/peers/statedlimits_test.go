package peers

import (
	"errors"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/test/peers/peertest"
)

// lockRepository holds the write lock of the reference PDS's only repository, as a slow transaction would.
func (p *program) lockRepository() (unlock func()) {
	paths, err := filepath.Glob(p.LocateFile("actors/*/*/store.sqlite"))
	requireNoError(p.t, err)
	const script = `globalThis.database = new (require('better-sqlite3'))(process.argv[1]).exec('BEGIN IMMEDIATE'); console.log(); process.stdin.resume()`
	command := exec.Command(peertest.GetNodePath(), "--input-type=commonjs", "-e", script, paths[0])
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	requireNoError(p.t, errors.Join(inputErr, outputErr, command.Start()))
	_, err = output.Read(make([]byte, 1))
	requireNoError(p.t, err)
	return func() { requireNoError(p.t, errors.Join(input.Close(), command.Wait())) }
}

func TestWriteThatAStandardHostCommitsAfterAMoveIsNotMoved(t *testing.T) {
	n := startNetwork(t)
	reference, rotationKey := startReferenceHost(t, n), signing.GenerateK256()
	input := client.SignUpInput{Handle: "mover.reference.test", Password: password, Email: "mover@mumble.test", RecoveryKey: rotationKey.Public().DIDKey()}
	mover, err := client.SignUp(t.Context(), reference.URL, input, client.Options{})
	requireNoError(t, err)
	unlock := reference.lockRepository()
	var writer errgroup.Group
	writer.Go(func() error {
		_, err := mover.Post(t.Context(), "late")
		return err
	})
	time.Sleep(300 * time.Millisecond) // The host gives no sign that the write has passed its check of the status.
	state, err := migration.Run(t.Context(), migration.Config{
		DID: ids.DID(mover.Session().DID), Directory: plc.Client{HTTP: http.DefaultClient, BaseURL: n.directory.URL}, HTTP: http.DefaultClient,
		Source: mover, BackupDirectory: t.TempDir(), OtherCopyDirectory: t.TempDir(), RotationKey: rotationKey,
	}, migration.NewState(n.hosts[0].URL))
	unlock()
	requireNoError(t, errors.Join(err, writer.Wait()))
	moved, err := client.Resume(state.Destination, client.Options{})
	requireNoError(t, err)
	if _, records := fetchRecords(t, moved); len(records) != 0 || state.UnmovedRev != 0 {
		t.Errorf("the new host has %d records and UnmovedRev = %s, expected neither", len(records), state.UnmovedRev)
	}
}

func TestDelayedImportAtAStandardHostUndoesLaterWrites(t *testing.T) {
	n := startNetwork(t)
	reference, mover := startReferenceHost(t, n), n.signUp(n.hosts[0].URL, "mover")
	data := backup.Backup{Directory: t.TempDir(), ReportProgress: func(string) {}}
	state, err := migration.Run(t.Context(), migration.Config{
		DID: ids.DID(mover.Session().DID), Directory: plc.Client{HTTP: http.DefaultClient, BaseURL: n.directory.URL}, HTTP: http.DefaultClient,
		Source: mover, BackupDirectory: data.Directory, RotationKey: signing.GenerateK256(), PLCToken: password,
		Account: client.SignUpInput{Password: password, Email: "mover@mumble.test"},
	}, migration.NewState(reference.URL))
	requireNoError(t, err)
	moved, err := client.Resume(state.Destination, client.Options{})
	requireNoError(t, err)
	_, err = moved.Post(t.Context(), "after the move")
	_, expected := fetchRecords(t, moved)
	requireNoError(t, errors.Join(err, data.ImportRepository(t.Context(), moved))) // The same request as in the move.
	if _, actual := fetchRecords(t, moved); len(actual) != len(expected)-1 {
		t.Errorf("%s has %d records, expected the %d of the import", reference.URL, len(actual), len(expected)-1)
	}
}

func TestReactivatedAccountIsUnsignedAfterAMoveToAStandardHost(t *testing.T) {
	n := startNetwork(t)
	reference, mover := startReferenceHost(t, n), n.signUp(n.hosts[0].URL, "mover")
	requireNoError(t, mover.Procedure(t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil))
	config := migration.Config{
		DID: ids.DID(mover.Session().DID), Directory: plc.Client{HTTP: http.DefaultClient, BaseURL: n.directory.URL}, HTTP: http.DefaultClient,
		Source: mover, BackupDirectory: t.TempDir(), RotationKey: signing.GenerateK256(), PLCToken: password,
		Account: client.SignUpInput{Password: password, Email: "mover@mumble.test"},
	}
	state, err := migration.Run(t.Context(), config, migration.NewState(reference.URL))
	requireNoError(t, err)
	moved, err := client.Resume(state.Destination, client.Options{})
	requireNoError(t, err)
	requireNoError(t, moved.Procedure(t.Context(), "com.atproto.server.activateAccount", nil, nil))
	head, headErr := backup.FetchHead(t.Context(), moved)
	identity, err := config.Directory.FetchHead(t.Context(), config.DID)
	requireNoError(t, errors.Join(headErr, err))
	key, err := signing.ParseDIDKey(identity.Data.SigningKey())
	requireNoError(t, err)
	if head.Commit.Verify(key) == nil {
		t.Error("the standard host has signed the head at the activation")
	}
	_, err = moved.Post(t.Context(), "signs the repository")
	head, headErr = backup.FetchHead(t.Context(), moved)
	requireNoError(t, errors.Join(err, headErr))
	requireNoError(t, head.Commit.Verify(key))
}
