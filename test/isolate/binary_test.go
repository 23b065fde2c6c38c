//go:build unix

package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// directoryVariable turns the TestSample functions on, and names the directory of their files.
const directoryVariable = "ISOLATE_SAMPLE_DIRECTORY"

// recordProcess creates a file with the ID of this process, and fails if another sample is running or has run in it.
func recordProcess(t *testing.T) (isEnabled bool) {
	directory := os.Getenv(directoryVariable)
	if directory == "" {
		return false
	}
	for _, name := range []string{"running", strconv.Itoa(os.Getpid())} {
		if err := os.Mkdir(filepath.Join(directory, name), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	t.Cleanup(func() { os.Remove(filepath.Join(directory, "running")) })
	return true
}

func TestSamplePasses(t *testing.T) { recordProcess(t) }

func TestSamplePassesToo(t *testing.T) { recordProcess(t) }

func TestSampleFails(t *testing.T) {
	if recordProcess(t) {
		t.Error("the sample's message")
	}
}

func TestSampleExits(t *testing.T) {
	if os.Getenv(directoryVariable) != "" {
		os.Exit(3)
	}
}

func TestEachTestRunsOnceInItsOwnProcessAndEachFailureIsReported(t *testing.T) {
	directory := t.TempDir()
	t.Setenv(directoryVariable, directory)
	var output strings.Builder
	err := testBinary{path: os.Args[0], flags: []string{"-test.run=^TestSample"}}.runInSeparateProcesses(slotPool{directory: t.TempDir(), count: 1}, &output)
	if expected := "2 of 4 tests failed: TestSampleFails, TestSampleExits"; err == nil || err.Error() != expected {
		t.Errorf("error = %v, expected %q", err, expected)
	}
	if !strings.Contains(output.String(), "the sample's message") {
		t.Errorf("the output lacks the message of the failed test:\n%s", &output)
	}
	if processes, err := os.ReadDir(directory); len(processes) != 3 {
		t.Errorf("the processes are %v, with error %v; expected 3", processes, err)
	}
}

func TestFailureOfAWholePackageIsReported(t *testing.T) {
	t.Setenv(directoryVariable, t.TempDir())
	var output strings.Builder
	err := testBinary{path: os.Args[0], flags: []string{"-test.run=^TestSampleFails"}}.runInOneProcess(slotPool{directory: t.TempDir(), count: 2}, 3, &output)
	if err == nil || !strings.Contains(output.String(), "the sample's message") {
		t.Errorf("error = %v with the output %q, expected a failure and its message", err, &output)
	}
}
