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
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/inspection"
	"mumble.social/mumble/internal/sync/repostate"
)

// crawlWaitTime is how long a relay that has started empty expects the hosts that it had to request a crawl again.
const crawlWaitTime = 10 * time.Minute

// requireReady keeps a relay with an old disk from reporting old heads.
func requireReady(handler sessionHandler) sessionHandler {
	return func(s *session, w http.ResponseWriter, request *http.Request) error {
		if err := s.checkCaughtUp(); err != nil {
			return xrpc.Unavailable("the relay is catching up: %v", err)
		}
		return handler(s, w, request)
	}
}

// requirePolicies keeps a relay with an old or empty disk from reporting or changing policies that the archive has replaced.
func requirePolicies(handler sessionHandler) sessionHandler {
	return func(s *session, w http.ResponseWriter, request *http.Request) error {
		if err := s.record.checkStarted(); err != nil {
			return xrpc.Unavailable("%v", err)
		}
		return handler(s, w, request)
	}
}

func newRepoNotFoundError(did ids.DID) error {
	return xrpc.NewError(http.StatusBadRequest, "RepoNotFound", "this relay has no repository for %s", did)
}

func (s *session) loadRequestedHead(request *http.Request) (ids.DID, repostate.Head, error) {
	did, err := ids.ParseDID(request.URL.Query().Get("did"))
	if err != nil {
		return "", repostate.Head{}, xrpc.InvalidRequest("did: %v", err)
	}
	unconfirmed := s.engine.GetUnconfirmed()
	head, err := s.storage.LoadHead(did)
	switch {
	case err != nil:
	case s.isUnconfirmed(unconfirmed, did, head):
		err = xrpc.Unavailable("this relay has not confirmed %s with its host yet", did)
	case !head.Exists():
		err = newRepoNotFoundError(did)
	}
	return did, head, err
}

// isUnconfirmed takes a set that was obtained before head was read.
func (s *session) isUnconfirmed(unconfirmed repostate.Unconfirmed, did ids.DID, head repostate.Head) bool {
	if head.Exists() {
		return unconfirmed.Contains(did, head.Host, true)
	}
	account, isKnown := s.identities.Lookup(did)
	isNew := s.node.Now().Sub(s.createdAt) < crawlWaitTime
	if !isKnown {
		return s.unknownAccounts.IsUnconfirmed(unconfirmed, s.identities.Resolver(), did) || isNew && !did.IsPLC() && len(s.engine.ListSources()) == 0
	}
	source, isCrawled := s.engine.GetSource(account.Host)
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

func (s *session) handleGetRepoStatus(w http.ResponseWriter, request *http.Request) error {
	did, head, err := s.loadRequestedHead(request)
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

func (s *session) handleGetLatestCommit(w http.ResponseWriter, request *http.Request) error {
	did, head, err := s.loadRequestedHead(request)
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

func (s *session) handleListRepos(w http.ResponseWriter, request *http.Request) error {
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
	if err := clientlimit.TakeTurn(request.Context(), scheduler.Read); err != nil {
		return err
	}
	page, unconfirmed := hostapi.RepoList{Repos: []hostapi.ListedRepo{}}, s.engine.GetUnconfirmed()
	err = s.storage.scanRows(bounds, func(key, value []byte) error {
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
		if isActive && s.isUnconfirmed(unconfirmed, did, head) {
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

func (s *session) redirectToHost(w http.ResponseWriter, request *http.Request) error {
	did, _, err := s.loadRequestedHead(request)
	if err != nil {
		return err
	}
	account, isKnown := s.identities.Lookup(did)
	if !isKnown || account.Host == "" {
		return newRepoNotFoundError(did)
	}
	target := url.URL{Path: request.URL.Path, RawQuery: request.URL.RawQuery}
	http.Redirect(w, request, account.Host+target.String(), http.StatusFound)
	return nil
}

// TraceRepo implements inspection.Subject.
func (s *session) TraceRepo(_ context.Context, did ids.DID) (inspection.RepoState, error) {
	head, err := s.storage.LoadHead(did)
	if err != nil {
		return inspection.RepoState{}, err
	}
	ingestion, err := s.engine.GetRepoStatus(did)
	if err != nil {
		return inspection.RepoState{}, err
	}
	state := inspection.RepoState{
		Found: head.Exists(), Rev: head.Rev, Active: head.Active(), Status: head.Status.String(), SyncState: head.State.String(),
		IdentityAgeMs: time.Since(s.engine.IdentityTime()).Milliseconds(),
	}
	state.Ingestion, err = json.Marshal(ingestion)
	return state, err
}

// RequestRepair implements inspection.Subject.
func (s *session) RequestRepair(ctx context.Context, did ids.DID) error {
	return s.engine.RequestRepair(ctx, did)
}
