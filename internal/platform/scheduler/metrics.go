package scheduler

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

type classTotals struct {
	turnCount, refusalCount uint64
	waitTime, runTime       time.Duration
}

// Describe implements prometheus.Collector.
func (s *Scheduler) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(s, descriptions)
}

// Collect implements prometheus.Collector.
func (s *Scheduler) Collect(metrics chan<- prometheus.Metric) {
	s.mu.Lock()
	allTotals := s.totals
	s.mu.Unlock()
	for class, totals := range allTotals {
		sendCounter := func(name, help string, value float64) {
			description := prometheus.NewDesc(name, help, []string{"class"}, nil)
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, value, Class(class).String())
		}
		sendCounter("scheduler_turns_total", "Finished turns on a processor.", float64(totals.turnCount))
		sendCounter("scheduler_refusals_total", "Requests refused because of overload.", float64(totals.refusalCount))
		sendCounter("scheduler_wait_seconds_total", "Time for which finished turns waited.", totals.waitTime.Seconds())
		sendCounter("scheduler_run_seconds_total", "Time for which finished turns held a processor.", totals.runTime.Seconds())
	}
}
