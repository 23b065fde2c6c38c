package netclient

import (
	"net/http"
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
