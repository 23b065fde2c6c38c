// Package populationtest builds models for tests, without a network.
package populationtest

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// The size of the model.
const (
	AccountCount       = 50
	CelebrityFollowers = 30
)

const (
	// Celebrity has CelebrityFollowers followers, which are the accounts after it.
	Celebrity population.ID = 0
	// Person is an account with 5 posts, which follows Celebrity and 8 others.
	Person population.ID = 2
)

const definition = `
name: test
duration: 1s
population:
  classes:
    - {name: celebrity, followers: 30, posts: 20}
    - {name: reader, follows: 1000}
    - {name: person, count: 48, follows: 8, posts: 5, replies: 1, likes: 2, reposts: 1, popularity: {type: pareto, min: 1, alpha: 0.3, max: 1e9}}
`

// New returns one share's model of a small population, in which every account has a DID.
func New(t testing.TB, share population.Share) *population.Population {
	t.Helper()
	parsed, err := workload.Parse([]byte(definition))
	if err != nil {
		t.Fatal(err)
	}
	model, err := population.New(parsed, share, 2)
	if err != nil {
		t.Fatal(err)
	}
	var dids []byte
	for index := range AccountCount {
		dids = fmt.Appendf(dids, "aaaaaaaaaaaaaaaaaaaaaa%c%c", 'a'+index/26, 'a'+index%26)
	}
	if err := model.DecodeDIDs([][]byte{dids}, model.Len()); err != nil {
		t.Fatal(err)
	}
	return model
}
