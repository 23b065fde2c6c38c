//go:build linux

// Package peers runs Mumble with the existing network's programs: the
// reference PDS, and indigo's relay and tap.
//
// Those programs listen on every interface and have defaults that name public
// servers. TestMain therefore installs them, and then runs the tests in a
// network namespace that has only a loopback interface.
package peers

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	indigoModule = "github.com/bluesky-social/indigo"
	// Variables that tell the isolated process where the programs are.
	nodeVariable   = "PEERS_NODE"
	indigoVariable = "PEERS_INDIGO_DIRECTORY"
)

func TestMain(m *testing.M) {
	run := runInNamespace
	if os.Getenv(nodeVariable) != "" {
		run = func() (int, error) {
			if err := enableLoopback(); err != nil {
				return 1, err
			}
			return m.Run(), nil
		}
	}
	status, err := run()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(status)
}

func runInNamespace() (int, error) {
	if err := isolate(exec.Command("true")).Run(); err != nil {
		return 0, fmt.Errorf("SKIP: the peer tests need unprivileged user and network namespaces: %w", err)
	}
	environment, err := installPeers()
	if err != nil {
		return 1, err
	}
	tests := isolate(exec.Command(os.Args[0], os.Args[1:]...))
	tests.Env, tests.Stdout, tests.Stderr = append(os.Environ(), environment...), os.Stdout, os.Stderr
	if err := tests.Run(); err != nil {
		return 1, err
	}
	return 0, nil
}

func isolate(command *exec.Cmd) *exec.Cmd {
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	return command
}

// installPeers does everything that needs the network, and returns the variables that locate the programs.
func installPeers() (environment []string, err error) {
	indigoDirectory, err := filepath.Abs("../../.tools/indigo")
	if err != nil {
		return nil, err
	}
	var nodePath string
	var group errgroup.Group
	group.Go(func() (err error) {
		nodePath, err = readOutput(exec.Command("../../scripts/with-node", "test/peers", "node", "--print", "process.execPath"))
		return err
	})
	group.Go(func() error {
		version, err := readOutput(exec.Command("go", "list", "-m", "-f", "{{.Version}}", indigoModule))
		if err != nil {
			return err
		}
		install := exec.Command("go", "install", indigoModule+"/cmd/relay@"+version, indigoModule+"/cmd/tap@"+version)
		install.Env = append(os.Environ(), "GOBIN="+indigoDirectory, "CGO_ENABLED=1")
		_, installErr := readOutput(install)
		_, downloadErr := readOutput(exec.Command("go", "list", "-deps", "mumble.social/mumble/cmd/mumble"))
		return errors.Join(installErr, downloadErr)
	})
	err = group.Wait()
	return []string{nodeVariable + "=" + nodePath, indigoVariable + "=" + indigoDirectory}, err
}

func readOutput(command *exec.Cmd) (string, error) {
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", command, err, errorOutput.String())
	}
	return strings.TrimSpace(string(output)), nil
}

// enableLoopback fails unless this is a new namespace, in which no interface is up.
func enableLoopback() error {
	interfaces, err := net.Interfaces()
	if err != nil {
		return err
	}
	for _, device := range interfaces {
		if device.Flags&net.FlagUp != 0 {
			return fmt.Errorf("interface %s is up, so this is not an isolated network namespace; unset %s", device.Name, nodeVariable)
		}
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK | unix.IFF_RUNNING)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}
