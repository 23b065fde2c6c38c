package reposync

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
)

// Keys of the checkpoint. Each prefix ends with '/'.
const (
	directoryCursorKey = "directory" // Decimal sequence number of the last identity change applied.
	sourcePrefix       = "s/"        // + URL: decimal sequence number of the last finished event.
	receivedPrefix     = "h/"        // + URL: the highest decimal sequence number that a relay has received from the host.
	auditPrefix        = "c/"        // + URL: cursor of listChangedRepos, after a complete listing has been compared.
	webPrefix          = "w/"        // + DID: the identity of a stored did:web account, as JSON.
	unresolvedPrefix   = "n/"        // + DID: decimal HostID of a host that listed it while its identity was unavailable.
	listedPrefix       = "l/"        // + URL: present once the host's accounts have been backfilled.
	comparedPrefix     = "k/"        // + URL: a confirmationState.comparedAt, in decimal Unix microseconds.
	markerPrefix       = "r/"        // + HostID + "/" + DID: the repository needs a repair.
	policyPrefix       = "p/"        // + URL: a view's Policy, as JSON.
	quotaPrefix        = "q/"        // + HostID: account count, and whether accounts were refused.
	arrivalPrefix      = "m/"        // + DID: decimal HostID of the host that it has moved to beyond the account limit.
	evidencePrefix     = "e/"        // + DID: the latest Evidence, as JSON.

	// legacyUnlistedPrefix + DID marks an account that an earlier release has stored before its host had reported it.
	legacyUnlistedPrefix = "u/"
)

func formatMarkerKey(hostID repostate.HostID, did ids.DID) string {
	return fmt.Sprintf("%s%016x/%s", markerPrefix, uint64(hostID), did)
}

// computePrefixEnd returns the first key after all that start with prefix.
func computePrefixEnd(prefix string) string { return prefix[:len(prefix)-1] + "0" }

// loadValue returns the value of one checkpoint key, or "".
func (e *core) loadValue(key string) (string, error) {
	entries, err := e.sink.ScanCheckpoint(key, key+"\x00", 1)
	if err != nil {
		return "", fmt.Errorf("load checkpoint key %q: %w", key, err)
	}
	if len(entries) == 0 {
		return "", nil
	}
	return string(entries[0].Value), nil
}

// scanCheckpoint visits the entries under prefix, with the rest of their keys.
func (e *core) scanCheckpoint(prefix string, visit func(name string, value []byte) error) error {
	entries, err := e.sink.ScanCheckpoint(prefix, computePrefixEnd(prefix), math.MaxInt)
	if err != nil {
		return fmt.Errorf("load checkpoint prefix %q: %w", prefix, err)
	}
	for _, entry := range entries {
		if err := visit(entry.Key[len(prefix):], entry.Value); err != nil {
			return fmt.Errorf("checkpoint key %q: %w", entry.Key, err)
		}
	}
	return nil
}

// loadSeq returns the sequence number stored under key, or nil.
func (e *core) loadSeq(key string) (*int64, error) {
	value, err := e.loadValue(key)
	if err != nil || value == "" {
		return nil, err
	}
	seq, err := strconv.ParseInt(value, 10, 64)
	if err != nil {
		return nil, fmt.Errorf("checkpoint key %q: %w", key, err)
	}
	return &seq, nil
}

// cursorWindow bounds a stored cursor by the oldest unfinished input, so that a restart may repeat
// inputs but never skips one. An input is finished once its effects are in a batch.
type cursorWindow struct {
	key   string
	spans syncutil.Queue[*cursorSpan]
	// value is the cursor after the longest finished prefix of spans, and isDirty says that no
	// batch has it yet.
	value   string
	isDirty bool
}

// cursorSpan is a run of consecutive inputs.
type cursorSpan struct {
	window          *cursorWindow
	value           string // The cursor after its last input.
	unfinishedCount int
	inputBytes      int // Its part of source.inputBytes.
	// For a stream, when the inputs arrived and the barrier that started then. For a listing, openedAt is the
	// start of the previous one, so its heads have changed since.
	openedAt         time.Time
	ticket           barrierTicket
	hasPassedBarrier bool
	prefetchDelay    time.Duration // prefetchState.delay of the stream at openedAt.
}

// openSpan appends a span. It counts as one unfinished input until the caller finishes it.
func (w *cursorWindow) openSpan(value string) *cursorSpan {
	span := &cursorSpan{window: w, value: value, unfinishedCount: 1}
	w.spans.Push(span)
	return span
}

// findPendingSeq returns the cursor after the oldest span that has inputBytes, or 0.
func (w *cursorWindow) findPendingSeq() int64 {
	for _, span := range w.spans.All() {
		if span.inputBytes > 0 {
			seq, _ := strconv.ParseInt(span.value, 10, 64) // It is empty before the stream's first event.
			return seq
		}
	}
	return 0
}

// receipt is an unfinished input's claim on its cursor and on its source's memory budget.
// Any part may be absent.
type receipt struct {
	span      *cursorSpan
	source    *source
	byteCount int
}

// newReceipt adds an unfinished input to the span.
func (s *cursorSpan) newReceipt() receipt {
	s.unfinishedCount++
	return receipt{span: s}
}

// reduceClaim lowers a receipt's claim on its source's memory budget to at most byteCount.
func (e *core) reduceClaim(r *receipt, byteCount int) {
	releasedBytes := max(0, r.byteCount-byteCount)
	r.byteCount -= releasedBytes
	if r.source.inputBytes -= releasedBytes; r.span != nil {
		r.span.inputBytes -= releasedBytes
	}
	if releasedBytes > 0 {
		e.memory.Release(r.source.url, int64(releasedBytes))
	}
}

// split moves byteCount of the receipt's memory claim to a new input of the same span.
func (r *receipt) split(byteCount int) receipt {
	part := r.span.newReceipt()
	part.source, part.byteCount, r.byteCount = r.source, byteCount, r.byteCount-byteCount
	return part
}

// finish releases what a receipt claims.
func (e *core) finish(r receipt) {
	if r.source != nil {
		e.reduceClaim(&r, 0)
	}
	if r.span == nil {
		return
	}
	r.span.unfinishedCount--
	window := r.span.window
	for window.spans.Len() > 0 && window.spans.Front().unfinishedCount == 0 {
		window.value = window.spans.Pop().value
		if !window.isDirty {
			window.isDirty = true
			e.output.dirtyCursors = append(e.output.dirtyCursors, window)
		}
	}
	if window == &e.directory.cursor && window.isDirty {
		e.output.writerWake.Notify() // Barriers wait for this cursor.
	}
}
