package host_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestHostRefusesAChangedPublicURL(t *testing.T) {
	for name, isStored := range map[string]bool{"stored URL": true, "state of an earlier release": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			store, key := f.host.Service.GetBackend().Store, state.MetadataKey("public URL")
			daemontest.WaitUntil(t, "the URL is stored", func() error {
				if row, err := store.ReadRow(key); row == nil {
					return fmt.Errorf("no row, error %v", err)
				}
				return nil
			})
			if isStored {
				f.check(f.directory.Stop())
			} else {
				f.check(store.Execute(t.Context(), &state.Command{Rows: []state.Row{{Key: key}}}))
			}
			f.check(f.host.Stop())
			f.host.Config.PublicURL = strings.Replace(f.host.URL, "localhost", "127.0.0.1", 1) // It reaches the same process.
			f.host.Start()
			select {
			case <-f.host.Exited():
			case <-time.After(daemontest.Timeout):
			}
			if err := f.host.Stop(); !strings.Contains(fmt.Sprint(err), "belong to "+f.host.URL) {
				t.Fatalf("the host ended with %v, expected an error that names its URL", err)
			}
			f.host.Config.PublicURL = ""
			f.host.Restart()
			f.directory.Restart()
			f.post(f.alice)
			f.expectNotErased(f.host, f.alice.DID, time.Now().AddDate(1, 0, 0))
		})
	}
}
