package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/host/hosttest"
)

const counterType = "app.bsky.actor.defs#counterPref"

// writer is an account with what its host has acknowledged. One goroutine at a time may use it.
type writer struct {
	*hosttest.Account
	appPassword string
	counter     int      // The value of its preference.
	uris        []string // Of its posts, sorted.
}

// newWriter returns an account with an app password, a draft, and a blob whose content is its handle.
func newWriter(n *network, hostURL, name string) *writer {
	w := &writer{Account: n.createAccount(hostURL, name)}
	w.appPassword = addPrivateState(n, w.Account, "bot")
	request := xrpc.Request{Method: http.MethodPost, NSID: "com.atproto.repo.uploadBlob", ContentType: "text/plain", Body: strings.NewReader(w.Handle)}
	response, err := w.Client.Send(n.t.Context(), request)
	requireNoError(n.t, err)
	var upload struct{ Blob map[string]any }
	requireNoError(n.t, xrpc.DecodeResponse(response, &upload))
	_, err = w.Write(n.t.Context(), "createRecord", map[string]any{"collection": "test.mumble.file", "record": map[string]any{"file": upload.Blob}})
	requireNoError(n.t, err)
	return w
}

func (w *writer) changePreference(ctx context.Context) error {
	w.counter++
	preferences := []any{map[string]any{"$type": counterType, "counter": w.counter}}
	return w.Client.Procedure(ctx, "app.bsky.actor.putPreferences", map[string]any{"preferences": preferences}, nil)
}

// restoreFromArchive kills the members of a host, empties their disks, and restores the first.
func restoreFromArchive(n *network, binary string, host cluster.Node) {
	members := slices.DeleteFunc(n.Manifest().SelectRole(cluster.RoleHost), func(node cluster.Node) bool { return node.Service != host.Service })
	for _, member := range members {
		requireNoError(n.t, errors.Join(n.Kill(member.Name), os.RemoveAll(member.DataDir)))
	}
	runCommand(n.t, binary, "restore", "--archive", n.plan.Archive.URL, "--archive-key-file", n.plan.Archive.KeyFile,
		"--role", cluster.RoleHost, "--public-url", host.URL, "--data-dir", members[0].DataDir)
	for _, member := range members {
		requireNoError(n.t, n.Start(member.Name))
	}
	n.waitUntilReady()
}

func (w *writer) verifyRestored(n *network) {
	ctx, did := n.t.Context(), string(w.DID)
	var stored struct {
		Preferences []struct{ Counter int }
		Drafts      []any
		Records     []struct{ URI string }
	}
	requireNoError(n.t, errors.Join(
		w.Client.Query(ctx, "app.bsky.actor.getPreferences", nil, &stored),
		w.Client.Query(ctx, getDrafts, nil, &stored),
		w.Client.Query(ctx, "com.atproto.repo.listRecords", url.Values{"repo": {did}, "collection": {postCollection}}, &stored),
		w.Client.Procedure(ctx, "com.atproto.server.createSession", map[string]any{"identifier": did, "password": password}, nil),
		w.Client.Procedure(ctx, "com.atproto.server.createSession", map[string]any{"identifier": did, "password": w.appPassword}, nil)))
	var uris []string
	for _, record := range stored.Records {
		uris = append(uris, record.URI)
	}
	if slices.Sort(uris); !slices.Equal(uris, w.uris) || len(stored.Drafts) != 1 || !slices.Contains(stored.Preferences, struct{ Counter int }{w.counter}) {
		n.t.Errorf("%s has %+v, expected the posts %v, one draft and the counter %d", w.Handle, stored, w.uris, w.counter)
	}
	content, err := n.readBody(fmt.Sprintf("%s/xrpc/com.atproto.sync.getBlob?did=%s&cid=%s", w.Client.BaseURL, did, cid.SumRaw([]byte(w.Handle))))
	if string(content) != w.Handle {
		n.t.Errorf("the blob of %s has %q, error = %v", w.Handle, content, err)
	}
}
