package checker

import (
	"cmp"
	"maps"
	"slices"

	"mumble.social/mumble/internal/testing/history"
)

const statusActive = "active"

// statusPeriod is the time in which an account has the status that one request set.
type statusPeriod struct {
	*history.StatusChange
	// endRev is the lowest revision that certainly follows the period, or "" if there is none.
	endRev string
}

func (p statusPeriod) isActive() bool { return p.Status == statusActive }

// precedes reports whether the period certainly ended before later began.
func (p statusPeriod) precedes(later statusPeriod) bool {
	return p.Outcome == history.Acknowledged && p.Received <= later.Sent && p.StatusChange != later.StatusChange
}

// buildStatusPeriods orders the status changes with the commits. The first period is that of a new account.
func (a *account) buildStatusPeriods() {
	a.statusPeriods = []statusPeriod{{StatusChange: &history.StatusChange{DID: a.did, Status: statusActive, Outcome: history.Acknowledged}}}
	for _, change := range a.statusChanges {
		if change.Outcome != history.Failed {
			a.statusPeriods = append(a.statusPeriods, statusPeriod{StatusChange: change})
		}
	}
	slices.SortStableFunc(a.statusPeriods, func(x, y statusPeriod) int { return cmp.Compare(x.Sent, y.Sent) })
	for index, period := range a.statusPeriods {
		successor, found := a.findSuccessor(period)
		followsSuccessor := func(write *history.Write) bool { return write.Sent >= successor.Received }
		if !found {
			continue
		}
		if writeIndex := slices.IndexFunc(a.acknowledged, followsSuccessor); writeIndex >= 0 {
			a.statusPeriods[index].endRev = a.acknowledged[writeIndex].Receipt.Rev
		}
	}
}

// findSuccessor returns the first period that certainly replaced period.
func (a *account) findSuccessor(period statusPeriod) (successor statusPeriod, found bool) {
	for _, later := range a.statusPeriods {
		if later.Outcome == history.Acknowledged && period.precedes(later) {
			return later, true
		}
	}
	return statusPeriod{}, false
}

// listStatusPeriods returns the active or the inactive periods that a response may reflect, oldest first, if it
// reports rev and was received at the given time. A status may overtake commits, but never lags behind them.
func (c *checker) listStatusPeriods(a *account, isActive bool, rev string, received history.Time) (periods []statusPeriod) {
	for _, period := range a.statusPeriods {
		if period.isActive() == isActive && period.Sent <= received+c.getTolerance() && (period.endRev == "" || rev < period.endRev) {
			periods = append(periods, period)
		}
	}
	return periods
}

// mayHide reports whether such a response may treat the account as inactive, or as withheld at a change of epoch.
func (c *checker) mayHide(a *account, rev string, received history.Time) bool {
	return len(a.identityChanges) > 0 || len(c.listStatusPeriods(a, false, rev, received)) > 0
}

// statusReport is a response that shows an account, or says that it is inactive.
type statusReport struct {
	observation
	IsActive bool `json:"active"`
}

// checkReportedStatus checks a response that states whether the account of its request is active.
func (r *response) checkReportedStatus(did string, isActive bool) {
	a := r.accounts[did]
	if a == nil || r.populationReused || len(a.identityChanges) > 0 {
		return
	}
	rev := r.revisions[did]
	if !isActive && !r.mayHide(a, rev, r.read.Received) {
		r.reportViolation(ruleWrongStatus, did, nil, "the response hides the account, which is active at revision %q", rev)
	} else if len(a.statusChanges) > 0 {
		key := nodeAndDID{r.read.Node, did}
		r.statusReports[key] = append(r.statusReports[key], statusReport{observation{r.read.Interval, r.read.Node, rev}, isActive})
	}
}

// checkHiddenAccountsStayHidden checks that a query node shows an account that it has hidden only after a reactivation.
func (c *checker) checkHiddenAccountsStayHidden() {
	for _, key := range slices.SortedFunc(maps.Keys(c.statusReports), compareNodeAndDID) {
		a, reports := c.accounts[key.did], c.statusReports[key]
		for _, hidden := range reports {
			if hidden.IsActive {
				continue
			}
			cause := c.listStatusPeriods(a, false, hidden.Rev, hidden.Received)[0]
			mayFollowCause := func(period statusPeriod) bool { return !period.precedes(cause) }
			index := slices.IndexFunc(reports, func(shown statusReport) bool {
				return shown.IsActive && shown.Sent > hidden.Received+c.getTolerance() &&
					!slices.ContainsFunc(c.listStatusPeriods(a, true, shown.Rev, shown.Received), mayFollowCause)
			})
			if index >= 0 {
				evidence := []any{history.Event{StatusChange: cause.StatusChange}, hidden, reports[index]}
				c.addViolation(ruleRepublishedAccount, a.did, evidence, "%s shows the account again, although no client reactivated it", key.node)
				break
			}
		}
	}
}

// checkFinalStatus checks that the host ends with a status that no acknowledged change replaced.
func (c *checker) checkFinalStatus(a *account) {
	mayBeFinal := func(period statusPeriod) bool {
		_, isReplaced := a.findSuccessor(period)
		return !isReplaced && period.isActive() == a.finalExport.Active
	}
	if !c.populationReused && !slices.ContainsFunc(a.statusPeriods, mayBeFinal) {
		evidence := []any{history.Event{StatusChange: a.statusPeriods[len(a.statusPeriods)-1].StatusChange}}
		c.addViolation(ruleLostStatus, a.did, evidence, "%s ends with active=%t", a.finalExport.Node, a.finalExport.Active)
	}
}
