package changestream

import (
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/scan"
)

func TestSendStallTimeout(t *testing.T) {
	for _, pause := range []time.Duration{time.Minute - time.Millisecond, time.Minute + time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			client, server := net.Pipe()
			result := make(chan error)
			go func() {
				err := (&subscription{connection: newConnection(server), cursors: cursorSet{}}).sendSteps(ids.AllSlots, []scan.Step{{}})
				_ = server.Close()
				result <- err
			}()
			time.Sleep(pause)
			_, _ = client.Read(make([]byte, bufferBytes))
			err := <-result
			_, endsSubscription := errors.AsType[connectionError](err)
			if expected := pause > time.Minute; endsSubscription != expected || (err != nil) != expected {
				t.Errorf("pause=%s: error = %v, expected connectionError=%t", pause, err, expected)
			}
		})
	}
}
