package netclient

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestClientsSpreadOverMembersButAvoidAFailedOne(t *testing.T) {
	const service, leader, follower = "https://a.test", "https://b.test", "https://c.test"
	selected := make(map[string]bool)
	for range 200 {
		client := NewUnguarded()
		client.ObserveHeaders(service, http.Header{MembersHeader: {leader + "," + follower}, LeaderHeader: {leader}})
		member, _ := client.selectAnyMember(service)
		selected[member] = true
		client.ReportFailure(service, member)
		if next, _ := client.selectAnyMember(service); next == member {
			t.Fatalf("selectAnyMember() = %s after its failure", next)
		}
	}
	if len(selected) != 3 {
		t.Errorf("200 clients selected %v, expected all three members", selected)
	}
}

func TestWritesStayWithALeaderThatRefusesOne(t *testing.T) {
	leader := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(MembersHeader, "https://follower.test")
		w.Header().Set(LeaderHeader, "http://"+r.Host)
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer leader.Close()
	client := New(Config{AllowPrivateNetwork: true, Dial: LoopbackNetwork{}.Dial})
	response, err := client.HTTP().Post(leader.URL, "", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if member, memberCount := client.SelectMember(leader.URL); member != leader.URL || memberCount != 2 {
		t.Fatalf("SelectMember() = %s of %d, expected the leader of 2", member, memberCount)
	}
}
