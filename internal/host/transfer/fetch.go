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
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/blobs"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/netclient"
)

const (
	// probeTimeout is how long a previous host has to report its head.
	probeTimeout   = 20 * time.Second
	listingTimeout = time.Minute
	fetchTimeout   = 10 * time.Minute
	// refreshTimeout is how long a previous host that is no longer needed has to read the published move.
	refreshTimeout = 5 * time.Second
)

var (
	errAfterMove = errors.New("a commit is dated after the move; trustPreviousHost=true gives up such commits, and fetches the earlier ones")
	// errNextAfterMove means that the commit which directly follows the stored head is the one.
	errNextAfterMove = fmt.Errorf("%w", errAfterMove)
	errUnprovenTime  = errors.New("the identity has already moved, and only that host's word dates the commit before the move; " +
		"trustPreviousHost=true accepts it")
)

// Move is a change of an identity that ends the previous host's authority.
type Move struct {
	// Host and Key, a did:key, are what the identity named before.
	Host, Key string
	// Operation is set if this host is about to publish the move. Otherwise it is published, and Time says when, unless
	// the identity is a did:web.
	Operation *plc.Operation
	Time      time.Time
	// TrustRevisions accepts the commits whose revision precedes a published move, and gives up the later ones. The
	// previous host chooses revisions, so it could have signed such a commit later.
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

// FetchResult describes the previous host after FetchRemainingCommits.
type FetchResult struct {
	// IsFinal is false if it may accept further writes.
	IsFinal bool
	// OmittedRev, if set, is its revision, whose last commits follow the move and were not adopted.
	OmittedRev ids.TID
	// Source is the head that it has reported.
	Source hostapi.SignedHead
	// fenced is set if it has acknowledged a move that was not published yet.
	fenced *fetcher
}

// FetchUnreferencedBlobs follows the publication of the move, before which the previous host cannot authenticate this one.
// No record needs those blobs, so a failure does not stop the move.
func (r FetchResult) FetchUnreferencedBlobs(ctx context.Context) {
	if r.fenced == nil {
		return
	}
	f := *r.fenced
	f.move.Operation = nil
	probeContext, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	if _, err := f.fenceSource(probeContext); err == nil {
		blobs.FetchUnreferencedBlobs(ctx, f.Backend, f.did, f.client.XRPC)
	}
}

// FetchRemainingCommits brings an incoming account up to the head of its previous host, with the blobs. It fails rather
// than lose an acknowledged write.
func FetchRemainingCommits(ctx context.Context, b *backend.Backend, account *state.Repo, move Move) (result FetchResult, err error) {
	key, err := signing.ParseDIDKey(move.Key)
	if err != nil || move.Host == "" {
		return FetchResult{IsFinal: true}, nil // There is no previous host whose commits could be verified.
	}
	// An account that returns may never have been deactivated here.
	account, err = b.Mutate(mutation.ByHost(account.DID), func(change *commit.Change) error {
		return change.Account.Apply(handover.Deactivated{})
	})
	if err != nil {
		return result, err
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	f := fetcher{Backend: b, did: account.DID, client: hostapi.NewClient(b.Network.HTTP(), move.Host), key: key, move: move}
	if f.client.XRPC.Header, err = buildSuccessorHeader(b, account, move.Host); err != nil {
		return result, err
	}
	reported, isFinal, err := f.fetchFinalHead(ctx)
	latest := reported.Rev
	switch {
	case xrpc.HasErrorName(err, handover.ErrorInvalidMove, handover.ErrorMoveInProgress, handover.ErrorRepoBehind):
		return result, err
	case xrpc.HasErrorName(err, "RepoNotFound"):
		b.Logger.Warn("the previous host does not have the account; continuing without it", "did", account.DID, "host", move.Host)
		return FetchResult{IsFinal: true}, ctx.Err()
	case err != nil:
		return result, xrpc.NewError(http.StatusBadGateway, "UpstreamFailure",
			"%s did not report its last revision (%v); try again, or import an export and send skipPreviousHost=true", move.Host, err)
	}
	if err := f.fetchCommits(ctx, account, latest); err != nil && !f.lacksOnlyLaterCommits(ctx, err) {
		if err := f.recordReportedRev(latest); err != nil {
			return result, err
		}
		return result, xrpc.NewError(http.StatusBadRequest, handover.ErrorRepoBehind,
			"%s has revision %s, which could not be fetched (%v); import a new export, or send skipPreviousHost=true to go on without it",
			move.Host, latest, err)
	}
	account, err = b.Mutate(mutation.ByHost(account.DID), func(change *commit.Change) error {
		return cmp.Or(recordPendingImport(b, change, change.Current.Commit, min(latest, change.Current.Rev)), InheritLostRevs(b.Store, change, reported.ListLostRevs()))
	})
	if err != nil {
		return result, err
	}
	if err := blobs.FetchMissingBlobs(ctx, b, account.DID, f.client.XRPC); err != nil {
		return result, xrpc.NewError(http.StatusBadGateway, "UpstreamFailure",
			"a blob could not be copied from %s (%v); try again, upload those of listMissingBlobs, or send skipPreviousHost=true", move.Host, err)
	}
	if move.Operation == nil {
		blobs.FetchUnreferencedBlobs(ctx, b, account.DID, f.client.XRPC)
	} else if isFinal {
		result.fenced = &f
	}
	if result.IsFinal, result.Source = isFinal, reported; latest > account.Rev {
		result.OmittedRev = latest
		b.Logger.Warn("the previous host has commits that follow the move, and they are not adopted", "did", account.DID, "host", move.Host, "rev", latest)
	}
	return result, nil
}

// buildSuccessorHeader signs with the key that this host offers for the move.
func buildSuccessorHeader(b *backend.Backend, account *state.Repo, previousHost string) (http.Header, error) {
	now := b.Committer.Clock.Now()
	token, err := servicetoken.Sign(servicetoken.Claims{
		Issuer: account.DID, Audience: netclient.WebDID(previousHost), Method: handover.SuccessorMethod, IssuedAt: now.Unix(), ExpiresAt: now.Add(fetchTimeout).Unix(),
	}, cmp.Or(account.PendingSigningKey(), account.SigningKey()))
	return http.Header{handover.SuccessorHeader: {token}}, err
}

func (f fetcher) fetchCommits(ctx context.Context, account *state.Repo, latest ids.TID) error {
	if isImported := account.RevisionFloor != 0; !isImported {
		return f.importExport(ctx)
	}
	if latest <= account.Rev {
		return nil
	}
	if f.isDated() && !f.move.TrustRevisions {
		f.replayRelayedCommits(ctx)
		if account = f.Store.GetRepo(f.did); latest <= account.Rev {
			return nil
		}
	}
	err := f.replayCommits(ctx, account.Rev)
	if errors.Is(err, errAfterMove) && f.move.TrustRevisions {
		return nil
	}
	// An export whose head is dated after the move cannot show which of its records precede it.
	if err != nil && !errors.Is(err, errAfterMove) && !errors.Is(err, errUnprovenTime) || err == nil && f.Store.GetRepo(f.did).Rev < latest {
		return f.importExport(ctx)
	}
	if errors.Is(err, errAfterMove) {
		return errNextAfterMove
	}
	return err
}

// fetchFinalHead first stops the previous host's writes, if that host can.
func (f fetcher) fetchFinalHead(ctx context.Context) (head hostapi.SignedHead, isFenced bool, err error) {
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if isFenced, err = f.fenceSource(probeContext); err != nil {
		return head, false, err
	}
	head, err = f.fetchHead(ctx)
	return head, isFenced, err
}

// FetchRevision returns the revision of did on the host at hostURL, whatever the account's status there.
func FetchRevision(ctx context.Context, b *backend.Backend, did ids.DID, hostURL string) (ids.TID, error) {
	release, err := b.ReserveConnection()
	if err != nil {
		return 0, err
	}
	defer release()
	head, err := fetcher{Backend: b, did: did, client: hostapi.NewClient(b.Network.HTTP(), hostURL), move: Move{Host: hostURL}}.fetchHead(ctx)
	return head.Rev, err
}

// fetchHead prefers the extension, which also reports the revision of a deactivated repository. A standard host's head has only Rev.
func (f fetcher) fetchHead(ctx context.Context) (head hostapi.SignedHead, _ error) {
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	heads, err := f.client.GetHeads(probeContext, []ids.DID{f.did})
	switch {
	case hostapi.IsUnsupported(err):
		latest, err := f.client.GetLatestCommit(probeContext, f.did)
		if head.Rev = latest.Rev; xrpc.HasErrorName(err, "RepoDeactivated", "RepoTakendown", "RepoSuspended") {
			head.Rev, err = f.findListedRevision(ctx, err)
		}
		return head, err
	case err != nil:
		return head, err
	case heads[0].Status == hostapi.StatusDesynchronized:
		return head, xrpc.NewError(http.StatusBadRequest, handover.ErrorRepoBehind,
			"%s lost the last commits of %s in a restore; import an export that has them, or give them up, and send skipPreviousHost=true", f.move.Host, f.did)
	case heads[0].Rev == 0:
		return head, state.NewRepoNotFound(string(f.did))
	}
	return heads[0], nil
}

// fenceSource announces the move, or has the previous host read a published one at once.
func (f fetcher) fenceSource(ctx context.Context) (isFenced bool, err error) {
	if f.move.Operation != nil {
		return handover.RequestFence(ctx, f.client.XRPC, handover.FenceInput{DID: f.did, Operation: f.move.Operation})
	}
	err = f.client.XRPC.Procedure(ctx, "com.atproto.identity.refreshIdentity", map[string]ids.DID{"identifier": f.did}, nil)
	if hostapi.IsUnsupported(err) {
		return false, nil
	}
	return false, err
}

// findListedRevision reads listRepos, the one standard method that reports the revision of an inactive repository.
// It returns refusal if that fails.
func (f fetcher) findListedRevision(ctx context.Context, refusal error) (ids.TID, error) {
	const pageSize = 1000
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	for cursor := ""; ; {
		page, err := f.client.ListRepos(ctx, cursor, pageSize)
		for _, listed := range page.Repos {
			if listed.DID == f.did && listed.Rev != 0 {
				return listed.Rev, nil
			}
		}
		if cursor = page.Cursor; err != nil || cursor == "" || len(page.Repos) == 0 {
			return 0, refusal
		}
	}
}

func (f fetcher) acceptHead(head repo.Head) error {
	switch {
	case f.move.Operation != nil:
	case !f.move.Time.IsZero() && head.Commit.Rev.Time().After(f.move.Time):
		return errAfterMove
	case !f.move.TrustRevisions:
		return errUnprovenTime
	}
	return f.verifyHead(head)
}

func (f fetcher) verifyHead(head repo.Head) error {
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
		if header.MayFollowMove {
			return errors.New("a relay with --standard-directory cannot prove that a commit precedes the move")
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
	return importArchive(ctx, f.Backend, f.did, mutation.ByHost(f.did), http.MaxBytesReader(nil, archive, MaxImportBytes), f.acceptHead, nil)
}
