package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/host/directoryclient"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/netclient"
)

// isOwnCommit reports whether signed has a key that the account holds, or that its identity has named together with
// this host. Only the former proves that the disk is old, since an owner can name any key. It stores that proof, so it must
// not be called inside a commit.Change. A commit that a restore has given up on purpose does not count.
func (c *comparison) isOwnCommit(ctx context.Context, account *state.Repo, signed *repo.Commit) (_ bool, err error) {
	if signed.DID != account.DID || c.record.isGivenUp(signed.Rev) {
		return false, nil
	}
	if isSignedByAny(signed, listHeldKeys(account)) {
		if c.provesOldDisk(account, signed.Rev) {
			err = c.noteProof(ctx)
		}
		return true, err
	}
	if c.record.Cause == CauseReboot && account.OtherKey() != "" { // A reboot needs no directory for the accounts that have left.
		return false, nil
	}
	keys, isFetched := c.directoryKeys[account.DID]
	if !isFetched {
		if keys, err = c.fetchDirectoryKeys(ctx, account.DID); err != nil {
			return false, fmt.Errorf("reading the former keys of %s: %w", account.DID, err)
		}
		c.directoryKeys[account.DID] = keys
	}
	return isSignedByAny(signed, keys), nil
}

func isSignedByPreviousHost(signed *repo.Commit, account *state.Repo) bool {
	key, err := signing.ParseDIDKey(account.OtherKey())
	return err == nil && signed.DID == account.DID && signed.Verify(key) == nil
}

func listHeldKeys(account *state.Repo) (keys []signing.PublicKey) {
	for _, key := range []signing.PrivateKey{account.SigningKey(), account.PendingSigningKey()} {
		if key.Defined() {
			keys = append(keys, key.Public())
		}
	}
	return keys
}

func isSignedByAny(signed *repo.Commit, keys []signing.PublicKey) bool {
	return slices.ContainsFunc(keys, func(key signing.PublicKey) bool { return signed.Verify(key) == nil })
}

// provesOldDisk takes the revision of a commit that a key of account has signed. An earlier recovery may have fenced the
// account for that commit, or given it up.
func (c *comparison) provesOldDisk(account *state.Repo, rev ids.TID) bool {
	isLacking := rev > getStoredRev(account) || c.mayBeSkipped(account, rev)
	return isLacking && !account.IsFenced() && rev.Time().After(c.record.LostBefore) && !c.isCurrentHistory(rev)
}

// isCurrentHistory reports whether the host may have signed rev since the recovery began.
func (c *comparison) isCurrentHistory(rev ids.TID) bool {
	return c.isLate() && !rev.Time().Before(c.record.StartedAt)
}

// noteProof must precede the replay of the commit that is the proof, after which it proves nothing.
func (c *comparison) noteProof(ctx context.Context) (err error) {
	if c.record.Cause == CauseReboot {
		c.record, err = c.updateRecord(ctx, nil, record.noteProof)
	}
	return err
}

// fetchDirectoryKeys returns the signing keys that the identity has named together with this host.
func (c *comparison) fetchDirectoryKeys(ctx context.Context, did ids.DID) (keys []signing.PublicKey, err error) {
	if !did.IsPLC() {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, directoryclient.Timeout)
	defer cancel()
	_, err = c.Directory.VisitOperations(ctx, did, func(operation plc.AcceptedOperation) {
		if key, err := signing.ParseDIDKey(operation.Data.SigningKey()); err == nil && c.isNamedBy(operation.Data) {
			keys = append(keys, key)
		}
	})
	if errors.Is(err, plc.ErrNotFound) {
		return nil, nil
	}
	return keys, err
}

func (s *Service) isNamedBy(data plc.Data) bool {
	hostURL, err := netclient.NormalizeURL(data.Host())
	return err == nil && hostURL == s.PublicURL
}
