package identities

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/blobs"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/preferences"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/host/transfer"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/replication"
)

// selectOfferedKey returns the signing key that the account's next operation should name.
func selectOfferedKey(account *state.Repo) signing.PublicKey {
	if account.PendingSigningKey().Defined() {
		return account.PendingSigningKey().Public()
	}
	return account.SigningKey().Public()
}

func (s *Service) getRecommendedDIDCredentials(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	account, err := s.reconcile(r.Context(), account.DID)
	if err == nil && account.HasDeparted() { // The key for a return was stored with the fence.
		err = s.Store.Group.WaitUntilArchived(r.Context())
	}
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
	// The previous host's fence, and the operation, cannot be undone if the archive then refuses the next step.
	if err := s.Store.Group.WaitUntilArchiveIsAvailable(r.Context()); err != nil {
		return err
	}
	fetched, err := s.catchUp(r.Context(), account, input.migrationOptions, input.Operation)
	if err != nil {
		return convertArchiveRefusal(err)
	}
	if err := s.publishOperation(r.Context(), account.DID, input.Operation); err != nil {
		return err
	}
	if err := s.revokeFormerAccess(r, account); err != nil {
		return convertErrorAfterEffect(err)
	}
	_, err = s.Mutate(mutation.ByHost(account.DID), func(change *commit.Change) error {
		if change.AnnounceIdentity = true; !fetched.IsFinal { // The activation then asks the previous host again.
			return nil
		}
		return change.Account.Apply(handover.PreviousHostFinished{})
	})
	if err == nil {
		fetched.FetchUnreferencedBlobs(r.Context())
	}
	return convertErrorAfterEffect(err)
}

// catchUp fetches the previous host's last commits, or fails. operation is the move that is about to be published, or nil.
func (s *Service) catchUp(ctx context.Context, account *state.Repo, options migrationOptions, operation *plc.Operation) (fetched transfer.FetchResult, err error) {
	if options.SkipPreviousHost || account.OtherHost() == "" || account.OtherHost() == s.PublicURL {
		return transfer.FetchResult{IsFinal: true}, nil
	}
	move := transfer.Move{Host: account.OtherHost(), Key: account.OtherKey()}
	if account.DID.IsPLC() {
		history, err := s.FetchHistory(ctx, account.DID)
		if err != nil {
			return fetched, err
		}
		move = s.findMove(account, history, operation)
	}
	move.TrustRevisions = options.TrustPreviousHost
	return transfer.FetchRemainingCommits(ctx, s.Backend, account, move)
}

// findMove returns the last move to this host among operation, which may be nil, and its ancestors. Its Host is empty if
// there is none.
func (s *Service) findMove(account *state.Repo, history plc.History, operation *plc.Operation) (move transfer.Move) {
	next := history.Head().CID
	if operation != nil && history.FindOperation(operation.CID) == nil {
		move.Operation = operation
		if history.FindOperation(operation.Prev) != nil { // Otherwise the previous host or the directory refuses it.
			next = operation.Prev
		}
	}
	for _, accepted := range slices.Backward(history.Operations) {
		if accepted.CID != next {
			continue
		}
		hostURL, err := netclient.NormalizeURL(accepted.Data.Host())
		_, keyErr := signing.ParseDIDKey(accepted.Data.SigningKey())
		switch {
		case hostURL != s.PublicURL && err == nil && keyErr == nil:
			move.Host, move.Key = hostURL, accepted.Data.SigningKey()
			return move
		case account.PendingSigningKey().Defined() && findKey(account.Account, accepted.Data.SigningKey()) == account.SigningKey():
			return transfer.Move{} // A recovery has nullified the departure.
		}
		next, move.Operation, move.Time = accepted.Prev, nil, accepted.CreatedAt
	}
	return transfer.Move{}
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

func (s *Service) activateAccount(w http.ResponseWriter, r *http.Request, account *state.Repo) (err error) {
	var input struct {
		migrationOptions
		handover.Precondition
		// LostRevs are the revisions that the source of the import has reported as lost.
		LostRevs []hostapi.RevRange `json:"lostRevs"`
	}
	if err := readOptionalJSON(r, &input); err != nil {
		return err
	}
	if err := s.Store.Group.WaitUntilArchiveIsAvailable(r.Context()); err != nil {
		return err
	}
	defer func() { err = convertArchiveRefusal(err) }() // Any step may follow an effect.
	if account.IsRotatingKey() {
		if account, err = s.reconcile(r.Context(), account.DID); err != nil {
			return err
		}
	}
	if account.HasSignedMove() {
		if err := s.revokeMoves(r.Context(), account); err != nil {
			return err
		}
	}
	o, key, err := s.observeIdentity(r.Context(), account)
	if err != nil {
		return err
	}
	if history := o.History; !o.IsNamed && account.DID.IsPLC() && s.namesThisHost(history.Head().Data) && !input.Operation.Defined() {
		if err := s.replaceLostKey(r.Context(), account.DID); err != nil {
			return err
		}
		account = s.Store.GetRepo(account.DID)
		if o, key, err = s.observeIdentity(r.Context(), account); err != nil {
			return err
		}
	}
	var fetched transfer.FetchResult
	// A recovery operation that restores the old key also disowns what the other host has written.
	if isRecovery := account.PendingSigningKey().Defined() && key != account.PendingSigningKey(); o.IsNamed && !isRecovery {
		if fetched, err = s.catchUp(r.Context(), account, input.migrationOptions, nil); err != nil {
			return err
		}
	}
	if o.IsNamed {
		if err := s.revokeFormerAccess(r, account); err != nil {
			return err
		}
	}
	_, err = s.Mutate(mutation.ByOwner(r, account).AfterAdmission(), func(change *commit.Change) error {
		if err := checkKeysUnchanged(change, account); err != nil {
			return err
		}
		// A deactivation does not wait for the account's lock. The preceding steps are safe to repeat.
		if s.Committer.HasLaterDeactivation(change.Current, replication.GetConfirmedSeq(r), mutation.ReadTicket(r)) {
			return s.RefuseOvertaken(r)
		}
		if s.isAwaitingImport(change.Current, o.History) && !input.SkipPreviousHost {
			return xrpc.NewError(http.StatusBadRequest, handover.ErrorRepoBehind,
				"this host has none of the records of %s; import an export, or send skipPreviousHost=true to start empty", account.DID)
		}
		// The owner of an account that is only fenced has been told what an activation gives up.
		if lacksCommits, err := s.Store.LacksCommits(change.Current); err != nil {
			return err
		} else if lacksCommits && change.Current.IsDeactivated() && !input.SkipPreviousHost {
			return xrpc.NewError(http.StatusBadRequest, handover.ErrorRepoBehind,
				"this host lost the last commits of %s in a restore; import a later export, or send skipPreviousHost=true to give them up", account.DID)
		}
		if err := s.AdvanceMigrationVersion(change); err != nil {
			return err
		}
		if err := cmp.Or(recordWebOrigin(change), s.RetainRecentOperations(change.Command, account.Account, o.History)); err != nil {
			return err
		}
		// No log has the moves of a did:web, so only this host can tell a view what the activation leaves behind. The account
		// can have left and returned between two reads of its document, so each activation may end a stay elsewhere.
		change.StartsStay = !change.DID.IsPLC()
		if err := transfer.InheritLostRevs(s.Store, change, input.LostRevs); err != nil {
			return err
		}
		change.ClearIncomplete()
		preferences.ClearMovers(change)
		change.IsAssignment = true
		change.AnnounceIdentity = change.Current.IsFenced()
		if change.SourceStart = s.findSourceStart(o.History); !change.DID.IsPLC() && change.Current.Rev == fetched.Source.Rev {
			change.SourceStart = fetched.Source.LastImport.NextRev
		}
		change.SignHead = change.Current.IsFenced() || change.Current.RevisionFloor != 0 || change.StartsStay
		return s.applyTransition(change, func(h handover.Hosting) (handover.Hosting, error) { return h.Activate(o, key, input.Precondition) })
	})
	if err != nil || fetched.OmittedRev == 0 {
		return err
	}
	return xrpc.WriteJSON(w, map[string]ids.TID{"omittedRev": fetched.OmittedRev})
}

// revokeFormerAccess ends the app passwords of an account that returns, and every session but that of r. Its owner may
// have revoked them on the other host, by changing the password there. It does nothing for any other account.
func (s *Service) revokeFormerAccess(r *http.Request, account *state.Repo) error {
	if !account.HasDeparted() {
		return nil
	}
	claims := s.Auth.FindClaims(r)
	_, err := s.Mutate(mutation.ByOwner(r, account).AfterAdmission(), func(change *commit.Change) error {
		details, err := change.EditDetails()
		if err != nil {
			return err
		}
		details.AppPasswords = nil
		change.Account.EndSessions(func(id int64) bool { return claims == nil || id != claims.SessionID })
		return nil
	})
	return err
}

// isAwaitingImport reports whether an account that has moved here, or that a restore has recovered, has only an
// empty first commit that was never published.
func (s *Service) isAwaitingImport(account *state.Repo, history plc.History) bool {
	if !s.hasPlaceholderHead(account) || len(history.Operations) == 0 {
		return false
	}
	// Otherwise the owner has created a new identity for this host.
	genesis := history.Operations[0].Data
	return !s.namesThisHost(genesis) || findKey(account.Account, genesis.SigningKey()).Defined()
}

func (s *Service) hasPlaceholderHead(account *state.Repo) bool {
	if !account.IsDeactivated() || !hasNoCopy(account) || account.CommitSeq != 0 {
		return false
	}
	if row, err := s.Store.ReadRow(state.BuildFirstCommitKey(account.DID)); err == nil && row != nil && string(row) == account.Commit.String() {
		return false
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
	err = s.updateDocument(ctx, account.DID, mutation.ByHost(account.DID), func(_ *commit.Change, data plc.Data) (plc.Data, error) { return data, nil })
	if xrpc.HasErrorName(err, errorNotRotationKey) {
		return nil // The activation reports the move that only the owner can cancel.
	}
	return err
}

func (s *Service) checkAccountStatus(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	if r.URL.Query().Get("versionOnly") == "true" { // It needs no answer from the directory.
		return s.ViewReadableRepo(r, string(account.DID), func(_ pebble.Reader, repo *state.Repo) error {
			version, err := s.ReadMigrationVersion(repo.DID)
			if err != nil {
				return err
			}
			return xrpc.WriteJSON(w, map[string]any{"migrationVersion": version.String()})
		})
	}
	o, _, err := s.observeIdentity(r.Context(), account)
	if err != nil && !xrpc.HasErrorName(err, "UnresolvableDid") {
		return err
	}
	return s.ViewReadableRepo(r, string(account.DID), func(snapshot pebble.Reader, repo *state.Repo) error {
		var referencedCount, uploadedCount int
		err := s.RunInTurn(r.Context(), string(repo.DID), func(ctx context.Context) (err error) {
			referencedCount, uploadedCount, err = blobs.CountBlobs(ctx, snapshot, repo)
			return err
		})
		if err != nil {
			return err
		}
		lostCount, err := blobs.CountLostBlobs(r.Context(), s.Backend, snapshot, repo)
		if err != nil {
			return err
		}
		lacksCommits, err := s.lacksCommits(repo, o)
		if err != nil {
			return err
		}
		version, err := s.ReadMigrationVersion(repo.DID)
		if err != nil {
			return err
		}
		preferencesTime, err := preferences.ReadTime(s.Store, repo.DID)
		if err != nil {
			return err
		}
		return xrpc.WriteJSON(w, map[string]any{
			"activated": !repo.IsDeactivated(), "validDid": o.IsNamed, "repoCommit": repo.Commit, "repoRev": repo.Rev,
			"repoBlocks": 1 + repo.NodeCount + repo.RecordCount, "indexedRecords": repo.RecordCount, "privateStateValues": 0,
			"expectedBlobs": referencedCount, "importedBlobs": uploadedCount - lostCount,
			"lacksCommits": lacksCommits, "migrationVersion": version.String(), "hasSignedMove": repo.HasSignedMove(),
			"preferencesTime": preferencesTime,
		})
	})
}
