package command

import (
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/backup"
)

func TestRefusedRecoveryNamesNoHostThatLacksTheAccount(t *testing.T) {
	for _, sourceFlag := range []string{"--from-backup", "--from-view"} {
		t.Run(sourceFlag, func(t *testing.T) {
			u := startMovingUser(t)
			viewURL, rev := u.startView().URL, u.createPost("second")
			u.waitForView(viewURL, rev)
			source := viewURL
			if sourceFlag == "--from-backup" {
				source = u.takeBackup()
			}
			var hasRefused atomic.Bool
			u.hosts[1].Node.Router.AddGuard(func(r *http.Request) error { // An earlier release accepts no token of a rotation key.
				if strings.HasSuffix(r.URL.Path, ".createAccount") && !hasRefused.Swap(true) {
					return xrpc.NewError(http.StatusUnauthorized, "BadJwtSignature", "the token is not signed by the signing key")
				}
				return nil
			})
			u.expect(exitFailure, "not an email address", "account", "migrate", "--to", u.hosts[1].URL, sourceFlag, source, "--email", "invalid")
			if hostURL := u.fetchIdentity().Host(); hostURL != u.hosts[0].URL {
				t.Fatalf("the directory names %s, which lacks the account", hostURL)
			}
			u.expect(0, "is now", "account", "migrate", "--email", "alice@example.test")
			u.expectPosts(1, "first", "second")
			u.waitForView(viewURL, rev)
		})
	}
}

func TestUnreferencedBlobMovesWithItsAccount(t *testing.T) {
	u := startMovingUser(t)
	upload := func(content string) map[string]any {
		blob, err := u.openApp(0).UploadBlob(t.Context(), "text/plain", backup.NewBody([]byte(content)))
		requireNoError(t, err)
		return map[string]any{"$type": "com.example.file", "file": blob}
	}
	early, deleted := upload("before the move"), upload("of a deleted record")
	for _, nsid := range []string{"com.atproto.repo.putRecord", "com.atproto.repo.deleteRecord"} {
		requireNoError(t, u.openApp(0).Procedure(t.Context(), nsid, map[string]any{"repo": u.did, "collection": "com.example.file", "rkey": "a", "record": deleted}, nil))
	}
	var late atomic.Pointer[map[string]any]
	u.hosts[0].Node.Router.AddGuard(func(r *http.Request) error {
		if strings.HasSuffix(r.URL.Path, ".fenceAccount") && late.Load() == nil {
			late.Store(new(upload("after the first copy")))
		}
		return nil
	})
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL)
	for _, record := range []map[string]any{early, *late.Load()} {
		_, err := u.openApp(1).CreateRecord(t.Context(), "com.example.file", record)
		requireNoError(t, err)
	}
	if _, err := u.openApp(1).CreateRecord(t.Context(), "com.example.file", deleted); !client.HasErrorName(err, "BlobNotFound") {
		t.Errorf("the blob of a deleted record gives %v, expected BlobNotFound", err)
	}
}

func TestOnlyASessionThatMayMoveAnAccountReadsItsUnreferencedBlobs(t *testing.T) {
	u := startMovingUser(t)
	owner := u.openApp(0)
	contents := []string{"one", "two", "three"}
	for _, content := range contents {
		_, err := owner.UploadBlob(t.Context(), "text/plain", backup.NewBody([]byte(content)))
		requireNoError(t, err)
	}
	var page struct {
		Unreferenced []cid.CID
		Cursor       string
	}
	params := url.Values{"did": {u.did}, "unreferenced": {"true"}, "limit": {"2"}}
	for _, expectedCount := range []int{2, 1} {
		page.Cursor = ""
		requireNoError(t, owner.Query(t.Context(), "com.atproto.sync.listBlobs", params, &page))
		if params.Set("cursor", page.Cursor); len(page.Unreferenced) != expectedCount || (page.Cursor == "") != (expectedCount == 1) {
			t.Fatalf("page = %+v, expected %d blobs", page, expectedCount)
		}
	}
	params.Set("cid", page.Unreferenced[0].String())
	var appPassword struct{ Password string }
	requireNoError(t, owner.Procedure(t.Context(), "com.atproto.server.createAppPassword", map[string]string{"name": "app"}, &appPassword))
	app, err := client.Login(t.Context(), u.hosts[0].URL, u.did, appPassword.Password, client.Options{HTTPClient: u.directory.HTTP})
	requireNoError(t, err)
	stranger := u.hosts[0].CreateAccount("stranger")
	for _, token := range []string{"", app.Session().AccessToken, stranger.Client.Token} {
		for _, nsid := range []string{"com.atproto.sync.listBlobs", "com.atproto.sync.getBlob"} {
			caller := xrpc.Client{HTTP: u.directory.HTTP, BaseURL: u.hosts[0].URL, Token: token}
			if err := caller.Query(t.Context(), nsid, params, nil); err == nil || xrpc.ToError(err).Status != http.StatusUnauthorized && xrpc.ToError(err).Status != http.StatusForbidden {
				t.Errorf("%s with the token %.20q: error = %v, expected status 401 or 403", nsid, token, err)
			}
		}
	}
}

func TestRecoveryFromAnExportKeepsTheStatus(t *testing.T) {
	for _, isReactivated := range []bool{false, true} {
		u, exportPath := startMovingUser(t), filepath.Join(t.TempDir(), "alice.car")
		requireNoError(t, u.openApp(0).Procedure(t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil))
		u.expect(0, "verified", "account", "export", exportPath)
		if isReactivated {
			requireNoError(t, u.openApp(0).Procedure(t.Context(), "com.atproto.server.activateAccount", nil, nil))
			u.expect(0, "verified", "account", "export", exportPath)
		}
		requireNoError(t, u.hosts[0].Stop())
		u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", exportPath)
		if status, err := u.hosts[1].API.GetRepoStatus(t.Context(), ids.DID(u.did)); err != nil || status.Active != isReactivated {
			t.Errorf("status = %+v, error = %v, expected active=%t", status, err, isReactivated)
		}
	}
}
