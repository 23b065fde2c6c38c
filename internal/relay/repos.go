package relay

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/inspection"
	"mumble.social/mumble/internal/sync/repostate"

	"github.com/cockroachdb/pebble/v2"
)

// crawlWaitTime is how long a relay that has started empty expects the hosts that it had to request a crawl again.
const crawlWaitTime = 10 * time.Minute

// requireReady keeps a relay with an old disk from reporting old heads.
func (r *Relay) requireReady(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) error {
		if err := r.engine.Ready(); err != nil {
			return xrpc.Unavailable("the relay is catching up: %v", err)
		}
		return handler(w, request)
	}
}

// requirePolicies keeps a relay with an old or empty disk from reporting or changing policies that the archive has replaced.
func (r *Relay) requirePolicies(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) error {
		if err := r.record.checkStarted(); err != nil {
			return xrpc.Unavailable("%v", err)
		}
		return handler(w, request)
	}
}

func newRepoNotFoundError(did ids.DID) error {
	return xrpc.NewError(http.StatusBadRequest, "RepoNotFound", "this relay has no repository for %s", did)
}

func (r *Relay) loadRequestedHead(request *http.Request) (ids.DID, repostate.Head, error) {
	did, err := ids.ParseDID(request.URL.Query().Get("did"))
	if err != nil {
		return "", repostate.Head{}, xrpc.InvalidRequest("did: %v", err)
	}
	unconfirmed := r.engine.GetUnconfirmed()
	head, err := r.storage.LoadHead(did)
	switch {
	case err != nil:
	case r.isUnconfirmed(unconfirmed, did, head):
		err = xrpc.Unavailable("this relay has not confirmed %s with its host yet", did)
	case !head.Exists():
		err = newRepoNotFoundError(did)
	}
	return did, head, err
}

// isUnconfirmed takes a set that was obtained before head was read.
func (r *Relay) isUnconfirmed(unconfirmed repostate.Unconfirmed, did ids.DID, head repostate.Head) bool {
	if head.Exists() {
		return unconfirmed.Contains(did, head.Host, true)
	}
	account, isKnown := r.identities.Lookup(did)
	isNew := r.node.Now().Sub(r.storage.createdAt) < crawlWaitTime
	if !isKnown {
		return r.unknownAccounts.IsUnconfirmed(unconfirmed, r.identities.Resolver(), did) || isNew && !did.IsPLC() && len(r.engine.ListSources()) == 0
	}
	source, isCrawled := r.engine.GetSource(account.Host)
	isAwaited := isCrawled && !source.IsListed && !source.Banned && !source.Throttled || !isCrawled && isNew && account.Host != "" && !account.Tombstoned
	return isAwaited || unconfirmed.Contains(did, repostate.NewHostID(account.Host), false)
}

// describeStatus reports a head from a former host as desynchronized.
func describeStatus(head repostate.Head) (isActive bool, status string) {
	if head.State == repostate.AwaitingHost {
		return false, hostapi.StatusDesynchronized
	}
	return head.Active(), head.Status.String()
}

// describePublicStatus keeps the status that the stream has announced for an inactive account, which awaits its host until
// a reactivation. A recovering host gets describeStatus, because that status may not be its own.
func describePublicStatus(head repostate.Head) (isActive bool, status string) {
	if !head.Active() {
		return false, head.Status.String()
	}
	return describeStatus(head)
}

func (r *Relay) handleGetRepoStatus(w http.ResponseWriter, request *http.Request) error {
	did, head, err := r.loadRequestedHead(request)
	if err != nil {
		return err
	}
	output := hostapi.RepoStatus{DID: did}
	if output.Active, output.Status = describePublicStatus(head); output.Active {
		output.Rev = head.Rev
	}
	return xrpc.WriteJSON(w, output)
}

var inactiveErrorNames = map[string]string{"takendown": "RepoTakendown", "suspended": "RepoSuspended", "deactivated": "RepoDeactivated"}

func (r *Relay) handleGetLatestCommit(w http.ResponseWriter, request *http.Request) error {
	did, head, err := r.loadRequestedHead(request)
	if err != nil {
		return err
	}
	isActive, status := describePublicStatus(head)
	if name := inactiveErrorNames[status]; name != "" {
		return xrpc.NewError(http.StatusBadRequest, name, "the repository of %s is %s", did, status)
	}
	if status == hostapi.StatusDesynchronized {
		return xrpc.Unavailable("this relay has not verified the head of %s since its key or host changed", did)
	}
	if !isActive || !head.Commit.Defined() {
		return newRepoNotFoundError(did)
	}
	return xrpc.WriteJSON(w, hostapi.LatestCommit{CID: head.Commit, Rev: head.Rev})
}

func (r *Relay) handleListRepos(w http.ResponseWriter, request *http.Request) error {
	limit, err := xrpc.ParseLimit(request.URL.Query(), 500, 1000)
	if err != nil {
		return err
	}
	bounds := store.PrefixBounds([]byte(headPrefix))
	if cursor := request.URL.Query().Get("cursor"); cursor != "" {
		if _, err := ids.ParseDID(cursor); err != nil {
			return xrpc.InvalidRequest("cursor=%.100q is not from this method", cursor)
		}
		bounds.LowerBound = []byte(headPrefix + cursor + "\x00")
	}
	page, unconfirmed := hostapi.RepoList{Repos: []hostapi.ListedRepo{}}, r.engine.GetUnconfirmed()
	if err := r.storage.overlay.flush(pebble.NoSync); err != nil {
		return err
	}
	err = store.Scan(r.storage.db, bounds, func(key, value []byte) error {
		head, _, err := repostate.DecodeHead(value)
		if err != nil || !head.Commit.Defined() {
			return err
		}
		if len(page.Repos) == limit {
			page.Cursor = string(page.Repos[limit-1].DID)
			return store.ErrStopScan
		}
		isActive, status := describePublicStatus(head)
		did := ids.DID(key[len(headPrefix):])
		if isActive && r.isUnconfirmed(unconfirmed, did, head) {
			status = hostapi.StatusDesynchronized
		}
		page.Repos = append(page.Repos, hostapi.ListedRepo{
			DID: did, Head: head.Commit, Rev: head.Rev, Active: &isActive, Status: status,
		})
		return nil
	})
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, page)
}

func (r *Relay) redirectToHost(w http.ResponseWriter, request *http.Request) error {
	did, _, err := r.loadRequestedHead(request)
	if err != nil {
		return err
	}
	account, isKnown := r.identities.Lookup(did)
	if !isKnown || account.Host == "" {
		return newRepoNotFoundError(did)
	}
	target := url.URL{Path: request.URL.Path, RawQuery: request.URL.RawQuery}
	http.Redirect(w, request, account.Host+target.String(), http.StatusFound)
	return nil
}

// TraceRepo implements inspection.Subject.
func (r *Relay) TraceRepo(_ context.Context, did ids.DID) (inspection.RepoState, error) {
	head, err := r.storage.LoadHead(did)
	if err != nil {
		return inspection.RepoState{}, err
	}
	ingestion, err := r.engine.GetRepoStatus(did)
	if err != nil {
		return inspection.RepoState{}, err
	}
	state := inspection.RepoState{
		Found: head.Exists(), Rev: head.Rev, Active: head.Active(), Status: head.Status.String(), SyncState: head.State.String(),
		IdentityAgeMs: time.Since(r.engine.IdentityTime()).Milliseconds(),
	}
	state.Ingestion, err = json.Marshal(ingestion)
	return state, err
}

// RequestRepair implements inspection.Subject.
func (r *Relay) RequestRepair(ctx context.Context, did ids.DID) error {
	return r.engine.RequestRepair(ctx, did)
}
