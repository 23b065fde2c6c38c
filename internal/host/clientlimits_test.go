package host_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/moderation"
	"mumble.social/mumble/internal/host/proxy"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/store"
)

func TestProxiedBodiesStayWithinTheClientsShareOfTheBuffers(t *testing.T) {
	arrivals, finish := make(chan error), make(chan struct{})
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		arrivals <- nil
		<-finish
	}))
	defer view.Close()
	f := newFixture(t, func(h *hosttest.Host) { h.HostConfig.ViewURL, h.Config.BufferBytes = view.URL, daemon.MinBufferBytes })
	var requests sync.WaitGroup
	defer requests.Wait()
	defer close(finish)
	body := make([]byte, proxy.MaxRequestBytes)
	// send returns once the request is at the view, or has been refused.
	send := func(client xrpc.Client, address string) error {
		client.Header = http.Header{"X-Forwarded-For": {address}}
		result := make(chan error, 1)
		requests.Go(func() {
			result <- f.upload(client, "app.bsky.example.procedure", "application/json", bytes.NewReader(body), nil)
		})
		select {
		case err := <-arrivals:
			return err
		case err := <-result:
			return err
		}
	}
	const maxHeldCount = daemon.MinBufferBytes / 4 / proxy.MaxRequestBytes
	for address, client := range map[string]xrpc.Client{"192.0.2.1": f.alice.Client, "192.0.2.2": f.host.API.XRPC} {
		f.check(send(client, address))
		var err error
		for heldCount := 1; err == nil && heldCount <= maxHeldCount; heldCount++ {
			err = send(client, address)
		}
		if !xrpc.HasErrorName(err, "ServiceUnavailable") || !strings.Contains(err.Error(), "--buffer-bytes") {
			t.Fatalf("error = %v after %d MiB, expected a refusal that names --buffer-bytes", err, maxHeldCount)
		}
	}
	f.check(send(f.alice.Client, "192.0.2.3"))
}

func TestStoredBlobCanBeUploadedAgainWithoutFreeQuota(t *testing.T) {
	const blobBytes = 600_000
	f := newFixture(t, func(h *hosttest.Host) { h.HostConfig.AccountStorageBytes = 1 << 20 })
	content := generateContent(blobBytes)
	params := f.referenceBlob(f.alice, "key", "text/plain", content)
	f.check(f.upload(f.alice.Client, uploadBlob, "text/plain", bytes.NewReader(content), nil))
	f.check(f.upload(f.alice.Client, uploadBlob, "text/plain", io.MultiReader(bytes.NewReader(content)), nil)) // It has no Content-Length.
	f.expectBlob(params, content)
	for _, size := range []int{blobBytes - 1, blobBytes, 3 * blobBytes} {
		other := bytes.Repeat([]byte{1}, size)
		f.expectError(f.upload(f.alice.Client, uploadBlob, "", bytes.NewReader(other), nil), "StorageQuotaExceeded")
		f.expectError(f.upload(f.alice.Client, uploadBlob, "", io.MultiReader(bytes.NewReader(other)), nil), "StorageQuotaExceeded")
	}
	f.check(f.upload(f.alice.Client, uploadBlob, "", bytes.NewReader(make([]byte, 1<<20-blobBytes)), nil))
}

func TestCollectionPrunesTheReferencesOfDeletedRecords(t *testing.T) {
	const recordCount = 1400
	f, content := newFixture(t), generateContent(100)
	params, blob := f.referenceBlob(f.alice, "", "text/plain", content), cid.SumRaw(content)
	record := object{"file": object{"$type": "blob", "ref": object{"$link": blob.String()}, "mimeType": "text/plain", "size": len(content)}}
	applyWrites := func(action string, start, end int) {
		for ; start < end; start += 200 {
			var writes []object
			for index := start; index < min(start+200, end); index++ {
				writes = append(writes, object{"$type": "com.atproto.repo.applyWrites#" + action, "collection": testCollection, "rkey": fmt.Sprintf("%05d", index), "value": record})
			}
			_, err := f.alice.Write(t.Context(), "applyWrites", object{"writes": writes})
			f.check(err)
		}
	}
	expectRowsAfterCollection := func(expected int) {
		t.Helper()
		f.check(f.host.Service.CollectBlobs(t.Context(), time.Now()))
		reader, rowCount := f.host.Service.GetGroup().Reader(), 0
		account, err := state.ReadRepo(reader, f.alice.DID)
		f.check(err)
		f.check(store.Scan(reader, store.PrefixBounds(account.Storage.BlobReferenceKey(blob, "")), func(_, _ []byte) error { rowCount++; return nil }))
		if rowCount != expected {
			t.Errorf("the blob has %d reference rows, expected %d", rowCount, expected)
		}
	}
	applyWrites("create", 0, recordCount)
	applyWrites("delete", 0, recordCount-100)
	f.expectBlob(params, content)
	expectRowsAfterCollection(100)
	f.expectBlob(params, content)
	applyWrites("delete", recordCount-100, recordCount)
	expectRowsAfterCollection(1) // It keeps the blob out of the listing of unreferenced ones.
	_, err := f.download(f.host.API.XRPC, getBlob, params)
	f.expectError(err, "BlobNotFound")
	applyWrites("create", 0, 1)
	f.expectBlob(params, content)
}

func TestTakedownClosesTheReportsOfEveryTerm(t *testing.T) {
	f := newFixture(t)
	moderator := f.createOperator("mod", administration.RoleModerator)
	closeReports := func(did string, expected int) {
		t.Helper()
		var output moderation.Resolution
		if err := moderator.Procedure(t.Context(), moderation.MethodResolveReport, moderation.Resolution{Subject: did}, &output); output.ClosedReportCount != expected {
			t.Errorf("%d reports about %s were closed, error = %v; expected %d", output.ClosedReportCount, did, err, expected)
		}
	}
	createReports := func() {
		for _, subject := range []hostapi.Subject{
			{Type: hostapi.RepoSubjectType, DID: "did:web:first.test"}, {Type: hostapi.RepoSubjectType, DID: "did:web:second.test"},
			{Type: hostapi.RecordSubjectType, URI: "at://did:web:first.test/com.example.note/1"},
		} {
			f.check(f.call(f.alice.Client, "com.atproto.moderation.createReport", object{"reasonType": "com.atproto.moderation.defs#reasonSpam", "subject": subject}))
		}
	}
	createReports()
	f.host.Restart()
	createReports()
	closeReports("did:web:first.test", 4)
	createReports()
	closeReports("at://did:web:first.test/com.example.note/1", 1)
	closeReports("did:web:first.test", 1)
	closeReports("did:web:first.test", 0)
	closeReports("did:web:second.test", 3)
}

func TestTakedownReadsOnlyTheReportsOfItsSubject(t *testing.T) {
	f := newFixture(t)
	moderator := f.createOperator("mod", administration.RoleModerator)
	var reports [3]moderation.Report
	for index := range reports {
		subject := hostapi.Subject{Type: hostapi.RepoSubjectType, DID: fmt.Sprintf("did:web:n%d.test", index)}
		f.check(f.alice.Client.Procedure(t.Context(), "com.atproto.moderation.createReport", object{"reasonType": "com.atproto.moderation.defs#reasonSpam", "subject": subject}, &reports[index]))
	}
	f.check(f.call(moderator, moderation.MethodResolveReport, moderation.Resolution{Subject: "did:web:n0.test"}))
	// A report that cannot be decoded fails whatever reads it.
	f.check(f.host.Service.GetGroup().ApplyLocally(t.Context(), func(tx *replication.Transaction) error {
		var command state.Command
		key := state.ExpiringKey("report", fmt.Sprintf("%019d", reports[1].ID))
		return errors.Join(command.SetExpiring(key, time.Now().Add(time.Hour), "no report"), tx.Set(key, command.Rows[0].Value))
	}))
	if f.call(moderator, moderation.MethodResolveReport, moderation.Resolution{Subject: "did:web:n1.test"}) == nil {
		t.Fatal("the damaged report was closed")
	}
	f.check(f.call(moderator, moderation.MethodResolveReport, moderation.Resolution{Subject: "did:web:n2.test"}))
}

func TestEveryPublicRouteTakesTurnsOrCostsLittle(t *testing.T) {
	f := newFixture(t)
	did, params := string(f.alice.DID), f.referenceBlob(f.alice, "key", "text/plain", generateContent(100))
	record := f.query(f.alice.Client, "com.atproto.repo.getRecord", url.Values{"repo": {did}, "collection": {testCollection}, "rkey": {"key"}})
	maps.Copy(params, url.Values{"repo": {did}, "collection": {testCollection}, "rkey": {"key"}, "cids": {fmt.Sprint(record["cid"])}})
	f.host.CheckRoutesTakeTurns(t, daemontest.AnonymousRequest{
		Params: params, Body: object{"dids": []string{did}, "repos": []object{{"did": did}}, "handles": []string{"alice.test"}},
	},
		// Each of these reads a few rows.
		"GET /.well-known/atproto-did", "GET /.well-known/oauth-authorization-server", "GET /.well-known/oauth-protected-resource", "GET /account", "GET /tls-check",
		"com.atproto.identity.resolveHandle", "com.atproto.server.describeServer", "com.atproto.sync.getLatestCommit", "com.atproto.sync.getRepoStatus",
		"social.mumble.sync.getHostMembers", "social.mumble.sync.getIncarnation",
		// These have a small input, and a rate limit, the queue of password hashes or a proof before any further work.
		"GET /oauth/authorize", "POST /oauth/authorize", "POST /oauth/par", "POST /oauth/revoke", "POST /oauth/token", "com.atproto.identity.refreshIdentity",
		"com.atproto.server.createAccount", "com.atproto.server.deleteAccount", "com.atproto.server.requestPasswordReset", "com.atproto.server.resetPassword",
		"social.mumble.server.fenceAccount",
		// Members of the group call these, which return no rows.
		"GET /_host/copy-check", "GET /_host/directory-catch-up", "GET /_host/lost-cursor", "GET /oauth/_record-proof",
		// These are proxied, or require a session.
		"app.bsky.bookmark.createBookmark", "app.bsky.bookmark.deleteBookmark", "app.bsky.draft.createDraft", "app.bsky.draft.deleteDraft", "app.bsky.draft.updateDraft",
		"app.bsky.graph.muteActor", "app.bsky.graph.muteActorList", "app.bsky.graph.muteThread", "app.bsky.graph.unmuteActor", "app.bsky.graph.unmuteActorList",
		"app.bsky.graph.unmuteThread", "app.bsky.notification.putPreferencesV2",
		"com.atproto.sync.subscribeRepos", // Package stream tests its turns.
	)
}
