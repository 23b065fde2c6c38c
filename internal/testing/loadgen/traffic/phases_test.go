package traffic

import (
	"fmt"
	"math"
	"testing"
	"time"

	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

func TestPhasesOfAProbe(t *testing.T) {
	result := report.New(&workload.Workload{}, "1/1", "")
	recorder, start := report.NewRecorder(result), time.Unix(1000, 0)
	recorder.SetWindow(start, time.Second)
	var names []string
	var visibleAt []time.Time
	for index := range 25 { // The views take 10, 20, ... 250 ms, in another order. view-7 is the last.
		names = append(names, fmt.Sprint("view-", index))
		visibleAt = append(visibleAt, start.Add(time.Duration(index*7%25+1)*10*time.Millisecond))
	}
	recordPhases(recorder, observation{metric: "freshness.typical", scheduled: start}, start.Add(4*time.Millisecond), names, visibleAt)
	recordPhases(recorder, observation{metric: "purge", scheduled: start}, start.Add(time.Minute), names, visibleAt)
	result.Evaluate()
	for figure, expected := range map[string]float64{
		"phase_acknowledged.max": 4, "phase_first_view.p50": 10, "phase_half_of_views.p50": 130, "phase_90_percent_of_views.p50": 230,
		"freshness_in_view-1.p50": 80, "last_in_view-7.p50": 250, "last_in_view-7.count": 1, "last_in_view-1.count": 0,
	} {
		if actual := result.Figures[figure]; math.Abs(actual-expected) > expected*0.02 {
			t.Errorf("%s = %v, expected %v", figure, actual, expected)
		}
	}
}
