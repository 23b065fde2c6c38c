package cache

import (
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// rowMargin is added to a partition's share of a list.
const rowMargin = 10

// plan has the queries that load one cell: some for the partition of one account, and then at most one for all partitions.
type plan struct {
	queries []viewstate.Query
	// owner is the index of that account's partition, or allPartitions.
	owner int16
	// hasFanOut means that the last query is for all partitions.
	hasFanOut bool
	err       error
}

// selectQueries returns the queries for a partition that the plan includes.
func (p *plan) selectQueries(partitionIndex int) []viewstate.Query {
	if partitionIndex == int(p.owner) {
		return p.queries
	}
	return p.queries[len(p.queries)-1:]
}

// getPartitionRange returns the indexes of the first partition that the plan includes, and of the one after the last.
func (p *plan) getPartitionRange(partitionCount int) (first, end int) {
	if p.hasFanOut {
		return 0, partitionCount
	}
	return int(p.owner), int(p.owner) + 1
}

// planner routes the queries of cells to partitions.
type planner struct {
	instance *instance
	current  plan
}

// planCell returns the plan of value.
func (p *planner) planCell(value cell) plan {
	const chunkLength, maxCellQueries = 32, 5
	// The plans of a chunk share one allocation.
	unused := p.current.queries[len(p.current.queries):]
	if cap(unused) < maxCellQueries {
		unused = make([]viewstate.Query, 0, chunkLength)
	}
	p.current = plan{queries: unused, owner: allPartitions}
	value.planQueries(p)
	return p.current
}

// queryOwner sends query to the partition of did, which must be the same for all queries of a cell.
func (p *planner) queryOwner(did ids.DID, query viewstate.Query) {
	if table := p.instance.table; p.current.owner == allPartitions {
		if p.current.owner = int16(table.IndexOfSlot(did.Slot())); p.current.owner < 0 {
			_, p.current.err = table.FindPartition(did)
		}
	}
	p.current.queries = append(p.current.queries, query)
}

// queryAll sends query, which must be the last of its cell, to every partition. Its Limit is for all of them together: each is
// asked for twice its share and a margin, so a list that is concentrated in one partition is loaded in part.
func (p *planner) queryAll(query viewstate.Query) {
	if err := p.instance.tableErr; err != nil {
		p.current.err = err
		return
	}
	query.Limit = min(query.Limit, 2*query.Limit/len(p.instance.feeds)+rowMargin)
	if len(p.instance.feeds) > 1 {
		query.Encoding = new(viewstate.SharedEncoding)
	}
	p.current.queries, p.current.hasFanOut = append(p.current.queries, query), true
}

// queryKey sends query to the partitions that can hold entries for its key.
func (p *planner) queryKey(query viewstate.Query) {
	if !p.instance.cache.config.Indexes[query.Index].Local {
		p.queryAll(query)
		return
	}
	did, _, _ := strings.Cut(query.Key, "/")
	p.queryOwner(ids.DID(did), query)
}
