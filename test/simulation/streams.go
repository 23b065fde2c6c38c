package simulation

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/history"
)

const (
	changesNSID = "social.mumble.view.subscribeChanges"
	// connectionLifetime makes subscribers resume often, and leave a member that is cut off.
	connectionLifetime = 15 * time.Second
	reconnectDelay     = 500 * time.Millisecond
)

// eventStream is everything that a host or a relay has published.
type eventStream struct {
	events  map[int64]firehose.Summary // By sequence number.
	lastSeq int64
	// For a relay: the sequence number that followed each cursor, and that of each commit.
	successors map[int64]int64
	commitSeqs map[cid.CID]int64
}

// changeSubscriber is the state of a consumer of a view's changes.
type changeSubscriber struct {
	cursor string
	latest map[string]history.Message // By DID.
	// shownRevs has the highest revision of each account that has been visible.
	shownRevs map[string]string
	resumedAt time.Time // Of the first message after the last start on a disk that may be old.
}

// mayBeUnconfirmed reports whether the view with storage may still hide an account after a start on a disk that may be old.
// Once it has shown a commit from after it has resumed serving, it has confirmed the account. It applies earlier ones before
// it withholds anything. Each message must be passed, at its arrival.
func (c *changeSubscriber) mayBeUnconfirmed(storage *service, did string) bool {
	if c.resumedAt.Before(storage.unprovenStartAt) {
		c.resumedAt = time.Now()
	}
	return !storage.unprovenStartAt.IsZero() && c.shownRevs[did] < ids.NewTID(c.resumedAt, 0).String()
}

// startSubscribers starts goroutines that run until the end of the simulation.
func (w *world) startSubscribers() {
	repeat := func(consume func() error) {
		w.spawn(new(taskGroup), func() {
			for {
				_ = consume() // Every connection ends with an error.
				w.sleep(reconnectDelay)
			}
		})
	}
	for _, s := range slices.Concat(w.hosts, w.relays) {
		w.streams[s] = &eventStream{events: make(map[int64]firehose.Summary), successors: make(map[int64]int64), commitSeqs: make(map[cid.CID]int64)}
		repeat(func() error {
			return w.consumeEvents(s, drawElement(w, 0, w.streams[s].lastSeq, w.streams[s].lastSeq), w.drawDuration(connectionLifetime))
		})
	}
	for _, s := range w.views {
		w.subscribers[s] = &changeSubscriber{latest: make(map[string]history.Message), shownRevs: make(map[string]string)}
		w.record(history.Event{Subscriber: &history.Subscriber{Name: s.name}})
		repeat(func() error { return w.consumeChanges(s) })
	}
}

// readMessages calls handle, with the mutex, for each message of a WebSocket, until the connection ends or lifetime has passed.
func (w *world) readMessages(m *machine, path string, lifetime time.Duration, handle func([]byte)) (err error) {
	w.withTimeout(lifetime, func(ctx context.Context) {
		dial, _ := w.client.SelectDialer(formatURL(m.port)) // Every address is allowed.
		connection, buffered, _, dialErr := ws.Dialer{NetDial: dial}.Dial(ctx, fmt.Sprintf("ws://localhost:%d/xrpc/%s", m.port, path))
		if err = dialErr; err != nil {
			return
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
		for err == nil {
			var payload []byte
			if payload, _, err = wsutil.ReadServerData(stream); err == nil {
				w.runLocked(func() { handle(payload) })
			}
		}
	})
	return err
}

// consumeEvents checks that a sequence number always names the same event, and that they only rise.
func (w *world) consumeEvents(s *service, cursor int64, lifetime time.Duration) error {
	stream, m := w.streams[s], drawElement(w, s.members...)
	return w.readMessages(m, fmt.Sprint("com.atproto.sync.subscribeRepos?cursor=", cursor), lifetime, func(frame []byte) {
		event, err := firehose.Peek(frame)
		if err != nil {
			w.reportViolation("P3", "%s sent a malformed frame: %v", m.name, err)
		}
		if s.role == "relay" && !hasOverlap(w.diskLosses, s, 0, history.Now()) {
			w.checkRelayEvent(m, cursor, event, frame)
		}
		if event.Seq == 0 {
			w.logf("subscriber", "%s sent %q at cursor %d", m.name, frame, cursor)
			return
		}
		w.count("stream events")
		earlier, isKnown := stream.events[event.Seq]
		switch {
		case isKnown && earlier != event:
			w.reportViolation("A3a", "%s reused a sequence number: %+v, after %+v", m.name, event, earlier)
		case event.Seq <= cursor:
			w.reportViolation("A3a", "%s sent seq=%d after %d", m.name, event.Seq, cursor)
		case event.Seq >= 1<<53:
			w.reportViolation("A3a", "%s sent seq=%d, which is above the protocol's limit", m.name, event.Seq)
		case !isKnown:
			w.saveEmptyCommit(frame, event)
			if s.role == "host" {
				w.publications = append(w.publications, sighting{s, string(event.DID), event.Rev.String(), history.Now()})
			}
			w.logf("subscriber", "%s sent seq=%d type=%v did=%s rev=%v", m.name, event.Seq, event.Type, event.DID, event.Rev)
		}
		stream.events[event.Seq], stream.lastSeq, cursor = event, max(stream.lastSeq, event.Seq), event.Seq
		if s.role == "relay" {
			w.addSighting(s, string(event.DID), event.Rev.String())
		}
	})
}

// checkRelayEvent requires that a relay which has kept a majority of its disks sends one stream on every member, without a
// gap, a repeated commit or a refused cursor (F4).
func (w *world) checkRelayEvent(m *machine, cursor int64, event firehose.Summary, frame []byte) {
	stream := w.streams[m.service]
	if event.Seq == 0 {
		w.reportViolation("F4", "%s sent %q at cursor=%d", m.name, frame, cursor)
		return
	}
	if successor, isKnown := stream.successors[cursor]; isKnown && successor != event.Seq {
		w.reportViolation("F4", "%s sent seq=%d after cursor=%d, which seq=%d has followed", m.name, event.Seq, cursor, successor)
	}
	stream.successors[cursor] = event.Seq
	if event.Type != firehose.TypeCommit {
		return
	}
	if seq, isKnown := stream.commitSeqs[event.Commit]; isKnown && seq != event.Seq {
		w.reportViolation("F4", "%s repeated the commit of seq=%d: %+v", m.name, seq, event)
	}
	stream.commitSeqs[event.Commit] = event.Seq
}

// consumeChanges keeps the messages before each #cursor, as a transactional consumer does.
func (w *world) consumeChanges(s *service) error {
	subscriber, path := w.subscribers[s], changesNSID
	if subscriber.cursor != "" {
		path += "?cursor=" + url.QueryEscape(subscriber.cursor)
	}
	var pending []history.Message
	return w.readMessages(s.members[0], path, w.drawDuration(connectionLifetime), func(payload []byte) {
		var frame struct {
			history.Message
			QualifiedType string `json:"$type"`
			Cursor        string `json:"cursor"`
		}
		if err := json.Unmarshal(payload, &frame); err != nil {
			w.reportViolation("P3", "%s sent the malformed message %.200q: %v", s.name, payload, err)
		}
		frame.Type, frame.Subscriber, frame.Node, frame.Received = strings.TrimPrefix(frame.QualifiedType, changesNSID+"#"), s.name, s.name, history.Now()
		frame.MayBeUnconfirmed = subscriber.mayBeUnconfirmed(s.getStorage(), frame.DID)
		if frame.Type != "cursor" {
			pending = append(pending, frame.Message)
			return
		}
		for _, message := range pending {
			w.logf("subscriber", "%s sent %s did=%s rev=%s visible=%t status=%q", s.name, message.Type, message.DID, message.Rev, message.Visible, message.Status)
			if _, isKnown := subscriber.latest[message.DID]; !isKnown && message.Type == history.MessageChange && message.Visible {
				// A new account has no snapshot. This one makes the checker compare the copy from the first change on.
				empty := history.Message{Subscriber: s.name, Type: history.MessageSnapshot, DID: message.DID, Visible: true, First: true, Last: true}
				w.record(history.Event{Message: &empty})
			}
			if w.record(history.Event{Message: &message}); message.Visible {
				subscriber.shownRevs[message.DID] = max(subscriber.shownRevs[message.DID], message.Rev)
			}
			if s == w.views[0] && message.Visible {
				w.viewSightings = append(w.viewSightings, sighting{s, message.DID, message.Rev, history.Now()})
			}
			if subscriber.latest[message.DID] = message; message.Type == history.MessageReset {
				clear(subscriber.latest)
			}
		}
		subscriber.cursor, pending = frame.Cursor, nil
	})
}
