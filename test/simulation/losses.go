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

// replayTimeLimit is how long a host and a relay need without a fault to reconnect, and to replay a commit.
const replayTimeLimit = reconnectTime + history.Time(5*time.Second/time.Microsecond)

// lossRecord decides which acknowledged commits a host may have lost. By default that is none. With --archive-commits async, the
// stated limit is that a host which loses its disks loses the commits that it has not had a second to archive, unless a relay or
// its view has them. If it cannot tell its old disks from a reboot, and no relay with such a commit responds, it may lose that
// too, but must list it. No view meets the minimum revision of a lost commit (A3a).
type lossRecord struct {
	commits []acknowledgedCommit
	// excusedCommits are those that applyLossLimit has allowed to be lost, with their receipts.
	excusedCommits []acknowledgedCommit
	// diskLosses last from the loss of a service's current disks until it is ready again.
	diskLosses []*period
	// outages are the periods in which a service, or some of its members, may be unable to write to the archive.
	outages []*period
	// partitions are the periods in which a member of a service is separated from one of a peer.
	partitions []*period
	// viewSightings are the revisions that the hosts' view has shown.
	viewSightings           []sighting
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
	host      *service
	leaderURL string // Empty for a single node, or if it is unknown.
}

type takedown struct {
	*history.StatusChange
	host *service
}

type period struct {
	service    *service
	start, end history.Time // end is 0 while the period lasts.
	peer       *service     // Of a partition.
	// These are only for an outage. members is nil if all are affected. isOfArchive means that the service still responds.
	members     []*machine
	isOfArchive bool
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
	source   *service
	relay    *process
	did, rev string
	at       history.Time
}

func startPeriod(periods *[]*period, s *service) (end func()) {
	return (&period{service: s}).begin(periods)
}

func (p *period) begin(periods *[]*period) (end func()) {
	p.start, *periods = history.Now(), append(*periods, p)
	return func() { p.end = history.Now() }
}

// startMemberOutage is startPeriod for an outage of only some members of one service.
func (w *world) startMemberOutage(members ...*machine) (end func()) {
	return (&period{service: members[0].service, members: members}).begin(&w.outages)
}

func (w *world) addSighting(relay *service, did, rev string) {
	w.sightings = append(w.sightings, sighting{relay, did, rev, history.Now()})
}

func hasOverlap(periods []*period, s *service, start, end history.Time) bool {
	return slices.ContainsFunc(periods, func(p *period) bool { return p.service == s && p.overlaps(start, end) })
}

// hasUndisturbedTime reports whether there is a duration between start and end that isDisturbed does not reject. Only the end
// of one of periods can begin it later than start.
func hasUndisturbedTime(start, end, duration history.Time, periods []*period, isDisturbed func(from, to history.Time) bool) bool {
	fits := func(from history.Time) bool {
		return from >= start && from+duration <= end && !isDisturbed(from, from+duration)
	}
	return fits(start) || slices.ContainsFunc(periods, func(p *period) bool { return fits(p.end) })
}

// hasHadTimeToArchive reports whether host had archiveDelayLimit without an outage between start and end. If leaderURL names the
// leader at start, the first outage of one other member does not count.
func (r *lossRecord) hasHadTimeToArchive(host *service, leaderURL string, start, end history.Time) bool {
	return hasUndisturbedTime(start, end, archiveDelayLimit, r.outages, func(from, to history.Time) bool {
		var affected []*machine
		for _, outage := range r.outages {
			if outage.service == host && outage.overlaps(from, to) {
				if affected = append(affected, outage.members...); outage.members == nil || leaderURL == "" || from > start {
					return true
				}
			}
		}
		return slices.ContainsFunc(affected, func(m *machine) bool { return m != affected[0] || formatURL(m.port) == leaderURL })
	})
}

// isExposed reports whether loss may have taken the host's and the archive's only copies of commit.
func (r *lossRecord) isExposed(commit acknowledgedCommit, loss *period) bool {
	return !commit.host.archivesInSync && loss.service == commit.host && commit.Sent <= loss.start &&
		!r.hasHadTimeToArchive(commit.host, commit.leaderURL, commit.Received, loss.start)
}

// listRelaysWithCommit returns the relays that have received commit before loss ended, and have kept it until end.
func (w *world) listRelaysWithCommit(commit acknowledgedCommit, loss *period, end history.Time) (relays []*service) {
	for _, s := range w.sightings {
		if s.did == commit.DID && s.rev == commit.Receipt.Rev && s.at < loss.end && !hasOverlap(w.diskLosses, s.source, s.at, end) {
			relays = append(relays, s.source)
		}
	}
	for _, received := range w.receipts {
		if received.did == commit.DID && received.rev == commit.Receipt.Rev && received.at < loss.start && w.isHeldUntil(received, loss, end) {
			relays = append(relays, received.source)
		}
	}
	return relays
}

// isHeldUntil reports whether a relay must still have a commit that it has read, at end. Until it is published, the commit is
// only in the memory of one leadership, and a later revision from the host's new history replaces it.
func (w *world) isHeldUntil(received receipt, loss *period, end history.Time) bool {
	if received.relay.diedAt != 0 && received.relay.diedAt <= end {
		return false
	}
	if slices.ContainsFunc(w.sightings, func(s sighting) bool {
		return s.source == received.source && s.did == received.did && s.rev == received.rev && s.at <= end
	}) {
		return true
	}
	hasChangedLeader := slices.ContainsFunc(received.relay.leaderChanges, func(at history.Time) bool { return received.at < at && at <= end })
	return !hasChangedLeader && !w.isReplacedEarly(received, loss, end)
}

// isReplacedEarly reports whether the relay has published a later revision by end, and the host has signed one before it had
// time to fetch the received commit. It is false at loss.end, because a host that reaches the relay must fetch before it signs.
func (w *world) isReplacedEarly(received receipt, loss *period, end history.Time) bool {
	isLater := func(s sighting) bool {
		return s.did == received.did && s.rev > received.rev && s.at > loss.start && s.at <= end
	}
	return end > loss.end && slices.ContainsFunc(w.sightings, func(s sighting) bool { return s.source == received.source && isLater(s) }) &&
		slices.ContainsFunc(slices.Concat(w.publications, w.sightings), func(s sighting) bool {
			return isLater(s) && !w.hasHadTimeToFetch(received.source, loss, s.at)
		})
}

func (w *world) isAtRelay(commit acknowledgedCommit, loss *period, end history.Time) bool {
	return len(w.listRelaysWithCommit(commit, loss, end)) > 0
}

// mayBeUnreachable reports whether source may not have responded to host at some time between start and end.
func (r *lossRecord) mayBeUnreachable(host, source *service, start, end history.Time) bool {
	return slices.ContainsFunc(r.partitions, func(p *period) bool { return p.service == host && p.peer == source && p.overlaps(start, end) }) ||
		slices.ContainsFunc(r.outages, func(p *period) bool { return p.service == source && !p.isOfArchive && p.overlaps(start, end) })
}

// isAtView reports whether the host's view has shown commit before loss, and could export it throughout the restore.
func (w *world) isAtView(commit acknowledgedCommit, loss *period) bool {
	view := w.views[0]
	// A view exports only active accounts, and none that has a record taken down.
	hasChangedStatus := slices.ContainsFunc(w.events, func(event history.Event) bool {
		return event.StatusChange != nil && event.StatusChange.DID == commit.DID && event.StatusChange.Sent < loss.end
	})
	if loss.hasUnmarkedDisk || hasChangedStatus || commit.DID == w.accounts[0].did {
		return false
	}
	return slices.ContainsFunc(w.viewSightings, func(s sighting) bool {
		isDisturbed := func(p *period) bool {
			return (p.service == view || p.service == view.partition) && p.overlaps(s.at, loss.end)
		}
		return s.did == commit.DID && s.rev == commit.Receipt.Rev && s.at < loss.start &&
			!slices.ContainsFunc(w.partitions, isDisturbed) && !slices.ContainsFunc(w.outages, isDisturbed)
	})
}

// mayPassForReboot reports whether the host may have had neither a witness nor a relay with commit that shows its disks to be old.
func (w *world) mayPassForReboot(commit acknowledgedCommit, loss *period) bool {
	return loss.hasUnmarkedDisk && !slices.ContainsFunc(w.listRelaysWithCommit(commit, loss, loss.end), func(relay *service) bool {
		return !w.mayBeUnreachable(loss.service, relay, loss.start, loss.end)
	})
}

func (w *world) mayBeLost(commit acknowledgedCommit) bool {
	listed, hasList := w.listedRevs[commit.DID]
	return slices.ContainsFunc(w.diskLosses, func(loss *period) bool {
		if !w.isExposed(commit, loss) || w.isAtView(commit, loss) {
			return false
		}
		return !w.isAtRelay(commit, loss, loss.end) ||
			w.mayPassForReboot(commit, loss) && (!hasList || containsRev(listed, commit.Receipt.Rev) || !w.isAtRelay(commit, loss, history.Now()))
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
	if a.moveCount > 0 || !a.finalExport.Active { // checkLostCommits covers those.
		return
	}
	for _, commit := range w.commits {
		if a.expectsRecordOf(commit) && w.isLate(commit) {
			w.waitUntil(fmt.Sprintf("revision %s of %s is replayed or listed", commit.Receipt.Rev, a.name), func() error { return w.checkLostCommit(a, commit) })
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

// expectsRecordOf reports whether commit has created a record of a that no later request has deleted.
func (a *account) expectsRecordOf(commit acknowledgedCommit) bool {
	return commit.DID == a.did && len(commit.Operations) > 0 && commit.Operations[0].Action == "create" && slices.Contains(a.paths, commit.Operations[0].Path)
}

// isLate reports whether the host may have started without commit, which a relay still has.
func (w *world) isLate(commit acknowledgedCommit) bool {
	return slices.ContainsFunc(w.diskLosses, func(loss *period) bool { return w.isExposed(commit, loss) && w.mayPassForReboot(commit, loss) }) &&
		!slices.ContainsFunc(w.diskLosses, func(loss *period) bool { return w.isExposed(commit, loss) && !w.isAtRelay(commit, loss, history.Now()) })
}

// checkLostCommits requires that no commit which the history may lack has become a wrong answer. It follows the check of
// the history, because with activatesAccounts it ends deactivations and takedowns.
func (w *world) checkLostCommits(activatesAccounts bool) {
	for _, a := range w.accounts {
		isActive := a.finalExport.Active
		for _, commit := range w.excusedCommits {
			if !a.expectsRecordOf(commit) || !isActive && !activatesAccounts {
				continue
			}
			if !isActive {
				isActive = w.waitUntil(a.name+" is active", func() error {
					input := object{"subject": newAccountSubject(a), "takedown": object{"applied": false}}
					if err := w.send(w.newProcedure(a.host, "com.atproto.admin.updateSubjectStatus", input).withToken(adminToken)).decode(nil); err != nil {
						return err
					}
					return w.sendAs(a, w.newProcedure(a.host, "com.atproto.server.activateAccount", nil)).decode(nil)
				})
			}
			w.waitUntil(fmt.Sprintf("revision %s of %s is kept or gets NotYet", commit.Receipt.Rev, a.name), func() error { return w.checkLostCommit(a, commit) })
		}
	}
}

func (w *world) checkLostCommit(a *account, commit acknowledgedCommit) error {
	collection, key, _ := strings.Cut(commit.Operations[0].Path, "/")
	r := w.send(w.newQuery(a.host, "com.atproto.repo.getRecord", "repo", commit.DID, "collection", collection, "rkey", key))
	if r.failure.Error != "RecordNotFound" {
		return r.decode(nil)
	}
	if a.moveCount == 0 && w.isLate(commit) {
		if listed, err := w.readListedRevs(commit.host, commit.DID); !containsRev(listed, commit.Receipt.Rev) {
			return cmp.Or(err, fmt.Errorf("%s lacks that revision, and lists only %v", commit.host.name, listed))
		}
		w.count("commits that are listed as lost")
	}
	for _, s := range w.views {
		read := w.newQuery(s, "app.bsky.feed.getAuthorFeed", "actor", commit.DID)
		read.headers = map[string]string{"Mumble-Min-Rev": commit.DID + "=" + commit.Receipt.Rev}
		if r := w.send(read); r.failure.Error != "NotYet" {
			return fmt.Errorf("%s answers that minimum revision with %s, expected NotYet", s.name, r)
		}
	}
	w.count("lost commits that get NotYet")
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
				w.commits = append(w.commits, acknowledgedCommit{Write: write, host: a.host})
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
				(!a.host.archivesInSync || write.Outcome == history.Unknown) && !w.hasHadTimeToArchive(a.host, "", write.Received, loss.start)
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

// applyTakedownLimit lets a loss of disks undo a takedown that was applied at once, but neither archived nor acknowledged (A6).
func (w *world) applyTakedownLimit() {
	for _, applied := range w.unacknowledgedTakedowns {
		for _, loss := range w.diskLosses {
			if loss.service == applied.host && applied.Sent <= loss.start && !w.hasHadTimeToArchive(loss.service, "", applied.Received, loss.start) {
				interval := history.Interval{Sent: loss.start, Received: loss.end}
				w.record(history.Event{StatusChange: &history.StatusChange{Interval: interval, DID: applied.DID, Status: "active", Outcome: history.Unknown}})
			}
		}
	}
}

// applyReplayLimit lets a host whose old disks pass for a reboot answer without commit until it has published that again
// (A3a), for at most replayTimeLimit once it reaches a relay with the commit. A read of the commit's records in that time counts
// as concurrent with it.
func (w *world) applyReplayLimit(commit acknowledgedCommit, loss *period) {
	replayIndex := slices.IndexFunc(w.publications, func(s sighting) bool {
		return s.source == commit.host && s.did == commit.DID && s.rev >= commit.Receipt.Rev && s.at > loss.start+maxDeliveryTime
	})
	for _, event := range w.events {
		read := event.HostRead
		if read == nil || read.Received < loss.start || replayIndex >= 0 && read.Sent > w.publications[replayIndex].at {
			continue
		}
		if w.hasHadTimeToReplay(commit, loss, read.Sent) {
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

func (w *world) hasHadTimeToReplay(commit acknowledgedCommit, loss *period, end history.Time) bool {
	return slices.ContainsFunc(w.listRelaysWithCommit(commit, loss, end), func(relay *service) bool { return w.hasHadTimeToFetch(relay, loss, end) })
}

// hasHadTimeToFetch reports whether the host of loss has reached relay for replayTimeLimit between loss.end and end.
func (w *world) hasHadTimeToFetch(relay *service, loss *period, end history.Time) bool {
	host := loss.service
	return hasUndisturbedTime(loss.end, end, replayTimeLimit, slices.Concat(w.outages, w.partitions), func(from, to history.Time) bool {
		// A replay needs the directory too.
		return hasOverlap(w.outages, host, from, to) || w.mayBeUnreachable(host, relay, from, to) || w.mayBeUnreachable(host, w.plcDirectory, from, to)
	})
}

// applyLossLimit makes the outcome of each commit that may be lost unknown.
func (w *world) applyLossLimit() {
	w.applyTakedownLimit()
	for _, commit := range w.commits {
		if w.mayBeLost(commit) {
			w.logf("checker", "revision %s of %s may be lost", commit.Receipt.Rev, commit.DID)
			w.count("commits that may be lost")
			w.excusedCommits = append(w.excusedCommits, acknowledgedCommit{new(*commit.Write), commit.host, commit.leaderURL})
			commit.Outcome, commit.Receipt = history.Unknown, nil
			continue
		}
		for _, loss := range w.diskLosses {
			if w.isExposed(commit, loss) && w.mayPassForReboot(commit, loss) {
				w.applyReplayLimit(commit, loss)
			}
		}
	}
}
