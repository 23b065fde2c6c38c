// Package reading sends one read to a view, follows its cursors, and measures and checks each response. The caller
// selects the reader, the endpoint and the subject. A Sender is safe for concurrent use.
package reading

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/schedule"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/transport"
	"mumble.social/mumble/internal/testing/loadgen/verify"
)

const (
	maxPageSize  = 100
	maxPageDepth = 1000
	// batchReadSize is the number of subjects of getPosts and getProfiles.
	batchReadSize = 10
	// fallbackSearchWord is searched for instead of a word of a post that has none.
	fallbackSearchWord = "ba"
)

// Source is the population that reads are about.
type Source interface {
	verify.Model
	PickPopular(*rand.Rand) population.ID
	PickPost(*rand.Rand) population.PostRef
	// GetHead returns the last acknowledged revision of an account, or 0 if it is unknown.
	GetHead(population.ID) ids.TID
	IsRecorded(population.ID) bool
}

// Sender sends reads as the Reads, Checks and History of its session's workload describe them.
type Sender struct {
	shared               *session.Session
	source               Source
	checker              *verify.Checker
	measuresCompleteness bool
}

// NewSender returns a Sender of reads about source. It uses shared.Population only if the workload MeasuresCompleteness.
func NewSender(shared *session.Session, source Source) *Sender {
	return &Sender{shared: shared, source: source, checker: verify.NewChecker(source), measuresCompleteness: shared.Workload.MeasuresCompleteness()}
}

// Read is a sequence of pages of one list, or a single request.
type Read struct {
	Endpoint *Endpoint
	Metric   string
	View     *transport.Service
	Affinity uint64
	Viewer   population.ID
	Token    string         // Of Viewer; empty for a public read.
	Subject  population.ID  // The account that the request is about.
	Post     population.Key // Of Subject, for an endpoint that is about a post.
	// FirstPageMetric, if set, also measures the first request.
	FirstPageMetric string
	// IsRefusalFailure counts any status but 200 as a failure. Otherwise the model must explain a 400 or 404.
	IsRefusalFailure bool

	term   string // The feed's name or the search term.
	limit  int
	minRev ids.TID
	cursor string
}

// Send sends request. Each page after the first is scheduled when the previous one arrives.
func (s *Sender) Send(next schedule.Arrival, request *Read) {
	random, reads := next.Random, &s.shared.Workload.Reads
	if random.Float64() < reads.MinRevFraction && !s.source.IsVolatile(request.Subject) {
		request.minRev = s.source.GetHead(request.Subject)
	}
	depth := 1
	if request.Endpoint.isPaged {
		request.limit = max(1, reads.PageSize.SampleInt(random, maxPageSize))
		depth = reads.PageDepth.SampleInt(random, maxPageDepth)
	}
	request.term = s.drawTerm(request, random)
	var deep *verify.Request
	if random.Float64() < s.shared.Workload.Checks.DeepFraction {
		deep = &verify.Request{
			NSID: request.Endpoint.NSID, Subject: request.Subject, Post: request.Post, Term: request.term, Limit: request.limit, Public: request.Token == "",
		}
	}
	for page := 1; s.readPage(next, request, deep, page < depth); page++ {
		next.Scheduled, request.FirstPageMetric = time.Now(), ""
	}
}

// drawTerm returns the name of a feed, a word of the subject's post, or the number in the subject's display name.
func (s *Sender) drawTerm(request *Read, random *rand.Rand) string {
	switch endpoint := request.Endpoint; {
	case endpoint.param == "feed":
		feeds := s.shared.Workload.Reads.Feeds
		return feeds[random.IntN(len(feeds))]
	case endpoint.param != "q":
		return ""
	case endpoint.Subject == AboutAccount:
		return strconv.Itoa(int(request.Subject))
	}
	words := slices.DeleteFunc(strings.Fields(s.source.PostText(request.Subject, request.Post)), func(word string) bool { return word[0] == '#' })
	if len(words) == 0 {
		return fallbackSearchWord
	}
	return words[random.IntN(len(words))]
}

func (s *Sender) newExchange(request *Read, random *rand.Rand) *transport.Exchange {
	exchange := transport.Query(request.Endpoint.NSID).Authorize(request.Token)
	exchange.Affinity = request.Affinity
	param := request.Endpoint.param
	switch {
	case request.term != "":
		exchange.Param(param, request.term)
	case request.Endpoint.Subject == AboutPost:
		exchange.Param(param, s.source.URI(request.Subject, request.Post))
	case request.Endpoint.Subject == AboutAccount:
		exchange.Param(param, s.source.DID(request.Subject))
	}
	for range batchReadSize - 1 {
		if param == "uris" {
			post := s.source.PickPost(random)
			exchange.Param(param, s.source.URI(post.Author, post.Key))
		} else if param == "actors" {
			exchange.Param(param, s.source.DID(s.source.PickPopular(random)))
		}
	}
	if request.limit > 0 {
		exchange.Param("limit", strconv.Itoa(request.limit))
	}
	if request.cursor != "" {
		exchange.Param("cursor", request.cursor)
	}
	if request.minRev != 0 {
		exchange.SetHeader(transport.MinRevHeader, s.source.DID(request.Subject)+"="+request.minRev.String())
	}
	if s.shared.Workload.Reads.Compression {
		exchange.SetHeader("Accept-Encoding", "gzip")
	}
	return exchange
}

// readPage sends one request and checks its response, fully if deep is set. If continues is true, it returns
// whether there is a next page, and sets its cursor in request.
func (s *Sender) readPage(next schedule.Arrival, request *Read, deep *verify.Request, continues bool) bool {
	exchange, recorder := s.newExchange(request, next.Random), s.shared.Recorder
	defer exchange.Release()
	request.View.Do(exchange)
	isAnswered := s.measureResponse(exchange, request, next.Scheduled) // Before anything decompresses the body.
	// The history checker would take a notification for a post.
	if request.Endpoint.Name != "listNotifications" && s.source.IsRecorded(request.Subject) && next.Random.Float64() < s.shared.Workload.History.ReadFraction {
		var viewer *population.ID
		if request.Token != "" {
			viewer = &request.Viewer
		}
		s.RecordViewRead(exchange, next.Scheduled, viewer)
	}
	if !isAnswered {
		return false
	}
	if s.measuresCompleteness && exchange.OK() {
		s.measureCompleteness(exchange, deep, next.Scheduled)
	}
	rev, err := s.checkEnvelope(exchange, request)
	if err == nil && deep != nil && exchange.OK() {
		recorder.Add("responses_checked_deeply", 1)
		if deep.MayOmit = s.mayOmitRecords(exchange); deep.MayOmit {
			recorder.Add("responses_checked_with_omissions", 1)
		}
		if err = s.checker.CheckResponse(deep, rev, exchange.Body()); request.Endpoint.isSelection {
			recorder.Add("items_checked."+request.Endpoint.Name, float64(deep.ItemCount))
		}
	}
	if err != nil {
		recorder.RecordWrongAnswer("%s %s: %v", exchange.Member.Name, exchange.URI, err)
	}
	if !continues || !exchange.OK() {
		return false
	}
	request.cursor = string(transport.FindString(exchange.Body(), "cursor"))
	return request.cursor != ""
}

// mayOmitRecords honors Mumble-Incomplete only from the first fault on. Until then a view has no reason to lack a record, even in an overload.
func (s *Sender) mayOmitRecords(exchange *transport.Exchange) bool {
	return bytes.Contains(exchange.Header("Mumble-Incomplete"), []byte("records")) && s.shared.Workload.HasFaultBegun(s.shared.Recorder.GetOffset(exchange.Received))
}

// measureCompleteness counts a marked response as a failure. An unmarked one must show the accounts that move or have lost their host.
func (s *Sender) measureCompleteness(exchange *transport.Exchange, deep *verify.Request, scheduled time.Time) {
	const metric = "completeness"
	mark := string(exchange.Header("Mumble-Incomplete"))
	if mark == "" {
		s.shared.Recorder.Record(metric, scheduled, 0, 0)
	} else {
		s.shared.Recorder.RecordFailure(metric, scheduled, mark)
	}
	if deep != nil {
		deep.MustShow = func(id population.ID) bool {
			return (mark == "" || mark == "totals") && s.shared.Workload.KeepsRecords(s.shared.Population.Class(id).Name)
		}
	}
}

// measureResponse records the latency and the size of a response, or else a failure, for which it returns false.
func (s *Sender) measureResponse(exchange *transport.Exchange, request *Read, scheduled time.Time) bool {
	status := exchange.Status()
	isAnswered := exchange.OK() || !request.IsRefusalFailure && (status == http.StatusBadRequest || status == http.StatusNotFound)
	for _, metric := range [...]string{request.Metric, request.FirstPageMetric} {
		if metric != "" && isAnswered {
			s.shared.Recorder.Record(metric, scheduled, exchange.Received.Sub(scheduled), exchange.BodySize())
		} else if metric != "" {
			s.shared.Recorder.RecordFailure(metric, scheduled, exchange.Reason())
		}
	}
	return isAnswered
}

// RecordViewRead adds an exchange to the history. viewer is nil for a public read, and scheduled may be zero.
func (s *Sender) RecordViewRead(exchange *transport.Exchange, scheduled time.Time, viewer *population.ID) {
	read := exchange.HistoryRead(scheduled, "")
	if viewer != nil {
		read.Viewer = s.source.DID(*viewer)
	}
	s.shared.History.Record(history.Event{ViewRead: read})
}
