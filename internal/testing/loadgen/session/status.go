package session

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/transport"
)

// RepoStatus is a view's answer to social.mumble.view.getRepoStatus.
type RepoStatus struct {
	Rev       ids.TID `json:"rev"`
	Commit    string  `json:"commit"`
	Active    bool    `json:"active"`
	SyncState string  `json:"syncState"`
}

// NewGetRepoStatus returns the request for a RepoStatus.
func (s *Session) NewGetRepoStatus(id population.ID) *transport.Exchange {
	return transport.Query("social.mumble.view.getRepoStatus").Param("did", s.Population.DID(id))
}

// GetRepoStatus asks a view once.
func (s *Session) GetRepoStatus(view *transport.Service, id population.ID) (RepoStatus, error) {
	exchange := s.NewGetRepoStatus(id)
	defer exchange.Release()
	view.Do(exchange)
	var status RepoStatus
	err := exchange.Decode(&status)
	return status, err
}

// Poll calls check until it returns nil or ctx ends, and returns its last result. It calls check at least once.
func Poll(ctx context.Context, check func() error) error {
	const firstDelay, maxDelay = 10 * time.Millisecond, 200 * time.Millisecond
	for delay := firstDelay; ; delay = min(2*delay, maxDelay) {
		if err := check(); err == nil || syncutil.Sleep(ctx, delay, nil) != nil {
			return err
		}
	}
}

// SelectCheckedViews returns the views in which an account's head is checked.
func (s *Session) SelectCheckedViews(id population.ID) []*transport.Service {
	views, count := s.Network.Views, s.Workload.Checks.ViewsPerAccount
	isNotable := s.IsRecorded(id) || s.Population.IsVolatile(id) || s.Population.Account(id).Damaged() || s.Population.Class(id).Count == 1
	if count == 0 || count >= len(views) || isNotable {
		return views
	}
	selected := make([]*transport.Service, count)
	for offset := range selected {
		selected[offset] = views[(int(id)/s.Population.Share.Count*count+offset)%len(views)]
	}
	return selected
}

// WaitForHeads polls the checked views until they have each account at the head that is acknowledged when its turn
// comes, or as inactive if it is. It does not use Mumble-Min-Rev, because a view repairs awaited repositories
// first, and the wait would change what it measures.
func (s *Session) WaitForHeads(ctx context.Context, description string, accounts []population.ID) error {
	return s.ForEachCheck(ctx, description, len(accounts), func(ctx context.Context, index int) error {
		return s.WaitForHead(ctx, s.SelectCheckedViews(accounts[index]), accounts[index])
	})
}

// WaitForHeadsUnderLoad is WaitForHeads with few requests, which would otherwise double the reads of a view that is behind.
func (s *Session) WaitForHeadsUnderLoad(ctx context.Context, accounts []population.ID) error {
	const concurrency = 16
	return s.runTasks(ctx, "", len(accounts), concurrency, func(ctx context.Context, index int) error {
		return s.WaitForHead(ctx, s.SelectCheckedViews(accounts[index]), accounts[index])
	})
}

// WaitForHead is WaitForHeads for one account in the given views.
func (s *Session) WaitForHead(ctx context.Context, views []*transport.Service, id population.ID) error {
	account := s.Population.Account(id)
	rev, active := account.Head(), !account.Inactive()
	return ForEachView(views, func(view *transport.Service) error {
		return Poll(ctx, func() error { return s.CompareHead(view, id, rev, active) })
	})
}

// CompareHead asks a view once, and returns an error unless it has an account at rev or later, in the given state.
func (s *Session) CompareHead(view *transport.Service, id population.ID, rev ids.TID, active bool) error {
	status, err := s.GetRepoStatus(view, id)
	if err == nil && (active && status.Rev < rev || status.Active != active) {
		return fmt.Errorf("%s has %s at %+v, expected revision %v and active=%t", view.Name, s.Population.DID(id), status, rev, active)
	}
	return err
}

// ForEachView calls visit for all views at once, so that their round trips do not add up, and returns the first error.
func ForEachView(views []*transport.Service, visit func(*transport.Service) error) error {
	if len(views) == 1 {
		return visit(views[0])
	}
	var visits errgroup.Group
	for _, view := range views {
		visits.Go(func() error { return visit(view) })
	}
	return visits.Wait()
}

// GetLatestCommit asks an account's host for its head.
func (s *Session) GetLatestCommit(ctx context.Context, id population.ID) (history.Receipt, ids.TID, error) {
	var head history.Receipt
	err := s.Host(id).Call(ctx, transport.Query("com.atproto.sync.getLatestCommit").Param("did", s.Population.DID(id)), &head)
	if err != nil {
		return head, 0, err
	}
	rev, err := ids.ParseTID(head.Rev)
	return head, rev, err
}
