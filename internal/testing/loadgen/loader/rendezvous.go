package loader

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/transport"
)

const (
	rendezvousCollection = "social.mumble.bench.rendezvous"
	rendezvousChunkBytes = 48_000
	concurrentChunks     = 8
	// rendezvousTimeout bounds the wait for a share that is slower or has failed.
	rendezvousTimeout = time.Hour
)

// Rendezvous lets the shares of a run wait for each other and exchange data, as records of one account per share
// on the first host. It is not safe for concurrent use.
type Rendezvous struct {
	session *session.Session
	runID   string
	domain  string
	account credentials
}

// NewRendezvous returns the rendezvous of the run that runID names.
func NewRendezvous(shared *session.Session, runID string) *Rendezvous {
	return &Rendezvous{session: shared, runID: runID}
}

// chunk is a rendezvous record.
type chunk struct {
	Type string `json:"$type"`
	Data []byte `json:"data"`
	// Count is the number of chunks. The first is published last, so that its presence announces them all.
	Count int `json:"count"`
}

func (r *Rendezvous) getHandle(shareIndex int) string {
	return fmt.Sprintf("%s-s%d%s", r.runID, shareIndex+1, r.domain)
}

// Exchange publishes data under a name that is new in this run. It waits until every share has
// done so, and returns their data in share order.
func (r *Rendezvous) Exchange(ctx context.Context, name string, data []byte) ([][]byte, error) {
	share := r.session.Population.Share
	if share == population.WholeShare {
		return [][]byte{data}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, rendezvousTimeout)
	defer cancel()
	if err := r.publish(ctx, name, data); err != nil {
		return nil, fmt.Errorf("rendezvous of run %s (each run needs a new ID): %w", r.runID, err)
	}
	results := make([][]byte, share.Count)
	err := r.session.ForEach(ctx, "waiting for other shares ("+name+")", share.Count, func(ctx context.Context, index int) (err error) {
		results[index], err = r.collect(ctx, name, index)
		return err
	})
	return results, err
}

func (r *Rendezvous) publish(ctx context.Context, name string, data []byte) (err error) {
	host := r.session.Network.Hosts[0]
	if r.account.DID == "" {
		if r.domain, err = GetHandleDomain(ctx, host); err != nil {
			return err
		}
		fields := map[string]any{"handle": r.getHandle(r.session.Population.Share.Index)}
		if err := host.Call(ctx, transport.Procedure("com.atproto.server.createAccount").SetJSON(fields), &r.account); err != nil {
			return err
		}
	}
	count := len(data)/rendezvousChunkBytes + 1
	publishChunk := func(ctx context.Context, index int) error {
		part := data[index*rendezvousChunkBytes : min(len(data), (index+1)*rendezvousChunkBytes)]
		return host.Call(ctx, transport.Procedure("com.atproto.repo.putRecord").Authorize(r.account.AccessJwt).SetJSON(map[string]any{
			"repo": r.account.DID, "collection": rendezvousCollection, "rkey": fmt.Sprintf("%s-%d", name, index),
			"record": chunk{Type: rendezvousCollection, Data: part, Count: count},
		}), nil)
	}
	if err := forEachLaterChunk(ctx, count, publishChunk); err != nil {
		return err
	}
	return publishChunk(ctx, 0)
}

// forEachLaterChunk calls visit for the chunks after the first, several at once.
func forEachLaterChunk(ctx context.Context, count int, visit func(ctx context.Context, index int) error) error {
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(concurrentChunks)
	for index := 1; index < count; index++ {
		visits.Go(func() error { return visit(ctx, index) })
	}
	return visits.Wait()
}

func (r *Rendezvous) collect(ctx context.Context, name string, shareIndex int) ([]byte, error) {
	readChunk := func(ctx context.Context, index int) (chunk, error) {
		var response struct{ Value chunk }
		err := session.Poll(ctx, func() error {
			exchange := transport.Query("com.atproto.repo.getRecord").Param("repo", r.getHandle(shareIndex)).
				Param("collection", rendezvousCollection).Param("rkey", fmt.Sprintf("%s-%d", name, index))
			return r.session.Network.Hosts[0].Call(ctx, exchange, &response)
		})
		return response.Value, err
	}
	first, err := readChunk(ctx, 0)
	if err != nil {
		return nil, fmt.Errorf("share %d did not publish %q: %w", shareIndex+1, name, err)
	}
	parts := make([][]byte, max(first.Count, 1))
	parts[0] = first.Data
	err = forEachLaterChunk(ctx, first.Count, func(ctx context.Context, index int) error {
		later, err := readChunk(ctx, index)
		parts[index] = later.Data
		return err
	})
	return slices.Concat(parts...), err
}

// AgreeOnStart returns a time that is the same in all shares, and shortly after the last of them called it.
func (r *Rendezvous) AgreeOnStart(ctx context.Context) (time.Time, error) {
	if r.session.Population.Share == population.WholeShare {
		return time.Now(), nil
	}
	const propagationDelay = 3 * time.Second
	proposals, err := r.Exchange(ctx, "start", time.Now().Add(propagationDelay).AppendFormat(nil, time.RFC3339Nano))
	if err != nil {
		return time.Time{}, err
	}
	var latest time.Time
	for index, proposal := range proposals {
		start, err := time.Parse(time.RFC3339Nano, string(proposal))
		if err != nil {
			return time.Time{}, fmt.Errorf("start time of share %d: %w", index+1, err)
		}
		if start.After(latest) {
			latest = start
		}
	}
	// Adding to the local time keeps its monotonic reading.
	return time.Now().Add(time.Until(latest)), nil
}
