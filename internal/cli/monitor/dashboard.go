package monitor

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"fmt"
	"html/template"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
)

const (
	refreshInterval = time.Second
	// idlePollInterval applies while nobody looks at the page, and bounds the error of an event's time.
	idlePollInterval = 2 * time.Second
	chartPointCount  = 90
	maxEventCount    = 40
	// repetitionInterval exceeds the longest delay of a restart.
	repetitionInterval = 5 * time.Minute
)

//go:embed dashboard.html
var dashboardSource string

//go:embed dashboard.js
var dashboardFiles embed.FS

var dashboardTemplate = template.Must(template.New("dashboard").Parse(dashboardSource))

// Dashboard is a web page that updates itself every second.
type Dashboard struct {
	mutex    sync.Mutex
	poller   *Poller
	polledAt time.Time
	charts   []*chart
	events   []event // Oldest first.
	previous []NodeStatus
	page     []byte
}

// NewDashboard returns the handler of the page.
func NewDashboard(poller *Poller) *Dashboard {
	add, greatest := func(a, b float64) float64 { return a + b }, func(a, b float64) float64 { return max(a, b) }
	return &Dashboard{poller: poller, charts: []*chart{
		{Title: "Commits per second", combine: add, measure: func(s NodeStatus) float64 {
			if s.Role != cluster.RoleHost {
				return 0
			}
			return s.CommitsPerSecond
		}},
		{Title: "Reads per second", combine: add, measure: func(s NodeStatus) float64 { return s.ReadsPerSecond }},
		{Title: "Freshness p99, slowest node (ms)", combine: greatest, measure: func(s NodeStatus) float64 { return s.FreshnessMs }},
		{Title: "Staleness, worst node (s)", combine: greatest, measure: func(s NodeStatus) float64 { return s.StalenessMs / 1000 }},
		{Title: "Pending repairs", combine: add, measure: func(s NodeStatus) float64 { return s.PendingRepairs }},
	}}
}

// AddEvent adds a line to the page's log.
func (d *Dashboard) AddEvent(text string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.logEvent(event{time: time.Now(), text: text})
}

// logEvent makes room by dropping an event of the node that has the most, so that a crash loop displaces only its own.
// That is its oldest repetition, if it has one, because the first events of a loop show when and how it began.
func (d *Dashboard) logEvent(added event) {
	added.isRepetition = added.nodeName != "" && slices.ContainsFunc(d.events, func(logged event) bool {
		return logged.nodeName == added.nodeName && logged.kind == added.kind && added.time.Sub(logged.time) < repetitionInterval
	})
	d.events = append(d.events, added)
	slices.SortStableFunc(d.events, func(first, second event) int { return first.time.Compare(second.time) })
	if len(d.events) <= maxEventCount {
		return
	}
	eventCounts, maxCount := make(map[string]int), 0
	for _, logged := range d.events {
		eventCounts[logged.nodeName]++
		maxCount = max(maxCount, eventCounts[logged.nodeName])
	}
	index := slices.IndexFunc(d.events, func(logged event) bool { return eventCounts[logged.nodeName] == maxCount })
	olderHalf := d.events[:maxEventCount/2] // The latest events stay, whatever they are.
	if found := slices.IndexFunc(olderHalf, func(logged event) bool { return logged.isRepetition && logged.nodeName == d.events[index].nodeName }); found >= 0 {
		index = found
	}
	d.events = slices.Delete(d.events, index, index+1)
}

type eventKind int

const (
	eventExit eventKind = iota
	eventHealth
)

type event struct {
	time     time.Time
	nodeName string // Empty for those of AddEvent.
	text     string
	kind     eventKind
	// isRepetition means that the node had an event of the same kind in the preceding repetitionInterval.
	isRepetition bool
}

func (e event) String() string { return e.time.Local().Format(time.TimeOnly) + "  " + e.text }

// pollNodes keeps the log complete until ctx ends.
func (d *Dashboard) pollNodes(ctx context.Context) {
	ticker := time.NewTicker(idlePollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			_, _ = d.render(ctx) // A request for the page reports the error.
		case <-ctx.Done():
			return
		}
	}
}

// SetRestartCounter names the source of NodeStatus.RestartCount, which polling would underestimate.
func (d *Dashboard) SetRestartCounter(countRestarts func(nodeName string) int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.poller.countRestarts = countRestarts
}

// logTransitions logs the restarts and the changes of health since the previous poll.
func (d *Dashboard) logTransitions(statuses []NodeStatus) {
	for index, status := range statuses {
		previous := NodeStatus{Ready: true}
		if d.previous != nil {
			previous = d.previous[index]
		}
		if status.RestartCount > previous.RestartCount {
			d.logEvent(event{time: cmp.Or(status.StartTime, d.polledAt), nodeName: status.Name, kind: eventExit,
				text: fmt.Sprintf("%s exited and was restarted (%d in all)", status.Name, status.RestartCount)})
		}
		if status.IsHealthy() != previous.IsHealthy() {
			d.logEvent(event{time: d.polledAt, nodeName: status.Name, kind: eventHealth, text: status.Name + ": " + status.FormatState()})
		}
	}
	d.previous = statuses
}

func (d *Dashboard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	page, err := d.render(context.WithoutCancel(r.Context()))
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; script-src 'self'; connect-src 'self'")
	_, _ = w.Write(page)
}

func (d *Dashboard) render(ctx context.Context) ([]byte, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Since(d.polledAt) < refreshInterval*3/4 {
		return d.page, nil
	}
	statuses := d.poller.Poll(ctx)
	d.polledAt = time.Now()
	d.logTransitions(statuses)
	for _, chart := range d.charts {
		chart.addPoint(statuses)
	}
	var page bytes.Buffer
	err := dashboardTemplate.Execute(&page, map[string]any{
		"Time":   d.polledAt.Format(time.TimeOnly),
		"Charts": d.charts, "Stages": groupByRole(statuses), "Nodes": statuses, "Columns": Columns, "Events": d.events,
		"Repairs":    addCounts(statuses, func(s NodeStatus) map[string]float64 { return s.Repairs }),
		"Rejections": addCounts(statuses, func(s NodeStatus) map[string]float64 { return s.Rejections }),
	})
	d.page = page.Bytes()
	return d.page, err
}

type stage struct {
	Role  string
	Nodes []NodeStatus
}

func groupByRole(statuses []NodeStatus) (stages []stage) {
	for _, role := range cluster.Roles {
		if nodes := slices.DeleteFunc(slices.Clone(statuses), func(s NodeStatus) bool { return s.Role != role }); len(nodes) > 0 {
			stages = append(stages, stage{role, nodes})
		}
	}
	return stages
}

func addCounts(statuses []NodeStatus, selectCounts func(NodeStatus) map[string]float64) map[string]int64 {
	totals := make(map[string]int64)
	for _, status := range statuses {
		for key, count := range selectCounts(status) {
			totals[key] += int64(count)
		}
	}
	return totals
}

// chart is the recent history of one figure over all nodes.
type chart struct {
	Title   string
	measure func(NodeStatus) float64
	combine func(a, b float64) float64
	points  []float64
}

func (c *chart) addPoint(statuses []NodeStatus) {
	var value float64
	for _, status := range statuses {
		value = c.combine(value, c.measure(status))
	}
	c.points = append(c.points[max(0, len(c.points)+1-chartPointCount):], value)
}

// Latest returns the newest value.
func (c *chart) Latest() float64 { return c.points[len(c.points)-1] }

// Peak returns the value at the top of the chart.
func (c *chart) Peak() float64 { return slices.Max(c.points) }

// Polyline returns SVG points in a 100 by 100 box, with the newest at the right.
func (c *chart) Polyline() string {
	var points strings.Builder
	for index, value := range c.points {
		fmt.Fprintf(&points, "%.1f,%.1f ", 100-100*float64(len(c.points)-1-index)/(chartPointCount-1), 98-96*value/max(c.Peak(), 1))
	}
	return points.String()
}
