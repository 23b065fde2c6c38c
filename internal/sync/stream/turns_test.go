package stream

import (
	"bytes"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"mumble.social/mumble/internal/platform/scheduler"
)

// occupyProcessor gives the server one processor, and holds it.
func (p *pipeServer) occupyProcessor() scheduler.Ticket {
	p.node.Scheduler = scheduler.New(1)
	ticket, err := p.node.Scheduler.Acquire(p.t.Context(), scheduler.Key{Class: scheduler.Live})
	if err != nil {
		p.t.Fatal(err)
	}
	return ticket
}

func TestReplayWaitsForItsTurnAndHoldsNoneWhileItsSubscriberStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPipeServer(t, 1<<30, 100, 100)
		ticket := p.occupyProcessor()
		var stalled []net.Conn
		for range 3 {
			stalled = append(stalled, p.subscribe())
		}
		client, received := newSubscription(p.subscribe(), nil, standardIdleTimeout), make(chan []byte, 1)
		go func() {
			frame, _ := client.readFrame()
			received <- frame
		}()
		if synctest.Wait(); len(received) > 0 || p.node.Memory.Used() > 0 {
			t.Errorf("without a turn, a replay has sent %d frames and reserved %d bytes", len(received), p.node.Memory.Used())
		}
		_ = stalled[0].Close() // Its session ends without ever getting a turn.
		ticket.Release()
		if frame := <-received; !bytes.Equal(frame, p.frames[0]) {
			t.Errorf("frame = %x, expected %x", frame, p.frames[0])
		}
	})
}

func TestRequestedFramesWaitForTheirTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPipeServer(t, 1<<30, 100)
		ticket, response, result := p.occupyProcessor(), httptest.NewRecorder(), make(chan error, 1)
		go func() {
			result <- p.serveFrames(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(`{"seqs":[1]}`)))
		}()
		if synctest.Wait(); len(result) > 0 {
			t.Error("getFrames has read the log without a turn")
		}
		if ticket.Release(); <-result != nil || !bytes.HasSuffix(response.Body.Bytes(), p.frames[0]) {
			t.Errorf("the response is %x, expected the frame %x", response.Body.Bytes(), p.frames[0])
		}
	})
}

func TestReplayIsBackgroundWorkUnlessItIsPrioritized(t *testing.T) {
	for _, isPrioritized := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p := newPipeServer(t, 1<<30, 100)
			p.config.PrioritizesReplays, p.node.Scheduler = isPrioritized, scheduler.New(2) // One processor may run background work.
			ticket, err := p.node.Scheduler.Acquire(t.Context(), scheduler.Key{Class: scheduler.Repair})
			if err != nil {
				t.Fatal(err)
			}
			client, received := newSubscription(p.subscribe(), nil, standardIdleTimeout), make(chan []byte, 1)
			go func() {
				frame, _ := client.readFrame()
				received <- frame
			}()
			synctest.Wait()
			if isSent := len(received) > 0; isSent != isPrioritized {
				t.Errorf("beside background work, isSent=%t with PrioritizesReplays=%t", isSent, isPrioritized)
			}
			ticket.Release()
			<-received
		})
	}
}
