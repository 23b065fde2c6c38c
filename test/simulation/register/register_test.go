package register_test

import (
	"testing"

	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/test/simulation/register"
)

func newWrite(sent history.Time, value string, outcome history.Outcome) *register.Write {
	return &register.Write{Interval: history.Interval{Sent: sent, Received: sent + 5}, Value: value, Outcome: outcome}
}

func newRead(sent history.Time, value string) register.Read {
	return register.Read{Interval: history.Interval{Sent: sent, Received: sent + 5}, Value: value}
}

func TestCheckAcceptsExactlyTheValidHistories(t *testing.T) {
	type writes = []*register.Write
	type reads = []register.Read
	first, second, unknown := newWrite(10, "a", history.Acknowledged), newWrite(20, "b", history.Acknowledged), newWrite(20, "b", history.Unknown)
	early, negated := *unknown, newRead(30, "a")
	early.IsServedEarly, negated.IsNegated = true, true
	for name, test := range map[string]struct {
		writes  writes
		reads   reads
		isValid bool
	}{
		"current value":                      {writes{first, second}, reads{newRead(1, ""), newRead(30, "b")}, true},
		"concurrent write":                   {writes{first, second}, reads{newRead(21, "b"), newRead(22, "a")}, true},
		"lost write":                         {writes{first}, reads{newRead(30, "")}, false},
		"replaced value":                     {writes{first, second}, reads{newRead(30, "a")}, false},
		"value from the future":              {writes{first, second}, reads{newRead(12, "b")}, false},
		"refused write":                      {writes{newWrite(10, "a", history.Failed)}, reads{newRead(30, "a")}, false},
		"unknown write that takes effect":    {writes{first, unknown}, reads{newRead(30, "a"), newRead(40, "b")}, true},
		"unknown write that is served, lost": {writes{first, unknown}, reads{newRead(30, "b"), newRead(40, "a")}, false},
		"write that is served early, lost":   {writes{first, &early}, reads{newRead(30, "b"), newRead(40, "a")}, true},
		"denial of the current value":        {writes{first}, reads{negated}, false},
		"denial of a replaced value":         {writes{first, second}, reads{negated}, true},
	} {
		if _, err := (&register.Register{Writes: test.writes, Reads: test.reads}).Check(); (err == nil) != test.isValid {
			t.Errorf("%s: Check returned %v, expected isValid=%t", name, err, test.isValid)
		}
	}
}
