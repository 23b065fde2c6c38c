package repo_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
)

// damageEvent makes event fail at one stage of its check, and returns the expected reason.
func damageEvent(t *testing.T, random *rand.Rand, event *firehose.Commit) repo.Reason {
	root, blocks := parseBlocks(t, event.Blocks)
	switch random.IntN(6) {
	case 0:
		event.Ops = make([]firehose.Op, firehose.MaxOps+1)
		return repo.ReasonTooLarge
	case 1:
		event.Blocks = event.Blocks[:len(event.Blocks)-1]
		return repo.ReasonMalformedCAR
	case 2:
		data := blocks[random.IntN(len(blocks))].Data
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		return repo.ReasonHashMismatch
	case 3:
		event.Rev++
		return repo.ReasonEnvelopeMismatch
	case 4:
		event.Blocks = car.Encode(root, blocks[0])
		return repo.ReasonMissingBlock
	default:
		event.PrevData = root
		return repo.ReasonInversionMismatch
	}
}

func TestCommitsInOneBatchDoNotAffectEachOther(t *testing.T) {
	const recordCount = 1000
	account, random := newPopulatedRepo(recordCount), rand.New(rand.NewPCG(1, 2))
	generateEvent := func(version int) *firehose.Commit {
		writes := []repo.Write{newLike(recordCount+version, 0)}
		for _, index := range random.Perm(recordCount)[:[]int{0, 0, 0, 2, 50}[random.IntN(5)]] {
			if _, exists := account.Records[getLikePath(index)]; exists && random.IntN(2) == 0 {
				writes = append(writes, repotest.Delete(getLikePath(index)))
			} else {
				writes = append(writes, newLike(index, version))
			}
		}
		event := *account.Apply(writes...)
		event.Blocks = slices.Clone(event.Blocks)
		return &event
	}
	version := 0
	for _, size := range []int{0, 1, 2, 7, 8, 9, 100, 300} {
		checks, reasons := make([]repo.CommitCheck, size), make([]repo.Reason, size)
		for index := range checks {
			version++
			if checks[index].Event = generateEvent(version); random.IntN(3) == 0 {
				reasons[index] = damageEvent(t, random, checks[index].Event)
			}
		}
		repo.CheckCommits(checks)
		for index, check := range checks {
			expected, expectedError := repo.CheckCommit(check.Event)
			if repo.GetReason(check.Err) != reasons[index] || fmt.Sprint(check.Err) != fmt.Sprint(expectedError) {
				t.Fatalf("commit %d of %d: error = %v, expected reason %q and %v", index, size, check.Err, reasons[index], expectedError)
			}
			if !reflect.DeepEqual(check.Checked, expected) {
				t.Fatalf("commit %d of %d: result = %+v, expected %+v", index, size, check.Checked, expected)
			}
		}
	}
}
