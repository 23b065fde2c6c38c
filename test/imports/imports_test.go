// Package imports enforces the direction of imports.
package imports

import (
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

const module = "mumble.social/mumble/"

// listImports returns the module's packages that the patterns import, directly or, with field "Deps", transitively.
func listImports(t *testing.T, field string, patterns ...string) []string {
	return listPackages(t, `{{join .`+field+` "\n"}}`, patterns...)
}

// listPackages returns the module's packages among the lines that go list prints with template.
func listPackages(t *testing.T, template string, patterns ...string) (packages []string) {
	args := []string{"list", "-f", template}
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
	expectOnly(t, listImports(t, "Deps", "internal/testing/checker/..."), "internal/testing/checker", "internal/testing/history", "internal/atproto/xrpc")
}

func TestAppsUseOnlyThePublicInterface(t *testing.T) {
	expectOnly(t, listImports(t, "Imports", "apps/..."), "app", "apps", "lexicons")
}

// sharedLayers are in ascending order: each imports only itself and those before it.
var sharedLayers = []string{"internal/atproto", "internal/platform", "internal/storage", "internal/sync"}

// listProductionPackages returns the packages of tree, except the test support packages, whose names end in "test".
func listProductionPackages(t *testing.T, tree string) []string {
	return slices.DeleteFunc(listPackages(t, "{{.ImportPath}}", tree+"/..."), func(name string) bool { return strings.HasSuffix(name, "test") })
}

func TestSharedLayersImportDownward(t *testing.T) {
	for index, layer := range sharedLayers {
		t.Run(layer, func(t *testing.T) {
			expectOnly(t, listImports(t, "Deps", listProductionPackages(t, layer)...), sharedLayers[:index+1]...)
		})
	}
}

func TestRolesImportOnlySharedLayers(t *testing.T) {
	for _, role := range []string{"internal/directory", "internal/host", "internal/relay", "internal/view"} {
		t.Run(role, func(t *testing.T) {
			expectOnly(t, listImports(t, "Deps", listProductionPackages(t, role)...), append([]string{role, "app", "lexicons"}, sharedLayers...)...)
		})
	}
}

func TestTiersOfAViewDoNotImportEachOther(t *testing.T) {
	tiers := []string{"internal/view/indexer", "internal/view/query"}
	for index, tier := range tiers {
		for _, name := range listImports(t, "Deps", tier) {
			if isWithin(name, []string{tiers[1-index]}) {
				t.Errorf("%s imports %s", tier, name)
			}
		}
	}
}

// syncParts are in ascending order: each imports only those before it.
var syncParts = []string{
	"auditgateway", "verify", "delivery", "blocksource", "selection", "env", "hostclient", "resumestate", "peer", "repotable", "output", "accountlimit",
	"identitysync", "purgetree", "backlog", "ingest", "audit", "namedviews", "repair", "readiness",
}

func TestPartsOfRepositorySyncImportDownward(t *testing.T) {
	const engine = "internal/sync/reposync"
	for _, line := range listPackages(t, `{{range .Imports}}{{$.ImportPath}} {{.}}{{"\n"}}{{end}}`, engine+"/...") {
		importer, imported, _ := strings.Cut(line, " "+module)
		if importer == engine || !isWithin(imported, []string{engine}) {
			continue
		}
		if index := slices.Index(syncParts, path.Base(imported)); index < 0 || index >= slices.Index(syncParts, path.Base(importer)) {
			t.Errorf("%s imports %s, which is not before it in %v", importer, imported, syncParts)
		}
	}
}

func TestRepostoreDoesNotImportTheSyncEngine(t *testing.T) {
	for _, name := range listImports(t, "Deps", "internal/view/indexer/repostore") {
		if isWithin(name, []string{"internal/sync/reposync"}) {
			t.Errorf("repostore imports %s, expected only internal/sync/repostate", name)
		}
	}
}
