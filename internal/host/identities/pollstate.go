package identities

import (
	"context"
	"net/http"
	"net/url"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// An account can leave while its host is stopped, paused or without a quorum. So a member serves repositories only if
// the leader has recently read the directory's updates, or has failed to and has asked the relays.

const (
	catchUpPath = "/_host/directory-catch-up"
	// backlogHeader marks a response of catchUpPath that covers only the requested account.
	backlogHeader = "Mumble-Directory-Backlog"
	// catchUpValidity exceeds the interval of polls, so that no read of a running leader waits.
	catchUpValidity = 2 * standardPollInterval
	// silenceTimeout is how long reads wait for one response of the directory, or of the server of a did:web.
	silenceTimeout = time.Second
	// pollStartTimeout is how long reads wait for a leader that does not poll, such as one with a full disk.
	pollStartTimeout = 3 * time.Second
)

// pollState is what one member knows about the leader's reads of the directory. The zero value is ready for concurrent use.
type pollState struct {
	mutex sync.Mutex
	// confirmedAt is when the leader last reported to this member that it has no backlog.
	confirmedAt time.Time
	// The remaining fields are used on the leader. polledAt is the end of the last poll, and awaitingSince
	// is the last progress of an unfinished one, or zero.
	polledAt, awaitingSince time.Time
	relaysReadAt            time.Time // The end of the last read of the relays in place of the directory.
	// hasBacklog is set while a standard directory has unread updates, and hasCheckedWebIdentities once CheckWebIdentities has
	// finished in this term. Until both are settled, checkedDIDs holds the accounts that reads have had reconciled.
	hasBacklog, hasCheckedWebIdentities bool
	checkedDIDs                         map[ids.DID]struct{}
}

func (c *pollState) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

// waitForPoll returns once a recent poll has finished, or the directory is silent.
func (c *pollState) waitForPoll(ctx context.Context) error {
	const checkInterval = 2 * time.Millisecond
	for start := time.Now(); ctx.Err() == nil; time.Sleep(checkInterval) {
		var mustWait bool
		c.update(func() {
			switch {
			case time.Since(c.polledAt) < catchUpValidity:
			case !c.awaitingSince.IsZero():
				mustWait = time.Since(c.awaitingSince) < silenceTimeout
			case time.Since(start) < pollStartTimeout:
				mustWait = true
			default:
				c.awaitingSince = start // Later reads do not wait again.
			}
		})
		if !mustWait {
			return nil
		}
	}
	return xrpc.Unavailable("the host is reading the directory's updates")
}

// serveCatchUp runs on the leader. It returns once the account in the repo parameter is fenced if it has left.
func (s *Service) serveCatchUp(w http.ResponseWriter, r *http.Request) error {
	c := &s.pollState
	if err := c.waitForPoll(r.Context()); err != nil {
		return err
	}
	if s.waitForRelayRead(r.Context()); r.Context().Err() != nil {
		return xrpc.Unavailable("the host is reading its relays' copies of the directory")
	}
	var did ids.DID
	if account, err := s.Store.FindRepo(r.URL.Query().Get("repo")); err == nil {
		did = account.DID
	}
	var mustCheck bool
	c.update(func() {
		if !c.hasBacklog && c.hasCheckedWebIdentities {
			c.checkedDIDs = nil
			return
		}
		w.Header().Set(backlogHeader, "true")
		_, isChecked := c.checkedDIDs[did]
		mustCheck = did != "" && !isChecked && (did.IsPLC() && c.hasBacklog || !did.IsPLC() && !c.hasCheckedWebIdentities)
	})
	if !mustCheck {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), silenceTimeout)
	defer cancel()
	_ = s.lockAndReconcile(ctx, did) // Reads continue without the directory, and the periodic tasks repeat the check.
	c.update(func() {
		if c.checkedDIDs == nil {
			c.checkedDIDs = make(map[ids.DID]struct{})
		}
		c.checkedDIDs[did] = struct{}{}
	})
	return nil
}

// newCatchUpWaiter adds the route of catchUpPath, and returns the function for state.Store.WaitForDepartures.
func (s *Service) newCatchUpWaiter() func(*http.Request) (bool, error) {
	c, askLeader := &s.pollState, s.Store.Group.ForwardToLeader(s.serveCatchUp)
	s.Router.HandleFunc("GET "+catchUpPath, askLeader)
	return func(r *http.Request) (hasWaited bool, _ error) {
		start := time.Now()
		if c.update(func() { hasWaited = start.Sub(c.confirmedAt) >= catchUpValidity }); !hasWaited {
			return false, nil
		}
		parameters := r.URL.Query()
		target := s.PublicURL + catchUpPath + "?repo=" + url.QueryEscape(parameters.Get("did")+parameters.Get("repo"))
		request, err := http.NewRequestWithContext(r.Context(), http.MethodGet, target, http.NoBody)
		if err != nil {
			return false, err
		}
		response := &statusRecorder{HeaderRecorder: xrpc.HeaderRecorder{}}
		// A leader of the previous release lacks the route, and answers 404.
		if err := askLeader(response, request); err != nil || response.status >= http.StatusInternalServerError {
			return false, xrpc.Unavailable("the host has not read the directory's updates yet")
		}
		if response.Header().Get(backlogHeader) == "" {
			c.update(func() { c.confirmedAt = start })
		}
		return true, nil
	}
}

type statusRecorder struct {
	xrpc.HeaderRecorder
	status int
}

func (r *statusRecorder) WriteHeader(status int) { r.status = status }
