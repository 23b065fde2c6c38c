package query

import (
	"context"
	"errors"
	"hash/maphash"
	"net/http"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/feedgen"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/query/hydrate"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// tokenCacheDivisor is the fraction of Config.CacheBytes that holds verified tokens.
	tokenCacheDivisor = 64
	// signatureCost is about what one signature takes by itself.
	signatureCost = 70 * time.Microsecond
	// identityTimeout bounds the wait for the identity of a token's issuer to be confirmed.
	identityTimeout = 2 * time.Second
)

// standardServiceIDs start the Server.serviceIDs of every view.
var standardServiceIDs = []string{"#bsky_appview", "#bsky_fg"}

// verifiedToken is a token with a valid signature by the key of keyHash. Whether that is still the issuer's key is
// checked on every request, against the state from which the response is assembled.
type verifiedToken struct {
	claims  servicetoken.Claims
	keyHash uint64
}

func hashSigningKey(key *signing.PublicKey) uint64 { return maphash.Comparable(hashSeed, *key) }

// findVerifiedToken returns false unless authenticate has cached the header. The caller checks the claims for the method nsid.
func (s *Server) findVerifiedToken(authorization, nsid string) (token verifiedToken, isCached bool) {
	cached, isCached := s.tokens.findToken(cache.HashString(authorization))
	if token.keyHash = cached.keyHash; !isCached {
		return token, false
	}
	for _, method := range [...]string{nsid, ""} {
		if cached.issuer != (ids.PackedPLC{}) && cached.methodHash == maphash.String(hashSeed, method) {
			var buffer [32]byte
			token.claims = servicetoken.Claims{Issuer: ids.DID(cached.issuer.Append(buffer[:0])), Audience: s.node.DID, Method: method, ExpiresAt: cached.expiresAt}
			return token, true
		}
	}
	parsed, _ := parseAuthorization(authorization) // It has succeeded before.
	token.claims = parsed.Claims
	return token, true
}

func (s *Server) cacheToken(authorization string, token *verifiedToken) {
	claims, now := &token.claims, s.node.Now()
	cached := cachedToken{headerHash: cache.HashString(authorization), expiresAt: claims.ExpiresAt, keyHash: token.keyHash, methodHash: maphash.String(hashSeed, claims.Method)}
	if issuer, isPLC := claims.Issuer.Pack(); isPLC && claims.Check(now, claims.Method, s.node.DID, s.serviceIDs...) == nil {
		cached.issuer = issuer
	}
	s.tokens.addToken(cached, now.Unix())
}

func parseAuthorization(header string) (*servicetoken.Token, error) {
	scheme, text, _ := strings.Cut(header, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, newAuthenticationError("the Authorization header must have the form \"Bearer TOKEN\"")
	}
	return servicetoken.Parse(strings.TrimSpace(text))
}

func newAuthenticationError(format string, args ...any) error {
	return xrpc.NewError(http.StatusUnauthorized, "AuthenticationRequired", format, args...)
}

// authenticate verifies and caches the token in the request's Authorization header.
func (x *exchange) authenticate(ctx context.Context) (*verifiedToken, error) {
	parsed, err := parseAuthorization(x.request.authorization)
	if err != nil {
		return nil, err
	}
	if err := x.checkClaims(&parsed.Claims); err != nil {
		return nil, err
	}
	key, err := x.verifyWithCachedKey(ctx, parsed)
	if isUnauthorized(err) {
		key, err = x.verifyAfterBarrier(ctx, parsed)
	}
	if err != nil {
		return nil, err
	}
	token := &verifiedToken{claims: parsed.Claims, keyHash: hashSigningKey(&key)}
	x.server.cacheToken(x.request.authorization, token)
	return token, nil
}

// checkClaims lets a token that names no method authorize every method of this view, all of which only read.
// A host authorizes getFeed with a token for the call to the feed's generator, whose audience getFeed checks.
func (x *exchange) checkClaims(claims *servicetoken.Claims) error {
	method, audience := x.endpoint.NSID, x.server.node.DID
	if claims.Method == "" {
		method = ""
	} else if method == getFeedMethod && claims.Method == feedgen.SkeletonMethod {
		method, audience = claims.Method, claims.Audience
	}
	return claims.Check(x.server.node.Now(), method, audience, x.server.serviceIDs...)
}

func isUnauthorized(err error) bool {
	var response *xrpc.Error
	return errors.As(err, &response) && response.Status == http.StatusUnauthorized
}

// verifyAfterBarrier gives a token a second chance, because its key or its account can be newer
// than the cache's state.
func (x *exchange) verifyAfterBarrier(ctx context.Context, token *servicetoken.Token) (signing.PublicKey, error) {
	if err := x.beginWaiting(); err != nil {
		return signing.PublicKey{}, err
	}
	barrierCtx, cancel := activetime.WithTimeout(ctx, identityTimeout)
	defer cancel()
	if err := x.server.cache.Barrier(barrierCtx, token.Issuer); err != nil {
		return signing.PublicKey{}, xrpc.Unavailable("the token does not match the last known key of %s, and the directory cannot be consulted now", token.Issuer)
	}
	key, err := x.verifyWithCachedKey(ctx, token)
	if !isUnauthorized(err) || key.Defined() {
		return key, err
	}
	status, statusErr := x.fetchIssuerStatus(barrierCtx, token.Issuer)
	if statusErr != nil {
		return key, xrpc.Unavailable("this view has no key of the token's issuer %s, and the directory cannot be consulted now", token.Issuer)
	} else if !status.HasIdentity && !status.Found {
		return key, err
	} else if err := x.trackViewer(barrierCtx, token, status); err != nil {
		return key, err
	}
	return x.verifyOnceFetched(ctx, token)
}

func (x *exchange) fetchIssuerStatus(ctx context.Context, issuer ids.DID) (viewstate.RepoStatus, error) {
	if err := x.beginWaiting(); err != nil {
		return viewstate.RepoStatus{}, err
	}
	partition, err := x.server.routing.Table().FindPartition(issuer)
	if err != nil {
		return viewstate.RepoStatus{}, err
	}
	return partition.Status(ctx, issuer)
}

// verifyOnceFetched waits for the repository of an issuer that the directory has, until the request's timeout.
func (x *exchange) verifyOnceFetched(ctx context.Context, token *servicetoken.Token) (signing.PublicKey, error) {
	watch := x.server.cache.Watch([]ids.DID{token.Issuer})
	defer watch.Stop()
	for timeout := time.After(x.minRevTimeout); ; {
		if key, err := x.verifyWithCachedKey(ctx, token); !isUnauthorized(err) || key.Defined() {
			return key, err
		}
		x.endTurn()
		select {
		case <-watch.Changed:
			continue
		case <-timeout:
		case <-x.server.node.Stopping:
		case <-ctx.Done():
		}
		if index := slices.IndexFunc(x.minRevs, func(requirement minRev) bool { return requirement.did == token.Issuer }); index >= 0 {
			return signing.PublicKey{}, x.minRevs[index].newNotYetError()
		}
		return signing.PublicKey{}, &endpoint.WithheldError{DID: token.Issuer}
	}
}

// verifyWithCachedKey keeps the fill turn of a valid token for the assembly, so that a read is not refused after its first fill.
func (x *exchange) verifyWithCachedKey(ctx context.Context, token *servicetoken.Token) (_ signing.PublicKey, err error) {
	defer func() {
		if err != nil {
			x.endFilling()
		}
	}()
	lookup := keyLookup{exchange: x, did: token.Issuer}
	x.beginLaterTurn()
	if err := x.server.cache.Read(ctx, &x.reader, &lookup); err != nil {
		return signing.PublicKey{}, err
	}
	if !lookup.key.Defined() {
		return signing.PublicKey{}, newAuthenticationError("this view knows no signing key of the token's issuer %s", token.Issuer)
	}
	x.endTurnWithCost(signatureCost) // The batch's duration includes the work of other reads.
	defer x.beginLaterTurn()
	return lookup.key, token.VerifySignatureWith(lookup.key, x.server.signatures.Verify)
}

// keyLookup reads an account's signing key, so that a signature can be verified outside the
// cache's read lock.
type keyLookup struct {
	*exchange
	did ids.DID
	key signing.PublicKey
}

func (l *keyLookup) Assemble(reader *cache.Reader) error {
	switch actor := reader.Actor(l.did); {
	case actor == nil && l.endpoint.Viewer != endpoint.ViewerUnused:
		(&hydrate.Builder{Reader: reader}).SetViewer(l.did, nil) // The same fill loads the relations that the response needs.
	case actor == nil:
	case actor.IsUnconfirmed:
		return &endpoint.WithheldError{DID: l.did, IsUnconfirmed: true}
	default:
		l.key = actor.Account.SigningKey
	}
	return nil
}

func newSupersededKeyError(issuer ids.DID) error {
	return xrpc.NewError(http.StatusUnauthorized, "BadJwtSignature", "the token is signed by a superseded key of %s", issuer)
}
