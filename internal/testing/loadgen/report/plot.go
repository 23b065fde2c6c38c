package report

import (
	"cmp"
	"fmt"
	"html"
	"io"
	"math"
	"slices"
	"strings"

	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// The geometry of a plot, in pixels. Its vertical axis is logarithmic, from 1 ms to 100 s.
const (
	plotWidth, plotHeight      = 900.0, 420.0
	plotLeft, plotRight        = 70.0, 880.0
	plotTop, plotBottom        = 60.0, 370.0
	plotDecades, plotTickCount = 5, 10
)

var plotColors = map[string]string{Freshness: "#0072b2", Read: "#d55e00", Write: "#009e73"}

// plot is an SVG document of latencies.
type plot struct {
	strings.Builder
	maxX        float64
	legendCount int
}

func newPlot(title, xLabel string, maxX float64) *plot {
	p := &plot{maxX: max(maxX, 1)}
	fmt.Fprintf(p, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %v %v" font-family="sans-serif" font-size="13">`+"\n", plotWidth, plotHeight)
	p.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	p.addText(plotLeft, 22, "start", "black", title)
	p.addText((plotLeft+plotRight)/2, plotHeight-10, "middle", "black", xLabel)
	for decade, label := range []string{"1 ms", "10 ms", "100 ms", "1 s", "10 s", "≥ 100 s"} {
		y := p.scaleY(math.Pow10(decade))
		fmt.Fprintf(p, `<path d="M%v %.1fH%v" stroke="#ddd"/>`+"\n", plotLeft, y, plotRight)
		p.addText(plotLeft-8, y+4, "end", "#444", label)
	}
	step := math.Pow10(int(math.Floor(math.Log10(p.maxX / plotTickCount))))
	for _, factor := range []float64{2, 2.5, 2} {
		if p.maxX/step > plotTickCount {
			step *= factor
		}
	}
	for x := 0.0; x <= p.maxX; x += step {
		p.addText(p.scaleX(x), plotBottom+18, "middle", "#444", fmt.Sprintf("%.7g", x))
	}
	return p
}

func (p *plot) scaleX(x float64) float64 { return plotLeft + (plotRight-plotLeft)*min(x/p.maxX, 1) }

func (p *plot) scaleY(milliseconds float64) float64 {
	return plotBottom - (plotBottom-plotTop)*min(math.Log10(max(milliseconds, 1))/plotDecades, 1)
}

func (p *plot) addText(x, y float64, anchor, color, text string) {
	fmt.Fprintf(p, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, html.EscapeString(text))
}

// addMetric draws a metric's p99 as a solid line and its p50 as a dashed one. Points without operations are skipped.
func (p *plot) addMetric(name string, xs []float64, points []Point) {
	var p50, p99 strings.Builder
	for index, point := range points {
		if point.Count > 0 {
			fmt.Fprintf(&p50, "%.1f,%.1f ", p.scaleX(xs[index]), p.scaleY(point.P50))
			fmt.Fprintf(&p99, "%.1f,%.1f ", p.scaleX(xs[index]), p.scaleY(point.P99))
		}
	}
	if p99.Len() == 0 {
		return
	}
	color := plotColors[name]
	fmt.Fprintf(p, `<polyline points="%s" fill="none" stroke="%s" stroke-width="1.8"/>`+"\n", p99.String(), color)
	fmt.Fprintf(p, `<polyline points="%s" fill="none" stroke="%s" stroke-dasharray="3 3"/>`+"\n", p50.String(), color)
	p.addText(plotLeft+float64(p.legendCount)*200, 44, "start", color, name+": p99, p50 (dashed)")
	p.legendCount++
}

func (p *plot) writeTo(output io.Writer) error {
	_, err := io.WriteString(output, p.String()+"</svg>\n")
	return err
}

// PlotOverTime writes an SVG image of an evaluated report's latencies in each second, with its faults shaded.
func (r *Report) PlotOverTime(output io.Writer) error {
	p := newPlot(r.Workload+": latency over time (failures count as the maximum)", "seconds", r.Seconds)
	// Every share reports its own part of a withholding, at the same time.
	faults := slices.SortedStableFunc(slices.Values(r.Faults), func(a, b history.Fault) int { return cmp.Compare(a.Start, b.Start) })
	faults = slices.CompactFunc(faults, func(a, b history.Fault) bool {
		return a.Kind == workload.FaultWithhold && a.Kind == b.Kind && max(a.Start, b.Start) < min(a.End, b.End)
	})
	for index, fault := range faults {
		left := p.scaleX(float64(fault.Start-history.TimeOf(r.Started)) / 1e6)
		right := p.scaleX(float64(fault.End-history.TimeOf(r.Started)) / 1e6)
		fmt.Fprintf(p, `<path d="M%.1f %vH%.1fV%vH%.1fZ" fill="#888" opacity="0.15"/>`+"\n", left, plotTop, max(right, left+2), plotBottom, left)
		p.addText(left+2, plotTop+14*float64(1+index%4), "start", "#444", fault.Kind)
	}
	for _, name := range []string{Freshness, Read, Write} {
		seconds := make([]float64, len(r.Series[name]))
		for index := range seconds {
			seconds[index] = float64(index) + 0.5
		}
		p.addMetric(name, seconds, r.Series[name])
	}
	return p.writeTo(output)
}

// PlotAgainstLoad writes an SVG image of an evaluated report's latencies in each of its windows, against the writes
// and reads per second that were offered in the window.
func (r *Report) PlotAgainstLoad(output io.Writer) error {
	if len(r.Windows) < 2 {
		return fmt.Errorf("workload %s has %d windows; a plot against load needs one for each of at least 2 rates", r.Workload, len(r.Windows))
	}
	var loads []float64
	for _, window := range r.Windows {
		figures := r.WindowFigures[window.Name]
		loads = append(loads, (figures[Write+".count"]+figures[Read+".count"])/(window.To-window.From).Seconds())
	}
	p := newPlot(r.Workload+": latency against load (failures count as the maximum)", "offered writes and reads per second", slices.Max(loads))
	for _, name := range []string{Freshness, Read, Write} {
		var points []Point
		for _, window := range r.Windows {
			figures := r.WindowFigures[window.Name]
			points = append(points, Point{Count: int64(figures[name+".count"]), P50: figures[name+".p50"], P99: figures[name+".p99"]})
		}
		p.addMetric(name, loads, points)
	}
	return p.writeTo(output)
}
