// Package stalecommits checks from outside that no view shows a commit from an account's former key or host that was
// issued after the directory had acknowledged the change, and that a forked directory is detected. It simulates the
// accounts, their hosts and an unfiltered relay with indigo, and shares no protocol code with the product.
package stalecommits

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/bluesky-social/indigo/atproto/syntax"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/cli/cluster"
)

// staleCommitDelays precede the stale commits that follow each acknowledgement.
var staleCommitDelays = []time.Duration{0, 5 * time.Millisecond, 30 * time.Millisecond, 120 * time.Millisecond}

// Config describes a recording. The caller serves Stream and Hosts.
type Config struct {
	Manifest     cluster.Manifest
	Stream       *Stream
	Hosts        [2]*Host
	AccountCount int
	// ViewTimeout is how long an identity change waits for every view to show the account's head.
	ViewTimeout time.Duration
}

// Recorder changes identities, issues stale commits and records what the views show.
type Recorder struct {
	config Config
	clock  *syntax.TIDClock
	reads  sync.WaitGroup

	mutex   sync.Mutex
	history []Event
	shown   map[viewRevision]bool
}

type viewRevision struct{ view, did, rev string }

type account struct {
	identity
	signingKey atcrypto.PrivateKey
	hostIndex  int
	head       *commit
}

// NewRecorder returns a recorder that has sent nothing yet.
func NewRecorder(config Config) *Recorder {
	return &Recorder{config: config, clock: syntax.NewTIDClock(0), shown: map[viewRevision]bool{}}
}

// Run changes identities until injectFaults returns, and then waits for every view to show every head. It fails if ctx
// ends first. The history is valid even then.
func (r *Recorder) Run(ctx context.Context, injectFaults func()) ([]Event, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	changing, stopChanging := context.WithCancel(ctx)
	var accounts errgroup.Group
	var dids []string
	for index := range r.config.AccountCount {
		subject := &account{identity: identity{rotationKey: generateKey()}, signingKey: generateKey(), hostIndex: index % 2}
		genesis := subject.signOperation(subject.signingKey, r.config.Hosts[subject.hostIndex].URL)
		dids = append(dids, subject.did)
		accounts.Go(func() error { return r.runAccount(ctx, changing, subject, genesis) })
	}
	for _, view := range r.config.Manifest.SelectRole(cluster.RoleView) {
		r.reads.Go(func() { r.observeChanges(ctx, view, dids) })
	}
	injectFaults()
	stopChanging()
	err := accounts.Wait()
	cancel()
	r.reads.Wait()
	return r.GetHistory(), err
}

// GetHistory returns the events so far, in the order of their times.
func (r *Recorder) GetHistory() []Event {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.history[:len(r.history):len(r.history)]
}

func (r *Recorder) addEvent(event Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	event.Time = time.Now()
	r.history = append(r.history, event)
	if event.Kind == KindStreamed {
		r.shown[viewRevision{event.Node, event.DID, event.Rev}] = true
	}
}

func (r *Recorder) runAccount(ctx, changing context.Context, subject *account, genesis []byte) error {
	subject.head = r.issueCommit(KindValidCommit, subject)
	if err := r.submitOperation(ctx, genesis, Event{Kind: KindSignUp, DID: subject.did}); err != nil {
		return err
	}
	for round := subject.hostIndex; ; round++ {
		r.config.Stream.publishCommit(subject.head, nil)
		r.waitWithinViewTimeout(ctx, subject.head)
		r.extendRepository(KindValidCommit, subject)
		if changing.Err() != nil {
			return r.waitForViews(ctx, subject.head)
		}
		r.waitWithinViewTimeout(ctx, subject.head)
		if err := r.changeIdentity(ctx, subject, changeKinds[round%len(changeKinds)]); err != nil {
			return err
		}
	}
}

// changeIdentity ends the account's epoch. The stale commits extend its last head, so only the identity makes them invalid.
func (r *Recorder) changeIdentity(ctx context.Context, subject *account, kind string) error {
	former := *subject
	switch kind {
	case KindRotation:
		subject.signingKey = generateKey()
	case KindMigration:
		subject.signingKey, subject.hostIndex = generateKey(), 1-subject.hostIndex
		subject.head = r.issueCommit(KindValidCommit, subject)
	case KindSameKeyMigration:
		subject.hostIndex = 1 - subject.hostIndex
		r.config.Hosts[subject.hostIndex].heads.Store(subject.did, subject.head)
	}
	operation := subject.signOperation(subject.signingKey, r.config.Hosts[subject.hostIndex].URL)
	if err := r.submitOperation(ctx, operation, Event{Kind: kind, DID: subject.did, Rev: former.head.rev}); err != nil {
		return err
	}
	for _, delay := range staleCommitDelays {
		time.Sleep(delay)
		r.extendRepository(KindStaleCommit, &former)
		for _, view := range r.config.Manifest.SelectRole(cluster.RoleView) {
			r.reads.Go(func() { r.readRecords(ctx, view, former.did) })
		}
	}
	if kind == KindRotation {
		subject.head = r.issueCommit(KindValidCommit, subject)
	}
	return nil
}

// issueCommit signs a commit, which the account's host then serves.
func (r *Recorder) issueCommit(kind string, subject *account) *commit {
	next := signCommit(subject.did, r.clock.Next().String(), subject.signingKey)
	r.addEvent(Event{Kind: kind, DID: next.did, Rev: next.rev, RecordCIDs: []string{next.record.String()}})
	r.config.Hosts[subject.hostIndex].heads.Store(next.did, next)
	return next
}

func (r *Recorder) extendRepository(kind string, subject *account) {
	next := r.issueCommit(kind, subject)
	r.config.Stream.publishCommit(next, subject.head)
	subject.head = next
}

// submitOperation sends operation to random members until one acknowledges it.
func (r *Recorder) submitOperation(ctx context.Context, operation []byte, acknowledgement Event) error {
	members := r.config.Manifest.SelectRole(cluster.RoleDirectory)
	return retryUntilSuccess(ctx, func() error {
		member := members[rand.IntN(len(members))]
		event := acknowledgement
		event.Node = member.Name
		_, _, err := sendRequest(ctx, http.MethodPost, member.URL+"/"+event.DID, operation)
		if err != nil {
			event.Kind, event.Error = KindFailedRequest, err.Error()
		}
		r.addEvent(event)
		return err
	})
}

func (r *Recorder) waitWithinViewTimeout(ctx context.Context, head *commit) {
	ctx, cancel := context.WithTimeout(ctx, r.config.ViewTimeout)
	defer cancel()
	_ = r.waitForViews(ctx, head) // A view may lag during a fault. The report counts the changes at which it did not.
}

func (r *Recorder) waitForViews(ctx context.Context, head *commit) error {
	return retryUntilSuccess(ctx, func() error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, view := range r.config.Manifest.SelectRole(cluster.RoleView) {
			if !r.shown[viewRevision{view.Name, head.did, head.rev}] {
				return fmt.Errorf("%s has not shown revision %s of %s", view.Name, head.rev, head.did)
			}
		}
		return nil
	})
}
