package synthetic

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/reading"
	"mumble.social/mumble/internal/testing/loadgen/schedule"
	"mumble.social/mumble/internal/testing/loadgen/workload"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
)

const (
	// One in mostFollowedInterval subjects is MostFollowed.
	mostFollowedInterval = 100

	// firstReadMetric measures the first request for each reader's timeline. It also counts as a read.
	firstReadMetric    = "first_read"
	massFollowerMetric = "read.mass_follower"
)

// mixNames has each of workload.ReadNames. Its order determines which endpoint a random number selects.
var mixNames = appendMissing([]string{"getTimeline", "getPostThread", "getProfile", "getAuthorFeed", "getLikes", "getFollows", "getFollowers"}, workload.ReadNames)

func appendMissing(names, allNames []string) []string {
	return append(names, slices.DeleteFunc(slices.Clone(allNames), func(name string) bool { return slices.Contains(names, name) })...)
}

// drawChance returns true with the probability fraction. If that is 0, it draws no random number.
func drawChance(random *rand.Rand, fraction float64) bool {
	return fraction > 0 && random.Float64() < fraction
}

// pickSubject draws the account that a read is about.
func (g *generator) pickSubject(random *rand.Rand) dataset.Account {
	if subject := g.data.PickPopular(random); random.IntN(mostFollowedInterval) != 0 {
		return subject
	}
	return dataset.MostFollowed
}

// pickPost returns the newest initial post of author or, by Reads.RecentFraction, its last post of this run.
func (g *generator) pickPost(random *rand.Rand, author dataset.Account) population.Key {
	if host := g.getHost(author); drawChance(random, g.definition.Reads.RecentFraction) && host != nil {
		for _, change := range slices.Backward(host.GetRepository(author).Changes) {
			if !strings.HasPrefix(change.Path, population.Post.Collection()) {
				continue
			}
			if change.Action == repo.ActionDelete {
				break
			}
			key, _ := population.ParsePath(change.Path)
			return key
		}
	}
	return slices.Max(g.data.ListPosts(author))
}

func (g *generator) sendRead(_ context.Context, next schedule.Arrival) {
	random, reads := next.Random, &g.definition.Reads
	if massFollowers := g.readers.massFollowers; drawChance(random, reads.MassFollowerFraction) && len(massFollowers) > 0 {
		g.readAs(next, &massFollowers[random.IntN(len(massFollowers))], &reading.Read{Endpoint: reading.Timeline, Metric: massFollowerMetric})
		return
	}
	endpoint := reading.Endpoints[mixNames[g.readMix.Pick(random)]]
	subject := g.pickSubject(random)
	request := &reading.Read{Endpoint: endpoint, Metric: endpoint.Metric, Subject: population.ID(subject)}
	if endpoint.Subject == reading.AboutPost {
		request.Post = g.pickPost(random, subject)
	}
	var viewer *reader
	if endpoint.Subject == reading.AboutViewer || reads.AuthenticatedFraction > 0 {
		viewer = g.readers.pick(random)
	}
	g.readAs(next, viewer, request)
}

// sendArrival reads the timeline of the next reader, and then makes one more reader active.
func (g *generator) sendArrival(_ context.Context, next schedule.Arrival) {
	if index := initialActiveCount + next.Index; index < len(g.readers.ordinary) {
		g.readAs(next, &g.readers.ordinary[index], &reading.Read{Endpoint: reading.Timeline, Metric: reading.Timeline.Metric})
		g.readers.activeCount.Add(1)
	}
}

// readAs completes request and sends it. viewer may be nil for an endpoint that needs none.
func (g *generator) readAs(next schedule.Arrival, viewer *reader, request *reading.Read) {
	isAboutViewer := request.Endpoint.Subject == reading.AboutViewer
	if viewer != nil {
		request.Viewer, request.Affinity = population.ID(viewer.account), viewer.getAffinity()
		if isAboutViewer || viewer.isAuthenticated {
			request.Token = g.getToken(viewer, request.Endpoint)
		}
	}
	if isAboutViewer {
		request.Subject = request.Viewer
	}
	if request.Endpoint == reading.Timeline && g.markTimelineRead(viewer) {
		request.FirstPageMetric = firstReadMetric
	}
	// A view withholds an account during its migration.
	request.View, request.IsRefusalFailure = g.view, g.isMigrating(dataset.Account(request.Subject))
	g.sender.Send(next, request)
}
