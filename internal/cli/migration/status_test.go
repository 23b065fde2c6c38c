package migration_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/migration"
)

// moveAfterTakedown reports whether a backup and a move record a deactivation. With isStandardHost, the old host answers as the reference PDS.
func moveAfterTakedown(t *testing.T, isStandardHost, isDeactivated bool) (isBackupDeactivated, isMoveDeactivated bool) {
	n, ctx := startNetwork(t), t.Context()
	u := n.createUser(t, "bob", true)
	if isDeactivated {
		requireNoError(t, u.session.Procedure(ctx, deactivateAccount, struct{}{}, nil))
	}
	takedown := map[string]any{"subject": map[string]any{"did": u.config.DID}, "takedown": map[string]bool{"applied": true}}
	requireNoError(t, n.oldHost.NewAdminClient().Procedure(ctx, "com.atproto.admin.updateSubjectStatus", takedown, nil))
	u.config.HTTP = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		nsid, isOldHost := strings.CutPrefix(request.URL.String(), n.oldHost.URL+"/xrpc/")
		if isOldHost && isStandardHost && strings.HasPrefix(nsid, "com.atproto.server.checkAccountStatus") {
			return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/json"}}, Body: io.NopCloser(strings.NewReader(`{"activated":false}`))}, nil
		}
		if isOldHost && isStandardHost && strings.HasPrefix(nsid, "social.mumble.") {
			request = request.Clone(request.Context())
			request.URL.Path += "Hidden"
		}
		return n.http.Transport.RoundTrip(request)
	})}
	head, err := u.config.Directory.FetchHead(ctx, u.config.DID)
	requireNoError(t, err)
	key, err := signing.ParseDIDKey(head.Data.SigningKey())
	requireNoError(t, err)
	u.config.Source, err = client.Resume(u.session.Session(), client.Options{HTTPClient: u.config.HTTP})
	requireNoError(t, err)
	saved := backup.Backup{Directory: t.TempDir(), Keys: []signing.PublicKey{key}, ReportProgress: func(string) {}, IncludesStatus: true, HTTP: u.config.HTTP}
	_, err = saved.Update(ctx, u.config.Source)
	requireNoError(t, err)
	state, err := migration.Run(ctx, u.config, migration.NewState(n.newHost.URL))
	requireNoError(t, err)
	return saved.IsDeactivated(), state.IsDeactivated
}

func TestTakedownIsDistinguishedFromADeactivation(t *testing.T) {
	t.Parallel()
	if isBackupDeactivated, isMoveDeactivated := moveAfterTakedown(t, true, false); isBackupDeactivated || isMoveDeactivated {
		t.Errorf("standard host: deactivated = %t in the backup and %t in the move, expected false", isBackupDeactivated, isMoveDeactivated)
	}
	if isBackupDeactivated, isMoveDeactivated := moveAfterTakedown(t, false, true); !isBackupDeactivated || !isMoveDeactivated {
		t.Errorf("Mumble host: deactivated = %t in the backup and %t in the move, expected true", isBackupDeactivated, isMoveDeactivated)
	}
}

func TestTakedownAtAStandardHostHidesADeactivation(t *testing.T) {
	t.Parallel()
	if _, isMoveDeactivated := moveAfterTakedown(t, true, true); isMoveDeactivated {
		t.Error("IsDeactivated = true, although the standard host does not report it")
	}
}
