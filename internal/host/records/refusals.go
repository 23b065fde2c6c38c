package records

import (
	"errors"
	"net/http"
	"time"

	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

const (
	// refusalInterval limits refusals to 2% of a processor. One costs about 100 µs, with the retry that it causes.
	refusalInterval = 50 * 100 * time.Microsecond
	// maxRefusalDelay answers within a client timeout of 30 s.
	maxRefusalDelay = 4 * commit.AdmissionTimeout
)

// refusalPacer delays the refusals of an overloaded host. Unlimited, they take processor time from commits, which
// causes more refusals. See journal/host-fairness.md.
type refusalPacer struct {
	permits  <-chan time.Time
	stopping <-chan struct{}
}

func newRefusalPacer(processorCount int, stopping <-chan struct{}) refusalPacer {
	return refusalPacer{permits: time.Tick(refusalInterval / time.Duration(processorCount)), stopping: stopping}
}

func (p refusalPacer) pace(handler backend.AccountHandler) backend.AccountHandler {
	return func(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
		err := handler(w, r, account)
		if errors.Is(err, commit.ErrOverloaded) {
			select {
			case <-p.permits:
			case <-time.After(maxRefusalDelay):
			case <-p.stopping:
			case <-r.Context().Done():
			}
		}
		return err
	}
}
