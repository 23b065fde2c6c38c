package ratelimit

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Policies maps the IDs by which an operator configures them to policies.
type Policies map[string]Policy

// ParseOverrides returns the policies that settings of the form ID=COUNT/INTERVAL make of those in p.
func (p Policies) ParseOverrides(settings []string) (Policies, error) {
	overrides := make(Policies)
	for _, setting := range settings {
		id, rate, _ := strings.Cut(strings.TrimSpace(setting), "=")
		policy, isKnown := p[id]
		if !isKnown {
			return nil, fmt.Errorf("%q names no limit; the limits are %s", setting, strings.Join(slices.Sorted(maps.Keys(p)), ", "))
		}
		countText, intervalText, _ := strings.Cut(rate, "/")
		count, countError := strconv.Atoi(countText)
		interval, intervalError := time.ParseDuration(intervalText)
		if countError != nil || intervalError != nil || count < 1 || interval <= 0 {
			return nil, fmt.Errorf("%q needs a positive count and interval, as in %s=%d/%v", setting, id, policy.Count, policy.Interval)
		}
		overrides[id] = Policy{Name: policy.Name, Count: count, Interval: interval}
	}
	return overrides, nil
}
