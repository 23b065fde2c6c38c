package apps

import (
	"fmt"
	"strconv"
	"strings"

	"mumble.social/mumble/app"
	"mumble.social/mumble/lexicons"
)

const (
	pollCollection = "social.mumble.poll.poll"
	voteCollection = "social.mumble.poll.vote"
	maxPollOptions = 10
)

var allPolls = app.List{Index: "polls", Key: "all"}

// newPolls attaches approval polls to posts: an account can vote for several options, once each.
func newPolls(name string, _ app.Options) (app.App, error) {
	return app.App{
		Name:     name,
		Lexicons: []string{lexicons.Poll, lexicons.PollVote},
		Indexes: []app.Index{
			{Name: "polls", Collections: []string{pollCollection}, Extract: extractPoll},
			{Name: "votes", Collections: []string{voteCollection}, Distinct: true, Extract: extractVote},
		},
		Feeds: []app.Feed{{
			Name:        name,
			DisplayName: "Polls",
			Description: "Posts with a poll, newest first.",
			Select:      func(app.Reader) []app.List { return []app.List{allPolls} },
			GetPost:     func(_ app.Reader, entry app.Entry) string { return entry.Value },
		}},
		Queries: []app.Query{{NSID: "social.mumble.poll.getResults", Handle: getPollResults}},
	}, nil
}

// extractPoll ignores a poll that is attached to another account's post.
func extractPoll(poll app.Record, emit func(key, value string)) {
	if post := poll.Value.Get("post").Text(); strings.HasPrefix(post, "at://"+poll.DID+"/") {
		emit(allPolls.Key, post)
	}
}

func extractVote(vote app.Record, emit func(key, value string)) {
	emit(getVoteList(vote.Value.Get("poll").Text(), int(vote.Value.Get("option").Int())).Key, "")
}

func getVoteList(pollURI string, option int) app.List {
	return app.List{Index: "votes", Key: pollURI + "#" + strconv.Itoa(option)}
}

type pollOption struct {
	Text       string `json:"text"`
	VoteCount  int    `json:"voteCount"`
	ViewerVote string `json:"viewerVote,omitempty"`
}

func getPollResults(reader app.Reader) (any, error) {
	poll, isFound := reader.Record(reader.Param("uri"))
	if !isFound || poll.Collection != pollCollection {
		return nil, fmt.Errorf("parameter \"uri\" is %.256q, which is not a poll", reader.Param("uri"))
	}
	options := []pollOption{}
	for text := range poll.Value.Get("options").Items() {
		if len(options) == maxPollOptions {
			break
		}
		votes := getVoteList(poll.URI, len(options))
		options = append(options, pollOption{text.Text(), reader.Count(votes), reader.Lookup(votes, reader.Viewer())})
	}
	return map[string]any{"uri": poll.URI, "options": options}, nil
}
