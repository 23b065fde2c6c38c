package wire

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/viewstate"
)

// PutFeedPosition appends a position of a change feed.
func (e *Encoder) PutFeedPosition(position viewstate.FeedPosition) {
	e.PutUint64(position.FeedID)
	e.PutInt(position.Offset)
}

// ReadFeedPosition reads a position of a change feed.
func (d *Decoder) ReadFeedPosition() viewstate.FeedPosition {
	return viewstate.FeedPosition{FeedID: d.ReadUint64(), Offset: d.ReadInt()}
}

// AppendFillRequest appends the arguments of viewstate.Partition.Fill.
func AppendFillRequest(dst []byte, minPosition viewstate.FeedPosition, queries []viewstate.Query) []byte {
	const usualQueryBytes = 40
	encoder := Encoder{Buffer: slices.Grow(dst, len(queries)*usualQueryBytes)}
	encoder.PutFeedPosition(minPosition)
	PutList(&encoder, queries, func(e *Encoder, query *viewstate.Query) {
		shared, start := query.Encoding, len(e.Buffer)
		if shared == nil {
			e.Buffer = AppendQuery(e.Buffer, query)
			return
		}
		shared.Once.Do(func() { shared.Bytes = bytes.Clone(AppendQuery(e.Buffer, query)[start:]) })
		e.Buffer = append(e.Buffer, shared.Bytes...)
	})
	return encoder.Buffer
}

// AppendQuery appends one query. Different queries have different encodings.
func AppendQuery(dst []byte, query *viewstate.Query) []byte {
	e := Encoder{Buffer: dst}
	e.PutByte(byte(query.Kind))
	e.PutByte(byte(query.Index))
	e.PutFlags(query.WithValues, !query.After.IsZero(), query.AllowsEdges, query.AllowsOmission, query.AllowsDeferral)
	e.PutInt(int64(query.Limit))
	e.PutDID(query.DID)
	e.PutString(query.Path)
	e.Buffer = compact.AppendKey(e.Buffer, query.Key)
	if !query.After.IsZero() {
		putPosition(&e, &query.After)
	}
	return e.Buffer
}

// DecodeFillRequest reverses AppendFillRequest. It refuses more than viewstate.MaxFillQueries.
func DecodeFillRequest(data []byte) (minPosition viewstate.FeedPosition, queries []viewstate.Query, err error) {
	decoder := NewDecoder(data)
	minPosition = decoder.ReadFeedPosition()
	queryCount := decoder.ReadLength()
	if queryCount > viewstate.MaxFillQueries {
		return minPosition, nil, fmt.Errorf("fill has %d queries, more than %d", queryCount, viewstate.MaxFillQueries)
	}
	queries = make([]viewstate.Query, queryCount)
	for index := range queries {
		query := &queries[index]
		query.Kind, query.Index = viewstate.QueryKind(decoder.ReadUint8()), viewstate.IndexID(decoder.ReadUint8())
		var hasCursor bool
		decoder.ReadFlags(&query.WithValues, &hasCursor, &query.AllowsEdges, &query.AllowsOmission, &query.AllowsDeferral)
		query.Limit = int(decoder.ReadInt())
		query.DID, query.Path, query.Key = decoder.ReadDID(), decoder.ReadString(), ReadWith(decoder, compact.DecodeKey)
		if hasCursor {
			readPosition(decoder, &query.After)
		}
	}
	return minPosition, queries, decoder.Finish()
}

// AppendFillResponse appends the response to queries. It omits the fields that repeat a query.
func AppendFillResponse(dst []byte, queries []viewstate.Query, response *viewstate.FillResponse) []byte {
	encoder := Encoder{Buffer: dst}
	encoder.PutFeedPosition(response.Position)
	for index := range response.Results {
		encoder.Buffer = AppendResult(encoder.Buffer, &queries[index], &response.Results[index])
	}
	return encoder.Buffer
}

// DecodeFillResponse reverses AppendFillResponse. The result does not alias data.
func DecodeFillResponse(data []byte, queries []viewstate.Query) (viewstate.FillResponse, error) {
	decoder := NewDecoder(data)
	response := viewstate.FillResponse{Position: decoder.ReadFeedPosition(), Results: make([]viewstate.Result, len(queries))}
	for index := range queries {
		readResult(decoder, &queries[index], &response.Results[index])
	}
	return response, decoder.Finish()
}

// AppendResult appends one result. A response is a feed position followed by its results. An empty
// result, which is what most partitions have for a key, takes one byte.
func AppendResult(dst []byte, query *viewstate.Query, result *viewstate.Result) []byte {
	e := &Encoder{Buffer: dst}
	hasCounts := result.Count != 0 || len(result.Counts) > 0
	// MayBecomeUnconfirmed is sent as an empty scan whose cursor is UnconfirmedDigest, which earlier releases ignore.
	hasScan := result.Cursor != "" || len(result.Records) > 0 || len(result.Accounts) > 0 || result.MayBecomeUnconfirmed
	hasEdges := len(result.Edges) > 0 || result.OmittedPostKey != 0 // It has the flag of Found, which QuerySourceEntries does not use.
	e.PutFlags(result.Found || hasEdges, result.More, result.Account != nil, result.Record != nil, hasCounts, len(result.Entries) > 0, hasScan, result.IsUnconfirmed)
	if result.Account != nil {
		putAccount(e, result.Account)
	}
	if result.Record != nil {
		putRecordContent(e, result.Record)
	}
	if hasCounts {
		e.PutInt(result.Count)
		PutList(e, result.Counts, func(e *Encoder, count *int64) { e.PutInt(*count) })
	}
	if len(result.Entries) > 0 {
		putEntries(e, query, result.Entries)
	}
	if hasScan {
		if result.MayBecomeUnconfirmed && result.UnconfirmedDigest != 0 {
			e.PutString(strconv.FormatUint(uint64(result.UnconfirmedDigest), 16))
		} else {
			e.PutString(result.Cursor)
		}
		PutList(e, result.Records, putRecordContent)
		PutList(e, result.Accounts, putAccount)
	}
	if hasEdges {
		e.PutUint64(uint64(result.OmittedPostKey))
		PutList(e, result.Edges, putEdge)
	}
	return e.Buffer
}

// unconfirmedFlag is the last of the flags with which a result starts.
const unconfirmedFlag = 1 << 7

// HasAccountResult reports whether the result of query is one account.
func HasAccountResult(query *viewstate.Query) bool {
	return query.Kind == viewstate.QueryAccount || query.Kind == viewstate.QueryHandle
}

// MarkIfUnconfirmed sets IsUnconfirmed in an output of AppendResult, if isUnconfirmed returns true for it.
func MarkIfUnconfirmed(encoded []byte, query *viewstate.Query, isUnconfirmed func(*viewstate.Query, *viewstate.Result) bool) {
	var result viewstate.Result
	if readResult(NewDecoder(encoded), query, &result); isUnconfirmed(query, &result) {
		encoded[0] |= unconfirmedFlag
	}
}

// IsEmptyResult reports whether an output of AppendResult is that of the zero Result.
func IsEmptyResult(encoded []byte) bool { return encoded[0] == 0 }

func readResult(d *Decoder, query *viewstate.Query, result *viewstate.Result) {
	if len(d.data) > 0 && d.data[0] == 0 { // An empty result.
		d.data = d.data[1:]
		return
	}
	var hasAccount, hasRecord, hasCounts, hasEntries, hasScan bool
	d.ReadFlags(&result.Found, &result.More, &hasAccount, &hasRecord, &hasCounts, &hasEntries, &hasScan, &result.IsUnconfirmed)
	readRecord := func(d *Decoder, record *viewstate.Record) {
		record.DID = query.DID
		readRecordContent(d, record)
	}
	if hasAccount {
		result.Account = new(viewstate.Account)
		readAccount(d, result.Account)
	}
	if hasRecord {
		result.Record = new(viewstate.Record)
		readRecord(d, result.Record)
	}
	if hasCounts {
		result.Count = d.ReadInt()
		result.Counts = ReadList(d, func(d *Decoder, count *int64) { *count = d.ReadInt() })
	}
	if hasEntries {
		result.Entries = readEntries(d, query)
	}
	if hasScan {
		result.MayBecomeUnconfirmed = HasAccountResult(query)
		if result.Cursor = d.ReadString(); result.MayBecomeUnconfirmed {
			digest, _ := strconv.ParseUint(result.Cursor, 16, 32) // An earlier release sends none.
			result.Cursor, result.UnconfirmedDigest = "", uint32(digest)
		}
		result.Records = ReadList(d, readRecord)
		result.Accounts = ReadList(d, readAccount)
	}
	if query.AllowsEdges && query.Kind == viewstate.QuerySourceEntries && result.Found {
		result.Found, result.OmittedPostKey = false, ids.TID(d.ReadUint64())
		result.Edges = ReadList(d, readEdge)
	}
}

func putEdge(e *Encoder, edge *viewstate.Edge) {
	e.PutUint64(uint64(edge.RecordKey))
	e.PutUint64(edge.Account[0])
	e.PutUint64(edge.Account[1])
	e.PutInt(int64(edge.PostKey))
}

func readEdge(d *Decoder, edge *viewstate.Edge) {
	*edge = viewstate.Edge{RecordKey: ids.TID(d.ReadUint64()), Account: ids.PackedPLC{d.ReadUint64(), d.ReadUint64()}, PostKey: ids.TID(d.ReadInt())}
}

// putEntries omits the source, and the start of the path, that an entry shares with the previous one.
func putEntries(e *Encoder, query *viewstate.Query, entries []viewstate.Entry) {
	var previous viewstate.Position
	PutList(e, entries, func(e *Encoder, entry *viewstate.Entry) {
		e.PutFlags(entry.Source != previous.Source)
		if entry.Source != previous.Source {
			e.PutDID(entry.Source)
		}
		e.PutInt(entry.SortTime - previous.SortTime)
		e.putPath(entry.Path, previous.Path)
		e.PutBytes(entry.Value)
		if query.Kind == viewstate.QuerySourceEntries {
			e.Buffer = compact.AppendKey(e.Buffer, entry.Key)
		}
		previous = entry.Position
	})
}

func readEntries(d *Decoder, query *viewstate.Query) []viewstate.Entry {
	var position viewstate.Position
	return ReadList(d, func(d *Decoder, entry *viewstate.Entry) {
		var hasNewSource bool
		if d.ReadFlags(&hasNewSource); hasNewSource {
			position.Source = d.ReadDID()
		}
		position.SortTime += d.ReadInt()
		position.Path = d.readPath(position.Path)
		*entry = viewstate.Entry{Index: query.Index, Key: query.Key, Position: position, Value: d.ReadBytes()}
		if query.Kind == viewstate.QuerySourceEntries {
			entry.Key = ReadWith(d, compact.DecodeKey)
		}
	})
}

func putPosition(e *Encoder, position *viewstate.Position) {
	e.PutInt(position.SortTime)
	e.PutDID(position.Source)
	e.PutString(position.Path)
}

func readPosition(d *Decoder, position *viewstate.Position) {
	position.SortTime, position.Source, position.Path = d.ReadInt(), d.ReadDID(), d.ReadString()
}
