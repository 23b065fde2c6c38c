package delivery

import (
	"errors"
	"fmt"
	"reflect"
	"time"

	"mumble.social/mumble/internal/sync/repostate"
)

// FreshnessTarget is the time within which a commit should be readable in healthy operation.
const FreshnessTarget = 2 * time.Second

// The arguments of NewTiming in production.
const (
	DefaultReorderBound    = 3 * time.Second
	DefaultDeliveryTimeout = 10 * time.Second
)

// Timing has every duration by which streams are judged, one field for each meaning. The values in parentheses are the defaults.
type Timing struct {
	// ReorderBound is how far a stream may reorder one host's commits. One that delivers commits that much later than a
	// missing one has skipped it (3 s).
	ReorderBound time.Duration
	// ReorderThreshold is how far a commit must be behind its host's others to show that the relay has a backlog of its account (1.5 s).
	ReorderThreshold time.Duration
	// SampleInterval separates the samples of a Watermark (1 s).
	SampleInterval time.Duration
	// RecheckInterval separates two classifications of a commit that is in transit (300 ms).
	RecheckInterval time.Duration
	// FailoverTimeout is how long a stream may refuse connections before it counts as down (1.5 s).
	FailoverTimeout time.Duration
	// HostIdleTimeout is how long after its last commit a host's own stream is still expected to deliver any commit (3 s).
	HostIdleTimeout time.Duration
	// CursorLossTimeout replaces DeliveryTimeout for a commit from before an idle stream lost its cursor (3 s).
	CursorLossTimeout time.Duration
	// LiveStartTimeout is how long after a subscription without a cursor an idle stream may deliver an earlier commit (300 ms).
	LiveStartTimeout time.Duration

	// DeliveryTimeout is how long a stream has for a commit. It restarts while this node causes the delay (10 s).
	DeliveryTimeout time.Duration
	// SkippedTimeout is the age up to which a commit that one stream has skipped is awaited from another (10 s).
	SkippedTimeout time.Duration
	// A stream is advancing if its revisions have gained MinAdvance (1 s) within AdvanceTimeout (10 s).
	MinAdvance, AdvanceTimeout time.Duration
	// AccountBacklogTimeout is how long a relay may pause within the backlog of one account (10 s).
	AccountBacklogTimeout time.Duration
	// BacklogTimeout bounds the wait for a stream that is advancing, because it can feign a backlog. It is also that of Deadline (2 min).
	BacklogTimeout time.Duration
	// FrameFetchTimeout bounds the wait for a relay that has referenced a frame, but serves it slowly or forges it (90 s).
	FrameFetchTimeout time.Duration

	// SlowAnswerThreshold is the duration of a listing request above which this node may have been cut off (3.3 s).
	SlowAnswerThreshold time.Duration
	// ReconnectTimeout is how long streams have to reconnect after that (5 s).
	ReconnectTimeout time.Duration
	// SilenceTimeout is how long a connection may deliver nothing, while a commit becomes overdue, before it is reopened (10 s).
	SilenceTimeout time.Duration
	// OutageWindow is how long after its last fetch of an overdue commit the audit counts as replacing the streams (10 s).
	OutageWindow time.Duration
	// InitialBacklogTimeout is how long the end of the backlog that a stream reported at the start is trusted (10 s).
	InitialBacklogTimeout time.Duration
	// OmissionCheckInterval is the period in which a relay is evaluated for omitted commits (10 s).
	OmissionCheckInterval time.Duration
}

// NewTiming derives a Timing from its two independent values.
func NewTiming(reorderBound, deliveryTimeout time.Duration) Timing {
	return Timing{
		ReorderBound:      reorderBound,
		ReorderThreshold:  reorderBound / 2,
		SampleInterval:    reorderBound / sampleCount,
		RecheckInterval:   min(repostate.ReorderTimeout, reorderBound),
		FailoverTimeout:   reorderBound / 2,
		HostIdleTimeout:   reorderBound,
		CursorLossTimeout: reorderBound,
		LiveStartTimeout:  min(repostate.ReorderTimeout, reorderBound),

		DeliveryTimeout:       deliveryTimeout,
		SkippedTimeout:        deliveryTimeout,
		MinAdvance:            deliveryTimeout / 10,
		AdvanceTimeout:        deliveryTimeout,
		AccountBacklogTimeout: deliveryTimeout,
		BacklogTimeout:        12 * deliveryTimeout,
		FrameFetchTimeout:     9 * deliveryTimeout,

		SlowAnswerThreshold:   deliveryTimeout / 3,
		ReconnectTimeout:      deliveryTimeout / 2,
		SilenceTimeout:        deliveryTimeout,
		OutageWindow:          deliveryTimeout,
		InitialBacklogTimeout: deliveryTimeout,
		OmissionCheckInterval: deliveryTimeout,
	}
}

// Validate returns an error for each field that is not positive, and for each inequality that Classify relies on and that does not hold.
func (t *Timing) Validate() error {
	var errs []error
	for field, value := range reflect.ValueOf(*t).Fields() {
		if value.Int() <= 0 {
			errs = append(errs, fmt.Errorf("%s=%s, expected a positive duration", field.Name, value.Interface()))
		}
	}
	for _, bound := range []struct {
		inequality   string
		lower, upper time.Duration
	}{
		// A backlog of an account is noticed before its commits look skipped.
		{"ReorderThreshold <= ReorderBound", t.ReorderThreshold, t.ReorderBound},
		{"the span of the samples <= ReorderBound", sampleCount * t.SampleInterval, t.ReorderBound},
		{"RecheckInterval <= ReorderBound", t.RecheckInterval, t.ReorderBound},
		// Evidence of a loss ends the wait no later than its absence does.
		{"ReorderBound <= SkippedTimeout", t.ReorderBound, t.SkippedTimeout},
		{"SkippedTimeout <= DeliveryTimeout", t.SkippedTimeout, t.DeliveryTimeout},
		{"FailoverTimeout <= DeliveryTimeout", t.FailoverTimeout, t.DeliveryTimeout},
		{"CursorLossTimeout <= DeliveryTimeout", t.CursorLossTimeout, t.DeliveryTimeout},
		{"ReconnectTimeout <= DeliveryTimeout", t.ReconnectTimeout, t.DeliveryTimeout},
		// A stream that keeps up with real time is advancing.
		{"MinAdvance <= AdvanceTimeout", t.MinAdvance, t.AdvanceTimeout},
		// BacklogTimeout bounds every wait.
		{"AccountBacklogTimeout <= BacklogTimeout", t.AccountBacklogTimeout, t.BacklogTimeout},
		{"FrameFetchTimeout + DeliveryTimeout <= BacklogTimeout", t.FrameFetchTimeout + t.DeliveryTimeout, t.BacklogTimeout},
	} {
		if bound.lower > bound.upper {
			errs = append(errs, fmt.Errorf("expected %s, got %s and %s", bound.inequality, bound.lower, bound.upper))
		}
	}
	return errors.Join(errs...)
}
