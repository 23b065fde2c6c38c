package directoryclient

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/netclient"
)

// A host that gets no answer from the directory cannot tell an outage, in which no account can move, from a partition that
// hides a move. So it reads its relays' copies of the log. Their entries must extend a tree that the directory itself has
// reported, to a checkpoint under its key, so a relay can withhold a move but cannot invent one.
// See journal/decisions/former-host-reads-its-relays.md.

const (
	// relayTimeout is how long writes wait for the first relay. They are refused if none answers.
	relayTimeout = 3 * time.Second
	// challengeTimeout is how long a relay has to catch up with the directory, and how long other relays have once one has
	// answered without it.
	challengeTimeout = unreachableTimeout
)

var errIsolated = xrpc.Unavailable("this host reaches neither the directory nor a relay, so the account may have moved; nothing was written")

// logAnchor is the directory's log up to a position whose updates have been reconciled.
type logAnchor struct {
	Key      string       `json:"key"`
	Frontier plc.Frontier `json:"frontier"`
}

// Departure is the last operation of an account in a relay's copy, if that names another host or a recovery's interim key.
type Departure struct {
	Data      plc.Data
	CreatedAt time.Time
}

// relayedLog holds what this member has read of the copies. The zero value is ready for concurrent use.
type relayedLog struct {
	mutex  sync.RWMutex
	anchor logAnchor // Extended by the entries that have been read.
	// storedSize is that of the stored anchor, from which the reads began.
	storedSize int64
	// candidates are the departures up to anchor, and departures those up to the end of a copy.
	candidates, departures map[ids.DID]Departure

	storeMutex sync.RWMutex // Held for reading during each read of the store.
	isClosed   bool
}

// Close must precede the closing of the store, because a renewal of the lease can outlive the request that has started it.
func (c *Client) Close() {
	c.relayed.storeMutex.Lock()
	defer c.relayed.storeMutex.Unlock()
	c.relayed.isClosed = true
}

func (c *Client) buildAnchorKey() []byte {
	return state.MetadataKey("directory anchor " + c.Directory.BaseURL)
}

// LacksAnchor reports whether the host has relays, and AddAnchor has yet to store a tree.
func (c *Client) LacksAnchor() bool {
	row, err := c.store.ReadRow(c.buildAnchorKey())
	return row == nil && err == nil && len(c.relays) > 0 && !c.HasStandardDirectory()
}

// AddAnchor makes command store the directory's tree at seq, up to which every update has been reconciled. If the
// directory does not report it, the earlier one stays.
func (c *Client) AddAnchor(ctx context.Context, command *state.Command, seq int64) {
	if len(c.relays) == 0 || c.HasStandardDirectory() {
		return
	}
	ctx, cancel := activetime.WithTimeout(ctx, directoryKeyTimeout)
	defer cancel()
	checkpoint, checkpointErr := c.Directory.FetchCheckpoint(ctx, tlog.Hash{})
	frontier, err := c.Directory.FetchFrontier(ctx, seq)
	if checkpointErr == nil && err == nil {
		row, _ := json.Marshal(logAnchor{checkpoint.Key, frontier}) // Each field always encodes.
		command.Set(c.buildAnchorKey(), row)
	}
}

// loadAnchor returns the position from which to read. Its Key is empty unless the directory is known to sign its log.
func (c *Client) loadAnchor() (stored logAnchor, _ error) {
	c.relayed.storeMutex.RLock()
	defer c.relayed.storeMutex.RUnlock()
	if c.relayed.isClosed {
		return stored, errIsolated
	}
	row, err := c.store.ReadRow(c.buildAnchorKey())
	if row != nil {
		err = json.Unmarshal(row, &stored)
	} else if err == nil {
		row, err = c.store.ReadRow(c.buildDirectoryKeyKey())
		stored.Key = string(row)
	}
	l := &c.relayed
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil && (stored.Key != l.anchor.Key || stored.Frontier.Size != l.storedSize) {
		l.anchor, l.storedSize, l.candidates, l.departures = stored, stored.Frontier.Size, make(map[ids.DID]Departure), nil
	}
	return l.anchor, err
}

// ReadRelayCopies updates the result of ListDepartures. It fails if the directory signs its log and no relay answers.
func (c *Client) ReadRelayCopies(ctx context.Context) error {
	if len(c.relays) == 0 {
		return nil
	}
	if anchor, err := c.loadAnchor(); err != nil || anchor.Key == "" {
		return err
	}
	ctx, cancel := activetime.WithTimeout(ctx, relayTimeout)
	defer cancel()
	type answer struct{ isCurrent, hasAnswered bool }
	answers := make(chan answer, len(c.relays))
	for _, relay := range c.relays {
		go func() {
			isCurrent, hasAnswered := c.readCopy(ctx, relay)
			answers <- answer{isCurrent, hasAnswered}
		}()
	}
	var result error = errIsolated
	for range c.relays {
		next := <-answers
		if next.isCurrent {
			cancel()
		}
		if next.hasAnswered && result != nil {
			result = nil
			defer time.AfterFunc(challengeTimeout, cancel).Stop()
		}
	}
	return result
}

// readCopy reads one copy to its end. isCurrent means that it had the directory's whole log at some time after the call. A relay
// without a usable copy, such as a standard one, has answered too: nothing more can be learned from it.
func (c *Client) readCopy(ctx context.Context, relay plc.Client) (isCurrent, hasAnswered bool) {
	var challenge tlog.Hash
	_, _ = rand.Read(challenge[:]) // It never fails.
	challengeContext, cancel := activetime.WithTimeout(ctx, challengeTimeout)
	head, headErr := relay.FetchCheckpoint(challengeContext, challenge)
	cancel()
	for {
		anchor, err := c.loadAnchor()
		if err != nil {
			return false, hasAnswered
		}
		page, err := relay.Export(ctx, plc.ExportRequest{After: anchor.Frontier.Size, Count: plc.MaxSlotExportCount, Signed: true})
		if response, isResponse := errors.AsType[*xrpc.Error](err); err != nil {
			return false, hasAnswered || isResponse && response.Status < http.StatusInternalServerError
		}
		hasAnswered = true
		if err := c.mergePage(anchor, page); err != nil {
			c.relayWarnings.Do(func() {
				c.node.Logger.Warn("a relay's copy of the directory's log is unusable", "relay", relay.BaseURL, "error", err)
			})
			return false, true
		}
		if len(page.Lines) == 0 || page.Checkpoint.N >= page.HeadSeq {
			c.publishDepartures(page.Checkpoint.N)
			return headErr == nil && head.Key == anchor.Key && head.N <= anchor.Frontier.Size+int64(len(page.Lines)), true
		}
	}
}

// mergePage verifies that page follows anchor, and applies those of its entries that no concurrent read has applied.
func (c *Client) mergePage(anchor logAnchor, page plc.ExportPage) error {
	if len(page.Lines) == 0 {
		return nil
	}
	entries, leaves := make([]plc.Entry, len(page.Lines)), make([]plc.Leaf, len(page.Lines))
	for index, line := range page.Lines {
		if err := json.Unmarshal(line, &entries[index]); err != nil {
			return err
		}
		leaves[index] = plc.NewLeaf(entries[index].DID.Slot(), line)
	}
	next := anchor.Frontier.Extend(leaves)
	if page.Checkpoint.Key != anchor.Key || next.ComputeTree() != page.Checkpoint.Tree {
		return fmt.Errorf("the entries after seq=%d do not match a checkpoint of the key %s", anchor.Frontier.Size, anchor.Key)
	}
	l := &c.relayed
	l.mutex.Lock()
	defer l.mutex.Unlock()
	mergedCount := l.anchor.Frontier.Size - anchor.Frontier.Size
	if l.anchor.Key != anchor.Key || mergedCount < 0 || mergedCount >= int64(len(entries)) {
		return nil
	}
	for _, entry := range entries[mergedCount:] {
		if c.store.GetRepo(entry.DID) == nil {
			continue
		}
		operation, createdAt, err := entry.Parse()
		if err != nil {
			continue
		}
		delete(l.candidates, entry.DID)
		if hostURL, err := netclient.NormalizeURL(operation.Data.Host()); err == nil && (hostURL != c.node.PublicURL || operation.Data.HasInterimMarker()) {
			l.candidates[entry.DID] = Departure{operation.Data, createdAt}
		}
	}
	l.anchor.Frontier = next
	return nil
}

// publishDepartures follows a read that has reached the end of a copy with copySize entries. An earlier part of the log, or
// a copy that lacks what this member has read from the directory, can have a departure without the return that followed it.
func (c *Client) publishDepartures(copySize int64) {
	c.lease.mutex.Lock()
	knownSeq := c.lease.cursor
	c.lease.mutex.Unlock()
	l := &c.relayed
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.anchor.Frontier.Size >= knownSeq && l.anchor.Frontier.Size == copySize {
		l.departures = maps.Clone(l.candidates)
	}
}

// ListDepartures returns the accounts for which FindDeparture may succeed.
func (c *Client) ListDepartures() []ids.DID {
	c.relayed.mutex.RLock()
	defer c.relayed.mutex.RUnlock()
	return slices.Collect(maps.Keys(c.relayed.departures))
}

func (l *relayedLog) getDeparture(did ids.DID) (_ Departure, isFound bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	departure, isFound := l.departures[did]
	return departure, isFound
}

// FindDeparture returns a move that only a relay has reported, and that has not fenced the account yet.
func (c *Client) FindDeparture(did ids.DID) (_ Departure, isFound bool, _ error) {
	departure, isFound := c.relayed.getDeparture(did)
	if !isFound {
		return departure, false, nil
	}
	// Another leader may have reconciled the move and its reversal since. Its later anchor discards what this member has read.
	if _, err := c.loadAnchor(); err != nil {
		return departure, false, err
	}
	if departure, isFound = c.relayed.getDeparture(did); !isFound {
		return departure, false, nil
	}
	account := c.store.GetRepo(did)
	if account == nil || account.IsDeleted() || account.HasDeparted() || account.Phase() == handover.MigratingIn {
		return departure, false, nil
	}
	// The copy can end before the account's arrival.
	lastImport, err := c.store.ReadLastImport(did)
	return departure, err == nil && departure.CreatedAt.After(lastImport.NextRev.Time()), err
}

// forgetDeparture follows a read of the identity from the directory itself.
func (c *Client) forgetDeparture(did ids.DID) {
	c.relayed.mutex.Lock()
	defer c.relayed.mutex.Unlock()
	delete(c.relayed.candidates, did)
	delete(c.relayed.departures, did)
}
