package repair

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
)

// newPaddedArchive returns an archive of totalBytes that repeats one block and ends with rootBlock.
func newPaddedArchive(totalBytes int64, rootBlock []byte) io.Reader {
	const paddingBytes = 256 << 10
	encodePadding := func(byteCount int64) []byte {
		data := make([]byte, byteCount)
		return car.AppendBlock(nil, cid.SumRaw(data), data)
	}
	root := cid.SumCBOR(rootBlock)
	header, padding, last := car.AppendHeader(nil, root), encodePadding(paddingBytes), car.AppendBlock(nil, root, rootBlock)
	gapBytes, sectionBytes := totalBytes-int64(len(header)+len(last)), int64(len(padding))
	parts := []io.Reader{bytes.NewReader(header), bytes.NewReader(encodePadding(paddingBytes + gapBytes%sectionBytes))}
	for range gapBytes/sectionBytes - 1 {
		parts = append(parts, bytes.NewReader(padding))
	}
	return io.MultiReader(append(parts, bytes.NewReader(last))...)
}

// The root block is not a commit, so the failure's reason shows whether the export's last byte was read.
func TestExportSizeLimit(t *testing.T) {
	if os.Getenv("TEST_LARGE_EXPORT") == "" {
		t.Skip("hashes 32 GiB; set TEST_LARGE_EXPORT=1 to run it")
	}
	const limit = 16 << 30
	for totalBytes, expected := range map[int64]repo.Reason{limit: repo.ReasonMalformedCommit, limit + 1: repo.ReasonMissingBlock} {
		t.Run(fmt.Sprint(totalBytes), func(t *testing.T) {
			t.Parallel()
			environment := &env.Env{Memory: scheduler.NewBudget(daemon.DefaultBufferBytes).NewShare(), Metrics: env.NewMetrics(prometheus.NewRegistry())}
			request, job := &repairRequest{owner: New(environment, Dependencies{}, 1), host: &hostQueues{}, transport: &hostclient.Transport{}}, new(repairJob)
			if err := request.readSnapshot(t.Context(), job, newPaddedArchive(totalBytes, []byte{0xa0})); err != nil {
				t.Fatal(err)
			}
			if repo.GetReason(job.failure) != expected {
				t.Errorf("failure = %v, expected reason %s", job.failure, expected)
			}
		})
	}
}
