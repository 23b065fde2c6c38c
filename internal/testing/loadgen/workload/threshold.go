package workload

import (
	"fmt"
	"time"
)

// Threshold is a bound on one figure of the report.
type Threshold struct {
	Figure string `yaml:"figure" json:"figure"`           // For example "freshness.p99".
	Window string `yaml:"window" json:"window,omitempty"` // Absent: the whole measured window.
	Min    *Bound `yaml:"min" json:"min,omitempty"`
	Max    *Bound `yaml:"max" json:"max,omitempty"`
	// Factor raises Max to Factor times the same figure in BaselineWindow, if that is higher.
	Factor         float64 `yaml:"factor" json:"factor,omitempty"`
	BaselineWindow string  `yaml:"baselineWindow" json:"baselineWindow,omitempty"`
}

// Bound is a number. In YAML it may also be a duration, which is converted to milliseconds, the unit of reported times.
type Bound float64

// UnmarshalYAML accepts a number or a duration.
func (b *Bound) UnmarshalYAML(unmarshal func(any) error) error {
	if unmarshal((*float64)(b)) == nil {
		return nil
	}
	var duration time.Duration
	if err := unmarshal(&duration); err != nil {
		return err
	}
	*b = Bound(float64(duration) / float64(time.Millisecond))
	return nil
}

func (t Threshold) validate(windows map[string]bool) error {
	for _, name := range []string{t.Window, t.BaselineWindow} {
		if name != "" && !windows[name] {
			return fmt.Errorf("window %q is not in windows", name)
		}
	}
	for _, bound := range []*Bound{t.Min, t.Max} {
		if bound != nil && !isNonNegative(float64(*bound)) {
			return fmt.Errorf("bound %v is not a finite, non-negative number", *bound)
		}
	}
	if (t.Factor > 0) != (t.BaselineWindow != "") || t.Factor > 0 && t.Max == nil {
		return fmt.Errorf("factor=%v needs both baselineWindow and max", t.Factor)
	}
	return require(t.Figure != "" && (t.Min != nil || t.Max != nil), "figure and one of min and max are required")
}
