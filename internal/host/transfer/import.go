// Package transfer brings in repository contents that were signed elsewhere or earlier: a user's
// import, the last commits of a previous host, and commits that an old disk lacks.
// Its functions run on the leader and are safe for concurrent use.
package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/admission"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/preferences"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/ratelimit"
)

// Limits of imports.
const (
	MaxImportBytes       = 4 << 30
	MaxConcurrentImports = 8
)

// Register adds the package's route.
func Register(b *backend.Backend) {
	importRepo := func(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
		if err := checkImportable(account); err != nil {
			return err
		}
		if err := b.Limits.Imports.Take(string(account.DID), 1); err != nil {
			return err
		}
		body, err := admission.OpenUpload(w, r, MaxImportBytes)
		if err != nil {
			return err
		}
		// The owner vouches for the contents, which may be from a backup under a former key. Activation signs them again.
		return importArchive(r.Context(), b, account.DID, mutation.ByOwner(r, account), body, acceptAnyHead, func(change *commit.Change, head repo.Head) error {
			return cmp.Or(checkNotDelayed(r, change.Current, head), recordReturn(b, r, change), preferences.AddMovers(b.Store, change, b.Auth.FindClaims(r).SessionID))
		})
	}
	limit := admission.LimitConcurrencyPerAccount(b.Auth, "imports", MaxConcurrentImports)
	b.Router.Procedure("com.atproto.repo.importRepo", b.Store.ServeUpdate(limit(b.Authenticate(importRepo))))
}

// recordReturn stores the arrival of an account that has moved away, whose return can begin with an import.
func recordReturn(b *backend.Backend, r *http.Request, change *commit.Change) error {
	if !change.Current.HasDeparted() || !b.Store.HasFormat(state.Format5) {
		return nil
	}
	signup, err := b.Store.ReadSignup(change.DID)
	signup.CreatedAt, signup.Address = b.Committer.Clock.Now(), ratelimit.GetClientKey(r)
	change.SetSignup(change.DID, signup)
	return err
}

func checkImportable(account *state.Repo) error {
	if !account.IsDeactivated() && !account.HasDeparted() {
		return xrpc.InvalidRequest("an import replaces the whole repository of %s; call deactivateAccount first", account.DID)
	}
	return nil
}

// checkNotDelayed keeps a delayed import from replacing a later one of the same move.
func checkNotDelayed(r *http.Request, current *state.Repo, head repo.Head) error {
	if r.Header.Get(handover.ExpectedVersionHeader) == "" && current.IsFenced() && current.RevisionFloor != 0 && head.Commit.Rev < current.Rev {
		return xrpc.NewError(http.StatusBadRequest, "InvalidSwap",
			"the archive has revision %s, and an earlier import has %s; to go back, send the migrationVersion of checkAccountStatus in the header %s",
			head.Commit.Rev, current.Rev, handover.ExpectedVersionHeader)
	}
	return nil
}

// importArchive replaces the repository of a deactivated account, atomically, if accept allows its head before the
// transfer, and confirm, unless it is nil, after it.
func importArchive(
	ctx context.Context, b *backend.Backend, did ids.DID, principal mutation.Principal, archive io.Reader,
	accept func(repo.Head) error, confirm func(*commit.Change, repo.Head) error,
) error {
	return replaceRepo(ctx, b, b.Store.BeginStaging(), did, principal, archive, accept, func(change *commit.Change, head repo.Head) error {
		change.Account.RevisionFloor = cmp.Or(change.Account.RevisionFloor, change.Current.Rev)
		if err := cmp.Or(checkImportable(change.Current), change.Account.Apply(handover.Deactivated{}), recordPendingImport(b, change, head.CID, 0)); err != nil || confirm == nil {
			return err
		}
		return confirm(change, head)
	})
}

// recordPendingImport keeps the stored FetchedRev if fetchedRev is 0.
func recordPendingImport(b *backend.Backend, change *commit.Change, head cid.CID, fetchedRev ids.TID) error {
	details, err := b.Store.ReadDetails(change.DID)
	pending := details.PendingImport
	pending.Commit, pending.FetchedRev = head.String(), cmp.Or(fetchedRev, pending.FetchedRev)
	if err != nil || pending == details.PendingImport || change.Account.RevisionFloor == 0 {
		return err
	}
	details.PendingImport = pending
	return change.SetDetails(details)
}

// RestoreArchive replaces a repository with a later export of this host, atomically.
// accept is that of a commit.Replayer. The error for an invalid archive is InvalidRequest.
func RestoreArchive(ctx context.Context, b *backend.Backend, did ids.DID, archive io.Reader, accept func(*commit.Change, repo.Checked) error) error {
	staging := b.Store.BeginStaging()
	staging.IgnoresArchive = true
	return replaceRepo(ctx, b, staging, did, mutation.ByHost(did), archive, acceptAnyHead, func(change *commit.Change, head repo.Head) error {
		if head.Commit.Rev <= change.Current.Rev {
			return fmt.Errorf("%w: the export has rev=%s, expected above %s", commit.ErrNotReplayable, head.Commit.Rev, change.Current.Rev)
		}
		change.IsRecovery = true
		return accept(change, repo.Checked{Head: head})
	})
}

func acceptAnyHead(repo.Head) error { return nil }

// replaceRepo stages an archive whose head accept allows, and then switches to it with the change that modify completes.
func replaceRepo(
	ctx context.Context, b *backend.Backend, staging *state.Staging, did ids.DID, principal mutation.Principal, archive io.Reader,
	accept func(repo.Head) error, modify func(*commit.Change, repo.Head) error,
) error {
	snapshot, err := repo.ReadSnapshot(archive, repo.SnapshotOptions{SpoolDirectory: b.DataDir})
	if err != nil {
		return convertArchiveError(err)
	}
	if snapshot.Commit.DID != did {
		return xrpc.InvalidRequest("the archive is the repository of %s, expected %s", snapshot.Commit.DID, did)
	}
	if err := accept(snapshot.Head); err != nil {
		return err
	}
	defer staging.Discard()
	head, err := stageSnapshot(ctx, staging, snapshot)
	if err != nil {
		return convertArchiveError(err)
	}
	_, err = b.Mutate(principal, func(change *commit.Change) error {
		staging.Publish(change.Command)
		if change.Current.Commit.Defined() {
			change.DeletePrefix(change.Current.Storage.Prefix())
		}
		change.Head = &head
		return modify(change, snapshot.Head)
	})
	return err
}

func stageSnapshot(ctx context.Context, staging *state.Staging, snapshot *repo.Snapshot) (state.Head, error) {
	head := state.NewHead(snapshot.Head, staging.Storage, 0, 0)
	var rows []state.Row
	err := snapshot.Walk(repo.SnapshotVisitor{
		Node: func(_ cid.CID, block []byte) error {
			head.NodeCount++
			rows = contents.AppendNodeRow(rows[:0], staging.Storage, block)
			return staging.Add(ctx, rows...)
		},
		Record: func(path string, id cid.CID, record []byte) error {
			head.RecordCount++
			rows = contents.AppendRecordRows(rows[:0], staging.Storage, path, id, record)
			return staging.Add(ctx, rows...)
		},
	})
	if err != nil {
		return head, err
	}
	return head, staging.Flush(ctx)
}

func convertArchiveError(err error) error {
	if errors.Is(err, repo.ErrInvalid) || errors.Is(err, repo.ErrIncomplete) {
		return xrpc.InvalidRequest("the archive was not imported: %v", err)
	}
	return err
}
