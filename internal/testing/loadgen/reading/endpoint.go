package reading

import "mumble.social/mumble/internal/testing/loadgen/workload"

// SubjectKind says what a request is about.
type SubjectKind uint8

// The values of SubjectKind.
const (
	AboutViewer SubjectKind = iota // The request needs a token.
	AboutAccount
	AboutPost
)

// Endpoint describes one read method.
type Endpoint struct {
	Name    string
	NSID    string
	Index   int    // In workload.ReadNames.
	Metric  string // Under which it is measured.
	Subject SubjectKind

	field   string // A field that every successful response has.
	param   string // The parameter that names the subject, the feed or the search terms, if any.
	isPaged bool
	// isSelection is set if the model cannot tell every item of the response, which need not report any revision.
	isSelection bool
}

// Endpoints has an element for each of workload.ReadNames.
var Endpoints = newEndpoints()

// Timeline is the endpoint of getTimeline.
var Timeline = Endpoints["getTimeline"]

func newEndpoints() map[string]*Endpoint {
	const feed, actor, graph, notification = "app.bsky.feed.", "app.bsky.actor.", "app.bsky.graph.", "app.bsky.notification."
	endpoints := map[string]*Endpoint{
		"getTimeline":   {NSID: feed, field: `"feed":[`, isPaged: true},
		"getAuthorFeed": {NSID: feed, Subject: AboutAccount, field: `"feed":[`, param: "actor", isPaged: true},
		"getPostThread": {NSID: feed, Subject: AboutPost, field: `"thread":{`, param: "uri"},
		"getPosts":      {NSID: feed, Subject: AboutPost, field: `"posts":[`, param: "uris"},
		"getLikes":      {NSID: feed, Subject: AboutPost, field: `"likes":[`, param: "uri", isPaged: true},
		"getRepostedBy": {NSID: feed, Subject: AboutPost, field: `"repostedBy":[`, param: "uri", isPaged: true},
		"getProfile":    {NSID: actor, Subject: AboutAccount, field: `"repoRev":"`, param: "actor"},
		"getProfiles":   {NSID: actor, Subject: AboutAccount, field: `"profiles":[`, param: "actors"},
		"getFollows":    {NSID: graph, Subject: AboutAccount, field: `"follows":[`, param: "actor", isPaged: true},
		"getFollowers":  {NSID: graph, Subject: AboutAccount, field: `"followers":[`, param: "actor", isPaged: true},

		"getFeed":               {NSID: feed, field: `"feed":[`, param: "feed", isPaged: true, isSelection: true},
		"searchPosts":           {NSID: feed, Subject: AboutPost, field: `"posts":[`, param: "q", isPaged: true, isSelection: true},
		"searchActors":          {NSID: actor, Subject: AboutAccount, field: `"actors":[`, param: "q", isPaged: true, isSelection: true},
		"searchActorsTypeahead": {NSID: actor, Subject: AboutAccount, field: `"actors":[`, param: "q", isSelection: true},
		"listNotifications":     {NSID: notification, field: `"notifications":[`, isPaged: true, isSelection: true},
		"getUnreadCount":        {NSID: notification, field: `"count":`, isSelection: true},
	}
	for index, name := range workload.ReadNames {
		endpoint := endpoints[name]
		endpoint.Name, endpoint.NSID, endpoint.Index, endpoint.Metric = name, endpoint.NSID+name, index, "read."+name
	}
	return endpoints
}
