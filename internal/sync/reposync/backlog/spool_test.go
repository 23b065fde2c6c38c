package backlog

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/peer"
)

type slowCreateFilesystem struct{ vfs.FS }

func (f slowCreateFilesystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	time.Sleep(100 * time.Millisecond)
	return f.FS.Create(name, category)
}

// Each file counts with its whole capacity.
func TestConcurrentWritersShareOneSpoolFile(t *testing.T) {
	s, src := newSpool(&env.Env{Monitor: env.NewMonitor()}, nil, &daemon.Node{FS: slowCreateFilesystem{vfs.NewMem()}, Memory: scheduler.NewBudget(daemon.MinBufferBytes)}, false), &sourceBacklog{Source: &peer.Source{}}
	var writers sync.WaitGroup
	for range maxCopyRequests {
		writers.Go(func() { s.writeFrame(src, []byte("frame")) })
	}
	if writers.Wait(); len(s.files) != 1 {
		t.Errorf("the spool has %d files, expected 1", len(s.files))
	}
}
