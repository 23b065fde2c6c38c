// Package apptest runs apps in a test. It starts a real directory, host and view in the test's process, on
// loopback ports, and stops them when the test ends. A query reflects every earlier write. A Network and its
// accounts belong to the test's goroutine, and fail the test if a write is refused.
package apptest

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/view"
	"mumble.social/mumble/internal/view/query/apphost"
)

const (
	cacheBytes         = 64 << 20
	maxWritesPerCommit = 200
)

// Object is a record, or a part of one, in the JSON form of the data model.
type Object = map[string]any

// Network is a directory, a host, and a view that serves the apps.
type Network struct {
	// DirectoryURL, HostURL and ViewURL serve the public API of those roles.
	DirectoryURL, HostURL, ViewURL string

	t    testing.TB
	host *hosttest.Host
	view xrpc.Client
	// services has the Atproto-Proxy header of each query's NSID, and the default under "".
	services map[string]string
	// changed has the accounts with a change that the view may lack.
	changed map[*Account]bool
}

// Start returns a network without accounts.
func Start(t testing.TB, apps ...app.App) *Network {
	t.Helper()
	set, err := apphost.NewSet(apps...)
	if err != nil {
		t.Fatal(err)
	}
	set.DisableSharedRankings()
	directory := identitytest.Start(t)
	host := hosttest.Start(t, directory.URL)
	instance := daemontest.Start(t, "view", func(node *daemon.Node) (*view.View, error) {
		return view.Open(node, view.Config{DirectoryURL: directory.URL, Relays: []string{host.URL}, Apps: set, CacheBytes: cacheBytes})
	})
	services := map[string]string{"": instance.Node.DID + "#bsky_appview"}
	for _, declared := range apps {
		for _, query := range declared.Queries {
			if declared.ServiceID != "" {
				services[query.NSID] = instance.Node.DID + "#" + declared.ServiceID
			}
		}
	}
	return &Network{
		DirectoryURL: directory.URL, HostURL: host.URL, ViewURL: instance.URL,
		t: t, host: host, view: instance.Client(), services: services, changed: make(map[*Account]bool),
	}
}

// Query calls a method of the view without a viewer, and decodes its response into output. params are alternating
// names and values. A refusal is an *app.Error.
func (n *Network) Query(output any, nsid string, params ...string) error {
	n.t.Helper()
	return n.sendQuery(n.view, output, nsid, params)
}

func (n *Network) sendQuery(client xrpc.Client, output any, nsid string, params []string) error {
	n.t.Helper()
	if len(params)%2 != 0 {
		n.t.Fatalf("params has %d elements, expected alternating names and values", len(params))
	}
	for account := range n.changed {
		daemontest.WaitUntil(n.t, "the view has the changes of "+account.Handle, account.checkIndexed)
	}
	clear(n.changed)
	values := url.Values{}
	for pair := range slices.Chunk(params, 2) {
		values.Add(pair[0], pair[1])
	}
	err := client.Query(n.t.Context(), nsid, values, output)
	if refusal, isRefusal := errors.AsType[*xrpc.Error](err); isRefusal {
		return &app.Error{Name: refusal.Name, Message: refusal.Message, Status: refusal.Status}
	}
	return err
}

// Account is a signed-in user of the network's host.
type Account struct {
	DID, Handle string

	network  *Network
	session  *hosttest.Account
	rev      string // Of its last write.
	isActive bool
}

// CreateAccount signs up an account whose handle starts with name.
func (n *Network) CreateAccount(name string) *Account {
	n.t.Helper()
	session := n.host.CreateAccount(name)
	session.Client.Header = http.Header{"Atproto-Proxy": {n.services[""]}}
	account := &Account{DID: string(session.DID), Handle: session.Handle, network: n, session: session, isActive: true}
	n.changed[account] = true
	return account
}

func (a *Account) checkIndexed() error {
	ctx, client := a.network.t.Context(), a.network.view
	var status struct {
		Rev    string
		Active bool
	}
	if err := client.Query(ctx, "social.mumble.view.getRepoStatus", url.Values{"did": {a.DID}}, &status); err != nil {
		return err
	} else if status.Active != a.isActive || a.isActive && status.Rev < a.rev {
		return fmt.Errorf("the view has rev=%s and active=%t, expected %s and %t", status.Rev, status.Active, a.rev, a.isActive)
	} else if !a.isActive {
		return nil
	}
	client.Header = http.Header{"Mumble-Min-Rev": {a.DID + "=" + status.Rev}}
	return client.Query(ctx, "app.bsky.actor.getProfile", url.Values{"actor": {a.Handle}}, nil)
}

// Query is Network.Query with the account as the viewer. It goes through the host, which applies the account's mutes.
func (a *Account) Query(output any, nsid string, params ...string) error {
	a.network.t.Helper()
	client := a.session.Client
	if service := a.network.services[nsid]; service != "" {
		client.Header = http.Header{"Atproto-Proxy": {service}}
	}
	return a.network.sendQuery(client, output, nsid, params)
}

func (a *Account) callProcedure(nsid string, input, output any) {
	t := a.network.t
	t.Helper()
	if err := a.session.Client.Procedure(t.Context(), nsid, input, output); err != nil {
		t.Fatalf("%s of %s: %v", nsid, a.Handle, err)
	}
}

// applyWrites returns the URI of each write that is not a deletion.
func (a *Account) applyWrites(writes ...Object) (uris []string) {
	a.network.t.Helper()
	for chunk := range slices.Chunk(writes, maxWritesPerCommit) {
		var output struct {
			Commit  struct{ Rev string }
			Results []struct{ URI string }
		}
		a.callProcedure("com.atproto.repo.applyWrites", Object{"repo": a.DID, "writes": chunk}, &output)
		for _, result := range output.Results {
			uris = append(uris, result.URI)
		}
		a.rev, a.network.changed[a] = max(a.rev, output.Commit.Rev), true // A write that changes nothing has no commit.
	}
	return uris
}

func newWrite(action, path string, record Object) Object {
	collection, recordKey, hasKey := strings.Cut(path, "/")
	write := Object{"$type": "com.atproto.repo.applyWrites#" + action, "collection": collection}
	if hasKey {
		write["rkey"] = recordKey
	}
	if record != nil {
		value := Object{"$type": collection, "createdAt": time.Now().UTC().Format(time.RFC3339Nano)}
		maps.Copy(value, record)
		write["value"] = value
	}
	return write
}

// Create writes a record, and returns its URI. path is a collection, optionally followed by "/" and a record key.
// "$type" and "createdAt" are added unless the record has them.
func (a *Account) Create(path string, record Object) (uri string) {
	a.network.t.Helper()
	return a.applyWrites(newWrite("create", path, record))[0]
}

// CreateAll is Create for many records of a collection, 200 in each commit.
func (a *Account) CreateAll(collection string, records []Object) (uris []string) {
	a.network.t.Helper()
	writes := make([]Object, len(records))
	for index, record := range records {
		writes[index] = newWrite("create", collection, record)
	}
	return a.applyWrites(writes...)
}

// Update replaces the account's record at uri.
func (a *Account) Update(uri string, record Object) {
	a.network.t.Helper()
	a.applyWrites(newWrite("update", strings.TrimPrefix(uri, "at://"+a.DID+"/"), record))
}

// Delete deletes the account's record at uri.
func (a *Account) Delete(uri string) {
	a.network.t.Helper()
	a.applyWrites(newWrite("delete", strings.TrimPrefix(uri, "at://"+a.DID+"/"), nil))
}

// Follow returns the URI of a new follow record.
func (a *Account) Follow(other *Account) (uri string) {
	a.network.t.Helper()
	return a.Create("app.bsky.graph.follow", Object{"subject": other.DID})
}

// Block returns the URI of a new block record.
func (a *Account) Block(other *Account) (uri string) {
	a.network.t.Helper()
	return a.Create("app.bsky.graph.block", Object{"subject": other.DID})
}

// Mute stores a private mute at the host.
func (a *Account) Mute(other *Account) {
	a.network.t.Helper()
	a.callProcedure("app.bsky.graph.muteActor", Object{"actor": other.DID}, nil)
}

// SetActive deactivates or reactivates the account.
func (a *Account) SetActive(isActive bool) {
	a.network.t.Helper()
	if a.isActive, a.network.changed[a] = isActive, true; isActive {
		a.callProcedure("com.atproto.server.activateAccount", nil, nil)
	} else {
		a.callProcedure("com.atproto.server.deactivateAccount", Object{}, nil)
	}
}

// UploadBlob returns a blob reference for a record.
func (a *Account) UploadBlob(mimeType string, content []byte) Object {
	t := a.network.t
	t.Helper()
	var output struct{ Blob Object }
	response, err := a.session.Client.Send(t.Context(), xrpc.Request{NSID: "com.atproto.repo.uploadBlob", Method: http.MethodPost, ContentType: mimeType, Body: bytes.NewReader(content)})
	if err == nil {
		err = xrpc.DecodeResponse(response, &output)
	}
	if err != nil {
		t.Fatalf("uploadBlob of %s: %v", a.Handle, err)
	}
	return output.Blob
}
