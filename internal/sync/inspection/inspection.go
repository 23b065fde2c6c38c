// Package inspection holds the endpoints by which relays and views explain one repository and accept a request to repair it.
package inspection

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/sync/reposync"
)

// Methods that relays and views serve.
const (
	MethodTraceRepo     = "social.mumble.sync.traceRepo"
	MethodRequestRepair = "social.mumble.sync.requestRepair"
)

const (
	maxInputBytes        = 4 << 10
	repairRequestTimeout = 3 * time.Second
)

// RepoState is the output of traceRepo.
type RepoState struct {
	Found     bool    `json:"found"`
	Rev       ids.TID `json:"rev,omitzero"`
	Active    bool    `json:"active"`
	Status    string  `json:"status,omitempty"`
	SyncState string  `json:"syncState,omitempty"`
	// IdentityAgeMs is the time since the start of the last completed identity barrier.
	IdentityAgeMs int64 `json:"identityAgeMs"`
	// SelectedCollections is set by a view that tracks only the accounts with records of those.
	SelectedCollections []string `json:"selectedCollections,omitempty"`
	// Ingestion is a reposync.RepoStatus.
	Ingestion json.RawMessage `json:"ingestion,omitempty"`
}

// Subject is a relay or a view.
type Subject interface {
	TraceRepo(ctx context.Context, did ids.DID) (RepoState, error)
	RequestRepair(ctx context.Context, did ids.DID) error
}

// RepairRequest is the input of requestRepair.
type RepairRequest struct {
	DID ids.DID `json:"did"`
}

// RegisterEndpoints serves traceRepo to everyone, and requestRepair to the operator.
func RegisterEndpoints(node *daemon.Node, subject Subject) {
	node.Router.Query(MethodTraceRepo, func(w http.ResponseWriter, r *http.Request) error { return ServeTrace(subject, w, r) })
	node.Router.Procedure(MethodRequestRepair, node.RequireAdmin(func(w http.ResponseWriter, r *http.Request) error { return ServeRepairRequest(subject, w, r) }))
}

// ServeTrace answers traceRepo.
func ServeTrace(subject Subject, w http.ResponseWriter, r *http.Request) error {
	did, err := ids.ParseDID(r.URL.Query().Get("did"))
	if err != nil {
		return xrpc.InvalidRequest("did: %v", err)
	}
	state, err := subject.TraceRepo(r.Context(), did)
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, state)
}

// ServeRepairRequest answers requestRepair. The caller has checked the administration token.
func ServeRepairRequest(subject Subject, w http.ResponseWriter, r *http.Request) error {
	var input RepairRequest
	if err := xrpc.ReadJSON(r, maxInputBytes, &input); err != nil {
		return err
	}
	if _, err := ids.ParseDID(string(input.DID)); err != nil {
		return xrpc.InvalidRequest("did: %v", err)
	}
	ctx, cancel := context.WithTimeout(r.Context(), repairRequestTimeout)
	defer cancel()
	switch err := subject.RequestRepair(ctx, input.DID); {
	case errors.Is(err, reposync.ErrUnknownDID):
		return xrpc.NewError(http.StatusBadRequest, "RepoNotFound", "%v", err)
	case errors.Is(err, context.DeadlineExceeded):
		return xrpc.Unavailable("a repair needs the directory, which did not answer within %v", repairRequestTimeout)
	case err != nil:
		return err
	}
	return xrpc.WriteJSON(w, struct{}{})
}
