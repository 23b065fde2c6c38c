package synthetic

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const workloadDirectory = "../../../workloads/synthetic"

func TestCommittedWorkloadsAreValid(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(workloadDirectory, "*.yaml"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d workloads: %v", len(paths), err)
	}
	for _, path := range paths {
		if _, err := ReadWorkload(path); err != nil {
			t.Error(err)
		}
	}
}

func TestInvalidWorkloadNamesTheField(t *testing.T) {
	valid, err := os.ReadFile(filepath.Join(workloadDirectory, "quick.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ original, replacement, expected string }{
		{"readers: 40", "reader: 40", "field reader not found"},
		{"readers: 40", "readers: 0", "readers"},
		{"hosts: 3", "hosts: 1", "hosts=1"},
		{"hosts: 3", "hostReplicas: 3", "hostReplicas"},
		{"accounts: 12000", "accounts: 999", "accounts is 999"},
		{"repositories: 240", "repositories: 12000", "damage.repositories is 12000"},
		{"migrationAt: 4s", "migrationAt: 6s", "migrationAt"},
		{"readers: 40", "readers: 40\nreads: {mix: {getFeed: 1}}", "reads.feeds"},
		{"readers: 40", "readers: 40\nreads: {writerFraction: 2}", "reads.writerFraction"},
		{"readers: 40", "readers: 40\nreads: {massFollowerFraction: 0.1}", "dataset.readers.massFollowers"},
		{"readers: 40", "readers: 40\nwindows: [{name: a, to: 1s, baselineWindow: b}]", "baselineWindow"},
		{"followers: 3200", "followers: 3200, readers: {count: 5, follows: 9}", "exactly one"},
		{"warmup: 1s", "warmup: 1h", "warmup=1h"},
	} {
		path := filepath.Join(t.TempDir(), "workload.yaml")
		if err := os.WriteFile(path, []byte(strings.Replace(string(valid), test.original, test.replacement, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadWorkload(path); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %q: error = %v, expected one with %q", test.replacement, err, test.expected)
		}
	}
}
