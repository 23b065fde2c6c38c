package lyingdirectory

import (
	"context"
	"net/http"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/testing/fault/httpproxy"
)

// MethodConceal is the procedure that calls Directory.Conceal with a ConcealRequest. It needs the administration token.
const MethodConceal = "social.mumble.bench.conceal"

const maxRequestBytes = 4096

// ConcealRequest is the input of MethodConceal.
type ConcealRequest struct {
	DID ids.DID `json:"did"`
}

// service has no state of its own to run or to close.
type service struct{}

func (service) Run(ctx context.Context) error { <-ctx.Done(); return nil }
func (service) Ready() error                  { return nil }
func (service) Close() error                  { return nil }

// Open serves a Directory as a node of its own, through which a host that is to become stale reads directoryURL.
func Open(node *daemon.Node, directoryURL string) daemon.Service {
	directory := New(plc.Client{HTTP: node.Network.HTTP(), BaseURL: directoryURL}, httpproxy.NewOpaque(directoryURL, node.Network))
	node.Router.Handle("/", directory)
	node.Router.Procedure(MethodConceal, node.RequireAdmin(func(w http.ResponseWriter, r *http.Request) error {
		var request ConcealRequest
		if err := xrpc.ReadJSON(r, maxRequestBytes, &request); err != nil {
			return err
		}
		if _, err := ids.ParseDID(string(request.DID)); err != nil {
			return xrpc.InvalidRequest("did: %v", err)
		}
		directory.Conceal(r.Context(), request.DID)
		return nil
	}))
	return service{}
}
