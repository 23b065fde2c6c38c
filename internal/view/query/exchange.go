package query

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/fastconn"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/readgate"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/viewstate"
)

// errKeyChanged ends an assembly in whose state the token's key is no longer the issuer's.
var errKeyChanged = errors.New("the signing key has changed")

// request holds what a read takes from its HTTP request.
type request struct {
	params        endpoint.Params
	authorization string
	minRev        string
	minRevTimeout string
	minPosition   string
	header        http.Header
}

// exchange is one request and its response. Exchanges are pooled.
type exchange struct {
	server   *Server
	endpoint *endpoint.Endpoint
	request  request

	token            *verifiedToken // Nil for an anonymous request.
	foundToken       verifiedToken  // The target of token, if that was cached.
	minRevs          []minRev
	minRevTimeout    time.Duration
	hasPassedBarrier bool
	minPosition      cache.Position
	// hasReachedPosition means that the node's position token is not older than the request's.
	hasReachedPosition bool
	hasTimedOut        bool
	// withheld is the account for which the last assembly has to wait, or nil.
	withheld  *endpoint.WithheldError
	labels    *labels.Selection
	generator generatorCall
	permits

	reader cache.Reader
	// call.Body, call.Revs, viewerRev and identityAge are the response. They come from one state.
	call        endpoint.Call
	viewerRev   ids.TID
	identityAge time.Duration
	pooledBody  *[]byte // The pool's reference to the buffer of call.Body.
	fields      fastconn.Fields
}

var exchangePool = sync.Pool{New: func() any {
	x := new(exchange)
	x.call.BodyOwner = x
	return x
}}

// admitExchange passes the gate. A verified viewer has a share of its own, since a host proxies many. Other requests
// have one for each address and method. A read with a minimum revision follows a write, so it is refused last.
func (s *Server) admitExchange(r *http.Request, method *endpoint.Endpoint) (*exchange, error) {
	request := request{header: r.Header, params: endpoint.Params(r.URL.RawQuery), authorization: getHeader(r, "Authorization"), minRev: getHeader(r, headerMinRev)}
	held := permits{limits: &s.limits, key: scheduler.Key{Account: method.NSID}}
	var token verifiedToken
	isVerified := false
	if request.authorization != "" {
		token, isVerified = s.findVerifiedToken(request.authorization, method.NSID)
	}
	if isVerified {
		held.key.Tenant, held.tenant = string(token.claims.Issuer), readgate.HashTenant(string(token.claims.Issuer), "")
	} else {
		held.key.Tenant = ratelimit.GetClientKey(r)
		held.tenant = readgate.HashTenant(held.key.Tenant, method.NSID)
	}
	if err := held.beginFirstTurn(r.Context(), request.minRev != ""); err != nil {
		return nil, err
	}
	request.minPosition, request.minRevTimeout = getHeader(r, headerMinPosition), getHeader(r, headerMinRevTimeout)
	x := exchangePool.Get().(*exchange)
	x.server, x.endpoint, x.request, x.permits = s, method, request, held
	x.token, x.minRevs, x.hasPassedBarrier, x.viewerRev, x.identityAge = nil, x.minRevs[:0], false, 0, -1
	x.hasTimedOut, x.withheld, x.hasReachedPosition = false, nil, false
	if isVerified {
		x.token, x.foundToken = &x.foundToken, token
	}
	return x, nil
}

// release returns the exchange to the pool, after its response has been written.
func (x *exchange) release() {
	x.releaseAll()
	x.releaseBody()
	x.call.Reset(nil, "")
	x.server, x.request, x.labels, x.generator = nil, request{}, nil, generatorCall{}
	exchangePool.Put(x)
}

// respond produces the response. The revisions are set even if it returns an error.
func (x *exchange) respond(ctx context.Context) error {
	err := x.respondAtMinPosition(ctx)
	if x.identityAge < 0 {
		x.identityAge = x.server.cache.IdentityAge()
	}
	if err != nil && ctx.Err() != nil {
		return xrpc.Unavailable("the request was canceled")
	}
	if withheld, isWithheld := errors.AsType[*endpoint.WithheldError](err); isWithheld {
		return xrpc.Unavailable("%v", withheld)
	}
	if errors.Is(err, viewstate.ErrUnavailable) {
		return x.server.describeUnavailability(err)
	}
	return err
}

func (x *exchange) parseAndRespond(ctx context.Context) (err error) {
	if x.minRevs, err = parseMinRevs(x.minRevs, x.request.minRev); err != nil {
		return err
	}
	if x.minRevTimeout, err = parseMinRevTimeout(x.request.minRevTimeout); err != nil {
		return err
	}
	if x.labels, err = x.server.labels.Select(x.request.header); err != nil {
		return err
	}
	if err = x.awaitMinPosition(ctx); err != nil {
		return err
	}
	x.hasReachedPosition = true
	if x.token != nil {
		err = x.checkClaims(&x.token.claims)
	} else if x.request.authorization != "" {
		x.token, err = x.authenticate(ctx)
	}
	if err != nil {
		return err
	}
	if err = x.attempt(ctx); errors.Is(err, errMustWait) {
		err = x.waitAndRespond(ctx)
	}
	if errors.Is(err, errKeyChanged) {
		x.server.tokens.removeToken(cache.HashString(x.request.authorization))
		return newSupersededKeyError(x.token.claims.Issuer)
	}
	return err
}

// attempt runs the endpoint against the current state, or returns errMustWait.
func (x *exchange) attempt(ctx context.Context) error {
	if err := x.assembleResponse(ctx); err != nil || x.call.Finish == nil {
		return err
	}
	if err := x.beginFilling(ctx); err != nil {
		return err
	}
	defer x.endFilling()
	err := x.call.Finish(ctx, x.server.cache)
	if recheckErr := x.recheckMinRevs(); recheckErr != nil {
		return recheckErr
	}
	for _, reported := range x.call.Revs {
		if x.token != nil && reported.DID == x.token.claims.Issuer {
			x.viewerRev = reported.Rev
		}
	}
	return err
}

// assembleResponse repeats the assembly until it has what it needs from outside the cache too.
func (x *exchange) assembleResponse(ctx context.Context) error {
	defer func() { x.call.Loaded = nil }()
	for {
		err := x.readCache(ctx)
		switch {
		case errors.Is(err, viewstate.ErrUnavailable):
		case x.labels.HasMissed() || (err == nil && x.call.Load != nil):
			err = x.loadUncached(ctx)
		case errors.Is(err, errMustCallGenerator):
			err = x.callGenerator(ctx)
		case err == nil:
			return x.trackListOwners(ctx)
		default:
			return err
		}
		if err != nil {
			return err
		}
	}
}

// loadUncached reads missed labels first, because they can change what the handler asks for.
func (x *exchange) loadUncached(ctx context.Context) (err error) {
	x.releaseBody()
	if err := x.beginFilling(ctx); err != nil {
		return err
	}
	defer x.endFilling()
	if x.labels.HasMissed() {
		return x.labels.LoadMisses()
	}
	x.call.Loaded, err = x.call.Load(ctx, x.server.cache)
	return err
}

func (x *exchange) readCache(ctx context.Context) error {
	x.beginLaterTurn()
	defer x.endFilling()
	return x.server.cache.Read(ctx, &x.reader, x)
}

// PrepareToWait implements cache.Assembler.
func (x *exchange) PrepareToWait(ctx context.Context) error {
	x.releaseBody()
	return x.beginCacheFill(ctx, x.reader.CountMisses())
}

// FinishWait implements cache.Assembler.
func (x *exchange) FinishWait(context.Context) error {
	x.beginLaterTurn()
	return nil
}

// Assemble implements cache.Assembler.
func (x *exchange) Assemble(reader *cache.Reader) error {
	x.acquireBody()
	x.call.Reset(reader, x.request.params)
	x.call.SetLabels(x.labels)
	x.viewerRev, x.identityAge = 0, reader.IdentityAge()
	isAllMet := x.checkMinRevs(reader)
	if x.token != nil {
		if err := x.applyViewer(reader); err != nil {
			return x.waitIfWithheld(err)
		}
	}
	if x.withheld = nil; !isAllMet {
		return errMustWait
	}
	x.call.HasMinRevs, x.call.Header = len(x.minRevs) > 0, x.request.header
	err := x.runHandler()
	x.call.ReleaseMerger()
	x.call.OmitsRecords = x.call.OmitsRecords || reader.MayOmitAccounts()
	x.call.HasPartialTotals = x.call.HasPartialTotals || reader.HasPartialCounts()
	if requirementErr := x.call.CheckRequirements(); requirementErr != nil {
		err = requirementErr
	}
	if x.call.IsIncomplete && (x.call.HasMinRevs || x.request.minPosition != "") {
		reader.FailForPartialCell() // An omitted count does not show the writes that the minimum covers.
	}
	if err = x.waitIfWithheld(err); x.awaitsHandle() {
		return errMustWait
	}
	return err
}

// waitIfWithheld returns errMustWait in place of an error about an account that is usually withheld only briefly.
func (x *exchange) waitIfWithheld(err error) error {
	if x.withheld, _ = errors.AsType[*endpoint.WithheldError](err); x.withheld != nil && !x.withheld.IsUnconfirmed {
		return errMustWait
	}
	return err
}

func (x *exchange) runHandler() error {
	if x.endpoint.Viewer == endpoint.ViewerRequired {
		if err := x.call.RequireViewer(); err != nil {
			return err
		}
	} else if did := x.call.Viewer(); did != "" {
		if err := endpoint.CheckViewer(x.call.Reader.Actor(did)); err != nil {
			return err
		}
	}
	switch x.endpoint.NSID {
	case getFeedMethod:
		return x.getFeed()
	case getFeedGeneratorMethod:
		return x.getFeedGenerator()
	}
	return x.endpoint.Handle(&x.call)
}

// applyViewer checks the token's key against the reader's state, and gives the call its viewer.
func (x *exchange) applyViewer(reader *cache.Reader) error {
	did := x.token.claims.Issuer
	x.call.PrefetchViewer(did)
	viewer := reader.Actor(did)
	if viewer != nil {
		if viewer.IsUnconfirmed {
			return &endpoint.WithheldError{DID: did, IsUnconfirmed: true}
		}
		if hashSigningKey(&viewer.Account.SigningKey) != x.token.keyHash {
			return errKeyChanged
		}
		if viewer.HasRev {
			x.viewerRev = viewer.Account.Rev
		}
	}
	if x.endpoint.Viewer != endpoint.ViewerUnused {
		x.call.SetViewer(did, viewer)
		return endpoint.CheckWithheld(viewer) // Its blocks must apply.
	}
	return nil
}

// describeUnavailability converts a failure of the indexers to a response. The cause can name
// internal addresses, so it is only logged.
func (s *Server) describeUnavailability(err error) error {
	s.node.Logger.Warn("read refused", "error", err)
	if failure, isPartition := errors.AsType[*cache.PartitionError](err); isPartition {
		return xrpc.Unavailable("this read needs the partition of slots %s, which is unavailable", failure.Slots)
	}
	return xrpc.Unavailable("%v", err)
}
