package email

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/pages"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/netclient"
)

const (
	mailboxRetention   = 24 * time.Hour
	maxMailboxMessages = 200
)

type storedMessage struct {
	Message
	SentAt time.Time `json:"sentAt"`
}

type mailbox struct{ store *state.Store }

// NewLocalMailbox returns a Mailer for development, which sends nothing. Every member shows its messages at
// /mailbox, and as JSON at /mailbox.json, to clients on the same machine.
func NewLocalMailbox(router *xrpc.Router, hostStore *state.Store) Mailer {
	m := mailbox{hostStore}
	router.HandleFunc("GET /mailbox", hostStore.ServeRead(m.serveMessages))
	router.HandleFunc("GET /mailbox.json", hostStore.ServeRead(m.serveMessages))
	return m
}

func (m mailbox) Send(ctx context.Context, message Message) error {
	var command state.Command
	now := time.Now().UTC()
	key := state.ExpiringKey("mailbox", fmt.Sprint(math.MaxInt64-now.UnixNano())) // The newest sorts first.
	if err := command.SetExpiring(key, now.Add(mailboxRetention), storedMessage{message, now}); err != nil {
		return err
	}
	return m.store.Execute(ctx, &command)
}

// serveMessages keeps the codes from other machines, and from other sites in a local browser, which could
// otherwise read them through CORS or DNS rebinding.
func (m mailbox) serveMessages(w http.ResponseWriter, r *http.Request) error {
	isLocal := netclient.IsLoopbackURL("http://"+r.RemoteAddr) && netclient.IsLoopbackURL("http://"+r.Host)
	if !isLocal || r.Header["Origin"] != nil || r.Header["X-Forwarded-For"] != nil {
		return xrpc.NewError(http.StatusForbidden, "Forbidden", "the mailbox opens only on the host's own machine, at localhost")
	}
	messages, err := state.ListExpiring[storedMessage](m.store, "mailbox", "", maxMailboxMessages, time.Now())
	if err != nil {
		return err
	}
	if r.URL.Path == "/mailbox.json" {
		return xrpc.WriteJSON(w, map[string]any{"messages": messages})
	}
	return pages.Render(w, http.StatusOK, "mailbox.html", messages)
}
