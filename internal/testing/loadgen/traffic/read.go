package traffic

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/schedule"
	"mumble.social/mumble/internal/testing/loadgen/transport"
	"mumble.social/mumble/internal/testing/loadgen/verify"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

const (
	maxPageSize  = 100
	maxPageDepth = 1000
	// batchReadSize is the number of subjects of getPosts and getProfiles.
	batchReadSize = 10
)

// read is a sequence of pages of one list, or a single request.
type read struct {
	endpoint *endpoint
	metric   string
	reader   *reader
	subject  population.ID      // The account that the request is about.
	post     population.PostRef // For an endpoint that takes URIs.
	limit    int
	minRev   ids.TID
	cursor   string
}

func (r *read) getToken() string { return r.reader.tokens[r.endpoint.index] }

// getViewer returns nil for a public read.
func (r *read) getViewer() *population.ID {
	if r.getToken() == "" {
		return nil
	}
	return &r.reader.id
}

func (r *read) takesPosts() bool { return r.endpoint.param == "uri" || r.endpoint.param == "uris" }

func (g *Generator) pickPost(random *rand.Rand) population.PostRef {
	if recent := g.pickRecentPost(random); recent != nil {
		return recent.Post
	}
	return g.Population.PickBulkPost(random)
}

func (g *Generator) sendRead(_ context.Context, next schedule.Arrival) {
	endpoint := endpoints[workload.ReadNames[g.readMix.Pick(next.Random)]]
	request := read{endpoint: endpoint, metric: endpoint.metric}
	if request.takesPosts() {
		request.post = g.pickPost(next.Random)
	}
	g.readPages(next, &request)
}

// readPages completes request and sends it. Each page after the first is scheduled when the previous one arrives.
func (g *Generator) readPages(next schedule.Arrival, request *read) {
	random, reads := next.Random, &g.Workload.Reads
	request.reader = &g.readers[random.IntN(len(g.readers))]
	switch {
	case request.takesPosts():
		request.subject = request.post.Author
	case request.endpoint == timelineEndpoint:
		request.subject = request.reader.id
	default:
		request.subject = g.Population.PickPopular(random)
	}
	if random.Float64() < reads.MinRevFraction && !g.Population.IsVolatile(request.subject) {
		request.minRev = g.Population.Account(request.subject).Head()
	}
	depth := 1
	if request.endpoint.paged {
		request.limit = max(1, reads.PageSize.SampleInt(random, maxPageSize))
		depth = reads.PageDepth.SampleInt(random, maxPageDepth)
	}
	var deep *verify.Request
	if random.Float64() < g.Workload.Checks.DeepFraction {
		deep = &verify.Request{
			NSID: request.endpoint.nsid, Subject: request.subject, Post: request.post.Key, Limit: request.limit, Public: request.getToken() == "",
		}
	}
	for page := 1; g.readPage(next, request, deep, page < depth); page++ {
		next.Scheduled = time.Now()
	}
}

func (g *Generator) newReadExchange(request *read, random *rand.Rand) *transport.Exchange {
	exchange := transport.Query(request.endpoint.nsid).Authorize(request.getToken())
	param := request.endpoint.param
	if request.takesPosts() {
		exchange.Param(param, g.Population.URI(request.post.Author, request.post.Key))
	} else if param != "" {
		exchange.Param(param, g.Population.DID(request.subject))
	}
	for range batchReadSize - 1 {
		if param == "uris" {
			post := g.pickPost(random)
			exchange.Param(param, g.Population.URI(post.Author, post.Key))
		} else if param == "actors" {
			exchange.Param(param, g.Population.DID(g.Population.PickPopular(random)))
		}
	}
	if request.limit > 0 {
		exchange.Param("limit", strconv.Itoa(request.limit))
	}
	if request.cursor != "" {
		exchange.Param("cursor", request.cursor)
	}
	if request.minRev != 0 {
		exchange.SetHeader(transport.MinRevHeader, g.Population.DID(request.subject)+"="+request.minRev.String())
	}
	return exchange
}

// readPage sends one request and checks its response, fully if deep is set. If continues is true, it returns
// whether there is a next page, and sets its cursor in request.
func (g *Generator) readPage(next schedule.Arrival, request *read, deep *verify.Request, continues bool) bool {
	exchange := g.newReadExchange(request, next.Random)
	defer exchange.Release()
	// A share's IDs are congruent modulo the share count, and would otherwise select only some of the members.
	exchange.Affinity = 1 + uint64(request.reader.id)/uint64(g.Population.Share.Count)
	if g.Workload.Reads.Compression {
		exchange.SetHeader("Accept-Encoding", "gzip")
	}
	request.reader.view.Do(exchange)
	bodySize := exchange.BodySize()
	if g.IsRecorded(request.subject) && next.Random.Float64() < g.Workload.History.ReadFraction {
		g.recordViewRead(exchange, next.Scheduled, request.getViewer())
	}
	if status := exchange.Status(); status != http.StatusOK && status != http.StatusBadRequest && status != http.StatusNotFound {
		g.Recorder.RecordFailure(request.metric, next.Scheduled, exchange.Reason())
		return false
	}
	g.Recorder.Record(request.metric, next.Scheduled, exchange.Received.Sub(next.Scheduled), bodySize)

	rev, err := g.checkEnvelope(exchange, request)
	if err == nil && deep != nil && exchange.OK() {
		g.Recorder.Add("responses_checked_deeply", 1)
		err = g.checker.CheckResponse(deep, rev, exchange.Body())
	}
	if err != nil {
		g.Recorder.RecordWrongAnswer("%s %s: %v", exchange.Member.Name, exchange.URI, err)
	}
	if !continues || !exchange.OK() {
		return false
	}
	request.cursor = string(transport.FindString(exchange.Body(), "cursor"))
	return request.cursor != ""
}

func (g *Generator) recordViewRead(exchange *transport.Exchange, scheduled time.Time, viewer *population.ID) {
	read := exchange.HistoryRead(scheduled, "")
	if viewer != nil {
		read.Viewer = g.Population.DID(*viewer)
	}
	g.History.Record(history.Event{ViewRead: read})
}

// getReportedRev returns the revision that the Mumble-Repo-Rev header gives for an account, or 0.
func (g *Generator) getReportedRev(exchange *transport.Exchange, id population.ID) ids.TID {
	var buffer [40]byte
	_, rest, _ := bytes.Cut(exchange.Header("Mumble-Repo-Rev"), append(g.Population.AppendDID(buffer[:0], id), '='))
	rev, _ := ids.ParseTID(rest[:min(len(rest), ids.TIDLength)])
	return rev
}

// checkEnvelope is the check of every response, which neither decodes nor decompresses the body. It returns the
// reported revision of the subject, or 0 if the endpoint reports none.
func (g *Generator) checkEnvelope(exchange *transport.Exchange, request *read) (ids.TID, error) {
	if exchange.OK() && !exchange.IsCompressed() {
		body := bytes.TrimSpace(exchange.Body())
		if !bytes.HasPrefix(body, []byte("{")) || !bytes.HasSuffix(body, []byte("}")) || !bytes.Contains(body, request.endpoint.field) {
			return 0, fmt.Errorf("the body is not an object with %s: %.200q", request.endpoint.field, body)
		}
	}
	if g.Population.IsVolatile(request.subject) {
		return g.getReportedRev(exchange, request.subject), nil
	}
	rev := g.getReportedRev(exchange, request.subject)
	if rev == 0 && request.endpoint == timelineEndpoint {
		rev, _ = ids.ParseTID(exchange.Header("Atproto-Repo-Rev"))
	}
	if !exchange.OK() {
		return rev, g.checkRefusal(exchange, request, rev)
	}
	hasOneSubject := request.endpoint.param != "uris" && request.endpoint.param != "actors"
	if rev == 0 && (hasOneSubject || request.minRev != 0) {
		return 0, errors.New("no header reports the revision of the requested repository")
	}
	if lowest := max(request.minRev, g.Population.Account(request.subject).LoadedRev); rev != 0 && rev < lowest {
		return 0, fmt.Errorf("the reported revision %v is below %v, which was requested or reported earlier", rev, lowest)
	}
	return rev, nil
}

// checkRefusal accepts a block, and a post that need not exist at the reported revision.
func (g *Generator) checkRefusal(exchange *transport.Exchange, request *read, rev ids.TID) error {
	switch exchange.ErrorName() {
	case "BlockedActor", "BlockedByActor":
		if request.getToken() != "" {
			return nil
		}
	case "NotFound":
		if request.takesPosts() && g.Population.GetPresence(request.subject, request.post.Key, rev) != population.Present {
			return nil
		}
	}
	return fmt.Errorf("a valid request was refused at revision %v: %.200q", rev, exchange.Body())
}

// RecordAccountState records each view's status and author feed of an account in the history.
func (g *Generator) RecordAccountState(id population.ID) {
	for _, view := range g.Network.Views {
		feed := transport.Query(endpoints["getAuthorFeed"].nsid).Param("actor", g.Population.DID(id))
		for _, exchange := range []*transport.Exchange{g.NewGetRepoStatus(id), feed} {
			view.Do(exchange)
			g.recordViewRead(exchange, time.Time{}, nil)
			exchange.Release()
		}
	}
}
