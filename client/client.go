// Package client is a Go client of the Mumble network, and of standard AT
// Protocol hosts. It keeps a session fresh, writes to the account's host, and
// reads from a view.
//
// Reads include the client's own earlier writes: each one asks the view for at
// least the revision of the last write. A write whose response is lost is
// repeated, and happens once. A Client is safe for concurrent use,
// and timeouts come from the context of each call.
package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
)

// Options configures a Client. The zero value is ready to use.
type Options struct {
	// HTTPClient defaults to one that fails over between the members of a replicated service.
	HTTPClient *http.Client
	// ViewURL is the view to read from, with service tokens. If it is empty,
	// reads go through the host to the host's default view.
	ViewURL string
	// ViewDID is the audience of those tokens. Default: the did:web of ViewURL.
	ViewDID string
	// AllowStaleReads lets a read omit this client's recent writes. A view that
	// is not a Mumble view needs it, because it cannot confirm a revision.
	AllowStaleReads bool
	// OnRefresh is called with the new tokens after each refresh, so that they
	// can be stored. Its error fails the call that caused the refresh.
	OnRefresh func(Session) error
	// UpdateUnconfirmedWrites, if set, keeps Session.UnconfirmedWrites in storage that outlives a killed process. It
	// must replace the stored text with the result of update, atomically and durably, and must not call the Client.
	UpdateUnconfirmedWrites func(update func(stored string) string) error
}

// Client acts as one account.
type Client struct {
	options Options
	// refreshSlot is held during a refresh, so that concurrent calls spend a refresh token once.
	refreshSlot chan struct{}
	// keysInFlight holds the record keys, as syntax.TID, of the creations in progress.
	keysInFlight sync.Map

	mutex         sync.Mutex // Protects the fields below.
	session       Session
	serviceTokens map[string]serviceToken // By NSID.
	viewPosition  string                  // The Mumble-Position of the last read.
}

// Error is an error response of a host or a view.
type Error struct {
	Service string // The URL of the service that answered.
	Status  int    // The HTTP status code.
	Name    string // Machine-readable, such as "NotYet" or "InvalidSwap".
	Message string
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s: %s (%s, status %d)", e.Service, e.Message, e.Name, e.Status)
}

// HasErrorName reports whether err wraps an Error with one of the names.
func HasErrorName(err error, names ...string) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && slices.Contains(names, failure.Name)
}

// Resume returns a client for a stored session, without a request.
func Resume(session Session, options Options) (*Client, error) {
	var err error
	if session.Host, err = netclient.NormalizeURL(session.Host); err != nil {
		return nil, fmt.Errorf("host: %w", err)
	}
	if options.ViewURL != "" {
		if options.ViewURL, err = netclient.NormalizeURL(options.ViewURL); err != nil {
			return nil, fmt.Errorf("view: %w", err)
		}
		options.ViewDID = cmp.Or(options.ViewDID, netclient.WebDID(options.ViewURL))
	}
	if options.HTTPClient == nil {
		options.HTTPClient = netclient.NewUnguarded().HTTP()
	}
	return &Client{options: options, session: session, refreshSlot: make(chan struct{}, 1), serviceTokens: make(map[string]serviceToken)}, nil
}

// Request is a call whose body or response need not be JSON.
type Request struct {
	NSID   string
	Params url.Values
	Header http.Header
	// IsProcedure selects POST instead of GET.
	IsProcedure bool
	ContentType string
	// Body is optional. It is read from its start, and again if the call is repeated after a refresh.
	Body *io.SectionReader

	encodedJSON []byte // Replaces Body, in a form that the transport can resend to another member.
}

// Query calls a GET method of the host, and decodes the JSON response into output unless that is nil.
func (c *Client) Query(ctx context.Context, nsid string, params url.Values, output any) error {
	return c.call(ctx, Request{NSID: nsid, Params: params}, output)
}

// Procedure calls a POST method of the host. A nil input sends no body, and a nil output discards the response.
func (c *Client) Procedure(ctx context.Context, nsid string, input, output any) error {
	request := Request{NSID: nsid, IsProcedure: true}
	if input != nil {
		body, err := json.Marshal(input)
		if err != nil {
			return localError{fmt.Errorf("encode the input of %s: %w", nsid, err)}
		}
		request.ContentType, request.encodedJSON = "application/json", body
	}
	return c.call(ctx, request, output)
}

func (c *Client) call(ctx context.Context, request Request, output any) error {
	response, err := c.Send(ctx, request)
	if err != nil {
		return err
	}
	if !slices.Contains(recordWriteMethods, request.NSID) {
		return xrpc.DecodeResponse(response, output)
	}
	var body json.RawMessage
	if err := xrpc.DecodeResponse(response, &body); err != nil {
		return err
	}
	if err := c.requireWrite(ctx, body); err != nil || output == nil {
		return err
	}
	return json.Unmarshal(body, output)
}

// Send calls the host, and refreshes the session if it has expired. It returns
// a successful response, whose body the caller closes. Unlike with Procedure, later reads do not wait for its write.
func (c *Client) Send(ctx context.Context, request Request) (*http.Response, error) {
	session := c.Session()
	response, err := c.sendTo(ctx, session.Host, session.AccessToken, request)
	if !HasErrorName(err, "ExpiredToken") || session.RefreshToken == "" {
		return response, err
	}
	if err := c.refresh(ctx, session); err != nil {
		return nil, err
	}
	return c.sendTo(ctx, session.Host, c.Session().AccessToken, request)
}

func (c *Client) sendTo(ctx context.Context, serviceURL, token string, request Request) (*http.Response, error) {
	wireRequest := xrpc.Request{NSID: request.NSID, Params: request.Params, ContentType: request.ContentType}
	if request.IsProcedure {
		wireRequest.Method = http.MethodPost
	}
	if request.encodedJSON != nil {
		wireRequest.Body = bytes.NewReader(request.encodedJSON)
	} else if request.Body != nil {
		wireRequest.Body = io.NewSectionReader(request.Body, 0, request.Body.Size())
	}
	service := xrpc.Client{HTTP: c.options.HTTPClient, BaseURL: serviceURL, Token: token, Header: request.Header}
	response, err := service.Send(ctx, wireRequest)
	if failure, ok := errors.AsType[*xrpc.Error](err); ok {
		return nil, &Error{Service: serviceURL, Status: failure.Status, Name: failure.Name, Message: failure.Message}
	}
	return response, err
}
