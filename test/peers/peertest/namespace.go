//go:build linux

// Package peertest runs the existing network's programs for the test packages that are directly under test/.
//
// Those programs listen on every interface and have defaults that name public servers. RunIsolated
// therefore installs them, and then runs the tests in a network namespace that has only a loopback interface.
package peertest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/test/netns"
)

// nodeVariable is set only in the isolated process.
const nodeVariable = "PEERS_NODE"

// GetNodePath returns the path of Node.js.
func GetNodePath() string { return os.Getenv(nodeVariable) }

// InstallPackages installs the npm packages of a directory, which is relative to the repository's root.
func InstallPackages(packageDirectory string) (nodePath string, err error) {
	return ReadOutput(exec.Command("../../scripts/with-node", packageDirectory, "node", "--print", "process.execPath"))
}

// RunIsolated is a TestMain. install does everything that needs the network, and returns environment variables for the tests.
func RunIsolated(m *testing.M, install func() (environment []string, err error)) {
	run := func() (int, error) { return runInNamespace(install) }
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

func runInNamespace(install func() ([]string, error)) (int, error) {
	if err := isolate(exec.Command("true")).Run(); err != nil {
		return 0, fmt.Errorf("SKIP: the peer tests need unprivileged user and network namespaces: %w", err)
	}
	var nodePath string
	var environment []string
	var group errgroup.Group
	group.Go(func() (err error) {
		nodePath, err = InstallPackages("test/peers")
		return err
	})
	group.Go(func() (err error) {
		environment, err = install()
		return err
	})
	group.Go(func() error {
		_, err := ReadOutput(exec.Command("go", "list", "-deps", "mumble.social/mumble/cmd/mumble")) // Downloads the modules.
		return err
	})
	err := group.Wait()
	if err != nil {
		return 1, err
	}
	tests := isolate(exec.Command(os.Args[0], os.Args[1:]...))
	tests.Env, tests.Stdout, tests.Stderr = slices.Concat(os.Environ(), environment, []string{nodeVariable + "=" + nodePath}), os.Stdout, os.Stderr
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

// ReadOutput runs command, and returns its standard output without surrounding whitespace.
func ReadOutput(command *exec.Cmd) (string, error) {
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
	return netns.EnableLoopback()
}
