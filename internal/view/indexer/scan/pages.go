package scan

import (
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	maxPagesPerFill = 64
	recordsPerPage  = 1000
	// accountsPerListing finds a full fill of repositories if the scope has a quarter of them.
	accountsPerListing = 4 * maxPagesPerFill
)

// fillPlan reads, from one snapshot, an account and a page for each of dids, and then the listing
// of accounts that proves that dids are the next ones. An account that was created in between
// would otherwise be missed, since its changes are omitted until the cursor passes it.
type fillPlan struct {
	dids    []ids.DID
	path    string // The cursor of the pages. If it is not empty, there is one DID.
	queries []viewstate.Query
	collect func(fillPlan, []viewstate.Result) []Step
}

func (s *scanner) planFill() fillPlan {
	if s.scope.DIDs != nil {
		s.upcoming = slices.DeleteFunc(slices.Clone(s.scope.DIDs), func(did ids.DID) bool { return did <= s.cursor.DID || !s.scope.contains(did) })
	}
	plan := fillPlan{dids: s.upcoming[:min(len(s.upcoming), s.pageCount)], collect: s.collectPages}
	switch {
	case s.cursor.RevealPath != "":
		plan = fillPlan{dids: s.revealed.listFirstDIDs(1), path: s.cursor.RevealPath, collect: s.collectRevealedPages}
	case s.cursor.RevealOffset > 0:
		plan = fillPlan{dids: s.revealed.listFirstDIDs(maxPagesPerFill), collect: s.collectRevealedPages}
	case s.cursor.Path != "":
		plan.dids, plan.path = []ids.DID{s.cursor.DID}, s.cursor.Path
	}
	for _, did := range plan.dids {
		plan.queries = append(plan.queries,
			viewstate.Query{Kind: viewstate.QueryAccount, DID: did},
			viewstate.Query{Kind: viewstate.QueryPaths, DID: did, Path: plan.path, Limit: recordsPerPage, WithValues: true})
	}
	if s.scope.DIDs == nil && s.cursor.Path == "" && s.cursor.RevealOffset == 0 {
		plan.queries = append(plan.queries, viewstate.Query{Kind: viewstate.QueryAccounts, DID: s.cursor.DID, Limit: accountsPerListing})
	}
	return plan
}

// collectPages advances the cursor over the results of plan, and returns their steps.
func (s *scanner) collectPages(plan fillPlan, results []viewstate.Result) (steps []Step) {
	if plan.path != s.cursor.Path {
		return nil // The repository was hidden meanwhile.
	}
	if s.cursor.Path != "" {
		return s.appendPage(nil, s.cursor.DID, results)
	}
	var listing *viewstate.Result
	if s.scope.DIDs == nil {
		listing, s.upcoming = &results[len(results)-1], nil
		for _, account := range listing.Accounts {
			if s.scope.contains(account.DID) {
				s.upcoming = append(s.upcoming, account.DID)
			}
		}
	}
	for index, did := range plan.dids {
		if len(s.upcoming) == 0 || s.upcoming[0] != did || !hasPage(results[2*index:]) {
			break
		}
		s.upcoming = s.upcoming[1:]
		if steps = s.appendPage(steps, did, results[2*index:]); s.cursor.Path != "" {
			s.pageCount = index + 1 // The pages after a long repository were read in vain.
			return steps
		}
	}
	s.pageCount = min(2*s.pageCount, maxPagesPerFill)
	switch {
	case len(s.upcoming) > 0:
	case listing != nil && listing.More:
		s.cursor.DID = listing.Accounts[len(listing.Accounts)-1].DID
	default:
		s.cursor.IsCopying, s.cursor.DID = false, ""
	}
	return steps
}

// appendPage takes the account and the page of did from the start of results.
func (s *scanner) appendPage(steps []Step, did ids.DID, results []viewstate.Result) []Step {
	var page *Page
	if !s.revealed.contains(did) {
		page, s.cursor.Path = s.newPage(s.cursor.Path, results)
	}
	s.cursor.DID = did
	return append(steps, Step{Page: page, Cursor: s.cursor})
}

// hasPage returns false if the fill reached its size limit before the page at the start of results.
func hasPage(results []viewstate.Result) bool { return !results[1].More || len(results[1].Records) > 0 }

// newPage returns the page that follows afterPath, or nil if the account is unknown. nextPath is
// empty unless another page follows.
func (s *scanner) newPage(afterPath string, results []viewstate.Result) (_ *Page, nextPath string) {
	account, records := &results[0], results[1]
	if !account.Found {
		return nil, ""
	}
	if s.scope.OmitsHidden && !account.Account.Visible() {
		records = viewstate.Result{}
	}
	return &Page{Account: *account.Account, Records: records.Records, IsFirst: afterPath == "", IsLast: !records.More}, records.Cursor
}
