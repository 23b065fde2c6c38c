package traffic

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/transport"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// tokenLifetime is just under the protocol's limit, and covers workload.MaxDuration.
const tokenLifetime = 59 * time.Minute

// endpoint describes one read method.
type endpoint struct {
	nsid   string
	index  int    // In workload.ReadNames.
	metric string // Under which it is measured.
	field  []byte // A field that every successful response has.
	param  string // The parameter that names the subject, if any.
	paged  bool
}

var endpoints = newEndpoints()

func newEndpoints() map[string]*endpoint {
	endpoints := map[string]*endpoint{
		"getTimeline":   {nsid: "app.bsky.feed.", field: []byte(`"feed":[`), paged: true},
		"getAuthorFeed": {nsid: "app.bsky.feed.", field: []byte(`"feed":[`), param: "actor", paged: true},
		"getPostThread": {nsid: "app.bsky.feed.", field: []byte(`"thread":{`), param: "uri"},
		"getPosts":      {nsid: "app.bsky.feed.", field: []byte(`"posts":[`), param: "uris"},
		"getLikes":      {nsid: "app.bsky.feed.", field: []byte(`"likes":[`), param: "uri", paged: true},
		"getRepostedBy": {nsid: "app.bsky.feed.", field: []byte(`"repostedBy":[`), param: "uri", paged: true},
		"getProfile":    {nsid: "app.bsky.actor.", field: []byte(`"repoRev":"`), param: "actor"},
		"getProfiles":   {nsid: "app.bsky.actor.", field: []byte(`"profiles":[`), param: "actors"},
		"getFollows":    {nsid: "app.bsky.graph.", field: []byte(`"follows":[`), param: "actor", paged: true},
		"getFollowers":  {nsid: "app.bsky.graph.", field: []byte(`"followers":[`), param: "actor", paged: true},
	}
	for index, name := range workload.ReadNames {
		endpoints[name].nsid += name
		endpoints[name].index, endpoints[name].metric = index, "read."+name
	}
	return endpoints
}

var timelineEndpoint = endpoints["getTimeline"]

// reader is a signed-in user of one view.
type reader struct {
	id     population.ID
	view   *transport.Service
	tokens []string // By endpoint index; empty for a public read.
}

func (g *Generator) prepareReaders(ctx context.Context) error {
	reads := g.Workload.Reads
	views := population.NewZipfSampler(len(g.Network.NearbyViews), reads.ViewSkew)
	count := min(g.Population.Share.Divide(reads.Readers), g.Population.OwnedCount())
	if reads.Rate.Peak() == 0 {
		count = min(count, len(g.Network.Views))
	}
	g.readers = make([]reader, count)
	return g.ForEachCheck(ctx, "signing in readers", count, func(ctx context.Context, index int) (err error) {
		random := population.NewRandom(g.Workload.Seed, uint64(g.Population.OwnedID(index)))
		reader := &g.readers[index]
		reader.id, reader.view = g.Population.PickReader(random), g.Network.NearbyViews[views.Pick(random)]
		reader.tokens = make([]string, len(endpoints))
		authenticated := random.Float64() < reads.AuthenticatedFraction
		for name, endpoint := range endpoints {
			if reads.Mix[name] > 0 && (authenticated || endpoint == timelineEndpoint) {
				if reader.tokens[endpoint.index], err = g.fetchToken(ctx, reader.id, reader.view, endpoint); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (g *Generator) fetchToken(ctx context.Context, id population.ID, view *transport.Service, endpoint *endpoint) (string, error) {
	exchange := transport.Query("com.atproto.server.getServiceAuth").Authorize(g.Population.Account(id).Token()).
		Param("aud", view.Members[0].DID).Param("lxm", endpoint.nsid).
		Param("exp", strconv.FormatInt(time.Now().Add(tokenLifetime).Unix(), 10))
	var response struct{ Token string }
	if err := g.Host(id).Call(ctx, exchange, &response); err != nil {
		return "", fmt.Errorf("get a service token for %s: %w", g.Population.DID(id), err)
	}
	return response.Token, nil
}
