package cache

import (
	"fmt"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

func newLoggingGeneration() *generation {
	g := new(generation)
	g.latestChanges.Store(new(changeLog))
	return g
}

func formatTestDID(number int) ids.DID { return ids.DID(fmt.Sprint("did:plc:", number)) }

// logTestBatch logs changeCount changes of sourceCount sources in turn. Their revisions count from firstRev.
func logTestBatch(g *generation, firstRev, changeCount, sourceCount int) {
	changes := make([]viewstate.Change, changeCount)
	for index := range changes {
		changes[index].Account = viewstate.Account{DID: formatTestDID((firstRev + index) % sourceCount), Rev: ids.TID(firstRev + index)}
	}
	g.logBatch(changes, g.batchCount.Add(1))
}

// Otherwise each delayed read would delay the others further.
func TestCostOfASlowReadIsIndependentOfOtherAccountsCommits(t *testing.T) {
	const batchCount, changesPerBatch, maxAllocations = 10, 1000, 20
	g := newLoggingGeneration()
	var started lateItems
	started.beginAssembly(g)
	for number := range batchCount {
		logTestBatch(g, number*changesPerBatch, changesPerBatch, batchCount*changesPerBatch)
	}
	source := HashDID(formatTestDID(1))
	allocationCount := testing.AllocsPerRun(5, func() {
		if read := started; len(read.listChanges(source)) != 1 {
			t.Errorf("listChanges() = %v, expected one change", read.listChanges(source))
		}
	})
	if allocationCount > maxAllocations {
		t.Errorf("listChanges() made %.0f allocations, expected at most %d", allocationCount, maxAllocations)
	}
}

// There are so many sources that some share a slot of the index.
func TestReadListsExactlyTheChangesOfASourceSinceItsStart(t *testing.T) {
	const sourceCount, changesPerBatch = 5000, 7000
	g := newLoggingGeneration()
	logTestBatch(g, 0, changesPerBatch, sourceCount)
	logTestBatch(g, changesPerBatch, changesPerBatch, sourceCount)
	var read lateItems
	read.beginAssembly(g) // The second batch may still be in progress.
	for endRev := 3 * changesPerBatch; endRev <= 5*changesPerBatch; endRev += changesPerBatch {
		logTestBatch(g, 0, 0, sourceCount)
		logTestBatch(g, endRev-changesPerBatch, changesPerBatch, sourceCount)
		for firstRev := changesPerBatch; firstRev < changesPerBatch+sourceCount; firstRev++ {
			var actual, expected []int
			for rev := firstRev; rev < endRev; rev += sourceCount {
				expected = append(expected, rev)
			}
			for _, change := range read.listChanges(HashDID(formatTestDID(firstRev % sourceCount))) {
				actual = append(actual, int(change.Account.Rev))
			}
			if !slices.Equal(actual, expected) {
				t.Fatalf("listChanges() has the revisions %v, expected %v", actual, expected)
			}
		}
	}
}
