//go:build linux

package peers

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
)

// requestCrawl does what the reference PDS cannot on loopback, where it announces its name without the port.
func (n *network) requestCrawl(hostURL string) {
	relay := xrpc.Client{HTTP: http.DefaultClient, BaseURL: n.relay.URL}
	requireNoError(n.t, relay.Procedure(n.t.Context(), "com.atproto.sync.requestCrawl", map[string]string{"hostname": netclient.Hostname(hostURL)}, nil))
}

// waitForNewestPost waits until the timeline starts with the post at uri, or is empty if uri is.
func waitForNewestPost(t *testing.T, reader *client.Client, uri string) {
	t.Helper()
	daemontest.WaitUntil(t, "the timeline", func() error {
		feed, err := reader.GetTimeline(t.Context(), client.Page{Limit: 1})
		if err == nil && (len(feed.Items) == 0 && uri == "" || len(feed.Items) > 0 && feed.Items[0].Post.URI == uri) {
			return nil
		}
		return fmt.Errorf("timeline is %s with error %v, expected the newest post %q", feed.Raw, err, uri)
	})
}

func TestReferenceHostBehindRelayAndView(t *testing.T) {
	n := startNetwork(t)
	reference := startReferenceHost(t, n)
	author, reader := n.signUp(reference.URL, "author"), n.signUp(n.hosts[0].URL, "reader")
	writeEveryKind(t, author) // Before the relay subscribes.
	n.requestCrawl(reference.URL)
	n.checkStreamIsApplied(author, n.relay, n.view)

	daemontest.WaitUntil(t, "the view to verify the handle", func() error {
		_, err := reader.Follow(t.Context(), author.Session().Handle)
		return err
	})
	post, err := author.Post(t.Context(), "from the reference PDS")
	requireNoError(t, err)
	waitForNewestPost(t, reader, post.URI)
	waitForNewestPost(t, author, post.URI) // With a service token of the reference PDS.
	proxied, err := client.Resume(author.Session(), client.Options{AllowStaleReads: true})
	requireNoError(t, err)
	waitForNewestPost(t, proxied, post.URI)
	n.checkFeedsThroughHost(reference.URL, author, post.URI)

	requireNoError(t, author.Procedure(t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil))
	waitForNewestPost(t, reader, "")
	requireNoError(t, author.Procedure(t.Context(), "com.atproto.server.activateAccount", nil, nil))
	waitForNewestPost(t, reader, post.URI)

	// With no relay, the view finds a standard host's changes by itself.
	requireNoError(t, n.Stop(n.relay.Name))
	writeEveryKind(t, author)
	post, err = author.Post(t.Context(), "while the relay is down")
	requireNoError(t, err)
	waitForNewestPost(t, reader, post.URI)
	requireNoError(t, n.Start(n.relay.Name))
	n.waitForConvergence(author)
}

// migrateUnderLoad moves user while it writes, and checks that the new host has every acknowledged write.
func (n *network) migrateUnderLoad(user *client.Client, hostURL string, rotationKey signing.PrivateKey, readToken func() string) *client.Client {
	t := n.t
	config := migration.Config{
		DID: ids.DID(user.Session().DID), Directory: plc.Client{HTTP: http.DefaultClient, BaseURL: n.directory.URL}, HTTP: http.DefaultClient,
		Source: user, BackupDirectory: t.TempDir(), OtherCopyDirectory: t.TempDir(), RotationKey: rotationKey, Account: client.SignUpInput{Password: password, Email: "mover@mumble.test"},
	}
	_, expected := fetchRecords(t, user)
	sourceURL := user.Session().Host
	isFromReferenceHost := sourceURL != n.hosts[0].URL && sourceURL != n.hosts[1].URL
	var isMoved atomic.Bool
	var writer errgroup.Group
	writer.Go(func() error {
		for count := 0; count < 200 && !isMoved.Load(); count++ {
			if result, err := user.Post(t.Context(), "during the move"); err == nil {
				expected[strings.SplitN(result.URI, "/", 4)[3]] = result.CID
			}
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	})
	state, err := migration.Run(t.Context(), config, migration.NewState(hostURL))
	if errors.Is(err, migration.ErrTokenRequired) {
		config.PLCToken = readToken()
		state, err = migration.Run(t.Context(), config, state)
	}
	if errors.Is(err, migration.ErrLateWrites) && isFromReferenceHost { // A Mumble host is fenced.
		config.LateWrites = migration.LateWritesKeep
		state, err = migration.Run(t.Context(), config, state)
	}
	isMoved.Store(true)
	requireNoError(t, errors.Join(err, writer.Wait()))
	if len(state.MissingBlobs)+len(state.Warnings) > 0 || len(state.RemovedRotationKeys) != 1 {
		t.Errorf("move to %s: missing blobs %v, warnings %v, removed keys %v", hostURL, state.MissingBlobs, state.Warnings, state.RemovedRotationKeys)
	}
	moved, err := client.Resume(state.Destination, client.Options{ViewURL: n.view.URL})
	requireNoError(t, err)
	_, actual := fetchRecords(t, moved)
	for path, id := range expected {
		if actual[path] != id {
			t.Errorf("move to %s lost the acknowledged record %s", hostURL, path)
		}
	}
	return moved
}

func TestMigrationFromReferenceHostAndBack(t *testing.T) {
	const blobContent, preference = "content of a blob", "app.bsky.actor.defs#adultContentPref"
	n := startNetwork(t)
	reference := startReferenceHost(t, n)
	mover, reader := n.signUp(reference.URL, "mover"), n.signUp(n.hosts[0].URL, "reader")
	n.requestCrawl(reference.URL)
	writeEveryKind(t, mover)
	blob, uploadErr := mover.UploadBlob(t.Context(), "text/plain", io.NewSectionReader(strings.NewReader(blobContent), 0, int64(len(blobContent))))
	_, writeErr := mover.CreateRecord(t.Context(), "com.example.note", map[string]any{"$type": "com.example.note", "attachment": blob})
	_, followErr := reader.Follow(t.Context(), mover.Session().DID)
	var uploaded struct{ Ref map[string]string }
	preferences := map[string]any{"preferences": []any{map[string]any{"$type": preference, "enabled": true}}}
	requireNoError(t, errors.Join(uploadErr, writeErr, followErr, json.Unmarshal(blob, &uploaded),
		mover.Procedure(t.Context(), "app.bsky.actor.putPreferences", preferences, nil)))
	n.waitForConvergence(mover)

	// The first move needs the code that the reference PDS would email. It gives the user a rotation key for the others.
	readToken := func() string {
		return reference.runSQL("account.sqlite", "SELECT token FROM email_token WHERE purpose = 'plc_operation'")
	}
	rotationKey := signing.DerivePrivateKey(signing.K256, []byte("mover"))
	for _, hostURL := range []string{n.hosts[0].URL, reference.URL, n.hosts[1].URL} {
		mover = n.migrateUnderLoad(mover, hostURL, rotationKey, readToken)
		n.waitForConvergence(mover)
		post, err := mover.Post(t.Context(), "now on "+hostURL)
		requireNoError(t, err)
		waitForNewestPost(t, reader, post.URI)

		var storedPreferences json.RawMessage
		requireNoError(t, mover.Query(t.Context(), "app.bsky.actor.getPreferences", nil, &storedPreferences))
		params := url.Values{"did": {mover.Session().DID}, "cid": {uploaded.Ref["$link"]}}
		response, err := mover.Send(t.Context(), client.Request{NSID: "com.atproto.sync.getBlob", Params: params})
		requireNoError(t, err)
		content, err := io.ReadAll(response.Body)
		requireNoError(t, errors.Join(err, response.Body.Close()))
		if string(content) != blobContent || !strings.Contains(string(storedPreferences), preference) {
			t.Fatalf("%s has the blob %q and the preferences %s", hostURL, content, storedPreferences)
		}
	}
}
