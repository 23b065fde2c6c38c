package simulation

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/host/recovery"
	"mumble.social/mumble/internal/testing/history"
)

// archiveDelayLimit is the time within which a commit is in the archive (A3).
const archiveDelayLimit = history.Time(time.Second / time.Microsecond)

// maxDeliveryTime exceeds the time that an event of a process which has ended can still be in transit to a subscriber.
const maxDeliveryTime = history.Time(100 * time.Millisecond / time.Microsecond)

// lossRecord decides which acknowledged commits a host may have lost. The stated limit is that a host which loses its
// disks loses the commits that it has not had a second to archive, unless a relay has received them. If it cannot tell
// its old disks from a reboot, it may lose those too, but must list them (A3a).
type lossRecord struct {
	commits []acknowledgedCommit
	// diskLosses last from the loss of a service's current disks until it is ready again.
	diskLosses []*period
	// outages are the periods in which a service may be unable to write to the archive.
	outages                 []*period
	relayPartitions         []*period        // In which a member of a host is separated from a relay.
	sightings               []sighting       // At relays.
	publications            []sighting       // At hosts, once for each sequence number.
	emptyCommits            []*history.Write // As a host or a relay has published them.
	unacknowledgedTakedowns []takedown
	receipts                []receipt
	// listedRevs has, by DID, the lost revisions that the host lists at the end. It lacks accounts that have moved or are inactive.
	listedRevs map[string][]hostapi.RevRange
}

type acknowledgedCommit struct {
	*history.Write
	host *service
}

type takedown struct {
	*history.StatusChange
	host *service
}

type period struct {
	service    *service
	start, end history.Time // end is 0 while the period lasts.
	// These are only for a loss of disks. hasUnmarkedDisk means an old one whose witness does not show that.
	hasOldDisk, hasUnmarkedDisk bool
}

func (p *period) overlaps(start, end history.Time) bool {
	return p.start < end && (p.end == 0 || p.end > start)
}

// sighting says that a service has published a revision.
type sighting struct {
	source   *service
	did, rev string
	at       history.Time
}

// receipt says that a relay's process has read a revision from a host.
type receipt struct {
	relay    *process
	did, rev string
	at       history.Time
}

func startPeriod(periods *[]*period, s *service) (end func()) {
	started := &period{service: s, start: history.Now()}
	*periods = append(*periods, started)
	return func() { started.end = history.Now() }
}

func (w *world) addSighting(relay *service, did, rev string) {
	w.sightings = append(w.sightings, sighting{relay, did, rev, history.Now()})
}

func hasOverlap(periods []*period, s *service, start, end history.Time) bool {
	return slices.ContainsFunc(periods, func(p *period) bool { return p.service == s && p.overlaps(start, end) })
}

// hasHadTimeToArchive reports whether host had archiveDelayLimit without an outage between start and end.
func (r *lossRecord) hasHadTimeToArchive(host *service, start, end history.Time) bool {
	isUndisturbed := func(from history.Time) bool {
		return from >= start && from+archiveDelayLimit <= end && !hasOverlap(r.outages, host, from, from+archiveDelayLimit)
	}
	return isUndisturbed(start) || slices.ContainsFunc(r.outages, func(outage *period) bool { return isUndisturbed(outage.end) })
}

// isExposed reports whether loss may have taken the host's and the archive's only copies of commit.
func (r *lossRecord) isExposed(commit acknowledgedCommit, loss *period) bool {
	return !commit.host.archivesInSync && loss.service == commit.host && commit.Sent <= loss.start && !r.hasHadTimeToArchive(commit.host, commit.Received, loss.start)
}

// isAtRelay reports whether a relay has received commit before loss ended, and has kept it until end.
func (r *lossRecord) isAtRelay(commit acknowledgedCommit, loss *period, end history.Time) bool {
	return slices.ContainsFunc(r.sightings, func(s sighting) bool {
		return s.did == commit.DID && s.rev == commit.Receipt.Rev && s.at < loss.end && !hasOverlap(r.diskLosses, s.source, s.at, end)
	}) || slices.ContainsFunc(r.receipts, func(received receipt) bool {
		return received.did == commit.DID && received.rev == commit.Receipt.Rev && received.at < loss.start &&
			(received.relay.diedAt == 0 || received.relay.diedAt > end)
	})
}

// mayPassForReboot reports whether the host may have had neither a witness nor a relay that shows its disks to be old.
func (w *world) mayPassForReboot(loss *period) bool {
	return loss.hasUnmarkedDisk && (hasOverlap(w.relayPartitions, loss.service, loss.start, loss.end) || slices.ContainsFunc(w.relays, func(relay *service) bool {
		return hasOverlap(w.outages, relay, loss.start, loss.end)
	}))
}

func (w *world) mayBeLost(commit acknowledgedCommit) bool {
	listed, hasList := w.listedRevs[commit.DID]
	return slices.ContainsFunc(w.diskLosses, func(loss *period) bool {
		if !w.isExposed(commit, loss) {
			return false
		}
		return !w.isAtRelay(commit, loss, loss.end) ||
			w.mayPassForReboot(loss) && (!hasList || containsRev(listed, commit.Receipt.Rev) || !w.isAtRelay(commit, loss, history.Now()))
	})
}

func containsRev(ranges []hostapi.RevRange, rev string) bool {
	return slices.ContainsFunc(ranges, func(revs hostapi.RevRange) bool { return revs.First.String() <= rev && rev <= revs.Last.String() })
}

func (w *world) readListedRevs(host *service, did string) ([]hostapi.RevRange, error) {
	var report recovery.Report
	err := w.send(w.newQuery(host, recovery.MethodGetRecovery).withToken(adminToken)).decode(&report)
	for _, lost := range report.LostCommits {
		if string(lost.DID) == did {
			return lost.Revs, err
		}
	}
	return nil, err
}

// checkLateCommits requires that each commit which a relay has kept is replayed, or else is listed and gets NotYet (A3a).
func (w *world) checkLateCommits(a *account) {
	if a.moveCount > 0 || !a.finalExport.Active {
		return
	}
	for _, commit := range w.commits {
		if commit.DID != a.did || !slices.Contains(a.paths, commit.Operations[0].Path) {
			continue
		}
		isLate := func(loss *period) bool { return w.isExposed(commit, loss) && w.mayPassForReboot(loss) }
		isLost := func(loss *period) bool { return w.isExposed(commit, loss) && !w.isAtRelay(commit, loss, history.Now()) }
		if slices.ContainsFunc(w.diskLosses, isLate) && !slices.ContainsFunc(w.diskLosses, isLost) {
			w.waitUntil(fmt.Sprintf("revision %s of %s is replayed or listed", commit.Receipt.Rev, a.name), func() error { return w.checkLateCommit(commit) })
		}
	}
	w.waitUntil(a.host.name+" lists the lost revisions of "+a.name, func() error {
		listed, err := w.readListedRevs(a.host, a.did)
		if w.listedRevs == nil {
			w.listedRevs = make(map[string][]hostapi.RevRange)
		}
		w.listedRevs[a.did] = listed
		return err
	})
}

func (w *world) checkLateCommit(commit acknowledgedCommit) error {
	collection, key, _ := strings.Cut(commit.Operations[0].Path, "/")
	r := w.send(w.newQuery(commit.host, "com.atproto.repo.getRecord", "repo", commit.DID, "collection", collection, "rkey", key))
	if r.failure.Error != "RecordNotFound" {
		return r.decode(nil)
	}
	if listed, err := w.readListedRevs(commit.host, commit.DID); !containsRev(listed, commit.Receipt.Rev) {
		return cmp.Or(err, fmt.Errorf("%s lacks that revision, and lists only %v", commit.host.name, listed))
	}
	for _, s := range w.views {
		read := w.newQuery(s, "app.bsky.feed.getAuthorFeed", "actor", commit.DID)
		read.headers = map[string]string{"Mumble-Min-Rev": commit.DID + "=" + commit.Receipt.Rev}
		if r := w.send(read); r.failure.Error != "NotYet" {
			return fmt.Errorf("%s answers that minimum revision with %s, expected NotYet", s.name, r)
		}
	}
	w.count("commits that are listed as lost")
	return nil
}

func (w *world) saveEmptyCommit(frame []byte, event firehose.Summary) {
	isSaved := func(write *history.Write) bool {
		return write.Receipt != nil && write.Receipt.CID == event.Commit.String()
	}
	if event.Type != firehose.TypeCommit || event.OpCount > 0 || slices.ContainsFunc(w.emptyCommits, isSaved) {
		return
	}
	decoded, _ := firehose.Decode(frame) // The checker verifies the block.
	_, blocks, _ := car.Parse(nil, decoded.(*firehose.Commit).Blocks)
	byCID := mst.BlockMap{}
	byCID.Apply(mst.Changes{Added: blocks})
	w.emptyCommits = append(w.emptyCommits, &history.Write{
		Interval: history.Interval{Received: history.Now()}, DID: string(event.DID), Outcome: history.Acknowledged,
		Receipt: &history.Receipt{CID: event.Commit.String(), Rev: event.Rev.String(), Block: byCID[event.Commit]},
	})
}

// recordRepeatedSignatures tells the checker of the empty commits with which a restored host signs a head again. It accepts
// unrecorded commits anyway from an account that has moved.
func (w *world) recordRepeatedSignatures() {
	for _, a := range w.accounts {
		for _, write := range w.emptyCommits {
			followsExport := write.Received > a.finalExport.Time && write.Receipt.Rev > a.finalExport.Head.Rev
			if write.DID == a.did && a.moveCount == 0 && !followsExport && hasOverlap(w.diskLosses, a.host, 0, write.Received) {
				w.record(history.Event{Write: write})
				w.commits = append(w.commits, acknowledgedCommit{write, a.host})
			}
		}
	}
}

// activateIfDesynchronized does what the owner must after a restore has listed commits that it cannot recover (A7).
func (w *world) activateIfDesynchronized(a *account) error {
	var output struct{ Status string }
	if err := w.send(w.newQuery(a.host, "com.atproto.sync.getRepoStatus", "did", a.did)).decode(&output); err != nil || output.Status != "desynchronized" {
		return err
	}
	index := slices.IndexFunc(w.diskLosses, func(loss *period) bool {
		return loss.service == a.host && slices.ContainsFunc(w.events, func(event history.Event) bool {
			write := event.Write
			return write != nil && write.DID == a.did && write.Outcome != history.Failed && write.Sent <= loss.start &&
				!w.hasHadTimeToArchive(a.host, write.Received, loss.start)
		})
	})
	if index < 0 {
		w.reportViolation("A7", "%s reports %s as desynchronized, although it has had time to archive every commit", a.host.name, a.name)
		return nil
	}
	w.count("desynchronized accounts")
	interval := history.Interval{Sent: w.diskLosses[index].start, Received: history.Now()}
	w.record(history.Event{StatusChange: &history.StatusChange{Interval: interval, DID: a.did, Status: output.Status, Outcome: history.Acknowledged}})
	r := w.sendAs(a, w.newProcedure(a.host, "com.atproto.server.activateAccount", nil))
	w.addResponse(a.getKey("deactivated"), flagUnset, r)
	w.record(history.Event{StatusChange: &history.StatusChange{Interval: r.Interval, DID: a.did, Status: "active", Outcome: r.getOutcome()}})
	return r.decode(nil)
}

// applyViewLossLimit attributes to another node the reads from which a view may go back on an old disk.
func (w *world) applyViewLossLimit(s *service) {
	for index, loss := range w.diskLosses {
		for _, event := range w.events {
			read := event.ViewRead
			if loss.service == s.getStorage() && loss.hasOldDisk && read != nil && read.Node == s.name && read.Sent < loss.start &&
				!w.hasHadTimeToArchive(loss.service, read.Received, loss.start) {
				read.Node = fmt.Sprint(s.name, " before loss ", index)
			}
		}
	}
}

// applyTakedownLimit lets a loss of disks undo a takedown that was applied at once, but neither archived nor acknowledged (A6).
func (w *world) applyTakedownLimit() {
	for _, applied := range w.unacknowledgedTakedowns {
		for _, loss := range w.diskLosses {
			if loss.service == applied.host && applied.Sent <= loss.start && !w.hasHadTimeToArchive(loss.service, applied.Received, loss.start) {
				interval := history.Interval{Sent: loss.start, Received: loss.end}
				w.record(history.Event{StatusChange: &history.StatusChange{Interval: interval, DID: applied.DID, Status: "active", Outcome: history.Unknown}})
			}
		}
	}
}

// applyReplayLimit lets a host whose old disks pass for a reboot answer without commit until it has published that again
// (A3a). A read of the commit's records in that time counts as concurrent with it.
func (w *world) applyReplayLimit(commit acknowledgedCommit, loss *period) {
	replayIndex := slices.IndexFunc(w.publications, func(s sighting) bool {
		return s.source == commit.host && s.did == commit.DID && s.rev >= commit.Receipt.Rev && s.at > loss.start+maxDeliveryTime
	})
	for _, event := range w.events {
		read := event.HostRead
		if read == nil || read.Received < loss.start || replayIndex >= 0 && read.Sent > w.publications[replayIndex].at {
			continue
		}
		uri, _ := url.Parse(read.URI) // newQuery has built it.
		isRead := func(operation history.Operation) bool {
			return operation.Path == uri.Query().Get("collection")+"/"+uri.Query().Get("rkey")
		}
		if uri.Query().Get("repo") == commit.DID && slices.ContainsFunc(commit.Operations, isRead) {
			w.count("host reads that may precede a replay")
			read.Sent = min(read.Sent, commit.Sent)
		}
	}
}

// applyLossLimit makes the outcome of each commit that may be lost unknown.
func (w *world) applyLossLimit() {
	w.applyTakedownLimit()
	for _, s := range w.views {
		w.applyViewLossLimit(s)
	}
	for _, commit := range w.commits {
		if w.mayBeLost(commit) {
			w.logf("checker", "revision %s of %s may be lost", commit.Receipt.Rev, commit.DID)
			w.count("commits that may be lost")
			commit.Outcome, commit.Receipt = history.Unknown, nil
			continue
		}
		for _, loss := range w.diskLosses {
			if w.isExposed(commit, loss) && w.mayPassForReboot(loss) {
				w.applyReplayLimit(commit, loss)
			}
		}
	}
}
