package backup

import (
	"context"
	"net/http"
	"net/url"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

const deactivationFileName = "deactivated"

// IsDeactivated reports whether the owner had deactivated the account at the time of the backup.
func (b Backup) IsDeactivated() bool {
	_, err := os.Stat(filepath.Join(b.Directory, deactivationFileName))
	return err == nil
}

// SetDeactivated replaces the result of IsDeactivated.
func (b Backup) SetDeactivated(isDeactivated bool) error {
	path := filepath.Join(b.Directory, deactivationFileName)
	if isDeactivated {
		return renameio.WriteFile(path, nil, 0o600)
	}
	return os.RemoveAll(path)
}

func (b Backup) updateStatus(ctx context.Context, host *client.Client) error {
	isDeactivated, err := b.fetchDeactivation(ctx, host, b.IsDeactivated())
	if err != nil {
		return err
	}
	return b.SetDeactivated(isDeactivated)
}

// fetchDeactivation returns wasDeactivated if the host does not show the owner's choice.
func (b Backup) fetchDeactivation(ctx context.Context, host *client.Client, wasDeactivated bool) (bool, error) {
	var public struct{ Status string }
	err := host.Query(ctx, "com.atproto.sync.getRepoStatus", url.Values{"did": {host.Session().DID}}, &public)
	if err == nil && (public.Status == "" || public.Status == hostapi.StatusDeactivated) {
		return public.Status != "", nil
	}
	// Another status, such as a takedown, hides a deactivation. Some standard hosts lack getRepoStatus.
	var account struct {
		Activated, LacksCommits bool
		MigrationVersion        string
	}
	err = host.Query(ctx, "com.atproto.server.checkAccountStatus", nil, xrpc.RequireFields(&account, "activated"))
	if IsRefusedAfterTakedown(err) || account.LacksCommits {
		return wasDeactivated, nil
	} else if err != nil {
		return false, err
	}
	if !account.Activated && account.MigrationVersion == "" {
		if isHidden, err := IsDeactivationHidden(ctx, b.HTTP, host.Session()); isHidden || err != nil {
			return wasDeactivated, err
		}
	}
	return !account.Activated, nil
}

// IsDeactivationHidden reports whether a standard host has taken the account down or suspended it.
// Its checkAccountStatus then has activated=false, whatever the owner chose.
func IsDeactivationHidden(ctx context.Context, httpClient *http.Client, session client.Session) (bool, error) {
	host, did := hostapi.NewClient(httpClient, session.Host), ids.DID(session.DID)
	public, err := host.GetRepoStatus(ctx, did)
	if hostapi.IsUnsupported(err) || xrpc.HasErrorName(err, "RepoNotFound") {
		return false, nil
	} else if err != nil || public.Status != hostapi.StatusTakendown && public.Status != "suspended" {
		return false, err
	}
	if _, err = host.GetHeads(ctx, []ids.DID{did}); hostapi.IsUnsupported(err) {
		return true, nil
	}
	return false, err
}
