package session

import (
	"context"
	"strings"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
)

// PrintProgress summarizes the traffic periodically from start to end.
func (s *Session) PrintProgress(ctx context.Context, start, end time.Time) {
	const interval = 10 * time.Second
	for next := start.Add(interval); next.Before(end) && syncutil.Sleep(ctx, time.Until(next), nil) == nil; next = next.Add(interval) {
		s.Printf("%v: %s", next.Sub(start), s.Recorder.Summarize(next.Sub(start)-interval, next.Sub(start)))
	}
}

// RecordHealthyWindows records the windows in which the workload states that the freshness promise holds.
func (s *Session) RecordHealthyWindows(start time.Time) {
	for _, window := range s.Workload.Windows {
		if window.Healthy {
			healthy := history.Window{Start: history.TimeOf(start.Add(window.From)), End: history.TimeOf(start.Add(window.To))}
			s.History.Record(history.Event{HealthyWindow: &healthy})
		}
	}
}

// CreateHistory sets History to a new file at path, and records its header. An empty path records no history.
func (s *Session) CreateHistory(path string, share population.Share, nodes []cluster.Node, isPopulationReused bool) (err error) {
	if path == "" {
		return nil
	}
	if s.History, err = history.Create(path); err != nil {
		return err
	}
	header := &history.Header{
		Version: history.Version, Workload: s.Workload.Name, Seed: s.Workload.Seed, Share: share.String(),
		Started: history.Now(), AccountSample: s.Workload.History.AccountFraction, PopulationReused: isPopulationReused,
	}
	for _, node := range nodes {
		header.Nodes = append(header.Nodes, history.Node{Name: node.Name, Service: node.Service, Role: node.Role, URL: node.URL, Collections: strings.Fields(node.Collections)})
	}
	s.History.Record(history.Event{Header: header})
	return nil
}
