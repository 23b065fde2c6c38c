package host_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
)

type writeOutput struct {
	Commit, Head hostapi.LatestCommit
	Unchanged    bool
}

// writeConcurrently sends one request of alice for each input.
func (f *fixture) writeConcurrently(method string, inputs []object) []writeOutput {
	f.Helper()
	outputs := make([]writeOutput, len(inputs))
	var writers errgroup.Group
	for index, input := range inputs {
		input = maps.Clone(input)
		input["repo"], input["collection"] = f.alice.DID, testCollection
		writers.Go(func() error {
			return f.alice.Client.Procedure(f.Context(), "com.atproto.repo."+method, input, &outputs[index])
		})
	}
	f.check(writers.Wait())
	return outputs
}

func TestRetriedWriteHappensOnce(t *testing.T) {
	f := newFixture(t)
	f.createItems(f.alice, 0, 3)
	batch := []object{newBatchWrite("create", "first", object{}), newBatchWrite("create", "batched", object{})}
	for method, input := range map[string]object{
		"createRecord": {"rkey": "created", "record": object{}},
		"putRecord":    {"rkey": "put", "record": object{}},
		"deleteRecord": {"rkey": "0000002"},
		"applyWrites":  {"writes": batch},
	} {
		before, _ := f.verifyExport(f.alice)
		outputs := append(f.writeConcurrently(method, slices.Repeat([]object{input}, 8)), f.writeConcurrently(method, []object{input})...)
		after, _ := f.verifyExport(f.alice)
		if after.Commit.Prev != before.CID || !outputs[8].Unchanged || !slices.ContainsFunc(outputs, func(output writeOutput) bool { return !output.Unchanged }) {
			t.Errorf("%s: the head follows %s, expected one commit after %s; outputs = %+v", method, after.Commit.Prev, before.CID, outputs)
		}
		for _, output := range outputs {
			if cmp.Or(output.Commit, output.Head).CID != after.CID {
				t.Errorf("%s: output = %+v, expected the head %s", method, output, after.CID)
			}
		}
	}
	_, err := f.alice.Write(t.Context(), "applyWrites", object{"writes": append(batch, newBatchWrite("create", "other", object{}))})
	f.expectError(err, "InvalidRequest")
	_, err = f.alice.Write(t.Context(), "putRecord", object{"collection": testCollection, "rkey": "put", "record": object{}, "swapRecord": nil})
	f.expectError(err, "InvalidSwap")
}

func TestConcurrentDeletesShareCommits(t *testing.T) {
	f := newFixture(t)
	const recordCount = 900
	f.createItems(f.alice, 0, recordCount)
	var inputs []object
	for index := range recordCount + 10 {
		inputs = append(inputs, object{"rkey": fmt.Sprintf("%07d", index)})
	}
	outputs := f.writeConcurrently("deleteRecord", inputs)
	events, deletingCommits := f.readStream(f.host), make(map[string]cid.CID)
	for _, event := range events {
		if commit, isCommit := event.(*firehose.Commit); isCommit {
			for _, op := range commit.Ops {
				deletingCommits[op.Path] = commit.Commit // A path's last operation is its delete.
			}
		}
	}
	for index, output := range outputs {
		if expected := deletingCommits[fmt.Sprintf("%s/%07d", testCollection, index)]; output.Commit.CID != expected || output.Unchanged != (index >= recordCount) {
			t.Fatalf("delete %d: output = %+v, expected the commit %q", index, output, expected)
		}
	}
	if _, records := f.verifyExport(f.alice); len(records) != 0 || len(f.verifyChain(events, f.alice.DID)) >= recordCount {
		t.Errorf("%d records remain after %d events, expected none after fewer than %d commits", len(records), len(events), recordCount)
	}
}
