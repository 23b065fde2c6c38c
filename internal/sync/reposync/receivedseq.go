package reposync

import "strconv"

// A stored cursor may be behind the stored events, so it does not show a host that its disk lacks them. A relay therefore
// also stores the last seq that it has received from each host. See journal/stored-cursor-hides-later-events.md.

func (g *ingestion) loadInitialSeqs() error {
	g.initialSeqs = make(map[string]int64)
	return g.scanCheckpoint(receivedPrefix, func(sourceURL string, value []byte) (err error) {
		g.initialSeqs[sourceURL], err = strconv.ParseInt(string(value), 10, 64)
		return err
	})
}

// noteReceivedSeq makes the next batch store the seq of src, if it is a host.
func (out *writer) noteReceivedSeq(src *source) {
	if src.host != nil && !src.isSeqDirty {
		src.isSeqDirty, out.dirtySources = true, append(out.dirtySources, src)
	}
}

func (out *writer) addReceivedSeqs(batch *Batch) {
	for _, src := range out.dirtySources {
		src.isSeqDirty, batch.Checkpoint = false, src.appendReceivedSeq(batch.Checkpoint)
	}
	out.dirtySources = out.dirtySources[:0]
}

func (src *source) appendReceivedSeq(checkpoint Checkpoint) Checkpoint {
	if src.host == nil || src.seq == nil || *src.seq == 0 {
		return checkpoint
	}
	return append(checkpoint, CheckpointEntry{receivedPrefix + src.url, strconv.AppendInt(nil, *src.seq, 10)})
}

// BuildFinalCheckpoint returns the entries that a Sink stores after Run, together with what Config.OnSeal and
// Config.OnSkippedFrame have received since the last batch.
func (e *Engine) BuildFinalCheckpoint() (checkpoint Checkpoint) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, src := range e.ingestion.sources {
		checkpoint = src.appendReceivedSeq(checkpoint)
	}
	return checkpoint
}
