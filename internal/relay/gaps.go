package relay

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/reposync"
)

const (
	// gapPrefix is followed by the DID of an account that needs an export.
	gapPrefix = "g"
	// exportTimeout bounds the requests for one batch of gaps. A host gets one request at a time.
	exportTimeout       = time.Hour
	minExportRetryDelay = 100 * time.Millisecond
	maxExportRetryDelay = 5 * time.Second
)

// gap is a change of an account that the relay may have learned of without the host's stream. It needs the account's seal.
type gap struct {
	head reposync.Head
	// needsExport says that the host's commits in the relay's stream do not lead to head.
	needsExport bool
}

// gapQueue holds the gaps until the relay has stored what a restored host needs to pass them. It is safe for concurrent use.
type gapQueue struct {
	db *pebble.DB
	// createdAt is when the relay started with an empty store, or zero. Earlier heads are not gaps in its stream.
	createdAt time.Time
	wake      chan struct{}

	mutex sync.Mutex
	gaps  map[ids.DID]gap
	// due holds the gaps of the accounts that await no host. Each key is in newHosts or has one goroutine, which removes it.
	due      map[reposync.HostID]map[ids.DID]struct{}
	newHosts []reposync.HostID
}

func (s *storage) loadGapQueue(createdAt time.Time) error {
	s.gaps = &gapQueue{
		db: s.db, createdAt: createdAt, wake: make(chan struct{}, 1),
		gaps: make(map[ids.DID]gap), due: make(map[reposync.HostID]map[ids.DID]struct{}),
	}
	return store.Scan(s.db, store.PrefixBounds([]byte(gapPrefix)), func(key, _ []byte) error {
		did := ids.DID(key[len(gapPrefix):])
		head, err := s.LoadHead(did)
		s.gaps.setGap(did, gap{head: head, needsExport: true})
		return err
	})
}

// breaksChain reports whether the current host's commits in the stream no longer lead to the account's head after change.
func (q *gapQueue) breaksChain(change *reposync.Change) bool {
	previous, head := &change.Previous, &change.Head
	if !previous.Exists() {
		return change.Identity != nil && change.Identity.Rotated && (head.Rev == 0 || head.Rev.Time().After(q.createdAt))
	}
	return previous.Host != head.Host || change.SkipsCommits && previous.Data != head.Data
}

// observeChanges queues the gaps of changes, and adds those that need an export to update.
func (q *gapQueue) observeChanges(changes []reposync.Change, update *pebble.Batch) (err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := 0; index < len(changes) && err == nil; index++ {
		change := &changes[index]
		previous, head, breaksChain := &change.Previous, &change.Head, q.breaksChain(change)
		hasArrived := previous.State == reposync.AwaitingHost && head.State != reposync.AwaitingHost
		if breaksChain || hasArrived || previous.Exists() && previous.Status != head.Status {
			q.setGap(change.DID, gap{head: *head, needsExport: breaksChain || q.gaps[change.DID].needsExport})
		}
		if breaksChain {
			err = update.Set([]byte(gapPrefix+change.DID), nil, nil)
		}
	}
	return err
}

func (q *gapQueue) setGap(did ids.DID, added gap) {
	q.removeGap(did)
	head := &added.head
	if q.gaps[did] = added; head.State == reposync.AwaitingHost {
		return
	}
	if q.due[head.Host] == nil {
		q.due[head.Host], q.newHosts = make(map[ids.DID]struct{}), append(q.newHosts, head.Host)
		select {
		case q.wake <- struct{}{}:
		default:
		}
	}
	q.due[head.Host][did] = struct{}{}
}

func (q *gapQueue) removeGap(did ids.DID) {
	delete(q.due[q.gaps[did].head.Host], did)
	delete(q.gaps, did)
}

// closeGap does nothing if the account has had another gap since. An inactive account's export waits for its activation.
func (q *gapQueue) closeGap(did ids.DID, closed gap) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch head := &closed.head; {
	case q.gaps[did] != closed:
	case !closed.needsExport:
		q.removeGap(did)
	case head.Active() || head.Status == reposync.StatusDeleted:
		q.removeGap(did)
		return q.db.Delete([]byte(gapPrefix+did), pebble.NoSync)
	default:
		delete(q.due[head.Host], did)
	}
	return nil
}

// selectBatch returns some of a host's due gaps. After an empty result, the host's goroutine must exit.
func (q *gapQueue) selectBatch(host reposync.HostID) map[ids.DID]gap {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := make(map[ids.DID]gap)
	for did := range q.due[host] {
		if batch[did] = q.gaps[did]; len(batch) == hostapi.MaxSealBatchSize {
			break
		}
	}
	if len(batch) == 0 {
		delete(q.due, host)
	}
	return batch
}

func (q *gapQueue) countDue(hostURL string) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.due[reposync.NewHostID(hostURL)])
}

// runGapFills returns once ctx is canceled and its goroutines have exited.
func (r *Relay) runGapFills(ctx context.Context) error {
	var hosts sync.WaitGroup
	defer hosts.Wait()
	for q := r.storage.gaps; ; {
		select {
		case <-q.wake:
		case <-ctx.Done():
			return nil
		}
		q.mutex.Lock()
		for _, host := range q.newHosts {
			hosts.Go(func() { r.fillHostGaps(ctx, host) })
		}
		q.newHosts = nil
		q.mutex.Unlock()
	}
}

func (r *Relay) fillHostGaps(ctx context.Context, host reposync.HostID) {
	for retryDelay := time.Duration(0); ; {
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return
		}
		batch := r.storage.gaps.selectBatch(host)
		if len(batch) == 0 {
			return
		}
		err := r.fillGaps(ctx, host, batch)
		if retryDelay = min(max(2*retryDelay, minExportRetryDelay), maxExportRetryDelay); err == nil {
			retryDelay = 0
		} else if retryDelay == minExportRetryDelay && ctx.Err() == nil {
			r.node.Logger.Warn("copying repositories for a host's recovery failed and will be retried", "error", err)
		}
	}
}

func (r *Relay) fillGaps(ctx context.Context, host reposync.HostID, gaps map[ids.DID]gap) error {
	sources := r.engine.ListSources()
	index := slices.IndexFunc(sources, func(source reposync.SourceStatus) bool { return reposync.NewHostID(source.URL) == host })
	if index < 0 || sources[index].Banned {
		return fmt.Errorf("the host with ID %x is banned or not crawled", host)
	}
	ctx, cancel := context.WithTimeout(ctx, exportTimeout)
	defer cancel()
	client := hostapi.NewClient(r.node.Network.HTTP(), sources[index].URL)
	err := r.copySeals(ctx, client, gaps)
	if err == nil {
		err = r.copyExports(ctx, client, gaps)
	}
	if err != nil && !hostapi.IsUnsupported(err) { // A host without seals does not read recovery data.
		return err
	}
	for did, closed := range gaps {
		if err := r.storage.gaps.closeGap(did, closed); err != nil {
			return err
		}
	}
	return nil
}

func (r *Relay) copySeals(ctx context.Context, host hostapi.Client, gaps map[ids.DID]gap) error {
	seals, err := host.GetSeals(ctx, netclient.Hostname(host.XRPC.BaseURL), slices.Collect(maps.Keys(gaps)))
	if err != nil {
		return err
	}
	seals = slices.DeleteFunc(seals, func(listed hostapi.ListedSeal) bool { return gaps[listed.DID] == gap{} })
	return r.storeListedSeals(host.XRPC.BaseURL, seals, new(int64))
}

func (r *Relay) copyExports(ctx context.Context, host hostapi.Client, gaps map[ids.DID]gap) error {
	var batch hostapi.RepoBatch
	for did, open := range gaps {
		if open.needsExport && open.head.Active() {
			batch.DIDs = append(batch.DIDs, did)
		}
	}
	if len(batch.DIDs) == 0 {
		return nil
	}
	var unavailable error
	err := host.GetRepos(ctx, batch, func(header hostapi.SectionHeader, archive *hostapi.SectionReader) error {
		if header.Error != "" {
			unavailable = fmt.Errorf("%s reported %.40q for %s", host.XRPC.BaseURL, header.Error, header.DID)
			return nil
		}
		// A host that has lost commits must not replace an export that may have them.
		if header.Rev >= gaps[header.DID].head.Rev {
			if err := r.storage.recovery.storeExport(header.DID, header.Rev, archive); err != nil {
				return err
			}
		}
		return r.storage.gaps.closeGap(header.DID, gaps[header.DID])
	})
	return cmp.Or(err, unavailable)
}

func (r *Relay) handleGetRecoveryData(w http.ResponseWriter, request *http.Request) error {
	var selected hostapi.RecoveryRange
	if err := xrpc.ReadJSON(request, maxInputBytes, &selected); err != nil {
		return err
	}
	if _, err := ids.ParseDID(string(selected.DID)); err != nil {
		return xrpc.InvalidRequest("did: %v", err)
	}
	head, err := r.storage.LoadHead(selected.DID)
	if err != nil {
		return err
	}
	export, frameSeqs, err := r.storage.recovery.findData(selected)
	if err != nil {
		return err
	}
	var framesHeader hostapi.SectionHeader
	framesHeader.DID = selected.DID
	framesHeader.Active, framesHeader.Status = describeStatus(head)
	exportHeader := framesHeader
	switch exportHeader.Rev = export.Rev; {
	case export.Seqs == nil:
		exportHeader.Error = hostapi.ErrorNotRetained
	case !exportHeader.Active && !r.isSignedByAccount(request, selected.DID):
		exportHeader.Error, export.Seqs = hostapi.ErrorInactive, nil
	}
	w.Header().Set("Content-Type", hostapi.SectionsContentType)
	output := hostapi.NewSectionWriter(w)
	if r.storage.recovery.writeSection(output, exportHeader, export.Seqs) != nil || r.storage.recovery.writeSection(output, framesHeader, frameSeqs) != nil {
		xrpc.AbortResponse()
	}
	return nil
}

// isSignedByAccount reports whether request has a service token of did. Its audience is did too, because a host does
// not know its relays' DIDs.
func (r *Relay) isSignedByAccount(request *http.Request, did ids.DID) bool {
	token, err := servicetoken.Parse(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
	resolved, isKnown := r.identities.Lookup(did)
	return err == nil && isKnown && resolved.SigningKey.Defined() && token.Issuer == did &&
		token.Check(r.node.Now(), hostapi.MethodGetRecoveryData, string(did)) == nil && token.VerifySignature(resolved.SigningKey) == nil
}
