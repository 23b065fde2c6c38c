// Package labeltest runs a labeler with a did:web on loopback. A Labeler is safe for concurrent use.
package labeltest

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/netclient"
)

type object = map[string]any

// Labeler serves its DID document and com.atproto.label.subscribeLabels.
type Labeler struct {
	DID    ids.DID
	t      testing.TB
	server *httptest.Server

	mu                   sync.Mutex
	key                  signing.PrivateKey
	formerKey            string   // If it is set, the DID document has it instead of key.
	frames               [][]byte // The sequence number is the index plus one.
	connections          []net.Conn
	cursors              []int
	isDown               bool
	isStalled            bool
	acceptsFutureCursors bool
	queriedLabels        []any // Nil before ServeQueries.
	// connectionCursors is nil before WaitForFutureCursors.
	connectionCursors map[net.Conn]int
	// These describe LimitSubscriptions.
	minInterval             time.Duration
	maxOpenCount, openCount int
	lastAcceptedAt          time.Time
}

// Start returns a labeler without labels.
func Start(t testing.TB) *Labeler {
	l := &Labeler{t: t, key: signing.GenerateK256()}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.server = httptest.NewServer(l)
	l.DID = ids.DID(netclient.WebDID(l.server.URL))
	t.Cleanup(func() { l.SetDown(true); l.server.Close() })
	return l
}

func (l *Labeler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isDown {
		w.WriteHeader(http.StatusServiceUnavailable)
	} else if r.URL.Path == "/.well-known/did.json" {
		_ = json.NewEncoder(w).Encode(object{
			"id":                 l.DID,
			"verificationMethod": []object{{"id": l.DID + "#atproto_label", "type": "Multikey", "publicKeyMultibase": cmp.Or(l.formerKey, l.key.Public().Multibase())}},
			"service":            []object{{"id": "#atproto_labeler", "type": "AtprotoLabeler", "serviceEndpoint": l.server.URL}},
		})
	} else if r.URL.Path == "/xrpc/com.atproto.label.queryLabels" && l.queriedLabels != nil {
		_ = json.NewEncoder(w).Encode(object{"labels": l.queriedLabels})
	} else if time.Since(l.lastAcceptedAt) < l.minInterval || l.maxOpenCount > 0 && l.openCount >= l.maxOpenCount {
		w.WriteHeader(http.StatusTooManyRequests)
	} else if connection, _, _, err := ws.UpgradeHTTP(r, w); err == nil {
		l.lastAcceptedAt, l.openCount = time.Now(), l.openCount+1
		go l.countClosure(connection)
		cursor, _ := strconv.Atoi(r.URL.Query().Get("cursor"))
		if l.connectionCursors != nil && cursor > len(l.frames) {
			l.connections, l.cursors, l.connectionCursors[connection] = append(l.connections, connection), append(l.cursors, cursor), cursor
			return
		}

		frames := [][]byte{l.encode(object{"op": -1}, object{"error": "FutureCursor"})}
		if l.acceptsFutureCursors {
			cursor = min(cursor, len(l.frames))
		}
		if cursor <= len(l.frames) {
			l.connections, l.cursors = append(l.connections, connection), append(l.cursors, cursor)
			frames = l.frames[cursor:]
			if l.isStalled {
				frames = nil
			}
		}
		if cursor > len(l.frames) {
			defer connection.Close()
		}
		for _, frame := range frames {
			_ = wsutil.WriteServerBinary(connection, frame) // The subscriber may have left.
		}
	}
}

// countClosure returns when either side has closed connection.
func (l *Labeler) countClosure(connection net.Conn) {
	_, _ = io.Copy(io.Discard, connection) // Any result means that it is closed.
	l.mu.Lock()
	defer l.mu.Unlock()
	l.openCount--
}

// LimitSubscriptions refuses a subscription within minInterval of the last accepted one, or while maxOpenCount are open. Zero is no limit.
func (l *Labeler) LimitSubscriptions(minInterval time.Duration, maxOpenCount int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.minInterval, l.maxOpenCount = minInterval, maxOpenCount
}

func (l *Labeler) encode(values ...object) (encoded []byte) {
	for _, value := range values {
		part, err := dagcbor.Marshal(value)
		if err != nil {
			l.t.Error(err)
		}
		encoded = append(encoded, part...)
	}
	return encoded
}

// SignLabel returns a label that was created now. Each of overrides replaces fields before it is signed.
func (l *Labeler) SignLabel(uri, value string, overrides ...map[string]any) map[string]any {
	label := object{"ver": 1, "src": string(l.DID), "uri": uri, "val": value, "cts": time.Now().UTC().Format(time.RFC3339Nano)}
	for _, fields := range overrides {
		maps.Copy(label, fields)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	signature, err := l.key.Sign(sha256.Sum256(l.encode(label)))
	if err != nil {
		l.t.Error(err)
	}
	label["sig"] = signature
	return label
}

// Publish adds one event to the stream.
func (l *Labeler) Publish(labels ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	frame := l.encode(object{"op": 1, "t": "#labels"}, object{"seq": len(l.frames) + 1, "labels": labels})
	l.frames = append(l.frames, frame)
	l.broadcastFrame(frame)
}

func (l *Labeler) broadcastFrame(frame []byte) {
	for _, connection := range l.connections {
		if cursor, isWaiting := l.connectionCursors[connection]; !isWaiting || cursor < len(l.frames) {
			_ = wsutil.WriteServerBinary(connection, frame) // The subscriber may have left.
		}
	}
}

// ReportOutdatedCursor tells the subscribers that they have missed events.
func (l *Labeler) ReportOutdatedCursor() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.broadcastFrame(l.encode(object{"op": 1, "t": "#info"}, object{"name": "OutdatedCursor"}))
}

// ServeQueries makes labels the answer to every call of queryLabels.
func (l *Labeler) ServeQueries(labels ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queriedLabels = append([]any{}, labels...)
}

// RotateKey replaces the key in the DID document.
func (l *Labeler) RotateKey() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.key = signing.GenerateP256()
}

// RotateKeyWithoutPublishing replaces the signing key. The DID document changes only with publishKey.
func (l *Labeler) RotateKeyWithoutPublishing() (publishKey func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.formerKey, l.key = l.key.Public().Multibase(), signing.GenerateP256()
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.formerKey = ""
	}
}

// ResetStream discards all events, so that sequence numbers restart.
func (l *Labeler) ResetStream() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.frames = nil
}

// SetDown closes the subscriptions, and sets whether requests fail.
func (l *Labeler) SetDown(isDown bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, connection := range l.connections {
		_ = connection.Close()
	}
	l.connections, l.isDown = nil, isDown
}

// AcceptFutureCursors makes the labeler treat such a cursor as the end of its stream, against the specification.
func (l *Labeler) AcceptFutureCursors() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.acceptsFutureCursors = true
}

// WaitForFutureCursors makes the labeler accept such a cursor and send only the events after it, against the specification.
func (l *Labeler) WaitForFutureCursors() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.connectionCursors = make(map[net.Conn]int)
}

// SetStalled sets whether new subscriptions receive none of the stored events.
func (l *Labeler) SetStalled(isStalled bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isStalled = isStalled
}

// ListCursors returns the cursor of each accepted subscription so far.
func (l *Labeler) ListCursors() []int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.cursors)
}
