package traffic

import (
	"cmp"
	"context"
	"slices"

	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/reading"
)

// The categories of probed author.
const (
	typicalAuthor = iota
	popularAuthor
	largestAuthor
	probeCategoryCount
)

var probeMetrics = [probeCategoryCount]string{"freshness.typical", "freshness.popular", "freshness.largest"}

const (
	// topAuthorCount is the number of most-followed accounts, and of largest repositories, that one share probes.
	topAuthorCount = 10
	// maxScannedAccounts bounds the follow lists that are searched for followers of the probed authors.
	maxScannedAccounts = 100_000
)

// probe is an author together with an account whose timeline shows the author's posts.
type probe struct {
	author   population.ID
	follower population.ID
	tokens   []string // The follower's getTimeline token for each view.
}

// followerSample holds what a sample of this share's follow lists says about each account.
type followerSample struct {
	counts    map[population.ID]int
	followers map[population.ID]population.ID
}

func (g *Generator) sampleFollowers() followerSample {
	sample := followerSample{counts: map[population.ID]int{}, followers: map[population.ID]population.ID{}}
	stride := g.Population.OwnedCount()/maxScannedAccounts + 1
	for index := 0; index < g.Population.OwnedCount(); index += stride {
		follower := g.Population.OwnedID(index)
		if g.Population.IsVolatile(follower) {
			continue
		}
		for _, subject := range g.Population.ListFollows(follower) {
			if g.Population.Share.Owns(subject) {
				sample.counts[subject]++
				sample.followers[subject] = follower
			}
		}
	}
	return sample
}

// selectTop returns the accounts of this share with the highest scores, other than volatile ones.
func (g *Generator) selectTop(getScore func(population.ID) int) []population.ID {
	var top []population.ID
	for id := range g.Population.Owned() {
		if g.Population.IsVolatile(id) || len(top) == topAuthorCount && getScore(id) <= getScore(top[len(top)-1]) {
			continue
		}
		top = append(top, id)
		slices.SortStableFunc(top, func(a, b population.ID) int { return cmp.Compare(getScore(b), getScore(a)) })
		top = top[:min(len(top), topAuthorCount)]
	}
	return top
}

func (g *Generator) prepareProbes(ctx context.Context) error {
	if g.Workload.Freshness.Rate == 0 && len(g.Workload.Faults) == 0 {
		return nil
	}
	sample := g.sampleFollowers()
	var authors [probeCategoryCount][]population.ID
	random := population.NewRandom(g.Workload.Seed, uint64(g.Population.Share.Index))
	for range g.Population.Share.Divide(g.Workload.Freshness.Authors) {
		authors[typicalAuthor] = append(authors[typicalAuthor], g.Population.PickWriter(random))
	}
	authors[popularAuthor] = g.selectTop(func(id population.ID) int { return sample.counts[id] })
	authors[largestAuthor] = g.selectTop(func(id population.ID) int { return g.Population.Account(id).BulkTotal() })

	g.probesByAuthor = map[population.ID]*probe{}
	var distinct []*probe
	getProbe := func(author population.ID) *probe {
		if g.probesByAuthor[author] == nil {
			follower, found := sample.followers[author]
			if !found {
				follower = author // A timeline includes the viewer's own posts.
			}
			g.probesByAuthor[author] = &probe{author: author, follower: follower, tokens: make([]string, len(g.Network.Views))}
			distinct = append(distinct, g.probesByAuthor[author])
		}
		return g.probesByAuthor[author]
	}
	for category := range authors {
		for _, author := range authors[category] {
			g.probes[category] = append(g.probes[category], getProbe(author))
		}
	}
	for _, class := range g.Workload.Population.Classes {
		if g.Workload.IsFaultSubject(class.Name) {
			for _, author := range g.Population.OwnedOfClass(class.Name) {
				getProbe(author)
			}
		}
	}
	return g.ForEach(ctx, "", len(distinct)*len(g.Network.Views), func(ctx context.Context, index int) (err error) {
		probe, view := distinct[index%len(distinct)], index/len(distinct)
		probe.tokens[view], err = g.fetchToken(ctx, probe.follower, g.Network.Views[view], reading.Timeline)
		return err
	})
}

// IsProbed reports whether freshness probes write to the account.
func (g *Generator) IsProbed(id population.ID) bool { return g.probesByAuthor[id] != nil }
