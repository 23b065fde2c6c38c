// Package oauth is a host's authorization server, by the OAuth profile of AT Protocol: pushed authorization
// requests, PKCE, DPoP, and clients that are identified by the URL of their metadata.
//
// A pushed request is sealed into its request_uri, so it is not stored until an owner approves it. From then on
// all state is replicated, and any member can serve any step. Handlers run concurrently.
package oauth

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/url"

	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/accounts"
	"mumble.social/mumble/internal/host/admission"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/dpop"
	"mumble.social/mumble/internal/host/pages"
	"mumble.social/mumble/internal/storage/replication"
)

const (
	pushPath      = "/oauth/par"
	authorizePath = "/oauth/authorize"
	tokenPath     = "/oauth/token"
	revokePath    = "/oauth/revoke"

	// maxConcurrentRequests bounds the requests that may be waiting for a client's server.
	maxConcurrentRequests = 1024
)

type server struct {
	*accounts.Service
	clients        *otter.Cache[string, *client]
	permissionSets *otter.Cache[string, []publishedPermission]
}

// Register adds the package's routes.
func Register(service *accounts.Service) {
	s := &server{service, newDocumentCache[*client](), newDocumentCache[[]publishedPermission]()}
	s.Auth.Proofs = dpop.NewVerifier(s.Router, s.PublicURL, s.Store, s.Committer.Clock.Now)
	router, read, update := s.Router, s.Store.ServeRead, s.Store.ServeUpdate
	limit := admission.LimitConcurrency("OAuth requests", maxConcurrentRequests)
	router.HandleFunc("GET /.well-known/oauth-protected-resource", s.describeResource)
	router.HandleFunc("GET /.well-known/oauth-authorization-server", s.describeServer)
	router.HandleFunc("POST "+pushPath, update(limit(s.serveForm(http.StatusCreated, s.pushRequest))))
	router.HandleFunc("GET "+authorizePath, read(s.serveAuthorization))
	router.HandleFunc("POST "+authorizePath, update(pages.ReplayDuplicates(backend.MaxInputBytes, s.serveAuthorization)))
	router.HandleFunc("POST "+tokenPath, update(s.serveForm(http.StatusOK, s.issueTokens)))
	router.HandleFunc("POST "+revokePath, update(s.serveForm(http.StatusOK, s.revokeToken)))
	router.AddResponseHeadersByRequest(func(header http.Header, r *http.Request) {
		if r.Header[dpop.ProofHeader] != nil && s.Store.GetSecrets() != nil {
			header.Set(dpop.NonceHeader, s.Auth.Proofs.GetNonce())
		}
	})
}

func (s *server) describeResource(w http.ResponseWriter, _ *http.Request) error {
	return xrpc.WriteJSON(w, map[string]any{
		"resource": s.PublicURL, "authorization_servers": []string{s.PublicURL}, "bearer_methods_supported": []string{"header"},
	})
}

func (s *server) describeServer(w http.ResponseWriter, _ *http.Request) error {
	return xrpc.WriteJSON(w, map[string]any{
		"issuer":                                s.PublicURL,
		"pushed_authorization_request_endpoint": s.PublicURL + pushPath,
		"authorization_endpoint":                s.PublicURL + authorizePath,
		"token_endpoint":                        s.PublicURL + tokenPath,
		"revocation_endpoint":                   s.PublicURL + revokePath,
		"protected_resources":                   []string{s.PublicURL},

		"scopes_supported":                                 []string{"atproto", "transition:generic", "transition:email", "transition:chat.bsky"},
		"response_types_supported":                         []string{"code"},
		"response_modes_supported":                         responseModes,
		"grant_types_supported":                            []string{grantCode, grantRefresh},
		"code_challenge_methods_supported":                 []string{"S256"},
		"prompt_values_supported":                          []string{"none", "login", "consent", "select_account", "create"},
		"token_endpoint_auth_methods_supported":            []string{authenticationNone, authenticationByKey},
		"token_endpoint_auth_signing_alg_values_supported": dpop.Algorithms,
		"dpop_signing_alg_values_supported":                dpop.Algorithms,

		"authorization_response_iss_parameter_supported": true,
		"require_pushed_authorization_requests":          true,
		"require_request_uri_registration":               true,
		"mumble_service_token_supported":                 true,
		"client_id_metadata_document_supported":          true,
	})
}

// newError returns an error whose name is an OAuth error code.
func newError(code, format string, args ...any) error {
	return xrpc.NewError(http.StatusBadRequest, code, format, args...)
}

func readForm(r *http.Request) (url.Values, error) {
	body, err := xrpc.ReadBody(r, backend.MaxInputBytes)
	if err != nil {
		return nil, err
	}
	form, err := url.ParseQuery(string(body))
	if err != nil {
		return nil, newError("invalid_request", "the body is not application/x-www-form-urlencoded: %v", err)
	}
	for name, values := range form {
		if len(values) > 1 {
			return nil, newError("invalid_request", "the parameter %.100q is repeated", name)
		}
	}
	return form, nil
}

// serveForm adapts an endpoint that takes a form and returns JSON, with errors as in RFC 6749.
func (s *server) serveForm(successStatus int, handler func(*http.Request, url.Values) (any, error)) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		w.Header().Set("Cache-Control", "no-store")
		var output any
		form, err := readForm(r)
		if err == nil {
			output, err = handler(r, form)
		}
		if errors.Is(err, replication.ErrNotLeader) {
			return s.ReleaseProofForRetry(r, err)
		}
		if failure, isResponse := errors.AsType[*xrpc.Error](err); isResponse {
			described := *failure
			described.Fields = map[string]any{"error_description": failure.Message}
			return &described
		}
		if err != nil {
			return err
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(successStatus)
		_ = json.NewEncoder(w).Encode(output) // A failure means that the client has disconnected.
		return nil
	}
}

// verifyProof returns the thumbprint of the request's DPoP key, which must be expectedKey unless that is empty.
func (s *server) verifyProof(r *http.Request, expectedKey string) (string, error) {
	thumbprint, err := s.Auth.Proofs.VerifyProof(r, "")
	if refusal, isRefusal := errors.AsType[*dpop.Refusal](err); isRefusal {
		err = &xrpc.Error{Status: http.StatusBadRequest, Name: refusal.Code, Message: refusal.Message, Header: refusal.Header}
	}
	if err != nil {
		return "", err
	}
	if expectedKey != "" && thumbprint != expectedKey {
		return "", newError("invalid_dpop_proof", "the DPoP key has the thumbprint %s, expected %.100q", thumbprint, expectedKey)
	}
	return thumbprint, nil
}
