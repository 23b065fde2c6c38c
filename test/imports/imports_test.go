// Package imports enforces the direction of imports.
package imports

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "mumble.social/mumble/"

// listImports returns the module's packages that the patterns import, directly or, with field "Deps", transitively.
func listImports(t *testing.T, field string, patterns ...string) (packages []string) {
	args := []string{"list", "-f", `{{join .` + field + ` "\n"}}`}
	for _, pattern := range patterns {
		args = append(args, module+pattern)
	}
	output, err := exec.Command("go", args...).Output()
	if err != nil || len(output) == 0 {
		t.Fatalf("go %v: %v", args, err)
	}
	for line := range strings.Lines(string(output)) {
		if name, isOurs := strings.CutPrefix(strings.TrimSpace(line), module); isOurs {
			packages = append(packages, name)
		}
	}
	slices.Sort(packages)
	return slices.Compact(packages)
}

func isWithin(name string, trees []string) bool {
	return slices.ContainsFunc(trees, func(tree string) bool { return name == tree || strings.HasPrefix(name, tree+"/") })
}

func expectOnly(t *testing.T, imports []string, allowedTrees ...string) {
	t.Helper()
	for _, name := range imports {
		if !isWithin(name, allowedTrees) {
			t.Errorf("%s is imported; only %v are allowed", name, allowedTrees)
		}
	}
}

func TestCheckerImportsNoLogicThatItChecks(t *testing.T) {
	expectOnly(t, listImports(t, "Deps", "internal/checker/..."), "internal/checker", "internal/history", "internal/xrpc")
}

func TestProtocolPackagesImportNoStorageOrDaemon(t *testing.T) {
	protocol := []string{"internal/ids", "internal/cid", "internal/dagcbor", "internal/signing", "internal/mst", "internal/car", "internal/repo", "internal/firehose"}
	expectOnly(t, listImports(t, "Deps", protocol...), protocol...)
}

func TestAppsUseOnlyThePublicInterface(t *testing.T) {
	expectOnly(t, listImports(t, "Imports", "apps/..."), "app", "apps", "lexicons")
}

func TestNoRoleImportsAnotherRoleOrATestTool(t *testing.T) {
	trees := []string{"internal/directory", "internal/host", "internal/relay", "internal/indexer", "internal/query", "internal/fault", "internal/loadgen"}
	for _, role := range trees[:5] {
		for _, name := range listImports(t, "Deps", role) {
			if isWithin(name, trees) && !isWithin(name, []string{role}) {
				t.Errorf("%s imports %s", role, name)
			}
		}
	}
}
