package report

import "slices"

const (
	// A second is disrupted if its p99 exceeds both disruptionFactor times the lower quartile of all seconds' p99 and
	// disruptionFloor milliseconds. Failures count as the highest latency.
	disruptionFactor = 3
	disruptionFloor  = 100
	// recoveredSeconds consecutive seconds that are not disrupted end a disruption.
	recoveredSeconds = 2
)

// Disruption is a period in which a metric was far worse than usual. Its length is the recovery time of a fault,
// also of one that was injected from outside.
type Disruption struct {
	Metric      string  `json:"metric"`
	StartSecond int     `json:"startSecond"`
	Seconds     int     `json:"seconds"`
	WorstP99    float64 `json:"worstP99"`
	Failed      int64   `json:"failed"`
}

func (r *Report) findDisruptions() {
	r.Disruptions = nil
	for _, name := range []string{Write, Read, Freshness} {
		if len(r.Series[name]) == 0 {
			continue
		}
		longest := 0
		for _, disruption := range findDisruptions(name, r.Series[name]) {
			r.Disruptions = append(r.Disruptions, disruption)
			longest = max(longest, disruption.Seconds)
		}
		r.Figures[name+".recovery_ms"] = float64(longest * 1000)
	}
}

func findDisruptions(metric string, series []Point) []Disruption {
	var percentiles []float64
	for _, point := range series {
		if point.P99 < Milliseconds(Never) && point.Count > 0 {
			percentiles = append(percentiles, point.P99)
		}
	}
	limit := float64(disruptionFloor)
	if len(percentiles) > 0 {
		slices.Sort(percentiles)
		limit = max(limit, disruptionFactor*percentiles[len(percentiles)/4])
	}

	var disruptions []Disruption
	for second, point := range series {
		if point.P99 <= limit {
			continue
		}
		last := len(disruptions) - 1
		if last < 0 || second-(disruptions[last].StartSecond+disruptions[last].Seconds) >= recoveredSeconds {
			disruptions = append(disruptions, Disruption{Metric: metric, StartSecond: second})
			last++
		}
		current := &disruptions[last]
		current.Seconds = second - current.StartSecond + 1
		current.WorstP99 = max(current.WorstP99, point.P99)
		current.Failed += point.Failed
	}
	return disruptions
}
