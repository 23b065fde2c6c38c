//go:build linux

package limits

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

const testCollection = "com.example.record"

func fill(length int) string { return strings.Repeat("x", length) }

// newRecord returns a record whose DAG-CBOR form has byteCount bytes, which is at least 100,000.
func (n *network) newRecord(byteCount int) object {
	encoded, err := dagcbor.Marshal(object{"$type": testCollection, "text": fill(byteCount)})
	n.check(err)
	return object{"$type": testCollection, "text": fill(byteCount - (len(encoded) - byteCount))}
}

func (n *network) createRecord(author *account, collection, recordKey string, record any) error {
	input := object{"repo": author.DID, "collection": collection, "record": record}
	if recordKey != "" {
		input["rkey"] = recordKey
	}
	return n.call(author.client, "com.atproto.repo.createRecord", input)
}

func (n *network) createRecords(author *account, records ...any) error {
	var writes []object
	for _, record := range records {
		writes = append(writes, object{"$type": "com.atproto.repo.applyWrites#create", "collection": testCollection, "value": record})
	}
	return n.call(author.client, "com.atproto.repo.applyWrites", object{"repo": author.DID, "writes": writes})
}

func (n *network) uploadImage(author *account, byteCount int) json.RawMessage {
	request, err := http.NewRequestWithContext(n.t.Context(), http.MethodPost,
		n.host.BaseURL+"/xrpc/com.atproto.repo.uploadBlob", bytes.NewReader(make([]byte, byteCount)))
	n.check(err)
	request.Header = http.Header{"Content-Type": {"image/png"}, "Authorization": {"Bearer " + author.AccessJWT}}
	response, err := n.host.HTTP.Do(request)
	n.check(err)
	defer response.Body.Close()
	var output struct{ Blob json.RawMessage }
	n.check(json.NewDecoder(response.Body).Decode(&output))
	return output.Blob
}

func newNestedRecord(depth int) json.RawMessage {
	return json.RawMessage(strings.Repeat(`{"a":`, depth) + "1" + strings.Repeat("}", depth))
}

func TestRecordAndAccountLimits(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 1)
	alice := n.createAccount("alice")
	createPost := func(record object) error {
		record["createdAt"] = "2026-01-01T00:00:00Z"
		return n.createRecord(alice, "app.bsky.feed.post", "", record)
	}
	postImages := func(imageCount, byteCount int) error {
		images := slices.Repeat([]object{{"alt": "", "image": n.uploadImage(alice, byteCount)}}, imageCount)
		return createPost(object{"text": "", "embed": object{"$type": "app.bsky.embed.images", "images": images}})
	}
	signUp := func(name string, input object) error {
		_, err := n.signUp(name, input)
		return err
	}
	checkBoundaries(t, []boundary{
		{"record bytes", 1_000_000, invalidRequest, func(size int) error { return n.createRecord(alice, testCollection, "", n.newRecord(size)) }},
		{"nesting", 64, invalidRequest, func(size int) error { return n.createRecord(alice, testCollection, "", newNestedRecord(size)) }},
		{"nesting in a batch", 64, invalidRequest, func(size int) error { return n.createRecords(alice, newNestedRecord(size)) }},
		{"record key", 512, invalidRequest, func(size int) error { return n.createRecord(alice, testCollection, fill(size), object{}) }},
		{"collection", 317, invalidRequest, func(size int) error {
			return n.createRecord(alice, strings.Repeat(fill(63)+".", 3)+fill(size-4*64)+"."+fill(63), "", object{})
		}},
		{"writes", 200, invalidRequest, func(size int) error { return n.createRecords(alice, slices.Repeat([]any{object{}}, size)...) }},
		// The commit and its tree nodes take part of the last 10,000 bytes.
		{"records of one commit, in 10,000 bytes", 199, invalidRequest, func(size int) error {
			return n.createRecords(n.createAccount(fmt.Sprint("author", size)), n.newRecord(size*5000), n.newRecord(size*5000-1))
		}},
		{"graphemes", 300, invalidRequest, func(size int) error { return createPost(object{"text": strings.Repeat("e\u0301", size)}) }},
		{"text bytes", 3000, invalidRequest, func(size int) error {
			return createPost(object{"text": fill(size-2998) + strings.Repeat("\u0301", 1499)})
		}},
		{"images", 4, invalidRequest, func(size int) error { return postImages(size, 100) }},
		{"image bytes", 2_000_000, invalidRequest, func(size int) error { return postImages(1, size) }},
		{"password", 256, "InvalidPassword", func(size int) error { return signUp("bob", object{"password": fill(size)}) }},
		{"email", 254, invalidRequest, func(size int) error { return signUp("carol", object{"email": fill(size-7) + "@a.test"}) }},
		{"invite uses", 1_000_000, invalidRequest, func(size int) error {
			return n.call(n.addAdminToken(n.host), "com.atproto.server.createInviteCode", object{"useCount": size})
		}},
	})
	// What a host accepts at its limits must also pass the relay and the view.
	var head struct{ Rev string }
	n.check(n.host.Query(t.Context(), "com.atproto.sync.getLatestCommit", url.Values{"did": {alice.DID}}, &head))
	n.waitForRevision(n.relay, "com.atproto.sync.getRepoStatus", alice, head.Rev)
	n.waitForRevision(n.view, "social.mumble.view.getRepoStatus", alice, head.Rev)
}

func (n *network) waitForRevision(client xrpc.Client, nsid string, author *account, expectedRev string) {
	daemontest.WaitUntil(n.t, nsid+" reports the head", func() error {
		var status struct{ Rev string }
		if err := client.Query(n.t.Context(), nsid, url.Values{"did": {author.DID}}, &status); err != nil || status.Rev != expectedRev {
			return fmt.Errorf("rev = %q (error %v), expected %s", status.Rev, err, expectedRev)
		}
		return nil
	})
}

func (n *network) newGenesis(index int) *plc.Operation {
	key := signing.DerivePrivateKey(signing.K256, fmt.Append(nil, index))
	genesis, err := plc.NewGenesis(plc.NewData(key.Public(), fmt.Sprintf("user%d.test", index), n.host.BaseURL, key.Public()), key)
	n.check(err)
	return genesis
}

func TestBodyLimits(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 1)
	alice, genesis := n.createAccount("alice"), n.newGenesis(0)
	padBody := func(client xrpc.Client, nsid string, limit int, input any) boundary {
		return boundary{nsid, limit, tooLarge, func(size int) error { return n.postPadded(client, xrpc.PathPrefix+nsid, input, size) }}
	}
	checkBoundaries(t, []boundary{
		padBody(alice.client, "com.atproto.repo.createRecord", 4<<20, object{"repo": alice.DID, "collection": testCollection, "record": object{}}),
		padBody(alice.client, "app.bsky.actor.putPreferences", 256<<10, object{"preferences": []object{}}),
		padBody(n.host, "social.mumble.sync.getHeads", 1<<20, object{"dids": []string{alice.DID}}),
		padBody(n.addAdminToken(n.host), "com.atproto.server.createInviteCode", 64<<10, object{"useCount": 1}),
		padBody(n.relay, "com.atproto.sync.requestCrawl", 4<<10, object{"hostname": n.host.BaseURL}),
		{"proxied body", 1 << 20, tooLarge, func(size int) error {
			return ignoreError(n.postPadded(alice.client, "/xrpc/app.bsky.example.unknown", object{}, size), "MethodNotImplemented")
		}},
		{"directory body", 64 << 10, tooLarge, func(size int) error { return n.postPadded(n.directory, "/"+string(genesis.DID()), genesis, size) }},
	})

	n.check(n.call(alice.client, "com.atproto.server.deactivateAccount", object{}))
	for byteCount, expected := range map[int64]int{4 << 30: http.StatusContinue, 4<<30 + 1: http.StatusRequestEntityTooLarge} {
		if response := announceBody(t, alice.client, "com.atproto.repo.importRepo", byteCount); response.StatusCode != expected {
			t.Errorf("import with Content-Length %d: status = %d, expected %d", byteCount, response.StatusCode, expected)
		}
	}
}

func TestParameterAndBatchLimits(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 1)
	alice := n.createAccount("alice")
	var post struct {
		URI, CID string
		Commit   struct{ Rev string }
	}
	input := object{"repo": alice.DID, "collection": "app.bsky.feed.post", "record": object{"text": "", "createdAt": "2026-01-01T00:00:00Z"}}
	n.check(alice.client.Procedure(t.Context(), "com.atproto.repo.createRecord", input, &post))
	n.waitForRevision(n.view, "social.mumble.view.getRepoStatus", alice, post.Commit.Rev)

	subject := url.Values{"did": {alice.DID}, "repo": {alice.DID}, "collection": {testCollection}, "uri": {post.URI}}
	queryWith := func(client xrpc.Client, nsid, name string, values ...string) error {
		params := maps.Clone(subject)
		params[name] = values
		return n.query(client, nsid, params)
	}
	varyInteger := func(client xrpc.Client, nsid, name string, limit int) boundary {
		return boundary{nsid + " " + name, limit, invalidRequest, func(size int) error { return queryWith(client, nsid, name, strconv.Itoa(size)) }}
	}
	varyBatch := func(client xrpc.Client, nsid, name string, item any) boundary {
		return boundary{nsid + " " + name, 1000, invalidRequest, func(size int) error {
			return n.call(client, nsid, object{name: slices.Repeat([]any{item}, size)})
		}}
	}
	checkBoundaries(t, []boundary{
		varyInteger(n.host, "com.atproto.repo.listRecords", "limit", 100),
		varyInteger(n.host, "com.atproto.sync.listRepos", "limit", 1000),
		varyInteger(n.host, "com.atproto.sync.listBlobs", "limit", 1000),
		varyInteger(alice.client, "com.atproto.repo.listMissingBlobs", "limit", 1000),
		varyInteger(n.host, "social.mumble.sync.listChangedRepos", "limit", 10_000),
		varyInteger(n.relay, "com.atproto.sync.listHosts", "limit", 1000),
		varyInteger(n.relay, "com.atproto.sync.listRepos", "limit", 1000),
		varyInteger(n.view, "social.mumble.view.listRecords", "limit", 1000),
		varyInteger(n.view, "app.bsky.feed.getPostThread", "depth", 1000),
		varyInteger(n.view, "app.bsky.feed.getPostThread", "parentHeight", 1000),
		varyBatch(n.host, "social.mumble.sync.getHeads", "dids", alice.DID),
		varyBatch(n.host, "social.mumble.sync.getRepos", "dids", alice.DID),
		varyBatch(n.host, "social.mumble.sync.getCommits", "repos", object{"did": alice.DID}),
		varyBatch(n.host, "social.mumble.identity.resolveHandles", "handles", "alice.test"),
		{"maxCommits", 10_000, invalidRequest, func(size int) error {
			return n.call(n.host, "social.mumble.sync.getCommits", object{"repos": []object{{"did": alice.DID}}, "maxCommits": size})
		}},
		{"getBlocks cids", 100, invalidRequest, func(size int) error {
			return queryWith(n.host, "com.atproto.sync.getBlocks", "cids", slices.Repeat([]string{post.CID}, size)...)
		}},
		{"getBlocks response, in records of 1 MB", 8, invalidRequest, func(size int) error {
			return queryWith(n.host, "com.atproto.sync.getBlocks", "cids", n.createLargeRecords(alice, size)...)
		}},
	})
}

// createLargeRecords returns the CIDs of different records of almost 1,000,000 bytes.
func (n *network) createLargeRecords(author *account, recordCount int) (cids []string) {
	for index := range recordCount {
		record := n.newRecord(1_000_000 - index)
		n.check(n.createRecord(author, testCollection, "", record))
		encoded, err := dagcbor.Marshal(record)
		n.check(err)
		cids = append(cids, cid.SumCBOR(encoded).String())
	}
	return cids
}

func TestExportCountIsReduced(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 0)
	directory := plc.Client{HTTP: n.directory.HTTP, BaseURL: n.directory.BaseURL}
	var submissions errgroup.Group
	submissions.SetLimit(32)
	for index := range 1001 {
		genesis := n.newGenesis(index)
		submissions.Go(func() error { return directory.Submit(t.Context(), genesis.DID(), genesis) })
	}
	n.check(submissions.Wait())
	for count, expected := range map[int]int{999: 999, 1000: 1000, 1001: 1000} {
		page, err := directory.Export(t.Context(), plc.ExportRequest{Count: count})
		if err != nil || len(page.Lines) != expected {
			t.Errorf("count=%d gave %d operations (error %v), expected %d", count, len(page.Lines), err, expected)
		}
	}
}

func TestHeaderLimits(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 1)
	clients := []xrpc.Client{n.directory, n.host, n.relay, n.view}
	startedAt := time.Now()
	var closures errgroup.Group
	for _, client := range clients {
		conn := dial(t, client, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n")
		closures.Go(func() error {
			if _, err := io.ReadAll(conn); err != nil || time.Since(startedAt) < 10*time.Second {
				return fmt.Errorf("%s: an incomplete request ended after %v (error %v), expected a close after 10s", client.BaseURL, time.Since(startedAt), err)
			}
			return nil
		})
		for byteCount, expected := range map[int]int{64 << 10: http.StatusOK, 72 << 10: http.StatusRequestHeaderFieldsTooLarge} {
			if response := sendHead(t, client, http.MethodGet, "/healthz", "Padding: "+fill(byteCount)+"\r\n"); response.StatusCode != expected {
				t.Errorf("%s: a header of %d bytes gave status %d, expected %d", client.BaseURL, byteCount, response.StatusCode, expected)
			}
		}
	}
	n.check(closures.Wait())
}
