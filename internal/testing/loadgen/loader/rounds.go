package loader

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"mumble.social/mumble/internal/testing/loadgen/population"
)

// timeLimitRounds is the number of parts into which a population with a loadTimeLimit is divided.
const timeLimitRounds = 16

// loadInRounds calls task for the referenced accounts of this share and for the others. If the population has a time
// limit, it divides the others into rounds, starts none after the limit, and removes the rest from the population.
func (l *Loader) loadInRounds(ctx context.Context, started time.Time, referenced []population.ID, task func(context.Context, population.ID) error) error {
	timeLimit, total := l.Workload.Population.LoadTimeLimit, l.Population.Len()
	loadedCount := l.Population.ReferencedCount()
	roundSize := total - loadedCount
	if timeLimit > 0 {
		roundSize = roundSize/timeLimitRounds + 1
	}
	for {
		end := min(loadedCount+roundSize, total)
		if err := l.forEachPaced(ctx, "loading repositories", interleave(referenced, l.listOwned(loadedCount, end)), task); err != nil || end == total {
			return err
		}
		loadedCount, referenced = end, nil
		isExpired, err := l.isTrueInAnyShare(ctx, fmt.Sprint("expired", loadedCount), time.Since(started) > timeLimit)
		if err != nil {
			return err
		}
		if isExpired {
			l.Printf("loadTimeLimit=%v has passed; continuing with %d of %d accounts", timeLimit, loadedCount, total)
			return l.Population.Truncate(loadedCount)
		}
	}
}

// listOwned returns this share's accounts with an ID in [first, end).
func (l *Loader) listOwned(first, end int) (owned []population.ID) {
	for id := range l.Population.Owned() {
		if int(id) >= first && int(id) < end {
			owned = append(owned, id)
		}
	}
	return owned
}

func (l *Loader) isTrueInAnyShare(ctx context.Context, name string, value bool) (bool, error) {
	values, err := l.Rendezvous.Exchange(ctx, name, strconv.AppendBool(nil, value))
	return slices.ContainsFunc(values, func(value []byte) bool { return string(value) == "true" }), err
}

// interleave returns the elements of both lists, each in its order and spread evenly.
func interleave(first, second []population.ID) []population.ID {
	merged := make([]population.ID, 0, len(first)+len(second))
	taken := 0
	for index, id := range first {
		end := (index + 1) * len(second) / len(first)
		merged, taken = append(append(merged, id), second[taken:end]...), end
	}
	return append(merged, second[taken:]...)
}
