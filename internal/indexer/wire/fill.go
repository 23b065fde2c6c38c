package wire

import (
	"fmt"

	"mumble.social/mumble/internal/viewstate"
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
	encoder := Encoder{Buffer: dst}
	encoder.PutFeedPosition(minPosition)
	previousKey := ""
	PutList(&encoder, queries, func(e *Encoder, query *viewstate.Query) {
		e.PutByte(byte(query.Kind))
		e.PutByte(byte(query.Index))
		hasNewKey := query.Key != previousKey // The counts of one post are consecutive queries.
		e.PutFlags(query.WithValues, !query.After.IsZero(), hasNewKey)
		e.PutInt(int64(query.Limit))
		e.PutDID(query.DID)
		e.PutString(query.Path)
		if hasNewKey {
			e.PutString(query.Key)
			previousKey = query.Key
		}
		if !query.After.IsZero() {
			putPosition(e, &query.After)
		}
	})
	return encoder.Buffer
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
	key := ""
	for index := range queries {
		query := &queries[index]
		query.Kind, query.Index = viewstate.QueryKind(decoder.ReadUint8()), viewstate.IndexID(decoder.ReadUint8())
		var hasCursor, hasNewKey bool
		decoder.ReadFlags(&query.WithValues, &hasCursor, &hasNewKey)
		query.Limit = int(decoder.ReadInt())
		query.DID, query.Path = decoder.ReadDID(), decoder.ReadString()
		if hasNewKey {
			key = decoder.ReadString()
		}
		query.Key = key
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
		putResult(&encoder, &queries[index], &response.Results[index])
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

func putResult(e *Encoder, query *viewstate.Query, result *viewstate.Result) {
	e.PutFlags(result.Found, result.More, result.Account != nil, result.Record != nil)
	e.PutString(result.Cursor)
	e.PutInt(result.Count)
	if result.Account != nil {
		putAccount(e, result.Account)
	}
	if result.Record != nil {
		putRecordContent(e, result.Record)
	}
	PutList(e, result.Entries, func(e *Encoder, entry *viewstate.Entry) {
		putPosition(e, &entry.Position)
		e.PutBytes(entry.Value)
		if query.Kind == viewstate.QuerySourceEntries {
			e.PutString(entry.Key)
		}
	})
	PutList(e, result.Records, putRecordContent)
	PutList(e, result.Accounts, putAccount)
}

func readResult(d *Decoder, query *viewstate.Query, result *viewstate.Result) {
	var hasAccount, hasRecord bool
	d.ReadFlags(&result.Found, &result.More, &hasAccount, &hasRecord)
	result.Cursor, result.Count = d.ReadString(), d.ReadInt()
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
	result.Entries = ReadList(d, func(d *Decoder, entry *viewstate.Entry) {
		readPosition(d, &entry.Position)
		entry.Index, entry.Key, entry.Value = query.Index, query.Key, d.ReadBytes()
		if query.Kind == viewstate.QuerySourceEntries {
			entry.Key = d.ReadString()
		}
	})
	result.Records = ReadList(d, readRecord)
	result.Accounts = ReadList(d, readAccount)
}

func putPosition(e *Encoder, position *viewstate.Position) {
	e.PutInt(position.SortTime)
	e.PutDID(position.Source)
	e.PutString(position.Path)
}

func readPosition(d *Decoder, position *viewstate.Position) {
	position.SortTime, position.Source, position.Path = d.ReadInt(), d.ReadDID(), d.ReadString()
}
