package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	serviceTokenLifetime = 10 * time.Minute
	minRevTimeoutMs      = "5000" // The longest that a view waits.
)

// ErrUnconfirmedRevision means that a response did not state that it reflects
// the client's last write. Standard views do not, and standard hosts remove the
// statement when they proxy. Set Options.ViewURL or Options.AllowStaleReads.
var ErrUnconfirmedRevision = errors.New("the response does not confirm the revision of the last write")

type serviceToken struct {
	text      string
	renewalAt time.Time
}

// QueryView calls a GET method of the view as this account. If the view lacks
// the client's last write for five seconds, the error has the name "NotYet".
// Use QueryViewWithOmissions for a method whose response can lack items.
func (c *Client) QueryView(ctx context.Context, nsid string, params url.Values, output any) error {
	_, err := c.QueryViewWithOmissions(ctx, nsid, params, output)
	return err
}

// Omissions says what a view has left out of a response because it lacks it for now. The zero value is a complete response.
type Omissions struct {
	Records bool `json:"records,omitempty"` // Items may be missing.
	Counts  bool `json:"counts,omitempty"`  // Count fields are missing.
	Totals  bool `json:"totals,omitempty"`  // A count may differ from the length of its list.
}

func parseOmissions(header http.Header) Omissions {
	marks := strings.FieldsFunc(strings.Join(header.Values("Mumble-Incomplete"), ","), func(r rune) bool { return r == ',' || r == ' ' })
	return Omissions{Records: slices.Contains(marks, "records"), Counts: slices.Contains(marks, "counts"), Totals: slices.Contains(marks, "totals")}
}

// QueryViewWithOmissions is QueryView, and also returns the response's Mumble-Incomplete.
func (c *Client) QueryViewWithOmissions(ctx context.Context, nsid string, params url.Values, output any) (Omissions, error) {
	session := c.Session()
	request := Request{NSID: nsid, Params: params, Header: http.Header{}}
	waitsForWrites := !c.options.AllowStaleReads || ctx.Value(waitsForWritesKey{}) != nil
	needsRevision := session.Rev != "" && waitsForWrites
	if waitsForWrites {
		c.addMinimumState(request.Header)
	}
	response, err := c.sendToView(ctx, request)
	if err != nil {
		return Omissions{}, err
	}
	c.mutex.Lock()
	c.viewPosition = mergePositions(c.viewPosition, response.Header.Get("Mumble-Position"))
	c.mutex.Unlock()
	if needsRevision && !strings.Contains(response.Header.Get("Mumble-Repo-Rev"), session.DID+"=") {
		xrpc.DiscardBody(response)
		return Omissions{}, fmt.Errorf("%s: %w", nsid, ErrUnconfirmedRevision)
	}
	return parseOmissions(response.Header), xrpc.DecodeResponse(response, output)
}

// requireHostHead makes later reads include the host's latest commit, whichever device wrote it.
func (c *Client) requireHostHead(ctx context.Context) error {
	var head Commit
	err := c.Query(ctx, "com.atproto.sync.getLatestCommit", url.Values{"did": {c.Session().DID}}, xrpc.RequireFields(&head, "rev"))
	c.requireRevision(head.Rev)
	return err
}

func (c *Client) requireRevision(rev string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.session.Rev = max(c.session.Rev, rev) // Revisions sort as text.
}

// addMinimumState asks for a state that includes the last write, and is no older than that of the last read.
func (c *Client) addMinimumState(header http.Header) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	header.Set("Mumble-Min-Rev-Timeout-Ms", minRevTimeoutMs)
	if c.session.Rev != "" {
		header.Set("Mumble-Min-Rev", c.session.DID+"="+c.session.Rev)
	}
	if c.viewPosition != "" {
		header.Set("Mumble-Min-Position", c.viewPosition)
	}
}

func (c *Client) sendToView(ctx context.Context, request Request) (*http.Response, error) {
	if c.options.ViewURL == "" {
		request.Header.Set("Mumble-Proxy", "view")
		return c.Send(ctx, request)
	}
	c.mutex.Lock()
	token := c.serviceTokens[request.NSID]
	c.mutex.Unlock()
	if time.Now().Before(token.renewalAt) {
		response, err := c.sendTo(ctx, c.options.ViewURL, token.text, request)
		// A key rotation invalidates a token before it expires.
		if failure, ok := errors.AsType[*Error](err); !ok || failure.Status != http.StatusUnauthorized {
			return response, err
		}
	}
	text, err := c.GetServiceToken(ctx, c.options.ViewDID, request.NSID)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	c.serviceTokens[request.NSID] = serviceToken{text: text, renewalAt: time.Now().Add(serviceTokenLifetime / 2)}
	c.mutex.Unlock()
	return c.sendTo(ctx, c.options.ViewURL, text, request)
}

// GetServiceToken returns a token with which the account can call the method
// nsid of the service audienceDID, for ten minutes.
func (c *Client) GetServiceToken(ctx context.Context, audienceDID, nsid string) (string, error) {
	expiry := strconv.FormatInt(time.Now().Add(serviceTokenLifetime).Unix(), 10)
	var output struct {
		Token string `json:"token"`
	}
	err := c.Query(ctx, "com.atproto.server.getServiceAuth", url.Values{"aud": {audienceDID}, "lxm": {nsid}, "exp": {expiry}}, &output)
	return output.Token, err
}
