package ratelimit

import (
	"fmt"
	"testing"
	"time"
)

func FuzzParseOverrides(f *testing.F) {
	for _, setting := range []string{"writes=5/24h", " writes=1/1ns ", "writes=0/1h", "writes=5/0s", "writes=5", "writes", "reads=5/1h"} {
		f.Add(setting)
	}
	defaults := Policies{"writes": {Name: "record writes", Count: 1, Interval: time.Minute}}
	f.Fuzz(func(t *testing.T, setting string) {
		overrides, err := defaults.ParseOverrides([]string{setting})
		if err != nil {
			return
		}
		policy := overrides["writes"]
		again, err := defaults.ParseOverrides([]string{fmt.Sprintf("writes=%d/%v", policy.Count, policy.Interval)})
		if err != nil || again["writes"] != policy || len(overrides) != 1 || policy.Name != "record writes" || policy.Count < 1 || policy.Interval <= 0 {
			t.Errorf("%q gives %+v, and after formatting %+v with error %v", setting, overrides, again, err)
		}
	})
}
