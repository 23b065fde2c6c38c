//go:build unix

// Command isolate runs each top-level test of a test binary in a process of its own. It is the -exec of go test.
//
// Tests in one process share its scheduler, its collector and its race detector, so a heavy test stalls the timers of
// all others. All instances with the same -slot-directory together run at most -slots tests at once.
// See journal/decisions/one-process-per-test.md.
package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
)

// endToEndPackages matches the directories of the packages that start networks of processes, or share a setup among
// their tests. Each runs as one process, which takes endToEndSlotCount slots.
var endToEndPackages = regexp.MustCompile(`^(test/.*|internal/cli/demo|app/appmain)$`)

const endToEndSlotCount = 3

func main() {
	var slots slotPool
	flag.StringVar(&slots.directory, "slot-directory", "", "the directory of the lock files that all instances share")
	flag.IntVar(&slots.count, "slots", 1, "the number of tests that run at once")
	moduleDirectory := flag.String("module-directory", "", "the root of the module")
	flag.Parse()
	if flag.NArg() == 0 || slots.directory == "" || slots.count < 1 {
		fmt.Fprintln(os.Stderr, "usage: isolate -module-directory DIRECTORY -slot-directory DIRECTORY [-slots COUNT] TEST_BINARY [TEST_FLAGS]")
		os.Exit(2)
	}
	if err := runPackage(testBinary{path: flag.Arg(0), flags: flag.Args()[1:]}, *moduleDirectory, slots); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

// runPackage requires the package's directory as the working directory, which go test sets.
func runPackage(binary testBinary, moduleDirectory string, slots slotPool) error {
	directory, err := os.Getwd()
	if err == nil {
		directory, err = filepath.Rel(moduleDirectory, directory)
	}
	if err != nil {
		return err
	}
	if endToEndPackages.MatchString(directory) {
		return binary.runInOneProcess(slots, endToEndSlotCount, os.Stdout)
	}
	return binary.runInSeparateProcesses(slots, os.Stdout)
}
