package changestream

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/scan"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	retryDelay = 100 * time.Millisecond
	// flushBytes is the size at which buffered messages are written before their run of steps ends.
	flushBytes     = 256 << 10
	revealPageSize = 1000
)

// partitionStream turns the steps of one partition into messages.
type partitionStream struct {
	*subscription
	partition viewstate.Partition
	frames    bytes.Buffer
	// revealedAt has the offset of each recent snapshot that was read ahead of the feed. The
	// repository's changes up to that offset are already in the snapshot.
	revealedAt map[ids.DID]int64
}

// run returns nil when ctx ends, and otherwise the failure of the connection.
func (p *partitionStream) run(ctx context.Context) error {
	slots := p.partition.Slots()
	for mustReset := false; ; {
		cursor, found := p.getCursor(slots)
		if !found || mustReset {
			cursor = scan.Cursor{IsCopying: p.filter.hasBackfill}
			if err := appendMessage(&p.frames, resetMessage{TypeReset, slots.First, slots.Last}); err != nil {
				return err
			}
		}
		// The reset is sent with the first step, so that it waits until the partition can be read.
		err := scan.Run(ctx, p.partition, p.newScope(p.partition), cursor, func(steps []scan.Step) error {
			mustReset = false
			return p.sendSteps(ctx, steps)
		})
		if _, isFatal := errors.AsType[connectionError](err); isFatal && ctx.Err() == nil {
			return err
		}
		mustReset = mustReset || errors.Is(err, viewstate.ErrFeedReset)
		p.frames.Reset()
		clear(p.revealedAt)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(retryDelay):
		}
	}
}

func (p *partitionStream) sendSteps(ctx context.Context, steps []scan.Step) (err error) {
	for _, step := range steps {
		switch {
		case step.Page != nil:
			delete(p.revealedAt, step.Page.Account.DID) // The page may be older than that snapshot.
			err = p.addPage(ctx, step.Page)
		case step.Change != nil:
			err = p.addChange(ctx, step.Change, step.Cursor.Position)
		}
		if err != nil {
			return err
		}
	}
	cursor := steps[len(steps)-1].Cursor
	maps.DeleteFunc(p.revealedAt, func(_ ids.DID, offset int64) bool { return offset <= cursor.Position.Offset })
	return p.send(&p.frames, p.partition.Slots(), &cursor)
}

func (p *partitionStream) addMessage(message accountMessage) error {
	if err := appendMessage(&p.frames, message); err != nil {
		return connectionError{err}
	}
	if p.frames.Len() < flushBytes {
		return nil
	}
	return p.send(&p.frames, p.partition.Slots(), nil)
}

func (p *partitionStream) addPage(ctx context.Context, page *scan.Page) error {
	if err := p.recordRate.WaitN(ctx, 1+len(page.Records)); err != nil {
		return err
	}
	message := newAccountMessage(TypeSnapshot, &page.Account)
	message.First, message.Last = &page.IsFirst, &page.IsLast
	for index := range page.Records {
		message.addOperation(p.filter, &page.Records[index], false)
	}
	return p.addMessage(message)
}

func (p *partitionStream) addChange(ctx context.Context, change *viewstate.Change, position viewstate.FeedPosition) error {
	if change.Offset <= p.revealedAt[change.Account.DID] {
		return nil
	}
	if change.IsRevealed {
		return p.addRevealedRepository(ctx, change.Account.DID, position)
	}
	message := newAccountMessage(TypeChange, &change.Account)
	for index := range change.Records {
		message.addOperation(p.filter, &change.Records[index].Record, change.Records[index].Deleted)
	}
	if message.Visible && len(change.Records) > 0 && len(message.Ops) == 0 {
		return nil // A commit to other collections.
	}
	return p.addMessage(message)
}

// addRevealedRepository sends the records that were not sent while an account was hidden. Pages
// after the first may be newer than it, and the changes in between are then sent again.
func (p *partitionStream) addRevealedRepository(ctx context.Context, did ids.DID, position viewstate.FeedPosition) error {
	for cursor := ""; ; {
		response, err := p.partition.Fill(ctx, position, []viewstate.Query{
			{Kind: viewstate.QueryAccount, DID: did},
			{Kind: viewstate.QueryPaths, DID: did, Path: cursor, Limit: revealPageSize, WithValues: true},
		})
		if err != nil {
			return err
		}
		account, records := response.Results[0].Account, &response.Results[1]
		if account == nil {
			return viewstate.ErrFeedReset // A partition never loses an account.
		}
		page := &scan.Page{Account: *account, Records: records.Records, IsFirst: cursor == "", IsLast: !records.More || !account.Visible()}
		if page.IsFirst {
			p.revealedAt[did] = response.Position.Offset
		}
		if err := p.addPage(ctx, page); err != nil || page.IsLast {
			return err
		}
		cursor, position = records.Cursor, response.Position
	}
}
