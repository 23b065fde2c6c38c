// Package lexicons holds the schemas of the social.mumble.* extensions, and embeds those that are
// needed at run time.
package lexicons

import _ "embed"

// Poll is the schema of social.mumble.poll.poll.
//
//go:embed social/mumble/poll/poll.json
var Poll string

// PollVote is the schema of social.mumble.poll.vote.
//
//go:embed social/mumble/poll/vote.json
var PollVote string
