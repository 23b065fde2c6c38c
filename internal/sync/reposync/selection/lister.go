package selection

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	// maxConcurrentProbes bounds the describeRepo requests to one host.
	maxConcurrentProbes = 8
	// maxOptionalProbes bounds those for one page of a repeated sweep, so that they do not use up the host's rate limit.
	maxOptionalProbes = 100
	// maxProbeAttempts is how often the probe of one account may fail, each time after a listing has succeeded.
	maxProbeAttempts = 3
	// maxProbedAccounts take about 100 MB. Further accounts of a host are probed in each sweep.
	maxProbedAccounts = 1 << 22
)

var probeSeed = maphash.MakeSeed()

// Lister reduces the listings of one host to the selected accounts. It belongs to one goroutine.
type Lister struct {
	Selection *Selection
	Host      hostapi.Client
	Network   *netclient.Client // That of Host.
	Slots     ids.SlotRange
	// probedRevs has, by a hash of the DID, the revision at which an account had no selected record.
	probedRevs    map[uint64]ids.TID
	failureCounts map[uint64]int // Of the probes of each account, by the same hash.
}

// ListChanges returns a page of listChangedRepos with the heads of the tracked accounts, and of those with selected records.
func (l *Lister) ListChanges(ctx context.Context, cursor string) (hostapi.ChangedRepos, error) {
	page, err := l.Host.ListChangedRepos(ctx, cursor, hostapi.MaxListLimit, l.Slots, l.Selection.collections...)
	if err == nil && !page.IsFiltered { // The host has an earlier release.
		page.Repos, err = l.FilterHeads(ctx, page.Repos, true)
	}
	if err != nil {
		return page, err
	}
	// A tracked account is among the others once it is inactive, or has deleted its last selected record.
	var tracked []ids.DID
	for _, hash := range hostapi.DecodeAccountHashes(page.OtherHashes) {
		tracked = append(tracked, l.Selection.listAccounts(hash)...)
	}
	slices.Sort(tracked)
	for dids := range slices.Chunk(slices.Compact(tracked), hostapi.MaxBatchSize) {
		heads, err := l.Host.GetHeads(ctx, dids)
		if err != nil {
			return page, err
		}
		for _, head := range heads {
			if head.Status != hostapi.StatusNotFound {
				page.Repos = append(page.Repos, head.Head)
			}
		}
	}
	return page, nil
}

// FilterHeads returns those of an unfiltered listing that are tracked or have selected records. It asks the host about each
// other account whose revision has changed. Unless isComplete is set, it leaves some of those to a later listing, and cannot fail.
func (l *Lister) FilterHeads(ctx context.Context, heads []hostapi.Head, isComplete bool) (selected []hostapi.Head, err error) {
	if l.Selection == nil {
		return heads, nil
	}
	var candidates []hostapi.Head
	for _, head := range heads {
		probedRev, isProbed := l.probedRevs[maphash.String(probeSeed, string(head.DID))]
		if l.Selection.Contains(head.DID) {
			selected = append(selected, head)
		} else if head.Active && l.Slots.Contains(head.DID.Slot()) && (!isProbed || probedRev != head.Rev || head.Rev == 0) {
			candidates = append(candidates, head)
		}
	}
	if !isComplete {
		rand.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
		candidates = candidates[:min(len(candidates), maxOptionalProbes)]
	}
	holders, err := l.probeAccounts(ctx, candidates, isComplete)
	if !isComplete {
		err = nil
	}
	return append(selected, holders...), err
}

var errQuotaReserved = errors.New("the rest of the host's rate limit is reserved for takedowns and repairs")

// probeAccounts also returns the holders that it has found despite an error. An account that has failed maxProbeAttempts
// probes counts as one, so that it cannot block its page. If isComplete is set, it waits for the host's rate limit.
func (l *Lister) probeAccounts(ctx context.Context, heads []hostapi.Head, isComplete bool) (holders []hostapi.Head, err error) {
	results := make([]struct {
		isStarted, isHolder, isRateLimited bool
		err                                error
	}, len(heads))
	var probes errgroup.Group
	var hostFailureCount atomic.Int64 // Probes that were not answered, or were rate-limited.
	probes.SetLimit(maxConcurrentProbes)
	for index := 0; index < len(heads) && err == nil && hostFailureCount.Load() < maxConcurrentProbes; index++ {
		if results[index].isHolder = l.failureCounts[maphash.String(probeSeed, string(heads[index].DID))] >= maxProbeAttempts; results[index].isHolder {
			continue
		}
		if resumeAt := l.Network.GetResumeTime(l.Host.XRPC.BaseURL, netclient.QuotaGeneral, netclient.BackgroundReservedPercent); time.Now().Before(resumeAt) {
			if err = errQuotaReserved; isComplete {
				err = syncutil.Sleep(ctx, time.Until(resumeAt), nil)
			}
		}
		if result := &results[index]; err == nil {
			result.isStarted = true
			probes.Go(func() error {
				result.isHolder, result.err = l.Host.MayHaveCollections(ctx, heads[index].DID, l.Selection.collections)
				response, isResponse := errors.AsType[*xrpc.Error](result.err)
				if result.isRateLimited = isResponse && response.Status == http.StatusTooManyRequests; result.isRateLimited || result.err != nil && !isResponse {
					hostFailureCount.Add(1)
				}
				return result.err
			})
		}
	}
	probeError := probes.Wait()
	if l.probedRevs == nil {
		l.probedRevs, l.failureCounts = make(map[uint64]ids.TID), make(map[uint64]int)
	}
	for index, head := range heads {
		result, key := &results[index], maphash.String(probeSeed, string(head.DID))
		if result.err != nil && !result.isRateLimited && len(l.failureCounts) < maxProbedAccounts {
			l.failureCounts[key]++
		}
		switch {
		case result.isHolder || l.failureCounts[key] >= maxProbeAttempts:
			holders = append(holders, head)
		case result.err != nil || !result.isStarted:
			err = cmp.Or(err, result.err, probeError)
		default:
			if delete(l.failureCounts, key); len(l.probedRevs) < maxProbedAccounts {
				l.probedRevs[key] = head.Rev
			}
		}
	}
	return holders, err
}
