package peer

import (
	"cmp"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
)

const (
	// The last rejection is remembered for between this many and twice as many repositories.
	rememberedRejections = 8192
	maxDetailBytes       = 512
)

// Rejection is the refusal of an input, or the failure of a repair.
type Rejection struct {
	Time   time.Time `json:"time"`
	Source string    `json:"source"` // The URL of the relay or host.
	Reason string    `json:"reason"`
	Detail string    `json:"detail"`
}

// rejectionLog keeps the last rejection of the repositories that had one recently.
type rejectionLog struct{ current, previous map[ids.DID]*Rejection }

func (l *rejectionLog) add(did ids.DID, rejection *Rejection) {
	if l.current == nil || len(l.current) >= rememberedRejections {
		l.current, l.previous = make(map[ids.DID]*Rejection), l.current
	}
	l.current[did] = rejection
}

// Reject counts and remembers a rejection. did is empty if it is unknown.
func (t *Table) Reject(did ids.DID, sourceURL, reason, detail string) *Rejection {
	if len(detail) > maxDetailBytes {
		detail = detail[:maxDetailBytes] + "..."
	}
	rejection := &Rejection{Time: t.env.WallClock(), Source: sourceURL, Reason: reason, Detail: detail}
	t.rejections.add(did, rejection)
	if src := t.Sources[sourceURL]; src != nil {
		src.Load.rejectedCount++
		src.RejectedAt = time.Now()
	}
	t.env.Metrics.Rejections.WithLabelValues(reason).Inc()
	t.env.Logger.Debug("input rejected", "did", did, "source", sourceURL, "reason", reason, "detail", detail)
	return rejection
}

// GetLastRejection returns nil if did has had none recently.
func (t *Table) GetLastRejection(did ids.DID) *Rejection {
	return cmp.Or(t.rejections.current[did], t.rejections.previous[did])
}
