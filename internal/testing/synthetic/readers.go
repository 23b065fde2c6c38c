package synthetic

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/reading"
	"mumble.social/mumble/internal/testing/loadgen/workload"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
)

const (
	tokenLifetime = 6 * time.Hour
	// initialActiveCount is the number of readers that are active before any has arrived by Reads.ArrivalRate.
	initialActiveCount = 100
)

// reader is an account of this generator that reads its timeline.
type reader struct {
	account         dataset.Account
	isAuthenticated bool                     // It also sends a token where none is required.
	hasReadTimeline atomic.Bool              // A request for it was sent.
	tokens          []atomic.Pointer[string] // By endpoint index; each is signed when it is first needed.
}

// readerSet holds the readers of this generator. It is safe for concurrent use.
type readerSet struct {
	ordinary, massFollowers []reader
	activity                population.Sampler // Of ordinary; empty if they are equally active.
	activeCount             atomic.Int64       // The length of the prefix of ordinary from which pick draws.
}

// pick draws an active reader by its activity.
func (s *readerSet) pick(random *rand.Rand) *reader {
	count := min(int(s.activeCount.Load()), len(s.ordinary))
	if s.activity.Empty() {
		return &s.ordinary[random.IntN(count)]
	}
	return &s.ordinary[s.activity.Truncate(count).Pick(random)]
}

func (g *generator) prepareReaders() error {
	reads, set := &g.definition.Reads, &g.readers
	random := population.NewRandom(g.definition.Seed, saltReaders, uint64(g.share.Index))
	accounts, massFollowerCount := g.data.ListReaders(), g.data.Readers.MassFollowers
	for range g.share.Divide(g.definition.Readers) {
		accounts = append(accounts, g.pickOwned(random, g.data.PickUniform))
	}
	set.massFollowers, set.ordinary = g.newReaders(accounts[:massFollowerCount], random), g.newReaders(accounts[massFollowerCount:], random)
	if reads.Activity != (workload.Distribution{}) {
		set.activity = population.NewSampler(len(set.ordinary), func(int) float64 { return reads.Activity.Sample(random) })
	}
	activeCount := len(set.ordinary)
	if reads.ArrivalRate.Peak() > 0 {
		activeCount = min(activeCount, initialActiveCount)
	}
	set.activeCount.Store(int64(activeCount))
	canProbe := false
	for index := 0; index < activeCount && !canProbe; index++ {
		canProbe = len(g.listWritableAuthors(&set.ordinary[index])) > 0
	}
	if !canProbe {
		return fmt.Errorf("none of the %d readers of generator %v follows one of its accounts", activeCount, g.share)
	}
	// Most reads are timelines, so their tokens are signed before the traffic.
	return dataset.ForEachIndex(len(set.ordinary), func(index int) error {
		g.getToken(&set.ordinary[index], reading.Timeline)
		return nil
	})
}

// newReaders returns a reader for each of accounts that belongs to this generator.
func (g *generator) newReaders(accounts []dataset.Account, random *rand.Rand) []reader {
	accounts = slices.DeleteFunc(slices.Clone(accounts), func(account dataset.Account) bool { return g.getHost(account) == nil })
	readers := make([]reader, len(accounts))
	for index, account := range accounts {
		readers[index].account, readers[index].tokens = account, make([]atomic.Pointer[string], len(reading.Endpoints))
		readers[index].isAuthenticated = random.Float64() < g.definition.Reads.AuthenticatedFraction
	}
	return readers
}

// listWritableAuthors returns the follows of a reader that this generator can write to, without MostFollowed.
func (g *generator) listWritableAuthors(follower *reader) []dataset.Account {
	return slices.DeleteFunc(g.data.ListFollows(follower.account), func(author dataset.Account) bool {
		return author == dataset.MostFollowed || g.getHost(author) == nil
	})
}

// getToken returns a reader's service token for an endpoint. A failure to sign it fails the run.
func (g *generator) getToken(viewer *reader, endpoint *reading.Endpoint) string {
	slot := &viewer.tokens[endpoint.Index]
	if token := slot.Load(); token != nil {
		return *token
	}
	now := time.Now()
	token, err := servicetoken.Sign(servicetoken.Claims{
		Issuer: g.data.GetDID(viewer.account), Audience: g.view.Members[0].DID, Method: endpoint.NSID,
		IssuedAt: now.Unix(), ExpiresAt: now.Add(tokenLifetime).Unix(),
	}, g.data.DeriveSigningKey(viewer.account, g.data.GetHostIndex(viewer.account)))
	if err != nil {
		g.Recorder.RecordWrongAnswer("sign a token of account %d: %v", viewer.account, err)
	}
	slot.Store(&token)
	return token
}

// getAffinity keeps a reader with one query node.
func (r *reader) getAffinity() uint64 { return 1 + population.NewRandom(uint64(r.account)).Uint64()>>1 }

// markTimelineRead reports whether this is the first request for the reader's timeline, and counts the reader if so.
func (g *generator) markTimelineRead(viewer *reader) bool {
	isFirst := !viewer.hasReadTimeline.Load() && viewer.hasReadTimeline.CompareAndSwap(false, true)
	if isFirst {
		g.Recorder.Add("readers_served", 1)
	}
	return isFirst
}
