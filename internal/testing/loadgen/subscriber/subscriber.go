// Package subscriber consumes social.mumble.view.subscribeChanges during a benchmark run, and records it in the history.
//
// A subscriber acts as a transactional consumer does: it keeps the messages before each #cursor, discards those after
// the last one when a connection ends, and resumes there. Each has one goroutine, which Group.Stop joins.
package subscriber

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/transport"
)

const (
	nsid = "social.mumble.view.subscribeChanges"
	// After a time offline, a subscriber reads its backlog through shortConnectionCount connections, and closes each
	// after at most maxCursorCount cursors.
	shortConnectionCount, maxCursorCount = 8, 2
	retryDelay                           = 100 * time.Millisecond
)

// Group is the subscribers of one load generator.
type Group struct {
	subscribers []*subscriber
	goroutines  sync.WaitGroup
	cancel      context.CancelFunc
	// stayConnected ends the deliberate disconnections.
	stayConnected context.CancelFunc
}

type subscriber struct {
	*session.Session
	name   string
	view   *transport.Service
	random *rand.Rand
	cursor string

	mutex     sync.Mutex // Protects the fields below.
	replicas  map[population.ID]replicaState
	lastError error
}

type replicaState struct {
	rev                   string
	slot                  int
	isVisible, isComplete bool
}

// Start connects the workload's subscribers. The caller calls Stop.
func Start(ctx context.Context, shared *session.Session) *Group {
	g := new(Group)
	ctx, g.cancel = context.WithCancel(ctx)
	var cycleCtx context.Context
	cycleCtx, g.stayConnected = context.WithCancel(ctx)
	for _, view := range shared.Network.Views {
		for index := range shared.Workload.Subscribers.PerView {
			s := &subscriber{
				Session: shared, view: view, replicas: map[population.ID]replicaState{},
				name:   fmt.Sprintf("subscriber-%d-%d of %s", shared.Population.Share.Index, index, view.Name),
				random: population.NewRandom(shared.Workload.Seed, uint64(len(g.subscribers))),
			}
			shared.History.Record(history.Event{Subscriber: &history.Subscriber{Name: s.name}})
			g.subscribers = append(g.subscribers, s)
			g.goroutines.Go(func() {
				if index > 0 {
					s.consumeIntermittently(cycleCtx)
				}
				for ctx.Err() == nil {
					s.consume(ctx, math.MaxInt)
				}
			})
		}
	}
	return g
}

// WaitForHeads waits until every subscriber has each account of this share at its acknowledged head and status.
func (g *Group) WaitForHeads(ctx context.Context) error {
	g.stayConnected()
	for _, s := range g.subscribers {
		if err := session.Poll(ctx, s.compareHeads); err != nil {
			return err
		}
	}
	return nil
}

// Stop disconnects the subscribers. It does nothing on a nil Group, and may be repeated.
func (g *Group) Stop() {
	if g != nil {
		g.cancel()
		g.goroutines.Wait()
	}
}

func (s *subscriber) compareHeads() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := range s.Population.Owned() {
		account, replica := s.Population.Account(id), s.replicas[id]
		if replica.isVisible == account.Inactive() || replica.isVisible && (!replica.isComplete || replica.rev < account.Head().String()) {
			return fmt.Errorf("%s has %s at %+v, expected revision %v and active=%t (last connection error: %v)",
				s.name, s.Population.DID(id), replica, account.Head(), !account.Inactive(), s.lastError)
		}
	}
	return nil
}

// consumeIntermittently disconnects periodically until ctx ends. It returns at once if the workload has no offlineTime.
func (s *subscriber) consumeIntermittently(ctx context.Context) {
	for offlineTime := s.Workload.Subscribers.OfflineTime; offlineTime > 0 && ctx.Err() == nil; {
		onlineCtx, cancel := context.WithTimeout(ctx, offlineTime)
		s.consume(onlineCtx, math.MaxInt)
		cancel()
		_ = syncutil.Sleep(ctx, offlineTime, nil)
		for range shortConnectionCount {
			s.consume(ctx, 1+s.random.IntN(maxCursorCount))
		}
	}
}

// consume reads from any query node until it has cursorCount cursors, the connection fails or ctx ends.
func (s *subscriber) consume(ctx context.Context, cursorCount int) {
	err := s.readConnection(ctx, s.view.Members[s.random.IntN(len(s.view.Members))], cursorCount)
	if err != nil && syncutil.Sleep(ctx, retryDelay, nil) == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.lastError = err
	}
}

func (s *subscriber) readConnection(ctx context.Context, member *transport.Member, cursorCount int) error {
	address := strings.Replace(member.URL, "http", "ws", 1) + "/xrpc/" + nsid
	if s.cursor != "" {
		address += "?cursor=" + url.QueryEscape(s.cursor)
	}
	connection, buffered, _, err := ws.Dial(ctx, address)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	stream := struct {
		io.Reader
		io.Writer
	}{connection, connection}
	if buffered != nil {
		stream.Reader = buffered
	}
	s.Recorder.Add("subscriber_connections", 1)

	var pending []history.Message
	for cursorCount > 0 {
		payload, err := wsutil.ReadServerText(stream)
		if err != nil {
			return err
		}
		var frame struct {
			history.Message
			QualifiedType string `json:"$type"`
			Cursor        string `json:"cursor"`
		}
		if err := json.Unmarshal(payload, &frame); err != nil {
			s.Recorder.RecordWrongAnswer("%s sent the invalid message %.200q: %v", member.Name, payload, err)
			return err
		}
		frame.Type, frame.Subscriber, frame.Node, frame.Received = strings.TrimPrefix(frame.QualifiedType, nsid+"#"), s.name, member.Name, history.Now()
		if frame.Type != "cursor" {
			pending = append(pending, frame.Message)
			continue
		}
		s.commitMessages(pending)
		s.cursor, pending, cursorCount = frame.Cursor, nil, cursorCount-1
	}
	return nil
}

func (s *subscriber) commitMessages(messages []history.Message) {
	s.Recorder.Add("subscriber_messages", float64(len(messages)))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, message := range messages {
		id, isKnown := s.Population.FindDID(message.DID)
		if message.Type == history.MessageReset || isKnown && s.IsRecorded(id) {
			s.History.Record(history.Event{Message: &message})
		}
		if isKnown {
			isComplete := message.Visible && (message.Last || s.replicas[id].isComplete && !message.First)
			s.replicas[id] = replicaState{rev: message.Rev, slot: message.Slot, isVisible: message.Visible, isComplete: isComplete}
		} else if message.Type == history.MessageReset {
			maps.DeleteFunc(s.replicas, func(_ population.ID, replica replicaState) bool {
				return message.FirstSlot <= replica.slot && replica.slot <= message.LastSlot
			})
		}
	}
}
