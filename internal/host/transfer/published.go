package transfer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
)

// After a move that the owner has published directly, the previous host can keep signing, and chooses the dates of its
// commits. So a commit is adopted only if a relay accepted it before the move. The others are given up only if that host
// ignores the move, and none of them can precede it. See journal/decisions/previous-host-keeps-signing.md.

// isDated reports whether the move is published, at a known time.
func (f fetcher) isDated() bool { return f.move.Operation == nil && !f.move.Time.IsZero() }

// replayRelayedCommits applies the commits that follow the stored head at this host's relays. A relay that fails only leaves them to
// the other checks.
func (f fetcher) replayRelayedCommits(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	f.move.TrustRevisions = true // A relay accepts no commit of the previous host after the move, or else it sets MayFollowMove.
	for _, relayURL := range f.RelayURLs {
		f.client = hostapi.NewClient(f.Network.HTTP(), relayURL)
		if err := f.replayCommits(ctx, f.Store.GetRepo(f.did).Rev); err != nil {
			f.Logger.Warn("a relay did not supply an incoming account's last commits", "did", f.did, "relay", relayURL, "error", err)
		}
	}
}

// recordReportedRev keeps the first revision that the previous host has reported since a published move.
func (f fetcher) recordReportedRev(rev ids.TID) error {
	details, err := f.Store.ReadDetails(f.did)
	if err != nil || f.move.Operation != nil || details.PendingImport.ReportedKey == f.move.Key {
		return err
	}
	_, err = f.Mutate(mutation.ByHost(f.did), func(change *commit.Change) error {
		details, err := change.EditDetails()
		if err == nil {
			details.PendingImport.ReportedRev, details.PendingImport.ReportedKey = rev, f.move.Key
		}
		return err
	})
	return err
}

// lacksOnlyLaterCommits reports whether the account can do without the commits that fetchErr has refused. A previous host
// that has stopped gives false, because a new export then ends the refusals, and keeps what that host has acknowledged.
func (f fetcher) lacksOnlyLaterCommits(ctx context.Context, fetchErr error) bool {
	account := f.Store.GetRepo(f.did)
	if f.move.Operation != nil || account.RevisionFloor == 0 {
		return false
	}
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if status, err := f.client.GetRepoStatus(probeContext, f.did); err != nil || !status.Active {
		return false
	}
	details, err := f.Store.ReadDetails(f.did)
	if pending := details.PendingImport; err == nil && pending.ReportedKey == f.move.Key && account.Rev >= pending.ReportedRev {
		return true
	}
	if !f.isDated() || !errors.Is(fetchErr, errAfterMove) {
		return false
	}
	return fetchErr == errNextAfterMove || account.Rev.Time().After(f.move.Time) || f.checkExportAddsOnlyLaterRecords(ctx, account) == nil
}

// checkExportAddsOnlyLaterRecords serves for a standard host, which has no history. Only a key dates a change in an export.
func (f fetcher) checkExportAddsOnlyLaterRecords(ctx context.Context, account *state.Repo) error {
	archive, err := f.client.GetRepo(ctx, f.did)
	if err != nil {
		return err
	}
	defer archive.Close()
	snapshot, err := repo.ReadSnapshot(http.MaxBytesReader(nil, archive, MaxImportBytes), repo.SnapshotOptions{SpoolDirectory: f.DataDir})
	if err != nil {
		return err
	}
	if err := f.verifyHead(snapshot.Head); err != nil || snapshot.Commit.Prev == account.Commit {
		return err
	}
	var keptCount int64
	err = snapshot.Walk(repo.SnapshotVisitor{Record: func(path string, id cid.CID, _ []byte) error {
		stored, err := contents.ReadRecord(f.Store.Group.Reader(), account.Storage, path)
		if err != nil || stored.CID == id {
			keptCount++
			return err
		}
		_, recordKey, _ := strings.Cut(path, "/")
		if createdAt, err := ids.ParseTID(recordKey); err != nil || stored.CID.Defined() || !createdAt.Time().After(f.move.Time) {
			return fmt.Errorf("the change of %s can precede the move", path)
		}
		return nil
	}})
	if err == nil && keptCount != account.RecordCount {
		return errors.New("a deletion can precede the move")
	}
	return err
}
