package remote

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// A request of FillNSID offers to upgrade its connection. An indexer that accepts sends its response as a frame,
// and then takes further fills as frames, one at a time. Otherwise the exchange is ordinary HTTP, as through a
// proxy or with an earlier release. See journal/decisions/fill-streams.md.
//
// A frame is the length of its payload in 4 bytes, an argument in 8, and the payload. A request's argument is
// twice its maxBytes, plus one for viewstate.WithEarliestState. That of a response is an HTTP status.

const (
	fillProtocol = "mumble-fills"
	// overloadErrorName is that of a refusal for too many fills. A member that cannot serve at all says PartitionUnavailable.
	overloadErrorName    = "ServiceUnavailable"
	fillFrameHeaderBytes = 4 + 8
	// fillStreamBufferBytes lets one system call read the usual frame.
	fillStreamBufferBytes = 16 << 10
	// maxIdleFillStreams is above a cache's limit of calls in flight, so that no call has to connect again.
	maxIdleFillStreams = 128
	// A client closes a stream after fillStreamIdleTimeout. A server allows fillStreamTimeout for a whole exchange and the idle time before it.
	fillStreamIdleTimeout = 5 * time.Second
	fillStreamTimeout     = time.Minute
)

func writeFillFrame(writer io.Writer, argument uint64, payload []byte) error {
	frame := binary.BigEndian.AppendUint32(make([]byte, 0, fillFrameHeaderBytes+len(payload)), uint32(len(payload)))
	_, err := writer.Write(append(binary.BigEndian.AppendUint64(frame, argument), payload...))
	return err
}

func readFillFrame(reader io.Reader, maxBytes uint32) (argument uint64, payload []byte, err error) {
	var header [fillFrameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, nil, err
	}
	length := binary.BigEndian.Uint32(header[:])
	if length > maxBytes {
		return 0, nil, fmt.Errorf("fill frame has %d bytes, more than %d", length, maxBytes)
	}
	payload = make([]byte, length)
	_, err = io.ReadFull(reader, payload)
	return binary.BigEndian.Uint64(header[4:]), payload, err
}

// fillStream is the client's end of an upgraded connection.
type fillStream struct {
	conn      io.ReadWriteCloser
	reader    *bufio.Reader
	idleTimer *time.Timer
	slots     string // The SlotsHeader that the member has checked.
}

// fillStreamPool holds the idle streams to one member.
type fillStreamPool struct {
	mu   sync.Mutex
	idle []*fillStream
}

// takeStream returns the stream for slots that was used last, or nil.
func (p *fillStreamPool) takeStream(slots string) *fillStream {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) > 0 {
		stream := p.idle[len(p.idle)-1]
		if p.idle = p.idle[:len(p.idle)-1]; stream.slots == slots && stream.idleTimer.Stop() {
			return stream
		}
	}
	return nil
}

func (p *fillStreamPool) returnStream(stream *fillStream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	stream.idleTimer = time.AfterFunc(fillStreamIdleTimeout, func() { stream.conn.Close() })
	if p.idle = append(p.idle, stream); len(p.idle) > maxIdleFillStreams {
		p.idle[0].conn.Close()
		p.idle = slices.Delete(p.idle, 0, 1)
	}
}

// exchange sends request, unless it is nil, and reads a response. It returns the stream to the pool, or closes it.
func (p *fillStreamPool) exchange(ctx context.Context, stream *fillStream, request []byte) (status uint64, body []byte, err error) {
	stopClose := context.AfterFunc(ctx, func() { stream.conn.Close() })
	if request != nil {
		argument := uint64(viewstate.GetMaxFillBytes(ctx)) << 1
		if viewstate.PrefersEarliestState(ctx) {
			argument++
		}
		err = writeFillFrame(stream.conn, argument, request)
	}
	if err == nil {
		status, body, err = readFillFrame(stream.reader, maxBinaryResponseBytes)
	}
	if stopClose() && err == nil {
		p.returnStream(stream)
		return status, body, nil
	}
	stream.conn.Close()
	return 0, nil, replaceCancellation(ctx, err)
}

func (m Member) fill(ctx context.Context, request []byte, queries []viewstate.Query) (viewstate.FillResponse, error) {
	status, body, err := m.sendFill(ctx, request)
	if err == nil && status != http.StatusOK {
		var refusal struct{ Error, Message string }
		if err = json.Unmarshal(body, &refusal); err == nil {
			err = xrpc.NewError(int(status), refusal.Error, "%s", refusal.Message)
		}
	}
	if xrpc.HasErrorName(err, overloadErrorName) {
		return viewstate.FillResponse{}, fmt.Errorf("%w: %s", viewstate.ErrOverloaded, err.Error())
	} else if err != nil {
		return viewstate.FillResponse{}, decodeError(err)
	}
	return wire.DecodeFillResponse(body, queries)
}

func (m Member) sendFill(ctx context.Context, request []byte) (status uint64, body []byte, err error) {
	slots := m.client.Header.Get(SlotsHeader)
	if stream := m.fillStreams.takeStream(slots); stream != nil {
		// If the member has closed the stream, it may have restarted.
		if status, body, err = m.fillStreams.exchange(ctx, stream, request); err == nil || ctx.Err() != nil {
			return status, body, err
		}
	}
	params := url.Values{"maxBytes": {strconv.FormatInt(viewstate.GetMaxFillBytes(ctx), 10)}, "earliest": {strconv.FormatBool(viewstate.PrefersEarliestState(ctx))}}
	offer, err := http.NewRequestWithContext(ctx, http.MethodPost, m.URL()+xrpc.PathPrefix+FillNSID+"?"+params.Encode(), bytes.NewReader(request))
	if err != nil {
		return 0, nil, err
	}
	offer.Header = m.client.Header.Clone()
	for name, value := range map[string]string{"Authorization": "Bearer " + m.client.Token, "Content-Type": binaryContentType, "Connection": "Upgrade", "Upgrade": fillProtocol} {
		offer.Header.Set(name, value)
	}
	response, err := m.client.HTTP.Do(offer)
	if err != nil {
		return 0, nil, err
	}
	if conn, isUpgraded := response.Body.(io.ReadWriteCloser); isUpgraded && response.StatusCode == http.StatusSwitchingProtocols {
		return m.fillStreams.exchange(ctx, &fillStream{conn: conn, slots: slots, reader: bufio.NewReaderSize(conn, fillStreamBufferBytes)}, nil)
	}
	if response.StatusCode != http.StatusOK {
		return 0, nil, xrpc.ReadError(response)
	}
	body, err = readBinary(response)
	return http.StatusOK, body, err
}

// FillHandler returns the encoded response to an encoded fill request, or an error for xrpc.ToError.
type FillHandler func(ctx context.Context, request []byte) ([]byte, error)

// ServeFills answers a request of FillNSID and, if it mayUpgrade, the later fills of its connection.
func ServeFills(w http.ResponseWriter, r *http.Request, mayUpgrade bool, handler FillHandler) error {
	request, err := xrpc.ReadBody(r, MaxFillRequestBytes)
	if err != nil {
		return err
	}
	maxBytes, err := xrpc.ParseInteger("maxBytes", r.URL.Query().Get("maxBytes"), math.MaxInt64, 0, math.MaxInt64)
	if err != nil {
		return err
	}
	handleFill := func(request []byte, maxBytes int64, isEarliest bool) ([]byte, error) {
		ctx := viewstate.WithMaxFillBytes(r.Context(), maxBytes)
		if isEarliest {
			ctx = viewstate.WithEarliestState(ctx)
		}
		return handler(ctx, request)
	}
	response, err := handleFill(request, maxBytes, r.URL.Query().Get("earliest") == "true")
	if err != nil {
		return err
	}
	if !mayUpgrade || r.Header.Get("Upgrade") != fillProtocol {
		WriteBinary(w, response)
		return nil
	}
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(r.Context(), func() { conn.Close() })()
	// From here on, a failure of the connection shows in the next read, and the caller then needs no answer.
	_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+fillProtocol+"\r\n\r\n")
	for reader, status := bufio.NewReaderSize(conn, fillStreamBufferBytes), http.StatusOK; ; {
		_ = conn.SetDeadline(time.Now().Add(fillStreamTimeout))
		writeErr := writeFillFrame(conn, uint64(status), response)
		argument, request, err := readFillFrame(reader, MaxFillRequestBytes)
		if writeErr != nil || err != nil {
			return nil
		}
		status = http.StatusOK
		if response, err = handleFill(request, int64(argument>>1), argument&1 != 0); err != nil {
			refusal := xrpc.ToError(err)
			status = refusal.Status
			response, _ = refusal.MarshalJSON() // Its fields are strings.
		}
	}
}
