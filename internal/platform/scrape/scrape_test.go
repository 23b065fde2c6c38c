package scrape_test

import (
	"math"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"mumble.social/mumble/internal/platform/scrape"
)

func TestSumsAndQuantiles(t *testing.T) {
	registry := prometheus.NewRegistry()
	counter := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: "events_total"}, []string{"reason", "source"})
	histogram := promauto.With(registry).NewHistogram(prometheus.HistogramOpts{Name: "age_seconds", Buckets: []float64{1, 2, 4}})
	server := httptest.NewServer(promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	defer server.Close()
	fetch := func() scrape.Metrics {
		metrics, err := scrape.Fetch(t.Context(), server.Client(), server.URL)
		if err != nil {
			t.Fatal(err)
		}
		return metrics
	}
	counter.WithLabelValues("forged", "a").Add(1)
	counter.WithLabelValues("forged", "b").Add(2)
	counter.WithLabelValues("late", "b").Add(4)
	histogram.Observe(100)
	earlier := fetch()
	histogram.Observe(0.5)
	histogram.Observe(1.5)
	later := fetch()

	if total, forged := later.Sum("events_total"), later.SumByLabel("events_total", "reason")["forged"]; total != 7 || forged != 3 {
		t.Errorf("total = %v, forged = %v; expected 7 and 3", total, forged)
	}
	if actual := later.QuantileSince(earlier, "age_seconds", 0.99); actual != 2 {
		t.Errorf("p99 = %v, expected 2", actual)
	}
	if actual := later.QuantileSince(later, "age_seconds", 0.99); !math.IsNaN(actual) {
		t.Errorf("p99 of no observations = %v, expected NaN", actual)
	}
}
