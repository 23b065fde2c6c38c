package client

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
)

const (
	unconfirmedLifetime = time.Hour
	maxUnconfirmedCount = 100_000
	clockIDCount        = 1024
)

// ErrTooManyUnconfirmedWrites means that a write was not sent, because 100,000 others are in progress or have failed with
// ErrOutcomeUnknown within the last hour. Repeating those makes room.
var ErrTooManyUnconfirmedWrites = errors.New("too many writes are unconfirmed; repeat those first")

var recordKeyClock = syntax.NewTIDClock(rand.UintN(clockIDCount))

// createRecord writes buildRecord(the time of its key) under a new key, or under the key of an unconfirmed write
// with the same content. The key counts as unconfirmed before it is sent, because the process may be killed.
func (c *Client) createRecord(ctx context.Context, collection string, content any, buildRecord func(time.Time) any) (WriteResult, error) {
	encoded, err := json.Marshal([]any{collection, content})
	if err != nil {
		return WriteResult{}, fmt.Errorf("encode the %s record: %w", collection, err)
	}
	key, isRepeated, err := c.reserveKey(fmt.Sprintf("%.12x:", sha256.Sum256(encoded)))
	defer c.keysInFlight.Delete(key)
	if err != nil {
		return WriteResult{}, err
	}
	nsid := methodCreateRecord
	if isRepeated {
		nsid = methodPutRecord
	}
	result, err := c.write(ctx, nsid, key.String(), map[string]any{"collection": collection, "rkey": key, "record": buildRecord(key.Time())})
	if err != nil && mustKeepKey(err, isRepeated) {
		return result, err
	}
	result.WasSavedEarlier = isRepeated && result.Commit.Rev == ""
	if handleResult, isSet := ctx.Value(resultHandlerKey{}).(func(WriteResult) error); isSet && err == nil {
		if err := handleResult(result); err != nil {
			return result, err
		}
	}
	return result, errors.Join(err, c.forgetKey(key.String()))
}

type resultHandlerKey struct{}

// WithResultHandler returns a context whose creations of records stay unconfirmed until handleResult has succeeded. A
// process that is killed before it has reported the result can then repeat the call; see Options.UpdateUnconfirmedWrites.
func WithResultHandler(ctx context.Context, handleResult func(WriteResult) error) context.Context {
	return context.WithValue(ctx, resultHandlerKey{}, handleResult)
}

// Session.UnconfirmedWrites is a list of "DIGEST:KEY", oldest first and separated by spaces. An entry leaves it only when its
// outcome is known or it has expired. It is searched as text, because splitting a long list for each write would be slow.

// reserveKey returns the key of an unconfirmed write with digest that no other call is using, or else a new one.
func (c *Client) reserveKey(digest string) (key syntax.TID, isRepeated bool, err error) {
	err = c.updateUnconfirmedWrites(func(entries string) string {
		for entries != "" {
			oldest, rest, _ := strings.Cut(entries, " ")
			if _, text, _ := strings.Cut(oldest, ":"); !isExpired(syntax.TID(text)) {
				break
			}
			entries = rest
		}
		for _, rest, isFound := strings.Cut(entries, digest); isFound; _, rest, isFound = strings.Cut(rest, digest) {
			text, _, _ := strings.Cut(rest, " ")
			if stored := syntax.TID(strings.Clone(text)); !isExpired(stored) {
				if _, isInFlight := c.keysInFlight.LoadOrStore(stored, true); !isInFlight {
					key, isRepeated = stored, true
					return entries
				}
			}
		}
		if strings.Count(entries, ":") >= maxUnconfirmedCount {
			return entries
		}
		key = recordKeyClock.Next()
		c.keysInFlight.Store(key, true)
		return strings.TrimSpace(entries + " " + digest + key.String())
	})
	if err == nil && key == "" {
		err = ErrTooManyUnconfirmedWrites
	}
	return key, isRepeated, err
}

func isExpired(key syntax.TID) bool { return time.Since(key.Time()) >= unconfirmedLifetime }

// forgetKey makes a later write with the same content a new record.
func (c *Client) forgetKey(recordKey string) error {
	return c.updateUnconfirmedWrites(func(entries string) string {
		before, after, isFound := strings.Cut(entries, ":"+recordKey+" ")
		if !isFound {
			if before, isFound = strings.CutSuffix(entries, ":"+recordKey); !isFound {
				return entries
			}
		}
		return strings.TrimSpace(before[:strings.LastIndexByte(before, ' ')+1] + after)
	})
}

func (c *Client) updateUnconfirmedWrites(change func(entries string) string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update := func(stored string) string {
		c.session.UnconfirmedWrites = change(stored)
		return c.session.UnconfirmedWrites
	}
	if c.options.UpdateUnconfirmedWrites != nil {
		return c.options.UpdateUnconfirmedWrites(update)
	}
	update(c.session.UnconfirmedWrites)
	return nil
}
