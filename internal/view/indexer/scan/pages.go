package scan

import (
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	maxPagesPerFill = 64
	// recordsPerPage bounds the memory of one fill, with maxPagesPerFill.
	recordsPerPage = 1000
	// accountsPerListing finds a full fill of repositories if the scope has a quarter of them.
	accountsPerListing = 4 * maxPagesPerFill
)

// fillPlan reads, from one snapshot, an account and a page for each of dids, and then the listing
// of accounts that proves that dids are the next ones. An account that was created in between
// would otherwise be missed, since its changes are omitted until the cursor passes it.
type fillPlan struct {
	dids    []ids.DID
	queries []viewstate.Query
}

func (s *scanner) planFill() fillPlan {
	if s.scope.DIDs != nil {
		s.upcoming = slices.DeleteFunc(slices.Clone(s.scope.DIDs), func(did ids.DID) bool { return did <= s.cursor.DID || !s.scope.contains(did) })
	}
	plan := fillPlan{dids: s.upcoming[:min(len(s.upcoming), s.pageCount)]}
	if s.cursor.Path != "" {
		plan.dids = []ids.DID{s.cursor.DID}
	}
	for _, did := range plan.dids {
		plan.queries = append(plan.queries,
			viewstate.Query{Kind: viewstate.QueryAccount, DID: did},
			viewstate.Query{Kind: viewstate.QueryPaths, DID: did, Path: s.cursor.Path, Limit: recordsPerPage, WithValues: true})
	}
	if s.scope.DIDs == nil && s.cursor.Path == "" {
		plan.queries = append(plan.queries, viewstate.Query{Kind: viewstate.QueryAccounts, DID: s.cursor.DID, Limit: accountsPerListing})
	}
	return plan
}

// collectPages advances the cursor over the results of plan, and returns their steps.
func (s *scanner) collectPages(plan fillPlan, results []viewstate.Result) (steps []Step) {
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
		if len(s.upcoming) == 0 || s.upcoming[0] != did {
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
		s.cursor = Cursor{Position: s.cursor.Position}
	}
	return steps
}

// appendPage takes the account and the page of did from the start of results.
func (s *scanner) appendPage(steps []Step, did ids.DID, results []viewstate.Result) []Step {
	account, records := &results[0], &results[1]
	isFirst := s.cursor.Path == ""
	s.cursor.DID, s.cursor.Path = did, records.Cursor
	if !account.Found {
		return steps
	}
	page := &Page{Account: *account.Account, Records: records.Records, IsFirst: isFirst, IsLast: !records.More}
	return append(steps, Step{Page: page, Cursor: s.cursor})
}
