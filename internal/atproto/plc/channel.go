package plc

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/gobwas/ws"
)

// An export channel is a WebSocket connection to /export that carries one exchange at a time. The client sends the query
// of a request. The server sends the page, as its headers in JSON and then its lines, or an empty message if that
// equals the previous page of the connection. It ends the connection instead of reporting an error.
const (
	// ChannelHeader marks an /export response of a server that accepts a channel.
	ChannelHeader        = "Mumble-Directory-Channel"
	maxChannelQueryBytes = 256
	channelIdleTimeout   = time.Minute
)

// ExportChannel is the client of an export channel. It is not safe for concurrent use, and is unusable after an error.
type ExportChannel struct {
	conn     net.Conn
	reader   *bufio.Reader
	output   bytes.Buffer
	previous *ExportPage
}

// OpenExportChannel connects to a server whose pages have OffersChannel.
func OpenExportChannel(ctx context.Context, dial func(context.Context, string, string) (net.Conn, error), baseURL string) (*ExportChannel, error) {
	conn, early, _, err := ws.Dialer{NetDial: dial}.Dial(ctx, "ws"+strings.TrimPrefix(baseURL, "http")+"/export")
	if err != nil {
		return nil, err
	}
	if early != nil {
		return nil, errors.Join(errors.New("the server has sent a page before any request"), conn.Close())
	}
	return &ExportChannel{conn: conn, reader: bufio.NewReader(conn)}, nil
}

// Close closes the connection.
func (c *ExportChannel) Close() { _ = c.conn.Close() }

// Export is Client.Export. The page's lines are shared between calls.
func (c *ExportChannel) Export(ctx context.Context, request ExportRequest) (_ ExportPage, err error) {
	stop := context.AfterFunc(ctx, c.Close)
	defer func() {
		if !stop() {
			err = ctx.Err()
		}
	}()
	c.output.Reset()
	_ = ws.WriteFrame(&c.output, ws.MaskFrameInPlace(ws.NewBinaryFrame([]byte(request.formatQuery())))) // A bytes.Buffer does not fail.
	if _, err := c.conn.Write(c.output.Bytes()); err != nil {
		return ExportPage{}, err
	}
	message, err := readChannelMessage(c.reader, maxResponseBytes)
	if err != nil {
		return ExportPage{}, err
	}
	if len(message) > 0 || c.previous == nil {
		encodedHeader, body, _ := bytes.Cut(message, []byte("\n"))
		var header http.Header
		if err := json.Unmarshal(encodedHeader, &header); err != nil {
			return ExportPage{}, err
		}
		page, err := parseExportPage(header, body, request)
		if err != nil {
			return ExportPage{}, err
		}
		c.previous = &page
	}
	page := *c.previous
	if page.Vote != nil {
		page.Vote = new(*page.Vote)
	}
	return page, nil
}

func readChannelMessage(reader io.Reader, maxBytes int64) ([]byte, error) {
	header, err := ws.ReadHeader(reader)
	if err != nil {
		return nil, err
	}
	if header.OpCode != ws.OpBinary || !header.Fin || header.Length > maxBytes {
		return nil, fmt.Errorf("a frame has opcode=%d, fin=%t and %d bytes; expected a whole binary message of at most %d", header.OpCode, header.Fin, header.Length, maxBytes)
	}
	message := make([]byte, header.Length)
	_, err = io.ReadFull(reader, message)
	ws.Cipher(message, header.Mask, 0) // The mask of an unmasked frame is zero.
	return message, err
}

// ServeExport answers a request for a page by sequence number, or serves an export channel. read is called after each request has arrived.
func ServeExport(w http.ResponseWriter, r *http.Request, read func(context.Context, ExportRequest) (ExportPage, error)) error {
	if IsChannelRequest(r) {
		conn, _, _, err := ws.UpgradeHTTP(r, w)
		if conn != nil {
			defer conn.Close()
		}
		if err == nil { // Otherwise the upgrader has answered.
			defer context.AfterFunc(r.Context(), func() { _ = conn.Close() })()
			_ = serveChannel(r.Context(), conn, read) // The client repeats its request over HTTP, which reports the error.
		}
		return nil
	}
	request, err := ParseExportRequest(r.URL.Query())
	if err != nil {
		return err
	}
	page, err := read(r.Context(), request)
	if err == nil {
		w.Header().Set(ChannelHeader, "true")
		page.Write(w, r)
	}
	return err
}

// IsChannelRequest reports whether r opens an export channel.
func IsChannelRequest(r *http.Request) bool {
	return strings.EqualFold(r.Header.Get("Upgrade"), "websocket")
}

func serveChannel(ctx context.Context, conn net.Conn, read func(context.Context, ExportRequest) (ExportPage, error)) error {
	unchanged, reader := ws.MustCompileFrame(ws.NewBinaryFrame(nil)), bufio.NewReaderSize(conn, 2*maxChannelQueryBytes)
	var previous *ExportPage
	for {
		_ = conn.SetDeadline(time.Now().Add(channelIdleTimeout))
		message, err := readChannelMessage(reader, maxChannelQueryBytes)
		if err != nil {
			return err
		}
		query, queryErr := url.ParseQuery(string(message))
		request, err := ParseExportRequest(query)
		if err := errors.Join(queryErr, err); err != nil || request.Slots != nil { // A large page needs the compression of HTTP.
			return err
		}
		page, err := read(ctx, request)
		if err != nil {
			return err
		}
		response := unchanged
		if previous == nil || !page.equals(previous) {
			header := make(http.Header)
			body := page.encode(header)
			encodedHeader, _ := json.Marshal(header) // Strings always encode.
			response = ws.MustCompileFrame(ws.NewBinaryFrame(slices.Concat(encodedHeader, []byte("\n"), body)))
		}
		if previous = nil; len(page.Lines) <= 1 { // A longer page is rarely repeated, and an idle connection would retain it.
			previous = &page
		}
		if _, err := conn.Write(response); err != nil {
			return err
		}
	}
}

// equals compares pages without OmittedLeaves.
func (p *ExportPage) equals(other *ExportPage) bool {
	return p.HeadSeq == other.HeadSeq && p.Linearizable == other.Linearizable && p.Checkpoint == other.Checkpoint &&
		slices.EqualFunc(p.Lines, other.Lines, bytes.Equal) && reflect.DeepEqual(p.Vote, other.Vote)
}
