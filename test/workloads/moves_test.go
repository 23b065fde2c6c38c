package workloads_test

import (
	"os"
	"path/filepath"
	"testing"

	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/testing/loadgen"
)

const moveWithoutFollowerWorkload = `
name: move-without-follower
seed: 1
topology: {hosts: 2, relays: 1, views: 1}
population:
  classes:
    - {name: person, count: 4, posts: 1}
    - {name: mover, count: 1, posts: 1}
duration: 2s
requestTimeout: 20s
writes: {rate: 5}
freshness: {timeout: 60s}
faults: [{kind: migrateClass, duration: 1s, class: mover}]
thresholds: [{figure: migration.failed, max: 0}]
`

func TestFirstPostOfAMovedAccountWithoutAFollowerIsObserved(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "workload.yaml")
	if err := os.WriteFile(path, []byte(moveWithoutFollowerWorkload), 0o600); err != nil {
		t.Fatal(err)
	}
	result, err := loadgen.Run(t.Context(), loadgen.Config{Workload: readWorkload(t, path), Binary: clustertest.BuildBinary(t), Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	requirePassed(t, result)
}
