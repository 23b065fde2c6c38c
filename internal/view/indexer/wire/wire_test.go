package wire

import (
	"reflect"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/view/viewstate"
)

var (
	exampleAccount = viewstate.Account{
		DID: "did:web:a.test", Handle: "a.test", Host: "https://host.test", SigningKey: signing.DerivePrivateKey(signing.P256, nil).Public(),
		Epoch: cid.SumRaw(nil), Rev: 7, Commit: cid.SumCBOR([]byte{1}), Data: cid.SumCBOR([]byte{2}), Status: "takendown", SyncState: viewstate.Repairing, Withheld: true,
	}
	exampleRecord   = viewstate.Record{DID: exampleAccount.DID, Path: "a.b.c/k", CID: cid.SumCBOR(nil), Value: []byte{0xa0}, SortTime: 9}
	examplePosition = viewstate.Position{SortTime: 9, Source: exampleAccount.DID, Path: "a.b.c/k"}
	exampleEntry    = viewstate.Entry{Index: 3, Key: "key", Position: examplePosition, Value: []byte("value")}
	exampleQueries  = []viewstate.Query{
		{Kind: viewstate.QueryList, Index: 3, Key: "key", Limit: 5, After: examplePosition, DID: exampleAccount.DID, Path: "p", WithValues: true},
		{Kind: viewstate.QuerySourceEntries, Index: 3},
		{Kind: viewstate.QueryCounts, Key: "at://did:plc:abcdefghijklmnopqrstuvwx/app.bsky.feed.post/3kabcdefghij2"},
		{Kind: viewstate.QueryCount, Key: "did:plc:abcdefghijklmnopqrstuvwx"},
	}
	exampleFeedPosition = viewstate.FeedPosition{FeedID: 1 << 63, Offset: 4}
)

// fuzzCodec checks that example survives encoding, and that whatever decodes does too.
func fuzzCodec[T any](f *testing.F, example T, encode func(T) []byte, decode func([]byte) (T, error)) {
	checkRoundTrip := func(t testing.TB, value T) {
		if decoded, err := decode(encode(value)); err != nil || !reflect.DeepEqual(decoded, value) {
			t.Errorf("decoded %+v, error %v; expected %+v", decoded, err, value)
		}
	}
	checkRoundTrip(f, example)
	encoded := encode(example)
	for length := range encoded {
		if _, err := decode(encoded[:length]); err == nil {
			f.Errorf("the first %d of %d bytes were accepted", length, len(encoded))
		}
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		if value, err := decode(data); err == nil {
			checkRoundTrip(t, value)
		}
	})
}

func FuzzChange(f *testing.F) {
	change := viewstate.Change{
		Offset: 4, Account: exampleAccount, PreviousHandle: "b.test", IsRevealed: true,
		Records: []viewstate.RecordChange{{Record: exampleRecord}, {Record: viewstate.Record{DID: exampleAccount.DID, Path: "a.b.c/x"}, Deleted: true}},
		Entries: []viewstate.EntryChange{
			{Entry: exampleEntry, Removed: true}, {Entry: exampleEntry},
			{Entry: viewstate.Entry{Key: string(exampleAccount.DID), Position: viewstate.Position{Source: exampleAccount.DID, Path: "a.b.c/other", SortTime: 3}}},
			{Entry: viewstate.Entry{Position: viewstate.Position{Source: exampleAccount.DID, Path: "a.b.c/x"}}},
		},
	}
	fuzzCodec(f, change,
		func(change viewstate.Change) []byte { return AppendChange(nil, &change) },
		func(data []byte) (viewstate.Change, error) { return DecodeChange(4, data) })
}

func FuzzFillRequest(f *testing.F) {
	fuzzCodec(f, exampleQueries,
		func(queries []viewstate.Query) []byte { return AppendFillRequest(nil, exampleFeedPosition, queries) },
		func(data []byte) ([]viewstate.Query, error) {
			_, queries, err := DecodeFillRequest(data)
			return queries, err
		})
}

func FuzzFillResponse(f *testing.F) {
	response := viewstate.FillResponse{Position: exampleFeedPosition, Results: []viewstate.Result{
		{
			Found: true, More: true, Cursor: "c", Count: 2, Account: &exampleAccount, Record: &exampleRecord,
			Entries: []viewstate.Entry{exampleEntry}, Records: []viewstate.Record{exampleRecord}, Accounts: []viewstate.Account{exampleAccount},
		},
		{Entries: []viewstate.Entry{exampleEntry, exampleEntry, {Position: viewstate.Position{Source: "did:web:b.test", Path: "a.b.d/k"}, Index: 3}}},
		{Counts: []int64{0, 1}},
		{},
	}}
	fuzzCodec(f, response,
		func(response viewstate.FillResponse) []byte {
			return AppendFillResponse(nil, exampleQueries, &response)
		},
		func(data []byte) (viewstate.FillResponse, error) { return DecodeFillResponse(data, exampleQueries) })
}

func TestFillRequestQueryLimit(t *testing.T) {
	for queryCount, isValid := range map[int]bool{viewstate.MaxFillQueries: true, viewstate.MaxFillQueries + 1: false} {
		request := AppendFillRequest(nil, exampleFeedPosition, slices.Repeat(exampleQueries[:1], queryCount))
		if position, _, err := DecodeFillRequest(request); (err == nil) != isValid || position != exampleFeedPosition {
			t.Errorf("%d queries: position = %v, error = %v", queryCount, position, err)
		}
	}
}

func TestBriefChangeOmitsOnlyAnUnchangedIdentity(t *testing.T) {
	for _, hasSameIdentity := range []bool{false, true} {
		change := viewstate.Change{Account: exampleAccount, HasSameIdentity: hasSameIdentity, Records: []viewstate.RecordChange{{Record: exampleRecord}}}
		var encoder Encoder
		encoder.PutBriefChange(AppendChange(nil, &change))
		if hasSameIdentity {
			change.Account = change.Account.WithIdentityOf(new(viewstate.Account))
		}
		if decoded, err := DecodeChange(0, NewDecoder(encoder.Buffer).ViewBytes()); err != nil || !reflect.DeepEqual(decoded, change) {
			t.Errorf("decoded %+v, error %v; expected %+v", decoded, err, change)
		}
	}
}
