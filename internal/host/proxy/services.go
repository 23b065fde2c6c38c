package proxy

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/sync/identity"
)

const (
	serviceCacheTimeout = 5 * time.Minute
	probeCacheTimeout   = time.Hour
	// ambiguousProbeCacheTimeout applies to a response that the reverse proxy of a Mumble view can give too.
	ambiguousProbeCacheTimeout = 2 * time.Second
	maxCachedServices          = 10_000

	getRecordMethod = "com.atproto.repo.getRecord"
	// identityAgeHeader is in each response of a Mumble view to a read.
	identityAgeHeader = "Mumble-Identity-Age-Ms"
)

// serviceKind is the result of a probe.
type serviceKind uint8

const (
	foreignService serviceKind = iota
	// ambiguousService is treated as a foreign one, but has answered as a reverse proxy without a backend can.
	ambiguousService
	mumbleView
)

func getProbeCacheTimeout(entry otter.Entry[string, serviceKind]) time.Duration {
	if entry.Value == ambiguousService {
		return ambiguousProbeCacheTimeout
	}
	return probeCacheTimeout
}

// target is a service that requests are forwarded to.
type target struct {
	did, url string
	// isMumbleView means that the host keeps the account's private state for the service, and uses Mumble's extensions with it.
	// Any other service gets each request unchanged.
	isMumbleView bool
	isProbed     bool
}

func isViewMethod(method string) bool {
	return slices.ContainsFunc(viewNamespaces, func(prefix string) bool { return strings.HasPrefix(method, prefix) })
}

func (p *proxy) namesDefaultView(r *http.Request) bool {
	reference := r.Header.Get("Atproto-Proxy")
	return reference == "" || reference == p.Auth.DefaultAudience
}

// selectService returns the service that r names, if account may call method there.
func (p *proxy) selectService(ctx context.Context, r *http.Request, account *state.Repo, method string) (target, error) {
	if err := auth.AuthorizeDelegation(account, method); err != nil || p.namesDefaultView(r) {
		return p.view, err
	}
	service, err := p.services.Get(ctx, r.Header.Get("Atproto-Proxy"), otter.LoaderFunc[string, target](p.resolveService))
	if err != nil || service.isMumbleView || !isViewMethod(method) && !strings.HasSuffix(r.Header.Get("Atproto-Proxy"), "#bsky_appview") {
		return service, err
	}
	kind, err := p.serviceKinds.Get(ctx, service.url, otter.LoaderFunc[string, serviceKind](exchange{proxy: p, service: service}.probeService))
	service.isMumbleView, service.isProbed = kind == mumbleView, true
	return service, err
}

func (p *proxy) resolveService(ctx context.Context, reference string) (target, error) {
	didText, serviceID, _ := strings.Cut(reference, "#")
	did, err := ids.ParseDID(didText)
	if err != nil || serviceID == "" {
		return target{}, xrpc.InvalidRequest("the Atproto-Proxy header %.200q is not of the form DID#service", reference)
	}
	encoded, err := p.FetchDocument(ctx, did)
	if err != nil {
		return target{}, err
	}
	service, err := identity.ParseService(encoded, did, serviceID)
	if err != nil {
		return target{}, xrpc.InvalidRequest("%v", err)
	}
	return target{did: didText, url: service.URL, isMumbleView: service.IsApp}, nil
}

// probeService fails if the service is unavailable, because either guess would store private state where no later read finds it.
func (x exchange) probeService(ctx context.Context, _ string) (serviceKind, error) {
	request := &http.Request{Method: http.MethodGet, URL: &url.URL{Path: xrpc.PathPrefix + "social.mumble.view.getRepoStatus"}}
	response, err := x.sendRequest(ctx, request, nil, nil)
	if err != nil {
		return foreignService, err
	}
	defer xrpc.DiscardBody(response)
	switch status := response.StatusCode; {
	case response.Header.Get(identityAgeHeader) != "":
		return mumbleView, nil
	case status == http.StatusTooManyRequests || status > http.StatusNotImplemented:
		return foreignService, xrpc.NewError(http.StatusBadGateway, "UpstreamFailure", "the service %s is unavailable: it responds with status %d", x.service.did, status)
	case status == http.StatusInternalServerError || status == http.StatusNotFound || !strings.HasPrefix(response.Header.Get("Content-Type"), "application/json"):
		return ambiguousService, nil
	}
	return foreignService, nil
}

// errIsMumbleView means that nothing was written, and that the request must be served again for a Mumble view.
var errIsMumbleView = errors.New("the service is a Mumble view")

// checkServiceKind corrects a wrong probe, before the client gets a response to which its private state was not applied.
func (x exchange) checkServiceKind(response *http.Response) error {
	if !x.service.isProbed || x.service.isMumbleView || response.Header.Get(identityAgeHeader) == "" {
		return nil
	}
	if x.serviceKinds.Set(x.service.url, mumbleView); x.account == nil || x.r.Method != http.MethodGet {
		return nil
	}
	return errIsMumbleView
}
