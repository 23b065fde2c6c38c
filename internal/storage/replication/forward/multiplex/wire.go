// Package multiplex carries small POST requests and their buffered responses as frames on one connection. Frames that are
// ready together share a write, and the server reuses its goroutines, so a request costs a fraction of an HTTP/2 stream.
// See journal/decisions/host-write-path.md. Both ends trust each other, and are safe for concurrent use.
package multiplex

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"

	"mumble.social/mumble/internal/atproto/dagcbor"
)

// A frame of package transport holds DAG-CBOR values: a kind, an ID that the client has chosen, and the fields of that kind.
const (
	kindRequest  = iota // Host, client address, path, query, header, body.
	kindResponse        // Status, header, body.
	kindCancel          // The client no longer waits.
	kindAbort           // The handler has ended without a response.
	kindRefusal         // The server is shutting down, and has not called the handler.
	kindPing            // The server sends it back.
)

// Response is a whole HTTP response.
type Response struct {
	Status int
	Header http.Header
	Body   []byte
}

func appendFrameStart(dst []byte, kind, id int64) []byte {
	return dagcbor.AppendInt(dagcbor.AppendInt(dst, kind), id)
}

// appendText uses a byte string, because a header need not be UTF-8.
func appendText(dst []byte, text string) []byte { return dagcbor.AppendBytes(dst, []byte(text)) }

func appendHeader(dst []byte, header http.Header) []byte {
	valueCount := 0
	for _, values := range header {
		valueCount += len(values)
	}
	dst = dagcbor.AppendArrayHeader(dst, valueCount)
	for name, values := range header {
		for _, value := range values {
			dst = appendText(appendText(dst, name), value)
		}
	}
	return dst
}

func appendRequest(dst []byte, id int64, r *http.Request, body []byte) []byte {
	dst = appendFrameStart(dst, kindRequest, id)
	for _, text := range [...]string{r.Host, r.RemoteAddr, r.URL.Path, r.URL.RawQuery} {
		dst = appendText(dst, text)
	}
	return dagcbor.AppendBytes(appendHeader(dst, r.Header), body)
}

func appendResponse(dst []byte, id int64, response *Response) []byte {
	dst = dagcbor.AppendInt(appendFrameStart(dst, kindResponse, id), int64(response.Status))
	return dagcbor.AppendBytes(appendHeader(dst, response.Header), response.Body)
}

// frameReader returns parts of a frame that it owns. Its strings share one copy of the frame.
type frameReader struct {
	dagcbor.Reader
	text     string
	kind, id int64
}

func newFrameReader(frame []byte) frameReader {
	r := frameReader{Reader: dagcbor.NewReader(frame), text: string(frame)}
	r.kind, r.id = r.ReadInt(), r.ReadInt()
	return r
}

func (r *frameReader) readText() string {
	length := len(r.ReadBytes())
	if r.Err() != nil {
		return ""
	}
	return r.text[r.Offset()-length : r.Offset()]
}

func (r *frameReader) readHeader() http.Header {
	values := make([]string, r.ReadArrayHeader()) // The reader limits the length to that of the frame.
	header := make(http.Header, len(values))
	for index := range values {
		name := r.readText()
		if values[index] = r.readText(); header[name] == nil {
			header[name] = values[index : index+1 : index+1]
		} else {
			header[name] = append(header[name], values[index])
		}
	}
	return header
}

func (r *frameReader) readRequest(ctx context.Context) (*http.Request, error) {
	request := http.Request{Method: http.MethodPost, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Host: r.readText(), RemoteAddr: r.readText()}
	request.URL, request.Header = &url.URL{Path: r.readText(), RawQuery: r.readText()}, r.readHeader()
	body := r.ReadBytes()
	request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return request.WithContext(ctx), r.Finish()
}

func (r *frameReader) readResponse() (Response, error) {
	response := Response{Status: int(r.ReadInt()), Header: r.readHeader(), Body: r.ReadBytes()}
	return response, r.Finish()
}
