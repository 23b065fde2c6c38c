package netclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/syncutil"
)

// A paused or disconnected member neither answers nor closes its connections. A request that waits
// for probeDelay therefore checks the member's health, which tells it from one that is merely slow. A leader has
// failed that check as soon as another member names its successor.
const (
	probeDelay            = 300 * time.Millisecond
	successorPollInterval = 50 * time.Millisecond
	probeTimeout          = time.Second
	healthPath            = "/healthz"
	readinessPath         = "/readyz"
)

var errUnresponsive = fmt.Errorf("the member did not answer GET %s within %s, or before its group replaced it", healthPath, probeTimeout)

// MarkRepeatable lets a request that changes nothing move to another member after it was sent, as a GET does.
func MarkRepeatable(request *http.Request) {
	request.Header[idempotencyHeader] = nil // By the convention of net/http, this header is not sent.
}

// LearnMembers asks a service for its members, so that a later request can fail over even if the
// member at the service's URL is down by then. Any response but a proxy's error is a success.
func (c *Client) LearnMembers(ctx context.Context, service string) error {
	return requestHealth(ctx, c.failoverClient, service)
}

func requestHealth(ctx context.Context, client *http.Client, baseURL string) error {
	response, err := sendProbe(ctx, client, baseURL+healthPath)
	if err == nil && isProxyError(response) {
		return fmt.Errorf("%s%s returned status %d", baseURL, healthPath, response.StatusCode)
	}
	return err
}

// sendProbe returns a response whose body is closed.
func sendProbe(ctx context.Context, client *http.Client, url string) (*http.Response, error) {
	ctx, cancel := activetime.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	_, _ = io.CopyN(io.Discard, response.Body, 1<<10) // Lets the connection be reused.
	return response, response.Body.Close()
}

// sendWithProbes is sendDirectly, but fails once member stops answering health checks.
func (c *Client) sendWithProbes(request *http.Request, service, member string) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	answered, electorate := make(chan struct{}), c.members.listElectorate(service, member)
	timer := time.AfterFunc(probeDelay, func() {
		if !c.probeUntilAnswered(member, electorate, answered) {
			cancel(errUnresponsive)
		}
	})
	response, err := c.sendDirectly(request.WithContext(ctx))
	timer.Stop()
	close(answered)
	if err != nil {
		if cancel(nil); errors.Is(context.Cause(ctx), errUnresponsive) {
			err = fmt.Errorf("%s: %w", member, errUnresponsive)
		}
		return nil, err
	}
	response.Body = cancelingBody{response.Body, cancel}
	return response, nil
}

// probeUntilAnswered returns true once answered is closed, and false if a health check fails before
// that. Concurrent requests share one check.
func (c *Client) probeUntilAnswered(member string, electorate []string, answered <-chan struct{}) bool {
	for {
		probe := c.probes.DoChan(member, func() (any, error) { return nil, c.probeMember(member, electorate) })
		select {
		case <-answered:
			return true
		case result := <-probe:
			if result.Err != nil {
				return false
			}
		}
		select {
		case <-answered:
			return true
		case <-time.After(probeDelay):
		}
	}
}

// probeMember is requestHealth, but also fails once one of electorate names another leader than member.
func (c *Client) probeMember(member string, electorate []string) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for _, voter := range electorate {
		go func() { // It ends with ctx.
			for voter != member && syncutil.Sleep(ctx, successorPollInterval, nil) == nil {
				if response, err := sendProbe(ctx, c.directClient, voter+healthPath); err == nil {
					if leader := response.Header.Get(LeaderHeader); leader != member && slices.Contains(electorate, leader) {
						cancel()
					}
				}
			}
		}()
	}
	return requestHealth(ctx, c.directClient, member)
}

// cancelingBody releases a request's context when its response is closed.
type cancelingBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b cancelingBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
