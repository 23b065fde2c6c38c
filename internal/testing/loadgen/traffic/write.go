package traffic

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/reading"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/schedule"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

const (
	recentPostCount = 4096
	hostReadMetric  = "host_read"
)

// recentPosts is a ring of this run's latest acknowledged posts, each as the subject of a reply to it.
type recentPosts struct {
	count atomic.Uint64
	slots [recentPostCount]atomic.Pointer[population.Subject]
}

func (r *recentPosts) add(post population.Subject) {
	r.slots[(r.count.Add(1)-1)%recentPostCount].Store(&post)
}

// pick strongly prefers the first slots, so that at any time a few posts get much of the attention.
func (r *recentPosts) pick(random *rand.Rand) *population.Subject {
	position := random.Float64()
	return r.slots[int(position*position*position*float64(min(r.count.Load(), recentPostCount)))].Load()
}

// pickRecentPost returns a post of this run with the workload's probability, else nil.
func (g *Generator) pickRecentPost(random *rand.Rand) *population.Subject {
	if random.Float64() >= g.Workload.Reads.RecentFraction {
		return nil
	}
	return g.recent.pick(random)
}

func (g *Generator) pickSubject(random *rand.Rand) population.Subject {
	if recent := g.pickRecentPost(random); recent != nil {
		return *recent
	}
	return g.Population.PickBulkSubject(random)
}

// beginOperation draws one operation from the write mix. One that is impossible for the account becomes a like.
func (g *Generator) beginOperation(id population.ID, random *rand.Rand) population.Operation {
	account := g.Population.Account(id)
	kind := population.Like
	switch workload.WriteNames[g.writeMix.Pick(random)] {
	case "post":
		return account.BeginCreate(population.Post, population.Subject{})
	case "event":
		return account.BeginCreate(population.Event, population.Subject{})
	case "reply":
		kind = population.Reply
	case "quote":
		kind = population.Quote
	case "repost":
		kind = population.Repost
	case "follow":
		if subject := g.Population.PickPopular(random); g.Population.CanFollow(id, subject) {
			return account.BeginCreate(population.Follow, population.Subject{Account: subject})
		}
	case "block":
		if subject, allowed := g.Population.PickBlockSubject(id, random); allowed {
			return account.BeginCreate(population.Block, population.Subject{Account: subject})
		}
	case "delete":
		if operation, found := account.BeginRandomDelete(random); found {
			return operation
		}
	}
	return account.BeginCreate(kind, g.pickSubject(random))
}

func (g *Generator) sendWrite(ctx context.Context, next schedule.Arrival) {
	id := g.Population.PickWriter(next.Random)
	operations := make([]population.Operation, max(1, g.Workload.Writes.OperationsPerCommit.SampleInt(next.Random, session.MaxOperationsPerCommit)))
	for index := range operations {
		operations[index] = g.beginOperation(id, next.Random)
	}
	rev := g.Commit(report.Write, next.Scheduled, id, operations...)
	if rev == 0 {
		return
	}
	first := operations[0]
	if !first.Delete && first.Key.Kind().IsPost() {
		g.addRecentPost(id, first)
	}
	if next.Random.Float64() < g.Workload.Writes.HostReadFraction {
		g.readBack(id, first.Key, rev)
	}
	g.probePartialViews(ctx, next.Scheduled, id, first, rev)
}

func (g *Generator) addRecentPost(id population.ID, operation population.Operation) {
	record := g.Population.AppendRecord(make([]byte, 0, 1024), id, operation.Key, operation.Subject)
	post := population.PostRef{Author: id, Key: operation.Key, CID: population.ComputeCID(record)}
	subject := population.Subject{Post: post, Root: post}
	if operation.Key.Kind() == population.Reply {
		subject.Root = operation.Subject.Root
	}
	g.recent.add(subject)
}

// readBack checks that a host read which starts after the acknowledgement of rev includes that commit.
func (g *Generator) readBack(id population.ID, key population.Key, rev ids.TID) {
	const anyLaterRev = ^ids.TID(0)
	exchange := g.NewGetRecord(id, key)
	defer exchange.Release()
	exchange.Affinity = uint64(rev.Time().UnixMicro()) // Any member must have the commit, not only the leader.
	g.Host(id).Do(exchange)
	if g.IsRecorded(id) {
		g.History.Record(history.Event{HostRead: exchange.HistoryRead(time.Time{}, "")})
	}
	if !exchange.OK() && exchange.ErrorName() != "RecordNotFound" {
		g.Recorder.RecordFailure(hostReadMetric, exchange.Sent, exchange.Reason())
		return
	}
	g.Recorder.Record(hostReadMetric, exchange.Sent, exchange.Received.Sub(exchange.Sent), len(exchange.Body()))
	foundDeleted := exchange.OK() && g.Population.GetPresence(id, key, rev) == population.Absent
	lostCreated := !exchange.OK() && g.Population.GetPresence(id, key, anyLaterRev) == population.Present
	if foundDeleted || lostCreated {
		g.Recorder.RecordWrongAnswer("%s answered getRecord of %s with status %d after it acknowledged revision %v",
			exchange.Member.Name, g.Population.URI(id, key), exchange.Status(), rev)
	}
}

func (g *Generator) newHotPostStreams(event workload.Event) []schedule.Stream {
	author := g.Population.FirstOfClass(event.HotPost.Author)
	if g.Population.Account(author).BulkCount(population.Post) <= event.HotPost.Post {
		g.Recorder.RecordProblem("hotPost: the first account of class %s has no post with index %d", event.HotPost.Author, event.HotPost.Post)
		return nil
	}
	post := g.Population.RefPost(author, g.Population.BulkKey(author, population.Post, event.HotPost.Post))
	newWriter := func(kind population.Kind) func(context.Context, schedule.Arrival) {
		return func(_ context.Context, next schedule.Arrival) {
			id := g.Population.PickWriter(next.Random)
			g.Commit("write_hot", next.Scheduled, id, g.Population.Account(id).BeginCreate(kind, population.Subject{Post: post, Root: post}))
		}
	}
	sendRead := func(_ context.Context, next schedule.Arrival) {
		name := []string{"getPostThread", "getLikes", "getPosts"}[next.Index%3]
		g.readPages(next, reading.Endpoints[name], "read.hot_post", post)
	}
	from, to := event.At, event.At+event.Duration
	return []schedule.Stream{
		{Metric: "write_hot", Rate: workload.ConstantRate(event.HotPost.Likes), From: from, To: to, Execute: newWriter(population.Like)},
		{Metric: "write_hot", Rate: workload.ConstantRate(event.HotPost.Replies), From: from, To: to, Execute: newWriter(population.Reply)},
		{Metric: "read.hot_post", Rate: workload.ConstantRate(event.HotPost.Reads), From: from, To: to, Execute: sendRead},
	}
}
