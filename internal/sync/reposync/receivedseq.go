package reposync

import (
	"strconv"
	"strings"

	"mumble.social/mumble/internal/sync/repostate"
)

// A stored cursor may be behind the stored events, so it does not show a host that its disk lacks them. A relay therefore
// also stores the highest seq that it has received from each host. See journal/stored-cursor-hides-later-events.md.

// legacySeqSuffix ends a second key of a host, which only 68e91c97 wrote.
const legacySeqSuffix = " seal"

// unknownSeq is the value in initialSeqs for a source that has a stored cursor, and no stored received seq.
const unknownSeq = -1

// getInitialSeq returns SourceStatus.InitialSeq.
func (g *ingestion) getInitialSeq(sourceURL string) *int64 {
	if seq := g.initialSeqs[sourceURL]; seq != unknownSeq {
		return &seq
	}
	return nil
}

func (g *ingestion) loadInitialSeqs() error {
	g.initialSeqs = make(map[string]int64)
	err := g.scanCheckpoint(sourcePrefix, func(sourceURL string, _ []byte) error {
		g.initialSeqs[sourceURL] = unknownSeq
		return nil
	})
	if err != nil {
		return err
	}
	return g.scanCheckpoint(receivedPrefix, func(name string, value []byte) error {
		sourceURL := strings.TrimSuffix(name, legacySeqSuffix)
		seq, err := strconv.ParseInt(string(value), 10, 64)
		g.initialSeqs[sourceURL] = max(g.initialSeqs[sourceURL], seq)
		return err
	})
}

// noteReceivedSeq makes the next batch store the seq of src, if it is a host.
func (out *writer) noteReceivedSeq(src *source) {
	if src.host != nil && !src.isSeqDirty {
		src.isSeqDirty, out.dirtySources = true, append(out.dirtySources, src)
	}
}

func (out *writer) addReceivedSeqs(batch *repostate.Batch) {
	for _, src := range out.dirtySources {
		src.isSeqDirty, batch.Checkpoint = false, out.ingestion.appendReceivedSeq(batch.Checkpoint, src)
	}
	out.dirtySources = out.dirtySources[:0]
}

func (g *ingestion) appendReceivedSeq(checkpoint repostate.Checkpoint, src *source) repostate.Checkpoint {
	if src.host == nil || src.seq == nil || *src.seq == 0 {
		return checkpoint
	}
	highestSeq := max(*src.seq, src.subscribedSeq, g.initialSeqs[src.url]) // FutureCursor lowers src.seq.
	return append(checkpoint, repostate.CheckpointEntry{Key: receivedPrefix + src.url, Value: strconv.AppendInt(nil, highestSeq, 10)})
}

// BuildFinalCheckpoint returns the entries that a Sink stores after Run.
func (e *Engine) BuildFinalCheckpoint() (checkpoint repostate.Checkpoint) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, src := range e.ingestion.sources {
		checkpoint = e.ingestion.appendReceivedSeq(checkpoint, src)
	}
	return checkpoint
}
