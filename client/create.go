package client

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
)

const (
	unconfirmedLifetime = time.Hour
	maxUnconfirmedCount = 1000
	clockIDCount        = 1024
)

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

// reserveKey returns the key of an unconfirmed write with digest that no other call is using, or else a new one.
func (c *Client) reserveKey(digest string) (key syntax.TID, isRepeated bool, err error) {
	err = c.updateUnconfirmedWrites(func(entries []string) []string {
		entries = slices.DeleteFunc(entries, func(entry string) bool {
			_, text, _ := strings.Cut(entry, ":")
			return time.Since(syntax.TID(text).Time()) >= unconfirmedLifetime
		})
		for _, entry := range entries {
			if text, matches := strings.CutPrefix(entry, digest); matches {
				if _, isInFlight := c.keysInFlight.LoadOrStore(syntax.TID(text), true); !isInFlight {
					key, isRepeated = syntax.TID(text), true
					return entries
				}
			}
		}
		key = recordKeyClock.Next()
		c.keysInFlight.Store(key, true)
		return append(entries[max(0, len(entries)+1-maxUnconfirmedCount):], digest+key.String())
	})
	return key, isRepeated, err
}

// forgetKey makes a later write with the same content a new record.
func (c *Client) forgetKey(recordKey string) error {
	return c.updateUnconfirmedWrites(func(entries []string) []string {
		return slices.DeleteFunc(entries, func(entry string) bool { return strings.HasSuffix(entry, ":"+recordKey) })
	})
}

func (c *Client) updateUnconfirmedWrites(change func(entries []string) []string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update := func(stored string) string {
		c.session.UnconfirmedWrites = strings.Join(change(strings.Fields(stored)), " ")
		return c.session.UnconfirmedWrites
	}
	if c.options.UpdateUnconfirmedWrites != nil {
		return c.options.UpdateUnconfirmedWrites(update)
	}
	update(c.session.UnconfirmedWrites)
	return nil
}
