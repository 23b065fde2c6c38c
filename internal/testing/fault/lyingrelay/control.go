package lyingrelay

import (
	"context"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/syncutil"
)

// The procedures by which a load generator starts a lie and confirms it. They need the administration token, and
// affect only what this relay publishes.
const (
	MethodGetStatus = "social.mumble.bench.getStatus" // Returns a Status.
	MethodReplay    = "social.mumble.bench.replay"    // Takes a ReplayRequest, and returns a ReplayResult.
	MethodTellLies  = "social.mumble.bench.tellLies"  // Takes a LiesRequest, and returns a list of Lie.
	MethodForward   = "social.mumble.bench.forward"   // Takes a ForwardRequest.
)

const maxRequestBytes = 4096

// Status is what a relay has withheld and forwarded since it started.
type Status struct {
	Subscribers int                       `json:"subscribers"`
	Damaged     []ids.DID                 `json:"damaged"`
	Forwarded   map[ids.DID]ForwardCounts `json:"forwarded"`
}

// ForwardCounts describes one ForwardRequest.
type ForwardCounts struct {
	Events            int64 `json:"events"`
	DroppedIdentities int64 `json:"droppedIdentities"`
}

// ReplayRequest asks for the events of the last Age.
type ReplayRequest struct {
	Age time.Duration `json:"age"`
}

// ReplayResult describes a finished replay. Age is that of its oldest event.
type ReplayResult struct {
	Events int           `json:"events"`
	Bytes  int           `json:"bytes"`
	Age    time.Duration `json:"age"`
}

// LiesRequest lets a Liar rewrite the stream for Duration, and until it has told every lie. The response follows then.
type LiesRequest struct {
	Names    []string      `json:"names"`
	Fraction float64       `json:"fraction"`
	Duration time.Duration `json:"duration"`
}

// ForwardRequest makes the relay publish what a host issues about an account, and drop the account's #identity events.
// The response follows once it reads that host.
type ForwardRequest struct {
	DID     ids.DID `json:"did"`
	HostURL string  `json:"hostUrl"`
}

func registerControl[Input, Output any](r *Relay, nsid string, handle func(context.Context, Input) (Output, error)) {
	r.node.Router.Procedure(nsid, r.node.RequireAdmin(func(w http.ResponseWriter, request *http.Request) error {
		var input Input
		if err := xrpc.ReadJSON(request, maxRequestBytes, &input); err != nil {
			return err
		}
		output, err := handle(request.Context(), input)
		if err != nil {
			return err
		}
		return xrpc.WriteJSON(w, output)
	}))
}

func (r *Relay) registerControls() {
	registerControl(r, MethodGetStatus, func(context.Context, struct{}) (Status, error) {
		status := r.withheld.getStatus()
		status.Subscribers = len(r.server.ListSubscribers())
		return status, nil
	})
	registerControl(r, MethodReplay, func(ctx context.Context, request ReplayRequest) (ReplayResult, error) {
		return r.replay(ctx, request.Age)
	})
	registerControl(r, MethodTellLies, r.tellLies)
	registerControl(r, MethodForward, func(ctx context.Context, request ForwardRequest) (struct{}, error) {
		return struct{}{}, r.startForwarding(ctx, request)
	})
}

func (r *Relay) tellLies(ctx context.Context, request LiesRequest) (lies []Lie, err error) {
	if len(request.Names) == 0 {
		return nil, xrpc.InvalidRequest("names is empty")
	}
	r.liesMutex.Lock()
	defer r.liesMutex.Unlock()
	allTold := make(chan struct{})
	r.setLiar(&Liar{Names: request.Names, Fraction: request.Fraction, OnLie: func(lie Lie) {
		if lies = append(lies, lie); len(lies) == len(request.Names) { // A Liar uses the names in turn.
			close(allTold)
		}
	}})
	_ = syncutil.Sleep(ctx, request.Duration, nil)
	select {
	case <-allTold:
	case <-ctx.Done():
	}
	r.setLiar(nil)
	return lies, nil
}

func (r *Relay) startForwarding(ctx context.Context, request ForwardRequest) (err error) {
	if request.HostURL, err = netclient.NormalizeURL(request.HostURL); err != nil {
		return xrpc.InvalidRequest("hostUrl: %v", err)
	}
	started, err := r.withheld.addForwarding(request)
	if err != nil {
		return err
	}
	select {
	case r.forwardings <- started:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case <-started.connected:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
