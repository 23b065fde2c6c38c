package state

import (
	"context"
	"crypto/rand"
	"math"
	mathrand "math/rand/v2"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/storage/replication"
)

// startTimeout is how long a request waits for this member to start serving.
const startTimeout = 5 * time.Second

// repairStartTimeout replaces it in ServeRepair. A request can pass all members of a group within one drain of its relay.
const repairStartTimeout = 100 * time.Millisecond

// Secrets are the keys of the whole host. The first leader generates them.
type Secrets struct {
	TokenKey []byte
	// RotationKey signs directory operations for the host's accounts.
	RotationKey       signing.PrivateKey
	PublicRotationKey signing.PublicKey
}

var secretsKey = MetadataKey("secrets")

// GetSecrets may be called once WaitUntilCurrent or StartTerm has succeeded.
func (s *Store) GetSecrets() *Secrets { return s.secrets.Load() }

// HasSecrets reports whether any term has started.
func (s *Store) HasSecrets() bool { return s.loadSecrets() == nil }

func (s *Store) loadSecrets() error {
	if s.secrets.Load() != nil {
		return nil
	}
	row, err := s.ReadRow(secretsKey)
	if err != nil {
		return err
	}
	if len(row) < signing.PrivateKeySize {
		return xrpc.Unavailable("the host is starting for the first time")
	}
	rotationKey, err := signing.ParsePrivateKey(row[:signing.PrivateKeySize])
	if err != nil {
		return err
	}
	s.secrets.Store(&Secrets{TokenKey: row[signing.PrivateKeySize:], RotationKey: rotationKey, PublicRotationKey: rotationKey.Public()})
	return nil
}

// StartTerm executes command as the start of a term. A new leader must call it before it emits an event.
func (s *Store) StartTerm(ctx context.Context, command *Command) error {
	// A restart needs no archive. The rotation key is first published after CheckArchive.
	command.TermID, command.Durability = 1+mathrand.Int64N(math.MaxInt64), Recoverable
	if !s.HasSecrets() {
		command.Require(secretsKey, nil)
		command.Set(secretsKey, append(signing.GenerateK256().Bytes(), rand.Text()+rand.Text()...))
	}
	if err := s.Execute(ctx, command); err != nil {
		return err
	}
	if err := s.loadSecrets(); err != nil {
		return err
	}
	return s.collectStagedStorage(ctx)
}

// mayBeOld is true on every member until the leader has caught up from the relays, and once a restore has replaced the group.
func (s *Store) mayBeOld() bool {
	return s.Group.Continuity() != replication.StateCurrent || s.IsSuperseded()
}

// AllowWrites admits or holds requests that ServeWrite wraps.
func (s *Store) AllowWrites(allowed bool) { s.writable.Store(allowed) }

// Ready returns nil if this member can serve requests, and otherwise the reason.
func (s *Store) Ready() error {
	if err := s.Group.Ready(); err != nil {
		return err
	}
	if s.mayBeOld() {
		return errStarting
	}
	return s.loadSecrets()
}

// WaitUntilCurrent returns once this member's state includes every write acknowledged before the call.
func (s *Store) WaitUntilCurrent(ctx context.Context) error {
	return s.waitUntilCurrent(ctx, startTimeout)
}

// waitUntilCurrent fails if the state may still be old after recoveryTimeout.
func (s *Store) waitUntilCurrent(ctx context.Context, recoveryTimeout time.Duration) error {
	for {
		if err := waitWhile(ctx, recoveryTimeout, s.mayBeOld); err != nil {
			return err
		}
		if err := s.Group.ReadBarrier(ctx); err != nil {
			return err
		}
		if !s.mayBeOld() { // The members that completed the barrier may have lost their disks.
			return s.loadSecrets()
		}
	}
}

// ServeRead runs handler on this member, once its state is current.
func (s *Store) ServeRead(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := s.WaitUntilCurrent(r.Context()); err != nil {
			return err
		}
		return handler(w, r)
	}
}

// ServeRepoRead is ServeRead for a handler that shows repositories or their status.
func (s *Store) ServeRepoRead(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return s.serveRepoRead(handler, startTimeout)
}

// ServeRepair is ServeRepoRead for the methods by which a relay repairs repositories. A recovery waits for the relay's open
// requests, so a member whose state may be old refuses them instead of holding them.
func (s *Store) ServeRepair(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return s.serveRepoRead(handler, repairStartTimeout)
}

func (s *Store) serveRepoRead(handler xrpc.HandlerFunc, recoveryTimeout time.Duration) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := s.waitUntilCurrent(r.Context(), recoveryTimeout); err != nil {
			return err
		}
		hasWaited, err := s.WaitForDepartures(r)
		if hasWaited {
			err = s.waitUntilCurrent(r.Context(), recoveryTimeout)
		}
		if err != nil {
			return err
		}
		return handler(w, r)
	}
}

// ServeWrite runs handler on the leader. The leader may have been deposed without knowing it, so
// handler must base its response on the result of a command, or call WaitUntilCurrent.
func (s *Store) ServeWrite(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return s.Group.ForwardToLeader(s.requireTerm(handler))
}

func (s *Store) requireTerm(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := waitWhile(r.Context(), startTimeout, func() bool { return !s.writable.Load() && s.Group.IsLeader() }); err != nil {
			return err
		}
		if !s.writable.Load() {
			return replication.ErrNotLeader
		}
		if r.Header["Dpop"] != nil { // Other requests are spared the allocations.
			r = r.WithContext(context.WithValue(r.Context(), leaderAttemptKey{}, true))
		}
		return handler(w, r)
	}
}

type leaderAttemptKey struct{}

// ServeProofWrite is ServeWrite for the request that records a DPoP proof. If its context is that of another handler of
// ServeWrite, it is not forwarded: it fails with replication.ErrNotLeader, so that the outer request is sent again.
func (s *Store) ServeProofWrite(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	serveOnLeader, serveLocally := s.ServeWrite(handler), s.requireTerm(handler)
	return func(w http.ResponseWriter, r *http.Request) error {
		if r.Context().Value(leaderAttemptKey{}) == nil {
			return serveOnLeader(w, r)
		}
		if !s.Group.IsLeader() {
			return replication.ErrNotLeader
		}
		return serveLocally(w, r)
	}
}

// ServeUpdate runs handler on the leader, once its state is current. It suits all but the most frequent writes.
func (s *Store) ServeUpdate(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return s.ServeWrite(s.ServeRead(handler))
}

// ServeRepeatableUpdate is ServeUpdate for a request that may take effect twice, and so need not fail with its leader.
func (s *Store) ServeRepeatableUpdate(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return s.Group.ForwardRepeatable(s.requireTerm(s.ServeRead(handler)))
}

// ServeAdminUpdate is ServeUpdate for a handler that requires the administration token.
func (s *Store) ServeAdminUpdate(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return s.Group.ServeAdminOnLeader(s.requireTerm(s.ServeRead(handler)))
}

var errStarting = xrpc.Unavailable("the host is starting, or is recovering commits from its relays")

// waitWhile polls isPending, which is true only briefly after a start or an election.
func waitWhile(ctx context.Context, timeout time.Duration, isPending func() bool) error {
	const pollInterval = 2 * time.Millisecond
	for waited := time.Duration(0); isPending(); waited += pollInterval {
		if waited >= timeout || ctx.Err() != nil {
			return errStarting
		}
		time.Sleep(pollInterval)
	}
	return nil
}
