// Package register checks the history of one value: a read must return a value that no write had certainly replaced
// when the read began. A write is certain from its acknowledgement, or from the first read that returned its value.
package register

import (
	"fmt"
	"math"
	"slices"

	"mumble.social/mumble/internal/testing/history"
)

// Write is a request to set the value. One whose Outcome is history.Unknown may take effect at any later time.
type Write struct {
	history.Interval
	Value   string
	Outcome history.Outcome
	// IsServedEarly means that reads may return the value before it is durable, so that they do not make it certain.
	IsServedEarly bool
}

// Read is a response that says that the register has Value or, with IsNegated, that it has another.
type Read struct {
	history.Interval
	Node      string
	Value     string
	IsNegated bool
}

// Register is the history of one value, which starts as the empty string.
type Register struct {
	Writes []*Write
	Reads  []Read
}

const never = history.Time(math.MaxInt64)

type version struct {
	*Write
	certainAt history.Time
}

// Check returns the first read that contradicts the writes and the earlier reads, with the reason, or nil.
func (r *Register) Check() (*Read, error) {
	versions := []*version{{Write: &Write{Outcome: history.Acknowledged}}}
	for _, write := range r.Writes {
		switch write.Outcome {
		case history.Acknowledged:
			versions = append(versions, &version{write, write.Received})
		case history.Unknown:
			versions = append(versions, &version{write, never})
		}
	}
	for _, read := range slices.SortedStableFunc(slices.Values(r.Reads), func(a, b Read) int { return int(a.Received - b.Received) }) {
		var sources []*version
		reason := fmt.Errorf("no write that may have succeeded has such a value")
		for _, candidate := range versions {
			if (candidate.Value == read.Value) == read.IsNegated || candidate.Sent > read.Received {
				continue
			}
			index := slices.IndexFunc(versions, func(later *version) bool { return candidate.certainAt < later.Sent && later.certainAt < read.Sent })
			if index < 0 {
				sources = append(sources, candidate)
			} else {
				later := versions[index]
				reason = fmt.Errorf("%q was replaced by %q (%s), %d ms before the read", candidate.Value, later.Value, later.Outcome, (read.Sent-later.certainAt)/1000)
			}
		}
		if len(sources) == 0 {
			return &read, reason
		}
		if len(sources) == 1 && !sources[0].IsServedEarly {
			sources[0].certainAt = min(sources[0].certainAt, read.Received)
		}
	}
	return nil, nil
}
