package cache

import (
	"fmt"
	"slices"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	subjectPageLength = 1000
	maxSubjectPages   = 20
)

// subjectPage holds the field "subject" of some stored records of one collection. Its key has the account's
// revision, so no change needs to reach it.
type subjectPage struct {
	did        ids.DID
	collection string
	cursor     string
	subjects   []string // Sorted.
	// nextCursor is empty on the last page.
	nextCursor string
}

// ListStoredSubjects returns the subjects of the records in collection, in sorted pages. It is for an account that is not
// visible, whose records are in no index. isComplete is false on a miss, and above maxSubjectPages.
func (r *Reader) ListStoredSubjects(actor *Actor, collection string) (pages [][]string, isComplete bool) {
	cursor := collection + "/"
	for pageIndex := range maxSubjectPages {
		// A page can be empty, and then has its own cursor as nextCursor.
		key := actor.Key.combine(HashString(fmt.Sprint(actor.Account.Rev, " ", pageIndex, " ", cursor))).derive(roleSubjectPage, 0)
		page := find[subjectPage](r, key)
		if page == nil {
			r.addMiss(key, &subjectPage{did: actor.Account.DID, collection: collection, cursor: cursor})
			break
		}
		if pages, cursor = append(pages, page.subjects), page.nextCursor; cursor == "" {
			return pages, true
		}
	}
	return pages, false
}

func (p *subjectPage) kind() kind { return kindSubjectPage }

func (p *subjectPage) clone() cell { return new(*p) }

func (p *subjectPage) planQueries(plan *planner) {
	plan.queryOwner(p.did, viewstate.Query{Kind: viewstate.QueryPaths, DID: p.did, Path: p.cursor, Limit: subjectPageLength, WithValues: true})
}

func (p *subjectPage) loadResult(_ *viewstate.Query, result *viewstate.Result) {
	if result.More {
		p.nextCursor = result.Cursor
	}
	for index := range result.Records {
		if record := &result.Records[index]; record.Collection() != p.collection {
			p.nextCursor = ""
		} else if !record.IsTakenDown && dagcbor.Validate(record.Value) == nil {
			p.subjects = append(p.subjects, dagcbor.Value(record.Value).Get("subject").Text())
		}
	}
	slices.Sort(p.subjects)
}

func (p *subjectPage) applyEvent(event) {}
