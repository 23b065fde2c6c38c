package apphost

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/query/endpoint"
)

func newQueryEndpoint(hosted *hostedApp, query app.Query, now func() time.Time) endpoint.Endpoint {
	viewerUse := endpoint.ViewerOptional
	if query.RequiresViewer {
		viewerUse = endpoint.ViewerRequired
	}
	return endpoint.Endpoint{NSID: query.NSID, Viewer: viewerUse, Handle: func(call *endpoint.Call) error {
		source := &reader{call: call, app: hosted, now: now, isQuery: true}
		result, err := query.Handle(source)
		switch {
		case call.Reader.HasMissed() || call.Load != nil || call.Labels.HasMissed():
			return nil // The handler has seen zero values, and runs again.
		case source.err != nil || source.lastUnknown != nil:
			return cmp.Or(source.err, source.lastUnknown)
		case err != nil:
			return convertError(err)
		}
		body, err := json.Marshal(result)
		if call.Body = append(call.Body, body...); query.OmitMutedFrom != "" && call.Viewer() != "" && bytes.HasPrefix(body, []byte(`{"`)) {
			call.Body = call.Body[:len(call.Body)-1]
			call.AppendString(`,"omitMutedFrom":`, query.OmitMutedFrom)
			call.Append("}")
		}
		return err
	}}
}

// convertError returns the response for an error of an app's handler.
func convertError(err error) error {
	if named, isNamed := errors.AsType[*app.Error](err); isNamed {
		status := named.Status
		if status < 400 || status > 599 {
			status = http.StatusBadRequest
		}
		return xrpc.NewError(status, cmp.Or(named.Name, "InvalidRequest"), "%s", named.Message)
	}
	if response, isFromView := errors.AsType[*xrpc.Error](err); isFromView {
		return response
	}
	return xrpc.InvalidRequest("%v", err)
}
