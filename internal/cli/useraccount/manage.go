package useraccount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/credentials"
	"mumble.social/mumble/internal/platform/netclient"
)

// ChangePassword replaces the password, and ends the account's other sessions.
func (m *Manager) ChangePassword(ctx context.Context, readNewPassword func() (string, error)) error {
	return m.UseCurrentHost(ctx, func(session *client.Client) error {
		password, err := m.ReadPassword("Current password: ")
		if err != nil {
			return err
		}
		newPassword, err := readNewPassword()
		if err != nil {
			return err
		}
		return session.Procedure(ctx, "social.mumble.server.changePassword", map[string]string{"password": password, "newPassword": newPassword}, nil)
	})
}

// Deletion says where an account's data was erased, and where it can remain.
type Deletion struct {
	DID     ids.DID `json:"did"`
	HostURL string  `json:"deletedOn"`
	// CurrentHost is set if only a copy was erased.
	CurrentHost string `json:"currentHost,omitempty"`
	// FormerHosts are the other hosts that the directory has named, latest first. Each can keep a copy.
	FormerHosts []string `json:"formerHosts,omitempty"`
	// AreHostsUnknown is set for a did:web, which has no history, and if the directory does not answer.
	AreHostsUnknown bool `json:"otherHostsUnknown,omitempty"`
}

func (m *Manager) describeDeletion(ctx context.Context, account *credentials.Account, hostURL string) Deletion {
	ctx, cancel := context.WithTimeout(ctx, hostCheckTimeout)
	defer cancel()
	deletion := Deletion{DID: ids.DID(account.DID), HostURL: hostURL, AreHostsUnknown: true}
	if !deletion.DID.IsPLC() {
		return deletion
	}
	history, err := m.getDirectory(account).FetchHistory(ctx, deletion.DID)
	deletion.AreHostsUnknown = err != nil
	for index, operation := range slices.Backward(history.Operations) {
		otherURL, err := netclient.NormalizeURL(operation.Data.Host())
		isListed := otherURL == hostURL || otherURL == deletion.CurrentHost || slices.Contains(deletion.FormerHosts, otherURL)
		switch {
		case err != nil || isListed:
		case index < len(history.Operations)-1:
			deletion.FormerHosts = append(deletion.FormerHosts, otherURL)
		case m.isSameHost(ctx, otherURL, hostURL):
			hostURL = otherURL
		default:
			deletion.CurrentHost = otherURL
		}
	}
	return deletion
}

// Delete erases the data of the account AccountName on a host, by default that of its session.
func (m *Manager) Delete(ctx context.Context, hostURL, emailCode string) (Deletion, error) {
	account, err := m.confirmStoredAccount(m.AccountName)
	if errors.Is(err, errUnconfirmedName) {
		err = fmt.Errorf("%w\nname the account by its DID; see `mumble account list`", err)
	}
	if err != nil || account == nil {
		return Deletion{}, cmp.Or(err, newUnknownNameError(m.AccountName))
	}
	if hostURL == "" {
		if err := m.checkHostIsCurrent(ctx, account); err != nil {
			return Deletion{}, fmt.Errorf("%w, or name the former host with --host", err)
		}
		hostURL = account.Host
	}
	password, err := m.ReadPassword("Password at " + hostURL + ", to delete " + account.DID + " there permanently: ")
	if err != nil {
		return Deletion{}, err
	}
	input := map[string]string{"did": account.DID, "password": password, "token": emailCode}
	if err := (xrpc.Client{HTTP: m.Network.HTTP(), BaseURL: hostURL}).Procedure(ctx, "com.atproto.server.deleteAccount", input, nil); err != nil {
		return Deletion{}, err
	}
	return m.describeDeletion(ctx, account, hostURL), m.Store.Update(func(file *credentials.File) {
		if stored := file.EnsureAccount(account.DID); stored.Host == hostURL {
			stored.AccessToken, stored.RefreshToken = "", ""
		}
	})
}
