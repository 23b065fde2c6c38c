package replication

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication/logarchive"
)

// A restore elsewhere raises the incarnation in the record, and then waits for one lease. So a member that has read the record
// within a lease has not been replaced. During an outage of the archive, it asks its own public URL instead: clients reach
// a successor only there. Each request has a new connection, and starts after the call that it answers.

// identityPath returns a serviceIdentity. Unlike the paths between members, it is reached through the public URL.
const identityPath = "/_service"

const (
	// minIdentityInterval bounds the connections that a member opens to its public URL.
	minIdentityInterval = 20 * time.Millisecond
	// A proxy can pass a request to a member that is paused, down or empty. So further requests follow an unanswered one.
	maxIdentityAttempts = 8
	identityHedgeDelay  = 100 * time.Millisecond
)

type serviceIdentity struct {
	ID          string `json:"id"`
	Incarnation uint64 `json:"incarnation"`
	GroupID     string `json:"groupId,omitempty"`
}

// replacementCheck is safe for concurrent use.
type replacementCheck struct {
	leaseEnd    atomic.Pointer[instant]
	requests    singleflight.Group
	requestedAt time.Time // Only the function of requests uses it.
}

func (g *Group) getServiceIdentity() serviceIdentity {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	service := g.archiver.service.Load()
	return serviceIdentity{ID: service.ID, Incarnation: service.Incarnation, GroupID: g.getCommittedState().membership.GroupID}
}

func (g *Group) serveServiceIdentity(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Cache-Control", "no-store")
	return xrpc.WriteJSON(w, g.getServiceIdentity())
}

// extendLease takes the start of a read of the record that has shown no later incarnation. The margin covers clocks' rates.
func (g *Group) extendLease(readAt instant) {
	g.archiver.replacement.leaseEnd.Store(readAt.add(g.archiver.log.GetLeaseDuration() * 9 / 10))
}

func (g *Group) holdsLease() bool {
	leaseEnd := g.archiver.replacement.leaseEnd.Load()
	return leaseEnd != nil && !readClocks().hasReached(leaseEnd)
}

// CheckNotReplaced returns nil if no restore had replaced this member's group at the call. It sends no request while the
// archive is reachable. It fails if neither the archive nor the public URL responds.
func (g *Group) CheckNotReplaced(ctx context.Context) error {
	if g.archiver.log == nil || g.holdsLease() || !g.archiver.service.Load().IsRegistered {
		return nil
	}
	check, calledAt := &g.archiver.replacement, time.Now()
	for {
		results := check.requests.DoChan("", func() (any, error) {
			_ = syncutil.Sleep(g.lifetime, minIdentityInterval-time.Since(check.requestedAt), nil) // The request then fails.
			check.requestedAt = time.Now()
			return check.requestedAt, g.checkPublicURL()
		})
		select {
		case result := <-results:
			if result.Err != nil && !g.holdsLease() {
				return xrpc.Unavailable("this member has not reached its archive lately, so only %s can show that no restore has replaced it: %v", g.node.PublicURL, result.Err)
			}
			if !result.Val.(time.Time).Before(calledAt) || g.holdsLease() {
				return nil
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// checkPublicURL stops this member if the URL leads to a successor.
func (g *Group) checkPublicURL() error {
	reported, err := g.fetchPublicIdentityHedged()
	switch own := g.getServiceIdentity(); {
	case err != nil:
		return err
	case reported.Incarnation <= own.Incarnation:
		return nil
	case reported.GroupID != "" && reported.GroupID == own.GroupID && g.CountMembers() > 1:
		return fmt.Errorf("its group has restored itself as incarnation %d", reported.Incarnation)
	default:
		return g.noteSuperseded(fmt.Errorf("%w: %s leads to incarnation %d of the service, and this disk has incarnation %d",
			logarchive.ErrSuperseded, g.node.PublicURL, reported.Incarnation, own.Incarnation))
	}
}

// fetchPublicIdentityHedged returns the first answer of a node with this service's state, or the last error.
func (g *Group) fetchPublicIdentityHedged() (serviceIdentity, error) {
	type answer struct {
		identity serviceIdentity
		err      error
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := activetime.WithTimeout(g.lifetime, archiveGracePolls*g.config.Archive.PollInterval)
	defer cancel()
	answers := make(chan answer, maxIdentityAttempts)
	for index := range maxIdentityAttempts {
		requests.Go(func() {
			_ = syncutil.Sleep(ctx, time.Duration(index)*identityHedgeDelay, nil) // The request then fails.
			identity, err := g.fetchPublicIdentity(ctx)
			if err == nil && identity.ID != g.archiver.service.Load().ID {
				err = errors.New("it leads to a node without this service's state")
			}
			answers <- answer{identity, err}
		})
	}
	last := <-answers
	for count := 1; last.err != nil && count < maxIdentityAttempts; count++ {
		last = <-answers
	}
	return last.identity, last.err
}

func (g *Group) fetchPublicIdentity(ctx context.Context) (reported serviceIdentity, _ error) {
	if ctx.Err() != nil {
		return reported, context.Cause(ctx)
	}
	g.node.Network.Trust(g.node.PublicURL)
	client, clientErr := g.node.Network.NewUnpooledHTTP(g.node.PublicURL)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, g.node.PublicURL+identityPath, http.NoBody)
	if err := errors.Join(clientErr, err); err != nil {
		return reported, err
	}
	response, err := client.Do(request)
	if err != nil {
		return reported, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return reported, xrpc.ReadError(response)
	}
	err = xrpc.DecodeResponse(response, &reported)
	return reported, err
}
