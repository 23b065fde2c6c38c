package upgrade_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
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

func TestWriteFixture(t *testing.T) {
	if *fixtureOutput == "" {
		t.Skip("requires -write-fixture")
	}
	lockFixturePorts(t)
	dataDir := t.TempDir()
	n := startNetwork(t, *previousBinary, dataDir, cluster.Topology{
		DirectoryReplicas: 1, Hosts: 1, HostReplicas: 1, Relays: 1, RelayMirrors: 1, Views: 2, ViewPartitions: 1, ViewReplicas: 1,
		Services: map[string]cluster.ServiceOverride{"view-1": {QueryNodes: 1}}, BasePort: fixtureBasePort,
	})
	manifest := populateNetwork(n)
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
	recordPrivateState(n, alice, &manifest)
	return manifest
}

func recordPrivateState(n *network, account *hosttest.Account, manifest *fixtureManifest) {
	ctx, draft := n.t.Context(), map[string]any{"draft": map[string]any{"posts": []any{map[string]any{"text": "a draft"}}}}
	var created struct{ Password string }
	requireNoError(n.t, errors.Join(
		account.Client.Procedure(ctx, "app.bsky.draft.createDraft", draft, nil),
		account.Client.Procedure(ctx, "com.atproto.server.createAppPassword", map[string]any{"name": "bot"}, &created)))
	manifest.AppPassword, manifest.PrivateResponses = created.Password, make(map[string]any)
	for _, nsid := range []string{"app.bsky.draft.getDrafts", "app.bsky.actor.getPreferences", "com.atproto.server.listAppPasswords"} {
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
