package identities

import (
	"context"
	"net/http"
	"time"

	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/storage/replication"
)

const (
	// operationUnits is the size of Service.operations. It exceeds any number of concurrent requests.
	operationUnits = 1 << 40
	// drainTimeout is less than the time for which a request waits for the next leader.
	drainTimeout = 2 * time.Second
)

// PauseOperations precedes a handover of leadership, which would leave the outcome of an operation unknown between its
// commands. It waits for those in progress, for at most drainTimeout, and leaves new ones to the next leader until resume.
func (s *Service) PauseOperations(ctx context.Context) (resume func()) {
	ctx, cancel := activetime.WithTimeout(ctx, drainTimeout)
	defer cancel()
	if s.operations.Acquire(ctx, operationUnits) != nil {
		return func() {}
	}
	return func() { s.operations.Release(operationUnits) }
}

func (s *Service) trackOperation(handler backend.AccountHandler) backend.AccountHandler {
	return func(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
		if !s.operations.TryAcquire(1) {
			return replication.ErrNotLeader
		}
		defer s.operations.Release(1)
		return handler(w, r, account)
	}
}
