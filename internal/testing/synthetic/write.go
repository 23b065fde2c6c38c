package synthetic

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/schedule"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
	"mumble.social/mumble/internal/testing/synthetic/server"
)

// One in mostFollowedWriteInterval writes is by MostFollowed, unless it migrates.
const mostFollowedWriteInterval = 1000

func (g *generator) listStreams() []schedule.Stream {
	definition := g.definition
	from, to := -definition.Warmup, definition.Duration
	return []schedule.Stream{
		{Metric: report.Write, Rate: definition.WriteRate, From: from, To: to, Execute: g.sendWrite},
		{Metric: report.Read, Rate: definition.ReadRate, From: from, To: to, Execute: g.sendRead},
		{Metric: report.Freshness, Rate: definition.ProbeRate, From: from, To: to, Execute: g.sendProbe},
		{Metric: report.Read, Rate: definition.Reads.ArrivalRate, From: from, To: to, Execute: g.sendArrival},
	}
}

// getHost returns the host at which an account is written, or nil if another generator has it. An account that
// migrates is written only afterwards, at the next host.
func (g *generator) getHost(account dataset.Account) *server.Host {
	if g.isMigrating(account) {
		return g.hosts[1]
	}
	return g.hosts[g.data.GetHostIndex(account)]
}

// pickOwned repeats pick until it draws an account of this generator.
func (g *generator) pickOwned(random *rand.Rand, pick func(*rand.Rand) dataset.Account) dataset.Account {
	for {
		if account := pick(random); g.getHost(account) != nil {
			return account
		}
	}
}

// pickWriter draws MostFollowed rarely, and readers by Reads.WriterFraction. Of the other authors it draws half by
// popularity, and half uniformly, which misses every cache.
func (g *generator) pickWriter(random *rand.Rand) dataset.Account {
	switch {
	case !g.isMigrating(dataset.MostFollowed) && g.getHost(dataset.MostFollowed) != nil && random.IntN(mostFollowedWriteInterval) < g.share.Count:
		return dataset.MostFollowed
	case drawChance(random, g.definition.Reads.WriterFraction):
		return g.readers.pick(random).account
	case random.IntN(2) == 0:
		return g.pickOwned(random, g.data.PickPopular)
	}
	return g.pickOwned(random, g.data.PickUniform)
}

func (g *generator) sendWrite(_ context.Context, next schedule.Arrival) {
	account := g.pickWriter(next.Random)
	if _, err := g.commit(account, false, g.drawWrite(next.Random, account)); err == nil {
		g.Recorder.Record(report.Write, next.Scheduled, time.Since(next.Scheduled), 0)
	}
}

// drawWrite draws from about the default mix of `mumble bench`, with posts in place of replies and quotes.
func (g *generator) drawWrite(random *rand.Rand, account dataset.Account) server.WriteFunc {
	subject := g.data.PickPopular(random)
	kind := population.Like
	switch percentile := random.IntN(100); {
	case percentile < 3:
		return g.deleteOldestPost
	case percentile < 14:
		return g.createPost
	case percentile < 18 && subject != account:
		return func(_ *server.Repository, commitTime time.Time) repo.Write {
			return g.data.BuildFollow(dataset.NewKey(population.Follow, commitTime), subject)
		}
	case percentile < 28:
		kind = population.Repost
	}
	if !g.isMigrating(dataset.MostFollowed) && random.IntN(mostFollowedInterval) == 0 {
		subject = dataset.MostFollowed
	}
	post := g.pickPost(random, subject)
	return func(_ *server.Repository, commitTime time.Time) repo.Write {
		return g.data.BuildReaction(dataset.NewKey(kind, commitTime), subject, post)
	}
}

func (g *generator) createPost(current *server.Repository, commitTime time.Time) repo.Write {
	return g.data.BuildPost(current.Account, dataset.NewKey(population.Post, commitTime))
}

// deleteOldestPost creates a post instead if the oldest is already deleted. The newest initial post, which reads and
// reactions name, therefore always exists.
func (g *generator) deleteOldestPost(current *server.Repository, commitTime time.Time) repo.Write {
	path := g.data.ListPosts(current.Account)[0].String()
	if slices.ContainsFunc(current.Changes, func(change repo.Write) bool { return change.Path == path }) {
		return g.createPost(current, commitTime)
	}
	return repo.Write{Action: repo.ActionDelete, Path: path}
}

// commit makes one commit, and records it in the history or its failure in the report.
func (g *generator) commit(account dataset.Account, isWithheld bool, buildWrite server.WriteFunc) (*server.Repository, error) {
	sent := history.Now()
	repository, err := g.getHost(account).Commit(account, isWithheld, buildWrite)
	if err != nil {
		g.Recorder.RecordWrongAnswer("the synthetic host failed to commit to account %d: %v", account, err)
		return nil, err
	}
	if g.recorded[account] {
		g.recordWrite(sent, account, repository.Head, []repo.Write{repository.GetLastChange()})
	}
	return repository, nil
}

func (g *generator) getHostName(account dataset.Account) string {
	return g.Network.Hosts[g.getHost(account).Index].Name
}

func (g *generator) recordWrite(sent history.Time, account dataset.Account, head repo.Head, writes []repo.Write) {
	event := &history.Write{
		Interval: history.Interval{Sent: sent, Received: history.Now()}, DID: string(head.Commit.DID), Node: g.getHostName(account),
		Outcome: history.Acknowledged, Receipt: &history.Receipt{CID: head.CID.String(), Rev: head.Commit.Rev.String(), Block: head.Block},
	}
	for _, write := range writes {
		operation := history.Operation{Action: write.Action.String(), Path: write.Path}
		if write.Action != repo.ActionDelete {
			operation.Record, _ = dagcbor.AppendJSON(nil, write.Record) // The commit has validated the record.
		}
		event.Operations = append(event.Operations, operation)
	}
	g.History.Record(history.Event{Write: event})
}
