package syncapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/admission"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/scheduler"
)

func (s service) listChangedRepos(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	limit, err := xrpc.ParseLimit(query, hostapi.DefaultListLimit, hostapi.MaxListLimit)
	if err != nil {
		return err
	}
	slots, err := ids.ParseSlotRange(cmp.Or(query.Get("slots"), ids.AllSlots.String()))
	if err != nil {
		return xrpc.InvalidRequest("slots: %v", err)
	}
	waitMs, err := xrpc.ParseInteger("waitMs", query.Get("waitMs"), 0, 0, MaxListWait.Milliseconds())
	if err != nil {
		return err
	}
	collections := query["collection"]
	if err := hostapi.CheckCollections(collections); err != nil {
		return xrpc.InvalidRequest("%v", err)
	}
	page, err := s.waitForChanges(r.Context(), query.Get("cursor"), limit, slots, time.Duration(waitMs)*time.Millisecond)
	if err == nil && len(collections) > 0 {
		clientlimit.ReleaseTurn(r.Context()) // The filter takes its own.
		err = s.filterChanges(r, &page, collections)
	}
	if err != nil {
		return err
	}
	if cursorID, seq, _ := state.ParseCursor(query.Get("cursor")); page.Reset && !s.Store.HasCursorTerm(cursorID, seq) { // The listing has checked its syntax.
		clientlimit.ReleaseTurn(r.Context())
		s.losses.CheckCursor(r.Context(), seq)
	}
	return xrpc.WriteJSON(w, page)
}

// MaxListWait is the longest waitMs of listChangedRepos.
const MaxListWait = 30 * time.Second

// waitForChanges returns an empty last page only after timeout, or at shutdown. Every page is current when it is read.
func (s service) waitForChanges(ctx context.Context, cursor string, limit int, slots ids.SlotRange, timeout time.Duration) (hostapi.ChangedRepos, error) {
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	go func() {
		select {
		case <-s.Stopping:
			cancel()
		case <-waitContext.Done():
		}
	}()
	for events := s.Store.Group.Events(); ; {
		if err := clientlimit.TakeTurn(ctx, scheduler.Delivery); err != nil {
			return hostapi.ChangedRepos{}, err
		}
		lastSeq := events.LastSeq()
		page, err := s.Store.ListChanges(cursor, limit, slots)
		if err != nil || len(page.Repos) > 0 || page.More || page.Reset || waitContext.Err() != nil {
			return page, err
		}
		cursor = page.Cursor
		clientlimit.ReleaseTurn(ctx)
		if err := events.WaitForEvent(waitContext, lastSeq); err != nil && waitContext.Err() == nil {
			return page, err
		}
		// A member that is cut off receives no event, which must not count as the absence of changes.
		if err := s.Store.WaitUntilCurrent(ctx); err != nil {
			return page, err
		}
	}
}

// checkBatch checks the size of a batch and the syntax of its DIDs.
func checkBatch(dids ...ids.DID) error {
	if len(dids) > hostapi.MaxBatchSize {
		return xrpc.InvalidRequest("the request names %d repositories; the limit is %d", len(dids), hostapi.MaxBatchSize)
	}
	for _, did := range dids {
		if _, err := ids.ParseDID(string(did)); err != nil {
			return xrpc.InvalidRequest("%v", err)
		}
	}
	return nil
}

// describeRepo returns the section header of a repository, which is nil if the host does not have it.
func describeRepo(did ids.DID, repo *state.Repo) hostapi.SectionHeader {
	var header hostapi.SectionHeader
	if header.Head = (hostapi.Head{DID: did, Status: hostapi.StatusNotFound}); repo != nil {
		header.Head = repo.Summarize()
	}
	if header.Active {
		header.Block, header.RecordCount = repo.Block, repo.RecordCount
	} else {
		header.Error = hostapi.ErrorInactive
	}
	return header
}

func (s service) getHeads(w http.ResponseWriter, r *http.Request) error {
	var input hostapi.DIDBatch
	body, err := xrpc.ReadBody(r, hostapi.MaxBatchRequestBytes)
	if err != nil {
		return err
	}
	if err := clientlimit.TakeTurn(r.Context(), scheduler.Delivery); err != nil {
		return err
	}
	if err := json.Unmarshal(body, &input); err != nil {
		return xrpc.InvalidRequest("request body is not the expected JSON: %v", err)
	}
	if err := checkBatch(input.DIDs...); err != nil {
		return err
	}
	if len(input.KnownRevs) > len(input.DIDs) {
		return xrpc.InvalidRequest("knownRevs has %d entries, more than the %d of dids", len(input.KnownRevs), len(input.DIDs))
	}
	claims, err := s.losses.SelectNewClaims(input.KnownRevs)
	if err != nil {
		return err
	}
	if len(claims) == 0 {
		return s.writeHeads(r.Context(), w, input)
	}
	// The consumer asks only once, so the response follows the leader's record of the claims.
	clientlimit.ReleaseTurn(r.Context())
	r.Body = io.NopCloser(bytes.NewReader(body))
	return s.Store.ServeWrite(func(w http.ResponseWriter, r *http.Request) error {
		if err := s.losses.RecordClaims(r.Context(), claims); err != nil {
			return err
		}
		return s.writeHeads(r.Context(), w, input)
	})(w, r)
}

func (s service) writeHeads(ctx context.Context, w http.ResponseWriter, input hostapi.DIDBatch) error {
	knownRevs := make(map[ids.DID]ids.TID, len(input.KnownRevs))
	for _, known := range input.KnownRevs {
		knownRevs[known.DID] = known.Rev
	}
	output := hostapi.SignedHeads{Heads: make([]hostapi.SignedHead, len(input.DIDs))}
	for index, did := range input.DIDs {
		if err := clientlimit.TakeTurn(ctx, scheduler.Delivery); err != nil {
			return err
		}
		head, repo := &output.Heads[index], s.Store.GetRepo(did)
		if *head = describeRepo(did, repo).SignedHead; !head.Active && head.Status != hostapi.StatusNotFound {
			head.HasArrived = !repo.IsFenced()
		}
		var err error
		if head.Active {
			if head.IsProvisional, err = s.losses.MayLackRev(repo, knownRevs[did]); err != nil {
				return err
			}
		}
		if repo != nil && !repo.IsDeleted() { // An inactive account can be backed up or moved.
			if head.LastImport, err = s.Store.ReadLastImport(did); err != nil {
				return err
			}
			if head.LostRevs, err = s.Store.ReadLostRevs(did); err != nil {
				return err
			}
			skipped, err := s.Store.ReadSkippedRevs(did)
			if err != nil {
				return err
			}
			inherited, err := s.Store.ReadInheritedRevs(did)
			if err != nil {
				return err
			}
			if !did.IsPLC() {
				head.UnrestoredSince = 1
				for _, revs := range slices.Concat(head.LostRevs, skipped) {
					head.UnrestoredSince = max(head.UnrestoredSince, revs.Last+1)
				}
			}
			head.LostRevs = append(append(inherited, head.LostRevs...), skipped...)
		}
	}
	return xrpc.WriteJSON(w, output)
}

// writeSections returns the function that writes count sections. write begins each one and writes its data.
func writeSections(count int, write func(output *hostapi.SectionWriter, index int) error) func(io.Writer) error {
	return func(response io.Writer) error {
		output := hostapi.NewSectionWriter(response)
		for index := range count {
			if err := write(output, index); err != nil {
				return err
			}
			if err := output.EndSection(); err != nil {
				return err
			}
		}
		return output.Flush()
	}
}

func (s service) getCommits(w http.ResponseWriter, r *http.Request) error {
	var input hostapi.CommitBatch
	if err := xrpc.ReadJSON(r, hostapi.MaxBatchRequestBytes, &input); err != nil {
		return err
	}
	dids := make([]ids.DID, len(input.Repos))
	for index, commitRange := range input.Repos {
		dids[index] = commitRange.DID
	}
	if err := checkBatch(dids...); err != nil {
		return err
	}
	if input.MaxCommits < 0 || input.MaxCommits > hostapi.MaxCommitsPerRepo {
		return xrpc.InvalidRequest("maxCommits=%d is not from 1 to %d", input.MaxCommits, hostapi.MaxCommitsPerRepo)
	}
	return admission.StreamResponse(w, s.Logger, hostapi.SectionsContentType, writeSections(len(dids), func(output *hostapi.SectionWriter, index int) error {
		return s.writeCommits(r, output, input.Repos[index], cmp.Or(input.MaxCommits, hostapi.MaxCommitsPerRepo))
	}))
}

func (s service) writeCommits(r *http.Request, output *hostapi.SectionWriter, commitRange hostapi.CommitRange, maxCommits int) error {
	takeTurn := func() error {
		if clientlimit.TakeTurn(r.Context(), scheduler.Delivery) != nil {
			return r.Context().Err() // StreamResponse does not log it.
		}
		return nil
	}
	if err := takeTurn(); err != nil {
		return err
	}
	repo := s.Store.GetRepo(commitRange.DID)
	header := describeRepo(commitRange.DID, repo)
	if s.IsSuccessor(r, repo) {
		header.Error, header.Block = "", repo.Block
	}
	if header.Error != "" || commitRange.HeadOnly {
		return output.BeginSection(header)
	}
	seqs, err := s.Store.FindCommits(repo.Head, commitRange.Since, maxCommits, takeTurn)
	switch {
	case errors.Is(err, state.ErrNotRetained):
		header.Error = hostapi.ErrorNotRetained
	case errors.Is(err, state.ErrTooManyCommits):
		header.Error = hostapi.ErrorTooLarge
	case err != nil:
		return err
	}
	if err := output.BeginSection(header); err != nil {
		return err
	}
	var sentBytes int64
	for _, seq := range seqs {
		if seq > s.Store.Group.Events().LastSeq() { // ReadEvent waits.
			clientlimit.ReleaseTurn(r.Context())
		} else if err := takeTurn(); err != nil {
			return err
		}
		event, err := s.Store.ReadEvent(r.Context(), seq)
		if err != nil {
			return err
		}
		if _, err := output.Write(event.Payload); err != nil {
			return err
		}
		if sentBytes += int64(len(event.Payload)); commitRange.MaxBytes > 0 && sentBytes > commitRange.MaxBytes {
			break
		}
	}
	return nil
}

func (s service) getRepos(w http.ResponseWriter, r *http.Request) error {
	var input hostapi.RepoBatch
	if err := xrpc.ReadJSON(r, hostapi.MaxBatchRequestBytes, &input); err != nil {
		return err
	}
	if err := checkBatch(input.DIDs...); err != nil {
		return err
	}
	return s.Store.View(func(snapshot pebble.Reader) error {
		reader := contents.NewReader(snapshot)
		defer reader.Close()
		write := writeSections(len(input.DIDs), func(output *hostapi.SectionWriter, index int) error {
			repo, err := state.ReadRepo(snapshot, input.DIDs[index])
			if err != nil {
				return err
			}
			header := describeRepo(input.DIDs[index], repo)
			if input.MaxRecords > 0 && header.RecordCount > input.MaxRecords {
				header.Error = hostapi.ErrorTooLarge
			}
			if err := output.BeginSection(header); err != nil || header.Error != "" {
				return err
			}
			return reader.WriteExport(output, repo.Head)
		})
		return admission.StreamResponse(w, s.Logger, hostapi.SectionsContentType, s.scheduleExport(r, write))
	})
}
