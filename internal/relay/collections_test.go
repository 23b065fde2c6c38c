package relay_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/reposync/selection"
	"mumble.social/mumble/internal/sync/stream"
)

const itemCollection = "com.example.item"

// writeItem calls putRecord or deleteRecord, and waits until the relay has the commit.
func (n *network) writeItem(account *hosttest.Account, method, collection string) ids.TID {
	n.t.Helper()
	result, err := account.Write(n.t.Context(), method, map[string]any{"collection": collection, "rkey": "a", "record": map[string]any{"$type": collection}})
	if err != nil {
		n.t.Fatal(err)
	}
	n.waitForHead(account.DID, result.Commit.Rev)
	return result.Commit.Rev
}

// listHolders continues a listing until its end or an error, and returns the cursor at which it stopped.
func listHolders(t *testing.T, api hostapi.Client, cursor string, limit int) (dids []ids.DID, _ string, err error) {
	for {
		page, err := api.ListReposByCollection(t.Context(), itemCollection, cursor, limit)
		if err != nil {
			return dids, cursor, err
		} else if len(page.Repos) > limit {
			t.Fatalf("a page has %d accounts, expected at most %d", len(page.Repos), limit)
		}
		for _, repo := range page.Repos {
			dids = append(dids, repo.DID)
		}
		if cursor = page.Cursor; cursor == "" {
			return dids, "", nil
		}
	}
}

func TestListReposByCollectionCoversEveryKindOfHost(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 0)
	var isDown atomic.Bool
	standard, standardURL := hosttest.StartBehindProxy(t, n.directory.URL, func(r *http.Request) int {
		if isDown.Load() {
			return http.StatusBadGateway
		}
		return hosttest.RefuseExtensions(r)
	})
	if err := n.requestCrawl(netclient.Hostname(standardURL)); err != nil {
		t.Fatal(err)
	}
	var holders []ids.DID
	for hostIndex, host := range []*hosttest.Host{n.host, standard} {
		for index, collection := range []string{itemCollection, itemCollection, itemCollection, itemCollection, itemCollection + ".draft", "com.example.ite"} {
			account := host.CreateAccount(fmt.Sprintf("user%d%d", hostIndex, index))
			switch n.writeItem(account, "putRecord", collection); index {
			case 0, 1:
				holders = append(holders, account.DID)
			case 2:
				n.writeItem(account, "deleteRecord", collection)
			case 3:
				if err := account.Client.Procedure(t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	expectHolders := func(description string, actual []ids.DID, err error, expected []ids.DID) {
		t.Helper()
		if slices.Sort(actual); err != nil || !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
			t.Errorf("%s = %v, error = %v, expected %v", description, actual, err, expected)
		}
	}
	for _, limit := range []int{1, 3, 2000} {
		dids, _, err := listHolders(t, n.host.API, "", limit)
		expectHolders(fmt.Sprint("the host's listing with limit ", limit), dids, err, holders[:2])
		dids, _, err = listHolders(t, n.getAPI(), "", limit)
		expectHolders(fmt.Sprint("the relay's listing with limit ", limit), dids, err, holders)
	}

	isDown.Store(true)
	dids, cursor, err := listHolders(t, n.getAPI(), "", 1)
	if expectHolders("the listing of the other host", dids, nil, holders[:2]); !xrpc.HasErrorName(err, xrpc.Unavailable("").Name) {
		t.Errorf("a listing without one host ends with %v, expected 503", err)
	}
	isDown.Store(false)
	dids, _, err = listHolders(t, n.getAPI(), cursor, 1)
	expectHolders("the rest of that listing", dids, err, holders[2:])

	for _, api := range []hostapi.Client{n.host.API, n.getAPI()} {
		for _, arguments := range [][2]string{{"item", ""}, {itemCollection, "?"}} {
			if _, err := api.ListReposByCollection(t.Context(), arguments[0], arguments[1], 1); !xrpc.HasErrorName(err, "InvalidRequest") {
				t.Errorf("collection and cursor %q: error = %v, expected InvalidRequest", arguments, err)
			}
		}
	}
}

func TestFilteredStreamHasTheSelectedAndTheNamedAccounts(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 0)
	author, named, other := n.host.CreateAccount("author"), n.host.CreateAccount("named"), n.host.CreateAccount("other")
	write := func(account *hosttest.Account) ids.TID {
		rev := n.post(account)
		n.waitForHead(account.DID, rev)
		return rev
	}
	write(author)
	expected := []ids.TID{n.writeItem(author, "putRecord", itemCollection), write(named), write(author)}
	n.writeItem(other, "putRecord", itemCollection+".draft")
	lastRev := write(other)
	summaries := readUntil(t, n.relay.URL, 0, lastRev)

	filter := selection.New([]string{itemCollection})
	for index := range 10_000 { // The named account is in the third message.
		filter.AddAccount(ids.DID(fmt.Sprintf("did:web:%d.test", index)))
	}
	filter.AddAccount(named.DID)
	ctx, cancel := context.WithTimeout(t.Context(), daemontest.Timeout)
	defer cancel()
	var revs []ids.TID
	err := stream.Subscribe(ctx, netclient.NewUnguarded(), stream.Request{URL: n.relay.URL, Cursor: new(int64), Filter: filter}, func(frames [][]byte) error {
		for _, frame := range frames {
			summary, err := firehose.Peek(frame)
			if err != nil || summary.DID == other.DID {
				return fmt.Errorf("received %+v, error = %v, expected no event of an unselected account", summary, err)
			} else if summary.Type == firehose.TypeCommit && summary.OpCount > 0 {
				revs = append(revs, summary.Rev)
			}
			if summary.Seq >= summaries[len(summaries)-1].Seq { // A #progress frame has it.
				return errReachedRevision
			}
		}
		return nil
	})
	if !errors.Is(err, errReachedRevision) || !slices.Equal(revs, expected) {
		t.Errorf("revisions = %v, error = %v, expected %v and the last sequence number", revs, err, expected)
	}
}
