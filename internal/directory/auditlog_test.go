package directory_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/directory"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// writeRecorder is a ResponseWriter that records its largest write, which the handler holds while the client reads.
type writeRecorder struct {
	*httptest.ResponseRecorder
	maxWriteBytes int
}

func (r *writeRecorder) Write(data []byte) (int, error) {
	r.maxWriteBytes = max(r.maxWriteBytes, len(data))
	return r.ResponseRecorder.Write(data)
}

func TestLargeAuditLogIsStreamed(t *testing.T) {
	server := identitytest.Start(t)
	account := server.CreateAccount("alice.test", hostURL)
	const entryCount, paddingBytes = 170, 200 << 10 // Over 32 MiB in all.
	for range entryCount - 1 {
		server.Update(account, account.Data)
	}
	recorder := &writeRecorder{ResponseRecorder: httptest.NewRecorder()}
	server.Node.Router.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/"+string(account.DID)+"/log/audit", nil))
	if recorder.maxWriteBytes > recorder.Body.Len()/100 {
		t.Errorf("the directory wrote %d of %d bytes at once", recorder.maxWriteBytes, recorder.Body.Len())
	}
	body := strings.ReplaceAll(recorder.Body.String(), `"createdAt"`, strings.Repeat(" ", paddingBytes)+`"createdAt"`)
	for text, isComplete := range map[string]bool{body: true, strings.TrimSuffix(recorder.Body.String(), "]"): false} {
		mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, text) }))
		history, err := plc.Client{HTTP: mock.Client(), BaseURL: mock.URL}.FetchHistory(t.Context(), account.DID)
		if mock.Close(); (err == nil) != isComplete || isComplete && len(history.Operations) != entryCount {
			t.Errorf("a log of %d bytes, complete=%v, gave %d operations and error %v", len(text), isComplete, len(history.Operations), err)
		}
	}
}

func TestNullifiedOperationsCountTowardTheLimit(t *testing.T) {
	server := identitytest.Start(t)
	account := server.CreateAccount("alice.test", hostURL)
	original := *account
	for range directory.MaxOperationsPerWindow {
		server.Update(account, account.Data)
	}
	server.Recover(account, original)
	operation, err := plc.NewUpdate(account.Head, account.Data, account.RotationKey)
	requireNoError(t, err)
	body, err := operation.MarshalJSON()
	requireNoError(t, err)
	response := httptest.NewRecorder()
	server.Node.Router.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/"+string(account.DID), bytes.NewReader(body)))
	if seconds, _ := strconv.Atoi(response.Header().Get("Retry-After")); response.Code != http.StatusTooManyRequests || seconds < 71*3600 {
		t.Errorf("status = %d and Retry-After = %d, expected 429 and the rest of the window", response.Code, seconds)
	}
	if status := submitUpdate(t, server, *account, "bob.test", account.RecoveryKey); status != http.StatusOK {
		t.Errorf("the recovery key's next operation got status %d", status)
	}
}

func TestSubmitReportsWhatTheLogHas(t *testing.T) {
	server := identitytest.Start(t)
	target, _ := url.Parse(server.URL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	for name, test := range map[string]struct {
		reachesDirectory bool
		statuses         []int // Of the attempts; the last one repeats.
	}{
		"an empty 200 from another server":                      {false, []int{200}},
		"a standard directory's 200":                            {true, []int{200}},
		"a lost response, and a standard directory's rejection": {true, []int{502, 400}},
	} {
		var attemptCount atomic.Int64
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				proxy.ServeHTTP(w, r)
				return
			}
			if test.reachesDirectory {
				proxy.ServeHTTP(httptest.NewRecorder(), r)
			}
			io.Copy(io.Discard, r.Body)
			w.WriteHeader(test.statuses[min(int(attemptCount.Add(1)), len(test.statuses))-1])
		}))
		account := server.CreateAccount("alice.test", hostURL)
		operation, err := plc.NewUpdate(account.Head, account.Data.WithHandle("bob.test"), account.RotationKey)
		requireNoError(t, err)
		if err := (plc.Client{HTTP: front.Client(), BaseURL: front.URL}).Submit(t.Context(), account.DID, operation); (err == nil) != test.reachesDirectory {
			t.Errorf("%s: error = %v, but published = %v", name, err, test.reachesDirectory)
		}
		front.Close()
	}
}
