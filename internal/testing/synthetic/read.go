package synthetic

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/schedule"
	"mumble.social/mumble/internal/testing/loadgen/transport"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
)

const (
	methodGetTimeline = "app.bsky.feed.getTimeline"
	pageSize          = "30"
	tokenLifetime     = 6 * time.Hour
	// One in deepCheckInterval responses is decoded, one in recordedReadInterval of those that concern a recorded
	// account is recorded, and one in mostFollowedInterval subjects is MostFollowed.
	deepCheckInterval    = 50
	recordedReadInterval = 10
	mostFollowedInterval = 100
)

// endpoint is one method of the read mix.
type endpoint struct {
	nsid   string
	weight float64
	param  string // Names the subject: "actor", "uri", or "" for the timeline.
	field  string // Every successful response contains it.
}

var endpoints = []endpoint{
	{methodGetTimeline, 40, "", `"feed":[`},
	{"app.bsky.feed.getPostThread", 24, "uri", `"thread":{`},
	{"app.bsky.actor.getProfile", 17, "actor", `"repoRev":"`},
	{"app.bsky.feed.getAuthorFeed", 12, "actor", `"feed":[`},
	{"app.bsky.feed.getLikes", 3, "uri", `"likes":[`},
	{"app.bsky.graph.getFollows", 2, "actor", `"follows":[`},
	{"app.bsky.graph.getFollowers", 2, "actor", `"followers":[`},
}

var readMix = population.NewSampler(len(endpoints), func(index int) float64 { return endpoints[index].weight })

// reader is an account of this generator that reads its timeline.
type reader struct {
	account dataset.Account
	token   string
	authors []dataset.Account // Its follows that this generator can write to, without MostFollowed.
}

func (g *generator) prepareReaders() error {
	random := population.NewRandom(g.definition.Seed, saltReaders, uint64(g.share.Index))
	for len(g.readers) < g.share.Divide(g.definition.Readers) {
		next, err := g.newReader(g.pickOwned(random, g.data.PickUniform))
		if err != nil {
			return err
		}
		g.readers = append(g.readers, next)
	}
	if !slices.ContainsFunc(g.readers, func(candidate reader) bool { return len(candidate.authors) > 0 }) {
		return fmt.Errorf("none of readers=%d follows an account of generator %v", g.definition.Readers, g.share)
	}
	return nil
}

func (g *generator) newReader(account dataset.Account) (reader, error) {
	now := time.Now()
	token, err := servicetoken.Sign(servicetoken.Claims{
		Issuer: g.data.GetDID(account), Audience: g.view.Members[0].DID, Method: methodGetTimeline,
		IssuedAt: now.Unix(), ExpiresAt: now.Add(tokenLifetime).Unix(),
	}, g.data.DeriveSigningKey(account, g.data.GetHostIndex(account)))
	authors := slices.DeleteFunc(g.data.ListFollows(account), func(author dataset.Account) bool {
		return author == dataset.MostFollowed || g.getHost(author) == nil
	})
	return reader{account, token, authors}, err
}

func (r *reader) newTimelineExchange() *transport.Exchange {
	exchange := transport.Query(methodGetTimeline).Authorize(r.token).Param("limit", pageSize)
	exchange.Affinity = 1 + population.NewRandom(uint64(r.account)).Uint64()>>1
	return exchange
}

func (g *generator) sendRead(_ context.Context, next schedule.Arrival) {
	random, method := next.Random, endpoints[readMix.Pick(next.Random)]
	subject, viewer := g.data.PickPopular(random), ""
	if random.IntN(mostFollowedInterval) == 0 {
		subject = dataset.MostFollowed
	}
	var exchange *transport.Exchange
	switch method.param {
	case "actor":
		exchange = transport.Query(method.nsid).Param("actor", string(g.data.GetDID(subject))).Param("limit", pageSize)
	case "uri":
		exchange = transport.Query(method.nsid).Param("uri", g.data.FormatURI(subject, slices.Max(g.data.ListPosts(subject)))).Param("limit", pageSize)
	default:
		timelineReader := &g.readers[random.IntN(len(g.readers))]
		subject, viewer, exchange = timelineReader.account, string(g.data.GetDID(timelineReader.account)), timelineReader.newTimelineExchange()
	}
	defer exchange.Release()
	g.view.Do(exchange)
	if g.recorded[subject] && random.IntN(recordedReadInterval) == 0 {
		g.History.Record(history.Event{ViewRead: exchange.HistoryRead(next.Scheduled, viewer)})
	}
	metric := "read." + method.nsid[strings.LastIndexByte(method.nsid, '.')+1:]
	// MostFollowed is withheld during its migration. Any other subject always exists.
	if exchange.IsTransient() || !exchange.OK() && subject == dataset.MostFollowed {
		g.Recorder.RecordFailure(metric, next.Scheduled, exchange.Reason())
		return
	}
	g.Recorder.Record(metric, next.Scheduled, exchange.Received.Sub(next.Scheduled), exchange.BodySize())
	if err := g.checkResponse(exchange, method, subject, next.Index%deepCheckInterval == 0); err != nil {
		g.Recorder.RecordWrongAnswer("%s %s: %v", exchange.Member.Name, exchange.URI, err)
	}
}

// postView is the part of a hydrated post that the dataset determines.
type postView struct {
	URI, CID string
	Author   struct{ DisplayName string }
}

// checkResponse checks the status and the outer structure. If isDeep is set, it also compares each post with the
// dataset, and the authors of a timeline with the reader's follows.
func (g *generator) checkResponse(exchange *transport.Exchange, method endpoint, subject dataset.Account, isDeep bool) error {
	g.Recorder.Add("responses_checked", 1)
	if !exchange.OK() || !bytes.Contains(exchange.Body(), []byte(method.field)) {
		return fmt.Errorf("status %d and body %.200q, expected 200 and %s", exchange.Status(), exchange.Body(), method.field)
	}
	if !isDeep {
		return nil
	}
	type item struct {
		Post   postView
		Reason *struct{}
	}
	var body struct {
		Feed   []item
		Thread *item
	}
	if err := exchange.Decode(&body); err != nil {
		return err
	}
	if body.Thread != nil {
		body.Feed = append(body.Feed, *body.Thread)
	}
	g.Recorder.Add("responses_checked_deeply", 1)
	sources, areSourcesKnown := []dataset.Account{subject}, true
	if method.nsid == methodGetTimeline {
		sources = append(sources, g.data.ListFollows(subject)...)
		areSourcesKnown = string(exchange.Header("Atproto-Repo-Rev")) == dataset.InitialRev.String()
	}
	for _, shown := range body.Feed {
		author, err := g.checkPost(shown.Post)
		if err != nil {
			return err
		}
		if areSourcesKnown && shown.Reason == nil && !slices.Contains(sources, author) {
			return fmt.Errorf("%s is by account %d, which is not a source of the response for account %d", shown.Post.URI, author, subject)
		}
	}
	return nil
}

// checkPost returns the author of a post, or an error if the dataset gives another URI or CID.
func (g *generator) checkPost(post postView) (dataset.Account, error) {
	index, err := strconv.Atoi(strings.TrimPrefix(post.Author.DisplayName, dataset.DisplayNamePrefix))
	_, path, _ := strings.Cut(strings.TrimPrefix(post.URI, "at://"), "/")
	key, isKey := population.ParsePath(path)
	if err != nil || index < 0 || index >= g.data.Accounts || !isKey {
		return 0, fmt.Errorf("the post %+v is not in the dataset", post)
	}
	author := dataset.Account(index)
	if expected := cid.SumCBOR(g.data.BuildPost(author, key).Record); post.URI != g.data.FormatURI(author, key) || post.CID != expected.String() {
		return 0, fmt.Errorf("the post %+v differs from %s with the CID %s", post, g.data.FormatURI(author, key), expected)
	}
	return author, nil
}
