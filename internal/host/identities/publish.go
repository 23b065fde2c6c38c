package identities

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/replication"
)

const errorNotRotationKey = "NotRotationKey"

// signUpdate returns the operation that follows last, signed with the host's rotation key.
func (s *Service) signUpdate(did ids.DID, last *plc.Operation, data plc.Data) (*plc.Operation, error) {
	secrets := s.Store.GetSecrets()
	if !slices.Contains(last.Data.RotationKeys, secrets.PublicRotationKey.DIDKey()) {
		return nil, xrpc.NewError(http.StatusBadRequest, errorNotRotationKey,
			"this host's key is not a rotation key of %s; sign the operation with your own rotation key", did)
	}
	operation, err := plc.NewUpdate(last.CID, data, secrets.RotationKey)
	if err == nil {
		err = operation.CheckLimits()
	}
	if err != nil {
		return nil, xrpc.InvalidRequest("%v", err)
	}
	return operation, nil
}

// updateDocument publishes a change of an identity that names this host. modify may store what is needed to complete it.
//
// The command of modify follows the read of the last operation, and proves that this member still led then. If it is
// deposed later, any operation of its successor makes this one invalid.
func (s *Service) updateDocument(ctx context.Context, did ids.DID, principal mutation.Principal, modify func(*commit.Change, plc.Data) (plc.Data, error)) error {
	last, err := s.FetchLastOperation(ctx, did)
	if err != nil {
		return err
	}
	if !s.namesThisHost(last.Data) {
		return xrpc.InvalidRequest("the DID document of %s names the host %.200q", did, last.Data.Host())
	}
	var operation *plc.Operation
	_, err = s.Mutate(principal, func(change *commit.Change) error {
		data, err := modify(change, last.Data)
		if err == nil {
			operation, err = s.signUpdate(did, last, data)
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.publishOperation(ctx, did, operation)
}

// publishOperation does not pass on the directory's text, which speaks only of the last attempt.
func (s *Service) publishOperation(ctx context.Context, did ids.DID, operation *plc.Operation) error {
	err := s.SubmitOperation(ctx, did, operation)
	if err == nil {
		command := state.Command{Durability: state.Recoverable}
		if err := s.RetainOperation(&command, s.Store.GetRepo(did).Account, operation); err != nil {
			return err
		}
		return convertErrorAfterEffect(s.Store.Execute(context.WithoutCancel(ctx), &command))
	}
	if xrpc.ToError(err).Status < http.StatusInternalServerError {
		return err
	}
	s.Logger.Warn("the directory did not confirm an operation", "did", did, "error", err)
	return xrpc.Unavailable("the directory did not confirm the change of %s, which may still take effect", did)
}

var errIncomplete = replication.NewArchiveOutcomeError("its first steps may be in effect, so repeat the request once the archive is available")

// convertErrorAfterEffect replaces an error that says that the request had no effect.
func convertErrorAfterEffect(err error) error {
	if errors.Is(err, replication.ErrNotLeader) || errors.Is(err, replication.ErrNoLeader) || state.IsConflict(err) {
		return replication.ErrOutcomeUnknown
	}
	return convertArchiveRefusal(err)
}

// convertArchiveRefusal is convertErrorAfterEffect for a request whose earlier steps are safe to repeat on the next leader.
func convertArchiveRefusal(err error) error {
	if replication.IsArchiveRefusal(err) {
		return errIncomplete
	}
	return err
}
