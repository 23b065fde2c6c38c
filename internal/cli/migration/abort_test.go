package migration_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/cli/migration"
)

func TestAbortCancelsAMoveThatAStandardHostSigned(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", false)
	standard := &killableRun{next: n.http.Transport, hidesExtensions: true}
	standard.remainingActions.Store(1000)
	u.config.HTTP, u.config.PLCToken = &http.Client{Transport: standard}, password
	state, deliver := n.runUntilDelayed(u, submitOperation)

	var err error
	u.config.Source, err = client.Resume(u.session.Session(), client.Options{HTTPClient: &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		// A standard host cancels nothing when it activates an account, and it can send a code.
		if strings.HasSuffix(request.URL.Path, activateAccount) || strings.HasSuffix(request.URL.Path, "requestPlcOperationSignature") {
			return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
		}
		return n.http.Transport.RoundTrip(request)
	})}})
	requireNoError(t, err)
	u.config.PLCToken = ""
	if err := migration.Abort(t.Context(), u.config, state); !errors.Is(err, migration.ErrTokenRequired) {
		t.Fatalf("Abort without a code: error = %v, expected %v", err, migration.ErrTokenRequired)
	}
	u.config.PLCToken = password
	requireNoError(t, migration.Abort(t.Context(), u.config, state))
	if status := deliver(); status != http.StatusBadRequest {
		t.Errorf("the delayed move has status %d, expected 400", status)
	}
}

func TestDelayedRequestsOfAMigrationHaveNoEffectAfterItsEnd(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "completed", true)
	state, deliver := n.runUntilDelayed(u, "app.bsky.actor.putPreferences")
	_, err := migration.Run(t.Context(), u.config, state)
	requireNoError(t, err)
	if status := deliver(); status != http.StatusBadRequest {
		t.Errorf("the delayed preferences have status %d, expected 400", status)
	}

	u = n.createUser(t, "aborted", false)
	source, hasFailed := u.session, false
	u.interceptSource(func(request *http.Request) (*http.Response, error) {
		if hasFailed || !strings.HasSuffix(request.URL.Path, "signPlcOperation") {
			return n.http.Transport.RoundTrip(request)
		}
		hasFailed, deliver = true, n.delayRequest(t, request)
		return nil, errKilled
	})
	state, _ = migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
	u.session, u.config.Source = source, source
	requireNoError(t, migration.Abort(t.Context(), u.config, state))
	deliver()
	requireNoError(t, u.writeRecordWithBlob(t.Context()))
}

// delayRequest returns a function that sends request.
func (n *network) delayRequest(t *testing.T, request *http.Request) (deliver func() (status int)) {
	body, err := io.ReadAll(request.Body)
	requireNoError(t, err)
	delayed := request.Clone(t.Context())
	delayed.Body = io.NopCloser(bytes.NewReader(body))
	return func() int {
		response, err := n.http.Transport.RoundTrip(delayed)
		requireNoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
}
