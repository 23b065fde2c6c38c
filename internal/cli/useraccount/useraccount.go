// Package useraccount implements the commands that a person runs on an
// account, over the credentials file. Its errors name the command or flag that
// helps. A Manager serves one command, on one goroutine.
package useraccount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/credentials"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
)

// The first node of each role in `mumble up` with its default ports.
const (
	DefaultDirectoryURL = "http://localhost:4000"
	DefaultHostURL      = "http://localhost:4100"
	DefaultRelayURL     = "http://localhost:4200"
)

// Manager holds the settings that all account commands share. URLs are normalized.
type Manager struct {
	Store   credentials.Store
	Network *netclient.Client
	// AccountName selects a stored account by DID or handle. Default: the last one signed in to.
	AccountName string
	// DirectoryURL overrides the one stored with the account.
	DirectoryURL    string
	ViewURL         string // Default: the host's view, through the host.
	AllowStaleReads bool
	// ReadPassword is called only if a password is needed.
	ReadPassword   func(prompt string) (string, error)
	ReportProgress func(status string)

	warnings []string // For the command's result.
}

func (m *Manager) addWarning(warning string) { m.warnings = append(m.warnings, warning) }

// Description is the public part of a stored account.
type Description struct {
	DID       string `json:"did"`
	Handle    string `json:"handle"`
	Host      string `json:"host"`
	IsCurrent bool   `json:"current"`
	SignedIn  bool   `json:"signedIn"`
	MovingTo  string `json:"movingTo,omitempty"` // The destination of an unfinished migration.
}

// Create signs up on a host, with a new rotation key of the user's that outranks the host's.
func (m *Manager) Create(ctx context.Context, hostURL string, input client.SignUpInput) (Description, error) {
	server, err := hostapi.NewClient(m.Network.HTTP(), hostURL).DescribeServer(ctx)
	if err != nil {
		return Description{}, err
	}
	if server.InviteCodeRequired && input.InviteCode == "" {
		return Description{}, fmt.Errorf("%s requires an invitation; ask its operator for a code and pass it with --invite-code", hostURL)
	}
	if input.Handle, err = migration.CompleteHandle(input.Handle, server); err != nil {
		return Description{}, err
	}
	if input.Password, err = m.ReadPassword("Choose a password: "); err != nil {
		return Description{}, err
	}
	rotationKey := signing.GenerateK256()
	if err := m.Store.AddRotationKey(rotationKey); err != nil {
		return Description{}, err
	}
	input.RecoveryKey = rotationKey.Public().DIDKey()
	session, err := client.SignUp(ctx, hostURL, input, client.Options{HTTPClient: m.Network.HTTP()})
	if err != nil {
		return Description{}, err
	}
	return m.selectSession(session.Session())
}

// Login signs in. If hostURL is empty, the password goes to the host that the directory names.
func (m *Manager) Login(ctx context.Context, hostURL, name string) (Description, error) {
	stored, err := m.FindStoredAccount(name)
	if err != nil {
		return Description{}, err
	}
	name, stored = NormalizeName(name), cmp.Or(stored, &credentials.Account{})
	name = cmp.Or(stored.DID, name)
	if hostURL == "" {
		if hostURL, name, err = m.locateAccount(ctx, stored, name); err != nil {
			return Description{}, fmt.Errorf("%w; check the name, or name the host with --host", err)
		}
	}
	password, err := m.ReadPassword("Password at " + hostURL + ": ")
	if err != nil {
		return Description{}, err
	}
	session, err := client.Login(ctx, hostURL, name, password, client.Options{HTTPClient: m.Network.HTTP()})
	if err != nil {
		return Description{}, err
	}
	// The head includes this device's writes, except one that a move has lost, for which no view would ever answer.
	started, head := session.Session(), client.Commit{}
	if session.Query(ctx, "com.atproto.sync.getLatestCommit", url.Values{"did": {started.DID}}, &head) == nil {
		started.Rev = head.Rev
	}
	return m.selectSession(started)
}

// locateAccount verifies a handle in both directions. A .test handle has no
// DNS record, so the default host supplies its DID, which the domain's own host must confirm.
func (m *Manager) locateAccount(ctx context.Context, stored *credentials.Account, name string) (hostURL, did string, err error) {
	resolver := identity.NewResolver(m.Network, m.getDirectory(stored).BaseURL)
	parsed, err := ids.ParseDID(name)
	if err != nil {
		if name, err = identity.NormalizeHandle(name); err != nil {
			return "", "", err
		}
		if parsed, err = resolver.ResolveHandle(ctx, name, DefaultHostURL); err != nil {
			return "", "", err
		}
	}
	resolved, err := resolver.Resolve(ctx, parsed)
	if err != nil {
		return "", "", err
	}
	if resolved.Host == "" || name != string(parsed) && name != resolved.Handle {
		return "", "", fmt.Errorf("%s has the handle %q and the host %q, which does not confirm %s", parsed, resolved.Handle, resolved.Host, name)
	}
	if name != string(parsed) && identity.IsTestHandle(name) {
		if result := resolver.VerifyHandle(ctx, resolved); !result.Verified {
			return "", "", cmp.Or(result.Err, fmt.Errorf("the host of the domain of %s does not confirm %s", name, parsed))
		}
	}
	return resolved.Host, string(parsed), nil
}

// selectSession stores a new session, and makes its account the current one.
func (m *Manager) selectSession(session client.Session) (description Description, err error) {
	var selected *credentials.Account
	err = m.Store.Update(func(file *credentials.File) {
		account := file.EnsureAccount(session.DID)
		if account.Host == session.Host && account.Rev != "" {
			session.Rev = max(session.Rev, account.Rev)
		} else {
			session.Rev = ""
		}
		if account.Migration != nil && account.Migration.Destination.Host == session.Host {
			account.Migration.Destination = session // The old host's session is still needed.
		} else {
			session.UnconfirmedWrites = account.UnconfirmedWrites
			account.Session = session
		}
		account.DirectoryURL, file.CurrentDID = m.getDirectory(account).BaseURL, session.DID
		description, selected = describeAccount(file, account), account
	})
	if err == nil {
		m.startKeyCheck(selected)()
	}
	return description, err
}

// Logout revokes the session and deletes its tokens. It keeps the rotation keys.
func (m *Manager) Logout(ctx context.Context) (Description, error) {
	account, session, err := m.openSession()
	if err != nil {
		return Description{}, err
	}
	revocationErr := session.Logout(ctx)
	var description Description
	err = m.Store.Update(func(file *credentials.File) {
		stored := file.EnsureAccount(account.DID)
		stored.AccessToken, stored.RefreshToken = "", ""
		description = describeAccount(file, stored)
	})
	if err == nil && revocationErr != nil && !errors.Is(revocationErr, client.ErrSessionEnded) {
		err = fmt.Errorf("the tokens are deleted here, but the host did not revoke them: %w", revocationErr)
	}
	return description, err
}

// List describes the stored accounts.
func (m *Manager) List() ([]Description, error) {
	file, err := m.Store.Read()
	if err != nil {
		return nil, err
	}
	descriptions := []Description{}
	for _, account := range file.Accounts {
		defer m.startKeyCheck(account)()
		descriptions = append(descriptions, describeAccount(file, account))
	}
	return descriptions, nil
}

// Use calls action with the selected account's client. It then stores the
// revision of any write, so that the next command's reads include it.
func (m *Manager) Use(action func(*client.Client) error) error {
	account, session, err := m.openSession()
	if err != nil {
		return err
	}
	defer m.startKeyCheck(account)()
	err = action(session)
	if err != nil && account.Migration != nil {
		err = fmt.Errorf("%w; a move to %s is unfinished, so run `mumble account migrate`", err, account.Migration.Destination.Host)
	}
	if latest := session.Session(); latest.Rev != account.Rev {
		err = errors.Join(err, m.updateSession(latest, func(stored *client.Session) { stored.Rev = max(stored.Rev, latest.Rev) }))
	}
	return err
}

func (m *Manager) findAccount() (*credentials.Account, error) {
	file, err := m.Store.Read()
	if err != nil {
		return nil, err
	}
	name := cmp.Or(NormalizeName(m.AccountName), file.CurrentDID)
	if name == "" {
		return nil, errors.New("no account yet; run `mumble account create NAME` or `mumble account login HANDLE`")
	}
	account, err := m.FindStoredAccount(name)
	if err != nil || account == nil {
		return nil, cmp.Or(err, newUnknownNameError(name))
	}
	m.AccountName = account.DID // The rest of the command acts on the same account.
	return account, nil
}

func newUnknownNameError(name string) error {
	return fmt.Errorf("%.300q does not name exactly one stored account; see `mumble account list`, and name it by its DID", name)
}

func (m *Manager) openSession() (*credentials.Account, *client.Client, error) {
	account, err := m.findAccount()
	if err != nil {
		return nil, nil, err
	}
	session, err := m.resumeSession(account)
	return account, session, err
}

func (m *Manager) resumeSession(account *credentials.Account) (*client.Client, error) {
	if account.AccessToken == "" {
		return nil, fmt.Errorf("signed out; run `mumble account login %s`", cmp.Or(account.Handle, account.DID))
	}
	return client.Resume(account.Session, client.Options{
		HTTPClient: m.Network.HTTP(), ViewURL: m.ViewURL, AllowStaleReads: m.AllowStaleReads,
		UpdateUnconfirmedWrites: func(update func(string) string) error {
			return m.Store.Update(func(file *credentials.File) {
				stored := file.EnsureAccount(account.DID)
				stored.UnconfirmedWrites = update(stored.UnconfirmedWrites)
			})
		},
		OnRefresh: func(refreshed client.Session) error {
			return m.updateSession(refreshed, func(stored *client.Session) {
				stored.Handle, stored.AccessToken, stored.RefreshToken = refreshed.Handle, refreshed.AccessToken, refreshed.RefreshToken
			})
		},
	})
}

// updateSession changes nothing if another command has moved the account in the meantime.
func (m *Manager) updateSession(session client.Session, change func(*client.Session)) error {
	return m.Store.Update(func(file *credentials.File) {
		if account := file.EnsureAccount(session.DID); account.Host == session.Host {
			change(&account.Session)
		}
	})
}

func (m *Manager) getDirectory(account *credentials.Account) plc.Client {
	return plc.Client{HTTP: m.Network.HTTP(), BaseURL: cmp.Or(m.DirectoryURL, account.DirectoryURL, DefaultDirectoryURL)}
}

func describeAccount(file *credentials.File, account *credentials.Account) Description {
	description := Description{
		DID: account.DID, Handle: account.Handle, Host: account.Host, IsCurrent: account.DID == file.CurrentDID, SignedIn: account.AccessToken != "",
	}
	if account.Migration != nil {
		description.MovingTo = account.Migration.Destination.Host
	}
	return description
}

// NormalizeName converts a DID, a handle or its first label, as typed, to the stored form.
func NormalizeName(text string) string {
	if text = strings.TrimSpace(text); strings.HasPrefix(text, "did:") {
		return text
	}
	return strings.ToLower(strings.TrimPrefix(text, "@"))
}

// AddAdvice appends the next step to an error that has a usual remedy.
func AddAdvice(err error) error {
	var advice string
	switch {
	case netclient.IsDialError(err):
		advice = "check that the service is running (`mumble up` starts a local network), and its URL"
	case xrpc.HasErrorName(err, "MethodNotImplemented"):
		advice = "check that the URL names a node of the right role; `mumble up` has hosts from port 4100, relays from 4200 and views from 4300"
	case errors.Is(err, client.ErrSessionEnded), client.HasErrorName(err, "InvalidToken"):
		advice = "if the session has ended, sign in again with `mumble account login HANDLE`"
	case errors.Is(err, plc.ErrNotFound):
		advice = "name the account's directory with --directory"
	case errors.Is(err, client.ErrUnconfirmedRevision):
		advice = "pass --view URL or --allow-stale"
	case client.HasErrorName(err, "NotYet"):
		advice = "the view lacks your last write, so try again, or pass --allow-stale; if a recovery from a backup has lost that write, run `mumble account login HANDLE`"
	default:
		return err
	}
	return fmt.Errorf("%w\n%s", err, advice)
}
