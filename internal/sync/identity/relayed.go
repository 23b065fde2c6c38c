package identity

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
)

// maxForwardedChallenges bounds a relay's pending requests to the directory on behalf of others.
const maxForwardedChallenges = 256

// relayReader reads the directory through a relay, for a replica that cannot reach it. The directory signs the end of
// its log together with a random challenge, so the relay can neither replay nor alter an answer.
type relayReader struct {
	relays   []plc.Client
	getTree  func() signedTree
	selected atomic.Uint32 // Modulo the number of relays.
}

func (r *relayReader) export(ctx context.Context, request plc.ExportRequest) (plc.ExportPage, error) {
	relay, key := r.relays[r.selected.Load()%uint32(len(r.relays))], r.getTree().Checkpoint.Key
	var challenge tlog.Hash
	_, _ = rand.Read(challenge[:]) // It never fails.
	head, err := relay.FetchCheckpoint(ctx, challenge)
	if err != nil {
		return plc.ExportPage{}, err
	}
	request.Count = plc.MaxSlotExportCount // A copy's page ends where it has a checkpoint.
	page, err := relay.Export(ctx, request)
	if err != nil {
		return plc.ExportPage{}, err
	}
	if head.Key != key || page.Checkpoint.Key != key || page.Checkpoint.N == head.N && page.Checkpoint.Hash != head.Hash {
		return plc.ExportPage{}, fmt.Errorf("the checkpoints of %s are not of one log with the key %s", relay.BaseURL, key)
	}
	page.Linearizable, page.HeadSeq = true, head.N
	return page, nil
}

// serveChallenge passes a challenge to the directory, and returns its answer once the copy has reached it.
func (m *Replica) serveChallenge(w http.ResponseWriter, r *http.Request) error {
	challenge, err := plc.ParseChallenge(r)
	if err != nil {
		return err
	}
	if !m.database.getTree().Checkpoint.Defined() || !m.forwardedChallenges.TryAcquire(1) {
		return xrpc.Unavailable("the directory does not sign its log, or %d challenges are pending", maxForwardedChallenges)
	}
	defer m.forwardedChallenges.Release(1)
	ctx, cancel := context.WithTimeout(r.Context(), maxBarrierTimeout)
	defer cancel()
	head, err := m.upstream.client.FetchCheckpoint(ctx, challenge)
	if err == nil && head.N > m.Seq() {
		_, err = m.StartBarrier().waitForRead(ctx)
	}
	if err != nil {
		return xrpc.Unavailable("%v", err)
	}
	head.Write(w)
	return nil
}

// ForwardCopyRequests lets the subscribers of a node that replicas a relay's stream use that relay's copy of the log.
func ForwardCopyRequests(node *daemon.Node, relayURL string) {
	target, _ := url.Parse(relayURL) // It is normalized.
	node.Router.Handle(plc.CopyPathPrefix+"/", &httputil.ReverseProxy{
		Rewrite:   func(request *httputil.ProxyRequest) { request.SetURL(target) },
		Transport: node.Network.DirectHTTP().Transport,
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) {
			xrpc.WriteError(w, xrpc.Unavailable("the relay does not respond"))
		},
	})
}
