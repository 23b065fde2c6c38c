package host_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// checkAbsent returns an error that names a file in directory that contains text.
func checkAbsent(directory, text string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if bytes.Contains(content, []byte(text)) {
			return fmt.Errorf("%s contains %q", path, text)
		}
		return err
	})
}

func TestDeletedAccountLeavesEveryFile(t *testing.T) {
	f := newFixture(t, func(h *hosttest.Host) {
		h.HostConfig.Replication.ErasureInterval, h.HostConfig.Replication.RetentionAge = 50*time.Millisecond, time.Second
	})
	name, text, blob := strings.ToLower(rand.Text())[:16], rand.Text(), rand.Text()
	bob, err := f.signUp(object{"handle": f.host.FormatHandle(name), "email": name + "@example.com"})
	f.check(err)
	_, err = bob.Post(t.Context(), text)
	f.check(err)
	f.referenceBlob(bob, "key", "text/plain", []byte(blob))
	f.host.Restart()
	for _, stored := range []string{name, text, blob} {
		if checkAbsent(f.host.Config.DataDir, stored) == nil {
			t.Fatalf("no file contains %q before the deletion", stored)
		}
	}
	f.check(f.call(f.newAdminClient(f.host), "com.atproto.admin.deleteAccount", object{"did": bob.DID}))
	f.check(f.host.Service.CollectBlobs(t.Context(), time.Now()))
	checkErased := func(subdirectory string) error {
		directory := filepath.Join(f.host.Config.DataDir, subdirectory)
		return errors.Join(checkAbsent(directory, name), checkAbsent(directory, text), checkAbsent(directory, blob))
	}
	daemontest.WaitUntil(t, "only the stream has the account's data", func() error {
		return errors.Join(checkErased("replica/store"), checkErased("replica/raft"))
	})
	// An idle host applies the stream's retention twice a minute.
	daemontest.WaitUntil(t, "no file has the account's data", func() error { return checkErased(".") })
	f.post(f.alice)
}
