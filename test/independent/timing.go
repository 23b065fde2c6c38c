package independent

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// DescribeTiming reports freshness and, for each recorded fault, how long service was interrupted.
func DescribeTiming(history []*Entry) string {
	var text strings.Builder
	var latencies []time.Duration
	for _, entry := range history {
		if entry.Kind == kindProbe {
			latencies = append(latencies, time.Duration(entry.End-entry.Start).Round(time.Millisecond))
		} else if entry.Kind == kindFault {
			text.WriteString(describeFault(entry, history))
		}
	}
	if slices.Sort(latencies); len(latencies) > 0 {
		count := len(latencies)
		fmt.Fprintf(&text, "freshness of %d probes: p50 %v, p99 %v, max %v\n", count, latencies[count/2], latencies[count*99/100], latencies[count-1])
	}
	return text.String()
}

// describeFault gives the longest time in which one service acknowledged no write, the slowest
// probe, and the requests that failed although a node accepted their connection.
func describeFault(fault *Entry, history []*Entry) string {
	var writeGap, freshness int64
	lastWrites, failureCount := map[string]int64{}, 0
	for _, entry := range history {
		if entry.End < fault.Start || entry.Start > fault.End {
			continue
		}
		switch isWrite := entry.Kind == kindWrite || entry.Method == methodSubmit; {
		case entry.Kind == kindProbe:
			freshness = max(freshness, entry.End-entry.Start)
		case isWrite && entry.Status == http.StatusOK:
			writeGap = max(writeGap, entry.End-max(fault.Start, lastWrites[entry.Service]))
			lastWrites[entry.Service] = entry.End
		case entry.Kind == kindCommand || entry.Kind == kindFrame:
		case entry.Status >= http.StatusInternalServerError || (entry.Error != "" && !hasNoEffect(entry)):
			failureCount++
		}
	}
	return fmt.Sprintf("%s %-26s %-20s write gap %5d ms, slowest probe %5d ms, %d failed requests\n",
		formatTime(fault.Start), fault.Method, fault.Node, writeGap/1e6, freshness/1e6, failureCount)
}
