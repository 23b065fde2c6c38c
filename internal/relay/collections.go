package relay

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync"
)

// A relay has no records, so it answers listReposByCollection from its hosts, in the order of their URLs. A host that fails
// is asked again after all others. See journal/decisions/views-of-selected-collections.md.
const (
	// A page ends after collectionPageTime, to which one request to a host can add collectionHostTimeout. Clients wait 30 s.
	collectionPageTime    = 15 * time.Second
	collectionHostTimeout = 10 * time.Second
	// The hosts that are asked at once double up to maxListedHosts while they have few accounts.
	maxListedHosts = 32
	// A host without the method is asked about probedPageLength accounts for a page, maxConcurrentProbes at a time.
	probedPageLength    = 100
	maxConcurrentProbes = 8
	// maxCollectionListings bounds the pages in progress. One client can have half of what the others leave.
	maxCollectionListings = 16
	// offlineHostAge is how long a host must have been disconnected before the listing ends without it.
	offlineHostAge   = 10 * time.Minute
	maxDeferredHosts = 32
	// A host whose pages have taken collectionHostTime in one request continues after the others.
	collectionHostTime = collectionPageTime / 3
	// An honest host has at most one page for each account, and the relay may not know all of its inactive ones. A listing
	// ends a host's part after basePageCount pages, and pagesPerAccount for each account that the relay has.
	basePageCount, pagesPerAccount = 1000, 2
	// searchLifetime is how long an unfinished search is kept. indigo's tap repeats a failed request after a minute.
	searchLifetime = 3 * time.Minute
)

var errUnconfirmedHost = errors.New("the relay has not confirmed the accounts of the host")

// hostPosition is a host and its own cursor.
type hostPosition struct {
	URL    string `json:"h,omitempty"`
	Cursor string `json:"c,omitempty"`
	// IsProbed means that Cursor is one of listRepos.
	IsProbed  bool  `json:"p,omitempty"`
	PageCount int64 `json:"k,omitempty"` // Of the pages before Cursor.
}

// collectionCursor is what remains of a listing: Next, the hosts whose URLs follow that, and then Deferred.
type collectionCursor struct {
	Next hostPosition `json:"n"`
	// HasPassedAll means that only Deferred remains.
	HasPassedAll bool           `json:"e,omitempty"`
	Deferred     []hostPosition `json:"d,omitempty"`
}

// collectionLister serves hostapi.MethodListReposByCollection.
type collectionLister struct {
	client   *http.Client
	listings *scheduler.Budget
	// network, if set, is that of client, and has the hosts' rate limits.
	network *netclient.Client

	mutex sync.Mutex
	// searches has the pages that found no account in collectionPageTime, so it gains at most maxCollectionListings in that time.
	searches map[pageRequest]unfinishedSearch
}

// pageRequest identifies the repetitions of a request.
type pageRequest struct{ client, collection, cursor string }

// unfinishedSearch is where the next repetition of a request continues.
type unfinishedSearch struct {
	cursor    string
	expiresAt time.Time
}

func newCollectionLister(client *http.Client) *collectionLister {
	return &collectionLister{client: client, listings: scheduler.NewBudget(maxCollectionListings), searches: make(map[pageRequest]unfinishedSearch)}
}

// collectionPage is one page in progress.
type collectionPage struct {
	*collectionLister
	collection string
	limit      int
	sources    map[string]reposync.SourceStatus
	loadHead   func(ids.DID) (repostate.Head, error)
	// isUnconfirmed, if set, reports that the relay cannot say yet whether an account is active on hostURL.
	isUnconfirmed func(did ids.DID, head repostate.Head, hostURL string) bool
	// awaitedHosts are among sources, but are not crawled yet. Each counts as failed, without a request.
	awaitedHosts map[string]bool

	// pending has the hosts that remain. Its last deferredCount have failed in this listing.
	pending       []hostPosition
	deferredCount int
	repos         []hostapi.CollectionRepo
}

func (l *collectionLister) serveListing(s *session, w http.ResponseWriter, r *http.Request) error {
	collection, limit, err := hostapi.ParseCollectionListing(r.URL.Query())
	if err != nil {
		return err
	}
	page := &collectionPage{collectionLister: l, collection: collection, limit: limit, loadHead: s.sink.LoadHead, repos: []hostapi.CollectionRepo{}}
	unconfirmed, sources := s.engine.GetUnconfirmed(), slices.Clone(s.sourceLister.listSources(s.engine.ListSources))
	page.isUnconfirmed = func(did ids.DID, head repostate.Head, hostURL string) bool {
		account, isKnown := s.identities.Lookup(did)
		return (!isKnown || account.Host == hostURL) && s.isUnconfirmed(unconfirmed, did, head)
	}
	page.awaitedHosts = s.findAwaitedHosts(sources)
	for hostURL := range page.awaitedHosts {
		sources = append(sources, reposync.SourceStatus{URL: hostURL})
	}
	slices.SortFunc(sources, func(a, b reposync.SourceStatus) int { return cmp.Compare(a.URL, b.URL) })
	if err := page.fill(r.Context(), pageRequest{ratelimit.GetClientKey(r), collection, r.URL.Query().Get("cursor")}, sources); err != nil {
		return err
	}
	return xrpc.WriteJSON(w, hostapi.CollectionRepos{Repos: page.repos, Cursor: page.formatCursor()})
}

// findAwaitedHosts returns the hosts in the directory that a relay which has started empty expects to request a crawl.
func (s *session) findAwaitedHosts(sources []reposync.SourceStatus) map[string]bool {
	if s.node.Now().Sub(s.createdAt) >= crawlWaitTime {
		return nil
	}
	awaited := make(map[string]bool)
	for hostURL, accountCount := range s.identities.CountAccountsByHost() {
		if hostURL != "" && accountCount > 0 {
			awaited[hostURL] = true
		}
	}
	for _, source := range sources {
		delete(awaited, source.URL)
	}
	return awaited
}

// fill fails instead of leaving a page empty before the end of the listing, because indigo's tap takes such a page for the end.
func (p *collectionPage) fill(ctx context.Context, request pageRequest, sources []reposync.SourceStatus) error {
	if err := p.resume(p.findCursor(request), sources); err != nil {
		return err
	}
	if !p.listings.TryAcquire(request.client, 1) {
		return xrpc.Unavailable("this client has its share of the relay's %d listings of collections", maxCollectionListings)
	}
	defer p.listings.Release(request.client, 1)
	if err := p.collectRepos(ctx); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.repos) > 0 || len(p.pending) == 0 {
		delete(p.searches, request)
		return nil
	}
	p.searches[request] = unfinishedSearch{p.formatCursor(), time.Now().Add(searchLifetime)}
	return xrpc.Unavailable("no account was found in %s; repeat the request with the same cursor to continue the search", collectionPageTime)
}

// findCursor returns the cursor at which the search for request continues.
func (l *collectionLister) findCursor(request pageRequest) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.searches, func(_ pageRequest, search unfinishedSearch) bool { return time.Now().After(search.expiresAt) })
	return cmp.Or(l.searches[request].cursor, request.cursor)
}

// resume takes sources in the order of their URLs. It keeps only those, so a cursor cannot name another server.
func (p *collectionPage) resume(cursorText string, sources []reposync.SourceStatus) error {
	var cursor collectionCursor
	if encoded, err := base64.RawURLEncoding.DecodeString(cursorText); cursorText != "" && (err != nil || json.Unmarshal(encoded, &cursor) != nil || len(cursor.Deferred) > maxDeferredHosts) {
		return xrpc.InvalidRequest("cursor=%.100q is not from this method", cursorText)
	}
	p.sources = make(map[string]reposync.SourceStatus)
	for _, source := range sources {
		if source.Banned {
			continue
		}
		if p.sources[source.URL] = source; !cursor.HasPassedAll && source.URL == cursor.Next.URL {
			p.pending = append(p.pending, cursor.Next)
		} else if !cursor.HasPassedAll && source.URL > cursor.Next.URL {
			p.pending = append(p.pending, hostPosition{URL: source.URL})
		}
	}
	for _, position := range cursor.Deferred {
		if _, isSource := p.sources[position.URL]; isSource {
			p.pending, p.deferredCount = append(p.pending, position), p.deferredCount+1
		}
	}
	return nil
}

func (p *collectionPage) formatCursor() string {
	if len(p.pending) == 0 {
		return ""
	}
	cursor := collectionCursor{HasPassedAll: len(p.pending) == p.deferredCount, Deferred: p.pending[len(p.pending)-p.deferredCount:]}
	if !cursor.HasPassedAll {
		cursor.Next = p.pending[0]
	}
	encoded, _ := json.Marshal(cursor) // Strings always have a JSON form.
	return base64.RawURLEncoding.EncodeToString(encoded)
}

// hostPage is the answer of one host.
type hostPage struct {
	hostapi.CollectionRepos
	isProbed bool
	err      error
}

// collectRepos continues until the page is full, or for collectionPageTime.
func (p *collectionPage) collectRepos(ctx context.Context) error {
	hostStartTime := time.Now()
	for width, deadline := 1, time.Now().Add(collectionPageTime); len(p.pending) > 0 && len(p.repos) < p.limit && time.Now().Before(deadline); width = min(2*width, maxListedHosts) {
		answers := make([]hostPage, max(1, min(width, len(p.pending)-p.deferredCount)))
		var requests sync.WaitGroup
		for index := range answers {
			requests.Go(func() { answers[index] = p.fetchHostPage(ctx, p.pending[index], p.limit-len(p.repos)) })
		}
		requests.Wait()
		for _, answer := range answers {
			if len(p.repos)+len(answer.Repos) > p.limit {
				return nil
			}
			var active []hostapi.CollectionRepo
			if answer.err == nil {
				var isComplete bool
				var err error
				if active, isComplete, err = p.selectActive(answer.Repos); err != nil {
					return err
				} else if !isComplete {
					answer.err = errUnconfirmedHost
				}
			}
			if answer.err != nil && !p.skipHost() {
				if len(p.repos) > 0 {
					return nil
				}
				return xrpc.Unavailable("the host %s does not answer, or this relay has not fetched its accounts yet, so the listing is incomplete; repeat the request with the same cursor", p.pending[0].URL)
			} else if answer.err != nil {
				continue
			}
			if !p.addAnswer(answer, active) {
				hostStartTime = time.Now()
				continue
			}
			if time.Since(hostStartTime) >= collectionHostTime {
				hostStartTime = time.Now()
				p.deferFirstHost()
			}
			width = 1 // The other answers must wait for the rest of this host.
			break
		}
	}
	return ctx.Err()
}

// skipHost drops or defers the first pending host, which has failed. It returns false if the listing must wait for it.
func (p *collectionPage) skipHost() bool {
	switch failed := p.pending[0]; {
	case p.sources[failed.URL].OfflineTime > offlineHostAge:
		p.removeFirstHost()
	case len(p.pending) == p.deferredCount || p.deferredCount == maxDeferredHosts:
		return false
	default:
		p.deferFirstHost()
	}
	return true
}

// deferFirstHost moves the first pending host to the end, unless the cursor has no room for it.
func (p *collectionPage) deferFirstHost() {
	if deferredCount := min(p.deferredCount+1, len(p.pending)); deferredCount <= maxDeferredHosts {
		p.pending, p.deferredCount = append(p.pending[1:], p.pending[0]), deferredCount
	}
}

func (p *collectionPage) removeFirstHost() {
	p.pending = p.pending[1:]
	p.deferredCount = min(p.deferredCount, len(p.pending))
}

// selectActive returns those of repos that the relay has as active on the first pending host. Unless it isComplete, others may be.
func (p *collectionPage) selectActive(repos []hostapi.CollectionRepo) (active []hostapi.CollectionRepo, isComplete bool, err error) {
	hostURL := p.pending[0].URL
	for _, repo := range repos {
		head, err := p.loadHead(repo.DID)
		if err != nil || p.isUnconfirmed != nil && p.isUnconfirmed(repo.DID, head, hostURL) {
			return nil, false, err
		}
		if head.Exists() && head.Active() && head.Host == repostate.NewHostID(hostURL) {
			active = append(active, repo)
		}
	}
	return active, true, nil
}

// addAnswer advances the first pending host, and reports whether that has more pages.
func (p *collectionPage) addAnswer(answer hostPage, active []hostapi.CollectionRepo) (hasMore bool) {
	position := &p.pending[0]
	p.repos = append(p.repos, active...)
	position.Cursor, position.IsProbed, position.PageCount = answer.Cursor, answer.isProbed, position.PageCount+1
	// The relay's count of accounts bounds the host's only if it has admitted all of a complete listing.
	source := p.sources[position.URL]
	isEndless := source.IsListed && !source.Throttled && position.PageCount > basePageCount+pagesPerAccount*source.AccountCount
	if answer.Cursor == "" || isEndless {
		p.removeFirstHost()
		return false
	}
	return true
}

// fetchHostPage returns at most limit valid DIDs, and a cursor only if it advances.
func (p *collectionPage) fetchHostPage(ctx context.Context, position hostPosition, limit int) (answer hostPage) {
	if p.awaitedHosts[position.URL] {
		return hostPage{err: errUnconfirmedHost}
	}
	ctx, cancel := context.WithTimeout(ctx, collectionHostTimeout)
	defer cancel()
	if answer.err = p.checkQuota(position.URL); answer.err != nil {
		return answer
	}
	host := hostapi.NewClient(p.client, position.URL)
	if !position.IsProbed {
		answer.CollectionRepos, answer.err = host.ListReposByCollection(ctx, p.collection, position.Cursor, limit)
	}
	if answer.isProbed = position.IsProbed || position.Cursor == "" && hostapi.IsUnsupported(answer.err); answer.isProbed {
		answer.CollectionRepos, answer.err = p.probeHost(ctx, host, position.Cursor, min(limit, probedPageLength))
	}
	const maxHostCursorBytes = 128
	if len(answer.Repos) > limit || len(answer.Cursor) > maxHostCursorBytes {
		answer = hostPage{err: xrpc.Unavailable("the page or its cursor is too long")}
	}
	if answer.Cursor == position.Cursor {
		answer.Cursor = ""
	}
	answer.Repos = slices.DeleteFunc(answer.Repos, func(repo hostapi.CollectionRepo) bool {
		_, err := ids.ParseDID(string(repo.DID))
		return err != nil || answer.err != nil
	})
	return answer
}

// checkQuota fails while the rest of a host's rate limit is reserved for takedowns and repairs. Anyone can request a listing.
func (l *collectionLister) checkQuota(hostURL string) error {
	if l.network == nil {
		return nil
	}
	if resumeAt := l.network.GetResumeTime(hostURL, netclient.QuotaGeneral, netclient.BackgroundReservedPercent); time.Now().Before(resumeAt) {
		return xrpc.Unavailable("the rate limit of host=%s allows no listing for %s", hostURL, time.Until(resumeAt).Round(time.Second))
	}
	return nil
}

// probeHost builds a page from one of listRepos.
func (p *collectionPage) probeHost(ctx context.Context, host hostapi.Client, cursor string, limit int) (page hostapi.CollectionRepos, err error) {
	listed, err := host.ListRepos(ctx, cursor, limit)
	if err != nil || len(listed.Repos) == 0 {
		return page, err
	} else if len(listed.Repos) > limit {
		return page, xrpc.Unavailable("listRepos returned more than %d accounts", limit)
	}
	isHolder := make([]bool, len(listed.Repos))
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(maxConcurrentProbes)
	for index, repo := range listed.Repos {
		if repo.ToHead().Active {
			probes.Go(func() (err error) {
				if err = p.checkQuota(host.XRPC.BaseURL); err == nil {
					isHolder[index], err = host.MayHaveCollections(ctx, repo.DID, []string{p.collection})
				}
				return err
			})
		}
	}
	err = probes.Wait()
	for index, repo := range listed.Repos {
		if isHolder[index] {
			page.Repos = append(page.Repos, hostapi.CollectionRepo{DID: repo.DID})
		}
	}
	page.Cursor = listed.Cursor
	return page, err
}
