package apphost

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"strings"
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
		// An app selects a page before it reads the records, so a result that is too large is built again with half the limit.
		limit, limitErr := call.ParseLimit()
		for params := call.Params; ; call.Params = endpoint.Params("limit="+strconv.Itoa(limit)+"&") + params {
			source := &reader{call: call, app: hosted, now: now, isQuery: true}
			canShrink := limitErr == nil && limit > 1
			result, err := query.Handle(source)
			switch limit /= 2; {
			case call.Reader.HasMissed() || call.Load != nil || call.Labels.HasMissed():
				return nil // The handler has seen zero values, and runs again.
			case source.err != nil || source.lastUnknown != nil:
				return cmp.Or(source.err, source.lastUnknown)
			case err != nil:
				return convertError(err)
			case canShrink && source.countLargeRecordBytes() > endpoint.MaxPageBytes:
				continue
			}
			if body, err := json.Marshal(result); !canShrink || len(body) <= endpoint.MaxPageBytes {
				appendResult(call, body, query.OmitMutedFrom)
				return err
			}
		}
	}}
}

// appendResult names the array from which the viewer's host removes muted authors, if that host has mutes to apply.
func appendResult(call *endpoint.Call, body []byte, mutedArray string) {
	call.Body = append(call.Body, body...)
	if mutedArray != "" && call.Viewer() != "" && appliesMutes(call) && bytes.HasPrefix(body, []byte(`{"`)) {
		call.Body = call.Body[:len(call.Body)-1]
		call.AppendString(`,"omitMutedFrom":`, mutedArray)
		call.Append("}")
	}
}

// appliesMutes reports whether the client is a host that uses and removes omitMutedFrom. One of release 2ed7ce04 sends no parameter.
func appliesMutes(call *endpoint.Call) bool {
	parameter := call.Params.Get("omitMutedFrom")
	return parameter == "true" || parameter == "" && strings.HasPrefix(call.Header.Get("User-Agent"), "mumble/")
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
