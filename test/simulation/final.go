package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"mumble.social/mumble/internal/testing/history"
)

// recordFinalState waits until the network has converged, and reads all of its state.
func (w *world) recordFinalState() bool {
	w.logf("checker", "the faults and the clients have ended")
	if !w.waitUntilReady(w.services...) {
		return false
	}
	var tasks taskGroup
	for _, a := range w.accounts {
		w.spawn(&tasks, func() { w.recordAccount(a) })
	}
	for _, a := range w.deletedAccounts {
		w.spawn(&tasks, func() { w.checkDeleted(a) })
	}
	w.join(&tasks)
	for _, s := range slices.Concat(w.hosts, w.relays) {
		w.spawn(&tasks, func() { _ = w.consumeEvents(s, 0, 200*time.Millisecond) })
	}
	for _, s := range w.relays {
		w.readBan(s)
	}
	for _, s := range w.views {
		w.readTakedowns(s)
	}
	w.join(&tasks)
	return len(w.result.Violations) == 0
}

func (w *world) checkDeleted(a *account) {
	w.readPassword(a)
	for _, s := range w.views {
		w.waitUntil(s.name+" has dropped the deleted "+a.name, func() error {
			_, err := w.readListing(s, a, false, "")
			return err
		})
	}
}

func (w *world) recordAccount(a *account) {
	w.waitUntil(a.name+" is not desynchronized", func() error { return w.activateIfDesynchronized(a) })
	var events []history.Event
	converge := func() (err error) {
		events, err = w.readConvergedState(a)
		return err
	}
	// The views must converge without a later commit that reveals what they lack (P5).
	if !w.waitUntil("the views have converged on "+a.name, converge) {
		return
	}
	if events[0].FinalExport.Active {
		_ = w.waitUntil(a.name+" can write", func() error {
			_, r := w.commit(a, w.newPost())
			if r.failure.Error == "AccountDeactivated" || r.failure.Error == "AccountTakedown" {
				return nil // A request of unknown outcome has taken effect.
			}
			return r.decode(nil)
		})
		for _, expected := range a.blobs {
			w.waitUntil("the blobs of "+a.name+" are served", func() error { return w.checkBlob(a, expected) })
		}
	}
	for _, password := range slices.Clone(a.passwords[a.host]) {
		_, _, _ = w.tryPassword(a, a.host, password)
	}
	for _, read := range w.listAccountReads() {
		read(a)
	}
	if w.waitUntil("the views have converged on the last write of "+a.name, converge) {
		w.events, a.finalExport = append(w.events, events...), events[0].FinalExport
		w.checkLateCommits(a)
	}
}

// readConvergedState returns the FinalExport first. It fails unless every view and subscriber agrees with the host.
func (w *world) readConvergedState(a *account) ([]history.Event, error) {
	var status struct {
		Active      bool
		Rev, Status string
	}
	if err := w.send(w.newQuery(a.host, "com.atproto.sync.getRepoStatus", "did", a.did)).decode(&status); err != nil {
		return nil, err
	}
	export := &history.FinalExport{Time: history.Now(), DID: a.did, Node: a.host.name, Active: status.Active}
	events := []history.Event{{FinalExport: export}}
	for _, s := range w.views {
		listing, err := w.readListing(s, a, status.Active, status.Rev)
		if err != nil {
			return nil, err
		}
		events = append(events, history.Event{FinalListing: listing})
	}
	if status.Active {
		r := w.send(w.newQuery(a.host, "com.atproto.sync.getRepo", "did", a.did))
		if err := cmp.Or(r.decode(nil), w.send(w.newQuery(a.host, "com.atproto.sync.getLatestCommit", "did", a.did)).decode(&export.Head)); err != nil {
			return nil, err
		}
		if export.CAR = r.content; export.Head.Rev != status.Rev {
			return nil, fmt.Errorf("the head changed from %s to %s", status.Rev, export.Head.Rev)
		}
	}
	identity := w.readDirectory(a)
	return append(events, history.Event{FinalIdentity: &history.FinalIdentity{DID: a.did, AuditLog: identity.content}}), identity.decode(nil)
}

func (w *world) readListing(s *service, a *account, isActive bool, rev string) (*history.FinalListing, error) {
	r := w.send(w.newQuery(s, "social.mumble.view.getRepoStatus", "did", a.did))
	var status struct {
		Active         bool
		Rev, SyncState string
	}
	if err := r.decode(&status); err != nil && r.failure.Error != "RepoNotFound" {
		return nil, err
	}
	if status.Active != isActive || isActive && (status.Rev != rev || status.SyncState != "synchronized") {
		return nil, fmt.Errorf("%s has %+v, expected active=%t and rev=%s", s.name, status, isActive, rev)
	}
	if last := w.subscribers[s].latest[a.did]; last.Visible != isActive || isActive && (last.Rev != rev || last.Type == history.MessageSnapshot && !last.Last) {
		return nil, fmt.Errorf("the subscriber of %s has %s with visible=%t and rev=%s, expected %t and %s", s.name, last.Type, last.Visible, last.Rev, isActive, rev)
	}
	listing := &history.FinalListing{Time: history.Now(), DID: a.did, Node: s.name, Status: r.content}
	if !isActive {
		return listing, nil
	}
	return listing, w.send(w.newQuery(s, "social.mumble.view.listRecords", "did", a.did, "limit", "1000")).decode(listing)
}
