package media

import (
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestWaitingJobKeepsNoEvictedOriginalOpen(t *testing.T) {
	encodeContainer := func(name string, content ...[]byte) []byte {
		payload := slices.Concat(content...)
		return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(8+len(payload))), []byte(name), payload)
	}
	track := encodeContainer("trak", encodeContainer("tkhd", make([]byte, 84)), encodeContainer("mdia", encodeContainer("hdlr", make([]byte, 8), []byte("vide"))))
	video := encodeContainer("moov", encodeContainer("mvhd", make([]byte, 100)), track)
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(video) }))
	defer host.Close()
	s := daemontest.Start(t, "view", func(node *daemon.Node) (*Server, error) {
		return Open(node, Config{FFmpegPath: "false"}, nil, func(context.Context, ids.DID) (bool, error) { return false, nil })
	}).Service
	blob, queue := hostedBlob{Blob{DID: "did:web:alice.test", CID: cid.SumRaw(video)}, host.URL}, s.ffmpegProcesses.queue
	releaseTurn, err := queue.acquire(t.Context(), blob, 1)
	if err != nil {
		t.Fatal(err)
	}
	result := make(chan error, 1)
	go func() { result <- s.produceHLS(t.Context(), blob, t.TempDir()) }()
	daemontest.WaitUntil(t, "the job waits for its turn", func() error {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		if queue.root.children[0].jobCount < 2 {
			return errors.New("the queue has one job")
		}
		return nil
	})
	s.removeFiles(blob)
	descriptors, _ := filepath.Glob("/proc/self/fd/*")
	for _, descriptor := range descriptors {
		if path, _ := os.Readlink(descriptor); strings.HasPrefix(path, s.files.directory) {
			t.Errorf("%s is open", path)
		}
	}
	releaseTurn()
	if err := <-result; !isContentError(err) {
		t.Errorf("error = %v, expected the refusal of the program, which gets the original again", err)
	}
}
