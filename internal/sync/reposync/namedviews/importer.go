// Package namedviews fills a view from the exports of the views that its operator names, for the hosts that are down or
// answer only one request at a time. It selects each account's highest revision. Package repair fetches and verifies that
// like a host's answer, and the audit compares it with the host once that answers. See journal/decisions/named-views.md.
package namedviews

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

const (
	// A batch waits for a view that fails during this many attempts, and then takes the answers of the others.
	minAttempts  = 6
	pollInterval = 20 * time.Millisecond
	// scanPauseFactor keeps the scans of the directory to a twentieth of one processor.
	scanPauseFactor = 19
)

// Confirmations is the part of readiness.Tracker that takes the results.
type Confirmations interface {
	FinishImport(hostURL string, hasAccounts bool)
	RecordLateImport(hostURL string)
	NoteImportProgress()
}

// Importer runs the imports of one engine.
type Importer struct {
	Env           *env.Env
	Peers         *peer.Table
	Repos         *repotable.Table
	Output        *output.Writer
	Confirmations Confirmations
	// Views are served by package repair like hosts, and are not in Peers.
	Views []*peer.Host

	retries []*retry // Only Run uses it.
}

// importedHost is a host of the current round.
type importedHost struct {
	*peer.Host
	hasAccounts bool // A view has one.
}

// offer is the best answer of the views about one account. Its view is nil if none has the account.
type offer struct {
	hostapi.Head
	view          *peer.Host
	isUnconfirmed bool // A view has the account, but has not confirmed it.
}

// Run imports the accounts of each host that awaits it, until ctx ends.
func (i *Importer) Run(ctx context.Context) error {
	for delay := env.TickInterval; syncutil.Sleep(ctx, delay, nil) == nil; {
		if err := i.runDueRetries(ctx); err != nil {
			return err
		}
		hosts := make(map[string]*importedHost)
		i.Env.WithLock(func() {
			for _, h := range i.Peers.ByURL {
				if h.NeedsImport() {
					hosts[h.URL] = &importedHost{Host: h}
				}
			}
		})
		if delay = env.TickInterval; len(hosts) == 0 {
			continue
		}
		scanTime, err := i.importHosts(ctx, hosts)
		if err != nil {
			return err
		}
		delay += scanPauseFactor * scanTime
		i.Env.WithLock(func() {
			for _, h := range hosts {
				i.Confirmations.FinishImport(h.URL, h.hasAccounts)
			}
		})
	}
	return ctx.Err()
}

// importHosts also returns the time for which it has read the directory.
func (i *Importer) importHosts(ctx context.Context, hosts map[string]*importedHost) (scanTime time.Duration, err error) {
	var batch []ids.DID
	startedAt, importTime := time.Now(), time.Duration(0)
	err = i.Env.ScanIdentities(ctx, func(identities []identity.Identity) error {
		for _, id := range identities {
			if hosts[id.Host] != nil && !id.Tombstoned {
				batch = append(batch, id.DID)
			}
		}
		i.Env.WithLock(i.Confirmations.NoteImportProgress)
		defer func(pageEnd time.Time) { importTime += time.Since(pageEnd) }(time.Now())
		for ; len(batch) >= hostapi.MaxBatchSize; batch = batch[hostapi.MaxBatchSize:] {
			if err := i.importBatch(ctx, batch[:hostapi.MaxBatchSize], hosts); err != nil {
				return err
			}
		}
		return nil
	})
	if scanTime = time.Since(startedAt) - importTime; err == nil && len(batch) > 0 {
		err = i.importBatch(ctx, batch, hosts)
	}
	return scanTime, err
}

// importBatch returns once each account is at least at its offer, or has been left to its host.
func (i *Importer) importBatch(ctx context.Context, dids []ids.DID, hosts map[string]*importedHost) error {
	offers, err := i.collectOffers(ctx, dids)
	if err != nil {
		return err
	}
	i.scheduleRetry(dids, offers, hosts, 0)
	err = i.Repos.Update(dids, func(index int, entry *repotable.Entry, now time.Time) {
		if h, offered := hosts[entry.GetHostURL()], &offers[index]; h != nil && offered.view != nil {
			if h.hasAccounts = true; h.NeedsImport() && !offered.isReachedBy(&entry.Head) {
				i.startRepair(entry, h.Host, offered, now)
			}
		}
	})
	if err == nil {
		err = i.waitForRepairs(ctx)
	}
	if err != nil {
		return err
	}
	return i.Repos.Update(dids, func(index int, entry *repotable.Entry, now time.Time) {
		if h := hosts[entry.GetHostURL()]; h != nil && h.Confirmation.IsStale && entry.Head.Exists() && !offers[index].isReachedBy(&entry.Head) {
			i.Repos.Unconfirmed[entry.DID] = struct{}{}
			entry.RequestCheck(now, true)
		}
	})
}

func (i *Importer) waitForRepairs(ctx context.Context) (err error) {
	for isRepairing := true; isRepairing && err == nil; err = syncutil.Sleep(ctx, pollInterval, nil) {
		i.Env.WithLock(func() {
			isRepairing = slices.ContainsFunc(i.Views, func(view *peer.Host) bool { return view.Repairs.Count > 0 })
		})
	}
	return err
}

func (o *offer) isReachedBy(stored *repostate.Head) bool {
	if o.view == nil || !stored.Exists() || !o.Active {
		return o.view != nil && stored.Exists() && !stored.Active() && (stored.Rev >= o.Rev || stored.State == repostate.AwaitingHost)
	}
	return stored.Active() && stored.State != repostate.AwaitingHost && stored.Rev >= o.Rev
}

// startRepair is called with the engine's mutex held.
func (i *Importer) startRepair(entry *repotable.Entry, h *peer.Host, offered *offer, now time.Time) {
	if !h.IsStandard && !h.Audit.NeedsRelisting { // The repair can end one that the host's cursor has already passed.
		h.Audit.NeedsRelisting = true
		i.Output.Finish(resumestate.Token{Span: h.Audit.Cursor.OpenSpan("")})
	}
	entry.NamedView = repotable.NamedView{Host: offered.view, Epoch: entry.Identity.Epoch, IsHeadUnconfirmed: h.Confirmation.IsStale}
	if offered.Active && !entry.Head.Exists() && entry.GetAttempts() == 0 {
		entry.ObserveStandardListing(repostate.StatusActive, offered.Rev, offered.Commit, now)
	} else {
		entry.RetryNow(now)
	}
}

// collectOffers waits until some view answers.
func (i *Importer) collectOffers(ctx context.Context, dids []ids.DID) ([]offer, error) {
	offers, unanswered := make([]offer, len(dids)), slices.Clone(i.Views)
	for attempt := 0; ; attempt++ {
		var failures []error
		unanswered = slices.DeleteFunc(unanswered, func(view *peer.Host) bool {
			transport := &hostclient.Transport{ByteCount: i.Env.Metrics.FetchedBytes.WithLabelValues("listing")}
			heads, err := hostapi.NewClient(hostclient.New(i.Env.Network, transport), view.URL).GetHeads(ctx, dids)
			if err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", view.URL, err))
				return false
			}
			for index, head := range heads {
				if IsUsable(head) && (offers[index].view == nil || head.Rev > offers[index].Rev || head.Rev == offers[index].Rev && !head.Active) {
					offers[index] = offer{Head: head.Head, view: view}
				} else if head.Status == hostapi.StatusDesynchronized {
					offers[index].isUnconfirmed = true
				}
			}
			return true
		})
		if attempt == minAttempts && len(failures) > 0 {
			i.Env.Logger.Warn("a view of --import-from does not answer", "error", errors.Join(failures...))
		}
		if len(unanswered) == 0 || attempt >= minAttempts && len(unanswered) < len(i.Views) {
			return offers, nil
		}
		if err := syncutil.Sleep(ctx, syncutil.ComputeRetryDelay(attempt, hostclient.MaxHostRetryDelay), nil); err != nil {
			return nil, err
		}
	}
}

// IsUsable reports whether a view's answer says what the account's host last said.
func IsUsable(head hostapi.SignedHead) bool {
	if head.Active {
		return head.Block != nil
	}
	return head.Status != hostapi.StatusNotFound && head.Status != hostapi.StatusDesynchronized
}
