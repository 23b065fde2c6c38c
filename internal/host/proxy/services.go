package proxy

import (
	"context"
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
	maxCachedServices   = 10_000

	getRecordMethod = "com.atproto.repo.getRecord"
)

// target is a service that requests are forwarded to.
type target struct {
	did, url string
	// isMumbleView means that the host keeps the account's private state for the service, and uses Mumble's extensions with it.
	// Any other service gets each request unchanged.
	isMumbleView bool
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
	service.isMumbleView, err = p.isMumbleView.Get(ctx, service.url, otter.LoaderFunc[string, bool](exchange{proxy: p, service: service}.probeService))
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

// probeService reports whether the service is a Mumble view, which has Mumble-Identity-Age-Ms in each response to a read.
// It fails if the service is unavailable, because either guess would store private state where no later read finds it.
func (x exchange) probeService(ctx context.Context, _ string) (bool, error) {
	request := &http.Request{Method: http.MethodGet, URL: &url.URL{Path: xrpc.PathPrefix + "social.mumble.view.getRepoStatus"}}
	response, err := x.sendRequest(ctx, request, nil, nil)
	if err != nil {
		return false, err
	}
	defer xrpc.DiscardBody(response)
	if response.Header.Get("Mumble-Identity-Age-Ms") != "" {
		return true, nil
	}
	if response.StatusCode == http.StatusTooManyRequests || response.StatusCode > http.StatusNotImplemented {
		return false, xrpc.NewError(http.StatusBadGateway, "UpstreamFailure", "the service %s is unavailable: it responds with status %d", x.service.did, response.StatusCode)
	}
	return false, nil
}
