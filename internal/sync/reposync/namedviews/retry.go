package namedviews

import (
	"context"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

const (
	// The delay doubles with each retry, so the last one comes about 17 minutes after the import.
	firstRetryDelay = time.Second
	maxRetryCount   = 10
	// maxRetryBatches bounds the memory of the retries.
	maxRetryBatches = 1024
)

// retry has the accounts of one batch that no view has confirmed yet, as shortly after that view's own reboot.
type retry struct {
	dids         []ids.DID
	hosts        map[string]*importedHost
	earlierCount int
	dueAt        time.Time
}

func (i *Importer) scheduleRetry(dids []ids.DID, offers []offer, hosts map[string]*importedHost, earlierCount int) {
	next := &retry{hosts: hosts, earlierCount: earlierCount, dueAt: time.Now().Add(firstRetryDelay << earlierCount)}
	for index, did := range dids {
		if offers[index].view == nil && offers[index].isUnconfirmed {
			next.dids = append(next.dids, did)
		}
	}
	if len(next.dids) > 0 && earlierCount < maxRetryCount && len(i.retries) < maxRetryBatches {
		i.retries = append(i.retries, next)
	}
}

func (i *Importer) runDueRetries(ctx context.Context) error {
	var due []*retry
	now := time.Now()
	i.retries = slices.DeleteFunc(i.retries, func(r *retry) bool {
		if r.dueAt.After(now) {
			return false
		}
		due = append(due, r)
		return true
	})
	for _, r := range due {
		if err := i.runRetry(ctx, r); err != nil {
			return err
		}
	}
	return nil
}

// runRetry repairs the accounts that are still unknown here, and whose host still fails.
func (i *Importer) runRetry(ctx context.Context, r *retry) error {
	offers, err := i.collectOffers(ctx, r.dids)
	if err != nil {
		return err
	}
	i.scheduleRetry(r.dids, offers, r.hosts, r.earlierCount+1)
	hostURLs := make(map[string]bool)
	err = i.Repos.Update(r.dids, func(index int, entry *repotable.Entry, now time.Time) {
		h, offered := r.hosts[entry.GetHostURL()], &offers[index]
		if h == nil || offered.view == nil || h.Audit.LastError == nil || h.IsUnused || h.Policy.Banned {
			return
		}
		if _, isUnconfirmed := i.Repos.Unconfirmed[entry.DID]; !entry.Head.Exists() || isUnconfirmed && offered.Rev >= entry.Head.Rev {
			hostURLs[h.URL] = true
			i.startRepair(entry, h.Host, offered, now)
		}
	})
	if err != nil || len(hostURLs) == 0 {
		return err
	}
	if err := i.waitForRepairs(ctx); err != nil {
		return err
	}
	i.Env.WithLock(func() {
		for hostURL := range hostURLs {
			i.Confirmations.RecordLateImport(hostURL)
		}
	})
	return nil
}
