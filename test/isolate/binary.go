//go:build unix

package main

import (
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"mumble.social/mumble/test/netns"
)

// outputTimeout bounds the wait for the output of a test's children, once the test has exited.
const outputTimeout = 10 * time.Second

// testBinary is a compiled test package, and the flags that go test passes to it.
type testBinary struct {
	path  string
	flags []string
}

// getFlag returns the last value of a flag. go test passes each as -test.NAME=VALUE.
func (b testBinary) getFlag(name string) (value string) {
	for _, argument := range b.flags {
		if rest, hasName := strings.CutPrefix(argument, "-test."+name+"="); hasName {
			value = rest
		}
	}
	return value
}

// listTests returns the tests, fuzz targets and examples whose names match pattern.
func (b testBinary) listTests(pattern string) ([]string, error) {
	output, err := exec.Command(b.path, "-test.list=(?:"+pattern+")").CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("listing the tests of %s: %w\n%s", b.path, err, output)
	}
	return slices.DeleteFunc(strings.Fields(string(output)), func(name string) bool { return strings.HasPrefix(name, "Benchmark") }), nil
}

// runInOneProcess runs the binary as go test would, once it has slotCount slots.
func (b testBinary) runInOneProcess(slots slotPool, slotCount int, output io.Writer) error {
	release, err := slots.acquireSlots(slotCount)
	if err != nil {
		return err
	}
	defer release()
	command := exec.Command(b.path, b.flags...)
	command.Stdout, command.Stderr = output, output
	return command.Run()
}

// runTest needs a goroutine of its own. Where the system permits it, the test has its own ports: otherwise another
// test can take the port of a server that this one has stopped, and receive the requests that should fail.
func (b testBinary) runTest(name string) (output []byte, err error) {
	if _, err := netns.EnterNew(); err != nil {
		return nil, fmt.Errorf("preparing a network namespace: %w", err)
	}
	command := exec.Command(b.path, append(slices.Clone(b.flags), "-test.run=^"+name+"$")...)
	command.WaitDelay = outputTimeout
	return command.CombinedOutput()
}

// runInSeparateProcesses runs every test once, and prints the output of those that fail, or of all with -v.
func (b testBinary) runInSeparateProcesses(slots slotPool, output io.Writer) error {
	pattern := b.getFlag("run")
	if strings.Contains(pattern, "/") {
		return fmt.Errorf("-run=%s selects subtests, which needs go test without -exec", pattern)
	}
	names, err := b.listTests(pattern)
	if err != nil {
		return err
	}
	var tests sync.WaitGroup
	var mutex sync.Mutex
	var failedNames []string
	for _, name := range names {
		release, err := slots.acquireSlots(1)
		if err != nil {
			tests.Wait()
			return err
		}
		tests.Go(func() {
			defer release()
			testOutput, err := b.runTest(name)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failedNames = append(failedNames, name)
				fmt.Fprintf(output, "%s%s: %v\n", testOutput, name, err)
			} else if b.getFlag("v") == "true" {
				fmt.Fprintf(output, "%s", testOutput)
			}
		})
	}
	if tests.Wait(); len(failedNames) > 0 {
		return fmt.Errorf("%d of %d tests failed: %s", len(failedNames), len(names), strings.Join(failedNames, ", "))
	}
	return nil
}
