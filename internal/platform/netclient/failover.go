package netclient

import (
	"context"
	"errors"
	"net/http"
	"strings"
)

const idempotencyHeader = "Idempotency-Key"

// dialError marks a failure that occurred before any byte of the request was sent.
type dialError struct{ cause error }

func (e *dialError) Error() string { return e.cause.Error() }
func (e *dialError) Unwrap() error { return e.cause }

// IsDialError reports whether a request failed before it was sent, in which
// case even a write is safe to send again.
func IsDialError(err error) bool {
	_, ok := errors.AsType[*dialError](err)
	return ok
}

// memberSelector has the signature of Client.SelectMember.
type memberSelector func(service string) (member string, memberCount int)

func (c *Client) newFailoverClient(selectMember memberSelector) *http.Client {
	return &http.Client{Transport: roundTripperFunc(func(request *http.Request) (*http.Response, error) {
		return c.sendWithFailover(request, selectMember)
	})}
}

// sendWithFailover tries each member of the service at most once. It repeats
// a request only if that cannot execute a write twice.
func (c *Client) sendWithFailover(request *http.Request, selectMember memberSelector) (*http.Response, error) {
	service := formatOrigin(request.URL)
	for attempt := 1; ; attempt++ {
		member, memberCount := selectMember(service)
		if memberCount > 1 && c.needsOwnURL(request, service) {
			member, memberCount = service, 1
		}
		memberRequest, err := redirectToMember(request, service, member, attempt)
		if err != nil {
			return nil, err
		}
		var response *http.Response
		if attempt < memberCount && isRepeatable(request, nil) {
			response, err = c.sendWithProbes(memberRequest, member)
		} else {
			response, err = c.sendDirectly(memberRequest)
		}
		if err == nil {
			c.ObserveHeaders(service, response.Header)
			// Another member would only forward the writes that the leader refuses, which costs the leader more.
			isRefusedByLeader := response.Header.Get(LeaderHeader) == member && !isRepeatable(request, nil)
			if response.StatusCode != http.StatusServiceUnavailable || isRefusedByLeader {
				return response, nil
			}
		}
		if errors.Is(request.Context().Err(), context.Canceled) {
			return response, err
		}
		c.ReportFailure(service, member)
		if attempt >= memberCount || request.Context().Err() != nil || !isRepeatable(request, err) {
			return response, err
		}
		if response != nil {
			_ = response.Body.Close()
		}
	}
}

func isRepeatable(request *http.Request, err error) bool {
	hasReusableBody := request.Body == nil || request.Body == http.NoBody || request.GetBody != nil
	// A key with a value comes from a client whose request is proxied, and promises nothing.
	keys, isMarked := request.Header[idempotencyHeader]
	return hasReusableBody && (request.Method == http.MethodGet || isMarked && len(keys) == 0 || IsDialError(err))
}

func redirectToMember(request *http.Request, service, member string, attempt int) (*http.Request, error) {
	if member == service && attempt == 1 {
		return request, nil
	}
	memberRequest, memberURL := *request, *request.URL
	memberURL.Scheme, memberURL.Host, _ = strings.Cut(member, "://")
	memberRequest.URL = &memberURL
	if attempt > 1 && request.GetBody != nil {
		body, err := request.GetBody()
		if err != nil {
			return nil, err
		}
		memberRequest.Body = body
	}
	return &memberRequest, nil
}
