package netclient

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func TestWaitForBetterMemberSelectsASuccessorOnceItIsReady(t *testing.T) {
	var urls []string
	var members []*httptest.Server
	var leaderIndex, readinessCount atomic.Int32
	for range 3 {
		member := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(MembersHeader, strings.Join(urls, ","))
			w.Header().Set(LeaderHeader, urls[leaderIndex.Load()])
			if r.URL.Path == readinessPath && readinessCount.Add(1) == 1 {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		defer member.Close()
		urls, members = append(urls, "http://"+member.Listener.Addr().String()), append(members, member)
	}
	for _, member := range members {
		member.Start()
	}
	client := NewUnguarded()
	defer client.Close()
	if client.WaitForBetterMember(t.Context(), urls[0], urls[0]) {
		t.Error("a service without known members has another leader")
	}
	client.ObserveHeaders(urls[0], http.Header{MembersHeader: {strings.Join(urls, ",")}, LeaderHeader: {urls[0]}})
	leaderIndex.Store(2)
	isFound := client.WaitForBetterMember(t.Context(), urls[0], urls[0])
	if selected, _ := client.SelectMember(urls[0]); !isFound || selected != urls[2] || readinessCount.Load() < 2 {
		t.Errorf("selected %s after %d requests for readiness, expected %s after its second", selected, readinessCount.Load(), urls[2])
	}
}

func TestWaitForBetterMemberReturnsToTheConfiguredMirrorOnceItIsReady(t *testing.T) {
	var readinessCount atomic.Int32
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != readinessPath || readinessCount.Add(1) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer mirror.Close()
	const relayURL = "http://relay.test"
	client := NewUnguarded()
	defer client.Close()
	client.ObserveHeaders(mirror.URL, http.Header{MembersHeader: {relayURL}})
	client.members.services[mirror.URL].preferred = relayURL
	isFound := client.WaitForBetterMember(t.Context(), mirror.URL, relayURL)
	if selected, _ := client.SelectMember(mirror.URL); !isFound || selected != mirror.URL || readinessCount.Load() < 2 {
		t.Errorf("selected %s after %d requests for readiness, expected %s after its second", selected, readinessCount.Load(), mirror.URL)
	}
}
