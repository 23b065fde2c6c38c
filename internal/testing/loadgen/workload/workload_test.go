package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

const minimal = "name: test\nduration: 10s\npopulation: {classes: [{name: person, count: 10, posts: 1}]}\n"

func TestCommittedWorkloadsAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../../workloads/*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d workloads: %v", len(paths), err)
	}
	manyMachines, _ := filepath.Glob("../../../../workloads/many-machines/*.yaml")
	paths = append(paths, slices.DeleteFunc(manyMachines, func(path string) bool { return strings.HasSuffix(path, "topology.yaml") })...)
	for _, path := range paths {
		if workload, err := ReadFile(path); err != nil {
			t.Error(err)
		} else if workload.Name+".yaml" != filepath.Base(path) {
			t.Errorf("%s has the name %s", path, workload.Name)
		}
	}
}

func TestParseNamesTheCause(t *testing.T) {
	for addition, expected := range map[string]string{
		"warmpu: 1s":                                                          "line 4: field warmpu not found",
		"reads: {pageSize: {typ: uniform}}":                                   "field typ not found",
		"reads: {pageSize: {type: normal}}":                                   `reads.pageSize: type is "normal"`,
		"reads: {pageSize: {mean: 3, max: 9}}":                                "reads.pageSize: type is missing",
		"reads: {mix: {getFeeds: 1}}":                                         `reads.mix: "getFeeds" is not one of`,
		"writes: {rate: -1}":                                                  "writes.rate: -1 is outside",
		"writes: {rate: .nan}":                                                "writes.rate: NaN is outside",
		"writes: {rate: [{at: 2s}, {at: 1s}]}":                                "at=1s precedes",
		"topology: {hostReplicas: 2}":                                         "hostReplicas is 2",
		"events: [{duration: 1s}]":                                            "events[0]: expected exactly one",
		"events: [{duration: 11s, hotPost: {author: nobody}}]":                `"nobody" is not a class`,
		"faults: [{kind: kil, target: x}]":                                    `faults[0].kind: "kil"`,
		"faults: [{kind: restore, target: x}]":                                "faults[0].age: missing",
		"faults: [{kind: changeStatus, statuses: [deleted, active]}]":         "active cannot follow deleted",
		"faults: [{kind: changeStatus, duration: 1s, statuses: [takendown]}]": "must end with active",
		"faults: [{kind: rotateKey, class: nobody}]":                          `"nobody" is not a class`,
		"faults: [{kind: migrate, interruption: cancel}]":                     `interruption: "cancel" is not one of`,
		"events: [{duration: 1s, import: {class: person}}]":                   "import.rate: 0 is outside",
		"faults: [{kind: kill}]":                                              "faults[0].target: missing",
		"faults: [{kind: migrate, class: person}]":                            "count 1 and a host",
		"faults: [{kind: lyingHost, target: x, lies: [forge]}]":               `"forge" is not one of`,
		"thresholds: [{figure: read.p99, max: 1s, window: late}]":             `window "late"`,
		fmt.Sprint("warmup: ", MaxDuration-10*time.Second+time.Millisecond):   "duration: 10s is outside",
		fmt.Sprint("reads: {rate: ", MaxRate+1, "}"):                          "reads.rate",
	} {
		if _, err := Parse([]byte(minimal + addition)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected one that contains %q", addition, err, expected)
		}
	}
}

func TestParseAcceptsValuesAtTheLimits(t *testing.T) {
	text := fmt.Sprintf("%swarmup: %v\nreads: {rate: %d, mix: {getPosts: 1}}\nthresholds: [{figure: x, max: 1.5s}]", minimal, MaxDuration-10*time.Second, MaxRate)
	workload, err := Parse([]byte(strings.ReplaceAll(text, "\n", "\r\n")))
	if err != nil {
		t.Fatal(err)
	}
	if len(workload.Reads.Mix) != 1 || *workload.Thresholds[0].Max != 1500 {
		t.Errorf("mix = %v and max = %v, expected one endpoint and 1500", workload.Reads.Mix, *workload.Thresholds[0].Max)
	}
}

func TestRateInterpolatesAndSteps(t *testing.T) {
	rate := Rate{{0, 100}, {10 * time.Second, 200}, {10 * time.Second, 50}}
	for offset, expected := range map[time.Duration]float64{-time.Second: 100, 5 * time.Second: 150, 10 * time.Second: 50, time.Hour: 50} {
		if actual := rate.At(offset); actual != expected {
			t.Errorf("At(%v) = %v, expected %v", offset, actual, expected)
		}
	}
}

func TestDistributionsHaveTheStatedMean(t *testing.T) {
	const sampleCount = 100_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, distribution := range []Distribution{
		{Type: "uniform", Min: 2, Max: 4}, {Type: "exponential", Mean: 3}, {Type: "lognormal", Mean: 3, Sigma: 1}, {Type: "pareto", Min: 2, Alpha: 3},
	} {
		sum := 0.0
		for range sampleCount {
			sum += distribution.Sample(random)
		}
		if math.Abs(sum/sampleCount-3) > 0.1 {
			t.Errorf("%+v has the mean %v, expected 3", distribution, sum/sampleCount)
		}
	}
}

func TestRandomFaultsDoNotOverlap(t *testing.T) {
	workload, err := Parse([]byte(minimal + "randomFaults: {to: 10s, meanGap: 1s, choices: [{kind: kill, target: x, duration: 1s}, {kind: pause, target: x}]}"))
	if err != nil {
		t.Fatal(err)
	}
	faults := workload.ListFaults()
	if len(faults) < 4 || faults[0].Kind == faults[1].Kind {
		t.Fatalf("faults = %+v, expected at least 4, starting with one of each kind", faults)
	}
	for index, fault := range faults[1:] {
		if previous := faults[index]; fault.At <= previous.At+previous.Duration || fault.At+fault.Duration > 10*time.Second {
			t.Errorf("%+v overlaps %+v or the end", fault, previous)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(minimal))
	f.Add([]byte(minimal + "randomFaults: {to: 10s, meanGap: 1s, choices: [{kind: kill, target: x}]}"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if workload, err := Parse(content); err == nil {
			for _, fault := range workload.ListFaults() {
				if fault.At+fault.Duration > workload.Duration {
					t.Errorf("%+v ends after the run", fault)
				}
			}
		}
	})
}

func TestNoFaultHasBegunBeforeTheFirstFaultOrNote(t *testing.T) {
	const firstAt = 10 * time.Second
	for name, w := range map[string]*Workload{
		"fault":         {Faults: []Fault{{At: 2 * firstAt}, {At: firstAt}}},
		"old disk":      {Faults: []Fault{{At: 3 * firstAt, Age: 2 * firstAt}}},
		"random faults": {RandomFaults: &RandomFaults{From: firstAt, To: time.Minute, MeanGap: time.Second, Choices: []Fault{{}}}},
		"note":          {Notes: []Note{{At: firstAt}}},
	} {
		if isBefore, isAt := w.HasFaultBegun(firstAt-1), w.HasFaultBegun(firstAt); isBefore || !isAt {
			t.Errorf("%s: HasFaultBegun is %t before %v and %t then", name, isBefore, firstAt, isAt)
		}
	}
	if new(Workload).HasFaultBegun(time.Hour) {
		t.Error("a fault has begun in a workload without one")
	}
}
