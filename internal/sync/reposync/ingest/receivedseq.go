package ingest

import (
	"strconv"
	"strings"

	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// A stored cursor may be behind the stored events, so it does not show a host that its disk lacks them. A relay therefore
// also stores the highest seq that it has received from each host. See journal/bugs/stored-cursor-hides-later-events.md.

// legacySeqSuffix ends a second key of a host, which only 68e91c97 wrote.
const legacySeqSuffix = " seal"

// unknownSeq is the value in initialSeqs for a source that has a stored cursor, and no stored received seq.
const unknownSeq = -1

// GetInitialSeq returns the highest seq that earlier engines had received, or nil if an earlier release has stored only a cursor.
func (g *Pipeline) GetInitialSeq(sourceURL string) *int64 {
	if seq := g.initialSeqs[sourceURL]; seq != unknownSeq {
		return &seq
	}
	return nil
}

func (g *Pipeline) loadInitialSeqs() error {
	g.initialSeqs = make(map[string]int64)
	err := g.env.ScanResumeState(resumestate.SourcePrefix, func(sourceURL string, _ []byte) error {
		g.initialSeqs[sourceURL] = unknownSeq
		return nil
	})
	if err != nil {
		return err
	}
	return g.env.ScanResumeState(resumestate.ReceivedPrefix, func(name string, value []byte) error {
		sourceURL := strings.TrimSuffix(name, legacySeqSuffix)
		seq, err := strconv.ParseInt(string(value), 10, 64)
		g.initialSeqs[sourceURL] = max(g.initialSeqs[sourceURL], seq)
		return err
	})
}

// recordReceivedSeq makes the next batch store the seq of src, if it is a host.
func (g *Pipeline) recordReceivedSeq(src *subscription) {
	if src.Host != nil && !src.isSeqDirty {
		src.isSeqDirty, g.dirtySources = true, append(g.dirtySources, src)
	}
}

// AddReceivedSeqs adds the seqs that have changed since the last batch.
func (g *Pipeline) AddReceivedSeqs(batch *repostate.Batch) {
	for _, src := range g.dirtySources {
		src.isSeqDirty, batch.ResumeState = false, g.appendReceivedSeq(batch.ResumeState, src)
	}
	g.dirtySources = g.dirtySources[:0]
}

func (g *Pipeline) appendReceivedSeq(rows repostate.ResumeState, src *subscription) repostate.ResumeState {
	if src.Host == nil || src.Seq == nil || *src.Seq == 0 {
		return rows
	}
	highestSeq := max(*src.Seq, src.SubscribedSeq, g.initialSeqs[src.URL]) // FutureCursor lowers src.seq.
	return append(rows, repostate.ResumeStateEntry{Key: resumestate.ReceivedPrefix + src.URL, Value: strconv.AppendInt(nil, highestSeq, 10)})
}

// ListReceivedSeqs returns the resume state entry of every host. The engine's mutex is held.
func (g *Pipeline) ListReceivedSeqs() (rows repostate.ResumeState) {
	for _, src := range g.subscriptions {
		rows = g.appendReceivedSeq(rows, src)
	}
	return rows
}
