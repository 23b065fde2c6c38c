package relaycost

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/sync/stream"
)

// replayHost serves one generated log at a time, and lists the commits that it has sent for the relay's head audit.
type replayHost struct {
	logs    [phaseCount]*eventlog.Log
	servers [phaseCount]*stream.Server
	phase   atomic.Int64
	heads   []hostapi.Head // The commit with the sequence number i+1 is at index i.
}

func startHost(b *testing.B, index int) *replayHost {
	h, logger := &replayHost{}, slog.New(slog.DiscardHandler)
	for phase := range phaseCount {
		h.logs[phase] = openLog(b, index, phase)
		h.servers[phase] = stream.NewServer(&daemon.Node{Logger: logger, Metrics: prometheus.NewRegistry(), Memory: scheduler.NewBudget(daemon.DefaultBufferBytes)}, stream.Config{
			Log: h.logs[phase],
			Ready: func() error {
				if h.phase.Load() != int64(phase) {
					return errors.New("the phase has ended")
				}
				return nil
			},
		})
		h.loadHeads(b, h.logs[phase])
	}
	router := xrpc.NewRouter(logger)
	router.Query(stream.NSID, func(w http.ResponseWriter, r *http.Request) error { return h.servers[h.phase.Load()].Serve(w, r) })
	router.Query(hostapi.MethodListChangedRepos, h.listChangedRepos)
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", *basePort+hostPortOffset+index))
	check(b, err)
	server := &http.Server{Handler: router}
	go func() { _ = server.Serve(listener) }()
	b.Cleanup(func() { _ = server.Close() })
	return h
}

func (h *replayHost) loadHeads(b *testing.B, log *eventlog.Log) {
	for cursor := log.NewCursor(log.TrimmedSeq()); cursor.Seq() < log.LastSeq(); {
		events, err := cursor.Poll(1 << 20)
		check(b, err)
		for _, event := range events {
			summary, err := firehose.Peek(event.Payload)
			check(b, err)
			h.heads = append(h.heads, hostapi.Head{DID: summary.DID, Rev: summary.Rev, Commit: summary.Commit, Active: true})
		}
	}
}

// startPhase makes the subscriber reconnect to the log of phase, and returns that log's number of commits.
func (h *replayHost) startPhase(phase int) int64 {
	h.phase.Store(int64(phase))
	return h.logs[phase].LastSeq() - h.logs[phase].TrimmedSeq()
}

// listChangedRepos repeats an account that changed twice, which costs the relay more than a real host's listing.
func (h *replayHost) listChangedRepos(w http.ResponseWriter, r *http.Request) error {
	start, _ := strconv.Atoi(r.FormValue("cursor"))
	sentSeq := start
	for _, subscriber := range h.servers[h.phase.Load()].ListSubscribers() {
		sentSeq = max(sentSeq, int(subscriber.Cursor))
	}
	end := min(sentSeq, start+hostapi.MaxListLimit)
	return xrpc.WriteJSON(w, hostapi.ChangedRepos{Repos: h.heads[start:end], Cursor: strconv.Itoa(end), More: end < sentSeq})
}
