package apps

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"time"

	"mumble.social/mumble/app"
	"mumble.social/mumble/lexicons"
)

const (
	eventCollection = "social.mumble.event.event"
	rsvpCollection  = "social.mumble.event.rsvp"
	replyCollection = "social.mumble.event.reply"
	// allEventsKey lists every event in the index "byStart", whose other keys are the DIDs of authors.
	allEventsKey = "all"
)

// newEvents is a complete app with its own records: events, RSVPs and nested replies.
func newEvents(name string, _ app.Options) (app.App, error) {
	events := []string{eventCollection}
	return app.App{
		Name:      name,
		ServiceID: name + "_appview",
		Lexicons:  []string{lexicons.Event, lexicons.EventRSVP, lexicons.EventReply},
		Indexes: []app.Index{
			{Name: "byStart", Collections: events, Uncounted: true, Extract: extractEvent, SortKey: getStartTime},
			{Name: "text", Collections: events, Text: listEventTexts},
			{Name: "attendees", Collections: []string{rsvpCollection}, Distinct: true, Extract: extractField("event")},
			{
				Name: "replies", Collections: []string{replyCollection}, Extract: extractField("parent"),
				SortKey: func(reply app.Record) int64 { return reply.Time.UnixMilli() },
			},
		},
		Feeds: []app.Feed{{
			Name:        name,
			DisplayName: "Upcoming events",
			Description: "The posts that announce events, soonest first.",
			Select: func(reader app.Reader) []app.List {
				return []app.List{app.List{Index: "byStart", Key: allEventsKey}.From(reader.Now().UnixMilli())}
			},
			GetPost: func(_ app.Reader, entry app.Entry) string { return entry.Value },
		}},
		Queries: []app.Query{
			{NSID: "social.mumble.event.getEvents", Handle: getEvents, OmitMutedFrom: "events"},
			{NSID: "social.mumble.event.searchEvents", Handle: searchEvents, OmitMutedFrom: "events"},
			{NSID: "social.mumble.event.getEvent", Handle: getEvent},
			{NSID: "social.mumble.event.getReplies", Handle: getReplies, OmitMutedFrom: "replies"},
			{NSID: "social.mumble.event.getAttendees", Handle: getAttendees},
		},
	}, nil
}

// extractEvent ignores an announcement that is another account's post.
func extractEvent(event app.Record, emit func(key, value string)) {
	post := event.Value.Get("post").Text()
	if !strings.HasPrefix(post, "at://"+event.DID+"/") {
		post = ""
	}
	emit(allEventsKey, post)
	emit(event.DID, "")
}

func getStartTime(event app.Record) int64 {
	startsAt, _ := time.Parse(time.RFC3339, event.Value.Get("startsAt").Text()) // The lexicon requires a datetime.
	return startsAt.UnixMilli()
}

func listEventTexts(event app.Record) []string {
	return []string{event.Value.Get("name").Text(), event.Value.Get("description").Text()}
}

func extractField(name string) func(app.Record, func(key, value string)) {
	return func(record app.Record, emit func(key, value string)) { emit(record.Value.Get(name).Text(), "") }
}

// replyView is also the part of an eventView that every record has.
type replyView struct {
	URI        string      `json:"uri"`
	CID        string      `json:"cid"`
	Author     app.Profile `json:"author"`
	Record     app.Value   `json:"record"`
	Labels     []app.Label `json:"labels,omitempty"`
	ReplyCount int         `json:"replyCount"`
}

type eventView struct {
	replyView
	Image         string `json:"image,omitempty"`
	Thumbnail     string `json:"thumbnail,omitempty"`
	AttendeeCount int    `json:"attendeeCount"`
	ViewerRSVP    string `json:"viewerRsvp,omitempty"`
}

func newReplyView(reader app.Reader, uri string) replyView {
	record, _ := reader.Record(uri)
	author, _ := reader.GetProfile(getAuthor(uri))
	return replyView{uri, record.CID, author, record.Value, reader.ListLabels(uri), reader.Count(app.List{Index: "replies", Key: uri})}
}

// getAuthor does not depend on a record, so the view loads a record and its author together.
func getAuthor(uri string) string {
	did, _, _ := strings.Cut(strings.TrimPrefix(uri, "at://"), "/")
	return did
}

func newEventView(reader app.Reader, uri string) eventView {
	event, _ := reader.Record(uri)
	attendees := app.List{Index: "attendees", Key: uri}
	return eventView{
		replyView: newReplyView(reader, uri), Image: reader.GetBlobURL(event, event.Value.Get("image")),
		Thumbnail:     reader.GetImageURL(event, event.Value.Get("image"), app.ImageThumbnail),
		AttendeeCount: reader.Count(attendees), ViewerRSVP: reader.Lookup(attendees, reader.Viewer()),
	}
}

// newPage returns a response with a view of each entry in the array field.
func newPage[View any](field string, entries []app.Entry, cursor string, newView func(app.Entry) View) map[string]any {
	views := make([]View, len(entries))
	for index, entry := range entries {
		views[index] = newView(entry)
	}
	if cursor == "" {
		return map[string]any{field: views}
	}
	return map[string]any{field: views, "cursor": cursor}
}

func newEventPage(reader app.Reader, entries []app.Entry, cursor string) map[string]any {
	return newPage("events", entries, cursor, func(entry app.Entry) eventView { return newEventView(reader, entry.URI) })
}

// parseTime returns a datetime parameter as a sort key.
func parseTime(reader app.Reader, name string, defaultKey int64) (int64, error) {
	text := reader.Param(name)
	if text == "" {
		return defaultKey, nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return 0, fmt.Errorf("parameter %q is %.64q, expected a datetime such as 2030-01-31T19:00:00Z", name, text)
	}
	return parsed.UnixMilli(), nil
}

// selectEvents returns the list that the parameters "actor" and "following" name.
func selectEvents(reader app.Reader) (list app.List, err error) {
	list = app.List{Index: "byStart", Key: allEventsKey, OfFollowed: reader.Param("following") == "true"}
	switch actor, following := reader.Param("actor"), reader.Param("following"); {
	case following != "" && following != "true" && following != "false":
		err = fmt.Errorf(`parameter "following" is %.64q, expected true or false`, following)
	case list.OfFollowed && actor != "":
		err = &app.Error{Message: `the parameters "actor" and "following" exclude each other`}
	case list.OfFollowed && reader.Viewer() == "":
		err = &app.Error{Name: "AuthenticationRequired", Message: `"following" requires a service token`, Status: http.StatusUnauthorized}
	case actor != "":
		list.Key, err = reader.ResolveActor(actor)
	}
	return list, err
}

func getEvents(reader app.Reader) (any, error) {
	list, listErr := selectEvents(reader)
	since, sinceErr := parseTime(reader, "since", reader.Now().UnixMilli())
	until, untilErr := parseTime(reader, "until", app.MaxSortKey)
	if err := cmp.Or(listErr, sinceErr, untilErr); err != nil {
		return nil, err
	}
	entries, cursor, err := reader.Page(list.From(since).Through(until))
	return newEventPage(reader, entries, cursor), err
}

func searchEvents(reader app.Reader) (any, error) {
	entries, cursor, err := reader.Search("text", reader.Param("q"))
	return newEventPage(reader, entries, cursor), err
}

// requireEvent returns the form with a DID of the parameter "uri".
func requireEvent(reader app.Reader) (uri string, err error) {
	event, isFound := reader.GetValidRecord(eventCollection, reader.Param("uri"))
	if !isFound {
		return "", &app.Error{Name: "EventNotFound", Message: fmt.Sprintf(`parameter "uri" is %.256q, which is not an event`, reader.Param("uri"))}
	}
	return event.URI, nil
}

func getEvent(reader app.Reader) (any, error) {
	uri, err := requireEvent(reader)
	if err != nil {
		return nil, err
	}
	return map[string]any{"event": newEventView(reader, uri)}, nil
}

func getReplies(reader app.Reader) (any, error) {
	parent, isReply := reader.GetValidRecord(replyCollection, reader.Param("uri"))
	if !isReply {
		var err error
		if parent.URI, err = requireEvent(reader); err != nil {
			return nil, err
		}
	}
	entries, cursor, err := reader.Page(app.List{Index: "replies", Key: parent.URI})
	return newPage("replies", entries, cursor, func(entry app.Entry) replyView { return newReplyView(reader, entry.URI) }), err
}

func getAttendees(reader app.Reader) (any, error) {
	uri, err := requireEvent(reader)
	if err != nil {
		return nil, err
	}
	entries, cursor, err := reader.Page(app.List{Index: "attendees", Key: uri})
	return newPage("attendees", entries, cursor, func(entry app.Entry) app.Profile {
		profile, _ := reader.GetProfile(entry.DID)
		return profile
	}), err
}
