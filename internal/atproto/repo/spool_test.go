package repo_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
)

func TestRecordThatIsRepeatedLateInADeduplicatedExport(t *testing.T) {
	account := repotest.NewNamed("alice")
	for index := range 20 {
		account.Apply(repo.Write{Path: fmt.Sprintf("a.b.c/%02d", index), Record: encodeRecordOfSize(900_000 + index)})
	}
	account.Apply(repo.Write{Path: "a.b.c/19a", Record: account.Records["a.b.c/19"]})
	account.Apply(repo.Write{Path: "a.b.c/20", Record: encodeRecordOfSize(950_000)})
	account.Apply(repo.Write{Path: "z.b.c/last", Record: account.Records["a.b.c/20"]})
	root, blocks := parseBlocks(t, account.Export())
	for name, blocks := range map[string][]car.Block{"every copy": blocks, "deduplicated": removeDuplicates(blocks)} {
		if records, err := readRecords(car.Encode(root, blocks...), 0); err != nil || !maps.EqualFunc(records, account.Records, bytes.Equal) {
			t.Errorf("%s: %d of %d records, error = %v", name, len(records), len(account.Records), err)
		}
	}
}

func TestDeleteThatJoinsTwoWideNodes(t *testing.T) {
	account := repotest.NewNamed("alice")
	var separator string
	for index, heights := 0, slices.Concat(make([]int, 200), []int{1}, make([]int, 200)); len(heights) > 0; index++ {
		if path := fmt.Sprintf("a.b.c/%06d", index); mst.KeyHeight([]byte(path)) == heights[0] {
			if account.Apply(repotest.Put(path, nil)); heights[0] == 1 {
				separator = path
			}
			heights = heights[1:]
		}
	}
	_, err := repo.CheckCommit(account.Apply(repo.Write{Action: repo.ActionDelete, Path: separator}))
	requireNoError(t, err)
	if records, err := readRecords(account.Export(), 0); err != nil || len(records) != 400 {
		t.Errorf("%d records, error = %v; expected 400", len(records), err)
	}
}
