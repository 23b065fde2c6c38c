package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
	"mumble.social/mumble/internal/sync/reposync/namedviews"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

const (
	// A repository that lacks more commits or bytes than these is repaired from a snapshot. One that is known
	// to be large may lack as many commits as a host returns.
	maxFetchedCommits     = 2000
	maxFetchedCommitBytes = 64 << 20
	// A request holds this much of fetched commits without the memory budget, so that small repairs never wait for it.
	maxUnreservedCommitBytes = 256 << 10
	// bytesPerFetchedWeight makes a request deliver its commits once it holds a megabyte.
	bytesPerFetchedWeight = (1 << 20) / maxUndeliveredWeight
	// maxHistoryCommits is how many commits a relay republishes of a repository that is new to it.
	// A longer history is announced by #sync.
	maxHistoryCommits = 64
)

// fetchHeads executes StepHead.
func (r *repairRequest) fetchHeads(ctx context.Context) error {
	startedAt := time.Now()
	heads, err := r.readHeads(ctx)
	if err != nil {
		return err
	}
	wallTime := r.owner.env.WallClock()
	results := make([]verify.Result, len(heads))
	var signatures verify.SignatureBatch
	for i, job := range r.jobs {
		head, stored := &heads[i], &job.token.Head
		switch {
		case r.host.isNamedView && !namedviews.IsUsable(*head):
			job.failure = fmt.Errorf("the view has no confirmed copy: status=%q", head.Status)
		case !head.Active:
		case head.Commit.Defined() && head.Commit == stored.Commit && stored.State != repostate.AwaitingHost && stored.Status != repostate.StatusDeleted:
			results[i].Commit = &repostate.ProvenCommit{SignedCommit: repostate.SignedCommit{CID: stored.Commit, Rev: stored.Rev, Data: stored.Data}}
		default:
			var decoded repo.Head
			if decoded, job.failure = repo.DecodeHead(head.Block); job.failure == nil {
				results[i], job.failure = verify.CheckHead(&decoded, job.entry.DID, wallTime)
			}
			if job.failure == nil {
				signatures.Add(&results[i], job.key)
			}
		}
	}
	signatures.Verify()
	for i, job := range r.jobs {
		answer := repostate.HostHead{
			Status: repostate.ParseAccountStatus(heads[i].Active, heads[i].Status), Rev: heads[i].Rev, IsMigrationComplete: heads[i].HasArrived,
			LastImport: heads[i].LastImport, LostRevs: heads[i].LostRevs, IsProvisional: heads[i].IsProvisional,
		}
		switch {
		case job.failure != nil:
		case results[i].SignatureError != nil:
			job.failure = results[i].SignatureError
		case heads[i].Active:
			answer.Commit = &results[i].Commit.SignedCommit
		case heads[i].Status == hostapi.StatusNotFound:
			answer.Status, answer.IsNotFound, answer.IsStandard = repostate.StatusDeleted, true, r.isStandard
		}
		if answer.Status == repostate.StatusDeactivated && job.token.Head.State == repostate.AwaitingHost {
			answer.MoveAge = r.owner.env.Identities.MeasureMoveAge(job.entry.DID) - time.Since(startedAt)
		}
		job.reportsInactivity = answer.Status != repostate.StatusActive
		stored := &job.token.Head
		job.isReplayable = !stored.Exists() || answer.Status == stored.Status && (answer.Commit == nil || answer.Commit.CID == stored.Commit)
		job.observe = func(now time.Time) {
			_, isUnconfirmed := r.owner.Repos.Unconfirmed[job.entry.DID]
			answer.IsHeadUnconfirmed = isUnconfirmed || r.host.Confirmation.IsStale || job.entry.NamedView.IsHeadUnconfirmed
			r.owner.observeHostHead(job.entry, job.token, answer, now)
		}
	}
	r.answeredCount = len(r.jobs)
	r.recordAnswers(0, heads, true)
	return nil
}

// readHeads returns the host's unverified answer for each job.
func (r *repairRequest) readHeads(ctx context.Context) ([]hostapi.SignedHead, error) {
	heads := make([]hostapi.SignedHead, len(r.jobs))
	if r.host.URL == "" {
		for i := range heads {
			heads[i].Status = hostapi.StatusDeleted
		}
		return heads, nil
	}
	r.owner.env.Metrics.FetchedRepos.WithLabelValues(repostate.StepHead.String()).Add(float64(len(r.jobs)))
	var mayHaveExtensions bool
	if r.isStandard {
		r.owner.env.WithLock(func() { mayHaveExtensions = r.host.MayHaveExtensions || !r.host.IsStandard })
	} else {
		batch, err := r.client.GetHeads(ctx, r.listDIDs(), r.listKnownRevs()...)
		if r.host.isNamedView || !hostclient.MayBeUnsupported(err, r.jobs[0].token.Attempts) {
			return batch, err
		}
		mayHaveExtensions = hostclient.MayBeOutage(err)
	}
	for i, job := range r.jobs {
		var err error
		if heads[i], err = r.readStandardHead(ctx, job); err != nil {
			return nil, err
		}
	}
	// The standard answers may only show that an outage has ended. They lack the lost revisions, which no later step asks for.
	if mayHaveExtensions {
		batch, err := r.client.GetHeads(ctx, r.listDIDs(), r.listKnownRevs()...)
		if err == nil {
			return batch, nil
		}
		if !hostclient.MayBeUnsupported(err, hostclient.MaxExtensionFailures) {
			return nil, err
		}
		mayHaveExtensions = hostclient.MayBeOutage(err)
	}
	if r.route == nil {
		r.owner.env.WithLock(func() { r.host.IsStandard, r.host.MayHaveExtensions = true, mayHaveExtensions })
	}
	return heads, nil
}

// listKnownRevs returns the stored revisions, so that the host notices those that it has lost. That includes the revisions
// of an earlier epoch, since a host can change an account's key after such a loss.
func (r *repairRequest) listKnownRevs() (knownRevs []hostapi.KnownRev) {
	for _, job := range r.jobs {
		if stored := &job.token.Head; stored.Rev != 0 {
			knownRevs = append(knownRevs, hostapi.KnownRev{DID: job.entry.DID, Rev: stored.Rev})
		}
	}
	return knownRevs
}

var statusByErrorName = map[string]string{
	"RepoNotFound": hostapi.StatusNotFound, "RepoDeactivated": hostapi.StatusDeactivated, "RepoTakendown": hostapi.StatusTakendown, "RepoSuspended": "suspended",
}

// readStandardHead assembles the answer of getHeads from standard methods.
func (r *repairRequest) readStandardHead(ctx context.Context, job *repairJob) (hostapi.SignedHead, error) {
	var head hostapi.SignedHead
	did := job.entry.DID
	status, err := hostapi.RepoStatus{Active: true}, error(nil)
	if !job.token.IsListedActive {
		status, err = r.client.GetRepoStatus(ctx, did)
	}
	if xrpc.HasErrorName(err, "RepoNotFound") {
		status, err = hostapi.RepoStatus{Status: hostapi.StatusNotFound}, nil
	}
	if hostapi.IsUnsupported(err) || xrpc.HasErrorName(err, "Forbidden") { // The next request reveals the status too.
		status, err = hostapi.RepoStatus{Active: true}, nil
	}
	head.Active, head.Status = status.Active, status.Status
	if err != nil || !status.Active {
		return head, err
	}
	// The proof for any path starts with the signed head. A host that proves no absence has to be
	// asked for the export, of which only the start is read.
	archive, err := r.client.GetRecordProof(ctx, did, "app.bsky.actor.profile", "self")
	if xrpc.HasErrorName(err, "RecordNotFound") || hostapi.IsUnsupported(err) {
		archive, err = r.client.GetRepo(ctx, did)
	}
	if response, ok := errors.AsType[*xrpc.Error](err); ok && statusByErrorName[response.Name] != "" {
		head.Active, head.Status = false, statusByErrorName[response.Name]
		return head, nil
	}
	if err != nil {
		return head, err
	}
	defer archive.Close()
	options, release := r.reserveExportBuffer()
	defer release()
	snapshot, err := repo.ReadSnapshot(io.LimitReader(archive, hostpolicy.MaxExportBytes), options)
	if err != nil {
		return head, err
	}
	head.Commit, head.Block = snapshot.CID, snapshot.Block
	return head, nil
}

// fetchCommits executes StepCommits. Whatever the host cannot supply is left to a snapshot.
func (r *repairRequest) fetchCommits(ctx context.Context) error {
	batch := hostapi.CommitBatch{Repos: make([]hostapi.CommitRange, len(r.jobs)), MaxCommits: maxFetchedCommits}
	if r.requestKind == kindHistory {
		batch.MaxCommits = maxHistoryCommits
	} else if r.jobs[0].isLarge { // It is alone in its request.
		batch.MaxCommits = hostapi.MaxCommitsPerRepo
	}
	for i, job := range r.jobs {
		batch.Repos[i] = hostapi.CommitRange{DID: job.entry.DID, Since: job.token.Head.Rev}
		if job.allowance < maxFetchedCommitBytes { // Otherwise each repetition of the step would download the whole backlog.
			batch.Repos[i].MaxBytes = max(1, int64(job.allowance))
		}
	}
	var err error
	if !r.isStandard {
		err = r.client.GetCommits(ctx, batch, func(_ hostapi.SectionHeader, data *hostapi.SectionReader) error {
			return r.readCommits(data, batch.MaxCommits)
		})
	}
	if r.recordAnswers(0, nil, true); r.isStandard || hostapi.IsUnsupported(err) {
		err = nil
	}
	for _, job := range r.jobs[r.answeredCount:] {
		if err != nil && job.token.Attempts < maxBatchedAttempts {
			return err // Commits are worth another try before a snapshot.
		}
		job.observe = func(now time.Time) { job.entry.ObserveFetchedCommits(job.token, nil, now) }
		r.answeredCount++
	}
	return err
}

// readCommits verifies the next job's frames, and keeps those before the first invalid one.
func (r *repairRequest) readCommits(data *hostapi.SectionReader, maxCommits int) error {
	p, job := r.owner, r.getNextJob()
	wallTime := p.env.WallClock()
	var results []*verify.Result
	var signatures verify.SignatureBatch
	buffer, release := r.reserveExportBuffer()
	defer release()
	byteCount, allowance, isPrefix := 0, job.allowance, false
	for len(results) < maxCommits && byteCount < maxFetchedCommitBytes {
		frame, err := data.NextChunk()
		if errors.Is(err, io.EOF) {
			isPrefix = allowance < 0 // That holds if the host has stopped at MaxBytes.
			break
		}
		if err != nil {
			return err
		}
		if isPrefix = !allowance.TryTake(len(frame)); isPrefix {
			break // The step is repeated once the quota has refilled.
		}
		if byteCount += len(frame); byteCount > maxUnreservedCommitBytes && buffer.Reserve(len(frame)) != nil {
			break // An export replaces the rest.
		}
		result := verify.CheckFrame(frame, p.env.Role, wallTime)
		if summary, _ := firehose.Peek(frame); result.Rejection == nil && (summary.Type != firehose.TypeCommit || summary.DID != job.entry.DID) {
			result.Rejection = &verify.Rejection{Reason: verify.ReasonMalformedFrame, Detail: fmt.Sprintf("getCommits returned a %s event of %s", summary.Type, summary.DID)}
		}
		results = append(results, &result)
		if result.Rejection != nil {
			break
		}
		signatures.Add(&result, job.key)
	}
	signatures.Verify()
	var commits []*repostate.ProvenCommit
	var cause *verify.Rejection
	weight := 0
	for _, result := range results {
		if cause = cmp.Or(result.Rejection, result.SignatureError, result.ProofError); cause != nil {
			break
		}
		commits, weight = append(commits, result.Commit), weight+max(1+len(result.Commit.Ops), result.Commit.SizeBytes/bytesPerFetchedWeight)
	}
	if len(results) > 0 {
		p.env.Metrics.FetchedRepos.WithLabelValues(repostate.StepCommits.String()).Inc()
	}
	if len(commits) > 0 {
		r.recordAnswers(commits[len(commits)-1].Rev, nil, false)
	}
	isLinked := linksHeadToTarget(job.token, results)
	job.observe = func(now time.Time) {
		// Other requests to the host have used the same quota since this one began.
		allowance := r.host.GetAllowance(&job.entry.Usage, now)
		if admittedCount := slices.IndexFunc(commits, func(commit *repostate.ProvenCommit) bool { return !allowance.TryTake(commit.SizeBytes) }); admittedCount == 0 {
			job.entry.RepeatStep(job.token, now)
			return
		} else if admittedCount > 0 {
			commits, isPrefix = commits[:admittedCount], true
		}
		if isLinked {
			job.entry.ObserveLinkedTarget(job.token)
		}
		// Across an epoch change the host's log also has commits that the previous key signed.
		if cause != nil && job.token.Head.State != repostate.AwaitingHost && job.token.Head.Exists() {
			p.Peers.Reject(job.entry.DID, r.host.URL, cause.Reason, "fetching the commits: "+cause.Detail)
		}
		if isPrefix {
			job.entry.ObserveFetchedPrefix(job.token, commits, now)
		} else {
			job.entry.ObserveFetchedCommits(job.token, commits, now)
		}
	}
	return r.finishCommitsJob(weight, byteCount)
}

// linksHeadToTarget reports whether the prev links of the fetched commits lead from the token's target to its head.
// The target's signature covers them by hash, so a previous key may have signed the commits.
func linksHeadToTarget(token repostate.StepToken, results []*verify.Result) bool {
	last := token.Head.Commit
	for _, result := range results {
		if !last.Defined() || result.Commit == nil || result.Commit.Prev != last {
			return false
		}
		if last = result.Commit.CID; last == token.Target.CID {
			return true
		}
	}
	return false
}
