package proxy

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/preferences"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	postCollection = "app.bsky.feed.post"
	// maxViewsPerRequest is the limit of getProfiles and getPosts.
	maxViewsPerRequest = 25

	incompleteHeader    = "Mumble-Incomplete"
	minRevHeader        = "Mumble-Min-Rev"
	minRevTimeoutHeader = "Mumble-Min-Rev-Timeout-Ms"
)

// exchange is a request for a service. An anonymous one has no account, and is only forwarded.
type exchange struct {
	*proxy
	w         http.ResponseWriter
	r         *http.Request
	account   *state.Repo
	service   target
	mutes     *preferences.Mutes
	bookmarks []string // Sorted URIs.
}

// sendAsAccount sends request with the token of the account, if any, and again if a rotation has superseded that token's key meanwhile.
func (x exchange) sendAsAccount(ctx context.Context, request *http.Request, body []byte, method string) (*http.Response, error) {
	if x.account == nil {
		return x.sendRequest(ctx, request, body, nil)
	}
	for {
		token, err := x.authorizeCall(ctx, method, request.Method == http.MethodGet)
		if err != nil {
			return nil, err
		}
		response, err := x.sendAfterOwnWrite(ctx, request, body, token)
		if err != nil || response.StatusCode != http.StatusUnauthorized {
			return response, err
		}
		current, err := x.waitForRotation(ctx)
		if err == nil && (current.SigningKey() == x.account.SigningKey() || current.IsDeleted()) {
			return response, nil
		}
		if _ = response.Body.Close(); err != nil {
			return nil, err
		}
		if err := x.CheckStillAuthorized(x.r, x.account, current); err != nil {
			return nil, err
		}
		x.account = current
	}
}

// ownWriteWindow is how long after an account's commit its reads wait for a view to have it. A healthy network needs less.
const ownWriteWindow = 2 * time.Second

// ownWriteRetryDelay precedes the second and last attempt of such a read.
const ownWriteRetryDelay = 100 * time.Millisecond

// sendAfterOwnWrite lets a client that sets no minimum revision read its latest commit. If the view lacks that commit at
// the end of ownWriteWindow, the response is from the older state.
func (x exchange) sendAfterOwnWrite(ctx context.Context, request *http.Request, body []byte, token string) (*http.Response, error) {
	authorization := []string{"Bearer " + token}
	deadline := time.Now().Add(min(ownWriteWindow, x.account.Rev.Time().Add(ownWriteWindow).Sub(x.Committer.Clock.Now())))
	hasOwnMinimum := request.Header[minRevHeader] != nil || request.Header[minRevTimeoutHeader] != nil
	if request.Method != http.MethodGet || !x.service.isMumbleView || hasOwnMinimum || x.account.CheckReadable() != nil {
		deadline = time.Time{}
	}
	// A query node that stops ends the wait early, and one that has too many waiting reads responds with 503.
	for attemptCount := 1; time.Until(deadline) > 0; attemptCount++ {
		response, err := x.sendRequest(ctx, request, body, http.Header{
			"Authorization": authorization, minRevHeader: {string(x.account.DID) + "=" + x.account.Rev.String()},
			minRevTimeoutHeader: {strconv.FormatInt(max(time.Until(deadline).Milliseconds(), 0), 10)},
		})
		if err != nil || response.StatusCode != http.StatusPreconditionFailed && response.StatusCode != http.StatusServiceUnavailable {
			return response, err
		}
		xrpc.DiscardBody(response)
		delay := time.Until(deadline)
		if attemptCount == 1 { // Further attempts would add to an overload.
			delay = min(delay, ownWriteRetryDelay)
		}
		if err := syncutil.Sleep(ctx, delay, nil); err != nil {
			return nil, err
		}
	}
	return x.sendRequest(ctx, request, body, http.Header{"Authorization": authorization})
}

// waitForRotation returns the account's current state, once no rotation of its key is in progress.
func (x exchange) waitForRotation(ctx context.Context) (*state.Repo, error) {
	const timeout, pollInterval = 2 * time.Second, 10 * time.Millisecond
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if err := x.Store.WaitUntilCurrent(ctx); err != nil {
			return nil, err
		}
		if current := x.Store.GetRepo(x.account.DID); !current.IsRotatingKey() {
			return current, nil
		}
	}
	return nil, state.ErrRotatingKey
}

// queryService calls a method with the headers of the client's request, and passes on those of the response.
func (x exchange) queryService(ctx context.Context, method string, params url.Values, output any) error {
	params["mutedList"] = x.mutes.Lists // Only a view knows their members.
	request := &http.Request{Method: http.MethodGet, URL: &url.URL{Path: xrpc.PathPrefix + method, RawQuery: params.Encode()}, Header: x.r.Header.Clone()}
	request.Header.Set("Accept-Encoding", "identity")
	response, err := x.sendAsAccount(ctx, request, nil, method)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	response.Header.Del("Content-Length")
	response.Header.Del("Content-Type")
	copyResponseHeaders(x.w.Header(), response.Header)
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
	maxBytes, largeResponses := int64(maxDecodedResponseBytes), x.largeServiceResponses
	if x.service == x.view {
		maxBytes, largeResponses = maxBytes*maxConcurrentDecodings, x.largeViewResponses
	}
	body = http.MaxBytesReader(nil, body, maxBytes)
	encoded, err := io.ReadAll(io.LimitReader(body, largeResponseBytes))
	if err == nil && len(encoded) == largeResponseBytes {
		if err := largeResponses.Acquire(ctx, 1); err != nil {
			return err
		}
		defer largeResponses.Release(1)
		encoded, err = io.ReadAll(io.MultiReader(bytes.NewReader(encoded), body))
	}
	weight := 1 + int64(len(encoded)-1)/maxDecodedResponseBytes
	if err == nil {
		err = x.decodings.Acquire(ctx, weight)
	}
	if err != nil {
		return err
	}
	defer x.decodings.Release(weight)
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	return decoder.Decode(output)
}

// confirmMinimumState asks the service for the minimum revisions and position of a read whose result needs nothing else from it.
func (x exchange) confirmMinimumState(ctx context.Context) error {
	if x.r.Header.Get(minRevHeader) == "" && x.r.Header.Get("Mumble-Min-Position") == "" {
		return nil
	}
	return x.queryService(ctx, "app.bsky.actor.getProfiles", url.Values{"actors": {string(x.account.DID)}}, new(object))
}

// viewBatch is the views of the first keyCount keys of a list.
type viewBatch struct {
	views       []any
	keyCount    int
	unknownKeys []any // Those that have no view now, although their subjects may exist.
}

// queryViews calls a method that takes keys in a repeated parameter, and returns the elements of field.
// A Mumble view answers once, from one state, up to its size limit. Any other service ignores "moreKeys".
func (x exchange) queryViews(ctx context.Context, method, parameter, field string, keys []string) (viewBatch, error) {
	batch := viewBatch{views: []any{}}
	if len(keys) == 0 {
		return batch, x.confirmMinimumState(ctx)
	}
	for batch.keyCount < len(keys) {
		var output object
		end := min(len(keys), batch.keyCount+maxViewsPerRequest)
		params := url.Values{parameter: keys[batch.keyCount:end], "moreKeys": append([]string{""}, keys[end:]...)}
		if err := x.queryService(ctx, method, params, &output); err != nil {
			return batch, err
		}
		items, isArray := output[field].([]any)
		if !isArray {
			return batch, xrpc.NewError(http.StatusBadGateway, "UpstreamFailure", "the response of %s to %s lacks %q", x.service.did, method, field)
		}
		batch.views = append(batch.views, items...)
		number, _ := output["keyCount"].(json.Number)
		if covered, err := number.Int64(); err == nil && covered > 0 && covered <= int64(len(keys)-batch.keyCount) {
			batch.keyCount += int(covered)
			batch.unknownKeys, _ = output["unknownKeys"].([]any)
			break
		}
		batch.keyCount = end
	}
	return batch, nil
}
