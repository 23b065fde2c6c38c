package repair

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
)

func TestSlowExportsLeaveMemoryToStreamsAndToOtherExports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := scheduler.NewBudget(128 << 20).NewShare()
		p := &Repairer{exportBuffers: &exportBuffers{memory: memory, holders: make(map[*exportBuffer]struct{})}}
		startExport := func() func(int) error {
			request := &repairRequest{owner: p, host: &hostQueues{}, transport: &hostclient.Transport{}, runCtx: t.Context()}
			var release func()
			request.cancel = sync.OnceFunc(func() { go release() })
			options, release := request.reserveExportBuffer()
			return options.Reserve
		}
		for range 20 {
			for reserve := startExport(); reserve(64<<10) == nil; {
			}
		}
		if !memory.TryAcquire("relay", 2*firehose.MaxFrameSize) {
			t.Errorf("a stream gets no memory while exports hold %d bytes", memory.Used())
		}
		time.Sleep(2 * hostclient.StallTimeout)
		if err := startExport()(8 << 20); err != nil {
			t.Errorf("a new export: error = %v, expected a slow one to be canceled", err)
		}
	})
}
