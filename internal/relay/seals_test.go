package relay_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestStoredSealsAreServedOnlyToTheirHostUntilTheRetentionAgeEnds(t *testing.T) {
	t.Parallel()
	const sealCount, retentionAge = 9, time.Hour
	hostKey, directory := signing.GenerateK256(), identitytest.Start(t)
	mockHost := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		incarnation, _ := hostapi.SignIncarnation("http://"+r.Host, 0, hostKey)
		_ = xrpc.WriteJSON(w, incarnation)
	}))
	defer mockHost.Close()
	instance := daemontest.New(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: directory.URL, Retention: relay.Retention{Age: retentionAge}})
	})
	// The disk is that of an earlier release, with every kind of row of a seal, on several pages.
	recoveryDirectory := filepath.Join(instance.Config.DataDir, "recovery")
	err := errors.Join(os.Mkdir(recoveryDirectory, 0o700), os.WriteFile(filepath.Join(instance.Config.DataDir, "format.json"), []byte(`{"role":"relay","version":2}`), 0o600))
	db, openErr := store.Open(store.Options{FS: vfs.Default, Dir: filepath.Join(instance.Config.DataDir, "store"), Logger: slog.New(slog.DiscardHandler)})
	if err := errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}
	for index := range sealCount {
		key := fmt.Sprintf([]string{"e%s did:plc:%d", "e%s did:plc:%d ", "Ee%s did:plc:%d digest"}[index%3], mockHost.URL, index)
		err = errors.Join(err, db.Set([]byte(key), bytes.Repeat([]byte{byte(index)}, 600<<10), pebble.Sync))
	}
	if err := errors.Join(err, db.Close()); err != nil {
		t.Fatal(err)
	}
	instance.Start()
	instance.WaitUntilReady()
	countSeals := func(key signing.PrivateKey, issuedAt time.Time) (count int, err error) {
		client := hostapi.Client{XRPC: instance.Client()}
		if key.Defined() {
			client.XRPC.Token, err = hostapi.NewHostToken(hostapi.MethodListSeals, mockHost.URL, issuedAt, key)
		}
		for page, isFirst := (hostapi.SealList{}), true; err == nil && (isFirst || page.Cursor != ""); isFirst = false {
			page, err = client.ListSeals(t.Context(), mockHost.URL, page.Cursor)
			for _, listed := range page.Seals {
				if count++; string(listed.DID) != fmt.Sprint("did:plc:", listed.Seal[0]) {
					t.Errorf("seal %d is listed for %q", listed.Seal[0], listed.DID)
				}
			}
		}
		return count, err
	}
	if count, err := countSeals(hostKey, time.Now()); count != sealCount || err != nil {
		t.Errorf("the host got %d seals and the error %v, expected %d", count, err, sealCount)
	}
	for name, token := range map[string]struct {
		key signing.PrivateKey
		age time.Duration
	}{"absent": {}, "of another key": {key: signing.GenerateK256()}, "expired": {hostKey, time.Hour}} {
		if count, err := countSeals(token.key, time.Now().Add(-token.age)); count > 0 || !xrpc.HasErrorName(err, "AuthMissing", "InvalidToken") {
			t.Errorf("a token that is %s got %d seals and the error %v, expected status 401", name, count, err)
		}
	}
	if _, err := os.Stat(recoveryDirectory); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the recovery store remains; error = %v", err)
	}

	if err := instance.Stop(); err != nil {
		t.Fatal(err)
	}
	instance.Config.Now = func() time.Time { return time.Now().Add(retentionAge) }
	instance.Start()
	daemontest.WaitUntil(t, "the seals have expired", func() error {
		if count, err := countSeals(hostKey, time.Now().Add(retentionAge)); count > 0 || err != nil {
			return fmt.Errorf("%d seals, error = %v", count, err)
		}
		return nil
	})
}
