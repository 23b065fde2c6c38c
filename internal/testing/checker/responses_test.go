package checker_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"mumble.social/mumble/internal/testing/history"
)

// editResponses passes the body of each successful read of method to edit.
func (r *recording) editResponses(method string, edit func(read *history.Read, body map[string]any)) {
	for _, event := range r.events {
		for _, read := range []*history.Read{event.HostRead, event.ViewRead} {
			var body map[string]any
			if read != nil && read.Status == http.StatusOK && strings.Contains(read.URI, "."+method+"?") && json.Unmarshal(read.Body, &body) == nil {
				edit(read, body)
				read.Body, _ = json.Marshal(body)
			}
		}
	}
}

// addPageOfFollows adds a response that reports the revision at which an account has created at least three follows.
func (r *recording) addPageOfFollows(newPage func(follower object, subjects []object) (request string, body object)) {
	var subjects []object // In the order of the list.
	write := r.find(func(e history.Event) bool {
		if subjects = nil; e.Write == nil || e.Write.Receipt == nil || len(e.Write.Operations) < 3 {
			return false
		}
		byPath := func(a, b history.Operation) int { return strings.Compare(b.Path, a.Path) }
		for _, operation := range slices.SortedFunc(slices.Values(e.Write.Operations), byPath) {
			var follow struct{ Subject string }
			if strings.HasPrefix(operation.Path, "app.bsky.graph.follow/") && json.Unmarshal(operation.Record, &follow) == nil && r.countFollows(e.Write.DID, follow.Subject) == 1 {
				subjects = append(subjects, object{"did": follow.Subject})
			}
		}
		return len(subjects) >= 3
	}).Write
	request, body := newPage(object{"did": write.DID}, subjects)
	encoded, _ := json.Marshal(body)
	r.events = append(r.events, history.Event{ViewRead: &history.Read{
		Interval: write.Interval, Node: "another view", Status: http.StatusOK, URI: "/xrpc/" + request, Body: encoded,
		ResponseHeaders: map[string]string{"Mumble-Repo-Rev": write.DID + "=" + write.Receipt.Rev},
	}})
}

// countFollows returns the number of recorded operations by which follower follows subject.
func (r *recording) countFollows(follower, subject string) (count int) {
	for _, event := range r.events {
		if event.Write == nil || event.Write.DID != follower {
			continue
		}
		for _, operation := range event.Write.Operations {
			if strings.HasPrefix(operation.Path, "app.bsky.graph.follow/") && strings.Contains(string(operation.Record), subject) {
				count++
			}
		}
	}
	return count
}

type object = map[string]any

var plantedOmissions = []plantedBug{
	{"a view omits the oldest follows", "P3 response differs from its revision", func(r *recording) {
		r.addPageOfFollows(func(follower object, subjects []object) (string, object) {
			return fmt.Sprint("app.bsky.graph.getFollows?actor=", follower["did"]), object{"subject": follower, "follows": subjects[:1]}
		})
	}},
	{"a view omits a follow inside a page", "P3 response differs from its revision", func(r *recording) {
		r.addPageOfFollows(func(follower object, subjects []object) (string, object) {
			body := object{"subject": follower, "follows": []object{subjects[0], subjects[2]}, "cursor": "next"}
			return fmt.Sprint("app.bsky.graph.getFollows?cursor=previous&actor=", follower["did"]), body
		})
	}},
	{"a view omits a follower", "P3 response differs from its revision", func(r *recording) {
		r.addPageOfFollows(func(_ object, subjects []object) (string, object) {
			return fmt.Sprint("app.bsky.graph.getFollowers?actor=", subjects[0]["did"]), object{"subject": subjects[0]}
		})
	}},
	{"a view omits a profile", "P3 status differs from its revision", func(r *recording) {
		r.addPageOfFollows(func(follower object, _ []object) (string, object) {
			return fmt.Sprint("app.bsky.actor.getProfiles?actors=", follower["did"]), object{}
		})
	}},
	{"a view does not find an active account", "P3 status differs from its revision", func(r *recording) {
		r.editResponses("getAuthorFeed", func(read *history.Read, body map[string]any) {
			clear(body)
			read.Status, read.ResponseHeaders, body["error"], body["message"] = http.StatusBadRequest, nil, "InvalidRequest", "Profile not found"
		})
	}},
	{"a view does not find a post", "P3 response differs from its revision", func(r *recording) {
		r.editResponses("getPostThread", func(read *history.Read, body map[string]any) {
			clear(body)
			read.Status, body["error"] = http.StatusBadRequest, "NotFound"
		})
	}},
}
