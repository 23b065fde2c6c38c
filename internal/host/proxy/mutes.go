package proxy

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/state"
)

// Mutes are private, so the host keeps them and applies them to the responses of views.

// maxProfilesPerRequest is the limit of app.bsky.actor.getProfiles.
const maxProfilesPerRequest = 25

type object = map[string]any

// filteredFields names, for each method, the array from which the items of muted accounts are removed.
var filteredFields = map[string]string{
	"app.bsky.feed.getTimeline": "feed", "app.bsky.feed.getFeed": "feed", "app.bsky.feed.getListFeed": "feed", listNotificationsMethod: "notifications",
}

const (
	muteMethod              = "app.bsky.graph.muteActor"
	unmuteMethod            = "app.bsky.graph.unmuteActor"
	getMutesMethod          = "app.bsky.graph.getMutes"
	listNotificationsMethod = "app.bsky.notification.listNotifications"
	getUnreadCountMethod    = "app.bsky.notification.getUnreadCount"
)

// exchange is an authenticated request for a service.
type exchange struct {
	*proxy
	w       http.ResponseWriter
	r       *http.Request
	account *state.Repo
	service target
	mutes   []ids.DID // Sorted.
}

// queryService calls a method with the headers of the client's request, and passes on those of the response.
func (x exchange) queryService(ctx context.Context, method string, params url.Values, output any) error {
	token, err := x.authorizeCall(ctx, method, true)
	if err != nil {
		return err
	}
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

func (x exchange) updateMute(ctx context.Context, isMuted bool) error {
	var input struct{ Actor string }
	if err := xrpc.ReadJSON(x.r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	did, err := ids.ParseDID(input.Actor)
	if err != nil {
		var profile struct{ DID ids.DID }
		if err := x.queryService(ctx, "app.bsky.actor.getProfile", url.Values{"actor": {input.Actor}}, &profile); err != nil {
			return err
		}
		did = profile.DID
	}
	return x.UpdatePreferences(x.account.DID, func(preferences *backend.Preferences) error {
		mutes, err := preferences.ListMutes()
		if mutes = slices.DeleteFunc(mutes, func(muted ids.DID) bool { return muted == did }); isMuted {
			mutes = append(mutes, did)
		}
		return cmp.Or(err, preferences.SetMutes(mutes))
	})
}

func (x exchange) listMutes(ctx context.Context) error {
	query := x.r.URL.Query()
	limit, err := xrpc.ParseLimit(query, 50, 100)
	if err != nil {
		return err
	}
	start, _ := slices.BinarySearch(x.mutes, ids.DID(query.Get("cursor")))
	page, output, profiles := x.mutes[start:], object{}, []any{}
	if len(page) > limit {
		page, output["cursor"] = page[:limit], page[limit]
	}
	for dids := range slices.Chunk(page, maxProfilesPerRequest) {
		params := url.Values{}
		for _, did := range dids {
			params.Add("actors", string(did))
		}
		var batch struct{ Profiles []any }
		if err := x.queryService(ctx, "app.bsky.actor.getProfiles", params, &batch); err != nil {
			return err
		}
		profiles = append(profiles, batch.Profiles...)
	}
	x.markProfiles(profiles)
	output["mutes"] = profiles
	return xrpc.WriteJSON(x.w, output)
}

// countUnread counts within the latest page, because the view's own count includes muted accounts.
func (x exchange) countUnread(ctx context.Context) error {
	var page struct{ Notifications []object }
	params := x.r.URL.Query()
	params.Set("limit", "100")
	if err := x.queryService(ctx, listNotificationsMethod, params, &page); err != nil {
		return err
	}
	unread := slices.DeleteFunc(page.Notifications, func(item object) bool { return item["isRead"] == true || x.isMuted(item, "author") })
	return xrpc.WriteJSON(x.w, object{"count": len(unread)})
}

func (x exchange) forwardWithMutes(ctx context.Context, method string) error {
	var output object
	if err := x.queryService(ctx, method, x.r.URL.Query(), &output); err != nil {
		return err
	}
	if items, isFiltered := output[filteredFields[method]].([]any); isFiltered {
		output[filteredFields[method]] = slices.DeleteFunc(items, func(item any) bool {
			return x.isMuted(item, "author") || x.isMuted(item, "post", "author") || x.isMuted(item, "reason", "by")
		})
	}
	x.markProfiles(output)
	return xrpc.WriteJSON(x.w, output)
}

// isMuted reports whether the profile view at a path of field names in value is muted.
func (x exchange) isMuted(value any, path ...string) bool {
	for _, name := range append(path, "did") {
		fields, _ := value.(object)
		value = fields[name]
	}
	did, _ := value.(string)
	_, found := slices.BinarySearch(x.mutes, ids.DID(did))
	return found
}

// markProfiles sets viewer.muted in each profile view within value. It leaves the signed records as they are.
func (x exchange) markProfiles(value any) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			x.markProfiles(item)
		}
	case object:
		if value["handle"] != nil && x.isMuted(value) {
			viewer, _ := value["viewer"].(object)
			marked := object{}
			maps.Copy(marked, viewer)
			marked["muted"], value["viewer"] = true, marked
		}
		for name, field := range value {
			// An embed view has its quoted view in "record", and a view of a record has a "cid".
			if name != "value" && (name != "record" || value["cid"] == nil) {
				x.markProfiles(field)
			}
		}
	}
}
