package traffic

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/reading"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/schedule"
	"mumble.social/mumble/internal/testing/loadgen/transport"
	"mumble.social/mumble/internal/testing/loadgen/verify"
)

const (
	deleteProbeMetric = "freshness.delete"
	// deleteProbeInterval: every so many probed posts, one is deleted again as a probe of its own.
	deleteProbeInterval = 3
	probeRetryDelay     = 20 * time.Millisecond
	// maxSearchedPages bounds the search for a post that newer items pushed off the first page of a timeline.
	maxSearchedPages = 200
)

// categorySequence probes typical authors as often as the other two categories together.
var categorySequence = [...]int{typicalAuthor, popularAuthor, typicalAuthor, largestAuthor}

// observation is a change whose appearance in every view is awaited.
type observation struct {
	metric    string
	scheduled time.Time
	author    population.ID
	rev       ids.TID // 0 if the write was not acknowledged.
	// observe reads one view once, and returns when the response that showed the change arrived, or the zero time.
	observe func(viewIndex int) time.Time
}

func (g *Generator) sendProbe(ctx context.Context, next schedule.Arrival) {
	category := categorySequence[next.Index%len(categorySequence)]
	author := g.probes[category][next.Random.IntN(len(g.probes[category]))].author
	key, visible, _ := g.ProbePost(ctx, probeMetrics[category], next.Scheduled, author)
	if !visible || next.Index%deleteProbeInterval != 0 {
		return
	}
	scheduled := time.Now()
	change := observation{metric: deleteProbeMetric, scheduled: scheduled, author: author}
	change.rev = g.Commit(report.Write, scheduled, author, g.Population.Account(author).BeginDelete(key))
	change.observe = g.newRemovalObserver(change, []population.Key{key})
	g.await(ctx, change)
}

// ProbePost writes a post as a probed author, and measures under metric the time from scheduled until it is in a
// follower's timeline in every view. rejection is that of TryCommit.
func (g *Generator) ProbePost(ctx context.Context, metric string, scheduled time.Time, author population.ID) (key population.Key, visible bool, rejection error) {
	operation := g.Population.Account(author).BeginCreate(population.Post, population.Subject{})
	operation.Retained = true
	change := observation{metric: metric, scheduled: scheduled, author: author}
	change.rev, rejection = g.TryCommit(report.Write, scheduled, author, operation)
	change.observe = func(viewIndex int) time.Time { return g.observePost(ctx, change, viewIndex, operation.Key) }
	return operation.Key, g.await(ctx, change), rejection
}

// await measures the time until the slowest view shows a change, and returns whether all did within the timeout.
func (g *Generator) await(ctx context.Context, change observation) bool {
	ctx, cancel := context.WithDeadline(ctx, change.scheduled.Add(g.Workload.Freshness.Timeout))
	defer cancel()
	acknowledged, visibleAt := time.Now(), make([]time.Time, len(g.Network.Views))
	var observers sync.WaitGroup
	for index := range visibleAt {
		observers.Go(func() {
			for change.rev != 0 {
				if visibleAt[index] = change.observe(index); !visibleAt[index].IsZero() || syncutil.Sleep(ctx, probeRetryDelay, nil) != nil {
					return
				}
			}
		})
	}
	observers.Wait()
	g.recordVisibility(change, visibleAt)
	g.measureUnaffectedFreshness(change, visibleAt)
	if !g.measureSlowestView(change, visibleAt) {
		return false
	}
	viewNames := make([]string, len(visibleAt))
	for index, view := range g.Network.Views {
		viewNames[index] = view.Name
	}
	recordPhases(g.Recorder, change, acknowledged, viewNames, visibleAt)
	return true
}

// measureUnaffectedFreshness measures a probe again without the services that its window calls affected.
func (g *Generator) measureUnaffectedFreshness(change observation, visibleAt []time.Time) {
	var affected []string
	for _, window := range g.Workload.Windows {
		if offset := change.scheduled.Sub(g.scheduler.Start); window.From <= offset && offset < window.To {
			affected = append(affected, window.Affected...)
		}
	}
	if len(affected) == 0 || !strings.HasPrefix(change.metric, report.Freshness) || slices.Contains(affected, g.Host(change.author).Name) {
		return
	}
	change.metric, visibleAt = "freshness_unaffected", slices.Clone(visibleAt)
	for index, view := range g.Network.Views {
		if slices.Contains(affected, view.Name) {
			visibleAt[index] = change.scheduled
		}
	}
	g.measureSlowestView(change, visibleAt)
}

// measureSlowestView records the latest of visibleAt, and returns whether every view showed the change.
func (g *Generator) measureSlowestView(change observation, visibleAt []time.Time) bool {
	switch hidden := slices.IndexFunc(visibleAt, time.Time.IsZero); {
	case change.rev == 0:
		g.Recorder.RecordFailure(change.metric, change.scheduled, "the write was not acknowledged")
	case hidden >= 0:
		g.Recorder.RecordFailure(change.metric, change.scheduled, "not visible in "+g.Network.Views[hidden].Name)
	default:
		g.Recorder.Record(change.metric, change.scheduled, slices.MaxFunc(visibleAt, time.Time.Compare).Sub(change.scheduled), 0)
		return true
	}
	return false
}

func (g *Generator) recordVisibility(change observation, visibleAt []time.Time) {
	if g.History == nil || change.scheduled.Before(g.scheduler.Start) {
		return
	}
	visibility := &history.Visibility{
		DID: g.Population.DID(change.author), Category: change.metric, Scheduled: history.TimeOf(change.scheduled), Visible: map[string]history.Time{},
	}
	if change.rev != 0 {
		visibility.Rev = change.rev.String()
	}
	for index, view := range g.Network.Views {
		visibility.Visible[view.Name] = 0
		if !visibleAt[index].IsZero() {
			visibility.Visible[view.Name] = history.TimeOf(visibleAt[index])
		}
	}
	g.History.Record(history.Event{Visibility: visibility})
}

// readAtRevision sends a read that waits in the view for the change's revision, and returns whether it succeeded.
func (g *Generator) readAtRevision(exchange *transport.Exchange, change observation, viewIndex int, viewer *population.ID) bool {
	exchange.SetHeader(transport.MinRevHeader, g.Population.DID(change.author)+"="+change.rev.String())
	exchange.SetHeader("Mumble-Min-Rev-Timeout-Ms", fmt.Sprint(min(5*time.Second, g.Workload.RequestTimeout/2).Milliseconds()))
	g.Network.Views[viewIndex].Do(exchange)
	if g.IsRecorded(change.author) && exchange.Err == nil && exchange.Status() != http.StatusServiceUnavailable {
		g.sender.RecordViewRead(exchange, time.Time{}, viewer)
	}
	if reported := g.sender.GetReportedRev(exchange, change.author); exchange.OK() && reported < change.rev {
		g.Recorder.RecordWrongAnswer("%s %s: reported revision %v of %s, but %v was required",
			exchange.Member.Name, exchange.URI, reported, g.Population.DID(change.author), change.rev)
		return false
	}
	return exchange.OK()
}

// observePost looks for a post in the follower's timeline. Once the view has the post's revision, its absence is a
// wrong answer.
func (g *Generator) observePost(ctx context.Context, change observation, viewIndex int, key population.Key) time.Time {
	probe := g.probesByAuthor[change.author]
	token := probe.tokens[viewIndex]
	if g.Population.IsVolatile(probe.follower) { // An author without a follower reads its own timeline, and a move or a rotation ends its token.
		var err error
		if token, err = g.fetchToken(ctx, probe.follower, g.Network.Views[viewIndex], reading.Timeline); err != nil {
			return time.Time{}
		}
	}
	uri := g.Population.AppendURI(nil, change.author, key)
	var firstPageAt time.Time
	cursor := ""
	for range maxSearchedPages {
		exchange := transport.Query(reading.Timeline.NSID).Authorize(token)
		if cursor == "" {
			exchange.Param("limit", "10")
		} else {
			exchange.Param("limit", "100").Param("cursor", cursor)
		}
		if !g.readAtRevision(exchange, change, viewIndex, &probe.follower) {
			exchange.Release()
			break
		}
		if firstPageAt.IsZero() {
			firstPageAt = exchange.Received
		}
		found := bytes.Contains(exchange.Body(), uri)
		if !found {
			cursor = findCursorBefore(exchange.Body(), key.Time())
		}
		exchange.Release()
		if found {
			return firstPageAt
		}
		if cursor == "" {
			g.Recorder.RecordWrongAnswer("%s reports revision %v, but %s is not in the timeline of %s",
				g.Network.Views[viewIndex].Name, change.rev, uri, g.Population.DID(probe.follower))
			return firstPageAt
		}
	}
	if !firstPageAt.IsZero() { // The view has the revision, so a failure of this probe is not its delay.
		g.Recorder.Add("probe_searches_unfinished", 1)
	}
	return time.Time{}
}

// findCursorBefore returns the cursor of a feed page, unless its last item is clearly older than createdAt.
func findCursorBefore(body []byte, createdAt time.Time) string {
	var page struct {
		Cursor string
		Feed   []verify.FeedItem
	}
	if json.Unmarshal(body, &page) != nil || len(page.Feed) == 0 || page.Feed[len(page.Feed)-1].GetTime().Add(verify.ClockTolerance).Before(createdAt) {
		return ""
	}
	return page.Cursor
}

// newRemovalObserver returns the observer of a commit that deletes posts.
func (g *Generator) newRemovalObserver(change observation, keys []population.Key) func(int) time.Time {
	return func(viewIndex int) time.Time {
		exchange := g.newGetPosts(change.author, keys)
		defer exchange.Release()
		if !g.readAtRevision(exchange, change, viewIndex, nil) {
			return time.Time{}
		}
		if !hasNoPosts(exchange) {
			g.Recorder.RecordWrongAnswer("%s %s: returned a post that revision %v deleted", exchange.Member.Name, exchange.URI, change.rev)
		}
		return exchange.Received
	}
}

func (g *Generator) newGetPosts(author population.ID, keys []population.Key) *transport.Exchange {
	const maxURIs = 25
	exchange := transport.Query(reading.Endpoints["getPosts"].NSID)
	for _, key := range keys[:min(len(keys), maxURIs)] {
		exchange.Param("uris", g.Population.URI(author, key))
	}
	return exchange
}

func hasNoPosts(exchange *transport.Exchange) bool {
	return exchange.OK() && bytes.Contains(exchange.Body(), []byte(`"posts":[]`))
}
