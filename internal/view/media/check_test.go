package media

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/media/mediaurl"
)

func TestFilesOfAVideoShareTheCheckOfTheirOriginal(t *testing.T) {
	var requestCount atomic.Int64
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusBadRequest)
		_, _ = w.Write([]byte(`{"error":"BlobTakendown"}`))
	}))
	defer host.Close()
	s := daemontest.Start(t, "view", func(node *daemon.Node) (*Server, error) {
		return Open(node, Config{CheckInterval: time.Hour}, nil, func(context.Context, ids.DID) (bool, error) { return false, nil })
	}).Service
	blob, checkedAt := hostedBlob{Blob{DID: "did:web:alice.test", CID: cid.SumRaw(nil)}, host.URL}, time.Now().Add(-time.Minute)
	workspace, err := s.files.createWorkspace()
	path := filepath.Join(workspace, "original")
	if err != nil || os.WriteFile(path, nil, 0o600) != nil || s.files.addFile(blob.formatName(mediaurl.OriginalFile), path, checkedAt) != nil {
		t.Fatal("the original was not stored")
	}
	err = s.runJob(blob, recipe{[]string{mediaurl.StreamFile}, func(_ context.Context, _ hostedBlob, workspace string) error {
		return os.WriteFile(filepath.Join(workspace, mediaurl.StreamFile), nil, 0o600)
	}})
	if streamTime, _ := s.files.getCheckTime(blob.formatName(mediaurl.StreamFile)); err != nil || !streamTime.Equal(checkedAt) || requestCount.Load() != 0 {
		t.Errorf("the stream counts as checked at %v, error = %v; expected %v", streamTime, err, checkedAt)
	}
	_ = s.checkWithHost(blob) // It can end before the host's answer.
	s.workers.Wait()
	if usedBytes := s.files.getUsedBytes(); usedBytes != 0 {
		t.Errorf("usedBytes=%d after the host's refusal, expected 0", usedBytes)
	}
}
