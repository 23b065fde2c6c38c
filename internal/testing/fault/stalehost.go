package fault

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/fault/lyingdirectory"
	"mumble.social/mumble/internal/testing/fault/lyingrelay"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/transport"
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
	if err := session.Poll(ctx, func() error { return m.takeBackup(ctx) }); err != nil {
		return "", err
	}
	m.config.Source = nil
	if err := m.concealMove(ctx); err != nil {
		return "", err
	}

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
	_ = syncutil.Sleep(ctx, laterPostInterval, nil)
	m.Generator.ProbePost(ctx, "migration.later_post", time.Now(), m.id)
	// Every view has shown a post of the new host, so from here on the model requires the rollback.
	account.Finish(stale.orphans, history.Failed, 0, false)

	return stale.confirmForwarding(ctx)
}

func (s *staleHost) confirmForwarding(ctx context.Context) (evidence string, err error) {
	err = s.pollLyingRelays(ctx, s.selectRole(cluster.RoleRelay), func(statuses []lyingrelay.Status) error {
		var total lyingrelay.ForwardCounts
		for _, status := range statuses {
			total.Events += status.Forwarded[s.did].Events
			total.DroppedIdentities += status.Forwarded[s.did].DroppedIdentities
		}
		evidence = fmt.Sprintf("the old host signed %d commits before the move and %d after it; "+
			"relays forwarded %d of its events and dropped %d #identity events",
			len(s.orphans), s.staleCount, total.Events, total.DroppedIdentities)
		if s.staleCount == 0 || total.Events == 0 {
			return errors.New(evidence)
		}
		return nil
	})
	return evidence, err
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

// concealMove keeps the old host from learning of the move. It makes every relay forward that host's events about the
// account, and drop its #identity events.
func (m *move) concealMove(ctx context.Context) error {
	directory := m.findNode(m.oldHost.Name, cluster.RoleLyingDirectory)
	if err := m.callLyingNode(ctx, directory, lyingdirectory.MethodConceal, lyingdirectory.ConcealRequest{DID: m.did}, nil); err != nil {
		return err
	}
	request := lyingrelay.ForwardRequest{DID: m.did, HostURL: m.oldHost.Members[0].URL}
	_, err := callLyingRelays[struct{}](ctx, m.Injector, m.selectRole(cluster.RoleRelay), lyingrelay.MethodForward, request)
	return err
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
