// Package cache is the query tier's memory-bounded copy of a view's state, which the partitions'
// change feeds keep coherent.
//
// A read pins one snapshot, which is one offset of each feed, and assembles its response from that without
// a lock or I/O. The cells that it missed are filled in batches, and it is assembled again from the same
// snapshot. So it never sees a repository at two revisions, and its work does not depend on later writes.
//
// A partition answers a fill from a state that precedes every pin, and the node applies the cell's logged
// events to that. If the partition has only a later state, and the cell has changed in between, the reads with
// an earlier pin start again. See journal/decisions/pinned-reads.md.
//
// One writer at a time applies changes, publishes fills and evicts.
package cache

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/viewstate"
)

var (
	// errSuperseded means that the instance ended or a feed was reset. The operation is repeated.
	errSuperseded    = errors.New("the cache was reset")
	errCacheTooSmall = fmt.Errorf("%w: this read needs more data than the node's cache can hold", viewstate.ErrUnavailable)
	errReadTimeout   = fmt.Errorf("%w: the indexers did not supply the data within %s", viewstate.ErrUnavailable, ReadTimeout)
)

// Config holds the dependencies of a Cache. All fields but the last two are required.
type Config struct {
	Routing *viewstate.Routing
	// Indexes is the view's schema, which starts with bsky.Indexes.
	Indexes       []viewstate.Index
	CapacityBytes int64
	Logger        *slog.Logger
	Metrics       prometheus.Registerer
	// MediaURL is the origin of the URLs of images and videos.
	MediaURL string
	// OnHandleVerified is that of query.Config.
	OnHandleVerified func(handle string)
	// While more than MaxReadsForStraggler reads wait for fills, one that needs the store of a straggler is refused.
	MaxReadsForStraggler int
}

// Cache is safe for concurrent use.
type Cache struct {
	config   Config
	current  atomic.Pointer[instance]
	watchers watchers
	// fillingReadCount is the number of clients' reads that have missed and not ended.
	fillingReadCount atomic.Int64
	// stalledReadCount is the number of those that have released their turn.
	stalledReadCount atomic.Int64
	agingCount       atomic.Uint32
	metrics          metrics
}

// New returns an empty cache. Reads wait until Run has connected to the feeds.
func New(config Config) *Cache {
	if config.OnHandleVerified == nil {
		config.OnHandleVerified = func(string) {}
	}
	c := &Cache{config: config}
	c.current.Store(newInstance(c))
	c.metrics = newMetrics(config.Metrics, c)
	return c
}

// Run follows the feeds and executes fills until ctx is canceled. When the routing table
// is replaced, it discards everything and starts from the partitions' current state.
func (c *Cache) Run(ctx context.Context) {
	for {
		ended := c.current.Load()
		reason := ended.run(ctx)
		if ctx.Err() != nil {
			ended.end(fmt.Errorf("%w: the node is stopping", viewstate.ErrUnavailable))
			return
		}
		c.config.Logger.Info("discarding the query cache", "reason", reason)
		c.metrics.resets.Inc()
		c.current.Store(newInstance(c))
		ended.end(errSuperseded)
		c.watchers.wakeAll()
	}
}

// Ready returns nil if every slot has a partition whose feed is being followed.
func (c *Cache) Ready() error {
	return c.current.Load().checkFeeds()
}

// UsedBytes returns the memory that the cells occupy.
func (c *Cache) UsedBytes() int64 { return c.current.Load().store.usedBytes.Load() }

// IdentityAge is Reader.IdentityAge for a response that is not assembled from the cache.
func (c *Cache) IdentityAge() time.Duration { return c.current.Load().latest.Load().getIdentityAge() }

// ReadUncached answers queries about did from one snapshot of its partition. The snapshot is at
// least as recent as the cache was before the call, and the cache has caught up with it on return,
// so the revisions that this node reports never decrease.
func (c *Cache) ReadUncached(ctx context.Context, did ids.DID, queries []viewstate.Query) ([]viewstate.Result, error) {
	ctx, cancel := activetime.WithTimeoutCause(ctx, ReadTimeout, errReadTimeout)
	defer cancel()
	var results []viewstate.Result
	err := c.retryIfSuperseded(func(current *instance) error {
		owner, err := current.findFeed(did)
		if err == nil {
			results, err = owner.fillUncached(ctx, queries)
		}
		return err
	})
	return results, err
}

func (f *feed) fillUncached(ctx context.Context, queries []viewstate.Query) ([]viewstate.Result, error) {
	var response viewstate.FillResponse
	_, err := f.callPartition(ctx, func(before *feedState) (_ viewstate.FeedPosition, err error) {
		response, err = f.partition.Fill(ctx, before.position, queries)
		return response.Position, err
	})
	return response.Results, err
}

func (c *Cache) retryIfSuperseded(operation func(*instance) error) error {
	for {
		if err := operation(c.current.Load()); !errors.Is(err, errSuperseded) {
			return err
		}
	}
}
