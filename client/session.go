package client

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// ErrSessionEnded means that the host no longer accepts the refresh token, so the user must sign in again.
var ErrSessionEnded = errors.New("the session has expired or was revoked")

// Session is everything needed to resume a Client. Its tokens are secrets.
type Session struct {
	DID          string `json:"did"`
	Handle       string `json:"handle"`
	Host         string `json:"host"`
	AccessToken  string `json:"accessJwt"`
	RefreshToken string `json:"refreshJwt"`
	// Rev is the revision of the last write, which later reads must reflect.
	Rev string `json:"rev,omitempty"`
	// UnconfirmedWrites holds, in an opaque form, the record keys of the writes that are in progress or failed with ErrOutcomeUnknown.
	UnconfirmedWrites string `json:"unconfirmedWrites,omitempty"`
}

// SignUpInput describes a new account.
type SignUpInput struct {
	Handle     string `json:"handle"`
	Password   string `json:"password,omitempty"`
	Email      string `json:"email,omitempty"`
	InviteCode string `json:"inviteCode,omitempty"`
	// RecoveryKey is a did:key that outranks the host's rotation key. With it the
	// user can move the account without the host's help.
	RecoveryKey string `json:"recoveryKey,omitempty"`
	// DID, if set, prepares the host for an existing account. ServiceToken proves control of it.
	DID          string `json:"did,omitempty"`
	ServiceToken string `json:"-"`
}

// SignUp creates an account on a host and signs in to it.
func SignUp(ctx context.Context, hostURL string, input SignUpInput, options Options) (*Client, error) {
	input.Handle = normalizeActor(input.Handle)
	return startSession(ctx, Session{Host: hostURL, AccessToken: input.ServiceToken}, "com.atproto.server.createAccount", input, options)
}

// Login signs in with a handle, a DID or an email address. The session of an account that was taken down can only
// send reports, export the account or move it.
func Login(ctx context.Context, hostURL, identifier, password string, options Options) (*Client, error) {
	input := map[string]any{"identifier": normalizeActor(identifier), "password": password, "allowTakendown": true}
	return startSession(ctx, Session{Host: hostURL}, "com.atproto.server.createSession", input, options)
}

func startSession(ctx context.Context, initial Session, nsid string, input any, options Options) (*Client, error) {
	c, err := Resume(initial, options)
	if err != nil {
		return nil, err
	}
	var started Session
	if err := c.Procedure(ctx, nsid, input, &started); err != nil {
		return nil, err
	}
	if started.DID == "" || started.AccessToken == "" {
		return nil, fmt.Errorf("%s returned no did or accessJwt from %s", c.session.Host, nsid)
	}
	started.Host, started.Rev = c.session.Host, ""
	c.session = started
	return c, nil
}

// Session returns the current session.
func (c *Client) Session() Session {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.session
}

// Logout revokes the session at the host.
func (c *Client) Logout(ctx context.Context) error {
	return c.callWithRefreshToken(ctx, "com.atproto.server.deleteSession", nil)
}

// refresh replaces the tokens of expired, unless a concurrent call has done so.
func (c *Client) refresh(ctx context.Context, expired Session) error {
	select {
	case c.refreshSlot <- struct{}{}:
		defer func() { <-c.refreshSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if c.Session().AccessToken != expired.AccessToken {
		return nil
	}
	var refreshed Session
	if err := c.callWithRefreshToken(ctx, "com.atproto.server.refreshSession", &refreshed); err != nil {
		return err
	}
	c.mutex.Lock()
	c.session.Handle, c.session.AccessToken, c.session.RefreshToken = refreshed.Handle, refreshed.AccessToken, refreshed.RefreshToken
	c.mutex.Unlock()
	if c.options.OnRefresh == nil {
		return nil
	}
	if err := c.options.OnRefresh(c.Session()); err != nil {
		return localError{err}
	}
	return nil
}

func (c *Client) callWithRefreshToken(ctx context.Context, nsid string, output any) error {
	session := c.Session()
	response, err := c.sendTo(ctx, session.Host, session.RefreshToken, Request{NSID: nsid, IsProcedure: true})
	if HasErrorName(err, "ExpiredToken", "InvalidToken") {
		return fmt.Errorf("%w: %w", ErrSessionEnded, err)
	}
	if err != nil {
		return err
	}
	return xrpc.DecodeResponse(response, output)
}

// normalizeActor accepts a handle as people type it. A DID is case-sensitive.
func normalizeActor(text string) string {
	text = strings.TrimPrefix(strings.TrimSpace(text), "@")
	if strings.HasPrefix(text, "did:") {
		return text
	}
	return strings.ToLower(text)
}
