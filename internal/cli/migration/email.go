package migration

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/cli/backup"
)

func fetchEmail(ctx context.Context, host *client.Client) (string, error) {
	var session struct{ Email string }
	err := host.Query(ctx, "com.atproto.server.getSession", nil, &session)
	return session.Email, err
}

func hasEmail(ctx context.Context, host *client.Client, expected string) bool {
	actual, err := fetchEmail(ctx, host)
	return err == nil && strings.EqualFold(actual, strings.TrimSpace(expected))
}

// chooseEmail returns the address for the new host, which by default is that on the old one.
func (m *migration) chooseEmail(ctx context.Context) (string, error) {
	if m.Account.Email != "" || m.Source == nil {
		return m.Account.Email, nil
	}
	email, err := fetchEmail(ctx, m.Source)
	if backup.IsRefusedAfterTakedown(err) {
		return "", nil
	}
	return email, err
}

// completeEmail gives the new host's account the expected address. A refusal only gives a warning, so that it cannot stop the move.
func (m *migration) completeEmail(ctx context.Context, expected string) error {
	hostURL := m.state.Destination.Host
	actual, err := fetchEmail(ctx, m.destination)
	switch {
	case err != nil:
		return err
	case expected == "" && actual != "":
		m.addWarning("%s has the email address %s from an earlier sign-up, and sends password resets there", hostURL, actual)
	case expected == "" && m.Source == nil:
		m.addWarning("a backup has no email address, so %s cannot reset the password until you add one there", hostURL)
	case !strings.EqualFold(actual, strings.TrimSpace(expected)):
		input := map[string]string{"email": expected, "token": m.Account.Password}
		err := m.destination.Procedure(ctx, "com.atproto.server.updateEmail", input, nil)
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Status >= http.StatusInternalServerError {
			return err
		}
		m.addWarning("%s did not take the email address %s, so no password reset arrives there until you set one: %v", hostURL, expected, err)
	}
	return nil
}
