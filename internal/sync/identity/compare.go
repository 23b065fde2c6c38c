package identity

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	comparisonInterval = 2 * time.Second
	maxRebaseDelay     = 30 * time.Second
	maxCheckpointBytes = 1 << 10
	// maxServedComparisons bounds the work that anonymous callers cause. Each of them also compares by itself.
	maxServedComparisons = 2
)

// errUnproven is a contradiction of which the directory has signed too little for evidence.
var errUnproven = errors.New("a peer's checkpoint does not fit this node's")

// compareWithRelay exchanges checkpoints with one relay until ctx is canceled.
func (m *Replica) compareWithRelay(ctx context.Context, relay plc.Client) {
	unprovenCount := m.alarm.gauge.WithLabelValues(reasonUnproven)
	var previousSeq int64
	for wasUnproven := false; m.waitForCheckpoint(ctx) && syncutil.Sleep(ctx, comparisonInterval, nil) == nil; {
		own := m.database.getTree().Checkpoint
		err := m.exchangeCheckpoints(ctx, relay, own, previousSeq)
		previousSeq = own.N
		if errors.Is(err, errUnproven) && !wasUnproven {
			wasUnproven = true
			unprovenCount.Inc()
			m.logger.Error("the relay lies, or the directory shows it another history", "relay", relay.BaseURL, "error", err)
		} else if err == nil && wasUnproven {
			wasUnproven = false
			unprovenCount.Dec()
		}
	}
}

// exchangeCheckpoints sends own. previousSeq is the size of the checkpoint that the previous exchange sent.
func (m *Replica) exchangeCheckpoints(ctx context.Context, relay plc.Client, own plc.Checkpoint, previousSeq int64) error {
	ctx, cancel := context.WithTimeout(ctx, maxBarrierTimeout)
	defer cancel()
	peer, err := relay.ExchangeCheckpoints(ctx, own)
	if err != nil {
		return err
	}
	if peer.Key == own.Key {
		m.coverage.recordExchange(peer.N, previousSeq)
	}
	return m.compareCheckpoint(ctx, peer)
}

func (m *Replica) serveCheckpointExchange(w http.ResponseWriter, r *http.Request) error {
	var peer plc.Checkpoint
	if err := xrpc.ReadJSON(r, maxCheckpointBytes, &peer); err != nil {
		return err
	}
	own := m.database.getTree().Checkpoint
	if !own.Defined() {
		return xrpc.Unavailable("this relay has no checkpoint of its directory")
	}
	if m.servedComparisons.TryAcquire(1) {
		ctx, cancel := context.WithTimeout(r.Context(), comparisonInterval)
		_ = m.compareCheckpoint(ctx, peer) // Only evidence counts from an anonymous caller, and it raises the alarm.
		cancel()
		m.servedComparisons.Release(1)
	}
	return xrpc.WriteJSON(w, own)
}

// compareCheckpoint raises the alarm if peer and this replica's checkpoint are evidence. It returns errUnproven for a
// contradiction without evidence, and another error if it could not decide.
func (m *Replica) compareCheckpoint(ctx context.Context, peer plc.Checkpoint) error {
	own := m.database.getTree()
	if peer.N == 0 || peer.Tree == own.Checkpoint.Tree && peer.Key == own.Checkpoint.Key {
		return nil
	}
	if peer.Key != own.Checkpoint.Key {
		return fmt.Errorf("%w: its key is %s, expected %s", errUnproven, peer.Key, own.Checkpoint.Key)
	}
	if peer.N > own.Checkpoint.N {
		if _, err := m.StartBarrier().waitForRead(ctx); err != nil {
			return err
		}
		own = m.database.getTree()
	}
	if peer.N > own.Checkpoint.N {
		return errors.Join(m.challengeDirectory(ctx, peer),
			fmt.Errorf("%w: it has %d entries, and a later read of the directory returned %d", errUnproven, peer.N, own.Checkpoint.N))
	}
	if len(own.recent.leaves) == 0 || peer.N < own.recent.base.Size {
		return m.requestProof(ctx, peer, own.Checkpoint)
	}
	prefix, err := plc.ProvePrefix(peer.N, own.Checkpoint.N, own.recent)
	if err != nil {
		return err
	}
	return m.checkPrefix(plc.Evidence{First: peer, Second: own.Checkpoint, Prefix: prefix})
}

// requestProof makes the directory prove that the log of longer extends that of shorter.
func (m *Replica) requestProof(ctx context.Context, shorter, longer plc.Checkpoint) (err error) {
	prefix := plc.PrefixProof{Hash: longer.Hash}
	if shorter.N < longer.N {
		prefix, err = m.upstream.client.FetchPrefixProof(ctx, shorter.N, longer.N)
	}
	if err != nil && m.GetBarrierError() == nil && ctx.Err() == nil {
		return fmt.Errorf("%w: the directory answers reads, but does not prove the first %d of %d entries: %w", errUnproven, shorter.N, longer.N, err)
	}
	if err != nil {
		return err
	}
	return m.checkPrefix(plc.Evidence{First: shorter, Second: longer, Prefix: prefix})
}

func (m *Replica) checkPrefix(candidate plc.Evidence) error {
	if err := candidate.Prefix.Verify(candidate.First.N, candidate.Second.Tree); err != nil {
		return fmt.Errorf("%w: %w", errUnproven, err)
	}
	if candidate.Prefix.Hash == candidate.First.Hash {
		return nil
	}
	return m.alarm.raise(candidate)
}

// challengeDirectory makes the directory sign where its log ends now, and raises the alarm unless that extends known.
func (m *Replica) challengeDirectory(ctx context.Context, known plc.Checkpoint) error {
	ctx, cancel := context.WithTimeout(ctx, maxBarrierTimeout)
	defer cancel()
	latest, err := m.upstream.client.FetchCheckpoint(ctx, known.DeriveChallenge())
	if err != nil {
		return err
	}
	if latest.N < known.N {
		return m.alarm.raise(plc.Evidence{First: known, Second: latest})
	}
	return m.requestProof(ctx, known, latest)
}

// resolveContradictions challenges the directory while it contradicts this replica, and then tries to end that.
func (m *Replica) resolveContradictions(ctx context.Context) {
	var rebaseAt time.Time
	for rebaseDelay := comparisonInterval; m.waitForCheckpoint(ctx) && syncutil.Sleep(ctx, comparisonInterval, nil) == nil; {
		if m.CheckDirectory() == nil {
			rebaseAt, rebaseDelay = time.Time{}, comparisonInterval
			continue
		}
		if err := m.challengeDirectory(ctx, m.database.getTree().Checkpoint); err != nil {
			m.logger.Debug("the directory's contradiction has yielded no evidence", "error", err)
		}
		if time.Now().Before(rebaseAt) {
			continue
		}
		if err := m.rebase(ctx); err != nil && ctx.Err() == nil {
			m.logger.Error("this node cannot continue on the directory's log", "error", err)
			rebaseAt, rebaseDelay = time.Now().Add(rebaseDelay), min(2*rebaseDelay, maxRebaseDelay)
		}
	}
}
