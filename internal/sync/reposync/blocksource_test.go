package reposync

import (
	"bytes"
	"errors"
	"hash/crc32"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/sync/stream"
)

// serverRelay publishes through a real stream.Server, first provisionally and then, after a barrier, in its log.
type serverRelay struct {
	t      *testing.T
	server *stream.Server
	log    *eventlog.Log
	// alter, if set, replaces a frame. A nil result withholds it.
	alter   func(frame []byte) []byte
	metrics *prometheus.Registry
}

func startServerRelay(s *overloadSimulation, index int) *serverRelay {
	log, err := eventlog.Open(eventlog.Options{FS: vfs.NewMem(), Dir: "log"})
	if err != nil {
		s.t.Fatal(err)
	}
	node := s.network.newNode()
	node.Router = xrpc.NewRouter(slog.New(slog.DiscardHandler))
	r := &serverRelay{t: s.t.(*testing.T), log: log, metrics: node.Metrics, server: stream.NewServer(node, stream.Config{Log: log, AnnouncesFrames: true})}
	node.Router.Query(stream.NSID, r.server.Serve)
	s.relays[index].url = s.network.serve(node.Router)
	return r
}

func countSentBytes(relays [2]*serverRelay) (byteCount int) {
	for _, relay := range relays {
		families, _ := relay.metrics.Gather()
		for _, family := range families {
			if family.GetName() == "mumble_stream_sent_bytes_total" {
				byteCount += int(family.GetMetric()[0].GetCounter().GetValue())
			}
		}
	}
	return byteCount
}

func (r *serverRelay) publish(event firehose.Event, delay time.Duration) {
	frame := event.Append(nil)
	if r.alter != nil {
		if frame = r.alter(frame); frame == nil {
			return
		}
	}
	summary, _ := firehose.Peek(frame)
	time.AfterFunc(delay, func() { r.server.Forward([]stream.ProvisionalCommit{{CID: summary.Commit, Frame: frame}}) })
	time.AfterFunc(delay+virtualRoundTrip, func() {
		seq := r.log.AppendedSeq() + 1
		renumbered, err := firehose.AppendWithSeq(nil, frame, seq)
		if err := errors.Join(err, r.log.Append(eventlog.Event{Seq: seq, Payload: renumbered}), r.log.Commit()); err != nil {
			r.t.Error(err)
		}
	})
}

func TestViewTakesBlocksFromOneRelayAndSurvivesItsFaults(t *testing.T) {
	t.Parallel()
	for name, alter := range map[string]func([]byte) []byte{
		"silent":   func([]byte) []byte { return nil },
		"forging":  func(frame []byte) []byte { return bytes.ReplaceAll(frame, []byte("text"), []byte("test")) },
		"omitting": func(frame []byte) []byte { return map[bool][]byte{true: frame}[crc32.ChecksumIEEE(frame)%10 > 0] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := newOverloadSimulation(t, 1)
				s.stop()
				relays, frameBytes := [2]*serverRelay{startServerRelay(s, 0), startServerRelay(s, 1)}, 0
				s.relay = func(events ...firehose.Event) {
					for index, relay := range relays {
						relay.publish(events[0], time.Duration(index)*time.Millisecond)
					}
					frameBytes += len(events[0].Append(nil))
				}
				s.startEngine(true)
				time.Sleep(time.Second)
				s.write(15 * time.Second)
				initialBytes := countSentBytes(relays)
				frameBytes = 0
				s.ignoreDelays()
				s.write(20 * time.Second)
				s.expectFreshness(virtualRoundTrip*3/2 + 20*time.Millisecond) // One hop and one barrier.
				if receivedBytes := countSentBytes(relays) - initialBytes; receivedBytes > frameBytes*3/2 {
					t.Errorf("received %d bytes for frames of %d, expected them once", receivedBytes, frameBytes)
				}

				relays[0].alter = alter
				s.write(10 * time.Second)
				s.expectFreshness(7 * virtualRoundTrip)
				s.expectStored(s.users...)
				s.expectOnlyFetched()
				if missCount := readCounter(s.engine.env.Metrics.MissedCommits); missCount == 0 || missCount > 20 {
					t.Errorf("%d of 100 commits were fetched from the other relay, expected 1 to 20", missCount)
				}
			})
		})
	}
}
