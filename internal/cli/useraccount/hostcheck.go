package useraccount

import (
	"context"
	"fmt"
	"time"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/cli/credentials"
	"mumble.social/mumble/internal/platform/netclient"
)

const hostCheckTimeout = 10 * time.Second

// UseCurrentHost is Use for an action that a former host would also accept, without an effect on the account.
func (m *Manager) UseCurrentHost(ctx context.Context, action func(*client.Client) error) error {
	account, err := m.findAccount()
	if err == nil {
		err = m.checkHostIsCurrent(ctx, account)
	}
	if err != nil {
		return err
	}
	return m.Use(action)
}

// checkHostIsCurrent fails if the account has left the host of its session. It only warns if it cannot tell.
func (m *Manager) checkHostIsCurrent(ctx context.Context, account *credentials.Account) error {
	ctx, cancel := context.WithTimeout(ctx, hostCheckTimeout)
	defer cancel()
	hostURL, _, err := m.locateAccount(ctx, account, account.DID)
	if err != nil {
		m.ReportProgress(fmt.Sprintf("Warning: could not confirm that the account is still on %s: %v", account.Host, err))
	} else if hostURL != account.Host && !m.isSameHost(ctx, hostURL, account.Host) {
		return fmt.Errorf("the account has moved from %s to %s; run `mumble account login %s` first", account.Host, hostURL, account.DID)
	}
	return nil
}

// isSameHost recognizes a session with another URL of a host, such as that of a member.
func (m *Manager) isSameHost(ctx context.Context, publicURL, sessionURL string) bool {
	server, err := hostapi.NewClient(m.Network.HTTP(), sessionURL).DescribeServer(ctx)
	return err == nil && server.DID == netclient.WebDID(publicURL)
}
