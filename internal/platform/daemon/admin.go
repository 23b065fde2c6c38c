package daemon

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strings"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/platform/textfile"
)

// AdminTokenFileName is the file in a data directory that holds the generated token.
const AdminTokenFileName = "admin-token"

const minSecretLength = 16

// RequireAdmin wraps a handler so that it requires the administration token,
// as a bearer token or as the password of Basic authentication.
func (n *Node) RequireAdmin(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		_, token, isBasic := r.BasicAuth()
		if !isBasic {
			token = strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
		}
		if subtle.ConstantTimeCompare([]byte(token), []byte(n.adminToken)) != 1 {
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

func loadAdminToken(node *Node, configuredPath string) (string, error) {
	if configuredPath != "" {
		return ReadSecretFile(configuredPath)
	}
	path := node.FS.PathJoin(node.DataDir, AdminTokenFileName)
	content, err := durable.ReadFile(node.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		content = []byte(rand.Text() + "\n")
		err = durable.WriteFile(node.FS, path, content)
	}
	if err != nil {
		return "", err
	}
	return parseSecret(path, content)
}
