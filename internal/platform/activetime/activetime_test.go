package activetime_test

import (
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/activetime/pausetest"
)

func TestContextExpiresExactlyAtItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, timeout := range []time.Duration{0, 3, time.Second + 1} {
			startedAt, cause := time.Now(), errors.New("cause")
			ctx, cancel := activetime.WithTimeoutCause(t.Context(), timeout, cause)
			<-ctx.Done()
			cancel()
			if elapsed := time.Since(startedAt); elapsed != timeout || ctx.Err() != context.DeadlineExceeded || context.Cause(ctx) != cause {
				t.Errorf("timeout %v: ended after %v with error %v and cause %v", timeout, elapsed, ctx.Err(), context.Cause(ctx))
			}
		}
	})
}

func TestLatestDeadlineApplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, _ := net.Pipe()
		conn := activetime.WrapConn(socket)
		defer conn.Close()
		for _, timeout := range []time.Duration{time.Minute, 0, time.Millisecond} {
			startedAt := time.Now()
			_, _ = conn.SetDeadline(startedAt.Add(time.Second)), conn.SetReadDeadline(startedAt.Add(timeout))
			if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(startedAt) != timeout {
				t.Errorf("timeout %v: Read returned %v after %v", timeout, err, time.Since(startedAt))
			}
		}
	})
}

func TestTimeoutOutlastsALongerPause(t *testing.T) {
	const timeout = 2 * time.Second
	// On a slow machine, starting the pause can itself take the whole timeout.
	for range 5 {
		ctx, cancel := activetime.WithTimeout(t.Context(), timeout)
		pausetest.PauseProcess(t, timeout)
		time.Sleep(timeout / 20)
		err := ctx.Err()
		if cancel(); err == nil {
			return
		}
	}
	t.Fatalf("a timeout of %v expired during every pause", timeout)
}
