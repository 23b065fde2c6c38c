package netclient

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func TestWaitForOtherLeaderSelectsASuccessorOnceItIsReady(t *testing.T) {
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
	if client.WaitForOtherLeader(t.Context(), urls[0], urls[0]) {
		t.Error("a service without known members has another leader")
	}
	client.ObserveHeaders(urls[0], http.Header{MembersHeader: {strings.Join(urls, ",")}, LeaderHeader: {urls[0]}})
	leaderIndex.Store(2)
	isFound := client.WaitForOtherLeader(t.Context(), urls[0], urls[0])
	if selected, _ := client.SelectMember(urls[0]); !isFound || selected != urls[2] || readinessCount.Load() < 2 {
		t.Errorf("selected %s after %d requests for readiness, expected %s after its second", selected, readinessCount.Load(), urls[2])
	}
}
