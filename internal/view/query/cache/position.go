package cache

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/viewstate"
)

// elementBytes is the size of one partition's part of a Position: the tag of its feed, and an offset.
const elementBytes = 4 + 8

// Position is a decoded position token: a state of all change feeds, which any node of the view can wait for.
type Position []byte

// ParsePosition appends the decoded token to buffer.
func ParsePosition(buffer Position, token string) (Position, error) {
	position, err := base64.RawURLEncoding.AppendDecode(buffer, []byte(token))
	if err != nil || len(position)%elementBytes != 0 || len(position) > ids.SlotCount*elementBytes {
		return nil, errors.New("malformed position token")
	}
	return position, nil
}

// PositionToken names a state at or after every one that a read has seen.
func (c *Cache) PositionToken() string {
	current := c.current.Load()
	latest := current.latest.Load()
	if latest.token.Load() == nil {
		latest.token.Store(new(current.formatToken(latest)))
	}
	return *latest.token.Load()
}

// getFeedTag abbreviates a FeedID and the partition's slots.
func (f *feed) getFeedTag(position viewstate.FeedPosition) uint32 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	slots := f.partition.Slots()
	return uint32(position.FeedID*oddMultiplier>>32) + uint32(slots.First*ids.SlotCount+slots.Last)
}

func (x *instance) formatToken(state *snapshot) string {
	position := make([]byte, 0, len(x.feeds)*elementBytes)
	for index, feed := range x.feeds {
		position = binary.BigEndian.AppendUint32(position, feed.getFeedTag(state.feeds[index].position))
		position = binary.BigEndian.AppendUint64(position, uint64(state.feeds[index].position.Offset))
	}
	return base64.RawURLEncoding.EncodeToString(position)
}

// findTarget returns what the feed at index has to reach for position. The target is zero if position
// is from another feed, and so cannot be compared.
func (x *instance) findTarget(index int, position Position) (target viewstate.FeedPosition, state *feedState, isReached bool) {
	feed, element := x.feeds[index], position[min(index*elementBytes, len(position)):]
	state = feed.state.Load()
	if state.position.IsZero() && x.latest.Load().feeds[index].position.IsZero() { // A snapshot precedes the state that describes it.
		// A read that needs no such feed must not wait for it. Any other is repeated; see UnstartedFeeds.
		return target, state, true
	}
	if state.position.IsZero() || len(element) == 0 || binary.BigEndian.Uint32(element) != feed.getFeedTag(state.position) {
		return target, state, false
	}
	target = viewstate.FeedPosition{FeedID: state.position.FeedID, Offset: int64(binary.BigEndian.Uint64(element[4:]))}
	return target, state, state.position.Offset >= target.Offset
}

// UnstartedFeeds identifies the feeds that have no position. Such a feed can start at a state that its partition chose
// before a read began. So a read has met a position only if this value was empty before the check of that position,
// or is unchanged after the read, which then has used none of those feeds.
type UnstartedFeeds struct {
	instance   *instance
	count      int
	versionSum uint64 // It changes if one feed starts and another is reset.
}

// IsEmpty reports whether every feed has a position.
func (u UnstartedFeeds) IsEmpty() bool { return u.count == 0 }

// GetUnstartedFeeds returns the current UnstartedFeeds.
func (c *Cache) GetUnstartedFeeds() UnstartedFeeds {
	unstarted := UnstartedFeeds{instance: c.current.Load()}
	for _, feed := range unstarted.instance.latest.Load().feeds {
		if unstarted.versionSum += uint64(feed.startVersion); feed.position.IsZero() {
			unstarted.count++
		}
	}
	return unstarted
}

// HasReached reports whether every later read sees position or a later state, apart from UnstartedFeeds.
func (c *Cache) HasReached(position Position) bool {
	current := c.current.Load()
	for index := range current.feeds {
		if _, _, isReached := current.findTarget(index, position); !isReached {
			return false
		}
	}
	return true
}

// WaitForPosition returns nil once every later read sees position or a later state.
func (c *Cache) WaitForPosition(ctx context.Context, position Position) error {
	return c.retryIfSuperseded(func(current *instance) (err error) {
		for index, feed := range current.feeds {
			switch target, state, isReached := current.findTarget(index, position); {
			case isReached:
			case target.IsZero():
				err = feed.catchUp(ctx)
			default:
				_, err = feed.waitForPosition(ctx, target, state)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// WaitForFeed returns nil once every later read sees position of partition, or a later state.
func (c *Cache) WaitForFeed(ctx context.Context, partition viewstate.Partition, position viewstate.FeedPosition) error {
	current := c.current.Load()
	index := slices.Index(current.table.Partitions(), partition)
	if index < 0 {
		return fmt.Errorf("%w: the cache does not follow the partition of slots %s", viewstate.ErrUnavailable, partition.Slots())
	}
	feed := current.feeds[index]
	if applied := feed.state.Load().position; applied.FeedID == position.FeedID && applied.Offset >= position.Offset {
		return nil
	}
	ctx, cancel := activetime.WithTimeout(ctx, reconnectTimeout) // position may be from a feed that has ended.
	defer cancel()
	_, err := feed.waitForPosition(ctx, position, nil)
	return err
}

// CatchUp returns nil once every later read sees the present state of the partition of did, or a later one.
func (c *Cache) CatchUp(ctx context.Context, did ids.DID) error {
	ctx, cancel := activetime.WithTimeoutCause(ctx, ReadTimeout, errReadTimeout)
	defer cancel()
	return c.retryIfSuperseded(func(current *instance) error {
		owner, err := current.findFeed(did)
		if err != nil {
			return err
		}
		return owner.catchUp(ctx)
	})
}

// catchUp waits for every change of the partition that any reader could have seen before the call.
func (f *feed) catchUp(ctx context.Context) error {
	_, err := f.callPartition(ctx, func(*feedState) (viewstate.FeedPosition, error) {
		response, err := f.partition.Fill(ctx, viewstate.FeedPosition{}, nil)
		return response.Position, err
	})
	return err
}
