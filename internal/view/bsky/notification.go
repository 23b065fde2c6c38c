package bsky

import (
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// The reasons of notifications. The first three are the values of posts in IndexNotifications. A like or a repost has no value there.
const (
	ReasonReply   = "reply"
	ReasonQuote   = "quote"
	ReasonMention = "mention"
	ReasonLike    = "like"
	ReasonRepost  = "repost"
	ReasonFollow  = "follow"
)

// extractRecipients emits the accounts that record notifies. If a post has several reasons for one account, the first holds.
func extractRecipients(record viewstate.Record, emit emitFunc) {
	emitOther := func(did ids.DID, reason string) {
		if did != "" && did != record.DID {
			emit(string(did), []byte(reason))
		}
	}
	emitAuthor := func(uri, reason string) {
		author, _ := SplitURI(uri)
		emitOther(author, reason)
	}
	if record.Collection() != PostCollection {
		if uri := parseSubjectOnce(record); GetCollection(uri) == PostCollection {
			emitAuthor(uri, "")
		}
		return
	}
	post := parsePostOnce(record)
	if post == nil {
		return
	}
	emitAuthor(post.Parent, ReasonReply)
	emitAuthor(post.Quote, ReasonQuote)
	for _, feature := range ListFeatures(record.Value, mentionFeature) {
		if did, err := ids.ParseDID(feature.Get("did").Text()); err == nil {
			emitOther(did, ReasonMention)
		}
	}
	emitAuthor(post.Root, ReasonReply)
}
