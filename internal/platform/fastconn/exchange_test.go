package fastconn

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"
)

var postPaths = []string{"/write"}

func formatPost(body string) string {
	return fmt.Sprintf("POST /write HTTP/1.1\r\nHost: node.test\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

func formatGet(query string) string {
	return "GET /write?" + query + " HTTP/1.1\r\nHost: node.test\r\n\r\n"
}

// postClient is an adopted connection to a server that echoes bodies, and reports whether the loop served them.
type postClient struct {
	*testing.T
	server    *Server
	socket    net.Conn
	responses *bufio.Reader
}

// newPostClient calls onRequest, if it is not nil, in the handler of each request after the adoption.
func newPostClient(t *testing.T, onRequest func(*Server, http.ResponseWriter)) *postClient {
	c := &postClient{T: t, server: NewServer(testConfig)}
	c.socket = dialHandler(t, c.server.AdoptConnections(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if _, isAdopted := w.(*exchange); isAdopted {
			w.Header().Set("Adopted", "true")
		}
		if onRequest != nil && string(body) != "small" {
			onRequest(c.server, w)
		}
		w.WriteHeader(http.StatusCreated)
		_, _ = w.Write(body)
	}), postPaths))
	c.responses = bufio.NewReader(c.socket)
	c.writeUntilAdopted()
	return c
}

// exchange sends text, and requires a response with the expected body.
func (c *postClient) exchange(text, expected string) *http.Response {
	c.Helper()
	if _, err := io.WriteString(c.socket, text); err != nil {
		c.Fatal(err)
	}
	response, err := http.ReadResponse(c.responses, nil)
	if err != nil {
		c.Fatal(err)
	}
	if body, err := io.ReadAll(response.Body); err != nil || string(body) != expected || response.StatusCode != http.StatusCreated {
		c.Fatalf("status %d, body %.40q, error %v, expected 201 and %.40q", response.StatusCode, body, err, expected)
	}
	return response
}

func isAdopted(response *http.Response) bool { return response.Header.Get("Adopted") != "" }

func (c *postClient) writeUntilAdopted() {
	c.Helper()
	for range adoptionRequestCount {
		if isAdopted(c.exchange(formatPost("small"), "small")) {
			return
		}
	}
	c.Fatalf("the connection was not adopted after %d requests", adoptionRequestCount)
}

func TestOtherRequestsReturnThePostConnection(t *testing.T) {
	c, large := newPostClient(t, nil), strings.Repeat("x", maxHeadBytes)
	for _, exchange := range [][2]string{
		{"OPTIONS /write HTTP/1.1\r\nHost: node.test\r\n\r\n", ""},
		{"POST /write HTTP/1.1\r\nHost: node.test\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n", "x"},
		{strings.Replace(formatPost("x"), "/write", "/other", 1), "x"},
		{formatPost(large), large},
	} {
		if isAdopted(c.exchange(exchange[0], exchange[1])) || isAdopted(c.exchange(formatPost("next"), "next")) {
			t.Errorf("the loop served %.60q or the request after it, expected net/http", exchange[0])
		}
		c.writeUntilAdopted()
	}
}

func TestQueriesOnOneConnectionShareNoHeader(t *testing.T) {
	c := &postClient{T: t}
	c.socket = dialHandler(t, NewServer(testConfig).AdoptConnections(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, isAdopted := w.(*exchange)
		body := fmt.Sprint(r.URL.RawQuery, isAdopted)
		if token := r.Header.Get("Authorization"); token != "" {
			w.Header().Set("Token", token)
		}
		w.Header().Set("Content-Length", fmt.Sprint(len(body)))
		w.WriteHeader(http.StatusCreated)
		_, _ = io.WriteString(w, body)
		if !isAdopted {
			return
		}
		if _, err := io.WriteString(w, "excess"); err != http.ErrContentLength {
			t.Errorf("error of a write beyond Content-Length = %v, expected %v", err, http.ErrContentLength)
		}
	}), postPaths))
	c.responses = bufio.NewReader(c.socket)
	for count := 1; count < 2*adoptionRequestCount; count++ {
		query, token := fmt.Sprint("count=", count), ""
		request := formatGet(query)
		if count%2 == 0 {
			token = fmt.Sprint("token", count)
			request = strings.Replace(request, "Host:", "Authorization: "+token+"\r\nHost:", 1)
		}
		if actual := c.exchange(request, fmt.Sprint(query, count >= adoptionRequestCount)).Header.Get("Token"); actual != token {
			t.Errorf("token of request %d = %q, expected %q", count, actual, token)
		}
	}
}

func TestClientThatDoesNotReadIsDroppedAtTheDeadlineOfTheHandler(t *testing.T) {
	const bodyBytes = 64 << 20
	sent := make(chan struct{})
	c := newPostClient(t, func(server *Server, w http.ResponseWriter) {
		defer close(sent)
		server.config.SendTimeout = 24 * time.Hour
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
		w.Header().Set("Content-Length", fmt.Sprint(bodyBytes))
		_, _ = w.Write(make([]byte, bodyBytes))
	})
	_, _ = io.WriteString(c.socket, formatGet(""))
	<-sent
	if byteCount, _ := io.Copy(io.Discard, c.responses); byteCount >= bodyBytes {
		t.Errorf("received %d bytes, expected fewer than %d", byteCount, bodyBytes)
	}
}

func TestPipelinedAndPartialPostsAreAnswered(t *testing.T) {
	c, third := newPostClient(t, nil), formatPost("third")
	c.exchange(formatPost("first")+formatPost("second")+third[:len(third)-2], "first")
	c.exchange("", "second")
	c.exchange(third[len(third)-2:], "third")
}

func TestPostIsAnsweredBeforeTheConnectionCloses(t *testing.T) {
	for name, onRequest := range map[string]func(*Server, http.ResponseWriter){
		"header": func(_ *Server, w http.ResponseWriter) { w.Header().Set("Connection", "close") },
		"drain": func(server *Server, _ http.ResponseWriter) {
			ctx, cancel := context.WithCancel(t.Context())
			cancel() // Drain would wait for this handler.
			server.Drain(ctx)
		},
	} {
		c := newPostClient(t, onRequest)
		if response := c.exchange(formatPost("last"), "last"); !isAdopted(response) || !response.Close {
			t.Errorf("%s: adopted = %t and close = %t, expected both", name, isAdopted(response), response.Close)
		}
		if _, err := c.responses.ReadByte(); err != io.EOF {
			t.Errorf("%s: error after the last response = %v, expected %v", name, err, io.EOF)
		}
	}
}

// Whatever is accepted must mean the same to net/http, and end at the same byte.
func FuzzParseRequest(f *testing.F) {
	f.Add(formatPost("body") + "POST")
	for _, field := range []string{
		"content-length: 2", "Content-Length : 2", "Transfer-Encoding: chunked", "Transfer-Encoding: identity",
		"Host: x", "a-b:  c ", " folded", "Empty:", "Cookie: a=b; c", "Connection: Keep-Alive",
	} {
		f.Add(strings.Replace(formatPost("body"), "\r\n\r\n", "\r\n"+field+"\r\n\r\n", 1))
		f.Add(strings.Replace(formatGet("a=b"), "\r\n\r\n", "\r\n"+field+"\r\n\r\nbody", 1))
	}
	for _, query := range []string{"", "?", "a=%zz#b", "a b"} {
		f.Add(formatGet(query))
	}
	describeRequest := func(r *http.Request) []any {
		body, err := io.ReadAll(r.Body)
		return []any{r.Method, *r.URL, r.Host, r.Header, r.ContentLength, r.Close, string(body), err}
	}
	f.Fuzz(func(t *testing.T, input string) {
		c := &connection{unread: []byte(input)}
		c.exchange = newExchange(nil, newPathSet(postPaths), &http.Request{Header: http.Header{}, Host: "node.test"})
		if !c.parseRequest() {
			return
		}
		standard, reader := readStandardRequest(t, input)
		if actual, expected := describeRequest(c.exchange.request), describeRequest(standard); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("request = %q, expected %q", actual, expected)
		}
		if rest, _ := io.ReadAll(reader); string(rest) != string(c.unread) {
			t.Fatalf("unread = %q, expected %q", c.unread, rest)
		}
	})
}

func TestOnlyANewConnectionIsAdoptedEarly(t *testing.T) {
	server := NewServer(testConfig)
	c := &postClient{T: t, socket: dialHandler(t, server.AdoptConnections(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if _, isAdopted := w.(*exchange); isAdopted {
			w.Header().Set("Adopted", "true")
		}
		w.WriteHeader(http.StatusCreated)
	}), postPaths))}
	c.responses = bufio.NewReader(c.socket)
	for _, expectedCount := range []int{firstAdoptionPostCount, adoptionRequestCount} {
		count := 1
		for count <= adoptionRequestCount && !isAdopted(c.exchange(formatPost("small"), "")) {
			count++
		}
		if count != expectedCount {
			t.Errorf("the connection was adopted at request %d, expected %d", count, expectedCount)
		}
		c.exchange("GET /other HTTP/1.1\r\nHost: node.test\r\n\r\n", "")
	}
}
