package replication

import "cmp"

// GetRestoredSeq returns the first seq of the incarnation that a restore from the archive has begun, or 0.
func (g *Group) GetRestoredSeq() int64 { return g.archiver.service.Load().FirstSeq }

// FindLastSeqBeforeRestore returns the seq of the last event that precedes the present incarnation. The commands that a
// restore from the archive releases can have emitted later ones. It is meaningful while Continuity is StateRestored.
func (g *Group) FindLastSeqBeforeRestore() (int64, error) {
	firstSeq := g.GetRestoredSeq()
	low, high := g.events.TrimmedSeq(), g.events.LastSeq()
	if firstSeq == 0 || high < firstSeq {
		return high, nil
	}
	for low < high { // The result is in [low, high].
		middle := low + (high-low)/2
		events, err := g.events.NewCursor(middle).Poll(1)
		if err != nil || len(events) == 0 {
			return low, cmp.Or(err, ErrNotLeader) // Only an installed snapshot removes the last event.
		}
		if events[0].Seq < firstSeq {
			low = events[0].Seq
		} else {
			high = middle
		}
	}
	return low, nil
}
