package useraccount

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/credentials"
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

// Delete erases the data of the account AccountName on a host, by default that of its session. It returns the URL of that host.
func (m *Manager) Delete(ctx context.Context, hostURL, emailCode string) (string, error) {
	account, err := m.confirmStoredAccount(m.AccountName)
	if errors.Is(err, errUnconfirmedName) {
		err = fmt.Errorf("%w\nname the account by its DID; see `mumble account list`", err)
	}
	if err != nil || account == nil {
		return "", cmp.Or(err, newUnknownNameError(m.AccountName))
	}
	if hostURL == "" {
		if err := m.checkHostIsCurrent(ctx, account); err != nil {
			return "", fmt.Errorf("%w, or name the former host with --host", err)
		}
		hostURL = account.Host
	}
	password, err := m.ReadPassword("Password at " + hostURL + ", to delete " + account.DID + " there permanently: ")
	if err != nil {
		return "", err
	}
	input := map[string]string{"did": account.DID, "password": password, "token": emailCode}
	if err := (xrpc.Client{HTTP: m.Network.HTTP(), BaseURL: hostURL}).Procedure(ctx, "com.atproto.server.deleteAccount", input, nil); err != nil {
		return "", err
	}
	return hostURL, m.Store.Update(func(file *credentials.File) {
		if stored := file.EnsureAccount(account.DID); stored.Host == hostURL {
			stored.AccessToken, stored.RefreshToken = "", ""
		}
	})
}
