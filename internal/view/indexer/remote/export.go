package remote

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// MaxExports is the number of exports that one node serves at once.
	MaxExports = 16
	// An export holds a snapshot of the store, so its client must read at minExportBytesPerSecond, and never
	// gets more than exportStallTimeout of credit.
	minExportBytesPerSecond = 16 << 10
	exportStallTimeout      = 30 * time.Second
	// exportHeaderTimeout is the time that a member has to start an export before the next member is asked.
	exportHeaderTimeout = 10 * time.Second
)

// Exporter serves the repositories that a partition has verified. Partition and the indexer implement it.
type Exporter interface {
	// GetHeads returns the head of each DID, in order.
	GetHeads(ctx context.Context, dids []ids.DID) ([]hostapi.SignedHead, error)
	// WriteExport writes the repository as a CAR file. A refusal precedes the first write.
	WriteExport(ctx context.Context, did ids.DID, output io.Writer) error
}

// OwnerTokenHeader has the result of GetOwnerToken in the request for an export.
const OwnerTokenHeader = "Mumble-Indexer-Owner-Token"

type ownerTokenKey struct{}

// WithOwnerToken passes an unverified service token to Exporter.WriteExport. One that an account has issued to itself
// also gets a copy that is unconfirmed or hidden.
func WithOwnerToken(ctx context.Context, token string) context.Context {
	return context.WithValue(ctx, ownerTokenKey{}, token)
}

// GetOwnerToken returns the argument of WithOwnerToken, or "".
func GetOwnerToken(ctx context.Context) string {
	token, _ := ctx.Value(ownerTokenKey{}).(string)
	return token
}

// GetHeads implements Exporter.
func (p *Partition) GetHeads(ctx context.Context, dids []ids.DID) ([]hostapi.SignedHead, error) {
	return callProcedure[[]hostapi.SignedHead](ctx, p, GetHeadsNSID, dids)
}

// GetCommitBlocks returns the signed commit of each stored head of dids, or nil. An indexer before format 7 has none.
func (p *Partition) GetCommitBlocks(ctx context.Context, dids []ids.DID) ([][]byte, error) {
	return callLeader[[][]byte](ctx, p, func(ctx context.Context, client xrpc.Client, output any) error {
		if err := client.Procedure(ctx, GetCommitBlocksNSID, dids, output); !xrpc.HasErrorName(err, "MethodNotImplemented") {
			return err
		}
		return nil
	})
}

// WriteExport implements Exporter. It asks one member at a time, because an export is expensive.
func (p *Partition) WriteExport(ctx context.Context, did ids.DID, output io.Writer) error {
	return p.writeExport(ctx, did, output, exportHeaderTimeout)
}

// writeExport gives the last member no headerTimeout, because a large repository can need longer on every member.
func (p *Partition) writeExport(ctx context.Context, did ids.DID, output io.Writer, headerTimeout time.Duration) (err error) {
	members := p.rankMembers(false)
	for index, member := range members {
		requestCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		isLast := index == len(members)-1
		timer := time.AfterFunc(headerTimeout, func() {
			if !isLast {
				cancel()
			}
		})
		var response *http.Response
		client := member.client
		client.Header = client.Header.Clone()
		client.Header.Set(OwnerTokenHeader, GetOwnerToken(ctx))
		response, err = client.Send(requestCtx, xrpc.Request{NSID: ExportNSID, Params: addClientParam(ctx, url.Values{"did": {string(did)}})})
		if hasExpired := !timer.Stop() && !isLast; hasExpired && err == nil {
			_ = response.Body.Close() // The request is canceled.
			continue
		}
		if err == nil {
			defer response.Body.Close()
			_, err = io.Copy(output, response.Body)
			return err
		}
		if refusal, isRefusal := errors.AsType[*xrpc.Error](err); isRefusal && refusal.Status == http.StatusBadRequest {
			return err
		}
		err = decodeError(err)
	}
	return p.newUnavailableError(err)
}

// ServeExport answers a request with the export of did. An error after the first byte aborts the response.
func ServeExport(w http.ResponseWriter, r *http.Request, exporter Exporter, did ids.DID) error {
	output := &exportWriter{response: w, controller: http.NewResponseController(w)}
	err := exporter.WriteExport(r.Context(), did, output)
	if err != nil && !output.deadline.IsZero() {
		xrpc.AbortResponse()
	}
	if errors.Is(err, viewstate.ErrUnavailable) {
		return xrpc.Unavailable("%v", err)
	}
	return err
}

type exportWriter struct {
	response   http.ResponseWriter
	controller *http.ResponseController
	deadline   time.Time // Zero until the first write.
}

func (w *exportWriter) Write(data []byte) (int, error) {
	latestDeadline := time.Now().Add(exportStallTimeout)
	if w.deadline.IsZero() {
		w.response.Header().Set("Content-Type", "application/vnd.ipld.car")
		w.deadline = latestDeadline
	}
	if w.deadline.After(latestDeadline) {
		w.deadline = latestDeadline
	}
	w.deadline = w.deadline.Add(time.Duration(len(data)) * time.Second / minExportBytesPerSecond)
	// A read deadline that passes would cancel the request, although nothing more is read.
	_, _ = w.controller.SetReadDeadline(w.deadline), w.controller.SetWriteDeadline(w.deadline) // A failure shows in Write.
	return w.response.Write(data)
}
