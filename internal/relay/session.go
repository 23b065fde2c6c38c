package relay

import (
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/hostmembers"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync"
)

const (
	readinessPollInterval   = 10 * time.Millisecond
	finalResumeStateTimeout = 2 * time.Second
)

// session crawls the hosts for one leadership of this member. Its handlers are safe for concurrent use.
type session struct {
	*Relay
	sink      *sink
	engine    *reposync.Engine
	hosts     *hostTable
	record    *recordKeeper
	discovery *hostmembers.RelayDiscovery
	createdAt time.Time // Of the state; zero if an earlier release created it.
	// isSuccessor says that the session continues the current state of a group, and so its sequence numbers.
	isSuccessor bool
	wasCaughtUp bool // An earlier leader of that group has caught up with the hosts.
	// hasReportedHeads means that the disk was current at the start, and has the heads of a relay that had caught up.
	hasReportedHeads bool
	isStarted        atomic.Bool // The session has selected its sequence numbers.

	incarnationMutex sync.Mutex // Held from the comparison with a stored incarnation until its replacement.
	unknownAccounts  reposync.UnknownAccounts
}

// lead is the group's Lead function.
func (r *Relay) lead(ctx context.Context) error {
	s, err := r.openSession(ctx)
	if err != nil {
		return err
	}
	r.session.Store(s)
	defer r.session.Store(nil)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		if err := s.start(ctx); err != nil {
			return err
		}
		tasks.Go(func() error { return s.record.run(ctx) })
		tasks.Go(func() error { return s.confirmWhenCaughtUp(ctx) })
		tasks.Go(func() error { return s.runStatusReplays(ctx) })
		return s.runEngine(ctx)
	})
	tasks.Go(func() error {
		return s.discovery.Run(ctx, r.config.HostURLs, func(hostURL string) bool {
			source, _ := s.engine.GetSource(hostURL)
			return !source.Banned // A stored listing does not suffice, because provisional members are not stored.
		})
	})
	tasks.Go(func() error { return s.expireSeals(ctx) })
	return tasks.Wait()
}

func (r *Relay) openSession(ctx context.Context) (*session, error) {
	publisher, err := r.group.NewPublisher(ctx)
	if err != nil {
		return nil, err
	}
	s := &session{Relay: r, sink: &sink{storage: r.storage, publisher: publisher}, discovery: hostmembers.NewRelayDiscovery(r.node, r.identities, r.config.DirectoryURL)}
	isCurrent := r.storage.isCurrent()
	s.isSuccessor = isCurrent && r.group.CountMembers() > 1
	s.hasReportedHeads = isCurrent && r.storage.hasCaughtUp()
	s.wasCaughtUp = s.isSuccessor && s.hasReportedHeads
	if err := s.loadCreationTime(); err != nil {
		return nil, err
	}
	s.engine, err = reposync.NewEngine(r.node, reposync.Config{
		Role: repostate.RoleRelay, Replica: r.identities, Metrics: r.engineMetrics, Slots: ids.AllSlots, CacheBytes: r.config.CacheBytes / 8 * 3,
		IsSinkCurrent: isCurrent, Forward: r.stream.Forward, IsForwarding: r.stream.IsForwarding, CheckGrowth: r.group.CheckGrowth,
	}, s.sink)
	if err != nil {
		return nil, err
	}
	if s.hosts, err = loadHostTable(r.node, s.sink, s.engine, r.config); err != nil {
		return nil, err
	}
	s.record, err = openRecordKeeper(r.node, s.sink, s.hosts, r.identities, isCurrent)
	return s, err
}

// loadCreationTime stores the present time in an empty state.
func (s *session) loadCreationTime() error {
	if s.storage.isEmpty() {
		s.createdAt = s.node.Now()
		return s.sink.writeRow(createdAtKey, binary.AppendVarint(nil, s.createdAt.Unix()))
	}
	seconds, err := s.storage.loadInteger(createdAtKey)
	if seconds != 0 {
		s.createdAt = time.Unix(seconds, 0)
	}
	return err
}

// start returns once the session may publish. A successor continues the sequence numbers, and waits for nothing.
func (s *session) start(ctx context.Context) error {
	if s.isSuccessor {
		s.record.skipStart()
	} else {
		if err := s.sink.markReusedSeqs(); err != nil {
			return err
		}
		clockSeq, err := s.selectClockSeq(ctx)
		if err != nil {
			return err
		}
		nextSeq, err := s.record.start(ctx, clockSeq)
		if err != nil {
			return err
		}
		if err := s.sink.startAt(ctx, nextSeq); err != nil {
			return err
		}
	}
	s.engine.SetPredecessor(s.sink.published.describePredecessor(s.identities))
	s.isStarted.Store(true)
	return nil
}

// runEngine also stores what the engine has received last, if this member still leads when it stops.
func (s *session) runEngine(ctx context.Context) error {
	if err := s.engine.Run(ctx); err != nil || !s.group.IsLeader() {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalResumeStateTimeout)
	defer cancel()
	return s.sink.storeResumeState(ctx, s.engine.BuildFinalResumeState())
}

// confirmWhenCaughtUp ends the suspicion that the disks are old, once the engine has compared them with the hosts.
func (s *session) confirmWhenCaughtUp(ctx context.Context) error {
	for s.group.Continuity() != replication.StateCurrent {
		if s.engine.Ready() == nil {
			return s.group.ConfirmCurrent(ctx)
		}
		if err := syncutil.Sleep(ctx, readinessPollInterval, nil); err != nil {
			return err
		}
	}
	return nil
}

// checkCaughtUp fails while the stored heads may be older than some that the relay has reported.
func (s *session) checkCaughtUp() error {
	if s.wasCaughtUp || s.hasReportedHeads && s.group.CheckGrowth() != nil { // On a full disk the engine cannot catch up.
		return nil
	}
	if err := s.engine.Ready(); err != nil || s.group.Continuity() == replication.StateCurrent {
		return err
	}
	return errors.New("storing that the disk has caught up")
}

// sessionHandler is a method of session that answers a request.
type sessionHandler func(s *session, w http.ResponseWriter, request *http.Request) error

// bindToSession returns a handler for replication.Group.ForwardToLeader. Its read barrier keeps a deposed leader from answering.
func (r *Relay) bindToSession(handler sessionHandler) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) error {
		if err := r.group.ReadBarrier(request.Context()); err != nil {
			return err
		}
		s := r.session.Load()
		if s == nil || !s.sink.publisher.IsLeading() {
			return replication.ErrNotLeader
		}
		return handler(s, w, request)
	}
}
