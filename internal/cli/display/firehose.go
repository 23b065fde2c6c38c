package display

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/cli/terminal"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/stream"
)

const reconnectDelay = time.Second

var errLimitReached = errors.New("event limit reached")

// Firehose prints the event stream of a relay or a host. It checks block
// hashes, but not signatures.
type Firehose struct {
	URL         string
	Cursor      *int64    // The last sequence number already seen; nil starts with new events.
	DIDs        []ids.DID // If set, only these accounts.
	Collections []string  // If set, only operations in these collections.
	Limit       int       // If positive, the number of events after which Run returns.
	AsJSON      bool      // One object per line.

	Output, Notices io.Writer

	printedCount int
	isConnected  bool // Whether any connection has succeeded.
}

// streamEvent is the JSON form of an event.
type streamEvent struct {
	Seq        int64             `json:"seq"`
	Type       string            `json:"type"`
	DID        ids.DID           `json:"did"`
	Time       time.Time         `json:"time,omitzero"`
	Rev        ids.TID           `json:"rev,omitzero"`
	Commit     cid.CID           `json:"commit,omitzero"`
	Operations []streamOperation `json:"ops,omitempty"`
	Handle     string            `json:"handle,omitempty"`
	Status     string            `json:"status,omitempty"`
}

type streamOperation struct {
	Action string        `json:"action"`
	Path   string        `json:"path"`
	CID    cid.CID       `json:"cid,omitzero"`
	Record dagcbor.Value `json:"record,omitempty"`
}

// Run prints events until ctx is canceled or Limit is reached. After a lost
// connection it resumes from the last event.
func (f *Firehose) Run(ctx context.Context, network *netclient.Client) error {
	for {
		var handlerErr error
		request := stream.Request{URL: f.URL, Cursor: f.Cursor, OnConnect: f.noteConnection}
		err := stream.Subscribe(ctx, network, request, func(frames [][]byte) error {
			handlerErr = f.printFrames(frames)
			return handlerErr
		})
		switch {
		case ctx.Err() != nil, errors.Is(handlerErr, errLimitReached):
			return nil
		case handlerErr != nil, !f.isConnected:
			return err
		}
		f.printNotice("connection lost, reconnecting: %v", err)
		select {
		case <-time.After(reconnectDelay):
		case <-ctx.Done():
		}
	}
}

func (f *Firehose) noteConnection(window *stream.Window) {
	f.isConnected = true
	if f.Cursor == nil && window != nil {
		f.Cursor = new(window.LastSeq)
	}
}

func (f *Firehose) printFrames(frames [][]byte) error {
	for _, frame := range frames {
		decoded, err := firehose.Decode(frame)
		if failure, ok := decoded.(*firehose.Error); ok && failure.Name != "ConsumerTooSlow" {
			return failure
		}
		if info, ok := decoded.(*firehose.Info); ok {
			f.printNotice("%s: %s", info.Name, info.Message)
		}
		event := convertEvent(decoded)
		if err != nil {
			f.printNotice("skipped a frame: %v", err)
		}
		if event.Seq == 0 {
			continue
		}
		f.Cursor = new(event.Seq)
		if !f.applyFilters(&event) {
			continue
		}
		if err := f.printEvent(event); err != nil {
			return err
		}
		if f.printedCount++; f.printedCount == f.Limit {
			return errLimitReached
		}
	}
	return nil
}

// convertEvent returns the zero value for a frame that has no sequence number.
func convertEvent(decoded firehose.Event) streamEvent {
	switch event := decoded.(type) {
	case *firehose.Commit:
		return streamEvent{Seq: event.Seq, Type: "commit", DID: event.DID, Time: event.Time, Rev: event.Rev, Commit: event.Commit, Operations: convertOperations(event)}
	case *firehose.Sync:
		return streamEvent{Seq: event.Seq, Type: "sync", DID: event.DID, Time: event.Time, Rev: event.Rev}
	case *firehose.Identity:
		return streamEvent{Seq: event.Seq, Type: "identity", DID: event.DID, Time: event.Time, Handle: event.Handle}
	case *firehose.Account:
		status := cmp.Or(event.Status, "inactive")
		if event.Active {
			status = "active"
		}
		return streamEvent{Seq: event.Seq, Type: "account", DID: event.DID, Time: event.Time, Status: status}
	}
	return streamEvent{}
}

// convertOperations omits a record that is missing or malformed.
func convertOperations(commit *firehose.Commit) (operations []streamOperation) {
	_, blocks, _ := car.Parse(nil, commit.Blocks)
	for _, op := range commit.Ops {
		operation := streamOperation{Action: op.Action.String(), Path: op.Path, CID: op.CID}
		index := slices.IndexFunc(blocks, func(block car.Block) bool { return block.CID == op.CID })
		if index >= 0 && dagcbor.Validate(blocks[index].Data) == nil {
			operation.Record = blocks[index].Data
		}
		operations = append(operations, operation)
	}
	return operations
}

// applyFilters removes the operations that are not selected, and reports whether to print the event.
func (f *Firehose) applyFilters(event *streamEvent) bool {
	if len(f.DIDs) > 0 && !slices.Contains(f.DIDs, event.DID) {
		return false
	}
	if len(f.Collections) == 0 {
		return true
	}
	event.Operations = slices.DeleteFunc(event.Operations, func(operation streamOperation) bool {
		collection, _, _ := strings.Cut(operation.Path, "/")
		return !slices.Contains(f.Collections, collection)
	})
	return len(event.Operations) > 0
}

func (f *Firehose) printEvent(event streamEvent) error {
	if f.AsJSON {
		encoded, err := json.Marshal(event)
		if err != nil {
			f.printNotice("skipped event %d: %v", event.Seq, err)
			return nil
		}
		return f.printLine(string(encoded))
	}
	prefix := fmt.Sprintf("%d %s", event.Seq, event.DID)
	if len(event.Operations) == 0 {
		return f.printLine(fmt.Sprintf("%s #%s %s%s", prefix, event.Type, event.Handle, event.Status))
	}
	for _, operation := range event.Operations {
		if err := f.printLine(fmt.Sprintf("%s %s %s %s", prefix, operation.Action, operation.Path, operation.Record.Get("text").Text())); err != nil {
			return err
		}
	}
	return nil
}

func (f *Firehose) printLine(line string) error {
	_, err := fmt.Fprintln(f.Output, terminal.EscapeLine(strings.TrimRight(line, " ")))
	return err
}

func (f *Firehose) printNotice(format string, args ...any) {
	fmt.Fprintln(f.Notices, terminal.EscapeLine(fmt.Sprintf(format, args...)))
}
