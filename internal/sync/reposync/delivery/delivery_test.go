package delivery

import (
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
)

var (
	testTiming = NewTiming(DefaultReorderBound, DefaultDeliveryTimeout)
	createdAt  = time.Unix(1_800_000_000, 0)
)

// getTime returns the time that many seconds after the creation of the missing commit.
func getTime(seconds float64) time.Time {
	return createdAt.Add(time.Duration(seconds * float64(time.Second)))
}

// newPosition returns a watermark whose last commit has a revision at revSeconds, and arrived at arrivalSeconds.
func newPosition(revSeconds, arrivalSeconds float64, sampleCount int) (position Watermark) {
	position.Advance(&testTiming, ids.NewTID(getTime(revSeconds), 0), getTime(arrivalSeconds), getTime(arrivalSeconds))
	for range sampleCount {
		position.TakeSample()
	}
	return position
}

func newIdleStream() Stream { return Stream{HasAttempted: true, IsConnected: true} }

func newStream(change func(*Stream)) Stream {
	stream := newIdleStream()
	change(&stream)
	return stream
}

func TestClassify(t *testing.T) {
	commit := NewCommit(ids.NewTID(createdAt, 0), time.Time{}, createdAt, createdAt)
	idle, refusing := newIdleStream(), Stream{HasAttempted: true, IsRefusing: true, DisconnectedAt: createdAt}
	passed := newStream(func(s *Stream) { s.HostPosition = newPosition(4, 4, sampleCount) })
	advancingAt := func(seconds float64) Stream {
		return newStream(func(s *Stream) { s.HostPosition = newPosition(-60, seconds, sampleCount) })
	}
	backlogAt := func(seconds float64) Stream {
		stream := passed
		stream.AccountBacklogAt = getTime(seconds)
		return stream
	}
	superseded := advancingAt(1)
	superseded.HostPosition.RecordOverdue(&testTiming, &Commit{RevTime: getTime(-1)}, true, time.Time{}, getTime(0))
	cursorLost := newStream(func(s *Stream) { s.CursorLostAt = getTime(1) })
	startedLater := newStream(func(s *Stream) { s.LiveStartAt = getTime(1) })
	startedBehind := advancingAt(2)
	startedBehind.LiveStartAt = getTime(1)

	for _, test := range []struct {
		name        string
		observation Observation
		streams     []Stream
		seconds     float64
		expected    State
	}{
		{"no stream", Observation{}, nil, 0, Overdue},
		{"banned host", Observation{IsRefused: true, IsDeferred: true}, []Stream{idle}, 0, Refused},
		{"copy in the backlog", Observation{IsDeferred: true}, []Stream{passed}, 500, Deferred},
		{"copy in the pipeline", Observation{IsInPipeline: true}, []Stream{passed}, 500, InTransit},
		{"suspended node", Observation{IsSuspended: true}, []Stream{refusing}, 500, InTransit},

		{"idle stream before DeliveryTimeout", Observation{}, []Stream{idle}, 9.9, InTransit},
		{"idle stream at DeliveryTimeout", Observation{}, []Stream{idle}, 10, Overdue},
		{"stream that this node delays", Observation{}, []Stream{newStream(func(s *Stream) { s.DelayedAt = getTime(495) })}, 500, InTransit},
		{"host that has just resumed", Observation{ResumedAt: getTime(495)}, []Stream{idle}, 500, InTransit},

		{"passed", Observation{}, []Stream{passed}, 7, Skipped},
		{"passed within ReorderBound", Observation{}, []Stream{newStream(func(s *Stream) { s.HostPosition = newPosition(3, 3, sampleCount) })}, 7, InTransit},
		{"passed only a moment ago", Observation{}, []Stream{newStream(func(s *Stream) { s.HostPosition = newPosition(4, 6, sampleCount-1) })}, 7, InTransit},
		{"passed by other hosts only", Observation{}, []Stream{newStream(func(s *Stream) { s.Position = newPosition(4, 4, sampleCount) })}, 7, InTransit},
		{"skipped by one before SkippedTimeout", Observation{}, []Stream{passed, advancingAt(9)}, 9.9, InTransit},
		{"skipped by one at SkippedTimeout", Observation{}, []Stream{passed, advancingAt(9)}, 10, Skipped},

		{"advancing", Observation{}, []Stream{advancingAt(110)}, 119, InTransit},
		{"advancing in other hosts", Observation{}, []Stream{newStream(func(s *Stream) { s.Position = newPosition(-60, 110, sampleCount) })}, 119, InTransit},
		{"advancing at BacklogTimeout", Observation{}, []Stream{advancingAt(119)}, 120, Overdue},
		{"no advance for AdvanceTimeout", Observation{}, []Stream{advancingAt(20)}, 30, Overdue},
		{"behind what was fetched in its outage", Observation{OverdueAt: getTime(0)}, []Stream{superseded}, 2, Overdue},
		{"the same after OutageWindow", Observation{OverdueAt: getTime(-8)}, []Stream{superseded}, 2, InTransit},

		{"backlog of the account", Observation{}, []Stream{backlogAt(50)}, 59, BehindAccount},
		{"that backlog at AccountBacklogTimeout", Observation{}, []Stream{backlogAt(50)}, 60, Skipped},
		{"that backlog at BacklogTimeout", Observation{}, []Stream{backlogAt(119)}, 120, Skipped},

		{"refusing before FailoverTimeout", Observation{}, []Stream{refusing}, 1.4, InTransit},
		{"refusing at FailoverTimeout", Observation{}, []Stream{refusing}, 1.5, Overdue},
		{"one refusing and one idle", Observation{}, []Stream{refusing, idle}, 5, InTransit},
		{"refusing before ReconnectTimeout", Observation{ResumedAt: getTime(60)}, []Stream{refusing}, 64.9, InTransit},
		{"refusing at ReconnectTimeout", Observation{ResumedAt: getTime(60)}, []Stream{refusing}, 65, Overdue},
		{"first connection attempt", Observation{}, []Stream{{}}, 500, InTransit},
		{"first attempt beside a connected stream", Observation{}, []Stream{{}, idle}, 500, Overdue},

		{"lost cursor before CursorLossTimeout", Observation{}, []Stream{cursorLost}, 2.9, InTransit},
		{"lost cursor at CursorLossTimeout", Observation{}, []Stream{cursorLost}, 3, Overdue},
		{"started later, before LiveStartTimeout", Observation{}, []Stream{startedLater}, 1.2, InTransit},
		{"started later, after LiveStartTimeout", Observation{}, []Stream{startedLater}, 1.4, Overdue},
		{"started later, beside an idle stream", Observation{}, []Stream{startedLater, idle}, 5, InTransit},
		{"started later, and delivering earlier commits", Observation{}, []Stream{startedBehind}, 11, InTransit},
		{"started earlier", Observation{}, []Stream{newStream(func(s *Stream) { s.LiveStartAt = getTime(-1) })}, 9.9, InTransit},
		{"host's stream before HostIdleTimeout", Observation{}, []Stream{newStream(func(s *Stream) { s.IsHost, s.ReceivedAt = true, getTime(498) })}, 500, InTransit},
		{"host's stream at HostIdleTimeout", Observation{}, []Stream{newStream(func(s *Stream) { s.IsHost, s.ReceivedAt = true, getTime(497) })}, 500, Overdue},
		{"relay that only sends other commits", Observation{}, []Stream{newStream(func(s *Stream) { s.ReceivedAt = getTime(498) })}, 500, Overdue},
	} {
		test.observation.Commit, test.observation.Streams = commit, test.streams
		if actual := Classify(&testTiming, &test.observation, getTime(test.seconds)); actual != test.expected {
			t.Errorf("%s: Classify() = %q after %v s, expected %q", test.name, actual, test.seconds, test.expected)
		}
	}
}

func TestNewCommitBoundsTheHostsClock(t *testing.T) {
	now, notBefore := getTime(10), getTime(0)
	for revSeconds, expectedSeconds := range map[float64]float64{-3600: 0, 4: 4, 3600: 10} {
		if actual := NewCommit(ids.NewTID(getTime(revSeconds), 0), notBefore, now, now).CreatedAt; !actual.Equal(getTime(expectedSeconds)) {
			t.Errorf("revision at %v s: CreatedAt = %v, expected %v", revSeconds, actual, getTime(expectedSeconds))
		}
	}
}

func TestValidateTiming(t *testing.T) {
	if err := testTiming.Validate(); err != nil {
		t.Errorf("the default: error = %v", err)
	}
	for expected, change := range map[string]func(*Timing){
		"SilenceTimeout=0s":                   func(timing *Timing) { timing.SilenceTimeout = 0 },
		"ReorderBound <= SkippedTimeout":      func(timing *Timing) { *timing = NewTiming(time.Minute, time.Second) },
		"FrameFetchTimeout + DeliveryTimeout": func(timing *Timing) { timing.BacklogTimeout = timing.FrameFetchTimeout },
	} {
		timing := testTiming
		change(&timing)
		if err := timing.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one about %q", err, expected)
		}
	}
}
