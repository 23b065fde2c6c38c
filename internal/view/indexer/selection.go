package indexer

import (
	"context"
	"fmt"
	"iter"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/selection"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// collectionsKey is in the resume state of a partition that stores only some collections. Its value is their String.
const collectionsKey = "viewCollections"

// checkCollections fails if the stored records were selected by other collections than the configured ones. It reports
// whether the partition is new, and must store those.
func (x *Indexer) checkCollections() (mustStore bool, err error) {
	stored, err := repostore.LoadResumeStateValue(x.group.Store(), collectionsKey)
	configured := x.config.Collections.String()
	if err != nil || string(stored) == configured {
		return false, err
	}
	if stored == nil {
		isEmpty := true
		err := repostore.VisitAccountDIDs(x.group.Store(), func(ids.DID) bool {
			isEmpty = false
			return false
		})
		if err != nil || isEmpty {
			return true, err
		}
	}
	describe := func(flags string) string {
		if flags == "" {
			return "all collections"
		}
		return flags
	}
	return false, fmt.Errorf("the data directory has %s, and cannot change to %s; start with an empty one, which is backfilled", describe(string(stored)), describe(configured))
}

// loadSelection returns the stored accounts of a partition of selected collections, and nil for any other.
func (s *session) loadSelection(ctx context.Context) (*selection.Selection, error) {
	x := s.indexer
	mustStore, err := x.checkCollections()
	if err == nil && mustStore {
		err = s.storeResumeStateEntries(ctx, repostate.ResumeStateEntry{Key: collectionsKey, Value: []byte(x.config.Collections.String())})
	}
	tracked := selection.New(x.config.Collections.Selected)
	if err != nil || tracked == nil {
		return nil, err
	}
	return tracked, repostore.VisitAccountDIDs(x.group.Store(), func(did ids.DID) bool {
		tracked.AddAccount(did)
		return true
	})
}

// selectStoredRecords reads all of records, so the whole export is verified.
func selectStoredRecords(collections viewstate.Collections, records iter.Seq2[repostate.Record, error]) iter.Seq2[repostate.Record, error] {
	if !collections.IsPartial() {
		return records
	}
	return func(yield func(repostate.Record, error) bool) {
		records(func(record repostate.Record, err error) bool {
			return err == nil && !collections.StoresPath(record.Path) || yield(record, err)
		})
	}
}
