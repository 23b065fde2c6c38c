package report

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// MergeFiles returns the evaluated union of the reports of one run. It does not pass if a share is missing.
func MergeFiles(paths []string) (*Report, error) {
	var merged *Report
	for _, path := range paths {
		next, err := ReadFile(path)
		if err != nil {
			return nil, err
		}
		if merged == nil {
			merged = next
		} else if err := merged.merge(next); err != nil {
			return nil, fmt.Errorf("report %s: %w", path, err)
		}
	}
	merged.Evaluate()
	if merged.isPartial() {
		merged.Passed = false
		merged.Problems = append(merged.Problems, fmt.Sprintf("only shares %v were given", merged.Shares))
	}
	return merged, nil
}

// isPartial reports whether the report lacks shares of its run.
func (r *Report) isPartial() bool {
	return !strings.HasSuffix(r.Shares[0], "/"+strconv.Itoa(len(r.Shares)))
}

func (r *Report) merge(other *Report) error {
	if other.Workload != r.Workload || other.Seed != r.Seed {
		return fmt.Errorf("workload %q with seed %d differs from workload %q with seed %d", other.Workload, other.Seed, r.Workload, r.Seed)
	}
	if difference := other.Started.Sub(r.Started).Abs(); difference > time.Second {
		return fmt.Errorf("shares %v and %v started %v apart, so they are not from one run", r.Shares, other.Shares, difference)
	}
	for _, share := range other.Shares {
		if slices.Contains(r.Shares, share) {
			return fmt.Errorf("share %s is given twice", share)
		}
	}
	r.Shares = append(r.Shares, other.Shares...)
	r.Errors = append(r.Errors, other.Errors...)
	r.Faults = append(r.Faults, other.Faults...)
	r.WrongAnswers = append(r.WrongAnswers, other.WrongAnswers...)
	r.WrongAnswers = r.WrongAnswers[:min(len(r.WrongAnswers), maxExamples)]
	for name, count := range other.Failures {
		r.Failures[name] += count
	}
	for name, count := range other.Counts {
		r.Counts[name] += count
	}
	for name, count := range other.Counters {
		r.Counters[name] += count
	}
	for name, value := range other.Maxima {
		r.Maxima[name] = max(r.Maxima[name], value)
	}
	addUsages(r.Resources, other.Resources)
	for window, usages := range other.WindowResources {
		if r.WindowResources[window] == nil {
			r.WindowResources[window] = map[string]Usage{}
		}
		addUsages(r.WindowResources[window], usages)
	}
	for name, metric := range other.Metrics {
		merged := r.getMetric(name)
		merged.Total.merge(metric.Total)
		for index, tally := range metric.Seconds {
			merged.getSecond(index).merge(tally)
		}
	}
	return nil
}

func addUsages(sums, usages map[string]Usage) {
	for role, usage := range usages {
		sums[role] = sums[role].Plus(usage)
	}
}

// Plus returns the combined usage of two disjoint sets of nodes.
func (u Usage) Plus(other Usage) Usage {
	u.Nodes += other.Nodes
	u.Services += other.Services
	u.CPUSeconds += other.CPUSeconds
	u.MemoryBytes += other.MemoryBytes
	u.DiskBytes += other.DiskBytes
	u.ReceivedBytes += other.ReceivedBytes
	u.SentBytes += other.SentBytes
	return u
}
