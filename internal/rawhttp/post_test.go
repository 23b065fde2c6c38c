package rawhttp

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
)

func isTestPath(path string) bool { return path == "/write" }

func formatPost(body string) string {
	return fmt.Sprintf("POST /write HTTP/1.1\r\nHost: node.test\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

// testClient is one connection to a server that echoes bodies, and says whether the loop served them.
type testClient struct {
	*testing.T
	server *PostServer
	socket net.Conn
	input  *bufio.Reader
}

func newTestClient(t *testing.T) *testClient {
	posts := NewPostServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if _, isAdopted := w.(*bufferedResponse); isAdopted {
			w.Header().Set("Adopted", "true")
		}
		if string(body) == "close" {
			w.Header().Set("Connection", "close")
		}
		w.WriteHeader(http.StatusCreated)
		_, _ = w.Write(body)
	}), isTestPath)
	server := httptest.NewUnstartedServer(posts)
	server.Config.ConnContext = AddRequestCounter
	server.Start()
	t.Cleanup(server.Close)
	socket, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return &testClient{t, posts, socket, bufio.NewReader(socket)}
}

// exchange sends text, and requires a response with the expected body.
func (c *testClient) exchange(text, expected string) (isAdopted bool) {
	c.Helper()
	if _, err := io.WriteString(c.socket, text); err != nil {
		c.Fatal(err)
	}
	response, err := http.ReadResponse(c.input, nil)
	if err != nil {
		c.Fatal(err)
	}
	if body, err := io.ReadAll(response.Body); err != nil || string(body) != expected || response.StatusCode != http.StatusCreated {
		c.Fatalf("status %d, body %.40q, error %v, expected 201 and %.40q", response.StatusCode, body, err, expected)
	}
	return response.Header.Get("Adopted") != ""
}

func (c *testClient) writeUntilAdopted() {
	c.Helper()
	for range adoptionRequestCount {
		if c.exchange(formatPost("small"), "small") {
			return
		}
	}
	c.Fatal("the connection was not adopted")
}

func TestOtherRequestsReturnTheConnection(t *testing.T) {
	c, large := newTestClient(t), strings.Repeat("x", maxRequestBytes)
	for text, expected := range map[string]string{
		"GET /write HTTP/1.1\r\nHost: node.test\r\n\r\n":                                                   "",
		"POST /write HTTP/1.1\r\nHost: node.test\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n": "x",
		strings.Replace(formatPost("x"), "/write", "/other", 1):                                            "x",
		formatPost(large): large,
	} {
		c.writeUntilAdopted()
		if c.exchange(text, expected) || c.exchange(formatPost("next"), "next") {
			t.Errorf("the loop served %.60q or the request after it, expected net/http", text)
		}
	}
}

func TestPipelinedAndPartialRequestsAreAnswered(t *testing.T) {
	c := newTestClient(t)
	c.writeUntilAdopted()
	third := formatPost("third")
	c.exchange(formatPost("first")+formatPost("second")+third[:len(third)-2], "first")
	c.exchange("", "second")
	c.exchange(third[len(third)-2:], "third")
}

func TestDrainReturnsTheConnectionOpen(t *testing.T) {
	c := newTestClient(t)
	c.writeUntilAdopted()
	c.server.Drain(t.Context())
	for range 2 * adoptionRequestCount {
		if c.exchange(formatPost("x"), "x") {
			t.Fatal("the loop served a request after Drain")
		}
	}
}

func TestHandlerClosesTheConnection(t *testing.T) {
	c := newTestClient(t)
	c.writeUntilAdopted()
	c.exchange(formatPost("close"), "close")
	if _, err := c.input.ReadByte(); err != io.EOF {
		t.Fatalf("error = %v after Connection: close, expected EOF", err)
	}
}

// Whatever the loop accepts, net/http must read as the same request with the same end.
func FuzzParseRequestAgreesWithStandardLibrary(f *testing.F) {
	f.Add([]byte(formatPost("body") + "POST"))
	for _, field := range []string{"content-length: 2", "Content-Length : 2", "Transfer-Encoding: chunked", "Host: x", "a-b:  c ", " folded", "Empty:"} {
		f.Add([]byte(strings.Replace(formatPost("body"), "\r\n\r\n", "\r\n"+field+"\r\n\r\n", 1)))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		first := &http.Request{Method: http.MethodPost, Host: "node.test"}
		c := &connection{server: NewPostServer(nil, isTestPath), first: first, header: make(http.Header), unread: bytes.Clone(text)}
		actual := c.parseRequest()
		if actual == nil {
			return
		}
		input := bufio.NewReader(bytes.NewReader(text))
		expected, err := http.ReadRequest(input)
		if err != nil {
			t.Fatalf("net/http rejects the accepted request: %v", err)
		}
		describe := func(r *http.Request) []any {
			body, err := io.ReadAll(r.Body)
			return []any{r.Method, *r.URL, r.Host, r.Header, r.ContentLength, r.Close, string(body), err}
		}
		if actual, expected := describe(actual), describe(expected); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("request = %v, expected %v", actual, expected)
		}
		if rest, _ := io.ReadAll(input); !bytes.Equal(rest, c.unread) {
			t.Fatalf("unread = %q, expected %q", c.unread, rest)
		}
	})
}
