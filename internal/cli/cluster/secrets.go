package cluster

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"mumble.social/mumble/internal/platform/daemon"
)

// writeSecrets derives the administration token, the archive's key and one secret for each
// service from the network's secret.
func (p *Plan) writeSecrets() error {
	if err := os.MkdirAll(filepath.Join(p.DataDir, "secrets"), 0o700); err != nil {
		return err
	}
	secret, err := p.loadNetworkSecret()
	if err != nil {
		return err
	}
	p.AdminTokenFile = filepath.Join(p.DataDir, daemon.AdminTokenFileName)
	if err := writeDerivedSecret(p.AdminTokenFile, secret); err != nil {
		return err
	}
	for _, service := range append(slices.Collect(maps.Keys(p.services)), archiveName) {
		if err := writeDerivedSecret(p.locateServiceSecret(service), secret); err != nil {
			return err
		}
	}
	return nil
}

func (p *Plan) locateServiceSecret(service string) string {
	return filepath.Join(p.DataDir, "secrets", service)
}

func (p *Plan) loadNetworkSecret() (string, error) {
	if p.options.SecretFile != "" {
		return daemon.ReadSecretFile(p.options.SecretFile)
	}
	if len(p.options.Machines) > 0 {
		return "", errors.New("a network that spans machines needs --secret-file, with the same random text on every machine")
	}
	path := filepath.Join(p.DataDir, "secrets", "network")
	secret, err := daemon.ReadSecretFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		secret = rand.Text()
		err = renameio.WriteFile(path, []byte(secret+"\n"), 0o600)
	}
	return secret, err
}

// writeDerivedSecret does not sync, because every start derives the file again.
func writeDerivedSecret(path, networkSecret string) error {
	key, err := hkdf.Key(sha256.New, []byte(networkSecret), nil, filepath.Base(path), 32)
	if err != nil {
		return err
	}
	return os.WriteFile(path, []byte(hex.EncodeToString(key)+"\n"), 0o600)
}
