package multiplex

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// connect returns a client of a server with handler. Both run until the test ends.
func connect(t *testing.T, handler http.HandlerFunc) (*Client, *Server, net.Conn) {
	clientEnd, serverEnd := net.Pipe()
	client, server := NewClient(clientEnd), &Server{Handler: handler, Logger: slog.New(slog.DiscardHandler)}
	var tasks sync.WaitGroup
	tasks.Go(func() { _ = client.Run(t.Context(), time.Second) })
	tasks.Go(func() { _ = server.Serve(t.Context(), serverEnd) })
	t.Cleanup(tasks.Wait)
	return client, server, serverEnd
}

func post(ctx context.Context, client *Client, target string) (Response, error) {
	return client.Post(context.Background(), httptest.NewRequestWithContext(ctx, http.MethodPost, target, nil), nil)
}

func startPost(ctx context.Context, client *Client) <-chan error {
	errs := make(chan error, 1)
	go func() {
		_, err := post(ctx, client, "/")
		errs <- err
	}()
	synctest.Wait()
	return errs
}

func TestConcurrentRequestsGetTheirOwnResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _, _ := connect(t, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			time.Sleep(time.Duration(len(body)%7) * time.Millisecond)
			w.Header()["Echo"] = append(r.Header["Echo"], r.Host, r.RemoteAddr, r.URL.String())
			w.WriteHeader(http.StatusOK + len(body)%2)
			_, _ = w.Write(body)
		})
		var senders sync.WaitGroup
		for index := range 2 * maxIdleWorkers {
			senders.Go(func() {
				for range 2 { // The second request gets a used worker.
					r, body := httptest.NewRequest(http.MethodPost, fmt.Sprintf("/path?index=%d", index), nil), bytes.Repeat([]byte{byte(index)}, index)
					r.Header["Echo"] = []string{"\xff", ""}
					expected := Response{http.StatusOK + index%2, http.Header{"Echo": {"\xff", "", r.Host, r.RemoteAddr, r.URL.String()}}, body}
					if response, err := client.Post(t.Context(), r, body); err != nil || !reflect.DeepEqual(response, expected) {
						t.Errorf("response = %+v, error = %v; expected %+v", response, err, expected)
					}
				}
			})
		}
		senders.Wait()
	})
}

func TestCancellationReachesTheHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _, _ := connect(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		ctx, cancel := context.WithCancel(t.Context())
		errs := startPost(ctx, client)
		cancel()
		if synctest.Wait(); !errors.Is(<-errs, context.Canceled) || client.CountPending() != 0 {
			t.Errorf("%d requests are pending after a cancellation, expected 0", client.CountPending())
		}
	})
}

func TestOnlyARequestThatNoHandlerGetsIsNotHandled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _, serverEnd := connect(t, func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/abort" {
				panic(http.ErrAbortHandler)
			}
			<-r.Context().Done()
		})
		if _, err := post(t.Context(), client, "/abort"); err != errNoResponse {
			t.Errorf("an aborted request failed with %v, expected %v", err, errNoResponse)
		}
		errs := startPost(t.Context(), client)
		_ = serverEnd.Close()
		if err := <-errs; err != errNoResponse {
			t.Errorf("a request in flight failed with %v, expected %v", err, errNoResponse)
		}
		if _, err := post(t.Context(), client, "/"); err != ErrNotHandled {
			t.Errorf("a later request failed with %v, expected %v", err, ErrNotHandled)
		}
	})
}

func TestShutdownAnswersRunningRequestsAndRefusesNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server, serverEnd := connect(t, func(http.ResponseWriter, *http.Request) { time.Sleep(2 * maxIdleDuration) })
		errs := startPost(t.Context(), client)
		go func() {
			server.Shutdown(t.Context())
			_ = serverEnd.Close()
		}()
		synctest.Wait()
		if _, err := post(t.Context(), client, "/"); err != ErrNotHandled {
			t.Errorf("a new request failed with %v, expected %v", err, ErrNotHandled)
		}
		if err := <-errs; err != nil {
			t.Errorf("the running request failed with %v", err)
		}
	})
}

func TestIdleConnectionCloses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _, _ := connect(t, func(http.ResponseWriter, *http.Request) { t.Error("the handler was called") })
		time.Sleep(2 * maxIdleDuration)
		if _, err := post(t.Context(), client, "/"); err != ErrNotHandled {
			t.Errorf("error = %v, expected %v", err, ErrNotHandled)
		}
	})
}

func FuzzFrames(f *testing.F) {
	f.Add(appendRequest(nil, 1, httptest.NewRequest(http.MethodPost, "/path?query", nil), []byte("body")))
	f.Add(appendResponse(nil, 1, &Response{http.StatusOK, http.Header{"Name": {"a", "b"}}, []byte("body")}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		_, _ = new(newFrameReader(frame)).readRequest(t.Context())
		response, err := new(newFrameReader(frame)).readResponse()
		if err != nil {
			return
		}
		if decoded, err := new(newFrameReader(appendResponse(nil, 1, &response))).readResponse(); err != nil || !reflect.DeepEqual(decoded, response) {
			t.Errorf("decoded %+v, error = %v; expected %+v", decoded, err, response)
		}
	})
}
