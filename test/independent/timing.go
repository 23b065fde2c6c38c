package independent

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

const outageWindow = 4 * time.Second

// DescribeTiming reports freshness and, for each recorded fault, how long service was interrupted.
func DescribeTiming(history []*Entry) string {
	var text strings.Builder
	var latencies []time.Duration
	var lastOutageEnd int64
	hasRecordedFaults := slices.ContainsFunc(history, func(entry *Entry) bool { return entry.Kind == kindFault })
	for _, entry := range history {
		if entry.Kind == kindProbe {
			latencies = append(latencies, time.Duration(entry.End-entry.Start).Round(time.Millisecond))
		} else if entry.Kind == kindFault {
			text.WriteString(describeFault(entry, history))
		} else if !hasRecordedFaults && entry.Kind == kindHealth && entry.Method != "up" && entry.Start > lastOutageEnd {
			outage := *entry // A fault from outside, as the health monitor saw it.
			outage.Start, outage.End = entry.Start-int64(2*retryInterval), entry.Start+int64(outageWindow)
			lastOutageEnd = outage.End
			text.WriteString(describeFault(&outage, history))
		}
	}
	if slices.Sort(latencies); len(latencies) > 0 {
		count := len(latencies)
		fmt.Fprintf(&text, "freshness of %d probes: p50 %v, p99 %v, max %v\n", count, latencies[count/2], latencies[count*99/100], latencies[count-1])
	}
	return text.String()
}

// describeFault gives the longest time in which one service acknowledged no write, the slowest
// probe of each query node, and the requests that failed although a node accepted their connection.
func describeFault(fault *Entry, history []*Entry) string {
	var writeGap int64
	freshness := map[string]int64{}
	lastWrites, failureCount := map[string]int64{}, 0
	for _, entry := range history {
		if entry.End < fault.Start || entry.Start > fault.End {
			continue
		}
		if entry.Kind == kindProbe && entry.Start < fault.Start-int64(retryInterval) {
			continue // An earlier fault delayed it.
		}
		isWrite := entry.Kind == kindWrite || entry.Method == methodSubmit
		if isWrite && lastWrites[entry.Service] == 0 {
			lastWrites[entry.Service] = fault.Start
		}
		switch {
		case entry.Kind == kindProbe:
			freshness[entry.Node] = max(freshness[entry.Node], (entry.End-entry.Start)/1e6)
		case isWrite && entry.Status == http.StatusOK && entry.End <= fault.End:
			writeGap = max(writeGap, entry.End-lastWrites[entry.Service])
			lastWrites[entry.Service] = entry.End
		case entry.Kind == kindCommand || entry.Kind == kindFrame:
		case entry.Status >= http.StatusInternalServerError || (entry.Error != "" && !hasNoEffect(entry)):
			failureCount++
		}
	}
	for _, lastWrite := range lastWrites {
		writeGap = max(writeGap, fault.End-lastWrite)
	}
	return fmt.Sprintf("%s %-26s %-20s write gap %5d ms, %3d failed requests, slowest probe in ms %v\n",
		formatTime(fault.Start), fault.Method, fault.Node, writeGap/1e6, failureCount, freshness)
}
