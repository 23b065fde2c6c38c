package traffic

import (
	"context"
	"math/rand/v2"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/reading"
	"mumble.social/mumble/internal/testing/loadgen/schedule"
	"mumble.social/mumble/internal/testing/loadgen/transport"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// readSource implements reading.Source.
type readSource struct {
	*population.Population
	generator *Generator
}

func (s readSource) GetHead(id population.ID) ids.TID { return s.Account(id).Head() }

func (s readSource) IsRecorded(id population.ID) bool { return s.generator.IsRecorded(id) }

func (s readSource) PickPost(random *rand.Rand) population.PostRef {
	if recent := s.generator.pickRecentPost(random); recent != nil {
		return recent.Post
	}
	return s.PickBulkPost(random)
}

func (g *Generator) sendRead(_ context.Context, next schedule.Arrival) {
	endpoint := reading.Endpoints[workload.ReadNames[g.readMix.Pick(next.Random)]]
	var post population.PostRef
	if endpoint.Subject == reading.AboutPost {
		post = readSource{g.Population, g}.PickPost(next.Random)
	}
	g.readPages(next, endpoint, endpoint.Metric, post)
}

// readPages draws a reader, and a subject unless the endpoint is about post, and sends the read.
func (g *Generator) readPages(next schedule.Arrival, endpoint *reading.Endpoint, metric string, post population.PostRef) {
	reader := &g.readers[next.Random.IntN(len(g.readers))]
	request := reading.Read{
		Endpoint: endpoint, Metric: metric, View: reader.view, Viewer: reader.id, Token: reader.tokens[endpoint.Index], Subject: reader.id,
		// A share's IDs are congruent modulo the share count, and would otherwise select only some of the members.
		Affinity: 1 + uint64(reader.id)/uint64(g.Population.Share.Count),
	}
	switch endpoint.Subject {
	case reading.AboutPost:
		request.Subject, request.Post = post.Author, post.Key
	case reading.AboutAccount:
		request.Subject = g.Population.PickPopular(next.Random)
	}
	g.sender.Send(next, &request)
}

// RecordAccountState records each view's status and author feed of an account in the history.
func (g *Generator) RecordAccountState(id population.ID) {
	for _, view := range g.Network.Views {
		feed := transport.Query(reading.Endpoints["getAuthorFeed"].NSID).Param("actor", g.Population.DID(id))
		for _, exchange := range []*transport.Exchange{g.NewGetRepoStatus(id), feed} {
			view.Do(exchange)
			g.sender.RecordViewRead(exchange, time.Time{}, nil)
			exchange.Release()
		}
	}
}
