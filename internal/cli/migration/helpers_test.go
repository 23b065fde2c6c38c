package migration_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

const (
	returningUser = "alice"
	password      = "correct horse battery"
	preferences   = `{"preferences":[{"$type":"app.bsky.actor.defs#adultContentPref","enabled":true}]}`
)

type network struct {
	directory        *identitytest.Directory
	oldHost, newHost *hosttest.Host
	http             *http.Client
}

func startNetwork(t testing.TB) *network {
	directory, connections := identitytest.Start(t), netclient.NewUnguarded()
	n := &network{directory, hosttest.Start(t, directory.URL), hosttest.Start(t, directory.URL), connections.HTTP()}
	t.Cleanup(connections.Close)
	return n
}

// user is an account on the old host, with a record of every acknowledged write.
type user struct {
	t       testing.TB
	session *client.Client
	config  migration.Config

	mutex       sync.Mutex
	textByURI   map[string]string
	postCounter atomic.Int64
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (n *network) createUser(t testing.TB, name string, hasRotationKey bool) *user {
	t.Helper()
	rotationKey := signing.DerivePrivateKey(signing.K256, []byte(name))
	input := client.SignUpInput{Handle: n.oldHost.FormatHandle(name)}
	if name == returningUser || !hasRotationKey { // Hashing a password for the others would dominate the tests' time.
		input.Password = password
	}
	if hasRotationKey {
		input.RecoveryKey = rotationKey.Public().DIDKey()
	}
	session, err := client.SignUp(t.Context(), n.oldHost.URL, input, client.Options{HTTPClient: n.http})
	requireNoError(t, err)
	u := &user{t: t, session: session, textByURI: make(map[string]string), config: migration.Config{
		DID: ids.DID(session.Session().DID), Directory: plc.Client{HTTP: n.http, BaseURL: n.directory.URL}, HTTP: n.http,
		Source: session, BackupDirectory: t.TempDir(), OtherCopyDirectory: t.TempDir(), RotationKey: rotationKey, Account: client.SignUpInput{Password: password},
		ReadSourcePassword: func() (string, error) { return password, nil },
	}}
	requireNoError(t, session.Procedure(t.Context(), "app.bsky.actor.putPreferences", json.RawMessage(preferences), nil))
	requireNoError(t, u.writeRecordWithBlob(t.Context()))
	return u
}

type attachmentRecord struct {
	Type string          `json:"$type"`
	Text string          `json:"text"` // Also the content of the blob.
	Blob json.RawMessage `json:"blob"`
}

func (u *user) writeRecordWithBlob(ctx context.Context) error {
	text := fmt.Sprint("content ", u.postCounter.Add(1))
	blob, err := u.session.UploadBlob(ctx, "text/plain", io.NewSectionReader(strings.NewReader(text), 0, int64(len(text))))
	if err != nil {
		return err
	}
	result, err := u.session.CreateRecord(ctx, "com.example.note", attachmentRecord{"com.example.note", text, blob})
	if err == nil {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.textByURI[result.URI] = text
	}
	return err
}

// startWriter keeps trying to write to the old host until the returned function is called.
func (u *user) startWriter() (stop func()) {
	var isStopped atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		for !isStopped.Load() && u.postCounter.Load() < 200 {
			_ = u.writeRecordWithBlob(u.t.Context()) // A refused write is not acknowledged.
			time.Sleep(5 * time.Millisecond)
		}
	})
	return func() {
		isStopped.Store(true)
		writer.Wait()
	}
}

func (u *user) resumeOnNewHost(state migration.State) *client.Client {
	moved, err := client.Resume(state.Destination, client.Options{HTTPClient: u.config.HTTP})
	requireNoError(u.t, err)
	u.session, u.config.Source = moved, moved
	return moved
}

// checkMoved checks the identity, and that the new host has every acknowledged write and accepts more.
func (u *user) checkMoved(state migration.State) {
	t, ctx := u.t, u.t.Context()
	t.Helper()
	moved := u.resumeOnNewHost(state)
	var recommended plc.Data
	requireNoError(t, moved.Query(ctx, "com.atproto.identity.getRecommendedDidCredentials", nil, &recommended))
	head, err := u.config.Directory.FetchHead(ctx, u.config.DID)
	requireNoError(t, err)
	expectedKeys := append([]string{u.config.RotationKey.Public().DIDKey()}, recommended.RotationKeys...)
	if head.Data.Host() != state.Destination.Host || !slices.Equal(head.Data.RotationKeys, slices.Compact(expectedKeys)) || head.Data.Handle() != state.Destination.Handle {
		t.Fatalf("identity = %+v, expected %+v with rotation keys %v", head.Data, state.Destination.Host, expectedKeys)
	}
	key, err := signing.ParseDIDKey(head.Data.SigningKey())
	requireNoError(t, err)
	summary, err := backup.Backup{Directory: t.TempDir(), Keys: []signing.PublicKey{key}, ReportProgress: func(string) {}}.Update(ctx, moved)
	requireNoError(t, err)
	if count := len(u.textByURI); summary.RecordCount != int64(count) || summary.BlobCount != count || len(state.MissingBlobs) > 0 {
		t.Fatalf("new host has %+v and lacks blobs %v, expected %d records and blobs", summary, state.MissingBlobs, count)
	}
	for uri, text := range u.textByURI {
		var output struct{ Value attachmentRecord }
		params := url.Values{"repo": {string(u.config.DID)}, "collection": {"com.example.note"}, "rkey": {uri[strings.LastIndex(uri, "/")+1:]}}
		if err := moved.Query(ctx, "com.atproto.repo.getRecord", params, &output); err != nil || output.Value.Text != text {
			t.Fatalf("acknowledged record %s = %q, error %v, expected %q", uri, output.Value.Text, err, text)
		}
	}
	var stored json.RawMessage
	if err := moved.Query(ctx, "app.bsky.actor.getPreferences", nil, &stored); err != nil || !strings.Contains(string(stored), "adultContentPref") {
		t.Fatalf("preferences = %s, error %v, expected %s", stored, err, preferences)
	}
	requireNoError(t, u.writeRecordWithBlob(ctx))
}

var errKilled = errors.New("process was killed")

// killableRun is a run of a migration that has no effect after its nth
// external action, which is a request or a save.
type killableRun struct {
	next             http.RoundTripper
	remainingActions atomic.Int64
	// hidesExtensions makes both hosts look like standard ones.
	hidesExtensions bool
	savedState      []byte
}

func (k *killableRun) RoundTrip(request *http.Request) (*http.Response, error) {
	if k.remainingActions.Add(-1) < 0 {
		return nil, errKilled
	}
	if k.hidesExtensions && strings.Contains(request.URL.Path, "social.mumble.") {
		request = request.Clone(request.Context())
		request.URL.Path += "Hidden"
	}
	return k.next.RoundTrip(request)
}

// run starts from the saved state, and reports whether the run was killed.
func (k *killableRun) run(t *testing.T, config migration.Config, actionCount int64) (state migration.State, isKilled bool) {
	t.Helper()
	requireNoError(t, json.Unmarshal(k.savedState, &state))
	k.remainingActions.Store(actionCount)
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	k.next, config.HTTP = config.HTTP.Transport, &http.Client{Transport: k}
	config.Directory.HTTP = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		response, err := k.RoundTrip(request)
		if err != nil {
			kill() // Ends the retries of a submission.
		}
		return response, err
	})}
	var err error
	if config.Source != nil {
		config.Source, err = client.Resume(config.Source.Session(), client.Options{HTTPClient: config.HTTP})
		requireNoError(t, err)
	}
	config.SaveState = func(state migration.State) (err error) {
		if k.remainingActions.Add(-1) < 0 {
			return errKilled
		}
		k.savedState, err = json.Marshal(state)
		return err
	}
	state, err = migration.Run(ctx, config, state)
	if isKilled = k.remainingActions.Load() < 0; !isKilled {
		requireNoError(t, err)
	}
	return state, isKilled
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }
