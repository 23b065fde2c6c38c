//go:build linux

// Package peers runs Mumble with the existing network's programs: the
// reference PDS, and indigo's relay and tap.
package peers

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"mumble.social/mumble/test/peers/peertest"
)

const (
	indigoModule = "github.com/bluesky-social/indigo"
	// indigoVariable tells the isolated process where indigo's programs are.
	indigoVariable = "PEERS_INDIGO_DIRECTORY"
)

func TestMain(m *testing.M) { peertest.RunIsolated(m, installIndigo) }

func installIndigo() (environment []string, err error) {
	directory, err := filepath.Abs("../../.tools/indigo")
	if err != nil {
		return nil, err
	}
	version, err := peertest.ReadOutput(exec.Command("go", "list", "-m", "-f", "{{.Version}}", indigoModule))
	if err != nil {
		return nil, err
	}
	install := exec.Command("go", "install", indigoModule+"/cmd/relay@"+version, indigoModule+"/cmd/tap@"+version)
	install.Env = append(os.Environ(), "GOBIN="+directory, "CGO_ENABLED=1")
	_, err = peertest.ReadOutput(install)
	return []string{indigoVariable + "=" + directory}, err
}
