// Package resumestate has the keys of an engine's stored progress, and the windows that keep each cursor behind the oldest
// unfinished input. The engine's mutex guards its types.
package resumestate

import (
	"strconv"
	"time"

	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/env"
)

// Window bounds a stored cursor by the oldest unfinished input, so that a restart may repeat
// inputs but never skips one. An input is finished once its effects are in a batch.
type Window struct {
	Key   string
	Spans syncutil.Queue[*Span]
	// Value is the cursor after the longest finished prefix of spans, and IsDirty says that no
	// batch has it yet.
	Value   string
	IsDirty bool
	// OnStored, if set, is called once the sink has a value. Somebody waits for such a cursor, so it is stored without delay.
	OnStored func(value string)
}

// Span is a run of consecutive inputs.
type Span struct {
	Window          *Window
	Value           string // The cursor after its last input.
	unfinishedCount int
	InputBytes      int // Its part of MemoryTenant.ByteCount.
	// For a stream, when the inputs arrived and the barrier that started then. For a listing, OpenedAt is the
	// start of the previous one, so its heads have changed since.
	OpenedAt         time.Time
	Barrier          env.Barrier
	HasPassedBarrier bool
	PrefetchDelay    time.Duration // The total delay of its relay's getFrames at OpenedAt.
}

// OpenSpan appends a span. It counts as one unfinished input until the caller finishes it.
func (w *Window) OpenSpan(value string) *Span {
	span := &Span{Window: w, Value: value, unfinishedCount: 1}
	w.Spans.Push(span)
	return span
}

// FindPendingSeq returns the cursor after the oldest span that has InputBytes, or 0.
func (w *Window) FindPendingSeq() int64 {
	for _, span := range w.Spans.All() {
		if span.InputBytes > 0 {
			seq, _ := strconv.ParseInt(span.Value, 10, 64) // It is empty before the stream's first event.
			return seq
		}
	}
	return 0
}

// MemoryTenant is one source's part of the memory budget.
type MemoryTenant struct {
	Name      string
	ByteCount int
	// unreleasedBytes are no longer used, and still held. The budget's mutex is shared with every response.
	unreleasedBytes int
}

// maxUnreleasedBytes is far below a tenant's share of the smallest budget.
const maxUnreleasedBytes = 32 << 10

// Token is an unfinished input's reservation of its cursor and of its source's memory budget.
// Any part may be absent.
type Token struct {
	Span      *Span
	Tenant    *MemoryTenant
	ByteCount int
}

// NewToken adds an unfinished input to the span.
func (s *Span) NewToken() Token {
	s.unfinishedCount++
	return Token{Span: s}
}

// Split moves byteCount of the token's memory reservation to a new input of the same span.
func (r *Token) Split(byteCount int) Token {
	part := r.Span.NewToken()
	part.Tenant, part.ByteCount, r.ByteCount = r.Tenant, byteCount, r.ByteCount-byteCount
	return part
}

// Reduce lowers the reservation to at most byteCount, and returns the difference to memory.
func (r *Token) Reduce(memory *scheduler.Budget, byteCount int) {
	releasedBytes := max(0, r.ByteCount-byteCount)
	r.ByteCount -= releasedBytes
	if r.Tenant.ByteCount -= releasedBytes; r.Span != nil {
		r.Span.InputBytes -= releasedBytes
	}
	tenant := r.Tenant
	if tenant.unreleasedBytes += releasedBytes; tenant.unreleasedBytes >= maxUnreleasedBytes || tenant.unreleasedBytes > 0 && tenant.ByteCount < maxUnreleasedBytes {
		memory.Release(tenant.Name, int64(tenant.unreleasedBytes))
		tenant.unreleasedBytes = 0
	}
}

// FinishInput ends one input of the span, and reports whether the window's value has advanced.
func (s *Span) FinishInput() (hasAdvanced bool) {
	s.unfinishedCount--
	for w := s.Window; w.Spans.Len() > 0 && w.Spans.Front().unfinishedCount == 0; hasAdvanced = true {
		w.Value = w.Spans.Pop().Value
	}
	return hasAdvanced
}
