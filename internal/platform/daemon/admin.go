package daemon

import (
	"cmp"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/platform/textfile"
)

// AdminTokenFileName is the file in a data directory that holds the generated token.
const AdminTokenFileName = "admin-token"

const (
	minSecretLength = 16
	// groupTokenPrefix starts a token that is derived from a group's secret.
	groupTokenPrefix = "group-"
)

// RootOperator is the name in logs of whoever holds the administration token.
const RootOperator = "root"

// GetAdminToken returns the bearer token of r, or the password of its Basic authentication.
func GetAdminToken(r *http.Request) string {
	if _, password, isBasic := r.BasicAuth(); isBasic {
		return password
	}
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}

// LogOperatorRequest wraps a handler so that it logs each request that can change something, with its outcome.
func (n *Node) LogOperatorRequest(operator string, handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		err := handler(w, r)
		if r.Method == http.MethodPost {
			attributes := []any{"operator", operator, "method", strings.TrimPrefix(r.URL.Path, xrpc.PathPrefix)}
			if err != nil {
				attributes = append(attributes, "error", xrpc.ToError(err).Name)
			}
			n.Logger.Info("an operator has sent a request", attributes...)
		}
		return err
	}
}

// RequireAdmin wraps a handler so that it requires the administration token in GetAdminToken.
func (n *Node) RequireAdmin(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	handler = n.LogOperatorRequest(RootOperator, handler)
	return func(w http.ResponseWriter, r *http.Request) error {
		token := GetAdminToken(r)
		isEqual := func(valid string) bool { return subtle.ConstantTimeCompare([]byte(token), []byte(valid)) == 1 }
		if !slices.ContainsFunc(n.adminTokens, isEqual) {
			return xrpc.NewError(http.StatusUnauthorized, "AuthenticationRequired",
				"this endpoint requires the administration token, which is in %s in the node's data directory", AdminTokenFileName)
		}
		return handler(w, r)
	}
}

// ReadSecretFile returns the secret in a text file, without surrounding white space.
func ReadSecretFile(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	return parseSecret(path, content)
}

func parseSecret(path string, content []byte) (string, error) {
	secret := strings.TrimSpace(string(textfile.Decode(content)))
	if len(secret) < minSecretLength {
		return "", fmt.Errorf("the secret in %s has %d characters; at least %d are required", path, len(secret), minSecretLength)
	}
	return secret, nil
}

// loadAdminTokens returns the valid tokens. Unless one is configured, it leaves the first in AdminTokenFileName.
func loadAdminTokens(node *Node, config Config) ([]string, error) {
	if config.AdminTokenFile != "" {
		token, err := ReadSecretFile(config.AdminTokenFile)
		return []string{token}, err
	}
	stored, err := node.readTokenFile(AdminTokenFileName)
	if err == nil && config.GroupSecret != "" {
		token, err := adoptGroupToken(node, config.GroupSecret, stored)
		accepted, acceptedError := deriveGroupToken(cmp.Or(config.AcceptedGroupSecret, config.GroupSecret))
		return []string{token, accepted}, cmp.Or(err, acceptedError)
	}
	if err == nil && stored == "" {
		stored = rand.Text()
		err = node.writeTokenFile(AdminTokenFileName, stored)
	}
	return []string{stored}, err
}

func deriveGroupToken(groupSecret string) (string, error) {
	key, err := hkdf.Key(sha256.New, []byte(groupSecret), nil, "mumble administration token", 20)
	return groupTokenPrefix + hex.EncodeToString(key), err
}

// adoptGroupToken replaces the stored token, so that a rotation of groupSecret ends every earlier one.
func adoptGroupToken(node *Node, groupSecret, stored string) (string, error) {
	token, err := deriveGroupToken(groupSecret)
	if err == nil && stored != token {
		err = node.writeTokenFile(AdminTokenFileName, token)
	}
	return token, err
}

// readTokenFile returns "" if the file does not exist.
func (n *Node) readTokenFile(name string) (string, error) {
	path := n.FS.PathJoin(n.DataDir, name)
	content, err := durable.ReadFile(n.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	if err != nil {
		return "", err
	}
	return parseSecret(path, content)
}

func (n *Node) writeTokenFile(name, token string) error {
	return durable.WriteFile(n.FS, n.FS.PathJoin(n.DataDir, name), []byte(token+"\n"))
}
