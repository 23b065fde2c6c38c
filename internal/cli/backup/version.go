package backup

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// CallInOrder calls a procedure that a Mumble host refuses if it arrives after a later one, or after an activation.
// It repeats the call once if an earlier, delayed one has overtaken it.
func CallInOrder(ctx context.Context, host *client.Client, nsid, contentType string, body *io.SectionReader, output any) error {
	return Backup{}.callInOrder(ctx, host, nsid, contentType, nil, body, output)
}

func (b Backup) callInOrder(ctx context.Context, host *client.Client, nsid, contentType string, header http.Header, body *io.SectionReader, output any) (err error) {
	for range 2 {
		var status struct{ MigrationVersion string }
		err = host.Query(ctx, "com.atproto.server.checkAccountStatus", nil, &status)
		if err != nil && !IsRefusedAfterTakedown(err) {
			return err
		}
		if b.CheckUpload != nil {
			if err := b.CheckUpload(); err != nil {
				return err
			}
		}
		request := client.Request{NSID: nsid, IsProcedure: true, ContentType: contentType, Body: body, Header: http.Header{}}
		maps.Copy(request.Header, header)
		if status.MigrationVersion != "" {
			request.Header.Set(handover.ExpectedVersionHeader, status.MigrationVersion)
		}
		var response *http.Response
		if response, err = host.Send(ctx, request); err == nil {
			return xrpc.DecodeResponse(response, output)
		} else if !client.HasErrorName(err, "InvalidSwap") {
			break
		}
	}
	return err
}

// IsRefusedAfterTakedown recognizes the answer of a standard host to checkAccountStatus for an account that is taken down.
func IsRefusedAfterTakedown(err error) bool {
	return client.HasErrorName(err, "InvalidToken", "AccountTakedown")
}

// NewBody returns content as the body of a request.
func NewBody(content []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
}
