package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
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

// Move is a published operation that ended the previous host's authority. It is zero if there is none yet.
type Move struct {
	Time time.Time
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
// move, or has now if move is zero. A previous host that does not respond is skipped. One that
// reports a later head and does not supply it is an error, because acknowledged writes would be lost.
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
	latest, err := f.probeRevision(ctx)
	if err != nil {
		b.Logger.Warn("the previous host did not report a head; continuing with the imported repository",
			"did", account.DID, "host", account.OtherHost, "error", err)
		return ctx.Err()
	}
	isImported := account.RevisionFloor != 0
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
	return xrpc.NewError(http.StatusBadRequest, "RepoBehind",
		"%s has revision %s, which could not be fetched (%v); import a new export, or send skipPreviousHost=true to go on without it",
		account.OtherHost, latest, err)
}

// probeRevision prefers the extension, which also reports the revision of a deactivated repository.
func (f fetcher) probeRevision(ctx context.Context) (ids.TID, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	heads, err := f.client.GetHeads(ctx, []ids.DID{f.did})
	if hostapi.IsUnsupported(err) {
		latest, err := f.client.GetLatestCommit(ctx, f.did)
		return latest.Rev, err
	}
	if err != nil {
		return 0, err
	}
	if heads[0].Rev == 0 || heads[0].Status == hostapi.StatusTakendown {
		return 0, fmt.Errorf("the repository has status %q", heads[0].Status)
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
