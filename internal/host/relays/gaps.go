package relays

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/host/transfer"
)

// gapTimeout bounds the request for one repository, which may be as large as an import.
const gapTimeout = time.Hour

// fillGaps reads what a relay has besides its stream, for each repository that the streams have left incomplete.
func (c *comparison) fillGaps(ctx context.Context, relay hostapi.Client) error {
	expectedRevs := maps.Clone(c.missingRevs)
	for did, rev := range c.skippedRevs {
		if account := c.Store.GetRepo(did); account == nil || account.Rev < rev {
			expectedRevs[did] = rev
		}
	}
	for did := range expectedRevs {
		if err := c.fillGap(ctx, relay, did); lacksMethod(err) {
			return nil // The repositories that no relay completes are fenced.
		} else if err != nil {
			return fmt.Errorf("reading the recovery data of %s: %w", did, err)
		}
	}
	return nil
}

func (c *comparison) fillGap(ctx context.Context, relay hostapi.Client, did ids.DID) (err error) {
	ctx, cancel := context.WithTimeout(ctx, gapTimeout)
	defer cancel()
	selected := hostapi.RecoveryRange{DID: did}
	var account *state.Account
	var heldKeys []signing.PublicKey
	if stored := c.Store.GetRepo(did); stored != nil {
		account, selected.Since = stored.Account, max(stored.Rev, stored.RevisionFloor)
		if account.SigningKey.Defined() {
			heldKeys = append(heldKeys, account.SigningKey.Public())
		}
	}
	if seal := c.seals[did]; seal != nil {
		account, heldKeys = seal.Account, append(heldKeys, seal.Account.SigningKey.Public())
	}
	now := c.Committer.Clock.Now()
	claims := servicetoken.Claims{Issuer: did, Audience: string(did), Method: hostapi.MethodGetRecoveryData, IssuedAt: now.Unix(), ExpiresAt: now.Add(pageTimeout).Unix()}
	if relay.XRPC.Token, err = servicetoken.Sign(claims, account.SigningKey); err != nil {
		return err
	}
	replayer := c.newReplayer(ctx)
	importExport := func(header hostapi.SectionHeader, archive *hostapi.SectionReader) error {
		// The export of an account that has left is its new host's, unless it precedes the seal.
		seal := c.seals[did]
		isForeign := account.OtherKey != "" && !c.hasUncomparedDeparture(account) && (seal == nil || header.Rev > getDepartureRev(seal))
		if header.Error != "" || isForeign {
			return nil
		}
		return c.importExport(ctx, did, archive, header.Requests, replayer)
	}
	replayFrames := func(_ hostapi.SectionHeader, frames *hostapi.SectionReader) error {
		return transfer.ReplayFrames(frames, func(frame []byte) error {
			// The relay's head may be below these frames, so they do not end at missingRevs. Above that, a key that only
			// the directory names may be the owner's, who could send frames through another host to end a takedown.
			if summary, _ := firehose.Peek(frame); summary.DID == did && (summary.Rev <= c.missingRevs[did] || isSignedByAny(frame, heldKeys)) {
				return c.replayFrame(ctx, replayer, summary, frame)
			}
			return nil
		})
	}
	return cmp.Or(relay.GetRecoveryData(ctx, selected, importExport, replayFrames), replayer.Flush())
}

func isSignedByAny(frame []byte, keys []signing.PublicKey) bool {
	checked, _, err := commit.CheckFrame(frame)
	return err == nil && slices.ContainsFunc(keys, func(key signing.PublicKey) bool { return checked.Commit.Verify(key) == nil })
}

// importExport ignores a completely received export that is invalid, or that is not a later head of this host.
func (c *comparison) importExport(ctx context.Context, did ids.DID, archive io.Reader, requests []byte, replayer *commit.Replayer) error {
	opened, isSealed, err := c.Store.GetSecrets().OpenExport(archive, did)
	if err != nil {
		return err
	}
	err = transfer.RestoreArchive(ctx, c.Backend, did, opened, func(change *commit.Change, checked repo.Checked) error {
		// An inactive account's head must not count as a commit after its seal, which would prove an activation.
		maxRev, err := c.Store.ReadSealTime(did)
		if seal := c.seals[did]; seal != nil {
			maxRev = seal.Rev
		}
		if err != nil || isSealed && checked.Commit.Rev > maxRev {
			return cmp.Or(err, errForeignCommit)
		}
		err = replayer.Accept(change, checked)
		change.PublishHead = isActiveAfter(change)
		if seal := c.seals[did]; seal != nil && !seal.Account.Fenced && !checked.Commit.Prev.Defined() && checked.Commit.Rev > state.PlaceholderRev {
			change.Set(state.BuildFirstCommitKey(did), []byte(checked.CID.String()))
		}
		change.MarkAllExecuted(did, requests, c.Committer.Clock.Now())
		return err
	})
	switch {
	case err == nil:
		c.noteRecovered(did, c.Store.GetRepo(did).Rev)
		return nil
	case errors.Is(err, commit.ErrNotReplayable) || errors.Is(err, state.ErrInvalidSealedExport) || xrpc.HasErrorName(err, "InvalidRequest"):
		c.Logger.Warn("ignoring a relay's export", "did", did, "error", err)
		_, err = io.Copy(io.Discard, archive)
		return err
	}
	return replayError{err}
}
