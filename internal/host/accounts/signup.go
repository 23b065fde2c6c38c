package accounts

import (
	"cmp"
	"context"
	"net/http"
	"net/mail"
	"strconv"
	"strings"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/preferences"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/sync/identity"
)

const maxEmailBytes = 254

// SignupInput is the input of com.atproto.server.createAccount.
type SignupInput struct {
	Handle, Email, InviteCode string
	// Password may be absent, and the account can then be reached only through its first session.
	Password *string
	// DID is set by an account that moves here.
	DID string
	// ServiceToken shows control of DID. createAccount takes it from the Authorization header.
	ServiceToken string `json:"-"`
	// RecoveryKey is the user's own rotation key, which ranks above the host's.
	RecoveryKey signing.PublicKey
	// KeyType selects the curve of the signing key: k256, the default, or p256.
	KeyType string
}

func (s *Service) createAccount(w http.ResponseWriter, r *http.Request) error {
	var input SignupInput
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	var err error
	if input.ServiceToken, err = auth.GetBearerToken(r); err != nil && input.DID != "" {
		return err
	}
	var session state.Session
	created, err := s.SignUp(r, input, &session)
	if err != nil {
		return err
	}
	return s.writeNewSession(w, created, session, auth.ScopeAccess)
}

// SignUp creates an account. If session is not nil, it receives the account's first session.
func (s *Service) SignUp(r *http.Request, input SignupInput, session *state.Session) (*state.Repo, error) {
	if err := s.Limits.SignupPerAddress.Take(ratelimit.GetClientKey(r), 1); err != nil {
		return nil, err
	}
	isReturn := isReturnable(s.Store.GetRepo(ids.DID(input.DID)))
	invite, releaseInvite, err := s.reserveInvite(r.Context(), strings.TrimSpace(input.InviteCode), isReturn)
	if err != nil {
		return nil, err
	}
	defer releaseInvite()
	existing, err := s.authenticateExistingIdentity(r.Context(), input.DID, input.ServiceToken)
	if err != nil {
		return nil, err
	}
	if isReturn {
		if err := s.checkHostLacksAuthority(r.Context(), existing.DID); err != nil {
			return nil, err
		}
	}
	handle, releaseHandle, err := s.ReserveHandle(r.Context(), input.Handle, existing)
	if err != nil {
		return nil, err
	}
	defer releaseHandle()
	account, genesis, err := s.prepareAccount(r.Context(), input, handle, existing)
	if err != nil {
		return nil, err
	}
	if session != nil {
		*session = s.Auth.AddSession(account)
	}
	return s.Committer.Update(account.DID, func(change *commit.Change) error {
		signup := state.Signup{CreatedAt: s.Committer.Clock.Now(), InviteCode: invite.code, Address: ratelimit.GetClientKey(r)}
		switch exists := change.Current.Version != 0 && !change.Current.IsDeleted(); {
		case isReturn && isReturnable(change.Current):
			earlier, err := s.Store.ReadSignup(account.DID)
			if err := cmp.Or(err, s.beginReturn(change, account, existing)); err != nil {
				return err
			}
			signup.InviteCode = earlier.InviteCode // A return uses none.
		case isReturn || exists:
			return newAccountExists(account.DID)
		default:
			change.Account, change.SignHead = account, true
			invite.consume(change.Command)
		}
		if s.Store.HasFormat(state.Format5) { // An earlier release would not erase it with the account.
			change.SetSignup(account.DID, signup)
		}
		account.RevisionFloor, account.Takendown = change.Current.RevisionFloor, change.Current.Takendown
		if genesis != nil {
			return s.RetainOperation(change.Command, account, genesis)
		}
		if session == nil {
			return preferences.AddMovers(s.Store, change)
		}
		return preferences.AddMovers(s.Store, change, session.ID)
	})
}

func newAccountExists(did ids.DID) error {
	return xrpc.NewError(http.StatusBadRequest, "AccountExists", "this host already has an account for %s; sign in to it", did)
}

// authenticateExistingIdentity checks that the service token encoded is signed by the owner of didText.
// It returns the zero Identity if didText is empty.
func (s *Service) authenticateExistingIdentity(ctx context.Context, didText, encoded string) (identity.Identity, error) {
	var none identity.Identity
	if didText == "" {
		return none, nil
	}
	token, err := servicetoken.Parse(encoded)
	if err != nil {
		return none, err
	}
	if err := token.Check(s.Committer.Clock.Now(), "com.atproto.server.createAccount", s.DID, "#atproto_pds"); err != nil {
		return none, err
	}
	if string(token.Issuer) != didText {
		return none, xrpc.NewError(http.StatusUnauthorized, "BadJwtIss", "the service token is from %s, expected did=%.200q", token.Issuer, didText)
	}
	existing, err := s.ResolveIdentity(ctx, token.Issuer)
	if err != nil {
		return none, err
	}
	if err := s.verifyTokenOfOwner(ctx, token, existing.SigningKey); err != nil {
		return none, err
	}
	if current := s.Store.GetRepo(existing.DID); current != nil && !current.IsDeleted() && !isReturnable(current) {
		return none, newAccountExists(existing.DID)
	}
	return existing, nil
}

// prepareAccount generates the account's secrets. A new identity is published before the account
// is stored, so that a consumer of its first event can resolve it.
func (s *Service) prepareAccount(ctx context.Context, input SignupInput, handle string, existing identity.Identity) (_ *state.Account, genesis *plc.Operation, err error) {
	account := &state.Account{DID: existing.DID, Handle: handle}
	var key signing.PrivateKey
	switch input.KeyType {
	case "", signing.K256.String():
		key = signing.GenerateK256()
	case signing.P256.String():
		key = signing.GenerateP256()
	default:
		return nil, nil, xrpc.InvalidRequest("keyType=%.40q is neither k256 nor p256", input.KeyType)
	}
	if account.Email, err = s.checkNewEmail(input.Email, existing.DID); err != nil {
		return nil, nil, err
	}
	if input.Password != nil {
		if account.PasswordHash, err = s.Passwords.Hash(ctx, *input.Password); err != nil {
			return nil, nil, err
		}
	}
	if existing.DID != "" {
		return account, nil, account.Apply(handover.ArrivalBegun{Key: key, Host: existing.Host, HostKey: existing.SigningKey.DIDKey()})
	}
	if err := account.Apply(handover.Created{Key: key}); err != nil {
		return nil, nil, err
	}
	if genesis, err = s.publishIdentity(ctx, account, input.RecoveryKey); err != nil {
		return nil, nil, err
	}
	account.DID = genesis.DID()
	return account, genesis, nil
}

func (s *Service) publishIdentity(ctx context.Context, account *state.Account, recoveryKey signing.PublicKey) (*plc.Operation, error) {
	secrets := s.Store.GetSecrets()
	rotationKeys := []signing.PublicKey{secrets.PublicRotationKey}
	if recoveryKey.Defined() {
		rotationKeys = []signing.PublicKey{recoveryKey, secrets.PublicRotationKey}
	}
	genesis, err := plc.NewGenesis(plc.NewData(account.SigningKey().Public(), account.Handle, s.PublicURL, rotationKeys...), secrets.RotationKey)
	if err != nil {
		return nil, xrpc.InvalidRequest("%v", err)
	}
	// This follows all validation, so that an invalid request does not count against other users.
	if err := s.Limits.NewIdentities.Take("", 1); err != nil {
		return nil, err
	}
	// An identity whose account is then not stored belongs to nobody, so an outage must not create one for each attempt.
	if err := s.Store.CheckArchive(ctx); err != nil {
		return nil, err
	}
	if err := s.SubmitOperation(ctx, genesis.DID(), genesis); err != nil {
		return nil, err
	}
	return genesis, s.CheckDirectoryKey(ctx)
}

func normalizeEmail(text string) string { return strings.ToLower(strings.TrimSpace(text)) }

func (s *Service) checkNewEmail(text string, owner ids.DID) (string, error) {
	email := normalizeEmail(text)
	if email == "" {
		return "", nil
	}
	if parsed, err := mail.ParseAddress(email); err != nil || parsed.Address != email || len(email) > maxEmailBytes {
		return "", xrpc.InvalidRequest("email=%.300q is not an email address", text)
	}
	holder, err := s.Store.ReadRow(state.EmailKey(email))
	if holder != nil && ids.DID(holder) != owner {
		return "", xrpc.InvalidRequest("the email address %s is taken", email)
	}
	return email, err
}

// inviteRow holds the remaining uses of a code, in decimal. The zero value needs no use.
type inviteRow struct {
	state.Row
	code string
}

func (s *Service) reserveInvite(ctx context.Context, code string, isReturn bool) (row inviteRow, release func(), err error) {
	if s.OpenSignup || isReturn {
		return row, func() {}, nil
	}
	if release, err = s.Locks.Acquire(ctx, "invite "+code); err != nil {
		return row, nil, err
	}
	row.Key, row.code = state.InviteKey(code), code
	if row.Value, err = s.Store.ReadRow(row.Key); err == nil && row.Value == nil {
		err = xrpc.NewError(http.StatusBadRequest, "InvalidInviteCode",
			"this host requires an unused inviteCode; its operator creates one with `mumble admin invite`")
	}
	if err != nil {
		release()
		return row, nil, err
	}
	return row, release, nil
}

func (row inviteRow) consume(command *state.Command) {
	if row.Key == nil {
		return
	}
	command.Require(row.Key, row.Value)
	if useCount, _ := strconv.Atoi(string(row.Value)); useCount > 1 {
		command.Set(row.Key, []byte(strconv.Itoa(useCount-1)))
	} else {
		command.Delete(row.Key)
	}
}
