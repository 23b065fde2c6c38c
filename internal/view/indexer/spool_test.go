package indexer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestUnusedSpoolFilesAreRemovedAtTheStart(t *testing.T) {
	view := newTestView(t)
	standalone := view.newStandalone()
	standalone.Start()
	_, followers := view.startGroup(ids.AllSlots, 3, false).WaitForLeader()
	for name, member := range map[string]*testMember{"standalone indexer": standalone, "follower": followers[0]} {
		member.Stop()
		path := filepath.Join(member.Config.DataDir, "spool-0123456789abcdef-1")
		if err := os.WriteFile(path, []byte("frames"), 0o600); err != nil {
			t.Fatal(err)
		}
		member.Start()
		daemontest.WaitUntil(t, "the "+name+" has removed the file", func() error {
			if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("os.Stat() error = %v, expected %w", err, fs.ErrNotExist)
			}
			return nil
		})
	}
}
