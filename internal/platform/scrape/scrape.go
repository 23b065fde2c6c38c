// Package scrape reads a node's /metrics. Its functions are safe for concurrent use.
package scrape

import (
	"context"
	"fmt"
	"math"
	"net/http"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"mumble.social/mumble/internal/atproto/xrpc"
)

const maxBodyBytes = 16 << 20

// Metrics is one reading of a node's metrics, by name. An absent metric reads as zero.
type Metrics map[string]*dto.MetricFamily

// Fetch reads the metrics of the node at nodeURL.
func Fetch(ctx context.Context, client *http.Client, nodeURL string) (Metrics, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, nodeURL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, xrpc.ReadError(response)
	}
	defer xrpc.DiscardBody(response)
	parser := expfmt.NewTextParser(model.UTF8Validation)
	metrics, err := parser.TextToMetricFamilies(http.MaxBytesReader(nil, response.Body, maxBodyBytes))
	if err != nil {
		return nil, fmt.Errorf("parsing the metrics of %s: %w", nodeURL, err)
	}
	return metrics, nil
}

// Sum adds the values of a metric over all labels. A histogram's value is its count.
func (m Metrics) Sum(name string) (sum float64) {
	for _, metric := range m[name].GetMetric() {
		sum += getValue(metric)
	}
	return sum
}

// SumByLabel adds the values of a metric for each value of one label.
func (m Metrics) SumByLabel(name, label string) map[string]float64 {
	sums := make(map[string]float64)
	for _, metric := range m[name].GetMetric() {
		for _, pair := range metric.GetLabel() {
			if pair.GetName() == label {
				sums[pair.GetValue()] += getValue(metric)
			}
		}
	}
	return sums
}

func getValue(metric *dto.Metric) float64 {
	return metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + float64(metric.GetHistogram().GetSampleCount())
}

// QuantileSince returns the upper bound of the bucket that holds a quantile of
// the observations made after the earlier reading. It returns NaN if there are none.
func (m Metrics) QuantileSince(earlier Metrics, name string, quantile float64) float64 {
	total := m.Sum(name) - earlier.Sum(name)
	if total <= 0 {
		return math.NaN()
	}
	earlierCounts, result := earlier.sumBuckets(name), math.Inf(1)
	for upperBound, count := range m.sumBuckets(name) {
		if count-earlierCounts[upperBound] >= quantile*total {
			result = min(result, upperBound)
		}
	}
	return result
}

// sumBuckets returns cumulative counts by upper bound.
func (m Metrics) sumBuckets(name string) map[float64]float64 {
	counts := make(map[float64]float64)
	for _, metric := range m[name].GetMetric() {
		for _, bucket := range metric.GetHistogram().GetBucket() {
			counts[bucket.GetUpperBound()] += float64(bucket.GetCumulativeCount())
		}
	}
	return counts
}
