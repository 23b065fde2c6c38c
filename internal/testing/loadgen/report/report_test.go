package report

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/testing/loadgen/workload"
)

var testStart = time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC)

// recordShare returns a report of 100 reads in each of 10 seconds. getLatency returns Never for a failure.
func recordShare(share string, getLatency func(second int) time.Duration, thresholds ...workload.Threshold) *Report {
	windows := []workload.Window{{Name: "early", To: 3 * time.Second}, {Name: "late", From: 7 * time.Second, To: 10 * time.Second}}
	result := New(&workload.Workload{Name: "<test>", Windows: windows, Thresholds: thresholds}, share, "")
	recorder := NewRecorder(result)
	recorder.SetWindow(testStart, 10*time.Second)
	for index := -100; index < 1100; index++ {
		recorder.Record("read.getPosts", testStart.Add(time.Duration(index)*10*time.Millisecond), getLatency(index/100), 1000)
	}
	result.Evaluate()
	return result
}

func saveReport(t *testing.T, result *Report) string {
	t.Helper()
	content, err := json.Marshal(result)
	path := filepath.Join(t.TempDir(), "report.json")
	if err != nil || os.WriteFile(path, content, 0o600) != nil {
		t.Fatalf("cannot save the report: %v", err)
	}
	return path
}

func TestMergeCombinesHistograms(t *testing.T) {
	fast := saveReport(t, recordShare("1/2", func(int) time.Duration { return 10 * time.Millisecond }))
	slow := saveReport(t, recordShare("2/2", func(int) time.Duration { return time.Second }))
	merged, err := MergeFiles([]string{fast, slow})
	if err != nil || !merged.Passed {
		t.Fatalf("MergeFiles: %v, %+v", err, merged)
	}
	for name, expected := range map[string]float64{"read.count": 2000, "read.rate": 200, "read.getPosts.p50": 10, "read.p99": 1000, "read.mean_bytes": 1000} {
		if actual := merged.Figures[name]; math.Abs(actual-expected) > expected/100 {
			t.Errorf("%s = %v, expected %v", name, actual, expected)
		}
	}
	if _, err := MergeFiles([]string{fast, fast}); err == nil {
		t.Error("one share was merged twice")
	}
	if partial, err := MergeFiles([]string{fast}); err != nil || partial.Passed {
		t.Errorf("a merge without a share passed, or failed with %v", err)
	}
}

func TestFailuresCountAgainstPercentilesAndShowRecoveryTime(t *testing.T) {
	result := recordShare("1/1", func(second int) time.Duration {
		if second == 4 || second == 5 {
			return Never
		}
		return time.Millisecond
	})
	if result.Figures["read.p90"] != Milliseconds(Never) || result.Figures["read.failure_ratio"] != 0.2 || result.Figures["read.recovery_ms"] != 2000 {
		t.Errorf("figures = %v, expected a p90 of never, a failure ratio of 0.2 and a recovery in 2 s", result.Figures)
	}
}

func TestThresholdsDecideTheVerdict(t *testing.T) {
	doubling := func(second int) time.Duration { return time.Duration(1+second/5) * 100 * time.Millisecond }
	for _, test := range []struct {
		threshold workload.Threshold
		expected  string
	}{
		{workload.Threshold{Figure: "read.p99", Max: new(workload.Bound(205))}, ""},
		{workload.Threshold{Figure: "read.p99", Max: new(workload.Bound(195))}, "above the maximum"},
		{workload.Threshold{Figure: "read.rate", Min: new(workload.Bound(101))}, "below the minimum"},
		{workload.Threshold{Figure: "raed.p99", Max: new(workload.Bound(1))}, "not measured"},
		{workload.Threshold{Figure: "read.p99", Window: "late", Max: new(workload.Bound(1)), Factor: 2.1, BaselineWindow: "early"}, ""},
		{workload.Threshold{Figure: "read.p99", Window: "late", Max: new(workload.Bound(1)), Factor: 1.9, BaselineWindow: "early"}, "above the maximum"},
	} {
		result := recordShare("1/1", doubling, test.threshold)
		if result.Passed != (test.expected == "") || !strings.Contains(strings.Join(result.Problems, ""), test.expected) {
			t.Errorf("%+v: problems = %q, expected %q", test.threshold, result.Problems, test.expected)
		}
	}
}

func TestPlotsAreWellFormed(t *testing.T) {
	result := recordShare("1/1", func(int) time.Duration { return time.Second })
	var overTime, againstLoad bytes.Buffer
	if result.PlotOverTime(&overTime) != nil || result.PlotAgainstLoad(&againstLoad) != nil {
		t.Fatal("plotting failed")
	}
	for _, image := range []bytes.Buffer{overTime, againstLoad} {
		var document struct {
			Lines []struct{} `xml:"polyline"`
		}
		if err := xml.Unmarshal(image.Bytes(), &document); err != nil || len(document.Lines) != 2 {
			t.Errorf("the plot has %d lines, expected 2: %v", len(document.Lines), err)
		}
	}
}

func TestWindowWithALaggingGeneratorIsNotMeasured(t *testing.T) {
	limit := new(workload.Bound(1000))
	for _, test := range []struct {
		threshold      workload.Threshold
		expectedPassed bool
	}{
		{workload.Threshold{Figure: "read.p99", Window: "early", Max: limit}, true},
		{workload.Threshold{Figure: "read.failed", Window: "late", Max: limit}, true},
		{workload.Threshold{Figure: "read.p99", Window: "late", Max: limit}, false},
		{workload.Threshold{Figure: "read.p99", Window: "early", Max: limit, Factor: 2, BaselineWindow: "late"}, false},
	} {
		result := recordShare("1/1", func(int) time.Duration { return 20 * time.Millisecond }, test.threshold)
		recorder := NewRecorder(result)
		recorder.SetWindow(testStart, 10*time.Second)
		recorder.Record(GeneratorLag, testStart, 9*time.Millisecond, 0)
		recorder.Record(GeneratorLag, testStart.Add(8*time.Second), 11*time.Millisecond, 0)
		result.Evaluate()
		periods := strings.Join(result.NotMeasured, "; ")
		if result.Passed != test.expectedPassed || !strings.Contains(periods, "window late") || strings.Contains(periods, "window early") {
			t.Errorf("%+v: problems = %q and notMeasured = %q, expected passed=%t and the late window", test.threshold, result.Problems, periods, test.expectedPassed)
		}
	}
}

func TestProgressCountsStalledWritesAndLateFailuresOnce(t *testing.T) {
	recorder := NewRecorder(New(&workload.Workload{}, "1/1", ""))
	recorder.SetWindow(testStart, time.Minute)
	expectSummary := func(from time.Duration, expected string) {
		t.Helper()
		if actual := recorder.Summarize(from, from+10*time.Second); !strings.Contains(actual, expected) {
			t.Errorf("summary from %v = %q, expected %q", from, actual, expected)
		}
	}
	recorder.GetUnfinishedCounter(Write).Add(1)
	expectSummary(0, "0 failed, 1 unfinished")
	recorder.GetUnfinishedCounter(Write).Add(-1)
	recorder.RecordFailure(Write, testStart, "timeout")
	expectSummary(10*time.Second, "1 failed, 0 unfinished")
	expectSummary(20*time.Second, "0 failed, 0 unfinished")
}

func TestReadCPUSubtractsTheBaselineWindow(t *testing.T) {
	windows := []workload.Window{{Name: "reads", To: 5 * time.Second, BaselineWindow: "writes"}, {Name: "writes", From: 5 * time.Second, To: 7 * time.Second}}
	result := New(&workload.Workload{Windows: windows}, "1/1", "")
	recorder := NewRecorder(result)
	recorder.SetWindow(testStart, 7*time.Second)
	for index := range 5000 {
		recorder.Record(Read, testStart.Add(time.Duration(index)*time.Millisecond), time.Millisecond, 0)
	}
	result.WindowResources["reads"] = map[string]Usage{"view": {CPUSeconds: 1}, "indexer": {CPUSeconds: 4}, "relay": {CPUSeconds: 9}}
	result.WindowResources["writes"] = map[string]Usage{"view": {CPUSeconds: 0.2}, "indexer": {CPUSeconds: 1.2}}
	result.Evaluate()
	for name, expected := range map[string]float64{"read.cpu_us": 1000, "read.net_cpu_us": 300} {
		if actual := result.WindowFigures["reads"][name]; math.Abs(actual-expected) > 0.01 {
			t.Errorf("%s is %v, expected %v", name, actual, expected)
		}
	}
}

func TestFailuresWithoutAThresholdAreNotPrintedAsPassed(t *testing.T) {
	result := recordShare("1/1", func(int) time.Duration { return time.Millisecond })
	for _, failedCount := range []int64{0, 3} {
		result.Failures["read: timeout"] = failedCount
		var text strings.Builder
		if err := result.WriteText(&text); err != nil || strings.Contains(text.String(), "PASSED") != (failedCount == 0) {
			t.Errorf("with %d failures, WriteText returned %v and printed:\n%s", failedCount, err, &text)
		}
	}
}
