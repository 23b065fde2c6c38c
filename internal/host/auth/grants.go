package auth

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/dpop"
	"mumble.social/mumble/internal/host/permission"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/store"
)

const (
	proofScheme = "DPoP"
	// The cache of grants holds maxCachedGrants with a scope below grantWeightBytes, and proportionally fewer larger ones.
	maxCachedGrants  = 20_000
	grantWeightBytes = 4096
)

// Grant is what the owner of an account has allowed an OAuth client. It never changes, and is in force while its session is.
type Grant struct {
	ClientID string `json:"clientId"`
	Scope    string `json:"scope"`
	// ProofKey is the thumbprint of the DPoP key, and ClientKey that of a confidential client's key.
	ProofKey  string    `json:"proofKey"`
	ClientKey string    `json:"clientKey,omitempty"`
	CreatedAt time.Time `json:"createdAt"`

	permissions permission.Set
}

func weighGrant(_ string, grant *Grant) uint32 { return uint32(1 + len(grant.Scope)/grantWeightBytes) }

func buildGrantPrefix(did ids.DID) []byte { return append(state.DetailsKey(did), 'g') }

func buildGrantKey(did ids.DID, sessionID int64) []byte {
	return binary.BigEndian.AppendUint64(buildGrantPrefix(did), uint64(sessionID))
}

// AddGrant stores the grant of a session of command.Account, and deletes those of sessions that have ended.
func (a *Authenticator) AddGrant(command *state.Command, sessionID int64, grant Grant) error {
	prefix := buildGrantPrefix(command.DID)
	err := store.Scan(a.store.Group.Reader(), store.PrefixBounds(prefix), func(key, _ []byte) error {
		if command.Account.FindSession(int64(binary.BigEndian.Uint64(key[len(prefix):]))) < 0 {
			command.Delete(slices.Clone(key))
		}
		return nil
	})
	if err != nil {
		return err
	}
	row, err := json.Marshal(grant)
	command.Set(buildGrantKey(command.DID, sessionID), row)
	return err
}

// ApprovalKind is the kind of the expiring rows of authorization codes.
const ApprovalKind = "approval"

// BuildPendingClientKey returns the key of the client ID of a session whose authorization code may not have been redeemed.
func BuildPendingClientKey(did ids.DID, sessionID int64) []byte {
	return state.ExpiringKey("pending client", fmt.Sprint(did, " ", sessionID))
}

// ReadClientID returns the OAuth client of a session, or "". isPending means that its code has not been redeemed.
func (a *Authenticator) ReadClientID(did ids.DID, sessionID int64) (clientID string, isPending bool, err error) {
	grant, err := a.ReadGrant(did, sessionID)
	if grant != nil {
		return grant.ClientID, false, nil
	}
	if err == nil {
		_, isPending, err = a.store.ReadExpiring(BuildPendingClientKey(did, sessionID), a.now(), &clientID)
	}
	return clientID, isPending, err
}

// ReadGrant returns the grant of a session, or nil if it has none.
func (a *Authenticator) ReadGrant(did ids.DID, sessionID int64) (*Grant, error) {
	grant, err := a.grants.Get(context.Background(), string(buildGrantKey(did, sessionID)), otter.LoaderFunc[string, *Grant](a.loadGrant))
	if errors.Is(err, otter.ErrNotFound) {
		return nil, nil
	}
	return grant, err
}

func (a *Authenticator) loadGrant(_ context.Context, key string) (*Grant, error) {
	row, err := a.store.ReadRow([]byte(key))
	if err != nil {
		return nil, err
	}
	if row == nil {
		return nil, otter.ErrNotFound
	}
	grant := new(Grant)
	err = json.Unmarshal(row, grant)
	grant.permissions = permission.ParseSet(grant.Scope)
	return grant, err
}

// authenticateWithProof checks an OAuth access token, and that the request was made with the key that it is bound to.
func (a *Authenticator) authenticateWithProof(r *http.Request, token string) (*state.Repo, *Claims, error) {
	account, claims, err := a.CheckToken(r.Context(), token, ScopeOAuth)
	if xrpc.HasErrorName(err, "ExpiredToken", "InvalidToken") {
		return nil, nil, newChallenge("invalid_token", xrpc.ToError(err).Message)
	}
	if err != nil {
		return nil, nil, err
	}
	thumbprint, err := a.Proofs.VerifyProof(r, token)
	if refusal, isRefusal := errors.AsType[*dpop.Refusal](err); isRefusal {
		challenge := xrpc.ToError(newChallenge(refusal.Code, refusal.Message))
		challenge.Header, err = refusal.Header, challenge
	}
	if err != nil {
		return nil, nil, err
	}
	grant, err := a.ReadGrant(account.DID, claims.SessionID)
	if err == nil && (grant == nil || grant.ProofKey != thumbprint) {
		err = newChallenge("invalid_token", "the token is bound to another DPoP key")
	}
	return account, claims, err
}

func newChallenge(code, message string) error {
	return &xrpc.Error{Status: http.StatusUnauthorized, Name: code, Message: message, Challenge: fmt.Sprintf("DPoP error=%q", code)}
}
