package view

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/inspection"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/indexer/indexertest"
)

func (v *testView) newAdminClient() xrpc.Client {
	client := v.Client()
	var err error
	if client.Token, err = daemon.ReadSecretFile(filepath.Join(v.Node.DataDir, daemon.AdminTokenFileName)); err != nil {
		v.t.Fatal(err)
	}
	return client
}

// waitForResponse waits until the body or the error of a query contains expected.
func (v *testView) waitForResponse(nsid string, params url.Values, expected string) {
	v.t.Helper()
	daemontest.WaitUntil(v.t, nsid+" has the expected response", func() error {
		var body json.RawMessage
		if err := v.Client().Query(v.t.Context(), nsid, params, &body); !strings.Contains(fmt.Sprint(string(body), err), expected) {
			return fmt.Errorf("body = %s, error = %v; expected %s", body, err, expected)
		}
		return nil
	})
}

func TestTakedownsHideAndAreReported(t *testing.T) {
	t.Parallel()
	v := startPartitionedView(t, indexertest.StartNetwork(t), 3, nil)
	accounts, admin := createAccountInEachPartition(v.Host, v.Host), v.newAdminClient()
	uri := bsky.FormatURI(accounts[0].DID, bsky.PostCollection+"/3kaaaaaaaaaa2")
	subjects := []map[string]string{{"$type": "com.atproto.repo.strongRef", "uri": uri}, {"$type": hostapi.RepoSubjectType, "did": string(accounts[1].DID)}}
	updateSubject := func(client xrpc.Client, subject map[string]string, isApplied bool) error {
		return client.Procedure(t.Context(), "com.atproto.admin.updateSubjectStatus", map[string]any{"subject": subject, "takedown": hostapi.StatusFlag{Applied: isApplied}}, nil)
	}
	waitForResponses := func(nsid, parameter string, expected ...string) {
		t.Helper()
		for index, account := range accounts {
			v.waitForResponse(nsid, url.Values{parameter: {string(account.DID)}}, expected[index])
		}
	}
	for _, account := range accounts {
		v.putRecord(account, bsky.PostCollection, "3kaaaaaaaaaa2", map[string]any{"text": "offending", "createdAt": "2026-01-01T00:00:00Z"})
	}
	waitForResponses("app.bsky.feed.getAuthorFeed", "actor", "offending", "offending")
	if err := errors.Join(updateSubject(admin, subjects[0], true), updateSubject(admin, subjects[1], true)); err != nil {
		t.Fatal(err)
	}
	waitForResponses("app.bsky.feed.getAuthorFeed", "actor", `"feed":[]`, "AccountTakedown")
	waitForResponses("social.mumble.view.listRecords", "did", `"takendown":true`, "RepoTakendown")
	v.putRecord(accounts[0], bsky.PostCollection, "3kaaaaaaaaaa3", map[string]any{"text": "kept", "createdAt": "2026-01-01T00:00:00Z"})
	for collection, expected := range map[string]string{
		bsky.PostCollection: `"records":[{"path":"app.bsky.feed.post/3kaaaaaaaaaa2"`, bsky.LikeCollection: `"records":[]`, "com.example.item": `"records":[]`, "like": "InvalidRequest",
	} {
		v.waitForResponse("social.mumble.view.listTakedownPaths", url.Values{"did": {string(accounts[0].DID)}, "collection": {collection}}, expected)
	}
	params := url.Values{"did": {string(accounts[0].DID)}, "collection": {bsky.PostCollection}, "limit": {"1"}}
	v.waitForResponse("social.mumble.view.listTakedownPaths", params, `"cursor":"app.bsky.feed.post/3kaaaaaaaaaa2"`)
	params.Set("cursor", "app.bsky.feed.post/3kaaaaaaaaaa2")
	v.waitForResponse("social.mumble.view.listTakedownPaths", params, `"records":[]`)
	v.waitForResponse("app.bsky.feed.getPosts", url.Values{"uris": {uri}}, `"posts":[]`)

	var first, second TakedownList
	err := admin.Query(t.Context(), MethodListTakedowns, url.Values{"limit": {"1"}}, &first)
	err = errors.Join(err, admin.Query(t.Context(), MethodListTakedowns, url.Values{"cursor": {first.Cursor}}, &second))
	if listed := slices.Sorted(slices.Values(append(first.Subjects, second.Subjects...))); err != nil || second.Cursor != "" || !slices.Equal(listed, []string{uri, string(accounts[1].DID)}) {
		t.Errorf("pages = %+v and %+v, error = %v; expected both subjects", first, second, err)
	}
	for expected, err := range map[string]error{
		"AuthenticationRequired": updateSubject(v.Client(), subjects[0], false),
		"RepoNotFound":           updateSubject(admin, map[string]string{"$type": hostapi.RepoSubjectType, "did": "did:web:unknown.test"}, true),
		"InvalidRequest":         updateSubject(admin, map[string]string{"$type": "com.atproto.admin.defs#repoBlobRef"}, true),
	} {
		if !xrpc.HasErrorName(err, expected) {
			t.Errorf("error = %v, expected %s", err, expected)
		}
	}
	if err := errors.Join(updateSubject(admin, subjects[0], false), updateSubject(admin, subjects[1], false)); err != nil {
		t.Fatal(err)
	}
	waitForResponses("app.bsky.feed.getAuthorFeed", "actor", "offending", "offending")
}

func TestBanOfAHostReachesEveryPartitionAndLosesNothing(t *testing.T) {
	t.Parallel()
	v := startPartitionedView(t, indexertest.StartNetwork(t), 1, nil)
	accounts := createAccountInEachPartition(v.Host, v.Host)
	updateHost := func(hostname string, isBanned bool) error {
		return v.newAdminClient().Procedure(t.Context(), MethodUpdateHost, hostpolicy.Update{Hostname: hostname, Banned: &isBanned}, nil)
	}
	if err := updateHost("", true); !xrpc.HasErrorName(err, "InvalidRequest") {
		t.Errorf("error = %v for an empty hostname, expected InvalidRequest", err)
	}
	if err := updateHost(v.Host.URL, true); err != nil {
		t.Fatal(err)
	}
	for _, account := range accounts {
		if _, err := account.Post(t.Context(), "during the ban"); err != nil {
			t.Fatal(err)
		}
		v.waitForResponse(inspection.MethodTraceRepo, url.Values{"did": {string(account.DID)}}, "host_banned")
	}
	if err := updateHost(v.Host.URL, false); err != nil {
		t.Fatal(err)
	}
	for _, account := range accounts {
		v.waitForResponse("app.bsky.feed.getAuthorFeed", url.Values{"actor": {string(account.DID)}}, "during the ban")
	}
}

func TestReversedHostPolicyMakesUnfetchedAccountsUnknownAgain(t *testing.T) {
	for name, startView := range map[string]func(*testing.T) *testView{
		"standalone": func(t *testing.T) *testView { return startTestView(t) },
		"partitioned": func(t *testing.T) *testView {
			t.Parallel()
			return startPartitionedView(t, indexertest.StartNetwork(t), 1, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			v := startView(t)
			v.CreateAccounts(1)
			account := v.Accounts[0]
			waitForProfile := func(expected string) {
				t.Helper()
				for _, actor := range []string{string(account.DID), account.Handle} {
					v.waitForResponse("app.bsky.actor.getProfile", url.Values{"actor": {actor}}, expected)
				}
			}
			waitForProfile(`"did":`)
			requireSuccess(t, errors.Join(v.Host.Stop(), v.Stop()))
			for _, member := range v.indexers {
				requireSuccess(t, member.Stop())
				member.Config.DataDir = t.TempDir()
				member.Start()
			}
			v.startNode()
			waitForProfile("ServiceUnavailable")
			for _, update := range []hostpolicy.Update{{Gone: new(true)}, {Gone: new(false)}, {Banned: new(true)}, {Banned: new(false)}} {
				update.Hostname = v.Host.URL
				requireSuccess(t, v.newAdminClient().Procedure(t.Context(), MethodUpdateHost, update, nil))
				if *cmp.Or(update.Gone, update.Banned) {
					waitForProfile("Profile not found")
				} else {
					waitForProfile("ServiceUnavailable")
				}
			}
		})
	}
}
