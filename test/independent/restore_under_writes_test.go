package independent

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/cli/cluster"
)

// appendPosts creates posts with distinct keys, one at a time, and signs in again if the host ends the session.
func (r *Recorder) appendPosts(ctx context.Context, writer *account) {
	host := writer.getState().host
	for index := 0; sleep(ctx, 10*time.Millisecond); index++ {
		path := formatLargePath(index/(26*26), index%(26*26))
		entry, input := describeSingleWrite("createRecord", r.newOperation(path, object{"text": "post"}))
		if r.submitWrite(host, writer, entry, input); entry.Status/100 == 4 {
			r.signIn(writer, host)
		}
	}
}

// listPosts returns the CIDs by path that a host (methodHostRecords) or a view (methodRecords) has.
func (o *operator) listPosts(node cluster.Node, method string, query url.Values) map[string]string {
	records := map[string]string{}
	for {
		entry := o.callMethod(node, &Entry{Kind: kindSession, Method: method, Query: query.Encode()}, "", nil)
		if entry.Status != http.StatusOK {
			o.t.Fatalf("%s of %s gives %d %s %s", method, node.Name, entry.Status, entry.Error, entry.Body)
		}
		page := decodeObject(entry.Body)
		for _, record := range page.getList("records") {
			records[record.getText("path")+strings.TrimPrefix(record.getText("uri"), "at://"+query.Get("repo")+"/")] = record.getText("cid")
		}
		if query.Set("cursor", page.getText("cursor")); query.Get("cursor") == "" {
			return records
		}
	}
}

// checkSurvivingPosts allows the loss of a post only if the relay never published it, and no later post from before
// the restore has survived. Posts up to viewRev must survive too. It returns the number of acknowledged posts that are lost.
func (o *operator) checkSurvivingPosts(did string, stored map[string]string, killTime time.Time, viewRev string) (lostCount int) {
	unexplained := maps.Clone(stored)
	for _, entry := range o.entries {
		switch {
		case entry.DID != did:
		case entry.Kind == kindWrite:
			post := entry.Operations[0]
			isStored := stored[post.Path] == post.CID
			if isStored && !hasNoEffect(entry) {
				delete(unexplained, post.Path)
			}
			if entry.Status != http.StatusOK {
				continue
			}
			rev := decodeObject(entry.Body).getObject("commit").getText("rev")
			if !isStored && rev <= viewRev {
				o.t.Errorf("%s of %s at rev %s is lost, although the view had rev %s", post.Path, did, rev, viewRev)
			}
			isFromFormerDisk := syntax.TID(rev).Time().Before(killTime)
			if !isStored && isFromFormerDisk {
				lostCount++
			} else if !isStored || isFromFormerDisk && lostCount > 0 {
				o.t.Errorf("%s of %s: isStored=%t and isFromFormerDisk=%t after %d lost posts", post.Path, did, isStored, isFromFormerDisk, lostCount)
			}
		case entry.Method == "#commit" && entry.Body != nil:
			published, err := decodeCommit(entry.Method, entry.Body)
			o.requireNoError(err)
			for _, post := range published.operations {
				if stored[post.Path] != post.CID {
					o.t.Errorf("%s of %s is lost, although the relay published it at seq %d", post.Path, did, entry.Seq)
				}
			}
		}
	}
	if len(unexplained) > 0 {
		o.t.Errorf("%s has posts that were refused or never sent: %v", did, unexplained)
	}
	return lostCount
}

// The host loses its disk while it acknowledges writes that the relay does not have yet.
func TestRestoreDuringWritesKeepsWhatTheRelayPublishes(t *testing.T) {
	for _, relayFault := range []string{"none", FaultPause, FaultKill} {
		t.Run("relay fault "+relayFault, func(t *testing.T) {
			topology := cluster.DefaultTopology()
			topology.Hosts, topology.Relays, topology.Views = 1, 1, 1
			o := startOperatedNetwork(t, topology, Config{AccountCount: 3})
			o.requireNoError(o.createAccounts())
			manifest := o.config.Manifest
			host, relay, view := manifest.SelectRole(cluster.RoleHost)[0], manifest.SelectRole(cluster.RoleRelay)[0], manifest.SelectRole(cluster.RoleView)[0]

			var subscriber, writers sync.WaitGroup
			subscribing, stopSubscribing := context.WithCancel(t.Context())
			defer stopSubscribing()
			writing, stopWriting := context.WithCancel(t.Context())
			defer stopWriting()
			subscriber.Go(func() { o.subscribe(subscribing, relay) })
			for _, writer := range o.accounts {
				writers.Go(func() { o.appendPosts(writing, writer) })
			}
			restoreBackup := o.saveBackup(host)
			o.waitForCommits()
			o.waitForPublication(relay)

			resumeRelay := func(string) error { return nil }
			switch relayFault {
			case FaultPause:
				o.requireNoError(o.network.Pause(relay.Name))
				resumeRelay = o.network.Resume
			case FaultKill:
				o.requireNoError(o.network.Kill(relay.Name))
				resumeRelay = o.network.Start
			}
			o.waitForCommits()
			viewRevs := map[string]string{}
			if relayFault == FaultKill { // The view then has commits that the relay lacks.
				o.waitForCommits()
				for _, writer := range o.accounts {
					viewRevs[writer.did] = writer.getState().rev
					o.probeFreshness(view, &Entry{DID: writer.did, End: o.getTime()}, viewRevs[writer.did])
				}
			}
			o.requireNoError(o.network.Kill(host.Name))
			killTime := time.Now()
			restoreBackup()
			o.requireNoError(o.network.Start(host.Name))
			o.requireNoError(resumeRelay(relay.Name))
			o.waitForCommits()
			stopWriting()
			writers.Wait()
			o.waitForPublication(relay)
			stopSubscribing()
			subscriber.Wait()

			if !o.waitForViews(o.getDeadline()) {
				t.Fatal("the view did not reach the host's heads")
			}
			for _, writer := range o.accounts {
				stored := o.listPosts(host, methodHostRecords, url.Values{"repo": {writer.did}, "collection": {postCollection}})
				lostCount := o.checkSurvivingPosts(writer.did, stored, killTime, viewRevs[writer.did])
				t.Logf("%s has %d posts, and lost %d", writer.did, len(stored), lostCount)
				if shown := o.listPosts(view, methodRecords, url.Values{"did": {writer.did}}); !maps.Equal(shown, stored) {
					t.Errorf("the view's %d posts of %s differ from the host's %d", len(shown), writer.did, len(stored))
				}
			}
		})
	}
}

// waitForPublication waits until the relay's subscriber has each account's acknowledged revision.
func (o *operator) waitForPublication(relay cluster.Node) {
	for _, writer := range o.accounts {
		rev := writer.getState().rev
		o.waitForValue("the relay has published "+rev, "true", func() string {
			o.mutex.Lock()
			defer o.mutex.Unlock()
			return fmt.Sprint(o.streamRevs[[2]string{relay.Name, writer.did}] >= rev)
		})
	}
}
