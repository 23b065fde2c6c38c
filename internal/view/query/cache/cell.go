package cache

import (
	"strings"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/accountid"
	"mumble.social/mumble/internal/view/viewstate"
)

// cell is one unit of caching: it is loaded by a fill, and then kept current by the change feeds. The store
// copies it with package flatcopy, so it can share memory with a response or a change.
type cell interface {
	kind() kind
	// planQueries adds the queries that load the cell.
	planQueries(plan *planner)
	// loadResult merges one partition's answer to one of those queries.
	loadResult(query *viewstate.Query, result *viewstate.Result)
	// clone returns a copy that applyEvent can modify without affecting the original.
	clone() cell
	applyEvent(event event)
}

// partialCell is a cell that is useful without some of its results.
type partialCell interface {
	// omitResult records that one partition did not answer query, or returns false if the cell needs it.
	omitResult(query *viewstate.Query) bool
}

// finishedCell is a cell that has work to do between its last loadResult and its publication.
type finishedCell interface {
	finishLoad(accounts *accountid.Table)
}

// event is the part of a change that concerns one cell. With neither record nor entry, it is the
// account and its profile.
type event struct {
	change   *viewstate.Change
	record   *viewstate.RecordChange
	entry    *viewstate.EntryChange
	accounts *accountid.Table
}

// getCountDelta returns the effect of entry on a count.
func getCountDelta(entry *viewstate.EntryChange) int64 {
	if entry.Removed {
		return -1
	}
	return 1
}

// routeChange calls visit, in order, with the key of every cell that change can affect.
func routeChange(change *viewstate.Change, indexes []viewstate.Index, visit func(Key, event)) {
	account := &change.Account
	source := HashDID(account.DID)
	visit(source.derive(roleActor, 0), event{change: change})
	for _, handle := range [...]string{account.Handle, change.PreviousHandle} {
		if handle != "" && !change.HasSameIdentity {
			visit(HashString(handle).derive(roleHandle, 0), event{change: change})
		}
	}
	for index := range change.Records {
		record := &change.Records[index]
		uri := hashRecordURI(account.DID, record.Path)
		visit(uri.derive(roleRecord, 0), event{change: change, record: record})
		if strings.HasPrefix(record.Path, bsky.PostCollection) {
			visit(uri.derive(rolePost, 0), event{change: change, record: record})
		}
	}
	for index := range change.Entries {
		entry := &change.Entries[index]
		if int(entry.Index) < len(indexes) {
			routeEntry(event{change: change, entry: entry}, source, &indexes[entry.Index], visit)
		}
	}
}

func routeEntry(event event, source Key, definition *viewstate.Index, visit func(Key, event)) {
	index, subject := event.entry.Index, HashString(event.entry.Key)
	if !definition.Unlisted {
		visit(subject.derive(roleList, index), event)
	}
	visit(source.derive(roleSourceCount, index), event)
	if !definition.Uncounted {
		visit(subject.derive(roleCount, index), event)
	}
	if int(index) < bsky.EngagementIndexCount {
		visit(subject.derive(rolePost, 0), event)
	}
	if definition.Distinct {
		visit(source.derive(roleSourceList, index), event)
		visit(source.derive(roleOutbound, index), event)
		visit(subject.derive(roleInbound, index), event)
		visit(source.combine(subject).derive(roleLookup, index), event)
	}
}

func getRecordKey(path string) string { return path[strings.IndexByte(path, '/')+1:] }
