package relay

import (
	"encoding/json"

	"mumble.social/mumble/internal/sync/stream"
)

// The member that outlives the disks of a majority can be a deposed leader. Raft then commits the end of its log, under
// sequence numbers that the others had used. So a cursor among those events gets OutdatedCursor.

// loadReusedSeqs returns a map from the number before each range of reused ones to the number after it.
func (s storage) loadReusedSeqs() (map[int64]int64, error) {
	ranges := make(map[int64]int64)
	_, err := s.group.View([]byte(reusedSeqsKey), func(value []byte) error { return json.Unmarshal(value, &ranges) })
	return ranges, err
}

// markReusedSeqs precedes the first event of a session that is no successor. A repetition keeps the first result.
func (s *sink) markReusedSeqs() error {
	undisputedSeq, isDisputed := s.group.GetUndisputedSeq()
	if !isDisputed || s.isEmpty() {
		return nil
	}
	ranges, err := s.loadReusedSeqs()
	if err != nil || ranges[undisputedSeq] != 0 {
		return err
	}
	ranges[undisputedSeq] = s.publisher.NextSeq()
	encoded, _ := json.Marshal(ranges) // Integers cannot fail.
	return s.writeRow(reusedSeqsKey, encoded)
}

func (s storage) listReusedSeqs() (reused []stream.SeqRange, err error) {
	ranges, err := s.loadReusedSeqs()
	for afterSeq, endSeq := range ranges {
		reused = append(reused, stream.SeqRange{AfterSeq: afterSeq, LastSeq: endSeq - 1})
	}
	return reused, err
}

// adoptReusedSeqs takes the window of any handshake. A member that is behind can lack the ranges, so they are never cleared.
func (m *Mirror) adoptReusedSeqs(window *stream.Window) {
	if len(window.ReusedSeqs) > 0 {
		m.reusedSeqs.Store(&window.ReusedSeqs)
	}
}

func (m *Mirror) listReusedSeqs() ([]stream.SeqRange, error) {
	if reused := m.reusedSeqs.Load(); reused != nil {
		return *reused, nil
	}
	return nil, nil
}
