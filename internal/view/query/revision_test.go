package query_test

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	headerMinRev  = "Mumble-Min-Rev"
	headerTimeout = "Mumble-Min-Rev-Timeout-Ms"
	headerRepoRev = "Mumble-Repo-Rev"
)

func TestMinRevOnEveryEndpoint(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice := network.CreateAccount("alice")
	uri := createPost(alice, "first")
	client = client.As(alice)
	reads := map[string][]string{
		getTimeline: nil, getAuthorFeed: {"actor", alice.Handle}, getPostThread: {"uri", uri}, getPosts: {"uris", uri}, getLikes: {"uri", uri},
		getProfile: {"actor", alice.Handle}, getProfiles: {"actors", alice.Handle}, getFollows: {"actor", alice.Handle},
		getFollowers: {"actor", alice.Handle}, resolveHandle: {"handle", alice.Handle}, "app.bsky.graph.getBlocks": nil,
		getRepoStatus: {"did", string(alice.DID)}, listRecords: {"did", string(alice.DID)},
	}
	for nsid, params := range reads {
		header := client.Get(nsid, params...).Header
		expectEqual(t, nsid+" revisions", []string{header.Get(headerRepoRev), header.Get("Atproto-Repo-Rev")}, []string{formatRev(alice), alice.Rev.String()})
		if _, err := strconv.ParseUint(header.Get("Mumble-Identity-Age-Ms"), 10, 63); err != nil {
			t.Errorf("%s: identity age: %v", nsid, err)
		}
	}

	oldRev := alice.Rev
	alice.Partition.SetFeedPaused(true)
	createPost(alice, "second")
	client = client.WithHeader(headerMinRev, formatRev(alice))
	for nsid, params := range reads {
		refusal := client.WithHeader(headerTimeout, "0").ExpectError(http.StatusPreconditionFailed, "NotYet", nsid, params...)
		expectFields(t, refusal.JSON, map[string]string{"did": string(alice.DID), "rev": oldRev.String()})
		expectEqual(t, "Retry-After", refusal.Header.Get("Retry-After"), "1")
	}
	time.AfterFunc(50*time.Millisecond, func() { alice.Partition.SetFeedPaused(false) })
	for nsid, params := range reads {
		expectEqual(t, nsid, client.WithHeader(headerTimeout, "5000").Get(nsid, params...).Header.Get(headerRepoRev), formatRev(alice))
	}
}

func TestRevisionsAreReportedWithoutAResult(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	uri := createPost(alice, "post")
	alice.Delete(uri)
	client = client.WithHeader(headerMinRev, formatRev(bob))
	expected := formatRev(bob) + ", " + formatRev(alice)
	expectEqual(t, "not found", client.ExpectError(400, "NotFound", getPostThread, "uri", uri).Header.Get(headerRepoRev), expected)
	expectEqual(t, "empty page", client.Get(getAuthorFeed, "actor", alice.Handle).Header.Get(headerRepoRev), expected)

	unknown := client.WithHeader(headerMinRev, string(querytest.FormatDID("unknown"))+"="+bob.Rev.String()).WithHeader(headerTimeout, "20")
	rev, hasRev := unknown.ExpectError(412, "NotYet", getProfile, "actor", alice.Handle).Value.(object)["rev"]
	expectEqual(t, "rev is null", hasRev && rev == nil, true)
}

func TestMinRevHeaderLimits(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 3, 0)
	var elements []string
	for index := range 26 {
		elements = append(elements, formatRev(network.CreateAccount("user"+strconv.Itoa(index))))
	}
	client = client.WithHeader(headerTimeout, "5000")
	accepted := client.WithHeader(headerMinRev, strings.Join(elements[:25], " , ")).Get(getProfile, "actor", "user0.test")
	expectEqual(t, "revisions", accepted.Header.Get(headerRepoRev), strings.Join(elements[:25], ", "))
	for _, header := range [][2]string{
		{headerMinRev, strings.Join(elements, ",")}, {headerMinRev, "user0.test=3jzfcijpj2z2a"}, {headerMinRev, elements[0] + "x"},
		{headerTimeout, "5001"}, {headerTimeout, "-1"}, {headerTimeout, "soon"},
	} {
		client.WithHeader(header[0], header[1]).ExpectError(400, "InvalidRequest", getProfile, "actor", "user0.test")
	}
}

func TestHigherRevisionOfFormerHostDoesNotSatisfyMinRev(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	newHostRev := network.NextTID()
	createPost(alice, "on the former host")
	client.Get(getProfile, "actor", alice.Handle)

	alice.Epoch, alice.SyncState, alice.Withheld = cid.SumCBOR([]byte("migration")), viewstate.AwaitingHost, true
	withheld := alice.Account
	alice.Partition.SetHooks(querytest.Hooks{BeforeBarrier: func() error {
		alice.Partition.Apply(withheld)
		return nil
	}})
	waiting := client.WithHeader(headerMinRev, string(alice.DID)+"="+newHostRev.String()).WithHeader(headerTimeout, "200")
	waiting.ExpectError(412, "NotYet", getAuthorFeed, "actor", alice.Handle)
	status := client.ExpectError(503, "ServiceUnavailable", getRepoStatus, "did", string(alice.DID))
	expectFields(t, status.JSON, map[string]string{"syncState": "awaitingHost", "rev": "", "lastRev": alice.Rev.String()})

	alice.Partition.SetHooks(querytest.Hooks{})
	alice.Rev, alice.SyncState, alice.Withheld = newHostRev, viewstate.Synchronized, false
	alice.Publish()
	expectEqual(t, "revision", waiting.WithHeader(headerTimeout, "5000").Get(getProfile, "actor", alice.Handle).Text("repoRev"), newHostRev.String())
}

func TestOnlyRevisionsOutsideTheKnownChainNeedTheDirectory(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	unseen := formatRev(alice)
	createPost(alice, "first")
	seen := formatRev(alice)
	client.Get(getProfile, "actor", alice.Handle)
	createPost(alice, "second")
	client.Synchronize()
	client.WithHeader(headerTimeout, "5000").WithHeader(headerMinRev, unseen).Get(getProfile, "actor", alice.Handle)

	alice.Partition.SetHooks(querytest.Hooks{BeforeBarrier: func() error { return errors.New("the directory is down") }})
	client = client.WithHeader(headerTimeout, "0")
	client.WithHeader(headerMinRev, seen).Get(getProfile, "actor", alice.Handle)
	client.WithHeader(headerMinRev, unseen).ExpectError(412, "NotYet", getProfile, "actor", alice.Handle)
}

func TestServiceTokens(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	sendToken := func(token string) int {
		return client.WithHeader("Authorization", "Bearer "+token).Send(getTimeline).Status
	}
	expired, err := servicetoken.Sign(servicetoken.Claims{Issuer: alice.DID, Audience: client.DID, Method: getTimeline, ExpiresAt: 1}, alice.Key)
	expectEqual(t, "error", err, nil)
	forger, stranger := *alice, *alice
	forger.Key, stranger.DID = bob.Key, querytest.FormatDID("stranger")
	profileToken := alice.SignToken(client.DID, getProfile)
	client.WithHeader("Authorization", "Bearer "+profileToken).Get(getProfile, "actor", alice.Handle)
	for description, token := range map[string]string{
		"other audience": alice.SignToken("did:web:other.test", getTimeline), "other service": alice.SignToken(client.DID+"#other", getTimeline),
		"cached for another method": profileToken, "expired": expired, "malformed": "a.b.c",
		"other key": forger.SignToken(client.DID, getTimeline), "unknown issuer": stranger.SignToken(client.DID, getTimeline),
	} {
		expectEqual(t, description, sendToken(token), http.StatusUnauthorized)
	}
	client.ExpectError(401, "AuthenticationRequired", getTimeline)
	expectEqual(t, "no method", sendToken(alice.SignToken(client.DID, "")), http.StatusOK)
	expectEqual(t, "no method, other audience", sendToken(alice.SignToken("did:web:other.test", "")), http.StatusUnauthorized)
	expectEqual(t, "service fragment", sendToken(alice.SignToken(client.DID+"#bsky_appview", getTimeline)), http.StatusOK)

	oldToken := alice.SignToken(client.DID, getTimeline)
	expectEqual(t, "first and repeated use", []int{sendToken(oldToken), sendToken(oldToken)}, []int{200, 200})
	alice.Key = signing.GenerateP256()
	alice.SigningKey = alice.Key.Public()
	rotated := alice.Account
	alice.Partition.SetHooks(querytest.Hooks{BeforeBarrier: func() error {
		alice.Partition.Apply(rotated)
		return nil
	}})
	expectEqual(t, "key that only a barrier reveals", sendToken(alice.SignToken(client.DID, getTimeline)), http.StatusOK)
	expectEqual(t, "superseded key", []int{sendToken(oldToken), sendToken(oldToken)}, []int{401, 401})
}

func TestListRecordsAndRepoStatus(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice := network.CreateAccount("alice")
	writes := []querytest.Write{alice.NewWrite(bsky.LikeCollection, nil), alice.NewWrite(bsky.PostCollection, nil), alice.NewWrite("com.example.note", nil)}
	alice.Commit(writes...)
	did := string(alice.DID)
	records := client.ListAll(listRecords, "records", 2, "did", did)
	expectEqual(t, "paths", querytest.CollectTexts(records, "path"), []string{writes[0].Path, writes[1].Path, writes[2].Path})
	expectEqual(t, "CID", records[2].Text("cid"), cid.SumCBOR(writes[2].Value).String())
	expectFields(t, client.Get(getRepoStatus, "did", did).JSON, map[string]string{
		"rev": alice.Rev.String(), "data": alice.Data.String(), "host": alice.Host, "active": "true", "syncState": "synchronized",
	})
	client.Get(listRecords, "did", did, "limit", "1000")
	client.ExpectError(400, "InvalidRequest", listRecords, "did", did, "limit", "1001")
	client.ExpectError(400, "RepoNotFound", getRepoStatus, "did", string(querytest.FormatDID("unknown")))

	alice.Active, alice.Status = false, "takendown"
	alice.Publish()
	client.ExpectError(400, "RepoTakendown", listRecords, "did", did)
	client.ExpectError(400, "AccountTakedown", getProfile, "actor", did)
}

func TestMinRevWaitsForTheHandleOfANewAccount(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	verified := alice.Account
	alice.Handle = ""
	alice.Publish()
	client.Synchronize()
	client = client.WithHeader(headerMinRev, formatRev(alice))
	client.WithHeader(headerTimeout, "10").ExpectError(400, "InvalidRequest", getProfile, "actor", verified.Handle)
	time.AfterFunc(50*time.Millisecond, func() { alice.Partition.Apply(verified) })
	client.WithHeader(headerTimeout, "5000").Get(getProfile, "actor", verified.Handle)
}

func TestLateReadsShareBarriersAndDoNotWaitForThem(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	var barrierCount atomic.Int64
	alice.Partition.SetHooks(querytest.Hooks{BeforeBarrier: func() error {
		barrierCount.Add(1)
		<-t.Context().Done()
		return t.Context().Err()
	}})
	client.Get(getProfile, "actor", string(alice.DID))
	alice.Partition.SetFeedPaused(true)
	createPost(alice, "post")
	read := func(timeoutMs string, expectedStatus int) {
		response, err := client.WithHeader("Mumble-Min-Rev", formatRev(alice)).WithHeader("Mumble-Min-Rev-Timeout-Ms", timeoutMs).
			TrySend(getProfile, querytest.NewParams("actor", string(alice.DID)))
		if err != nil || response.Status != expectedStatus {
			t.Errorf("status = %d, error = %v; expected %d", response.Status, err, expectedStatus)
		}
	}
	var readers sync.WaitGroup
	for range 20 {
		readers.Go(func() { read("1000", http.StatusPreconditionFailed) })
	}
	readers.Wait()
	if count := barrierCount.Load(); count < 1 || count > 3 {
		t.Errorf("%d barriers are in flight for 20 reads, expected 1 to 3", count)
	}
	alice.Partition.SetFeedPaused(false)
	read("5000", http.StatusOK)
}

func TestCachedTokenForAnotherGeneratorDoesNotAuthorizeThisView(t *testing.T) {
	t.Parallel()
	const getFeedSkeleton = "app.bsky.feed.getFeedSkeleton"
	network, client := startNode(t, 1, 0)
	client = client.WithHeader("Authorization", "Bearer "+network.CreateAccount("alice").SignToken("did:web:other.test", getFeedSkeleton))
	for _, method := range []string{getFeed, getFeed, getFeedSkeleton} {
		client.ExpectError(http.StatusUnauthorized, "BadJwtAudience", method, "feed", "following")
	}
}
