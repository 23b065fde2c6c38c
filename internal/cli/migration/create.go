package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
)

const (
	createAccountNSID     = "com.atproto.server.createAccount"
	recoveryTokenLifetime = 5 * time.Minute
)

// Reasons why a migration does not begin.
var (
	ErrAlreadyThere   = errors.New("the account is already on that host")
	ErrLimitedSession = errors.New("the session is that of an app password, which cannot read all of the account")
	ErrHandleTaken    = errors.New("another account on the new host has the handle")
	ErrHandleRefused  = errors.New("the new host would refuse the handle")
	ErrEmailRequired  = errors.New("a standard host can refuse an account without an email address, and would do so only after the signing key has changed")
)

var errOtherPassword = errors.New("the password is not that account's")

func (m *migration) createAccount(ctx context.Context) error {
	hostURL := m.state.Destination.Host
	history := m.observation.History
	if err := m.checkPreconditions(ctx, history); err != nil {
		return err
	}
	if !isHost(history.Head().Data, hostURL) {
		m.state.SourceHost = history.Head().Data.Host()
	}
	if m.state.SourceHandle = ""; m.Account.Handle == "" {
		m.state.SourceHandle = history.Head().Data.Handle()
	}
	if m.Account.Password == "" && m.ReadDestinationPassword != nil {
		var err error
		if m.Account.Password, err = m.ReadDestinationPassword(); err != nil {
			return err
		}
	}
	if _, err := m.downloadData(ctx); errors.Is(err, ErrSourceIncomplete) {
		return errors.Join(err, m.saveCopyAboveIncompleteSource(ctx))
	} else if err != nil { // Finds an oversized blob before anything changes.
		return err
	}
	m.ReportProgress("Creating the account on " + hostURL)
	server, err := hostapi.NewClient(m.HTTP, hostURL).DescribeServer(ctx)
	if err != nil {
		return err
	}
	email, err := m.chooseEmail(ctx)
	if err != nil {
		return err
	}
	if err := m.openDestination(ctx, history, server, email); err != nil {
		return err
	}
	if err := m.completeEmail(ctx, email); err != nil {
		return err
	}
	m.state.Destination = m.destination.Session()
	return nil
}

// openDestination creates the account on the new host, or takes over the one that is there.
func (m *migration) openDestination(ctx context.Context, history plc.History, server hostapi.ServerDescription, email string) (err error) {
	m.destination, err = m.signInToExistingAccount(ctx)
	if m.destination == nil && err == nil {
		if server.InviteCodeRequired && m.Account.InviteCode == "" {
			return fmt.Errorf("%s requires an invite code", m.state.Destination.Host)
		}
		m.destination, err = m.signUp(ctx, history, server, email)
		return err
	}
	if errors.Is(err, errOtherPassword) || err == nil && m.Source != nil && !hasEmail(ctx, m.destination, email) {
		if replaced, replaceErr := m.replaceCredentials(ctx, history, server, email); replaced != nil || replaceErr != nil {
			m.destination, err = replaced, replaceErr
		}
	}
	if err != nil {
		return err
	}
	if err := m.checkRetainedCopy(ctx); err != nil {
		return err
	}
	return m.renameExistingAccount(ctx, history, server)
}

// replaceCredentials signs up again at a Mumble host that the account has left. It returns nil if that host keeps the former credentials.
func (m *migration) replaceCredentials(ctx context.Context, history plc.History, server hostapi.ServerDescription, email string) (*client.Client, error) {
	hostURL := m.state.Destination.Host
	wasHosted := slices.ContainsFunc(history.Operations, func(accepted plc.AcceptedOperation) bool { return isHost(accepted.Data, hostURL) })
	if !wasHosted || m.Account.Password == "" {
		return nil, nil
	}
	if isMumble, err := isMumbleHost(ctx, m.HTTP, client.Session{Host: hostURL, DID: string(m.DID)}); !isMumble {
		return nil, err
	}
	replaced, err := m.signUp(ctx, history, server, email)
	if client.HasErrorName(err, "AccountExists", "InvalidInviteCode") {
		return nil, nil
	}
	return replaced, err
}

// checkPreconditions runs before anything changes.
func (m *migration) checkPreconditions(ctx context.Context, history plc.History) error {
	head := history.Head().Data
	if m.isInterim(head) {
		if m.Source != nil {
			return errRevokedByRecovery
		}
	} else if isHost(head, m.state.Destination.Host) {
		// A restore can make the account's own host lose it.
		if isPresent, err := hasAccount(ctx, m.HTTP, m.state.Destination.Host, m.DID); isPresent || err != nil {
			return cmp.Or(err, ErrAlreadyThere)
		}
	}
	if m.Source == nil {
		return m.checkRecovery()
	}
	if sourceURL := m.Source.Session().Host; !isHost(head, sourceURL) {
		return fmt.Errorf("the session is with %s, but the directory names the host %q", sourceURL, head.Host())
	}
	return m.checkSessionMayMove(ctx)
}

func hasAccount(ctx context.Context, httpClient *http.Client, hostURL string, did ids.DID) (bool, error) {
	status, err := hostapi.NewClient(httpClient, hostURL).GetRepoStatus(ctx, did)
	if xrpc.HasErrorName(err, "RepoNotFound") {
		return false, nil
	}
	return err == nil && status.Status != hostapi.StatusDeleted, err
}

func (m *migration) checkRecovery() error {
	if didKey := m.getOwnerKey(); findRecoveryBase(m.observation, didKey) == nil {
		return fmt.Errorf("%s is not a rotation key of %s and cannot undo its removal, so only the old host can move it", didKey, m.DID)
	}
	repository, err := m.openBackup().Inspect()
	if err == nil && repository.DID != m.DID {
		err = fmt.Errorf("it belongs to %s, not to %s", repository.DID, m.DID)
	}
	if err == nil {
		_, err = m.openBackup().ReadPreferences()
	}
	if err == nil {
		_, err = m.openBackup().ReadLostRevs()
	}
	if err != nil {
		return fmt.Errorf("backup in %s: %w", m.BackupDirectory, err)
	}
	return nil
}

// signInToExistingAccount finds an account from a killed run or from an
// earlier stay on the new host. It returns nil if there is none.
func (m *migration) signInToExistingAccount(ctx context.Context) (*client.Client, error) {
	hostURL := m.state.Destination.Host
	// The sign-up of a killed run can complete at any time, so a refusal proves another password only if the account preceded it.
	wasPresent, presenceErr := hasAccount(ctx, m.HTTP, hostURL, m.DID)
	existing, err := client.Login(ctx, hostURL, string(m.DID), m.Account.Password, m.getDestinationOptions())
	if failure, ok := errors.AsType[*client.Error](err); ok && (failure.Status == http.StatusBadRequest || failure.Status == http.StatusUnauthorized) {
		if wasPresent {
			return nil, fmt.Errorf("%s already has an account for %s, and %w", hostURL, m.DID, errOtherPassword)
		}
		if isPresent, err := hasAccount(ctx, m.HTTP, hostURL, m.DID); !isPresent || presenceErr != nil {
			return nil, cmp.Or(presenceErr, err)
		}
		existing, err = client.Login(ctx, hostURL, string(m.DID), m.Account.Password, m.getDestinationOptions())
		if err != nil {
			return nil, err
		}
	} else if err != nil {
		return nil, err
	}
	return existing, retireAccount(ctx, existing)
}

func (m *migration) signUp(ctx context.Context, history plc.History, server hostapi.ServerDescription, email string) (*client.Client, error) {
	input := m.Account
	input.DID, input.Email = string(m.DID), email
	var err error
	if input.Handle, err = m.chooseHandle(ctx, history, server); err != nil {
		return nil, err
	}
	if err := m.checkHandleIsFree(ctx, input.Handle, server); err != nil {
		return nil, err
	}
	if m.Source == nil {
		return m.signUpForRecovery(ctx, history, server, input)
	}
	if input.ServiceToken, err = m.Source.GetServiceToken(ctx, server.DID, createAccountNSID); err != nil {
		return nil, err
	}
	created, err := client.SignUp(ctx, m.state.Destination.Host, input, m.getDestinationOptions())
	if input.Email != m.Account.Email && client.HasErrorName(err, "InvalidRequest") { // Another account there can have the address.
		input.Email = m.Account.Email
		if created, retryErr := client.SignUp(ctx, m.state.Destination.Host, input, m.getDestinationOptions()); retryErr == nil {
			return created, nil
		}
	}
	return created, err
}

// signUpForRecovery changes the identity only after the new host has created the account, if that host accepts the rotation
// key as proof. Otherwise the identity must first name the interim key. It then keeps the old host until StepSwitch, because views
// take an account for deleted if its host lacks it.
func (m *migration) signUpForRecovery(ctx context.Context, history plc.History, server hostapi.ServerDescription, input client.SignUpInput) (*client.Client, error) {
	if err := m.checkHandleDomain(ctx, input.Handle, server); err != nil {
		return nil, err
	}
	hostURL := m.state.Destination.Host
	signUpWithKey := func(key signing.PrivateKey) (_ *client.Client, err error) {
		now := time.Now()
		input.ServiceToken, err = servicetoken.Sign(servicetoken.Claims{
			Issuer: m.DID, Audience: server.DID, Method: createAccountNSID, IssuedAt: now.Unix(), ExpiresAt: now.Add(recoveryTokenLifetime).Unix(),
		}, key)
		if err != nil {
			return nil, err
		}
		return client.SignUp(ctx, hostURL, input, m.getDestinationOptions())
	}
	if !isHost(history.Head().Data, hostURL) {
		isMumble, err := isMumbleHost(ctx, m.HTTP, client.Session{Host: hostURL, DID: string(m.DID)})
		if err != nil {
			return nil, err
		}
		if isMumble {
			created, err := signUpWithKey(m.RotationKey)
			if err == nil {
				return created, m.revokeOldHost(ctx, history, true)
			} else if !client.HasErrorName(err, "BadJwtSignature") { // The answer of an earlier release.
				return nil, err
			}
		} else if input.Email == "" {
			return nil, ErrEmailRequired
		}
	}
	if err := m.revokeOldHost(ctx, history, false); err != nil {
		return nil, err
	}
	return signUpWithKey(m.deriveInterimKey())
}

// renameExistingAccount replaces the handle that the account had during an earlier stay on the new host.
func (m *migration) renameExistingAccount(ctx context.Context, history plc.History, server hostapi.ServerDescription) error {
	session := m.destination.Session()
	handle, err := m.chooseHandle(ctx, history, server)
	if err != nil || handle == session.Handle {
		return err
	}
	if err := m.checkHandleIsFree(ctx, handle, server); err != nil {
		return err
	}
	if err := m.destination.Procedure(ctx, "com.atproto.identity.updateHandle", map[string]string{"handle": handle}, nil); err != nil {
		isMumble, probeErr := isMumbleHost(ctx, m.HTTP, session)
		if isMumble || probeErr != nil || isHost(history.Head().Data, session.Host) {
			return err
		}
		// A standard host renames only an account whose identity it can change.
		m.addWarning("%s keeps the handle %s of the account's earlier stay; change it there to %s", session.Host, session.Handle, handle)
		return nil
	}
	session = m.destination.Session()
	session.Handle = handle
	m.destination, err = client.Resume(session, m.getDestinationOptions())
	return err
}

// checkHandleIsFree finds the usual reason for a refused sign-up before a recovery changes the identity.
func (m *migration) checkHandleIsFree(ctx context.Context, handle string, server hostapi.ServerDescription) error {
	if !hasAnySuffix(handle, server.AvailableUserDomains) {
		return nil
	}
	var owner struct {
		DID ids.DID `json:"did"`
	}
	host := xrpc.Client{HTTP: m.HTTP, BaseURL: m.state.Destination.Host}
	err := host.Query(ctx, "com.atproto.identity.resolveHandle", url.Values{"handle": {handle}}, &owner)
	if err == nil && owner.DID != m.DID {
		return fmt.Errorf("%w: %s", ErrHandleTaken, handle)
	}
	if xrpc.HasErrorName(err, "HandleNotFound", "InvalidRequest") {
		return nil
	}
	return err
}

// checkHandleDomain fails for a handle that is neither a name under one of the new host's domains, nor resolves to the DID.
func (m *migration) checkHandleDomain(ctx context.Context, handle string, server hostapi.ServerDescription) error {
	hostURL, domains := m.state.Destination.Host, server.AvailableUserDomains
	if _, domain, _ := strings.Cut(handle, "."); slices.ContainsFunc(domains, func(own string) bool { return strings.TrimPrefix(own, ".") == domain }) {
		return nil
	}
	if hasAnySuffix(handle, domains) {
		return fmt.Errorf("%w: %s has more than one name before the domain of %s", ErrHandleRefused, handle, hostURL)
	}
	if m.Resolver == nil {
		return nil
	}
	result := m.Resolver.VerifyHandle(ctx, identity.Identity{DID: m.DID, Handle: handle, Host: hostURL})
	if !result.Verified {
		return errors.Join(fmt.Errorf("%w: %s neither ends in one of %q nor resolves to %s", ErrHandleRefused, handle, domains, m.DID), result.Err)
	}
	return nil
}

func hasAnySuffix(text string, suffixes []string) bool {
	return slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(text, suffix) })
}

// deriveInterimKey returns the signing key with which a user whose host is
// gone proves control of the DID. It is derived so that it needs no storage.
func (m *migration) deriveInterimKey() signing.PrivateKey {
	return deriveInterimKey(m.RotationKey, m.DID, m.state.Destination.Host)
}

func deriveInterimKey(rotationKey signing.PrivateKey, did ids.DID, hostURL string) signing.PrivateKey {
	return signing.DerivePrivateKey(signing.K256, fmt.Appendf(rotationKey.Bytes(), "interim signing key of %s on %s", did, hostURL))
}

// revokeOldHost ends the old host's epoch and removes its rotation key. If the
// old host has removed or outranked the user's key, this nullifies that operation, which
// the directory allows for 72 hours.
func (m *migration) revokeOldHost(ctx context.Context, history plc.History, namesDestination bool) error {
	interimKey := m.deriveInterimKey().Public()
	m.state.InterimKey = interimKey.DIDKey() // recordRemovedKeys saves it before the directory has it.
	if history.Head().Data.SigningKey() == interimKey.DIDKey() {
		return m.SaveState(m.state)
	}
	base := findRecoveryBase(m.observation, m.getOwnerKey())
	data := base.Data.WithSigningKey(interimKey).WithRotationKeys(m.listUserKeys()...)
	if namesDestination {
		data = data.WithHost(m.state.Destination.Host)
	} else if !isHost(data, m.state.Destination.Host) {
		m.state.SourceHost = data.Host() // A nullified operation may have named another.
	}
	// Views take every change of the host for a move. Without one, only the last operation names a revision, because the copy can still change.
	if data = data.WithInterimMarker(); data.Host() != history.Head().Data.Host() {
		kept, err := backup.ReadHead(m.BackupDirectory)
		if err != nil {
			return err
		}
		data = m.nameKeptRev(data, base, kept.Commit.Rev)
	}
	operation, err := plc.NewUpdate(base.CID, data, m.RotationKey)
	if err != nil {
		return err
	}
	if err := m.recordRemovedKeys(base.Data, data, m.getOwnerKey()); err != nil {
		return err
	}
	sentAt := time.Now()
	if err := m.Directory.Submit(ctx, m.DID, operation); err != nil {
		return err
	}
	m.OnPublished(operation, sentAt)
	return nil
}

func (m *migration) chooseHandle(ctx context.Context, history plc.History, server hostapi.ServerDescription) (string, error) {
	if m.Account.Handle != "" {
		return CompleteHandle(m.Account.Handle, server)
	}
	current := history.Head().Operation
	if m.Source == nil {
		current = findRecoveryBase(m.observation, m.getOwnerKey())
	}
	handle := current.Data.Handle()
	oldDomains := []string{"." + netclient.Hostname(current.Data.Host())}
	if m.Source != nil {
		oldServer, err := hostapi.NewClient(m.HTTP, m.Source.Session().Host).DescribeServer(ctx)
		if err != nil {
			return "", err
		}
		oldDomains = oldServer.AvailableUserDomains
	}
	if identity.IsTestHandle(handle) || hasAnySuffix(handle, oldDomains) {
		handle, _, _ = strings.Cut(handle, ".")
	}
	return CompleteHandle(handle, server)
}

// CompleteHandle normalizes a handle, and puts a bare name under the host's first domain.
func CompleteHandle(text string, server hostapi.ServerDescription) (string, error) {
	if text = strings.TrimSpace(text); !strings.Contains(text, ".") && len(server.AvailableUserDomains) > 0 {
		text += "." + strings.TrimPrefix(server.AvailableUserDomains[0], ".")
	}
	return identity.NormalizeHandle(text)
}
