package synthetic

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/reading"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/schedule"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/transport"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
	"mumble.social/mumble/internal/testing/synthetic/server"
)

const (
	probeTimeout  = 60 * time.Second
	probePageSize = "30"
	// One in deletedProbeInterval probe posts is deleted again.
	deletedProbeInterval = 3
)

// sendProbe posts as an author that a reader follows, and measures the time until that reader's timeline has the post.
func (g *generator) sendProbe(ctx context.Context, next schedule.Arrival) {
	var follower *reader
	var authors []dataset.Account
	for len(authors) == 0 {
		follower = g.readers.pick(next.Random)
		authors = g.listWritableAuthors(follower)
	}
	author := authors[next.Random.IntN(len(authors))]
	posted, err := g.commit(author, false, g.createPost)
	if err != nil || !g.observeChange(ctx, report.Freshness+".post", next.Scheduled, follower, posted) || next.Index%deletedProbeInterval != 0 {
		return
	}
	scheduled := time.Now()
	deleted, err := g.commit(author, false, func(*server.Repository, time.Time) repo.Write {
		return repo.Write{Action: repo.ActionDelete, Path: posted.GetLastChange().Path}
	})
	if err == nil {
		g.observeChange(ctx, report.Freshness+".delete", scheduled, follower, deleted)
	}
}

// observeChange records the time from scheduled until the follower's timeline reflects the last change of a
// repository, which creates or deletes a post. It returns whether that happened within probeTimeout.
func (g *generator) observeChange(ctx context.Context, metric string, scheduled time.Time, follower *reader, changed *server.Repository) bool {
	ctx, cancel := context.WithDeadline(ctx, scheduled.Add(probeTimeout))
	defer cancel()
	var visibleAt time.Time
	err := session.Poll(ctx, func() (err error) {
		visibleAt, err = g.readTimelineAt(follower, changed)
		return err
	})
	commit := &changed.Head.Commit
	visibility := &history.Visibility{
		DID: string(commit.DID), Rev: commit.Rev.String(), Category: metric, Scheduled: history.TimeOf(scheduled), Visible: map[string]history.Time{g.view.Name: 0},
	}
	if err != nil {
		g.Recorder.RecordFailure(metric, scheduled, "not visible")
	} else {
		g.Recorder.Record(metric, scheduled, visibleAt.Sub(scheduled), 0)
		visibility.Visible[g.view.Name] = history.TimeOf(visibleAt)
	}
	g.History.Record(history.Event{Visibility: visibility})
	return err == nil
}

// readTimelineAt reads a timeline at a minimum revision, and returns when its first page arrived. A new post must be
// on some page, and a deleted one must not be on the first.
func (g *generator) readTimelineAt(follower *reader, changed *server.Repository) (firstPageAt time.Time, err error) {
	commit, change := &changed.Head.Commit, changed.GetLastChange()
	uri := fmt.Appendf(nil, "at://%s/%s", commit.DID, change.Path)
	g.markTimelineRead(follower)
	for cursor := ""; ; {
		exchange := transport.Query(reading.Timeline.NSID).Authorize(g.getToken(follower, reading.Timeline)).Param("limit", probePageSize)
		exchange.Affinity = follower.getAffinity()
		if cursor != "" {
			exchange.Param("cursor", cursor)
		}
		exchange.SetHeader(transport.MinRevHeader, string(commit.DID)+"="+commit.Rev.String())
		exchange.SetHeader("Mumble-Min-Rev-Timeout-Ms", fmt.Sprint((requestTimeout / 2).Milliseconds()))
		g.view.Do(exchange)
		if g.recorded[changed.Account] {
			g.History.Record(history.Event{ViewRead: exchange.HistoryRead(time.Time{}, string(g.data.GetDID(follower.account)))})
		}
		if firstPageAt.IsZero() {
			firstPageAt = exchange.Received
		}
		isShown := bytes.Contains(exchange.Body(), uri)
		cursor, err = string(transport.FindString(exchange.Body(), "cursor")), exchange.Failure()
		exchange.Release()
		if err != nil {
			return time.Time{}, err
		}
		if isCreate := change.Action == repo.ActionCreate; isShown || !isCreate || cursor == "" {
			if isShown != isCreate {
				g.Recorder.RecordWrongAnswer("the timeline of account %d at revision %v of %s has shown=%t after the %v of %s",
					follower.account, commit.Rev, commit.DID, isShown, change.Action, uri)
			}
			return firstPageAt, nil
		}
	}
}
