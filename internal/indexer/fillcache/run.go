package fillcache

import (
	"context"
	"errors"
	"time"

	"mumble.social/mumble/internal/indexer/repostore"
	"mumble.social/mumble/internal/store"
	"mumble.social/mumble/internal/viewstate"
)

// pollInterval bounds the changes that a fill has to read after a time without fills.
const pollInterval = 100 * time.Millisecond

// PositionFunc returns the position of a member's state, or an error that wraps
// viewstate.ErrUnavailable if that state may not be served.
type PositionFunc func() (viewstate.FeedPosition, error)

// Run reads the feed while no fill does, and builds the filter of lists whenever the feed has been
// interrupted. It returns nil when ctx is canceled.
func (c *Cache) Run(ctx context.Context, reader store.Iterable, getPosition PositionFunc) error {
	for {
		covered, err := c.advanceToCurrent(ctx, getPosition)
		if err == nil && !covered.hasAllKeys {
			err = c.buildFilter(ctx, reader, getPosition)
		}
		if err != nil && ctx.Err() == nil && !errors.Is(err, viewstate.ErrUnavailable) {
			return err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return nil
		}
	}
}

func (c *Cache) advanceToCurrent(ctx context.Context, getPosition PositionFunc) (coverage, error) {
	position, err := getPosition()
	if err != nil {
		return coverage{}, err
	}
	return c.versions.advance(ctx, position)
}

// buildFilter needs no snapshot. An entry that is listed after the scan has either been listed
// throughout it, or was added by a change that the feed delivered.
func (c *Cache) buildFilter(ctx context.Context, reader store.Iterable, getPosition PositionFunc) error {
	start, err := c.advanceToCurrent(ctx, getPosition)
	covered := start
	for bucket := 0; err == nil && bucket < repostore.ListFilterBuckets; bucket++ {
		if err = errors.Join(ctx.Err(), c.versions.keys.AddStored(reader, bucket)); err == nil && bucket%16 == 15 {
			covered, err = c.advanceToCurrent(ctx, getPosition)
		}
	}
	if err == nil {
		c.versions.markKeysComplete(start.restartCount, covered.last)
	}
	return err
}
