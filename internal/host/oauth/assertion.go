package oauth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/go-jose/go-jose/v4/jwt"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/dpop"
	"mumble.social/mumble/internal/host/state"
)

const (
	assertionType   = "urn:ietf:params:oauth:client-assertion-type:jwt-bearer"
	maxAssertionAge = 5 * time.Minute
)

// authenticatedClient is the client that made a request.
type authenticatedClient struct {
	*client
	// key is the thumbprint of the key that signed the assertion with assertionID. Both are empty for a public client.
	key, assertionID string
}

// authenticateClient does not consume the assertion.
func (s *server) authenticateClient(ctx context.Context, form url.Values) (caller authenticatedClient, err error) {
	if caller.client, err = s.getClient(ctx, form.Get("client_id")); err != nil || caller.AuthenticationMethod != authenticationByKey {
		return caller, err
	}
	if err := s.verifyAssertion(&caller, form); err != nil {
		return caller, newError("invalid_client", "client_assertion: %v", err)
	}
	return caller, s.addAssertionUse(new(state.Command), caller)
}

func (s *server) verifyAssertion(caller *authenticatedClient, form url.Values) error {
	if form.Get("client_assertion_type") != assertionType {
		return fmt.Errorf("a confidential client needs client_assertion_type=%s", assertionType)
	}
	assertion, err := jwt.ParseSigned(form.Get("client_assertion"), dpop.Algorithms)
	if err != nil {
		return err
	}
	for _, key := range caller.KeySet.listKeys() {
		var claims jwt.Claims
		if key.KeyID != assertion.Headers[0].KeyID {
			continue
		}
		if err := assertion.Claims(key, &claims); err != nil {
			return err
		}
		now := s.Committer.Clock.Now()
		if claims.ID == "" || claims.IssuedAt == nil || now.Sub(claims.IssuedAt.Time()) > maxAssertionAge {
			return fmt.Errorf("it needs a jti, and an iat of the last %v", maxAssertionAge)
		}
		caller.assertionID = claims.ID
		caller.key, err = dpop.ComputeThumbprint(key)
		return errors.Join(err, claims.Validate(jwt.Expected{Issuer: caller.ID, Subject: caller.ID, AnyAudience: jwt.Audience{s.PublicURL}, Time: now}))
	}
	return fmt.Errorf("the client publishes no key with kid=%.100q", assertion.Headers[0].KeyID)
}

// consumeAssertion fails if the caller's assertion has been used, and otherwise records its use.
func (s *server) consumeAssertion(ctx context.Context, caller authenticatedClient) error {
	command := state.Command{Durability: state.Recoverable}
	if err := s.addAssertionUse(&command, caller); err != nil || caller.assertionID == "" {
		return err
	}
	return s.Store.Execute(ctx, &command)
}

// addAssertionUse is consumeAssertion as a part of command.
func (s *server) addAssertionUse(command *state.Command, caller authenticatedClient) error {
	if caller.assertionID == "" {
		return nil
	}
	now := s.Committer.Clock.Now()
	row, isUsed, err := s.Store.ReadExpiring(state.ExpiringKey("assertion", dpop.ComputeHash(caller.key+caller.assertionID)), now, new(any))
	if err != nil {
		return err
	}
	if isUsed {
		return newError("invalid_client", "the client_assertion with jti=%.100q has been used", caller.assertionID)
	}
	command.Conditions = append(command.Conditions, row)
	return command.SetExpiring(row.Key, now.Add(maxAssertionAge+2*jwt.DefaultLeeway), nil)
}

// consumeAfterRefusal consumes the assertion of a token request if failure is a 4xx error. It returns the request's error.
func (s *server) consumeAfterRefusal(ctx context.Context, caller authenticatedClient, failure error) error {
	if failure == nil || xrpc.ToError(failure).Status >= http.StatusInternalServerError {
		return failure
	}
	return cmp.Or(s.consumeAssertion(ctx, caller), failure)
}
