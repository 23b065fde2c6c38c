package upgrade_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"image"
	"image/png"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/host/hosttest"
)

var leavesUnmergedSeals = flag.Bool("unmerged-seals", false, "with -write-fixture and 68e91c97: restore the host while its relay is down")

func TestWriteFixture(t *testing.T) {
	if *fixtureOutput == "" {
		t.Skip("requires -write-fixture")
	}
	lockFixturePorts(t)
	dataDir := t.TempDir()
	n := startNetwork(t, *previousBinary, dataDir, cluster.Topology{
		DirectoryReplicas: 1, Hosts: 1, HostReplicas: 1, Relays: 1, RelayReplicas: 1, RelayMirrors: 1, Views: 2, ViewPartitions: 1, ViewReplicas: 1,
		Services: map[string]cluster.ServiceOverride{"view-1": {QueryNodes: 1}}, BasePort: fixtureBasePort,
	})
	manifest := populateNetwork(n)
	if *leavesUnmergedSeals {
		manifest = leaveUnmergedSeals(n, manifest)
	}
	for _, node := range n.Manifest().Nodes {
		if node.Role == cluster.RoleDirectory || node.Role == cluster.RoleHost || node.Role == cluster.RoleIndexer || node.Service == "view-0" {
			runCommand(t, *previousBinary, "backup", "--node", node.URL, "--admin-token-file", n.plan.AdminTokenFile, filepath.Join(dataDir, node.Name+".backup"))
			manifest.Nodes = append(manifest.Nodes, cluster.Node{Name: node.Name, DataDir: strings.TrimPrefix(node.DataDir, dataDir)})
		}
	}
	for _, node := range n.Manifest().Nodes { // A killed node leaves commands to replay.
		requireNoError(t, errors.Join(n.Kill(node.Name), os.Remove(n.LocateLog(node.Name))))
	}
	encoded, err := json.Marshal(manifest)
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(dataDir, manifestFileName), encoded, 0o600)))
	requireNoError(t, os.Remove(filepath.Join(dataDir, cluster.ManifestFileName)))
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	requireNoError(t, errors.Join(archive.AddFS(os.DirFS(dataDir)), archive.Close()))
	requireNoError(t, os.WriteFile(*fixtureOutput, content.Bytes(), 0o644))
}

// populateNetwork writes before and after a restart, so that the data is in tables as well as in logs.
func populateNetwork(n *network) fixtureManifest {
	t, hostURL := n.t, n.Manifest().SelectRole(cluster.RoleHost)[0].URL
	alice, bob, carol := n.createAccount(hostURL, "alice"), n.createAccount(hostURL, "bob"), n.createAccount(hostURL, "carol")
	n.createRecord(carol, postCollection, map[string]any{"text": "hidden"})
	requireNoError(t, carol.Client.Procedure(t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil))
	var picture bytes.Buffer
	requireNoError(t, png.Encode(&picture, image.NewGray(image.Rect(0, 0, 1, 1))))
	response, err := alice.Client.Send(t.Context(), xrpc.Request{Method: http.MethodPost, NSID: "com.atproto.repo.uploadBlob", ContentType: "image/png", Body: &picture})
	requireNoError(t, err)
	var upload struct{ Blob map[string]any }
	requireNoError(t, xrpc.DecodeResponse(response, &upload))
	embed := map[string]any{"$type": "app.bsky.embed.images", "images": []any{map[string]any{"alt": "a pixel", "image": upload.Blob}}}
	post := n.createRecord(alice, postCollection, map[string]any{"text": "with an image", "embed": embed})
	deleted := n.createRecord(alice, postCollection, map[string]any{"text": "deleted"})
	n.createRecord(bob, "app.bsky.graph.follow", map[string]any{"subject": alice.DID})
	for _, node := range n.Manifest().Nodes {
		requireNoError(t, errors.Join(n.Stop(node.Name), n.Start(node.Name)))
		n.waitUntilReady()
	}
	_, err = alice.Write(t.Context(), "deleteRecord", map[string]any{"collection": postCollection, "rkey": path.Base(fmt.Sprint(deleted["uri"]))})
	requireNoError(t, err)
	n.createRecord(alice, postCollection, map[string]any{"text": "after a restart"})
	n.createRecord(bob, "app.bsky.feed.like", map[string]any{"subject": post})
	n.createRecord(bob, postCollection, map[string]any{"text": "reply", "reply": map[string]any{"root": post, "parent": post}})

	replacer := strings.NewReplacer("ALICE", string(alice.DID), "CAROL", string(carol.DID), "POST", fmt.Sprint(post["uri"]),
		"BLOB", fmt.Sprint(upload.Blob["ref"].(map[string]any)["$link"]))
	manifest := fixtureManifest{Handle: alice.Handle, Responses: recordResponses(n, replacer)}
	requireNoError(t, alice.Client.Procedure(t.Context(), "app.bsky.graph.muteActor", map[string]any{"actor": bob.DID}, nil))
	requireNoError(t, alice.Client.Procedure(t.Context(), "app.bsky.bookmark.createBookmark", post, nil))
	recordPrivateState(n, alice, &manifest)
	return manifest
}

// leaveUnmergedSeals makes the host lose changes that only its relay has, and then accept others while that relay is down.
// It returns what the host must answer once it has merged both.
func leaveUnmergedSeals(n *network, populated fixtureManifest) fixtureManifest {
	t, host, relay := n.t, n.Manifest().SelectRole(cluster.RoleHost)[0], n.Manifest().SelectRole(cluster.RoleRelay)[0]
	manifest := fixtureManifest{Handle: populated.Handle, RevokedPasswords: []string{populated.AppPassword}, Responses: make(map[string]any)}
	backupPath := filepath.Join(t.TempDir(), "host.backup")
	runCommand(t, *previousBinary, "backup", "--node", host.URL, "--admin-token-file", n.plan.AdminTokenFile, backupPath)
	alice, err := n.signIn(manifest.Handle, password)
	requireNoError(t, err)
	requireNoError(t, alice.Client.Procedure(t.Context(), "com.atproto.server.revokeAppPassword", map[string]any{"name": "bot"}, nil))
	manifest.AppPassword = addPrivateState(n, alice, "lost")
	dave := n.createAccount(host.URL, "dave")
	manifest.OtherHandles = []string{dave.Handle}
	for _, account := range []*hosttest.Account{alice, dave} {
		n.createRecord(account, postCollection, map[string]any{"text": "lost"})
		url := host.URL + "/xrpc/com.atproto.repo.listRecords?collection=" + postCollection + "&repo=" + string(account.DID)
		manifest.Responses[url], err = n.fetchResponse(url)
		requireNoError(t, err)
	}
	var lost, interim struct{ Drafts []any }
	requireNoError(t, alice.Client.Query(t.Context(), getDrafts, nil, &lost))

	requireNoError(t, errors.Join(n.Stop(relay.Name), n.Stop(host.Name), os.RemoveAll(host.DataDir)))
	runCommand(t, *previousBinary, "restore", "--data-dir", host.DataDir, backupPath)
	spec := n.plan.FindNode(host.Name)
	spec.Args = append(spec.Args, "--recovery-timeout", "1s")
	requireNoError(t, n.Start(host.Name))
	n.waitUntilReady(host.Name)
	alice, err = n.signIn(manifest.Handle, password)
	requireNoError(t, err)
	manifest.OtherAppPasswords = []string{addPrivateState(n, alice, "interim")}
	requireNoError(t, alice.Client.Query(t.Context(), getDrafts, nil, &interim))
	drafts := append(interim.Drafts[:1:1], lost.Drafts...) // The newest is first.
	manifest.PrivateResponses = map[string]any{getDrafts: map[string]any{"drafts": drafts}}
	return manifest
}

const getDrafts = "app.bsky.draft.getDrafts"

// addPrivateState creates a draft and an app password with name, and returns the latter.
func addPrivateState(n *network, account *hosttest.Account, name string) string {
	ctx, draft := n.t.Context(), map[string]any{"draft": map[string]any{"posts": []any{map[string]any{"text": name}}}}
	var created struct{ Password string }
	requireNoError(n.t, errors.Join(
		account.Client.Procedure(ctx, "app.bsky.draft.createDraft", draft, nil),
		account.Client.Procedure(ctx, "com.atproto.server.createAppPassword", map[string]any{"name": name}, &created)))
	return created.Password
}

func recordPrivateState(n *network, account *hosttest.Account, manifest *fixtureManifest) {
	ctx := n.t.Context()
	manifest.AppPassword, manifest.PrivateResponses = addPrivateState(n, account, "bot"), make(map[string]any)
	for _, nsid := range []string{getDrafts, "app.bsky.actor.getPreferences", "com.atproto.server.listAppPasswords"} {
		var response any
		requireNoError(n.t, account.Client.Query(ctx, nsid, nil, &response))
		manifest.PrivateResponses[nsid] = response
	}
}

const streamPath = "/xrpc/com.atproto.sync.subscribeRepos?cursor=0"

var recordedPaths = map[string][]string{
	cluster.RoleDirectory: {"/export?after=0", "/ALICE/log/audit"},
	cluster.RoleHost: {
		streamPath, "/xrpc/com.atproto.sync.listRepos", "/xrpc/com.atproto.sync.getRepo?did=ALICE", "/xrpc/com.atproto.sync.getBlob?did=ALICE&cid=BLOB",
	},
	cluster.RoleRelay:  {streamPath, "/xrpc/com.atproto.sync.getLatestCommit?did=ALICE", "/xrpc/com.atproto.sync.getRepoStatus?did=CAROL"},
	cluster.RoleMirror: {streamPath},
	cluster.RoleView: {
		"/xrpc/app.bsky.feed.getAuthorFeed?actor=ALICE", "/xrpc/app.bsky.feed.getAuthorFeed?actor=ALICE&filter=posts_with_media",
		"/xrpc/app.bsky.feed.getPostThread?uri=POST", "/xrpc/app.bsky.graph.getFollowers?actor=ALICE",
		"/xrpc/social.mumble.view.listRecords?did=ALICE", "/xrpc/social.mumble.view.getRepoStatus?did=CAROL",
	},
}

func recordResponses(n *network, replacer *strings.Replacer) map[string]any {
	responses := make(map[string]any)
	for _, node := range n.Manifest().Nodes {
		for _, path := range recordedPaths[node.Role] {
			url := node.URL + replacer.Replace(path)
			if path == streamPath {
				url = strings.Replace(url, "http:", "ws:", 1)
			}
			var err error
			responses[url], err = n.fetchResponse(url)
			requireNoError(n.t, err)
		}
	}
	return responses
}
