package changestream

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/gobwas/ws"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/viewstate"
)

// A Jetstream cursor is the time_us of an event, and clients expect that to increase. Each event of
// the merged feeds therefore gets the time of its change, or the next free one after its predecessor, before
// any filter applies. See journal/decisions/jetstream-cursors.md.

const (
	// JetstreamPath is the endpoint of version 1 of the Jetstream protocol.
	JetstreamPath = "/subscribe"
	// MaxJetstreamDIDs is that protocol's limit on wantedDids.
	MaxJetstreamDIDs = 10_000
	// maxJetstreamHeadBytes holds that many did:plc in the URL, where standard clients put them.
	maxJetstreamHeadBytes = 640 << 10
	// renumberingInterval is how long before a cursor the numbering of events is repeated outside
	// a viewstate.Burst. It is above lookbackPerBacklog times viewstate.MaxBacklogOutsideBurst.
	renumberingInterval = 5 * time.Second
	// idlePingInterval keeps a proxy from closing a stream that has no events.
	idlePingInterval = 30 * time.Second
	// closeTimeout is how long a client has to answer a close frame.
	closeTimeout = time.Second
)

// jetstreamOptions are the parameters of a subscription, and the payload of an options_update message.
type jetstreamOptions struct {
	Collections     []string `json:"wantedCollections"`
	DIDs            []string `json:"wantedDids"`
	MaxMessageBytes int      `json:"maxMessageSizeBytes"`

	filter filter
}

// jetstream is one connection to JetstreamPath.
type jetstream struct {
	*connection
	options     atomic.Pointer[jetstreamOptions]
	collections viewstate.Collections
	// noteHello lets a subscription with requireHello start.
	noteHello    func()
	isCompressed bool
	// requestedCursor is the parameter, or math.MaxInt64 if that is absent or has expired.
	// Events before cursor are numbered and not sent.
	requestedCursor, cursor int64
	numbering               eventNumbering
	eventTime               int64 // Of the event that is being sent.
	isSending               bool  // sendChange holds the mutex.
}

func (s *server) serveJetstream(w http.ResponseWriter, r *http.Request) error {
	params, hello := parseLongQuery(r.URL.RawQuery), make(chan struct{})
	stream := &jetstream{
		collections:  s.collections,
		noteHello:    sync.OnceFunc(func() { close(hello) }),
		isCompressed: params.Get("compress") == "true" || strings.Contains(r.Header.Get("Socket-Encoding"), "zstd"),
	}
	options := &jetstreamOptions{Collections: params["wantedCollections"], DIDs: params["wantedDids"]}
	options.MaxMessageBytes, _ = strconv.Atoi(params.Get("maxMessageSizeBytes")) // In this protocol, a malformed value means no limit.
	var err error
	stream.requestedCursor, err = xrpc.ParseInteger("cursor", params.Get("cursor"), math.MaxInt64, 0, math.MaxInt64)
	if err := cmp.Or(err, stream.setOptions(options)); err != nil {
		return err
	}
	if params.Get("requireHello") != "true" {
		stream.noteHello()
	}
	// The start of every feed is fixed before the handshake, after which the client may expect each change.
	table := s.routing.Table()
	var positions []viewstate.SeekResult
	seek := func() (err error) {
		positions, err = s.seekCursor(r.Context(), stream, table)
		return err
	}
	return s.serveWebSocket(w, r, seek, stream.receiveMessage, func(ctx context.Context, connection *connection) error {
		if err := s.checkGap(ctx, stream, table, positions); err != nil {
			connection.sendClose(err) // Unlike the body of a refused handshake, its reason reaches a JavaScript client.
			select {                  // Closing the socket with unread input would reset the connection, which can discard that frame.
			case <-ctx.Done():
			case <-time.After(closeTimeout):
			}
			return err
		}
		select {
		case <-hello:
		case <-ctx.Done():
			return nil
		}
		stream.connection = connection
		defer stream.endRun()
		pings := rate.Sometimes{Interval: idlePingInterval}
		return mergeFeeds(ctx, table, positions, math.MaxInt64, s.barrier, stream.sendChange, func() error {
			stream.endRun()
			var frame []byte
			pings.Do(func() { frame = ws.CompiledPing })
			_, err := connection.Write(frame)
			return err
		})
	})
}

// parseLongQuery is url.URL.Query without its limit on the number of parameters, above which it returns none.
func parseLongQuery(query string) url.Values {
	params := make(url.Values)
	for pair := range strings.SplitSeq(query, "&") {
		parsed, _ := url.ParseQuery(pair) // As in url.URL.Query, a malformed pair is dropped.
		for name, values := range parsed {
			params[name] = append(params[name], values...)
		}
	}
	return params
}

func (j *jetstream) setOptions(options *jetstreamOptions) (err error) {
	if options.filter, err = newFilter(options.Collections, options.DIDs, MaxJetstreamDIDs, j.collections); err == nil {
		j.options.Store(options)
	}
	return err
}

// receiveMessage ignores a message of an unknown type.
func (j *jetstream) receiveMessage(data []byte) error {
	var message struct {
		Type    string          `json:"type"`
		Payload json.RawMessage `json:"payload"`
	}
	if err := json.Unmarshal(data, &message); err != nil || message.Type != "options_update" {
		return err
	}
	options := new(jetstreamOptions)
	if err := json.Unmarshal(message.Payload, options); err != nil {
		return err
	}
	if err := j.setOptions(options); err != nil {
		return err
	}
	j.noteHello()
	return nil
}

// endRun follows the last of consecutive calls of sendChange, which share their turns.
func (j *jetstream) endRun() {
	if j.isSending {
		j.isSending = false
		j.unlock()
	}
}

func (j *jetstream) sendChange(change *viewstate.Change) {
	if !j.isSending {
		j.mutex.Lock()
		j.isSending = true
	}
	j.takeTurn(change)
	account, options := &change.Account, j.options.Load()
	j.visitEvents(change, options, func(kind string, isSelected bool, encodeFields func(*jsonEncoder)) {
		if j.eventTime = j.numbering.assignTime(change, j.cursor); !isSelected || j.eventTime < j.cursor || !options.filter.matchesDID(account.DID) {
			return
		}
		j.sendEvent(options, func(e *jsonEncoder) {
			e.putString(`{"did":`, string(account.DID))
			e.putInt(`,"time_us":`, j.eventTime)
			e.putString(`,"kind":`, kind)
			e.putString(",", kind)
			e.putSyntax(":{")
			encodeFields(e)
			e.putSyntax("}}")
		})
	})
}

// visitEvents calls sendEvent for each event of change, whether or not options select it.
func (j *jetstream) visitEvents(change *viewstate.Change, options *jetstreamOptions, sendEvent func(kind string, isSelected bool, encodeFields func(*jsonEncoder))) {
	account := &change.Account
	if !change.HasSameIdentity {
		sendEvent("identity", true, func(e *jsonEncoder) {
			j.encodeAccountFields(e, account)
			e.putString(`,"handle":`, cmp.Or(account.Handle, string(syntax.HandleInvalid)))
		})
	}
	if change.HasNewStatus {
		sendEvent("account", true, func(e *jsonEncoder) {
			j.encodeAccountFields(e, account)
			if e.putBool(`,"active":`, account.Active); account.Status != "" {
				e.putString(`,"status":`, account.Status)
			}
		})
	}
	// The partition repeats the other writes of an inactive account once it is active. A record that readers never had
	// needs no deletion, whose key would be text from a hidden account.
	for index := range change.Records {
		if record := &change.Records[index]; account.Active || record.Deleted && record.IsUpdate && account.Status != "deleted" {
			isSelected := options.filter.matchesPath(record.Path) && (record.Deleted || !change.HasLaterTakedown)
			sendEvent("commit", isSelected, func(e *jsonEncoder) { encodeCommitFields(e, account, record) })
		}
	}
}

func (j *jetstream) sendEvent(options *jetstreamOptions, encode func(*jsonEncoder)) {
	switch {
	case options.MaxMessageBytes > 0 && j.encoder.measureMessage(encode) > options.MaxMessageBytes:
	case j.isCompressed:
		j.sendCompressedMessage(encode)
	default:
		j.sendMessage(encode)
	}
}

// encodeAccountFields uses the event's time as its seq, because a view has no single relay.
func (j *jetstream) encodeAccountFields(e *jsonEncoder, account *viewstate.Account) {
	e.putString(`"did":`, string(account.DID))
	e.putInt(`,"seq":`, j.eventTime)
	e.putString(`,"time":`, time.UnixMicro(j.eventTime).UTC().Format(syntax.AtprotoDatetimeLayout))
}

func encodeCommitFields(e *jsonEncoder, account *viewstate.Account, record *viewstate.RecordChange) {
	collection, recordKey, _ := strings.Cut(record.Path, "/")
	e.putString(`"rev":`, account.Rev.String())
	e.putString(`,"collection":`, collection)
	e.putString(`,"rkey":`, recordKey)
	switch {
	case record.Deleted:
		e.putSyntax(`,"operation":"delete"`)
		return
	case record.IsUpdate:
		e.putSyntax(`,"operation":"update"`)
	default:
		e.putSyntax(`,"operation":"create"`)
	}
	e.putString(`,"cid":`, record.CID.String())
	e.putRecord(record.Value)
}
