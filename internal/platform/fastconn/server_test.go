package fastconn

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"
)

const plainRead = "GET /read?a=1 HTTP/1.1\r\nHost: view.test\r\nX-Value: first\r\n\r\n"

var testConfig = Config{HeaderNames: []string{"X-Value"}, SendTimeout: time.Minute}

// startServer serves /read, whose response names the writer and echoes the request, and /echo.
func startServer(t *testing.T) (*Server, net.Conn) {
	server, mux := NewServer(testConfig), http.NewServeMux()
	mux.Handle("GET /read", server.AddRoute("/read", func(_ context.Context, request *Request, response ResponseWriter) {
		_, isAdopted := response.(*connection)
		body := fmt.Sprintln(isAdopted, request.RawQuery, request.HeaderValues[0])
		if request.RawQuery == "large" {
			body = strings.Repeat("x", maxCopiedBodyBytes+1)
		}
		response.Send(http.StatusOK, []byte(strings.TrimSpace(body)))
	}))
	mux.HandleFunc("/echo", func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) })
	return server, dialHandler(t, mux)
}

// dialHandler starts a server of handler, and returns a connection to it.
func dialHandler(t *testing.T, handler http.Handler) net.Conn {
	listener := httptest.NewUnstartedServer(handler)
	listener.Config.ConnContext = AddPostCounter
	listener.Start()
	t.Cleanup(listener.Close)
	socket, err := net.Dial("tcp", listener.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

func readBody(t *testing.T, responses *bufio.Reader) string {
	t.Helper()
	response, err := http.ReadResponse(responses, nil)
	if err != nil {
		t.Fatal(err)
	}
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return string(body)
}

func TestConnectionMovesBetweenServers(t *testing.T) {
	exchanges := [][2]string{
		{plainRead, "true a=1 first"},
		{"GET /read?b HTTP/1.1\r\nhost: view.test\r\nx-value:  second \r\n\r\n", "true b second"},
		{fmt.Sprintf("POST /echo HTTP/1.1\r\nHost: view.test\r\nContent-Length: %d\r\n\r\n%s", len(plainRead), plainRead), plainRead},
		{"GET /read?large HTTP/1.1\r\nHost: view.test\r\n\r\n", strings.Repeat("x", maxCopiedBodyBytes+1)},
		{"GET /read HTTP/1.1\r\nHost: view.test\r\nX-Value: a\r\nX-Value: b\r\n\r\n", "true  a,b"},
		{"GET /read HTTP/1.1\r\nHost: view.test\r\nOrigin: https://client.test\r\n\r\n", "false"},
		{plainRead, "true a=1 first"},
		{fmt.Sprintf("GET /read HTTP/1.1\r\nHost: view.test\r\ncontent-length: %d\r\n\r\n%s", len(plainRead), plainRead), "false"},
		{plainRead, "true a=1 first"},
		{"GET /read?long HTTP/1.1\r\nHost: view.test\r\nX-Padding: " + strings.Repeat("x", maxHeadBytes) + "\r\n\r\n", "true long"},
		{"GET /read HTTP/1.1\r\nHost: view.test\r\nContent-Length : 5\r\n\r\n", "400 Bad Request: invalid header name"},
	}
	for _, isPipelined := range []bool{false, true} {
		_, socket := startServer(t)
		var requests []string
		for _, exchange := range exchanges {
			requests = append(requests, exchange[0])
		}
		if isPipelined {
			requests = []string{strings.Join(requests, "")}
		}
		responses := bufio.NewReader(socket)
		for index, exchange := range exchanges {
			if index < len(requests) {
				if _, err := io.WriteString(socket, requests[index]); err != nil {
					t.Fatal(err)
				}
			}
			if body := readBody(t, responses); body != exchange[1] {
				t.Fatalf("pipelined = %t: response %d = %.100q, expected %.100q", isPipelined, index, body, exchange[1])
			}
		}
	}
}

func TestDrainClosesIdleConnections(t *testing.T) {
	server, socket := startServer(t)
	if _, err := io.WriteString(socket, plainRead); err != nil {
		t.Fatal(err)
	}
	responses := bufio.NewReader(socket)
	readBody(t, responses)
	server.Drain(t.Context())
	if _, err := responses.ReadByte(); err != io.EOF {
		t.Errorf("error after draining = %v, expected %v", err, io.EOF)
	}
}

// readStandardRequest parses an accepted input with net/http. The reader is positioned at the request's body.
func readStandardRequest(t *testing.T, input string) (*http.Request, *bufio.Reader) {
	t.Helper()
	reader := bufio.NewReader(strings.NewReader(input))
	request, err := http.ReadRequest(reader)
	if err != nil {
		t.Fatalf("net/http rejects an accepted request: %v", err)
	}
	return request, reader
}

// Whatever is accepted must mean the same to net/http, and end at the same byte.
func FuzzParseRequest(f *testing.F) {
	f.Add(plainRead + plainRead)
	f.Add("GET /read HTTP/1.1\r\nHost: a\r\nX-Value: a\r\n b\r\nTransfer-Encoding: chunked\r\n\r\n")
	f.Add("GET /read HTTP/1.1\r\nHost: a\r\nX-Forwarded-For: 192.0.2.1\r\n\r\n")
	server := NewServer(testConfig)
	server.AddRoute("/read", func(context.Context, *Request, ResponseWriter) {})
	f.Fuzz(func(t *testing.T, input string) {
		c := &connection{server: server, remoteAddress: "10.0.0.1:1", unread: []byte(input)}
		if c.parseRequest() == nil {
			return
		}
		standard, reader := readStandardRequest(t, input)
		rest, _ := io.ReadAll(reader)
		standard.RemoteAddr = c.remoteAddress
		expected := convertRequest(standard, testConfig.HeaderNames)
		if standard.ContentLength != 0 || standard.URL.Path != "/read" || c.request != expected || !slices.Equal(rest, c.unread) {
			t.Fatalf("request = %+v and %q, expected %+v and %q", c.request, c.unread, expected, rest)
		}
	})
}
