package host_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/records"
)

func TestWriteReturnsVerifiableReceipt(t *testing.T) {
	f := newFixture(t)
	result := f.post(f.alice)
	receipt, err := repo.DecodeHead(result.Commit.Block)
	f.check(err)
	f.check(receipt.Commit.Verify(f.resolve(f.alice.DID).SigningKey))
	head, records := f.verifyExport(f.alice)
	path := strings.TrimPrefix(result.URI, "at://"+string(f.alice.DID)+"/")
	if receipt.CID != result.Commit.CID || head.CID != receipt.CID || records[path] != result.CID {
		t.Errorf("receipt %s, head %s and records %v do not match the response %+v", receipt.CID, head.CID, records, result)
	}
	if chain := f.verifyChain(f.readStream(f.host), f.alice.DID); len(chain) != 2 || chain[1] != head.CID {
		t.Errorf("the stream has the commits %v, expected the first commit and %s", chain, head.CID)
	}
}

func TestSwapChecks(t *testing.T) {
	f := newFixture(t)
	write := func(method string, fields object) (hosttest.WriteResult, error) {
		input := object{"collection": testCollection, "rkey": "key", "record": object{"value": 2}}
		maps.Copy(input, fields)
		return f.alice.Write(t.Context(), method, input)
	}
	first, err := write("putRecord", object{"swapRecord": nil, "record": object{"value": 1}})
	f.check(err)
	for _, test := range []struct {
		method   string
		fields   object
		expected string
	}{
		{"putRecord", object{"swapRecord": nil}, "InvalidSwap"},
		{"putRecord", object{"swapRecord": first.Commit.CID}, "InvalidSwap"},
		{"putRecord", object{"swapCommit": first.CID}, "InvalidSwap"},
		{"deleteRecord", object{"swapRecord": first.Commit.CID}, "InvalidSwap"},
		{"createRecord", nil, "InvalidRequest"},
		{"applyWrites", object{"writes": []object{newBatchWrite("create", "other", object{}), newBatchWrite("update", "absent", object{})}}, "InvalidRequest"},
	} {
		_, err := write(test.method, test.fields)
		f.expectError(err, test.expected)
	}
	if unchanged, err := write("deleteRecord", object{"rkey": "absent"}); err != nil || unchanged.Commit.Rev != 0 {
		t.Errorf("deleting an absent record gave %+v, %v, expected no commit", unchanged, err)
	}
	_, err = write("putRecord", object{"swapRecord": first.CID, "swapCommit": first.Commit.CID})
	f.check(err)
}

func TestAccountCannotWriteToAnotherRepository(t *testing.T) {
	f := newFixture(t)
	bob := f.host.CreateAccount("bob")
	before, _ := f.verifyExport(f.alice)
	for _, method := range []string{"createRecord", "putRecord", "deleteRecord", "applyWrites"} {
		for _, identifier := range []string{string(f.alice.DID), f.alice.Handle} {
			input := object{"repo": identifier, "collection": testCollection, "rkey": "key", "record": object{}, "writes": []object{}}
			f.expectError(f.call(bob.Client, "com.atproto.repo."+method, input), "Forbidden")
			f.expectError(f.call(f.host.API.XRPC, "com.atproto.repo."+method, input), "AuthMissing")
		}
	}
	f.check(f.call(bob.Client, "com.atproto.server.deactivateAccount", object{}))
	f.expectError(f.upload(bob.Client, "com.atproto.repo.importRepo", "", bytes.NewReader(f.export(f.alice)), nil), "InvalidRequest")
	if after, _ := f.verifyExport(f.alice); after.CID != before.CID {
		t.Errorf("head = %s, expected %s", after.CID, before.CID)
	}
}

func TestInvalidWritesChangeNothing(t *testing.T) {
	f := newFixture(t)
	before, _ := f.verifyExport(f.alice)
	const post = "app.bsky.feed.post"
	for name, input := range map[string]object{
		"no record":      {"collection": testCollection},
		"bad collection": {"collection": "no", "record": object{}},
		"bad key":        {"collection": testCollection, "rkey": "a/b", "record": object{}},
		"long key":       {"collection": testCollection, "rkey": strings.Repeat("k", 513), "record": object{}},
		"fraction":       {"collection": testCollection, "record": object{"value": 1.5}},
		"other type":     {"collection": testCollection, "record": object{"$type": post}},
		"deep":           {"collection": testCollection, "record": json.RawMessage(strings.Repeat(`{"a":`, 100) + "1" + strings.Repeat("}", 100))},
		"large":          {"collection": testCollection, "record": object{"value": strings.Repeat("x", repo.MaxRecordSize)}},
		"schema":         {"collection": post, "record": object{"text": 1}},
		"no schema":      {"collection": testCollection, "record": object{}, "validate": true},
	} {
		if _, err := f.alice.Write(t.Context(), "createRecord", input); !xrpc.HasErrorName(err, "InvalidRequest") {
			t.Errorf("%s: error = %v, expected InvalidRequest", name, err)
		}
	}
	_, err := f.alice.Write(t.Context(), "applyWrites", object{"writes": slices.Repeat([]object{newBatchWrite("create", "", object{})}, firehose.MaxOps+1)})
	f.expectError(err, "InvalidRequest")
	oversized := bytes.NewReader(make([]byte, records.MaxWriteRequestBytes+1))
	if err := f.upload(f.alice.Client, "com.atproto.repo.createRecord", "application/json", oversized, nil); err == nil {
		t.Error("a body above MaxWriteRequestBytes was accepted")
	}
	if after, _ := f.verifyExport(f.alice); after.CID != before.CID {
		t.Errorf("head = %s, expected %s", after.CID, before.CID)
	}
}

func TestUnusualRecordsRoundTrip(t *testing.T) {
	f := newFixture(t)
	for _, input := range []object{
		{"collection": testCollection, "rkey": strings.Repeat("k", 512), "record": object{"text": "\x00\\\"<\u2028"}},
		{"collection": testCollection, "rkey": "large", "record": object{"text": strings.Repeat("x", repo.MaxRecordSize-100)}},
		{"collection": "app.bsky.feed.post", "rkey": "any", "record": object{"text": 1}, "validate": false},
	} {
		result, err := f.alice.Write(t.Context(), "createRecord", input)
		f.check(err)
		collection, recordKey := input["collection"].(string), input["rkey"].(string)
		params := url.Values{"repo": {"@" + strings.ToUpper(f.alice.Handle)}, "did": {string(f.alice.DID)}, "collection": {collection}, "rkey": {recordKey}}
		var output struct{ Value json.RawMessage }
		f.check(f.host.API.XRPC.Query(t.Context(), "com.atproto.repo.getRecord", params, &output))
		record, err := dagcbor.FromJSON(output.Value)
		f.check(err)
		f.verifyExport(f.alice)
		proof, err := f.download(f.host.API.XRPC, "com.atproto.sync.getRecord", params)
		f.check(err)
		_, proven, err := repo.CheckRecordProof(proof, collection+"/"+recordKey)
		if err != nil || cid.SumCBOR(record) != result.CID || !bytes.Equal(proven, record) {
			t.Errorf("record %.20s does not have CID %s in getRecord and in its proof (error %v)", recordKey, result.CID, err)
		}
	}
}

func TestListRecordsPagesInBothDirections(t *testing.T) {
	f := newFixture(t)
	const count = 250
	f.createItems(f.alice, 0, count)
	f.post(f.alice)
	for _, reverse := range []bool{false, true} {
		params := url.Values{"repo": {f.alice.Handle}, "collection": {testCollection}, "limit": {"100"}, "reverse": {fmt.Sprint(reverse)}}
		var uris []string
		for more := true; more; {
			var page struct {
				Cursor  string
				Records []struct{ URI string }
			}
			f.check(f.host.API.XRPC.Query(t.Context(), "com.atproto.repo.listRecords", params, &page))
			for _, record := range page.Records {
				uris = append(uris, record.URI)
			}
			params.Set("cursor", page.Cursor)
			more = page.Cursor != ""
		}
		if !reverse {
			slices.Reverse(uris)
		}
		if len(uris) != count || !slices.IsSorted(uris) || len(slices.Compact(uris)) != count {
			t.Errorf("reverse=%v: listed %d records, expected %d distinct ones in order", reverse, len(uris), count)
		}
		params.Set("limit", "101")
		f.expectError(f.host.API.XRPC.Query(t.Context(), "com.atproto.repo.listRecords", params, nil), "InvalidRequest")
	}
	description := f.query(f.host.API.XRPC, "com.atproto.repo.describeRepo", url.Values{"repo": {f.alice.Handle}})
	if actual := fmt.Sprint(description["collections"], description["handleIsCorrect"]); actual != "[app.bsky.feed.post test.mumble.item] true" {
		t.Errorf("describeRepo gave %s", actual)
	}
}

// A cache of one byte evicts every tree, so each burst of writes loads nodes while earlier commits are in flight.
func TestConcurrentWritesFormOneChain(t *testing.T) {
	f := newFixture(t, func(h *hosttest.Host) { h.HostConfig.CacheBytes = 1 })
	const itemCount, writerCount, roundCount = 2000, 50, 12
	f.createItems(f.alice, 0, itemCount)
	_, expected := f.verifyExport(f.alice)
	random := rand.New(rand.NewPCG(1, 2))
	for round := range roundCount {
		results, keys := make([]hosttest.WriteResult, writerCount), random.Perm(itemCount/4*(1+round%4))
		var writers errgroup.Group
		for index := range results {
			method := []string{"putRecord", "deleteRecord", "deleteRecord"}[random.IntN(3)]
			writers.Go(func() (err error) {
				input := object{"collection": testCollection, "rkey": fmt.Sprintf("%07d", keys[index]), "record": object{"round": round}}
				results[index], err = f.alice.Write(t.Context(), method, input)
				return err
			})
		}
		f.check(writers.Wait())
		for index, result := range results {
			expected[fmt.Sprintf("%s/%07d", testCollection, keys[index])] = result.CID
		}
	}
	maps.DeleteFunc(expected, func(_ string, id cid.CID) bool { return !id.Defined() })
	head, actual := f.verifyExport(f.alice)
	if chain := f.verifyChain(f.readStream(f.host), f.alice.DID); !maps.Equal(actual, expected) || chain[len(chain)-1] != head.CID {
		t.Errorf("the export has %d records at %s, expected %d at %s", len(actual), head.CID, len(expected), chain[len(chain)-1])
	}
}
