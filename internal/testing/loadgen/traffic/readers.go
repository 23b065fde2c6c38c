package traffic

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/reading"
	"mumble.social/mumble/internal/testing/loadgen/transport"
)

// tokenLifetime is just under the protocol's limit, and covers workload.MaxDuration.
const tokenLifetime = 59 * time.Minute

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
		reader.tokens = make([]string, len(reading.Endpoints))
		authenticated := random.Float64() < reads.AuthenticatedFraction
		for name, endpoint := range reading.Endpoints {
			if reads.Mix[name] > 0 && (authenticated || endpoint.Subject == reading.AboutViewer) {
				if reader.tokens[endpoint.Index], err = g.fetchToken(ctx, reader.id, reader.view, endpoint); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (g *Generator) fetchToken(ctx context.Context, id population.ID, view *transport.Service, endpoint *reading.Endpoint) (string, error) {
	exchange := transport.Query("com.atproto.server.getServiceAuth").Authorize(g.Population.Account(id).Token()).
		Param("aud", view.Members[0].DID).Param("lxm", endpoint.NSID).
		Param("exp", strconv.FormatInt(time.Now().Add(tokenLifetime).Unix(), 10))
	var response struct{ Token string }
	if err := g.Host(id).Call(ctx, exchange, &response); err != nil {
		return "", fmt.Errorf("get a service token for %s: %w", g.Population.DID(id), err)
	}
	return response.Token, nil
}
