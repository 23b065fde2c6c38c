package transport

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/history"
)

// Exchange is one request and its result. Slices that it returns are valid until Release.
type Exchange struct {
	Member   *Member // The member of the last attempt.
	Sent     time.Time
	Received time.Time
	Err      error // The transport error of the last attempt.
	Retried  bool  // An earlier attempt was sent and has no definite result.

	// URI is the path and query, and Payload the JSON body of a POST. Callers append to them.
	URI     []byte
	Payload []byte
	// Affinity, if not zero, selects the preferred member, as a proxy with sticky sessions does.
	Affinity uint64
	// IsBulk keeps the request from the connections of ordinary users, as a spammer has its own.
	IsBulk bool

	request  fasthttp.Request
	response fasthttp.Response
	scratch  []byte
}

var exchangePool = sync.Pool{New: func() any { return new(Exchange) }}

// Get returns an exchange for a GET request of path.
func Get(path string) *Exchange {
	exchange := exchangePool.Get().(*Exchange)
	exchange.URI = append(exchange.URI, path...)
	return exchange
}

// Query returns an exchange for an XRPC query.
func Query(nsid string) *Exchange {
	exchange := Get("/xrpc/")
	exchange.URI = append(exchange.URI, nsid...)
	return exchange
}

// Procedure returns an exchange for an XRPC procedure.
func Procedure(nsid string) *Exchange {
	exchange := Query(nsid)
	exchange.request.Header.SetMethod(http.MethodPost)
	return exchange
}

// Release returns the exchange to its pool.
func (e *Exchange) Release() {
	e.request.Reset()
	e.response.Reset()
	e.URI, e.Payload, e.Member, e.Err, e.Retried = e.URI[:0], e.Payload[:0], nil, nil, false
	e.Affinity, e.IsBulk = 0, false
	exchangePool.Put(e)
}

// Param appends a query parameter.
func (e *Exchange) Param(name, value string) *Exchange {
	separator := byte('?')
	if bytes.IndexByte(e.URI, '?') >= 0 {
		separator = '&'
	}
	e.URI = append(append(append(e.URI, separator), name...), '=')
	e.scratch = append(e.scratch[:0], value...)
	e.URI = fasthttp.AppendQuotedArg(e.URI, e.scratch)
	return e
}

// SetHeader sets a request header.
func (e *Exchange) SetHeader(name, value string) { e.request.Header.Set(name, value) }

// Authorize sets the bearer token, unless token is empty.
func (e *Exchange) Authorize(token string) *Exchange {
	if token != "" {
		e.scratch = append(append(e.scratch[:0], "Bearer "...), token...)
		e.request.Header.SetBytesV("Authorization", e.scratch)
	}
	return e
}

// SetJSON sets the payload to the encoding of fields.
func (e *Exchange) SetJSON(fields map[string]any) *Exchange {
	payload, err := json.Marshal(fields)
	if err != nil {
		panic(fmt.Sprintf("request fields cannot be encoded: %v", err))
	}
	e.Payload = append(e.Payload[:0], payload...)
	return e
}

func (e *Exchange) attempt(member *Member) {
	e.Member = member
	e.request.SetRequestURIBytes(e.URI)
	e.request.Header.SetHost(member.host)
	if member.client.IsTLS {
		e.request.URI().SetScheme(member.scheme)
	}
	if len(e.Payload) > 0 {
		e.request.Header.SetContentType("application/json")
		e.request.SetBodyRaw(e.Payload)
	}
	client := member.client
	if e.IsBulk || len(e.request.Header.Peek(MinRevHeader)) > 0 {
		client = member.waitingClient
	}
	member.updatePoolLimits()
	e.Err = client.Do(&e.request, &e.response)
	e.Received = time.Now()
}

func (e *Exchange) wasSent() bool {
	return !errors.Is(e.Err, errNotSent) && !errors.Is(e.Err, fasthttp.ErrNoFreeConns)
}

// Status returns the HTTP status, or 0 if there was no response.
func (e *Exchange) Status() int {
	if e.Err != nil {
		return 0
	}
	return e.response.StatusCode()
}

// OK reports whether the status is 200.
func (e *Exchange) OK() bool { return e.Status() == http.StatusOK }

// IsCompressed reports whether the body is gzip data that Body has not decompressed yet.
func (e *Exchange) IsCompressed() bool { return string(e.response.Header.ContentEncoding()) == "gzip" }

// BodySize returns the size of the body without decompressing it.
func (e *Exchange) BodySize() int { return len(e.response.Body()) }

// Body returns the response body, decompressed. Corrupt gzip data gives an empty body.
func (e *Exchange) Body() []byte {
	if e.IsCompressed() {
		var err error
		if e.scratch, err = fasthttp.AppendGunzipBytes(e.scratch[:0], e.response.Body()); err != nil {
			e.scratch = e.scratch[:0]
		}
		e.scratch = e.response.SwapBody(e.scratch)
		e.response.Header.SetContentEncoding("")
	}
	return e.response.Body()
}

// Header returns a response header.
func (e *Exchange) Header(name string) []byte { return e.response.Header.Peek(name) }

// Outcome says whether a request that changes state took effect.
func (e *Exchange) Outcome() history.Outcome {
	switch {
	case e.OK():
		return history.Acknowledged
	case e.Retried, e.Status() >= 500, e.Err != nil && e.wasSent():
		return history.Unknown
	}
	return history.Failed
}

// Reason classifies a failure with few distinct values, such as "503 Overloaded" or "timeout".
func (e *Exchange) Reason() string {
	switch {
	case e.Err == nil:
		return fmt.Sprintf("%d %s", e.Status(), e.ErrorName())
	case errors.Is(e.Err, errNoDescriptor):
		return errNoDescriptor.Error()
	case errors.Is(e.Err, errNotSent):
		if errno, isSystemError := errors.AsType[syscall.Errno](e.Err); isSystemError {
			return "dial failed: " + errno.Error()
		}
		return "dial failed"
	case errors.Is(e.Err, fasthttp.ErrTimeout), errors.Is(e.Err, fasthttp.ErrNoFreeConns):
		return "timeout"
	}
	return "connection lost"
}

// ErrorName returns the XRPC error name of a response that is not OK.
func (e *Exchange) ErrorName() string {
	if e.OK() || e.Err != nil {
		return ""
	}
	return string(FindString(e.Body(), "error"))
}

// Failure describes a request that is not OK, and is nil for one that is.
func (e *Exchange) Failure() error {
	if e.Err != nil {
		return fmt.Errorf("%s %.200s: %w", e.Member.Name, e.URI, e.Err)
	}
	if !e.OK() {
		return fmt.Errorf("%s %.200s: status %d: %.300q", e.Member.Name, e.URI, e.Status(), e.Body())
	}
	return nil
}

// Decode stores the JSON body of an OK response in output.
func (e *Exchange) Decode(output any) error {
	if err := e.Failure(); err != nil {
		return err
	}
	if err := json.Unmarshal(e.Body(), output); err != nil {
		return fmt.Errorf("%s %.200s: invalid response: %w", e.Member.Name, e.URI, err)
	}
	return nil
}

// IsTransient reports whether the same request may succeed later.
func (e *Exchange) IsTransient() bool {
	return e.Err != nil || e.Status() >= 500 || e.Status() == http.StatusTooManyRequests
}

// maxRetryPeriod bounds DoPersistently.
const maxRetryPeriod = 2 * time.Minute

// DoPersistently is Do for requests outside the measured traffic: it repeats the request after a transient failure,
// until ctx ends or two minutes have passed.
func (s *Service) DoPersistently(ctx context.Context, exchange *Exchange) {
	started := time.Now()
	for {
		s.Do(exchange)
		exchange.Sent = started
		if !exchange.IsTransient() || time.Since(started) > maxRetryPeriod || syncutil.Sleep(ctx, 2*retryDelay, nil) != nil {
			return
		}
		exchange.Retried = exchange.Retried || exchange.wasSent()
	}
}

// Call sends the request with DoPersistently, decodes the response into output, and releases the exchange.
func (s *Service) Call(ctx context.Context, exchange *Exchange, output any) error {
	defer exchange.Release()
	s.DoPersistently(ctx, exchange)
	if output == nil {
		return exchange.Failure()
	}
	return exchange.Decode(output)
}

// Interval returns the times of the exchange. scheduled may be zero.
func (e *Exchange) Interval(scheduled time.Time) history.Interval {
	interval := history.Interval{Sent: history.TimeOf(e.Sent), Received: history.TimeOf(e.Received)}
	if !scheduled.IsZero() {
		interval.Scheduled = history.TimeOf(scheduled)
	}
	return interval
}

// HistoryRead describes the exchange for a history. The result refers to the response body.
func (e *Exchange) HistoryRead(scheduled time.Time, viewer string) *history.Read {
	read := &history.Read{
		Interval: e.Interval(scheduled), Node: e.Member.Name, Viewer: viewer, URI: string(e.URI), Status: e.Status(),
		RequestHeaders: selectHeaders(e.request.Header.All()),
	}
	switch {
	case e.Err != nil:
		read.Error = e.Err.Error()
	case json.Valid(e.Body()):
		read.ResponseHeaders, read.Body = selectHeaders(e.response.Header.All()), e.Body()
	default:
		read.Error = fmt.Sprintf("the body is not JSON: %.200q", e.Body())
	}
	return read
}

func selectHeaders(all iter.Seq2[[]byte, []byte]) map[string]string {
	headers := map[string]string{}
	for nameBytes, value := range all {
		name := string(nameBytes)
		if strings.HasPrefix(name, "Mumble-") || strings.HasPrefix(name, "Atproto-") || name == "Retry-After" {
			headers[name] = string(value)
		}
	}
	return headers
}

// FindString returns the value of the first field with the given name in compact JSON, at any depth, or nil. It does
// not decode escapes, so it suits identifiers only. Text cannot imitate a field, because its quotes are escaped.
func FindString(body []byte, name string) []byte {
	var pattern [32]byte
	_, rest, _ := bytes.Cut(body, append(append(append(pattern[:0], '"'), name...), `":"`...))
	value, _, found := bytes.Cut(rest, []byte(`"`))
	if !found {
		return nil
	}
	return value
}
