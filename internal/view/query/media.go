package query

import (
	"bytes"
	"net/http"
	"strings"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/media"
	"mumble.social/mumble/internal/view/query/endpoint"
)

// AuthorizeMedia implements media.AuthorizeFunc as an anonymous read, which passes the gate and applies the default labelers.
func (s *Server) AuthorizeMedia(r *http.Request, blob media.Blob) (hostURL string, err error) {
	uri := bsky.FormatURI(blob.DID, blob.RecordPath)
	method := endpoint.Endpoint{NSID: "media", Viewer: endpoint.ViewerUnused, Handle: func(call *endpoint.Call) error {
		record, isShown := call.FindRecord(uri)
		if err := endpoint.CheckWithheld(record.Author); err != nil {
			return err
		}
		if isShown = isShown && (blob.RecordPath != bsky.ProfilePath || !call.Labels.IsProfileRedacted(blob.DID)); isShown {
			// The legacy form of a reference has the CID as text. The host decides whether the record really refers to a blob.
			isShown = bytes.Contains(record.Content.Value, blob.CID.Bytes()) || bytes.Contains(record.Content.Value, []byte(blob.CID.String()))
		}
		if !isShown {
			return media.NewNotFoundError("this view shows no record %s with the blob %s", uri, blob.CID)
		}
		hostURL = strings.Clone(record.Author.Account.Host)
		return nil
	}}
	err = s.readAnonymously(r, &method)
	return hostURL, err
}
