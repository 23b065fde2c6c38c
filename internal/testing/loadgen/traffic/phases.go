package traffic

import (
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/testing/loadgen/report"
)

// viewPhases names the metric of the time at which a percentage of the views shows a probe.
var viewPhases = map[string]int{"phase_first_view": 0, "phase_half_of_views": 50, "phase_90_percent_of_views": 90}

// recordPhases divides the freshness of a probe that every view shows: when its host acknowledged it, when each view
// and each percentage of viewPhases showed it, and which view was the last.
func recordPhases(recorder *report.Recorder, change observation, acknowledged time.Time, viewNames []string, visibleAt []time.Time) {
	if !strings.HasPrefix(change.metric, report.Freshness) {
		return
	}
	record := func(metric string, end time.Time) {
		recorder.Record(metric, change.scheduled, end.Sub(change.scheduled), 0)
	}
	record("phase_acknowledged", acknowledged)
	if len(visibleAt) == 1 {
		return
	}
	sorted := slices.SortedFunc(slices.Values(visibleAt), time.Time.Compare)
	for metric, percentage := range viewPhases {
		record(metric, sorted[max(0, (len(sorted)*percentage+99)/100-1)])
	}
	for index, name := range viewNames {
		record("freshness_in_"+name, visibleAt[index])
	}
	last := slices.Index(visibleAt, sorted[len(sorted)-1])
	record("last_in_"+viewNames[last], visibleAt[last])
}
