package relays

import (
	"context"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

// An export can take the place of commits that a relay also has. Only their frames say which requests they have executed.

type commitKey struct {
	did ids.DID
	rev ids.TID
}

// noteSkippedRequests keeps the rows for the requests of a recent commit that could not be replayed.
func (c *comparison) noteSkippedRequests(summary firehose.Summary, frame []byte) {
	isRecent := c.Committer.Clock.Now().Sub(summary.Rev.Time()) < state.RequestRetention+time.Minute
	if isRecent && summary.Rev > c.storedRevs[summary.DID] && len(c.skippedRequests) < maxNotedCommits {
		var command state.Command
		if commit.MarkReplayedRequests(&command, frame); len(command.Rows) > 0 {
			c.skippedRequests[commitKey{summary.DID, summary.Rev}] = command.Rows
		}
	}
}

// storeSkippedRequests stores the rows of those commits that the recovered heads include.
func (c *comparison) storeSkippedRequests(ctx context.Context) error {
	const batchSize = 10_000
	var command state.Command
	for key, rows := range c.skippedRequests {
		if account := c.Store.GetRepo(key.did); account != nil && key.rev <= account.Rev {
			command.Rows = append(command.Rows, rows...)
		}
		if len(command.Rows) >= batchSize {
			if err := c.Store.Execute(ctx, &command); err != nil {
				return err
			}
			command = state.Command{}
		}
	}
	if len(command.Rows) == 0 {
		return nil
	}
	return c.Store.Execute(ctx, &command)
}
