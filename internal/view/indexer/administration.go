package indexer

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/reposync"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// requireActiveSession returns the session of the leader of an active partition.
func (x *Indexer) requireActiveSession() (*session, error) {
	if session := x.session.Load(); session != nil && session.engine.Load() != nil {
		return session, nil
	}
	return nil, x.newUnavailableError("is not ingesting on this member")
}

// UpdateTakedown implements remote.Administration on the leader.
func (x *Indexer) UpdateTakedown(ctx context.Context, takedown repostore.Takedown) error {
	session, err := x.requireActiveSession()
	if err != nil {
		return err
	}
	return session.updateTakedown(ctx, takedown)
}

func (s *session) updateTakedown(ctx context.Context, takedown repostore.Takedown) error {
	x := s.indexer
	head, err := x.machine.LoadHead(x.group.Store(), takedown.DID)
	if err != nil {
		return err
	}
	key := repostore.TakedownKeyPrefix + takedown.Cursor()
	if stored, err := s.policies.loadPolicy(key); err != nil {
		return err
	} else if !head.Exists() && stored == (policy{}) {
		if unconfirmed, err := repostore.LoadUnconfirmed(x.group.Store()); err != nil || !takedown.IsApplied && x.isUnfetched(unconfirmed, takedown.DID) {
			return err // The account is not taken down, and may still arrive.
		}
		return xrpc.NewError(http.StatusBadRequest, "RepoNotFound", "this view has no repository for %s", takedown.DID)
	}
	err = s.policies.updatePolicies(ctx, func(ctx context.Context) ([]string, error) {
		return []string{key}, s.executeControl(ctx, repostore.Control{Takedown: &takedown})
	})
	// A partition that imported the account during its takedown may have stored that as the host's status.
	if err != nil || takedown.IsApplied || takedown.Path != "" || head.Active() {
		return err
	}
	return x.RequestRepair(ctx, takedown.DID)
}

// ListTakedowns implements remote.Administration.
func (x *Indexer) ListTakedowns(ctx context.Context, page remote.TakedownPage) ([]repostore.Takedown, error) {
	snapshot, err := x.openFillSnapshot(ctx, viewstate.FeedPosition{})
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	return repostore.ListTakedowns(snapshot, page.Start, page.Limit)
}

// FindTakedowns returns the current state of subjects.
func (x *Indexer) FindTakedowns(ctx context.Context, subjects []repostore.Takedown) (found repostore.FoundTakedowns, err error) {
	if err := x.catchUpWithLeader(ctx); err != nil {
		return found, err
	}
	turns := scheduler.NewContextTurns(ctx)
	defer turns.Release()
	if err := turns.Take(ctx, scheduler.Live); err != nil {
		return found, err
	}
	snapshot, _, err := x.openSnapshot()
	if err != nil {
		return found, err
	}
	defer snapshot.Close()
	found, err = repostore.FindTakedowns(snapshot, subjects)
	found.Offset = snapshot.LastSeq
	return found, err
}

// UpdateHost implements remote.Administration on the leader.
func (x *Indexer) UpdateHost(ctx context.Context, update hostpolicy.Update) (hostpolicy.Policy, error) {
	session, err := x.requireActiveSession()
	if err != nil {
		return hostpolicy.Policy{}, err
	}
	return session.updateHost(ctx, update)
}

func (s *session) updateHost(ctx context.Context, update hostpolicy.Update) (result hostpolicy.Policy, err error) {
	if update == (hostpolicy.Update{Hostname: update.Hostname}) { // It only reads the policy, and so needs no archive.
		return s.engine.Load().UpdateHost(ctx, update)
	}
	err = s.policies.updatePolicies(ctx, func(ctx context.Context) (keys []string, err error) {
		if result, err = s.engine.Load().UpdateHost(ctx, update); err != nil {
			return nil, err
		}
		hostURL, _ := netclient.NormalizeURL(update.Hostname) // UpdateHost has checked it, and chosen its scheme.
		entries, err := s.policies.scanResumeState(reposync.HostPolicyPrefix)
		for _, entry := range entries {
			if netclient.Hostname(strings.TrimPrefix(entry.Key, reposync.HostPolicyPrefix)) == netclient.Hostname(hostURL) {
				keys = append(keys, entry.Key)
			}
		}
		return keys, err
	})
	return result, err
}

// endDeclarations clears Policy.Gone of each host that has returned, because the declaration would otherwise release
// an old disk during a later outage. The change has a version like an operator's, and maintainRecord archives it.
func (s *session) endDeclarations(ctx context.Context, engine *reposync.Engine) error {
	for syncutil.Sleep(ctx, unconfirmedPollInterval, nil) == nil {
		if len(engine.ListReturnedHosts()) == 0 {
			continue
		}
		err := s.policies.applyChange(context.WithoutCancel(ctx), func(ctx context.Context) (keys []string, err error) {
			for _, hostURL := range engine.ListReturnedHosts() { // No operator changes a policy during applyChange.
				policy := engine.GetHostPolicy(hostURL)
				policy.Gone = false
				if err := engine.ReplaceHostPolicy(ctx, hostURL, policy); err != nil {
					return nil, err
				}
				s.indexer.node.Logger.Info("the host has answered, and is no longer declared gone", "host", hostURL)
				keys = append(keys, reposync.HostPolicyPrefix+hostURL)
			}
			return keys, nil
		})
		if errors.Is(err, reposync.ErrStopped) { // Engine.Run returns the cause.
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// subjectVersions holds the version of the last update of each subject in this member's session. Subjects
// that share an element only cause each other a retry.
type subjectVersions [256]struct {
	mutex     sync.Mutex // Held during an update.
	sessionID uint64
	version   string
}

// serveConditionally returns the handler of an update that has the headers of remote.VersionConflict.
func serveConditionally[Input any](s *server, getSubject func(Input) string, update func(context.Context, *session, Input) (any, error)) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		expectedVersion, version := r.Header.Get(remote.ExpectedVersionHeader), r.Header.Get(remote.VersionHeader)
		if version == "" {
			return xrpc.InvalidRequest("the header %s is required", remote.VersionHeader)
		}
		return serveProcedure(func(ctx context.Context, input Input) (any, error) {
			subject := &s.versions[xxhash.Sum64String(getSubject(input))%uint64(len(s.versions))]
			subject.mutex.Lock()
			defer subject.mutex.Unlock()
			session, err := s.requireActiveSession()
			if err != nil {
				return nil, err
			}
			if subject.sessionID != session.id {
				subject.sessionID, subject.version = session.id, rand.Text()
			}
			if subject.version != expectedVersion && subject.version != version {
				return remote.VersionConflict{CurrentVersion: subject.version}, nil
			}
			subject.version = version
			return update(ctx, session, input)
		})(w, r)
	}
}

func (s *server) newTakedownHandler() xrpc.HandlerFunc {
	return serveConditionally(s, repostore.Takedown.Cursor, func(ctx context.Context, session *session, takedown repostore.Takedown) (any, error) {
		return struct{}{}, session.updateTakedown(ctx, takedown)
	})
}

// newHostUpdateHandler treats all hosts as one subject, because a hostname has several spellings.
func (s *server) newHostUpdateHandler() xrpc.HandlerFunc {
	return serveConditionally(s, func(hostpolicy.Update) string { return "" }, func(ctx context.Context, session *session, update hostpolicy.Update) (any, error) {
		return session.updateHost(ctx, update)
	})
}
