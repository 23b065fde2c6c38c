package reposync

import (
	"encoding/json"
	"time"

	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/identitysync"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// applyEffects carries out what the entry's machine has decided: it schedules its next step, and queues its transitions
// and its repair marker. The mutex is held.
func (e *Engine) applyEffects(entry *repotable.Entry, now time.Time) {
	suspendedAt, isSuspended := e.repairs.ScheduleRepair(entry, now)
	if !entry.Head.Exists() && entry.IsRepairActive() { // From its first request on, a change of its status must not be filtered out.
		e.env.Selection.AddAccount(entry.DID)
	}
	for _, found := range entry.Findings {
		e.recordFinding(entry, found, now)
	}
	entry.Findings = nil
	e.repairs.TakeSkipped(entry)
	// A marker is stored no later than the state that needs it, and removed no sooner.
	if entry.IsRepairRequired() || isSuspended {
		e.setMarker(entry, repostate.NewHostID(entry.GetHostURL()))
	}
	if entry.IsErasedAhead() && entry.IsRepairRequired() {
		e.repos.Unconfirmed[entry.DID] = struct{}{}
	}
	for i := range entry.Transitions {
		e.queueTransition(entry, &entry.Transitions[i], now)
	}
	clear(entry.Transitions)
	entry.Transitions = entry.Transitions[:0]
	if entry.IsMarked && !entry.IsRepairRequired() && !isSuspended && entry.Identity.Epoch.Defined() && !entry.HasUnfinishedRepair() {
		entry.IsMarked = false
		delete(e.repos.Unconfirmed, entry.DID)
		e.output.QueueResumeState(entry, repostate.ResumeStateEntry{Key: resumestate.FormatMarkerKey(entry.MarkedHost, entry.DID)})
	}
	if isSuspended {
		// The marker now belongs to the resume state, and the entry is as if it had just been loaded.
		entry.IsMarked, entry.Identity = entry.HasUnfinishedRepair(), identity.Identity{}
		if suspendedAt != nil {
			e.output.AfterStored(entry, suspendedAt.RecordSuspendedRepair)
		}
	}

	if len(entry.ListBuffered()) == 0 || entry.IsMarked {
		for _, span := range entry.RetainedSpans {
			e.output.FinishAfterOutput(entry, resumestate.Token{Span: span})
		}
		entry.RetainedSpans = nil
	}
}

func (e *Engine) queueTransition(entry *repotable.Entry, step *repostate.Transition, now time.Time) {
	h := e.peers.ByID[step.Head.Host]
	if step.Commit != nil {
		entry.ChargeQuotas(h, int64(step.Commit.SizeBytes), now)
	}
	if e.env.Role.SubscribesToHosts() {
		e.limiter.CountChange(entry, &step.Change)
	}
	if h != nil && h.Audit.NewAccounts != nil && !step.Previous.Exists() {
		h.Audit.NewAccounts[entry.DID] = h.Audit.ListingCount
	}
	if !step.Previous.Exists() {
		e.env.Selection.AddAccount(entry.DID)
	}
	var row repostate.ResumeStateEntry
	if step.Identity != nil {
		if e.directory.Unresolved.MarkStored(entry.DID); !entry.DID.IsPLC() {
			row = identitysync.EncodeWebIdentity(step.Identity)
		}
	}
	e.recordTransition(step)
	e.output.QueueTransition(entry, step, h, row)
	e.trees.ObserveTransition(step)
}

func (e *Engine) setMarker(entry *repotable.Entry, hostID repostate.HostID) {
	if entry.IsMarked && entry.MarkedHost == hostID {
		return
	}
	e.output.QueueResumeState(entry, repostate.ResumeStateEntry{Key: resumestate.FormatMarkerKey(hostID, entry.DID), Value: []byte{1}})
	if entry.IsMarked {
		e.output.QueueResumeState(entry, repostate.ResumeStateEntry{Key: resumestate.FormatMarkerKey(entry.MarkedHost, entry.DID)})
	}
	entry.IsMarked, entry.MarkedHost = true, hostID
}

func (e *Engine) recordFinding(entry *repotable.Entry, found repostate.Finding, now time.Time) {
	sourceURL := entry.Identity.Host
	if src, isFromStream := found.Source.(*peer.Source); isFromStream {
		sourceURL = src.URL
		e.peers.PenalizeSource(src, found.Reason, now)
	}
	rejection := e.peers.Reject(entry.DID, sourceURL, found.Reason, found.Detail)
	if found.Block == nil {
		return
	}
	e.env.Logger.Warn("host contradicts its own signed commits", "did", entry.DID, "host", sourceURL, "reason", found.Reason, "detail", found.Detail)
	if value, err := json.Marshal(Evidence{*rejection, found.StoredCommit, found.Block}); err == nil {
		e.output.QueueResumeState(entry, repostate.ResumeStateEntry{Key: resumestate.EvidencePrefix + string(entry.DID), Value: value})
	}
}

// recordTransition updates the metrics and the sources' health.
func (e *Engine) recordTransition(step *repostate.Transition) {
	previous := &step.Previous
	if previous.Exists() && previous.Epoch != step.Head.Epoch {
		e.env.Metrics.EpochChanges.Inc()
	}
	switch {
	case step.Cause == repostate.CauseMetadata:
	case step.Cause == repostate.CauseCommit && step.Commit.Source != nil:
		src, age := step.Commit.Source.(*peer.Source), e.env.WallClock().Sub(step.Head.Rev.Time())
		src.RecordApplied(step.Head.Rev, age)
		e.env.Metrics.AppliedCommits.Inc()
		e.env.Scheduler.CountCommit()
		if age <= maxCommitAge {
			e.env.Metrics.CommitAge.Observe(age.Seconds())
		}
	case !previous.Exists():
		e.env.Metrics.Repairs.WithLabelValues("backfill").Inc()
	default:
		e.env.Metrics.Repairs.WithLabelValues([...]string{repostate.CauseCommit: "commit", repostate.CauseFastForward: "head", repostate.CauseSnapshot: "snapshot", repostate.CausePurge: "purge"}[step.Cause]).Inc()
	}
}
