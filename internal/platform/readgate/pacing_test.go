package readgate

import (
	"fmt"
	"testing"
	"time"
)

// modelIndexer applies commits in batches of limited size, each of which waits in the processor's queue.
type modelIndexer struct {
	// getLoad returns the part of the processor that the arriving commits need, and isStalled whether none can be applied.
	getLoad   func(now time.Duration) float64
	isStalled func(now time.Duration) bool
	// maxLag is the greatest backlog, in seconds of arrivals. It is valid after modelNode.clients.Wait.
	maxLag float64
}

func (n *modelNode) startIndexer(indexer *modelIndexer, duration time.Duration) *modelIndexer {
	const commitCost, maxBatchCount = 200 * time.Microsecond, 10
	n.clients.Go(func() {
		for backlog, previous := 0.0, time.Duration(0); previous < duration; {
			now := n.gate.GetTime()
			rate := indexer.getLoad(now) / commitCost.Seconds()
			backlog, previous = backlog+rate*(now-previous).Seconds(), now
			indexer.maxLag = max(indexer.maxLag, backlog/rate)
			count := min(int64(backlog), maxBatchCount)
			if count == 0 || indexer.isStalled != nil && indexer.isStalled(now) {
				time.Sleep(time.Millisecond)
				continue
			}
			n.compute(time.Duration(count) * commitCost)
			backlog -= float64(count)
			n.mutex.Lock()
			n.load.CommitCount, n.load.StartedCount, n.load.BacklogCount = n.load.CommitCount+count, n.load.StartedCount+count, int64(backlog)
			n.mutex.Unlock()
		}
	})
	return indexer
}

func TestExcessOfReadsDoesNotDelayCommits(t *testing.T) {
	for _, commitLoad := range []float64{0.3, 0.65} {
		for _, excess := range []float64{1.15, 2} {
			runModel(t, func(n *modelNode) {
				name, spare := fmt.Sprintf("commitLoad=%v, excess=%v", commitLoad, excess), 1-commitLoad
				indexer := n.startIndexer(&modelIndexer{getLoad: func(time.Duration) float64 { return commitLoad }}, 45*second)
				usual := n.startClient(&modelClient{connectionCount: 512, tenantCount: 5000, load: 0.7 * spare}, 45*second)
				time.Sleep(20 * second)
				added := n.startClient(&modelClient{name: "added", connectionCount: 512, tenantCount: 5001, load: (excess - 0.7) * spare}, 20*second)
				n.clients.Wait()
				all := (&modelClient{results: append(added.results, usual.results...)})
				during, after := all.summarize(30*second, 40*second), all.summarize(42*second, 45*second)
				n.expect(name, during, during.goodput >= 0.87*spare && during.p99 < second)
				n.expect(name+", afterwards", after, after.refusalCount == 0 && after.p99 < 100*time.Millisecond)
				if t.Logf("%s: lag %.2f s", name, indexer.maxLag); indexer.maxLag > 1 {
					t.Errorf("%s: commits were %.1f s late, expected at most 1", name, indexer.maxLag)
				}
			})
		}
	}
}

func TestReadsKeepTheirRateBesideABurstOrABacklogOfCommits(t *testing.T) {
	isDisturbed := func(now time.Duration) bool { return now > 30*second && now < 35*second }
	for name, indexer := range map[string]*modelIndexer{
		"outage": {getLoad: func(time.Duration) float64 { return 0.3 }, isStalled: isDisturbed},
		"burst": {getLoad: func(now time.Duration) float64 {
			if isDisturbed(now) {
				return 0.9
			}
			return 0.3
		}},
	} {
		runModel(t, func(n *modelNode) {
			n.startIndexer(indexer, 50*second)
			client := n.startClient(&modelClient{connectionCount: 1024, tenantCount: 5000, load: 0.4}, 50*second)
			n.clients.Wait()
			all := client.summarize(0, time.Minute)
			n.expect(name, all, all.refusalCount == 0 && all.p99 < 100*time.Millisecond)
		})
	}
}

// The fills hold all connections of the pool, so the processor's own queue stays short.
func TestExcessIsRefusedWhileReadsWaitForLateFills(t *testing.T) {
	runModel(t, func(n *modelNode) {
		n.fillCost, n.load.HasLateFills = answerCost, true
		client := n.startClient(&modelClient{connectionCount: 1024, tenantCount: 5000, load: 0.75}, 20*second)
		n.clients.Wait()
		last := client.summarize(12*second, 20*second)
		n.expect("at the end", last, last.goodput >= 0.45 && last.p99 < second)
	})
}

func TestReadsThatWaitForAnotherNodeCauseNoRefusal(t *testing.T) {
	runModel(t, func(n *modelNode) {
		n.gate.AddFillingReads(1000)
		client := n.startClient(&modelClient{connectionCount: 1024, tenantCount: 5000, load: 0.88}, 10*second)
		n.clients.Wait()
		all := client.summarize(0, time.Minute)
		n.expect("all", all, all.refusalCount == 0)
	})
}

// Compactions and collections hold a processor for a whole time slice of the runtime, however few reads there are.
func TestOtherWorkThatDelaysReadsDoesNotRaiseTheRefusals(t *testing.T) {
	runModel(t, func(n *modelNode) {
		n.extraDelay = 25 * time.Millisecond
		client := n.startClient(&modelClient{connectionCount: 1024, tenantCount: 5000, load: 2}, 20*second)
		n.clients.Wait()
		last := client.summarize(10*second, 20*second)
		n.expect("at the end", last, last.goodput >= 0.8)
	})
}

func TestExcessOfUrgentReadsDoesNotDelayCommits(t *testing.T) {
	runModel(t, func(n *modelNode) {
		indexer := n.startIndexer(&modelIndexer{getLoad: func(time.Duration) float64 { return 0.5 }}, 30*second)
		time.Sleep(20 * second)
		n.startClient(&modelClient{connectionCount: 1024, tenantCount: 5000, load: 1, isUrgent: true}, 10*second)
		if n.clients.Wait(); indexer.maxLag > 1 {
			t.Errorf("commits were %.1f s late, expected at most 1", indexer.maxLag)
		}
	})
}

func TestRefusalsResumePromptlyWhenAnOverloadReturns(t *testing.T) {
	runModel(t, func(n *modelNode) {
		usual := n.startClient(&modelClient{connectionCount: 256, tenantCount: 5000, load: 0.9}, 30*second)
		time.Sleep(10 * second)
		n.startClient(&modelClient{name: "first", connectionCount: 256, tenantCount: 5001, load: 0.6}, 6*second)
		time.Sleep(8 * second)
		n.startClient(&modelClient{name: "second", connectionCount: 256, tenantCount: 5002, load: 0.6}, 6*second)
		n.clients.Wait()
		start, after := usual.summarize(18*second, 19*second), usual.summarize(25*second, 30*second)
		n.expect("start", start, start.refusalCount > 0)
		n.expect("afterwards", after, after.refusalCount == 0)
	})
}

func TestReadsKeepTheirRateBesideALastingFloodOfCommits(t *testing.T) {
	runModel(t, func(n *modelNode) {
		n.startIndexer(&modelIndexer{getLoad: func(now time.Duration) float64 {
			if now > 60*second {
				return 2
			}
			return 0.3
		}}, 120*second)
		client := n.startClient(&modelClient{connectionCount: 1024, tenantCount: 5000, load: 0.4}, 120*second)
		n.clients.Wait()
		all := client.summarize(0, time.Hour)
		n.expect("all", all, all.refusalCount == 0 && all.p99 < 100*time.Millisecond)
	})
}

func TestReadsYieldIfBothLoadsHaveGrown(t *testing.T) {
	runModel(t, func(n *modelNode) {
		indexer := n.startIndexer(&modelIndexer{getLoad: func(now time.Duration) float64 { return min(0.15+0.025*now.Seconds(), 0.65) }}, 50*second)
		for index := range 5 {
			n.startClient(&modelClient{connectionCount: 200, tenantCount: 5000 + index, load: 0.14}, 50*second-n.gate.GetTime())
			time.Sleep(5 * second)
		}
		n.clients.Wait()
		if t.Logf("lag %.2f s", indexer.maxLag); indexer.maxLag > 1 {
			t.Errorf("commits were %.1f s late, expected at most 1", indexer.maxLag)
		}
	})
}

func TestRiseOfReadsTakesTheProcessorFromCompactions(t *testing.T) {
	runModel(t, func(n *modelNode) {
		n.startIndexer(&modelIndexer{getLoad: func(time.Duration) float64 { return 0.01 }}, 20*second)
		n.startClient(&modelClient{connectionCount: 512, tenantCount: 5000, load: 0.05}, 20*second)
		time.Sleep(9 * second)
		n.clients.Go(func() {
			for n.gate.GetTime() < 20*second {
				n.compute(15 * time.Millisecond)
			}
		})
		time.Sleep(second)
		added := n.startClient(&modelClient{name: "added", connectionCount: 512, tenantCount: 5001, load: 0.6}, 10*second)
		n.clients.Wait()
		all := added.summarize(0, time.Minute)
		n.expect("added", all, all.refusalCount == 0 && all.p99 < 500*time.Millisecond)
	})
}

func TestCommitsArePrioritizedOnlyWhileReadsYield(t *testing.T) {
	for _, test := range []struct {
		name                      string
		commitLoad, addedReadLoad float64
		minEndTime, maxEndTime    time.Duration
	}{
		{"excess of reads", 0.5, 1, 94 * second, 100 * second},
		{"excess of commits", 0.9, 0.01, 0, 90*second + recentWindow}, // Their growth shows only after a part of recentWindow.
	} {
		runModel(t, func(n *modelNode) {
			n.startIndexer(&modelIndexer{getLoad: func(now time.Duration) float64 {
				if now > 90*second && now < 95*second {
					return test.commitLoad
				}
				return 0.5
			}}, 110*second)
			n.startClient(&modelClient{connectionCount: 512, tenantCount: 5000, load: 0.3}, 110*second)
			time.Sleep(90 * second) // The baseline has settled by then.
			n.startClient(&modelClient{name: "added", connectionCount: 512, tenantCount: 5001, load: test.addedReadLoad}, 5*second)
			n.clients.Wait()
			n.mutex.Lock()
			defer n.mutex.Unlock()
			if n.prioritizedAt < test.minEndTime || n.prioritizedAt > test.maxEndTime {
				t.Errorf("%s: prioritizedAt = %v, expected %v to %v", test.name, n.prioritizedAt, test.minEndTime, test.maxEndTime)
			}
		})
	}
}
