package session

import (
	"context"
	"fmt"
	"time"

	"mumble.social/mumble/internal/history"
	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/loadgen/population"
	"mumble.social/mumble/internal/loadgen/transport"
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
		if err := check(); err == nil || !transport.Sleep(ctx, delay) {
			return err
		}
	}
}

// WaitForHeads polls every view until it has each account at the head that is acknowledged when its turn comes, or
// as inactive after a takedown. It does not use Mumble-Min-Rev, because a view repairs awaited repositories first,
// and the wait would change what it measures.
func (s *Session) WaitForHeads(ctx context.Context, description string, accounts []population.ID) error {
	return s.WaitForHeadsIn(ctx, description, s.Network.Views, accounts)
}

// WaitForHeadsIn is WaitForHeads for some of the views.
func (s *Session) WaitForHeadsIn(ctx context.Context, description string, views []*transport.Service, accounts []population.ID) error {
	return s.ForEach(ctx, description, len(accounts), func(ctx context.Context, index int) error {
		id := accounts[index]
		account := s.Population.Account(id)
		rev, active := account.Head(), !account.Inactive()
		for _, view := range views {
			err := Poll(ctx, func() error {
				status, err := s.GetRepoStatus(view, id)
				if err == nil && (status.Rev < rev || status.Active != active) {
					return fmt.Errorf("%s has %s at %+v, expected revision %v and active=%t", view.Name, s.Population.DID(id), status, rev, active)
				}
				return err
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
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
