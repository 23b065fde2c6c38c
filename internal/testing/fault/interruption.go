package fault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/transport"
)

var errRequestDelayed = errors.New("the request that publishes the move is delayed")

// moveInterceptor passes the first request that publishes a move to intercept, and every other one to next.
// One goroutine at a time sends such requests.
type moveInterceptor struct {
	next           http.RoundTripper
	destinationURL string
	intercept      func(*http.Request) (*http.Response, error)
	hasIntercepted bool
}

func (i *moveInterceptor) RoundTrip(request *http.Request) (*http.Response, error) {
	isOperation := strings.HasSuffix(request.URL.Path, ".submitPlcOperation") || strings.HasPrefix(request.URL.Path, "/did:")
	if request.Method != http.MethodPost || !isOperation || i.hasIntercepted {
		return i.next.RoundTrip(request)
	}
	body, err := io.ReadAll(request.Body)
	if err := errors.Join(err, request.Body.Close()); err != nil {
		return nil, err
	}
	request = request.Clone(request.Context())
	request.Body = io.NopCloser(bytes.NewReader(body))
	if i.hasIntercepted = bytes.Contains(body, []byte(i.destinationURL+`"`)); i.hasIntercepted {
		return i.intercept(request)
	}
	return i.next.RoundTrip(request)
}

// installInterceptor routes the migration's requests through a new moveInterceptor, whose intercept the caller sets.
func (m *move) installInterceptor() *moveInterceptor {
	httpClient := *m.config.HTTP
	interceptor := &moveInterceptor{next: httpClient.Transport, destinationURL: m.getDestinationURL()}
	httpClient.Transport, m.config.HTTP = interceptor, &httpClient
	return interceptor
}

// moveDespiteReactivation delays the request that publishes the move, while another device of the user calls
// activateAccount on the old host and writes there. The old host may refuse both, but must lose no acknowledged write.
func (m *move) moveDespiteReactivation(ctx context.Context) (string, error) {
	var activationErr error
	interceptor := m.installInterceptor()
	interceptor.intercept = func(request *http.Request) (*http.Response, error) {
		activation := transport.Procedure("com.atproto.server.activateAccount").Authorize(m.Population.Account(m.id).Token())
		activationErr = m.oldHost.Call(ctx, activation, nil)
		m.writePost()
		return interceptor.next.RoundTrip(request)
	}
	evidence, err := m.moveCooperatively(ctx)
	if err == nil && !interceptor.hasIntercepted {
		err = errors.New("no request that publishes the move was delayed")
	}
	return fmt.Sprintf("%s, after activateAccount on the old host (error: %v)", evidence, activationErr), err
}

// abortMove lets the request that publishes the move time out, aborts the migration, writes, and only then delivers
// that request. The account must stay on the old host.
func (m *move) abortMove(ctx context.Context) (string, error) {
	defer repeatUntil(ctx, oldHostWriteInterval, m.writePost)()
	var delayed *http.Request
	interceptor := m.installInterceptor()
	runCtx, interrupt := context.WithCancel(ctx)
	defer interrupt()
	interceptor.intercept = func(request *http.Request) (*http.Response, error) {
		delayed = request.WithContext(ctx)
		interrupt()
		return nil, errRequestDelayed
	}
	state, err := m.runMigration(runCtx)
	if delayed == nil {
		return "", errors.Join(errors.New("no request that publishes the move was delayed"), err)
	}
	sent := history.Now()
	if err := session.Poll(ctx, func() error { return migration.Abort(ctx, m.config, state) }); err != nil {
		return "", fmt.Errorf("abort the migration of %s: %w", m.did, err)
	}
	m.History.Record(history.Event{DirectoryOperation: &history.DirectoryOperation{
		Interval: history.Interval{Sent: sent, Received: history.Now()}, DID: string(m.did), Purpose: "abortMigration",
		Outcome: history.Acknowledged, Host: m.findNode(m.oldHost.Name, cluster.RoleHost).URL,
	}})
	m.Generator.ProbePost(ctx, "migration.post_after_abort", time.Now(), m.id)
	response, err := interceptor.next.RoundTrip(delayed)
	if err != nil {
		return "", fmt.Errorf("deliver the delayed request: %w", err)
	}
	defer response.Body.Close()
	m.probeUntilEnd(ctx)
	return fmt.Sprintf("the migration was aborted, and its delayed request got status %d", response.StatusCode), nil
}
