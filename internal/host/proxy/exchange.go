package proxy

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/state"
)

const (
	postCollection = "app.bsky.feed.post"
	// maxViewsPerRequest is the limit of getProfiles and getPosts.
	maxViewsPerRequest = 25
)

// exchange is an authenticated request for a service.
type exchange struct {
	*proxy
	w         http.ResponseWriter
	r         *http.Request
	account   *state.Repo
	service   target
	mutes     *backend.Mutes
	bookmarks []string // Sorted URIs.
}

// queryService calls a method with the headers of the client's request, and passes on those of the response.
func (x exchange) queryService(ctx context.Context, method string, params url.Values, output any) error {
	token, err := x.authorizeCall(ctx, method, true)
	if err != nil {
		return err
	}
	params["mutedList"] = x.mutes.Lists // Only a view knows their members.
	request := &http.Request{Method: http.MethodGet, URL: &url.URL{Path: xrpc.PathPrefix + method, RawQuery: params.Encode()}, Header: x.r.Header.Clone()}
	request.Header.Set("Accept-Encoding", "identity")
	response, err := x.sendRequest(ctx, request, nil, x.service, token)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	response.Header.Del("Content-Length")
	response.Header.Del("Content-Type")
	copyHeaders(x.w.Header(), response.Header, responseHeaders)
	if response.StatusCode != http.StatusOK {
		return xrpc.ReadError(response)
	}
	if err := x.decodeResponse(ctx, response.Body, output); err != nil {
		return xrpc.NewError(http.StatusBadGateway, "UpstreamFailure", "reading the response of %s: %v", x.service.did, err)
	}
	return nil
}

func (x exchange) decodeResponse(ctx context.Context, body io.ReadCloser, output any) error {
	// An account can name any service, so it buffers only one response at a time.
	release, err := x.Locks.Acquire(ctx, "mutes "+string(x.account.DID))
	if err != nil {
		return err
	}
	defer release()
	encoded, err := io.ReadAll(http.MaxBytesReader(nil, body, maxDecodedResponseBytes))
	if err == nil {
		err = x.decodings.Acquire(ctx, 1)
	}
	if err != nil {
		return err
	}
	defer x.decodings.Release(1)
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	return decoder.Decode(output)
}

// queryViews calls a method that takes keys in a repeated parameter, and returns the elements of field.
// A Mumble view answers for all keys from one state, and any other service ignores "moreKeys".
func (x exchange) queryViews(ctx context.Context, method, parameter, field string, keys []string) ([]any, error) {
	views := []any{}
	for len(keys) > 0 {
		var output object
		keyCount := min(len(keys), maxViewsPerRequest)
		params := url.Values{parameter: keys[:keyCount], "moreKeys": append([]string{""}, keys[keyCount:]...)}
		if err := x.queryService(ctx, method, params, &output); err != nil {
			return nil, err
		}
		items, isArray := output[field].([]any)
		if !isArray {
			return nil, xrpc.NewError(http.StatusBadGateway, "UpstreamFailure", "the response of %s to %s lacks %q", x.service.did, method, field)
		}
		number, _ := output["keyCount"].(json.Number)
		if covered, err := number.Int64(); err == nil && covered > 0 && covered <= int64(len(keys)) {
			keyCount = int(covered)
		}
		views, keys = append(views, items...), keys[keyCount:]
	}
	return views, nil
}
