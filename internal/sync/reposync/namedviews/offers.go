package namedviews

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
	"mumble.social/mumble/internal/sync/reposync/peer"
)

// A batch waits for a view during this many attempts, within offerTimeout, and then takes the answers of the others.
const (
	maxOfferAttempts = 7
	offerTimeout     = 2 * hostclient.StallTimeout
)

// offer is the best answer of the views about one account.
type offer struct {
	hostapi.Head
	statusRank statusRank
	// hasLostRevs makes the repair read the head first, since an export lacks the lost revisions.
	hasLostRevs bool
	views       []*peer.Host // Those that have given it. It is empty if none has the account.
	// isImported says that the stored head was not ahead of it. An export can be later than the answer.
	isImported bool
	// isWithheld, without views, says that a view has records of the account that it does not supply, or may have lost some.
	isWithheld bool
}

// statusRank orders the answers about one revision.
type statusRank uint8

const (
	rankActive   statusRank = iota
	rankInactive            // It can be the later status.
	rankDeleted             // It has no revision, and is taken to follow all of them.
)

func getStatusRank(head hostapi.SignedHead) statusRank {
	switch {
	case head.Active:
		return rankActive
	case head.Status == hostapi.StatusDeleted:
		return rankDeleted
	}
	return rankInactive
}

// addAnswer keeps a deletion, or else the highest revision with the highest statusRank.
func (o *offer) addAnswer(view *peer.Host, head hostapi.SignedHead) {
	rank := getStatusRank(head)
	order := cmp.Compare(rank, o.statusRank)
	if max(rank, o.statusRank) != rankDeleted {
		order = cmp.Or(cmp.Compare(head.Rev, o.Rev), order)
	}
	switch {
	case !IsUsable(head):
		o.isWithheld = o.isWithheld || head.Rev != 0 || head.MayBeLost
	case len(o.views) == 0 || order > 0:
		*o = offer{Head: head.Head, statusRank: rank, views: []*peer.Host{view}, hasLostRevs: len(head.LostRevs) > 0}
	case order == 0:
		o.views, o.hasLostRevs = append(o.views, view), o.hasLostRevs || len(head.LostRevs) > 0
	}
}

func (o *offer) isReachedBy(stored *repostate.Head) bool {
	switch {
	case len(o.views) == 0 || !stored.Exists():
		return false
	case !o.Active:
		return !stored.Active() && (stored.Rev >= o.Rev || stored.State == repostate.AwaitingHost)
	default:
		return stored.Active() && stored.State != repostate.AwaitingHost && stored.Rev >= o.Rev
	}
}

// collectOffers waits until some view answers. Nothing else waits for that: readiness has its own deadline.
func (r *round) collectOffers(ctx context.Context, dids []ids.DID) ([]offer, error) {
	offers := make([]offer, len(dids))
	for hasAnswer := false; !hasAnswer; {
		if len(r.failedViews) == len(r.Views) {
			clear(r.failedViews)
		}
		views := slices.DeleteFunc(slices.Clone(r.Views), func(view *peer.Host) bool { return r.failedViews[view] })
		answers := make([]headsAnswer, len(views))
		var requests sync.WaitGroup
		for index, view := range views {
			requests.Go(func() { answers[index] = r.fetchHeads(ctx, view, dids) })
		}
		if requests.Wait(); ctx.Err() != nil {
			return nil, ctx.Err()
		}
		for index, view := range views {
			answer := &answers[index]
			if answer.err != nil {
				if view.Audit.LastError == nil {
					r.Env.Logger.Warn("a view of --import-from does not answer", "view", view.URL, "error", answer.err)
				}
				r.failedViews[view] = true
			}
			r.Env.WithLock(func() { view.Audit.LastError = answer.err })
			hasAnswer, r.requestTime = hasAnswer || answer.err == nil, r.requestTime+answer.duration
			for position, head := range answer.heads {
				offers[position].addAnswer(view, head)
			}
		}
	}
	return offers, nil
}

// headsAnswer has either err, or the heads and the duration of their request.
type headsAnswer struct {
	heads    []hostapi.SignedHead
	duration time.Duration
	err      error
}

func (r *round) fetchHeads(ctx context.Context, view *peer.Host, dids []ids.DID) headsAnswer {
	ctx, cancel := activetime.WithTimeout(ctx, offerTimeout)
	defer cancel()
	transport := &hostclient.Transport{ByteCount: r.Env.Metrics.FetchedBytes.WithLabelValues("listing")}
	client := hostapi.NewClient(hostclient.New(r.Env.Network, transport), view.URL)
	for attempt := 0; ; attempt++ {
		startedAt := time.Now()
		heads, err := client.GetHeads(ctx, dids)
		if err == nil {
			return headsAnswer{heads: heads, duration: time.Since(startedAt)}
		}
		if attempt+1 == maxOfferAttempts || syncutil.Sleep(ctx, syncutil.ComputeRetryDelay(attempt, hostclient.MaxHostRetryDelay), nil) != nil {
			return headsAnswer{err: err}
		}
	}
}

// IsUsable reports whether a view's answer says what the account's host last said. The view's own takedown does not, and
// no operator here could reverse it.
func IsUsable(head hostapi.SignedHead) bool {
	if head.Active {
		return head.Block != nil
	}
	return !head.IsActiveOnHost && head.Status != hostapi.StatusNotFound && head.Status != hostapi.StatusDesynchronized
}
