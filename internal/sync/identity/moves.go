package identity

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
)

const (
	// maxMoves bounds the moves of one record. Beyond it, the oldest two are joined.
	maxMoves  = 16
	moveBytes = 16
)

// Move is an operation after which the account's repository continues from a copy.
type Move struct {
	Time    ids.TID // When the directory accepted it.
	KeptRev ids.TID // The revision of that copy, or zero if the operation does not name it.
}

// ListMoves returns the moves of a did:plc, nullified ones included, oldest first. Those that an earlier release has merged count as one.
func (m *Replica) ListMoves(did ids.DID) []Move {
	stored, err := m.database.getRecord(did)
	m.reportStorageError(err)
	return stored.moves
}

// MeasureMoveAge returns a lower bound of the time since the last move of did, or zero. It compares only the directory's
// own timestamps, so no difference between clocks affects it.
func (m *Replica) MeasureMoveAge(did ids.DID) time.Duration {
	lastOperationTime := time.UnixMilli(m.lastOperationMs.Load())
	moves := m.ListMoves(did)
	if len(moves) == 0 {
		return 0
	}
	return max(0, lastOperationTime.Sub(moves[len(moves)-1].Time.Time()))
}

// ListFormerHosts returns the URLs of the hosts of the earlier epochs of did. One can be repeated, or be the current host.
func (m *Replica) ListFormerHosts(did ids.DID) (hostURLs []string) {
	stored, err := m.database.getRecord(did)
	m.reportStorageError(err)
	for _, former := range stored.formerBindings {
		hostURLs = append(hostURLs, former.host)
	}
	return hostURLs
}

// noteOperation precedes advance. Another tool's operation repeats the revision of the last move, so a known revision counts
// only if it is bound to the operation.
func (r *record) noteOperation(next Identity, operation *plc.Operation, createdAt time.Time) {
	keptRev := operation.Data.KeptRev()
	if epoch := operation.CopyEpoch(); epoch != 0 && (next.Host != r.Host || next.SigningKey != r.SigningKey) {
		// The copy was signed before these moves, so it has lost nothing in them. This move loses whatever has followed it.
		// A move without a revision, and the first of a full list, can stand for earlier ones too.
		var joined Move
		if len(r.moves) == maxMoves {
			joined = r.moves[0]
		}
		r.moves = slices.DeleteFunc(slices.Clone(r.moves), func(move Move) bool {
			return move.Time > epoch && move.Time >= keptRev && move.KeptRev != 0 && move != joined
		})
	} else if slices.ContainsFunc(r.moves, func(move Move) bool { return move.KeptRev == keptRev }) {
		keptRev = 0
	}
	r.noteMove(next, keptRev, createdAt, operation.Data.ListLostRevs()...)
}

// noteMove stores each of lost as the move that would have lost the same revisions.
func (r *record) noteMove(next Identity, keptRev ids.TID, createdAt time.Time, lost ...plc.RevRange) {
	if !r.Epoch.Defined() || next.Host == r.Host && (keptRev == 0 || next.SigningKey == r.SigningKey) {
		return
	}
	r.moves = slices.Clip(r.moves)
	for _, revs := range lost {
		if keptRev != 0 && !slices.ContainsFunc(r.moves, func(move Move) bool { return move.KeptRev < revs.First && move.Time >= revs.Last }) {
			r.moves = append(r.moves, Move{Time: revs.Last, KeptRev: revs.First - 1})
			slices.SortStableFunc(r.moves, func(a, b Move) int { return cmp.Compare(a.Time, b.Time) })
		}
	}
	r.moves = append(r.moves, Move{Time: ids.NewTID(createdAt, 0), KeptRev: keptRev})
	for len(r.moves) > maxMoves {
		r.moves[1].KeptRev = min(r.moves[0].KeptRev, r.moves[1].KeptRev)
		r.moves = r.moves[1:]
	}
}

// inferEarlierMove completes a record of a release that stored no moves. Its last operation is no earlier than any of them.
func (r *record) inferEarlierMove() {
	if len(r.chain) > 0 && slices.ContainsFunc(r.formerBindings, func(former binding) bool { return former.host != r.Host }) {
		r.moves = []Move{{Time: ids.NewTID(time.UnixMilli(r.chain[len(r.chain)-1].CreatedAtMs), 0)}}
	}
}

func appendMoves(dst []byte, moves []Move) []byte {
	dst = append(dst, byte(len(moves)))
	for _, move := range moves {
		dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, uint64(move.Time)), uint64(move.KeptRev))
	}
	return dst
}

func decodeMoves(encoded []byte) (moves []Move, rest []byte, err error) {
	if len(encoded) == 0 || encoded[0] == 0 || len(encoded) <= int(encoded[0])*moveBytes {
		return nil, nil, errCorruptRecord
	}
	end := 1 + int(encoded[0])*moveBytes
	for fields := range slices.Chunk(encoded[1:end], moveBytes) {
		moves = append(moves, Move{ids.TID(binary.BigEndian.Uint64(fields)), ids.TID(binary.BigEndian.Uint64(fields[moveBytes/2:]))})
	}
	return moves, encoded[end:], nil
}
