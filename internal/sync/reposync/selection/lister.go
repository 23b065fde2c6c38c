package selection

import (
	"context"
	"hash/maphash"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
)

const (
	// maxConcurrentProbes bounds the describeRepo requests to one host.
	maxConcurrentProbes = 8
	// maxOptionalProbes bounds those for one page of a repeated sweep, so that they do not use up the host's rate limit.
	maxOptionalProbes = 100
	// maxProbedAccounts take about 100 MB. Further accounts of a host are probed in each sweep.
	maxProbedAccounts = 1 << 22
)

var probeSeed = maphash.MakeSeed()

// Lister reduces the listings of one host to the selected accounts. It belongs to one goroutine.
type Lister struct {
	Selection *Selection
	Host      hostapi.Client
	Slots     ids.SlotRange
	// probedRevs has, by a hash of the DID, the revision at which an account had no selected record.
	probedRevs map[uint64]ids.TID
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
	holders, err := l.probeAccounts(ctx, candidates)
	if !isComplete {
		err = nil
	}
	return append(selected, holders...), err
}

// probeAccounts also returns the holders that it has found before an error.
func (l *Lister) probeAccounts(ctx context.Context, heads []hostapi.Head) (holders []hostapi.Head, err error) {
	results := make([]struct{ isAnswered, isHolder bool }, len(heads))
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(maxConcurrentProbes)
	for index, head := range heads {
		probes.Go(func() (err error) {
			results[index].isHolder, err = l.Host.MayHaveCollections(ctx, head.DID, l.Selection.collections)
			results[index].isAnswered = err == nil
			return err
		})
	}
	if err = probes.Wait(); l.probedRevs == nil {
		l.probedRevs = make(map[uint64]ids.TID)
	}
	for index, head := range heads {
		if results[index].isHolder {
			holders = append(holders, head)
		} else if results[index].isAnswered && len(l.probedRevs) < maxProbedAccounts {
			l.probedRevs[maphash.String(probeSeed, string(head.DID))] = head.Rev
		}
	}
	return holders, err
}
