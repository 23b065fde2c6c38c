package identities

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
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

// migrationOptions extends the inputs of submitPlcOperation and activateAccount.
type migrationOptions struct {
	// SkipPreviousHost keeps the imported repository, whatever the previous host has.
	SkipPreviousHost bool `json:"skipPreviousHost"`
	// TrustPreviousHost sets transfer.Move.TrustRevisions.
	TrustPreviousHost bool `json:"trustPreviousHost"`
}

// submitPLCOperation fences the previous host and fetches its last commits before it publishes the move.
// All that the previous host can supply then was issued while it had the authority to.
func (s *Service) submitPLCOperation(_ http.ResponseWriter, r *http.Request, account *state.Repo) error {
	var input struct {
		migrationOptions
		Operation *plc.Operation `json:"operation"`
	}
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	if input.Operation == nil || !account.DID.IsPLC() {
		return errOperationRequired
	}
	if data, key := input.Operation.Data, selectOfferedKey(account).DIDKey(); !s.namesThisHost(data) || data.SigningKey() != key {
		return xrpc.InvalidRequest("the operation must name the host %s and the signing key %s, as getRecommendedDidCredentials does", s.PublicURL, key)
	}
	if err := s.catchUp(r.Context(), account, input.migrationOptions, input.Operation); err != nil {
		return err
	}
	if err := s.SubmitOperation(r.Context(), account.DID, input.Operation); err != nil {
		return err
	}
	_, err := s.UpdateAccount(account.DID, func(change *commit.Change) error {
		change.Account.OtherHost, change.Account.OtherKey = "", ""
		change.AnnounceIdentity = true
		return nil
	})
	return err
}

// catchUp fetches the previous host's last commits. It does not if the identity has changed twice
// since it named that host, which is how an owner takes an account away from a host that is not trusted.
// operation is the move that is about to be published, or nil.
func (s *Service) catchUp(ctx context.Context, account *state.Repo, options migrationOptions, operation *plc.Operation) error {
	if options.SkipPreviousHost || account.OtherHost == "" {
		return nil
	}
	if !account.DID.IsPLC() {
		return transfer.FetchRemainingCommits(ctx, s.Backend, account, transfer.Move{IsUnilateral: true})
	}
	history, err := s.FetchHistory(ctx, account.DID)
	if err != nil {
		return err
	}
	// A move removes the previous host's rotation key, so a signer that stays is the owner.
	last := history.Head()
	if operation != nil && operation.CID != last.CID {
		last = plc.AcceptedOperation{Operation: operation, Signer: history.FindSigner(operation)}
	}
	move := transfer.Move{Operation: operation, TrustRevisions: options.TrustPreviousHost, IsUnilateral: slices.Contains(last.Data.RotationKeys, last.Signer)}
	for _, accepted := range slices.Backward(history.Operations[max(len(history.Operations)-2, 0):]) {
		if accepted.Data.SigningKey() == account.OtherKey {
			return transfer.FetchRemainingCommits(ctx, s.Backend, account, move)
		}
		move.Time = accepted.CreatedAt
	}
	return nil
}

// readOptionalJSON leaves input unchanged if the request has no body.
func readOptionalJSON(r *http.Request, input any) error {
	body, err := xrpc.ReadBody(r, backend.MaxInputBytes)
	if err != nil || len(body) == 0 {
		return err
	}
	if err := json.Unmarshal(body, input); err != nil {
		return xrpc.InvalidRequest("request body is not the expected JSON: %v", err)
	}
	return nil
}

func (s *Service) activateAccount(_ http.ResponseWriter, r *http.Request, account *state.Repo) (err error) {
	var input struct {
		migrationOptions
		handover.Precondition
	}
	if err := readOptionalJSON(r, &input); err != nil {
		return err
	}
	if account.IsRotatingKey() {
		if account, err = s.reconcile(r.Context(), account.DID); err != nil {
			return err
		}
	}
	if account.HasSignedMove {
		if err := s.revokeMoves(r.Context(), account); err != nil {
			return err
		}
	}
	o, key, err := s.observeIdentity(r.Context(), account)
	if err != nil {
		return err
	}
	// A recovery operation that restores the old key also disowns what the other host has written.
	if isRecovery := account.PendingSigningKey.Defined() && key != account.PendingSigningKey; o.IsNamed && !isRecovery {
		if err := s.catchUp(r.Context(), account, input.migrationOptions, nil); err != nil {
			return err
		}
	}
	_, err = s.UpdateAccount(account.DID, func(change *commit.Change) error {
		if s.isAwaitingImport(change.Current, o.History) && !input.SkipPreviousHost {
			return xrpc.NewError(http.StatusBadRequest, handover.ErrorRepoBehind,
				"this host has none of the records of %s; import an export, or send skipPreviousHost=true to start empty", account.DID)
		}
		// The owner of an account that is only fenced has been told what an activation gives up.
		if lacksCommits, err := s.Store.LacksCommits(change.Current); err != nil {
			return err
		} else if lacksCommits && change.Current.Deactivated && !input.SkipPreviousHost {
			return xrpc.NewError(http.StatusBadRequest, handover.ErrorRepoBehind,
				"this host lost the last commits of %s in a restore; import an export, or send skipPreviousHost=true to give them up", account.DID)
		}
		updated := change.Account
		change.AnnounceIdentity = updated.Fenced
		change.SignHead = updated.Fenced || updated.RevisionFloor != 0
		updated.SigningKey, updated.PendingSigningKey = key, signing.PrivateKey{}
		updated.OtherHost, updated.OtherKey, updated.HasSignedMove = "", "", false
		return s.applyTransition(change, func(h handover.Hosting) (handover.Hosting, error) { return h.Activate(o, input.Precondition) })
	})
	return err
}

// isAwaitingImport reports whether an account that has moved here, or that a restore has recovered, has only an
// empty first commit that was never published.
func (s *Service) isAwaitingImport(account *state.Repo, history plc.History) bool {
	if !account.Deactivated || !hasNoCopy(account) || len(history.Operations) == 0 || account.CommitSeq != 0 {
		return false
	}
	if genesis := history.Operations[0].Data; s.namesThisHost(genesis) && !findKey(account.Account, genesis.SigningKey()).Defined() {
		return false // The owner has created a new identity for this host.
	}
	head, err := repo.DecodeHead(account.Block)
	return err != nil || !head.Commit.Prev.Defined()
}

// revokeMoves publishes the operation that handover.Hosting.ShouldRevoke asks for.
func (s *Service) revokeMoves(ctx context.Context, account *state.Repo) error {
	details, err := s.Store.ReadDetails(account.DID)
	if err != nil {
		return err
	}
	o, _, err := s.observeIdentity(ctx, account)
	if err != nil {
		return err
	}
	// Format 2 recorded only that this host had signed a move.
	if isUnlisted := len(details.Moves) == 0 && o.IsNamed; !isUnlisted && !newHosting(account, details).ShouldRevoke(o) {
		return nil
	}
	err = s.updateDocument(ctx, account.DID, func(data plc.Data) plc.Data { return data })
	if xrpc.HasErrorName(err, errorNotRotationKey) {
		return nil // The activation reports the move that only the owner can cancel.
	}
	return err
}

func (s *Service) checkAccountStatus(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	o, _, err := s.observeIdentity(r.Context(), account)
	if err != nil && !xrpc.HasErrorName(err, "UnresolvableDid") {
		return err
	}
	return s.ViewReadableRepo(r, string(account.DID), func(snapshot pebble.Reader, repo *state.Repo) error {
		referencedCount, uploadedCount, err := blobs.CountBlobs(snapshot, repo)
		if err != nil {
			return err
		}
		lacksCommits, err := s.Store.LacksCommits(repo)
		if err != nil {
			return err
		}
		return xrpc.WriteJSON(w, map[string]any{
			"activated": !repo.Deactivated, "validDid": o.IsNamed, "repoCommit": repo.Commit, "repoRev": repo.Rev,
			"repoBlocks": 1 + repo.NodeCount + repo.RecordCount, "indexedRecords": repo.RecordCount, "privateStateValues": 0,
			"expectedBlobs": referencedCount, "importedBlobs": uploadedCount,
			"lacksCommits": lacksCommits,
		})
	})
}
