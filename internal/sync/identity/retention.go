package identity

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/syncutil"
)

// A replica may be the only node from which a restored directory can get the entries that none of its relays has. While no
// relay keeps up, it therefore also reads those of other slots.

const (
	// relayLagTimeout is how long every relay may lag or be silent before this replica stores whole pages.
	relayLagTimeout = 3 * comparisonInterval / 2
	gapFillInterval = 500 * time.Millisecond
)

// relayCoverage is what the exchanges of checkpoints have shown of the relays' copies.
type relayCoverage struct {
	mutex     sync.Mutex
	seq       int64     // Some relay has the entries up to here.
	currentAt time.Time // When a relay last had what this replica had one exchange earlier.
}

func (c *relayCoverage) recordExchange(relaySeq, previousOwnSeq int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.seq = max(c.seq, relaySeq); relaySeq >= previousOwnSeq {
		c.currentAt = time.Now()
	}
}

func (c *relayCoverage) getStatus() (seq int64, isLagging bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.seq, time.Since(c.currentAt) > relayLagTimeout
}

// replacesRelays reports whether this replica stores the entries of every slot, because no relay keeps up.
func (m *Replica) replacesRelays() bool {
	_, isLagging := m.coverage.getStatus()
	return isLagging && !m.keepsLog && len(m.upstream.relayReader.relays) > 0 && m.barrier.getStatus().completed > 0
}

// fillGaps reads the entries that no relay has and that filtered pages have omitted.
func (m *Replica) fillGaps(ctx context.Context) {
	var completeSeq int64
	for m.waitForCheckpoint(ctx) && syncutil.Sleep(ctx, gapFillInterval, nil) == nil {
		for m.replacesRelays() && ctx.Err() == nil {
			own := m.database.getTree().Checkpoint
			coveredSeq, _ := m.coverage.getStatus()
			if firstSeq := max(coveredSeq, own.N-maxRetainedEntries); firstSeq >= own.N || completeSeq >= own.N {
				break
			} else if completeSeq < firstSeq { // A block is replaced as a whole.
				startSeq, err := m.database.findBlockStart(firstSeq)
				m.reportStorageError(err)
				completeSeq = max(completeSeq, startSeq, firstSeq-maxRetainedEntries)
			}
			page, err := m.database.readBlocks(completeSeq)
			if errors.Is(err, errBlockMissing) {
				page.Checkpoint, err = m.fillGap(ctx, completeSeq, own)
			}
			if err != nil {
				m.logger.Debug("entries that no relay has were not stored", "afterSeq", completeSeq, "error", err)
				break
			}
			completeSeq = page.Checkpoint.N
		}
	}
}

// fillGap stores one page after afterSeq, if it belongs to the log of own, and returns its checkpoint.
func (m *Replica) fillGap(ctx context.Context, afterSeq int64, own plc.Checkpoint) (plc.Checkpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, maxBacklogTimeout)
	defer cancel()
	page, err := m.fetchWholePage(ctx, afterSeq, min(own.N-afterSeq, plc.MaxExportCount))
	if err != nil {
		return plc.Checkpoint{}, err
	}
	proof, err := m.upstream.client.FetchPrefixProof(ctx, page.checkpoint.N, own.N)
	if err != nil {
		return plc.Checkpoint{}, err
	}
	if proof.Hash != page.checkpoint.Hash || proof.Verify(page.checkpoint.N, own.Tree) != nil {
		return plc.Checkpoint{}, fmt.Errorf("%w: its first %d entries are not those of this mirror", ErrDiverged, page.checkpoint.N)
	}
	err = m.database.writeBlock(afterSeq, page)
	m.reportStorageError(err)
	return page.checkpoint, err
}
