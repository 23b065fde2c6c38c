package oauth

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/platform/netclient"
)

const (
	grantCode    = "authorization_code"
	grantRefresh = "refresh_token"

	authenticationNone  = "none"
	authenticationByKey = "private_key_jwt"

	maxURLBytes        = 2048
	maxDocumentBytes   = 64 << 10
	documentTimeout    = 10 * time.Second
	maxCachedDocuments = 1000
	// documentLifetime is how long a key that a client has withdrawn stays valid.
	documentLifetime = 5 * time.Minute
)

// client is a validated metadata document. Its name and logo are not read, because anyone can claim any.
type client struct {
	ID                   string   `json:"client_id"`
	ApplicationType      string   `json:"application_type"`
	GrantTypes           []string `json:"grant_types"`
	Scope                string   `json:"scope"`
	RedirectURIs         []string `json:"redirect_uris"`
	AuthenticationMethod string   `json:"token_endpoint_auth_method"`
	BindsTokens          bool     `json:"dpop_bound_access_tokens"`
	KeySet               keySet   `json:"jwks"`
	KeySetURL            string   `json:"jwks_uri"`
}

type keySet struct {
	Keys []json.RawMessage `json:"keys"`
}

// listKeys skips the keys of unsupported types, as RFC 7517 recommends.
func (s keySet) listKeys() (keys []*jose.JSONWebKey) {
	for _, encoded := range s.Keys {
		if key := new(jose.JSONWebKey); key.UnmarshalJSON(encoded) == nil && key.IsPublic() {
			keys = append(keys, key)
		}
	}
	return keys
}

func newDocumentCache[Value any]() *otter.Cache[string, Value] {
	return otter.Must(&otter.Options[string, Value]{MaximumSize: maxCachedDocuments, ExpiryCalculator: otter.ExpiryWriting[string, Value](documentLifetime)})
}

func (s *server) getClient(ctx context.Context, clientID string) (*client, error) {
	found, err := s.clients.Get(ctx, clientID, otter.LoaderFunc[string, *client](s.loadClient))
	if err != nil {
		return nil, newError("invalid_client_metadata", "client_id=%.300q: %v", clientID, err)
	}
	return found, nil
}

func (s *server) loadClient(ctx context.Context, clientID string) (*client, error) {
	id, err := url.Parse(clientID)
	if err != nil || len(clientID) > maxScopeBytes+maxURLBytes || id.Host == "" || id.User != nil || id.Fragment != "" {
		return nil, errors.New("it is not a URL without credentials and a fragment")
	}
	loaded := new(client)
	if isDevelopmentClient(id) {
		loaded = newDevelopmentClient(clientID, id.Query())
	} else if err := s.fetchDocument(ctx, clientID, loaded); err != nil {
		return nil, err
	}
	if err := loaded.validate(clientID, id); err != nil {
		return nil, err
	}
	if loaded.AuthenticationMethod == authenticationByKey && loaded.KeySetURL != "" {
		err = s.fetchDocument(ctx, loaded.KeySetURL, &loaded.KeySet)
	}
	return loaded, err
}

func isDevelopmentClient(id *url.URL) bool {
	return id.Scheme == "http" && id.Host == "localhost" && (id.Path == "" || id.Path == "/")
}

// newDevelopmentClient returns the metadata that the specification derives from a client_id of http://localhost.
func newDevelopmentClient(clientID string, params url.Values) *client {
	derived := &client{
		ID: clientID, ApplicationType: "native", GrantTypes: []string{grantCode, grantRefresh}, BindsTokens: true,
		Scope: cmp.Or(params.Get("scope"), "atproto"), RedirectURIs: params["redirect_uri"],
	}
	if derived.RedirectURIs == nil {
		derived.RedirectURIs = []string{"http://127.0.0.1/", "http://[::1]/"}
	}
	return derived
}

// fetchDocument is subject to the node's guard: outside a development network, the URL must be public and use TLS.
func (s *server) fetchDocument(ctx context.Context, documentURL string, value any) error {
	ctx, cancel := context.WithTimeout(ctx, documentTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, documentURL, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Accept", "application/json")
	request.Close = true                                                 // Anyone can name a server, which must not be left with an idle connection.
	response, err := s.Network.DirectHTTP().Transport.RoundTrip(request) // A redirect is not followed.
	if err != nil {
		return err
	}
	defer response.Body.Close()
	// A malformed type is reported as a wrong one.
	mediaType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	if response.StatusCode != http.StatusOK || mediaType != "application/json" && mediaType != "application/jwk-set+json" {
		return fmt.Errorf("%.300q has status %d and type %.100q, expected 200 and application/json", documentURL, response.StatusCode, mediaType)
	}
	return json.NewDecoder(http.MaxBytesReader(nil, response.Body, maxDocumentBytes)).Decode(value)
}

func (c *client) validate(clientID string, id *url.URL) error {
	switch {
	case c.ID != clientID:
		return fmt.Errorf("its document has client_id=%.300q", c.ID)
	case !c.BindsTokens || !slices.Contains(strings.Fields(c.Scope), "atproto") || len(c.RedirectURIs) == 0:
		return errors.New("it needs dpop_bound_access_tokens=true, the scope atproto, and redirect_uris")
	case c.GrantTypes != nil && !slices.Contains(c.GrantTypes, grantCode):
		return fmt.Errorf("its grant_types lack %s", grantCode)
	case !slices.Contains([]string{"", authenticationNone, authenticationByKey}, c.AuthenticationMethod):
		return fmt.Errorf("token_endpoint_auth_method=%.100q is neither %s nor %s", c.AuthenticationMethod, authenticationNone, authenticationByKey)
	}
	for _, text := range c.RedirectURIs {
		if redirect, err := url.Parse(text); err != nil || redirect.User != nil || strings.Contains(text, "#") || !c.mayRedirectTo(id, redirect) {
			return fmt.Errorf("a %s client at this URL cannot have the redirect URI %.300q", cmp.Or(c.ApplicationType, "web"), text)
		}
	}
	return nil
}

func isLoopbackRedirect(redirect *url.URL) bool {
	return redirect.Scheme == "http" && netclient.IsLoopbackURL("http://"+redirect.Host)
}

func (c *client) mayRedirectTo(id, redirect *url.URL) bool {
	if isDevelopmentClient(id) {
		return isLoopbackRedirect(redirect)
	}
	// Only on a development network can id have the scheme http.
	if redirect.Scheme == "https" && redirect.Host != "" || redirect.Scheme == id.Scheme && redirect.Host == id.Host {
		return true
	}
	labels := strings.Split(id.Hostname(), ".")
	slices.Reverse(labels)
	isOwnScheme := len(labels) > 1 && redirect.Scheme == strings.Join(labels, ".") && redirect.Host == "" && strings.HasPrefix(redirect.Path, "/")
	return c.ApplicationType == "native" && (isOwnScheme || isLoopbackRedirect(redirect))
}

// hasRedirectURI ignores the port of a native client's loopback URI, which it chooses when it starts.
func (c *client) hasRedirectURI(text string) bool {
	removePort := func(text string) string {
		redirect, err := url.Parse(text)
		if err != nil || c.ApplicationType != "native" || !isLoopbackRedirect(redirect) {
			return text
		}
		redirect.Host, redirect.Path = strings.TrimSuffix(redirect.Host, ":"+redirect.Port()), cmp.Or(redirect.Path, "/")
		return redirect.String()
	}
	return slices.ContainsFunc(c.RedirectURIs, func(declared string) bool { return removePort(declared) == removePort(text) })
}
