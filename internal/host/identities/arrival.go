package identities

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/blobs"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/host/transfer"
)

// selectOfferedKey returns the signing key that the account's next operation should name.
func selectOfferedKey(account *state.Repo) signing.PublicKey {
	if account.PendingSigningKey.Defined() {
		return account.PendingSigningKey.Public()
	}
	return account.SigningKey.Public()
}

func (s *Service) getRecommendedDIDCredentials(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	account, err := s.reconcile(r.Context(), account.DID)
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, plc.NewData(selectOfferedKey(account), account.Handle, s.PublicURL, s.Store.GetSecrets().PublicRotationKey))
}

// signPLCOperation durably fences the account before it releases an operation that would end this
// host's authority, because the holder can publish it at any time.
func (s *Service) signPLCOperation(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	var input struct {
		plc.Data
		Token string `json:"token"`
	}
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	if err := s.ConfirmOwner(r, account, input.Token); err != nil {
		return err
	}
	last, err := s.FetchLastOperation(r.Context(), account.DID)
	if err != nil {
		return err
	}
	data := mergeData(last.Data, input.Data)
	operation, err := s.signUpdate(account.DID, last, data)
	if err != nil {
		return err
	}
	if !s.namesThisHost(data) || data.SigningKey() != account.SigningKey.Public().DIDKey() {
		_, err := s.UpdateAccount(account.DID, func(change *commit.Change) error {
			change.Account.Fenced, change.Account.HasSignedMove = true, true
			return nil
		})
		if err != nil {
			return err
		}
	}
	return xrpc.WriteJSON(w, map[string]any{"operation": operation})
}

// mergeData returns current with the fields that are present in changes replaced.
func mergeData(current, changes plc.Data) plc.Data {
	if changes.RotationKeys != nil {
		current.RotationKeys = changes.RotationKeys
	}
	if changes.VerificationMethods != nil {
		current.VerificationMethods = changes.VerificationMethods
	}
	if changes.AlsoKnownAs != nil {
		current.AlsoKnownAs = changes.AlsoKnownAs
	}
	if changes.Services != nil {
		current.Services = changes.Services
	}
	return current
}

// migrationOptions extends the inputs of submitPlcOperation and activateAccount.
type migrationOptions struct {
	// SkipPreviousHost keeps the imported repository, whatever the previous host has.
	SkipPreviousHost bool `json:"skipPreviousHost"`
	// TrustPreviousHost sets transfer.Move.TrustRevisions.
	TrustPreviousHost bool `json:"trustPreviousHost"`
}

// submitPLCOperation fetches the previous host's last commits before it publishes the move. All that
// the previous host can supply then was issued while it had the authority to.
func (s *Service) submitPLCOperation(_ http.ResponseWriter, r *http.Request, account *state.Repo) error {
	var input struct {
		migrationOptions
		Operation *plc.Operation `json:"operation"`
	}
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	if input.Operation == nil || !account.DID.IsPLC() {
		return xrpc.InvalidRequest("operation is required, and the account must have a did:plc")
	}
	if data, key := input.Operation.Data, selectOfferedKey(account).DIDKey(); !s.namesThisHost(data) || data.SigningKey() != key {
		return xrpc.InvalidRequest("the operation must name the host %s and the signing key %s, as getRecommendedDidCredentials does", s.PublicURL, key)
	}
	if err := s.catchUp(r.Context(), account, input.migrationOptions); err != nil {
		return err
	}
	if err := s.SubmitOperation(r.Context(), account.DID, input.Operation); err != nil {
		return err
	}
	_, err := s.UpdateAccount(account.DID, func(change *commit.Change) error {
		change.Account.OtherHost, change.Account.OtherKey = "", ""
		change.Account.HasSignedMove, change.AnnounceIdentity = false, true
		return nil
	})
	return err
}

// catchUp fetches the previous host's last commits. It does not if the identity has changed twice
// since it named that host, which is how an owner takes an account away from a host that is not trusted.
func (s *Service) catchUp(ctx context.Context, account *state.Repo, options migrationOptions) error {
	if options.SkipPreviousHost || account.OtherHost == "" {
		return nil
	}
	if !account.DID.IsPLC() {
		return transfer.FetchRemainingCommits(ctx, s.Backend, account, transfer.Move{})
	}
	logContext, cancel := context.WithTimeout(ctx, backend.DirectoryTimeout)
	defer cancel()
	entries, err := s.Directory.FetchAuditLog(logContext, account.DID)
	if err != nil {
		return backend.ConvertDirectoryError(account.DID, err)
	}
	move := transfer.Move{TrustRevisions: options.TrustPreviousHost}
	for _, entry := range slices.Backward(entries[max(len(entries)-2, 0):]) {
		operation, createdAt, err := entry.Parse()
		if err != nil {
			return backend.ConvertDirectoryError(account.DID, err)
		}
		if operation.Data.SigningKey() == account.OtherKey {
			return transfer.FetchRemainingCommits(ctx, s.Backend, account, move)
		}
		move.Time = createdAt
	}
	return nil
}

func (s *Service) activateAccount(_ http.ResponseWriter, r *http.Request, account *state.Repo) error {
	body, err := xrpc.ReadBody(r, backend.MaxInputBytes)
	if err != nil {
		return err
	}
	var options migrationOptions
	if err := json.Unmarshal(body, &options); err != nil && len(body) > 0 {
		return xrpc.InvalidRequest("request body is not the expected JSON: %v", err)
	}
	if account.IsRotatingKey() {
		if account, err = s.reconcile(r.Context(), account.DID); err != nil {
			return err
		}
	}
	resolved, err := s.ResolveIdentity(r.Context(), account.DID)
	if err != nil {
		return err
	}
	key := s.findNamedKey(account.Account, resolved)
	if !key.Defined() {
		return xrpc.NewError(http.StatusBadRequest, "IncompatibleDidDoc",
			"the DID document of %s names the host %q and the key %q; publish those of getRecommendedDidCredentials first",
			account.DID, resolved.Host, resolved.SigningKey)
	}
	if err := s.revokeSignedOperations(r.Context(), account); err != nil {
		return err
	}
	// A recovery operation that restores the old key also disowns what the other host has written.
	isRecovery := account.PendingSigningKey.Defined() && key != account.PendingSigningKey
	if !isRecovery {
		if err := s.catchUp(r.Context(), account, options); err != nil {
			return err
		}
	}
	_, err = s.UpdateAccount(account.DID, func(change *commit.Change) error {
		updated := change.Account
		change.AnnounceIdentity = updated.Fenced
		change.SignHead = updated.Fenced || updated.RevisionFloor != 0
		updated.SigningKey, updated.PendingSigningKey = key, signing.PrivateKey{}
		updated.Deactivated, updated.Fenced, updated.HasSignedMove = false, false, false
		updated.OtherHost, updated.OtherKey = "", ""
		return nil
	})
	return err
}

// revokeSignedOperations cancels a move that signPLCOperation prepared and nobody has published. The
// signed operation names the last one as its predecessor, so publishing another makes it invalid.
func (s *Service) revokeSignedOperations(ctx context.Context, account *state.Repo) error {
	if !account.HasSignedMove {
		return nil
	}
	return s.updateDocument(ctx, account.DID, func(data plc.Data) plc.Data { return data })
}

func (s *Service) checkAccountStatus(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	resolved, err := s.ResolveIdentity(r.Context(), account.DID)
	isValid := err == nil && s.findNamedKey(account.Account, resolved).Defined()
	return s.ViewReadableRepo(r, string(account.DID), func(snapshot pebble.Reader, repo *state.Repo) error {
		referencedCount, uploadedCount, err := blobs.CountBlobs(snapshot, repo)
		if err != nil {
			return err
		}
		return xrpc.WriteJSON(w, map[string]any{
			"activated": !repo.Deactivated, "validDid": isValid, "repoCommit": repo.Commit, "repoRev": repo.Rev,
			"repoBlocks": 1 + repo.NodeCount + repo.RecordCount, "indexedRecords": repo.RecordCount, "privateStateValues": 0,
			"expectedBlobs": referencedCount, "importedBlobs": uploadedCount,
		})
	})
}
