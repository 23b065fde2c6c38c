//go:build linux

package peers

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/stream"
)

// consumer records what a relay or tap delivers, until the test ends.
type consumer struct {
	mutex                   sync.Mutex
	revByDID                map[string]string
	recordsByDID            map[string]map[string]string // From tap only: the CID of each path.
	commitCount, frameBytes int                          // For tap, commitCount is that of live operations.
}

// startConsumer calls subscribe again whenever it returns.
func startConsumer(t *testing.T, subscribe func(context.Context, *consumer)) *consumer {
	c := &consumer{revByDID: make(map[string]string), recordsByDID: make(map[string]map[string]string)}
	var subscriber sync.WaitGroup
	t.Cleanup(subscriber.Wait)
	subscriber.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			subscribe(t.Context(), c)
		}
	})
	return c
}

func consumeRelay(t *testing.T, relayURL string) *consumer {
	network, cursor := netclient.NewUnguarded(), new(int64)
	return startConsumer(t, func(ctx context.Context, c *consumer) {
		_ = stream.Subscribe(ctx, network, stream.Request{URL: relayURL, Cursor: cursor}, func(frames [][]byte) error {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			for _, frame := range frames {
				summary, err := firehose.Peek(frame)
				if err != nil {
					return err
				}
				cursor = new(max(*cursor, summary.Seq))
				if summary.Rev != 0 {
					c.revByDID[string(summary.DID)] = summary.Rev.String()
				}
				if summary.Type == firehose.TypeCommit {
					c.commitCount, c.frameBytes = c.commitCount+1, c.frameBytes+len(frame)
				}
			}
			return nil
		})
	})
}

func consumeTap(t *testing.T, tapURL string) *consumer {
	return startConsumer(t, func(ctx context.Context, c *consumer) {
		conn, buffered, _, err := ws.Dial(ctx, "ws"+strings.TrimPrefix(tapURL, "http")+"/channel")
		if err != nil {
			return
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		channel := struct {
			io.Reader
			io.Writer
		}{conn, conn}
		if buffered != nil {
			channel.Reader = buffered
		}
		for {
			message, err := wsutil.ReadServerText(channel)
			if err != nil {
				return
			}
			if err := c.applyTapEvent(message); err != nil {
				t.Errorf("tap event %s: %v", message, err)
			}
		}
	})
}

func (c *consumer) applyTapEvent(message []byte) error {
	var event struct {
		Record *struct {
			Live                                    bool
			DID, Rev, Collection, RKey, Action, CID string
		}
	}
	if err := json.Unmarshal(message, &event); err != nil || event.Record == nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record := event.Record
	if c.recordsByDID[record.DID] == nil {
		c.recordsByDID[record.DID] = make(map[string]string)
	}
	if path := record.Collection + "/" + record.RKey; record.Action == "delete" {
		delete(c.recordsByDID[record.DID], path)
	} else {
		c.recordsByDID[record.DID][path] = record.CID
	}
	c.revByDID[record.DID] = max(c.revByDID[record.DID], record.Rev)
	if record.Live {
		c.commitCount++
	}
	return nil
}

func (c *consumer) getCounts() (commitCount, frameBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.commitCount, c.frameBytes
}

func (c *consumer) checkRevision(did, expected string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.revByDID[did] != expected {
		return fmt.Errorf("%s is at revision %q, expected %s", did, c.revByDID[did], expected)
	}
	return nil
}

func (c *consumer) checkRecords(did string, expected map[string]string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !maps.Equal(c.recordsByDID[did], expected) {
		return fmt.Errorf("%s has %d records, which differ from the expected %d", did, len(c.recordsByDID[did]), len(expected))
	}
	return nil
}
