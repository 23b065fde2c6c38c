package xrpc

import (
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// PathPrefix precedes the NSID in the path of every XRPC request.
const PathPrefix = "/xrpc/"

// HandlerFunc serves a request. It returns an error only before it has
// written to w; to abandon a partly written response, it calls AbortResponse.
type HandlerFunc func(w http.ResponseWriter, r *http.Request) error

// AbortResponse closes the connection without completing the response, so
// that the client cannot mistake a truncated body for a complete one.
func AbortResponse() {
	panic(http.ErrAbortHandler)
}

type route struct {
	httpMethod string
	handler    HandlerFunc
}

// Router dispatches XRPC requests by NSID, and other requests by
// http.ServeMux pattern. It allows cross-origin requests from any site, which
// is safe because no endpoint authenticates by cookie.
type Router struct {
	logger     *slog.Logger
	routes     map[string]route
	fallback   HandlerFunc
	mux        *http.ServeMux
	middleware []func(http.Header, *http.Request)
	guards     []func(*http.Request) error

	beginTracking  BeginTrackingFunc
	recoverRequest func(http.ResponseWriter, *http.Request, error) error

	frequentPaths []string
	patterns      []string // Outside /xrpc/.
}

// NewRouter returns an empty router that logs internal errors to logger.
func NewRouter(logger *slog.Logger) *Router {
	return &Router{logger: logger, routes: make(map[string]route), mux: http.NewServeMux(), fallback: rejectUnknownMethod}
}

// Query registers the handler of GET /xrpc/<nsid>.
func (router *Router) Query(nsid string, handler HandlerFunc) {
	router.routes[nsid] = route{http.MethodGet, handler}
}

// Procedure registers the handler of POST /xrpc/<nsid>.
func (router *Router) Procedure(nsid string, handler HandlerFunc) {
	router.routes[nsid] = route{http.MethodPost, handler}
}

// FrequentProcedure is Procedure for a handler that the server may call outside net/http, which costs less. Its
// response is then buffered whole, and the request's context does not end when the client disconnects. It must not
// use the request after it returns.
func (router *Router) FrequentProcedure(nsid string, handler HandlerFunc) {
	router.Procedure(nsid, handler)
	router.frequentPaths = append(router.frequentPaths, PathPrefix+nsid)
}

// FrequentQuery is FrequentProcedure for a query.
func (router *Router) FrequentQuery(nsid string, handler HandlerFunc) {
	router.Query(nsid, handler)
	router.frequentPaths = append(router.frequentPaths, PathPrefix+nsid)
}

// ListFrequentPaths returns the paths that FrequentProcedure and FrequentQuery have registered.
func (router *Router) ListFrequentPaths() []string { return router.frequentPaths }

// ListRoutes returns every NSID and every pattern, in no particular order.
func (router *Router) ListRoutes() []string {
	return slices.AppendSeq(slices.Clone(router.patterns), maps.Keys(router.routes))
}

// ListPostRoutes returns the NSID of each procedure, and the path of each pattern for POST, in no particular order.
func (router *Router) ListPostRoutes() []string {
	var routes []string
	for _, pattern := range router.patterns {
		if path, isPost := strings.CutPrefix(pattern, "POST "); isPost {
			routes = append(routes, path)
		}
	}
	for nsid, route := range router.routes {
		if route.httpMethod == http.MethodPost {
			routes = append(routes, nsid)
		}
	}
	return routes
}

// Fallback sets the handler of NSIDs that are not registered.
func (router *Router) Fallback(handler HandlerFunc) {
	router.fallback = handler
}

// Handle registers a handler for an http.ServeMux pattern outside /xrpc/.
func (router *Router) Handle(pattern string, handler http.Handler) {
	router.patterns = append(router.patterns, pattern)
	router.mux.Handle(pattern, handler)
}

// HandleFunc is Handle for a handler that returns XRPC errors.
func (router *Router) HandleFunc(pattern string, handler HandlerFunc) {
	router.Handle(pattern, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { router.call(handler, w, r) }))
}

// AddResponseHeaders registers a function that sets headers on every response.
func (router *Router) AddResponseHeaders(setHeaders func(http.Header)) {
	router.AddResponseHeadersByRequest(func(header http.Header, _ *http.Request) { setHeaders(header) })
}

// AddResponseHeadersByRequest is AddResponseHeaders for headers that depend on the request.
func (router *Router) AddResponseHeadersByRequest(setHeaders func(http.Header, *http.Request)) {
	router.middleware = append(router.middleware, setHeaders)
}

// AddGuard registers a function whose error refuses a request before any handler runs.
func (router *Router) AddGuard(check func(*http.Request) error) {
	router.guards = append(router.guards, check)
}

// SetRecovery registers a function that receives the error of each handler, and either answers in its place or returns an error.
func (router *Router) SetRecovery(recoverRequest func(w http.ResponseWriter, r *http.Request, err error) error) {
	router.recoverRequest = recoverRequest
}

var anyValue = []string{"*"}

// AllowAnyOrigin sets the CORS headers, which a Router sends only to a request with an Origin header. A handler must call it
// for a response that may be cached, because a cache also gives the response of an <img> element to a script.
func AllowAnyOrigin(header http.Header) {
	header["Access-Control-Allow-Origin"] = anyValue
	header["Access-Control-Expose-Headers"] = anyValue
}

func (router *Router) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	if r.Header["Origin"] != nil {
		AllowAnyOrigin(header)
	}
	if r.Method == http.MethodOptions {
		header.Set("Access-Control-Allow-Methods", "GET, POST")
		header.Set("Access-Control-Allow-Headers", r.Header.Get("Access-Control-Request-Headers"))
		header.Set("Access-Control-Max-Age", "86400")
		w.WriteHeader(http.StatusNoContent)
		return
	}
	for _, setHeaders := range router.middleware {
		setHeaders(header, r)
	}
	for _, check := range router.guards {
		if err := check(r); err != nil {
			WriteError(w, err)
			return
		}
	}
	router.dispatchWithBodyTracker(w, r)
}

func (router *Router) dispatch(w http.ResponseWriter, r *http.Request) {
	nsid, isXRPC := strings.CutPrefix(r.URL.Path, PathPrefix)
	if !isXRPC {
		router.mux.ServeHTTP(w, r)
		return
	}
	route, found := router.routes[nsid]
	switch {
	case !found:
		router.call(router.fallback, w, r)
	case r.Method == route.httpMethod:
		router.call(route.handler, w, r)
	default:
		w.Header().Set("Allow", route.httpMethod)
		WriteError(w, NewError(http.StatusMethodNotAllowed, "InvalidRequest", "%s takes %s, not %s", nsid, route.httpMethod, r.Method))
	}
}

func (router *Router) call(handler HandlerFunc, w http.ResponseWriter, r *http.Request) {
	err := handler(w, r)
	if err != nil && router.recoverRequest != nil {
		err = router.recoverRequest(w, r, err)
	}
	if err == nil {
		return
	}
	response := ToError(err)
	if response.Status == http.StatusInternalServerError {
		router.logger.Error("request failed", "path", r.URL.Path, "error", err)
	}
	WriteError(w, response)
}

// NotImplemented returns the error for an NSID that a service does not serve.
func NotImplemented(nsid string) *Error {
	return NewError(http.StatusNotImplemented, "MethodNotImplemented", "this service does not implement %.320q", nsid)
}

func rejectUnknownMethod(_ http.ResponseWriter, r *http.Request) error {
	return NotImplemented(strings.TrimPrefix(r.URL.Path, PathPrefix))
}
