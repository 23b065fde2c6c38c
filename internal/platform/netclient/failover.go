package netclient

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"strings"
)

const (
	idempotencyHeader = "Idempotency-Key"
	// requestIDHeader marks a write that its caller can safely repeat. It does not wait for an unresponsive member either,
	// but fails, so that the caller knows that it may have taken effect.
	requestIDHeader = "Mumble-Request-Id"
)

// dialError marks a failure that occurred before any byte of the request reached the service.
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
	return &http.Client{CheckRedirect: c.checkRedirect, Transport: roundTripperFunc(func(request *http.Request) (*http.Response, error) {
		// These documents prove control of a domain, so no other URL may serve them.
		if strings.HasPrefix(request.URL.Path, "/.well-known/") {
			return c.sendDirectly(request)
		}
		return c.sendWithFailover(request, selectMember)
	})}
}

// sendWithFailover tries each member of the service at most once. It repeats
// a request only if that cannot execute a write twice.
func (c *Client) sendWithFailover(request *http.Request, selectMember memberSelector) (*http.Response, error) {
	service := formatOrigin(request.URL)
	body := &attemptBodies{request: request}
	defer body.release()
	wasSent := false
	for attempt := 1; ; attempt++ {
		member, memberCount := selectMember(service)
		if memberCount > 1 && c.needsOwnURL(request, service) {
			member, memberCount = service, 1
		}
		// A write cannot move on once it is sent, and a paused member or a proxy accepts the connection.
		if attempt < memberCount && !isRepeatable(request) && !c.members.hasRespondedRecently(service, member) {
			if requestHealth(request.Context(), c.directClient, member) != nil && request.Context().Err() == nil {
				c.ReportFailure(service, member)
				continue
			}
		}
		memberRequest, err := c.redirectToMember(request, service, member, body)
		if err != nil {
			return nil, err
		}
		var response *http.Response
		if attempt < memberCount && (isRepeatable(request) || request.Header[requestIDHeader] != nil) {
			response, err = c.sendWithProbes(memberRequest, service, member)
		} else {
			response, err = c.sendDirectly(memberRequest)
		}
		if err == nil {
			response, err = c.checkResponse(service, member, response)
		}
		if err == nil {
			// Another member would only forward the writes that the leader refuses, which costs the leader more.
			isRefusedByLeader := response.Header.Get(LeaderHeader) == member && !isRepeatable(request)
			if (response.StatusCode != http.StatusServiceUnavailable || isRefusedByLeader) && !isProxyError(response) {
				return response, nil
			}
		}
		if refusal, isUnsent := err.(*dialError); !isUnsent {
			wasSent = true
		} else if wasSent && request.Method != http.MethodGet {
			err = refusal.cause // An earlier attempt may have taken effect.
		}
		if errors.Is(request.Context().Err(), context.Canceled) {
			return response, err
		}
		c.ReportFailure(service, member)
		if attempt >= memberCount || request.Context().Err() != nil || !isRepeatable(request) && !(IsDialError(err) && body.reclaim()) {
			return response, err
		}
		if response != nil {
			_ = response.Body.Close()
		}
	}
}

// checkResponse learns from a response of member, and replaces it with an error if it is another service's.
func (c *Client) checkResponse(service, member string, response *http.Response) (*http.Response, error) {
	err := c.ObserveMemberHeaders(service, member, response.Header)
	if err == nil || response.StatusCode >= http.StatusBadGateway {
		return response, nil
	}
	_ = response.Body.Close()
	if response.StatusCode == http.StatusMisdirectedRequest {
		err = &dialError{err}
	}
	return nil, err
}

// isProxyError reports whether a reverse proxy answered in place of a member. A member's own 502 or 504 names the members.
func isProxyError(response *http.Response) bool {
	return response.StatusCode >= http.StatusBadGateway && response.Header.Get(MembersHeader) == ""
}

// isRepeatable reports whether request may be sent again after a member has received it.
func isRepeatable(request *http.Request) bool {
	// A key with a value comes from a client whose request is proxied, and promises nothing.
	keys, isMarked := request.Header[idempotencyHeader]
	return hasReusableBody(request) && (request.Method == http.MethodGet || isMarked && len(keys) == 0)
}

func (c *Client) redirectToMember(request *http.Request, service, member string, bodies *attemptBodies) (*http.Request, error) {
	body, err := bodies.open()
	if err != nil {
		return nil, err
	}
	memberRequest := *request
	memberRequest.Body = body
	if member == service {
		return &memberRequest, nil
	}
	memberURL := *request.URL
	memberURL.Scheme, memberURL.Host, _ = strings.Cut(member, "://")
	memberRequest.URL, memberRequest.Host = &memberURL, memberURL.Host
	if names := c.members.getNames(service); names != "" {
		memberRequest.Header = maps.Clone(request.Header)
		memberRequest.Header.Set(ServiceHeader, names)
	}
	return &memberRequest, nil
}
