package lexicons

import _ "embed"

// Event is the schema of social.mumble.event.event.
//
//go:embed social/mumble/event/event.json
var Event string

// EventRSVP is the schema of social.mumble.event.rsvp.
//
//go:embed social/mumble/event/rsvp.json
var EventRSVP string

// EventReply is the schema of social.mumble.event.reply.
//
//go:embed social/mumble/event/reply.json
var EventReply string
