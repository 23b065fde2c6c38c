package bsky

import (
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// The reasons of notifications. Each is the value of its entry in IndexNotifications, except that ReasonLike and ReasonRepost have none.
const (
	ReasonReply   = "reply"
	ReasonQuote   = "quote"
	ReasonMention = "mention"
	ReasonLike    = "like"
	ReasonRepost  = "repost"
	ReasonFollow  = "follow"

	ReasonLikeViaRepost     = "like-via-repost"
	ReasonRepostViaRepost   = "repost-via-repost"
	ReasonStarterPackJoined = "starterpack-joined"
)

// ParseViaURI returns the repost through which a like or a repost claims to have found its subject, or "".
func ParseViaURI(record viewstate.Record) string {
	if uri := getReferenceURI(dagcbor.Value(record.Value).Get("via")); GetCollection(uri) == RepostCollection {
		return uri
	}
	return ""
}

// ParseJoinedPackURI returns the starter pack that a profile record names, or "".
func ParseJoinedPackURI(profile dagcbor.Value) string {
	if uri := getReferenceURI(profile.Get("joinedViaStarterPack")); GetCollection(uri) == StarterPackCollection {
		return uri
	}
	return ""
}

// extractRecipients emits the accounts that record notifies. If it has several reasons for one account, the first holds.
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
	switch record.Collection() {
	case LikeCollection:
		switch uri := parseSubjectOnce(record); GetCollection(uri) {
		case PostCollection:
			emitAuthor(uri, "")
			emitAuthor(ParseViaURI(record), ReasonLikeViaRepost)
		case GeneratorCollection, LabelerCollection:
			emitAuthor(uri, "")
		}
	case RepostCollection:
		if uri := parseSubjectOnce(record); GetCollection(uri) == PostCollection {
			emitAuthor(uri, "")
			emitAuthor(ParseViaURI(record), ReasonRepostViaRepost)
		}
	case ProfileCollection:
		if record.Path == ProfilePath {
			emitAuthor(ParseJoinedPackURI(record.Value), ReasonStarterPackJoined)
		}
	case PostCollection:
		post := parsePostOnce(record)
		if post == nil {
			return
		}
		emitAuthor(post.Parent, ReasonReply)
		if GetCollection(post.Quote) == PostCollection {
			emitAuthor(post.Quote, ReasonQuote)
		}
		for _, feature := range ListFeatures(record.Value, mentionFeature) {
			if did, err := ids.ParseDID(feature.Get("did").Text()); err == nil {
				emitOther(did, ReasonMention)
			}
		}
		emitAuthor(post.Root, ReasonReply)
	}
}

// FindReasonWithoutQuote returns the reason that extractRecipients emits for recipient after ReasonQuote, or "".
func FindReasonWithoutQuote(record viewstate.Record, recipient ids.DID) string {
	for _, feature := range ListFeatures(record.Value, mentionFeature) {
		if did, err := ids.ParseDID(feature.Get("did").Text()); err == nil && did == recipient {
			return ReasonMention
		}
	}
	post, _ := ParsePost(record)
	if rootAuthor, _ := SplitURI(post.Root); rootAuthor == recipient {
		return ReasonReply
	}
	return ""
}
