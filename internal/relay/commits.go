package relay

import (
	"context"
	"net/http"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/replication"
)

const (
	// maxCollectedCommits bounds the memory of one getCommits request, of which maxLogScans read the log at once.
	maxCollectedCommits = 1_000_000
	maxLogScans         = 16
)

// commitRun collects the retained commits of one repository, from a requested
// revision to the relay's head.
type commitRun struct {
	header  hostapi.SectionHeader
	lastRev ids.TID // The revision that seqs reaches.
	seqs    []int64
}

// handleGetCommits lets a host that lost its disk recover its own commits.
// That is rare, so the log has no index by repository, which would cost every
// commit a write: a request scans it, as bulk work of its client.
func (s *session) handleGetCommits(w http.ResponseWriter, request *http.Request) error {
	var batch hostapi.CommitBatch
	if err := xrpc.ReadJSON(request, hostapi.MaxBatchRequestBytes, &batch); err != nil {
		return err
	}
	if len(batch.Repos) > hostapi.MaxBatchSize {
		return xrpc.InvalidRequest("repos has %d elements; the limit is %d", len(batch.Repos), hostapi.MaxBatchSize)
	}
	runs, incomplete := make([]*commitRun, len(batch.Repos)), make(map[ids.DID]*commitRun)
	for index, requested := range batch.Repos {
		if err := clientlimit.TakeTurn(request.Context(), scheduler.Delivery); err != nil {
			return err
		}
		run, err := s.startRun(requested)
		if err != nil {
			return err
		}
		if runs[index] = run; !run.isComplete() {
			incomplete[requested.DID] = run
		}
	}
	scan := s.logScans.Begin(w, request)
	defer scan.End()
	if w, request = scan.Response, scan.Request; len(incomplete) > 0 && !scan.TryAcquire(1, clientlimit.ListAddress(request)...) {
		return xrpc.Unavailable("this client has its share of the %d getCommits requests that read the log", maxLogScans)
	}
	if err := s.collectRuns(request.Context(), incomplete); err != nil {
		return err
	}
	maxCommits := hostapi.MaxCommitsPerRepo
	if batch.MaxCommits > 0 {
		maxCommits = min(maxCommits, batch.MaxCommits)
	}
	w.Header().Set("Content-Type", hostapi.SectionsContentType)
	if s.writeRuns(request.Context(), hostapi.NewSectionWriter(w), runs, maxCommits) != nil {
		xrpc.AbortResponse()
	}
	return nil
}

func (s *session) startRun(requested hostapi.CommitRange) (*commitRun, error) {
	head, block, err := s.storage.loadSignedHead(requested.DID)
	run := &commitRun{lastRev: requested.Since}
	run.header.Head, run.header.Block = hostapi.Head{DID: requested.DID, Rev: head.Rev, Commit: head.Commit}, block
	run.header.Active, run.header.Status = describeStatus(head)
	run.header.MayFollowMove = s.identities.MayLag()
	if !head.Exists() {
		run.header.Active, run.header.Status = false, hostapi.StatusNotFound
	}
	// The new host of an account that awaits it takes from here what the previous host signed before the move.
	if isAwaitingHost := head.Exists() && head.Active() && !requested.HeadOnly; !run.header.Active && !isAwaitingHost {
		run.header.Error = hostapi.ErrorInactive
	}
	if run.header.Error != "" || requested.HeadOnly {
		run.lastRev = head.Rev
	}
	return run, err
}

func (run *commitRun) isComplete() bool { return run.lastRev >= run.header.Rev }

func (s *session) collectRuns(ctx context.Context, runs map[ids.DID]*commitRun) error {
	if len(runs) == 0 {
		return nil
	}
	collectedCount := 0
	return s.storage.scanLog(ctx, s.storage.log.TrimmedSeq(), func(event eventlog.Event) error {
		if err := clientlimit.TakeTurn(ctx, scheduler.Bulk); err != nil {
			return err
		}
		frame := replication.ExtractContent(event.Payload)
		summary, err := firehose.Peek(frame)
		run := runs[summary.DID]
		if err != nil || run == nil || run.isComplete() || summary.Type != firehose.TypeCommit {
			return err
		}
		decoded, err := firehose.Decode(frame)
		commit, isCommit := decoded.(*firehose.Commit)
		if !isCommit || commit.Since != run.lastRev {
			return err
		}
		if collectedCount++; collectedCount > maxCollectedCommits {
			return xrpc.InvalidRequest("the request selects more than %d commits; ask for fewer repositories", maxCollectedCommits)
		}
		run.lastRev, run.seqs = commit.Rev, append(run.seqs, event.Seq)
		return nil
	})
}

func (s *session) writeRuns(ctx context.Context, output *hostapi.SectionWriter, runs []*commitRun, maxCommits int) error {
	for _, run := range runs {
		switch {
		case !run.isComplete():
			run.header.Error, run.seqs = hostapi.ErrorNotRetained, nil
		case len(run.seqs) > maxCommits:
			run.header.Error, run.seqs = hostapi.ErrorTooLarge, nil
		}
		_ = output.BeginSection(run.header) // A SectionWriter repeats its first error.
		for _, seq := range run.seqs {
			if err := clientlimit.TakeTurn(ctx, scheduler.Bulk); err != nil {
				return err
			}
			event, err := s.storage.log.Read(seq)
			if err != nil {
				return err
			}
			_, _ = output.Write(replication.ExtractContent(event.Payload))
		}
		if err := output.EndSection(); err != nil {
			return err
		}
	}
	return output.Flush()
}
