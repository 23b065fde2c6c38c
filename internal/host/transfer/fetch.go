package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

const (
	// probeTimeout is how long a previous host has to report its head before it counts as gone.
	probeTimeout = 5 * time.Second
	fetchTimeout = 10 * time.Minute
)

var (
	errAfterMove    = errors.New("the commit was issued after the identity moved")
	errUnprovenTime = errors.New("the identity has already moved, and only that host's word dates the commit before the move; " +
		"trustPreviousHost=true accepts it")
)

// Move is an operation that ends the previous host's authority.
type Move struct {
	// Operation is set if this host is about to publish the move, and Time if it has been published.
	Operation *plc.Operation
	Time      time.Time
	// IsUnilateral is set if the owner has signed the move, as is necessary if the previous host is gone.
	IsUnilateral bool
	// TrustRevisions accepts commits whose revision precedes Time. The previous host chooses
	// revisions, so it could have signed such a commit later.
	TrustRevisions bool
}

// ReplayFrames calls replay with each frame of a getCommits section.
func ReplayFrames(frames *hostapi.SectionReader, replay func(frame []byte) error) error {
	for {
		frame, err := frames.NextChunk()
		if err == io.EOF {
			return nil
		}
		if err == nil {
			err = replay(frame)
		}
		if err != nil {
			return err
		}
	}
}

// fetcher copies what an incoming account's previous host has beyond the imported head.
type fetcher struct {
	*backend.Backend
	did    ids.DID
	client hostapi.Client
	key    signing.PublicKey
	move   Move
}

// FetchRemainingCommits brings an incoming account up to the head that its previous host had at
// move, or has now if move is not published. It fails rather than lose acknowledged writes. Only after an import
// does it skip a previous host that hides the repository, or that fails to respond to a unilateral move.
func FetchRemainingCommits(ctx context.Context, b *backend.Backend, account *state.Repo, move Move) error {
	key, err := signing.ParseDIDKey(account.OtherKey)
	if err != nil || account.OtherHost == "" || account.OtherHost == b.PublicURL {
		return nil // There is no previous host whose commits could be verified.
	}
	// An account that returns may never have been deactivated here.
	account, err = b.UpdateAccount(account.DID, func(change *commit.Change) error {
		change.Account.Deactivated = true
		return nil
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	f := fetcher{Backend: b, did: account.DID, client: hostapi.NewClient(b.Network.HTTP(), account.OtherHost), key: key, move: move}
	isImported := account.RevisionFloor != 0
	latest, err := f.fetchFinalRevision(ctx)
	if xrpc.HasErrorName(err, handover.ErrorInvalidMove, handover.ErrorMoveInProgress) {
		return err
	}
	isAbsent, isHidden := xrpc.HasErrorName(err, "RepoNotFound"), xrpc.HasErrorName(err, "RepoDeactivated", "RepoTakendown")
	if isAbsent || err != nil && isImported && (isHidden || move.IsUnilateral) {
		b.Logger.Warn("the previous host did not report a head; continuing with the imported repository",
			"did", account.DID, "host", account.OtherHost, "error", err)
		return ctx.Err()
	}
	if err != nil {
		return xrpc.NewError(http.StatusBadGateway, "UpstreamFailure",
			"%s did not report its last revision (%v); try again, or import an export and send skipPreviousHost=true", account.OtherHost, err)
	}
	if isImported && latest <= account.Rev {
		return nil
	}
	if isImported {
		err = f.replayCommits(ctx, account.Rev)
	}
	if !isImported || err != nil && !errors.Is(err, errAfterMove) && !errors.Is(err, errUnprovenTime) {
		err = f.importExport(ctx)
	}
	if err == nil || isImported && errors.Is(err, errAfterMove) {
		return nil
	}
	return xrpc.NewError(http.StatusBadRequest, handover.ErrorRepoBehind,
		"%s has revision %s, which could not be fetched (%v); import a new export, or send skipPreviousHost=true to go on without it",
		account.OtherHost, latest, err)
}

// fetchFinalRevision first fences the previous host, if the move is not published. It prefers the extension,
// which also reports the revision of a deactivated repository.
func (f fetcher) fetchFinalRevision(ctx context.Context) (ids.TID, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if f.move.Operation != nil {
		if _, err := handover.RequestFence(ctx, f.client.XRPC, handover.FenceInput{DID: f.did, Operation: f.move.Operation}); err != nil {
			return 0, err
		}
	}
	heads, err := f.client.GetHeads(ctx, []ids.DID{f.did})
	if hostapi.IsUnsupported(err) {
		latest, err := f.client.GetLatestCommit(ctx, f.did)
		return latest.Rev, err
	}
	if err != nil {
		return 0, err
	}
	if heads[0].Rev == 0 {
		return 0, state.NewRepoNotFound(string(f.did))
	}
	return heads[0].Rev, nil
}

func (f fetcher) acceptHead(head repo.Head) error {
	switch {
	case f.move.Time.IsZero():
	case head.Commit.Rev.Time().After(f.move.Time):
		return errAfterMove
	case !f.move.TrustRevisions:
		return errUnprovenTime
	}
	if head.Commit.DID != f.did {
		return fmt.Errorf("the commit belongs to %s", head.Commit.DID)
	}
	return head.Commit.Verify(f.key)
}

func (f fetcher) replayCommits(ctx context.Context, since ids.TID) error {
	accept := func(current *state.Repo, checked repo.Checked) error {
		return cmp.Or(f.acceptHead(checked.Head), checkImportable(current))
	}
	batch := hostapi.CommitBatch{Repos: []hostapi.CommitRange{{DID: f.did, Since: since}}}
	return f.client.GetCommits(ctx, batch, func(header hostapi.SectionHeader, frames *hostapi.SectionReader) error {
		if header.Error != "" {
			return fmt.Errorf("getCommits reported %.40q", header.Error)
		}
		return ReplayFrames(frames, func(frame []byte) error { return f.Committer.Replay(frame, false, accept) })
	})
}

func (f fetcher) importExport(ctx context.Context) error {
	archive, err := f.client.GetRepo(ctx, f.did)
	if err != nil {
		return err
	}
	defer archive.Close()
	return importArchive(ctx, f.Backend, f.did, http.MaxBytesReader(nil, archive, MaxImportBytes), f.acceptHead)
}
