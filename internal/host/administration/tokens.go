package administration

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/store"
)

// The methods that manage named tokens.
const (
	MethodCreateToken = "social.mumble.admin.createToken"
	MethodRevokeToken = "social.mumble.admin.revokeToken"
	MethodListTokens  = "social.mumble.admin.listTokens"
)

const (
	// A named token is tokenPrefix, its name, a colon and a random secret.
	tokenPrefix        = "mumble-operator:"
	maxTokenInputBytes = 1 << 10
)

var tokenNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

// Token describes a named token.
type Token struct {
	Name      string    `json:"name"`
	Role      Role      `json:"role"`
	CreatedAt time.Time `json:"createdAt,omitzero"`
	// Secret is the whole token. Only the output of MethodCreateToken has it.
	Secret string `json:"token,omitempty"`
}

// TokenList is the output of MethodListTokens.
type TokenList struct {
	Tokens []Token `json:"tokens"`
}

type storedToken struct {
	Token
	Digest []byte `json:"digest"`
}

func isNamedToken(secret string) bool { return strings.HasPrefix(secret, tokenPrefix) }

func digestToken(secret string) []byte {
	digest := sha256.Sum256([]byte(secret))
	return digest[:]
}

// validToken is a token that has been checked against row, which is zero for the root token.
type validToken struct {
	Token
	row state.Row
}

func (s *Service) findToken(secret string) (token validToken, err error) {
	name, _, _ := strings.Cut(strings.TrimPrefix(secret, tokenPrefix), ":")
	row, stored := state.Row{Key: state.OperatorTokenKey(name)}, storedToken{}
	if row.Value, err = s.store.ReadRow(row.Key); row.Value != nil {
		err = json.Unmarshal(row.Value, &stored)
	}
	if err != nil {
		return token, err
	}
	if subtle.ConstantTimeCompare(stored.Digest, digestToken(secret)) != 1 {
		return token, xrpc.NewError(http.StatusUnauthorized, "AuthenticationRequired", "the token of %.64q is wrong or has been revoked", name)
	}
	return validToken{stored.Token, row}, nil
}

// readTokenInput returns the request's token, and its stored row.
func (s *Service) readTokenInput(r *http.Request) (token Token, row state.Row, err error) {
	var input struct {
		Name string
		Role Role
	}
	if err := xrpc.ReadJSON(r, maxTokenInputBytes, &input); err != nil {
		return token, row, err
	}
	token = Token{Name: strings.ToLower(strings.TrimSpace(input.Name)), Role: input.Role}
	if !tokenNamePattern.MatchString(token.Name) || token.Name == daemon.RootOperator {
		return token, row, xrpc.InvalidRequest("name=%.80q must match %s, and differ from %s", input.Name, tokenNamePattern, daemon.RootOperator)
	}
	row.Key = state.OperatorTokenKey(token.Name)
	row.Value, err = s.store.ReadRow(row.Key)
	return token, row, err
}

func (s *Service) createToken(w http.ResponseWriter, r *http.Request) error {
	token, row, err := s.readTokenInput(r)
	switch {
	case err != nil:
		return err
	case !slices.Contains(roles, token.Role) || token.Role == roleRoot:
		return xrpc.InvalidRequest("role=%.40q is not %s, %s or %s", token.Role, RoleViewer, RoleModerator, RoleAdmin)
	case row.Value != nil:
		return xrpc.NewError(http.StatusBadRequest, "TokenExists", "there is a token with name=%s; revoke it first", token.Name)
	}
	if err := s.store.RequireFormat(state.Format5, "a named token"); err != nil {
		return err
	}
	secret := tokenPrefix + token.Name + ":" + rand.Text()
	token.CreatedAt = s.clock.Now().UTC().Truncate(time.Millisecond)
	encoded, err := json.Marshal(storedToken{token, digestToken(secret)})
	if err != nil {
		return err
	}
	var command state.Command
	command.Require(row.Key, nil)
	command.Set(row.Key, encoded)
	Record(r, &command, Entry{Action: "create-token", Subject: token.Name, Detail: string(token.Role)})
	if err := s.store.Execute(r.Context(), &command); err != nil {
		return err
	}
	token.Secret = secret
	return xrpc.WriteJSON(w, token)
}

func (s *Service) revokeToken(_ http.ResponseWriter, r *http.Request) error {
	token, row, err := s.readTokenInput(r)
	if err != nil {
		return err
	}
	if row.Value == nil {
		// This can be the repetition of a revocation that was applied, and that the archive still lacks.
		if err := s.store.WaitUntilDurable(r.Context(), &state.Command{Durability: state.AppliedFirst}); err != nil {
			return err
		}
		return xrpc.NewError(http.StatusBadRequest, "TokenNotFound", "there is no token with name=%s", token.Name)
	}
	command := state.Command{Durability: state.AppliedFirst}
	command.Delete(row.Key)
	Record(r, &command, Entry{Action: "revoke-token", Subject: token.Name})
	return s.store.Execute(r.Context(), &command)
}

func (s *Service) listTokens(w http.ResponseWriter, _ *http.Request) error {
	list := TokenList{Tokens: []Token{}}
	err := store.Scan(s.store.Group.Reader(), store.PrefixBounds(state.OperatorTokenKey("")), func(_, row []byte) error {
		list.Tokens = append(list.Tokens, Token{})
		return json.Unmarshal(row, &list.Tokens[len(list.Tokens)-1])
	})
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, list)
}
