package traffic

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/transport"
)

// partialProbeMetric is the time until a write to a selected collection is in a view of selected collections.
const partialProbeMetric = "freshness_partial"

// probePartialViews waits for an acknowledged operation in each view that selects its collection, and checks the listing that has it.
func (g *Generator) probePartialViews(ctx context.Context, scheduled time.Time, id population.ID, operation population.Operation, rev ids.TID) {
	for _, view := range g.Network.PartialViews {
		if !slices.Contains(strings.Fields(view.Members[0].Collections), operation.Key.Collection()) {
			continue
		}
		ctx, cancel := context.WithDeadline(ctx, scheduled.Add(g.Workload.Freshness.Timeout))
		isVisible := false
		for !isVisible && ctx.Err() == nil {
			if isVisible = g.readPartialView(view, id, operation, rev); !isVisible {
				_ = syncutil.Sleep(ctx, probeRetryDelay, nil)
			}
		}
		// An account whose only record was deleted before the view saw it is never tracked.
		if cancel(); isVisible {
			g.Recorder.Record(partialProbeMetric, scheduled, time.Since(scheduled), 0)
		} else if g.Population.GetPresence(id, operation.Key, ^ids.TID(0)) == population.Present {
			g.Recorder.RecordFailure(partialProbeMetric, scheduled, "not visible in "+view.Name)
		}
	}
}

// readPartialView reports whether the view has reached rev.
func (g *Generator) readPartialView(view *transport.Service, id population.ID, operation population.Operation, rev ids.TID) bool {
	did := g.Population.DID(id)
	exchange := transport.Query("social.mumble.view.listRecords").Param("did", did).Param("cursor", operation.Key.Collection()+"/-").Param("limit", "1000")
	defer exchange.Release()
	exchange.SetHeader(transport.MinRevHeader, did+"="+rev.String())
	exchange.SetHeader("Mumble-Min-Rev-Timeout-Ms", fmt.Sprint(min(5*time.Second, g.Workload.RequestTimeout/2).Milliseconds()))
	if view.Do(exchange); g.IsRecorded(id) && exchange.Err == nil && exchange.Status() != http.StatusServiceUnavailable {
		g.sender.RecordViewRead(exchange, time.Time{}, nil)
	}
	var page struct {
		Rev     ids.TID
		Cursor  string
		Records []history.ListedRecord
	}
	if !exchange.OK() || exchange.Decode(&page) != nil {
		return false
	}
	isListed := slices.ContainsFunc(page.Records, func(record history.ListedRecord) bool { return record.Path == operation.Key.String() })
	presence := g.Population.GetPresence(id, operation.Key, page.Rev)
	if page.Rev < rev || isListed && presence == population.Absent || !isListed && page.Cursor == "" && presence == population.Present {
		g.Recorder.RecordWrongAnswer("%s %s: at revision %v, of at least %v, %s is listed=%t", view.Name, exchange.URI, page.Rev, rev, operation.Key, isListed)
	}
	return true
}
