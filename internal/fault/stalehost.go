package fault

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/backup"
	"mumble.social/mumble/internal/history"
	"mumble.social/mumble/internal/loadgen/population"
	"mumble.social/mumble/internal/loadgen/session"
	"mumble.social/mumble/internal/loadgen/transport"
	"mumble.social/mumble/internal/signing"
)

// staleHost writes to a real host that is kept unaware of its account's move. One goroutine at a time uses it.
type staleHost struct {
	*move
	token string
	// orphans were sent before the directory's acknowledgement. A view may show them until it learns of the move.
	orphans    []population.Operation
	staleCount int // Commits that were sent after the acknowledgement, which no view may ever show.
}

// moveFromStaleHost moves the account from a backup with the user's rotation key. The old host signs further commits
// before, during and after the move, finally deactivates the account, and serves its exports throughout.
func (m *move) moveFromStaleHost(ctx context.Context) (string, error) {
	if err := m.takeBackup(ctx); err != nil {
		return "", err
	}
	m.config.Source = nil
	for _, member := range matchNodes(m.nodes, m.oldHost.Name+"-*") {
		member.ownDirectory.Conceal(ctx, m.did)
	}
	stopForwarding := m.forwardOldHost(ctx)
	defer stopForwarding()

	account := m.Population.Account(m.id)
	stale := &staleHost{move: m, token: account.Token()}
	if err := stale.showOrphans(ctx); err != nil {
		return "", err
	}
	stopSigning := repeatUntil(ctx, oldHostWriteInterval, func() { stale.write(account.BeginCreate(population.Post, population.Subject{})) })
	defer stopSigning()
	if err := m.switchHost(ctx, func() {}); err != nil {
		return "", err
	}
	m.probeUntilEnd(ctx)
	stopSigning()
	if err := stale.deactivate(ctx); err != nil {
		return "", err
	}
	transport.Sleep(ctx, laterPostInterval)
	m.Generator.ProbePost(ctx, "migration.later_post", time.Now(), m.id)
	// Every view has shown a post of the new host, so from here on the model requires the rollback.
	account.Finish(stale.orphans, history.Failed, 0, false)

	forwardedCount := stopForwarding()
	if stale.staleCount == 0 || forwardedCount == 0 {
		return "", fmt.Errorf("the old host signed %d commits after the move, and the relays forwarded %d events", stale.staleCount, forwardedCount)
	}
	var droppedCount int
	m.damage.locked(func() { droppedCount = m.damage.hiddenIdentity[m.did] })
	return fmt.Sprintf("the old host signed %d commits before the move and %d after it; "+
		"relays forwarded %d of its events and dropped %d #identity events",
		len(stale.orphans), stale.staleCount, forwardedCount, droppedCount), nil
}

func (m *move) takeBackup(ctx context.Context) error {
	identity, err := m.config.Directory.FetchHead(ctx, m.did)
	if err != nil {
		return err
	}
	key, err := signing.ParseDIDKey(identity.Data.SigningKey())
	if err != nil {
		return err
	}
	destination := backup.Backup{Directory: m.config.BackupDirectory, Keys: []signing.PublicKey{key}, ReportProgress: func(string) {}}
	_, err = destination.Update(ctx, m.config.Source)
	return err
}

// forwardOldHost makes every relay forward the old host's events about the account, and drop its #identity events.
// The returned function ends the forwarding and counts the events.
func (m *move) forwardOldHost(ctx context.Context) (stop func() int64) {
	m.damage.locked(func() { m.damage.hiddenIdentity[m.did] = 0 })
	ctx, cancel := context.WithCancel(ctx)
	var forwarders sync.WaitGroup
	var eventCount atomic.Int64
	for _, candidate := range m.nodes {
		if candidate.relay != nil {
			forwarders.Go(func() { eventCount.Add(int64(candidate.relay.Forward(ctx, m.findNode(m.oldHost).backendURL, m.did))) })
		}
	}
	return func() int64 {
		cancel()
		forwarders.Wait()
		return eventCount.Load()
	}
}

// showOrphans creates a post and deletes one that the backup has, and waits until every view shows both changes.
func (s *staleHost) showOrphans(ctx context.Context) error {
	account := s.Population.Account(s.id)
	if account.BulkCount(population.Post) == 0 {
		return fmt.Errorf("class %s needs a post that the stale host can delete", s.Class)
	}
	s.write(account.BeginCreate(population.Post, population.Subject{}))
	receipt := s.write(account.BeginDelete(s.Population.BulkKey(s.id, population.Post, 0)))
	if receipt == nil {
		return errors.New("the old host refused a write before the move")
	}
	return session.Poll(ctx, func() error {
		for _, view := range s.Network.Views {
			if status, err := s.GetRepoStatus(view, s.id); err != nil || status.Commit != receipt.CID {
				return errors.Join(fmt.Errorf("%s does not show the old host's commit %s", view.Name, receipt.Rev), err)
			}
		}
		return nil
	})
}

// write sends an operation to the old host, and returns the receipt if it was acknowledged.
func (s *staleHost) write(operation population.Operation) *history.Receipt {
	operations := []population.Operation{operation}
	isStale := s.epochEnded.Load()
	if isStale {
		s.Population.Account(s.id).Finish(operations, history.Failed, 0, false)
	} else {
		s.orphans = append(s.orphans, operation)
	}
	exchange := s.NewCommit(s.id, operations).Authorize(s.token)
	defer exchange.Release()
	if s.oldHost.Do(exchange); !exchange.OK() {
		return nil
	}
	if isStale {
		s.staleCount++
	}
	receipt := session.ParseReceipt(exchange.Body())
	s.History.Record(history.Event{Issued: &history.Issued{
		Time: history.TimeOf(exchange.Sent), Node: exchange.Member.Name, DID: string(s.did), Kind: "staleCommit",
		Commit: receipt, Operations: s.DescribeOperations(s.id, operations),
	}})
	return receipt
}

func (s *staleHost) deactivate(ctx context.Context) error {
	s.History.Record(history.Event{Issued: &history.Issued{Time: history.Now(), Node: s.oldHost.Members[0].Name, DID: string(s.did), Kind: "account"}})
	return s.oldHost.Call(ctx, transport.Procedure("com.atproto.server.deactivateAccount").Authorize(s.token).SetJSON(map[string]any{}), nil)
}
