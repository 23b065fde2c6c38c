package netclient

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestRequestLeavesAPausedMemberButNotASlowOne(t *testing.T) {
	for name, test := range map[string]struct {
		isPaused, isMarked bool
		method, expected   string
	}{
		"paused, GET":             {isPaused: true, method: http.MethodGet, expected: "second"},
		"paused, repeatable POST": {isPaused: true, isMarked: true, method: http.MethodPost, expected: "second"},
		"paused, POST":            {isPaused: true, method: http.MethodPost, expected: "first"},
		"slow, GET":               {method: http.MethodGet, expected: "first"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			second := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "second") }))
			defer second.Close()
			var hasLearned atomic.Bool
			first := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				if hasLearned.Load() && (test.isPaused || r.URL.Path != healthPath) {
					select {
					case <-time.After(3 * (probeDelay + probeTimeout)):
					case <-r.Context().Done():
					}
				}
				w.Header().Set(MembersHeader, second.URL)
				_, _ = io.WriteString(w, "first")
			}))
			defer first.Close()
			client := NewUnguarded()
			defer client.Close()
			if err := client.LearnMembers(t.Context(), first.URL); err != nil {
				t.Fatal(err)
			}
			hasLearned.Store(true)

			request, _ := http.NewRequestWithContext(t.Context(), test.method, first.URL+"/method", strings.NewReader("input"))
			if test.isMarked {
				MarkRepeatable(request)
			}
			response, err := client.HTTP().Do(request)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			if body, err := io.ReadAll(response.Body); err != nil || string(body) != test.expected {
				t.Errorf("response = %q, %v, expected %q", body, err, test.expected)
			}
		})
	}
}

func TestProbeOfAPausedLeaderEndsOnceAMemberNamesItsSuccessor(t *testing.T) {
	var isPaused, wasAsked atomic.Bool
	var members atomic.Pointer[string]
	handle := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(MembersHeader, *members.Load())
		w.Header().Set(LeaderHeader, "http://"+r.Host)
	}
	successor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		wasAsked.Store(true)
		handle(w, r)
	}))
	defer successor.Close()
	former := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if handle(w, r); isPaused.Load() {
			<-r.Context().Done()
		}
	}))
	defer former.Close()
	members.Store(new(former.URL + "," + successor.URL))
	client := NewUnguarded()
	defer client.Close()
	if err := client.LearnMembers(t.Context(), former.URL); err != nil {
		t.Fatal(err)
	}
	isPaused.Store(true)
	var err error
	for range 20 { // A starved machine can reach the timeout first.
		if err = client.probeMember(former.URL, client.members.listElectorate(former.URL, former.URL)); errors.Is(err, context.Canceled) && wasAsked.Load() {
			return
		}
	}
	t.Errorf("probeMember() = %v, expected the successor's answer to end it before its timeout", err)
}
