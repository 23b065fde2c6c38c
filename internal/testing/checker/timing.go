package checker

import (
	"maps"
	"slices"

	"mumble.social/mumble/internal/testing/history"
)

// checkMonotonicRevisions checks that no query node reports a revision below
// one that it had already reported. Orphaned revisions, which a new epoch may
// undercut, were not collected.
func (c *checker) checkMonotonicRevisions() {
	for _, key := range slices.SortedFunc(maps.Keys(c.reportedRevisions), compareNodeAndDID) {
		floor := newRevisionFloor(c.reportedRevisions[key])
		for _, later := range c.reportedRevisions[key] {
			if earlier := floor.findBefore(later.Sent - c.getTolerance()); earlier.Rev > later.Rev {
				c.addViolation(ruleRevisionDecrease, key.did, []any{earlier, later}, "%s reported %s after %s", key.node, later.Rev, earlier.Rev)
			}
		}
	}
}

// checkFreshness counts a write that failed, or that some view never showed, as late.
func (c *checker) checkFreshness() {
	if c.options.FreshnessBound == 0 {
		return
	}
	bound := history.Time(c.options.FreshnessBound.Microseconds())
	var late []*history.Visibility
	for _, probe := range c.visibilities {
		isHealthy := func(window history.Window) bool {
			return window.Start <= probe.Scheduled && probe.Scheduled+bound <= window.End
		}
		if !slices.ContainsFunc(c.healthyWindows, isHealthy) {
			continue
		}
		c.report.Checked.Probes++
		times := slices.Collect(maps.Values(probe.Visible))
		if len(times) == 0 || slices.Min(times) == 0 || slices.Max(times)-probe.Scheduled > bound {
			late = append(late, probe)
		}
	}
	if len(late)*100 > c.report.Checked.Probes {
		c.addViolation(ruleFreshness, late[0].DID, []any{history.Event{Visibility: late[0]}},
			"%d of %d commits in healthy windows were not in every view within %v", len(late), c.report.Checked.Probes, c.options.FreshnessBound)
	}
}

func (c *checker) checkFetches() {
	for _, fetch := range c.fetches {
		for _, did := range fetch.DIDs {
			c.report.Checked.Fetches++
			if !c.damaged[did] {
				evidence := history.Event{Fetch: &history.Fetch{Time: fetch.Time, Method: fetch.Method, DIDs: []string{did}}}
				c.addViolation(ruleUndamagedFetch, did, []any{evidence}, "%s requested the content of a repository that no fault damaged", fetch.Method)
			}
		}
	}
}
