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
// with the same content.
func (c *Client) createRecord(ctx context.Context, collection string, content any, buildRecord func(time.Time) any) (WriteResult, error) {
	encoded, err := json.Marshal([]any{collection, content})
	if err != nil {
		return WriteResult{}, fmt.Errorf("encode the %s record: %w", collection, err)
	}
	digest, nsid := fmt.Sprintf("%.12x:", sha256.Sum256(encoded)), methodPutRecord
	key, isRepeated := c.takeUnconfirmedKey(digest)
	if !isRepeated {
		key, nsid = recordKeyClock.Next(), methodCreateRecord
	}
	result, err := c.write(ctx, nsid, key.String(), map[string]any{"collection": collection, "rkey": key, "record": buildRecord(key.Time())})
	if errors.Is(err, ErrOutcomeUnknown) || err != nil && isRepeated {
		c.addUnconfirmedKey(digest, key)
	}
	return result, err
}

func (c *Client) takeUnconfirmedKey(digest string) (key syntax.TID, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entries := strings.Fields(c.session.UnconfirmedWrites)
	for index, entry := range entries {
		if text, matches := strings.CutPrefix(entry, digest); matches && time.Since(syntax.TID(text).Time()) < unconfirmedLifetime {
			c.session.UnconfirmedWrites = strings.Join(slices.Delete(entries, index, index+1), " ")
			return syntax.TID(text), true
		}
	}
	return "", false
}

func (c *Client) addUnconfirmedKey(digest string, key syntax.TID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entries := append(strings.Fields(c.session.UnconfirmedWrites), digest+key.String())
	c.session.UnconfirmedWrites = strings.Join(entries[max(0, len(entries)-maxUnconfirmedCount):], " ")
}
