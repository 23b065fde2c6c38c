package report

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Never is the latency recorded for an operation that failed or never became visible, so that it counts against
// every percentile.
const Never = 10 * time.Minute

const histogramResolution = 10 * time.Microsecond

// Histogram counts latencies with an error below 1%. The zero value is empty. It is not safe for concurrent use.
type Histogram struct {
	counts *hdrhistogram.Histogram
}

func (h *Histogram) allocate() {
	if h.counts == nil {
		h.counts = hdrhistogram.New(1, int64(Never/histogramResolution), 2)
	}
}

func (h *Histogram) record(latency time.Duration) {
	h.allocate()
	_ = h.counts.RecordValue(int64(min(max(latency, 0), Never) / histogramResolution)) // The value is in range.
}

func (h *Histogram) merge(other Histogram) {
	if other.counts != nil {
		h.allocate()
		h.counts.Merge(other.counts)
	}
}

// Milliseconds returns the latency at percentile, at most Never, or 0 for an empty histogram.
func (h Histogram) Milliseconds(percentile float64) float64 {
	if h.counts == nil {
		return 0
	}
	return Milliseconds(min(time.Duration(h.counts.ValueAtPercentile(percentile))*histogramResolution, Never))
}

// Milliseconds converts a duration to the unit of a report.
func Milliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// MarshalJSON writes the standard compressed HdrHistogram encoding, in units of 10 µs.
func (h Histogram) MarshalJSON() ([]byte, error) {
	if h.counts == nil {
		return []byte("null"), nil
	}
	encoded, err := h.counts.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(string(encoded))
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var encoded string
	if err := json.Unmarshal(data, &encoded); err != nil || encoded == "" {
		return err
	}
	counts, err := hdrhistogram.Decode([]byte(encoded))
	if err != nil {
		return fmt.Errorf("invalid histogram: %w", err)
	}
	h.counts = counts
	return nil
}

// Tally accumulates the operations of one kind in one period.
type Tally struct {
	Count   int64     `json:"count"` // Failed operations included.
	Failed  int64     `json:"failed"`
	Bytes   int64     `json:"bytes"` // Of successful operations.
	Latency Histogram `json:"latency"`
}

func (t *Tally) record(latency time.Duration, bytes int) {
	t.Count++
	t.Bytes += int64(bytes)
	if latency >= Never {
		t.Failed++
	}
	t.Latency.record(latency)
}

func (t *Tally) merge(other Tally) {
	t.Count += other.Count
	t.Failed += other.Failed
	t.Bytes += other.Bytes
	t.Latency.merge(other.Latency)
}
