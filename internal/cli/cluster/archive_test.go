package cluster_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/archive"
)

// sharedArchive is never opened.
var sharedArchive = cluster.ArchiveOptions{URL: "s3://bucket/network"}

func TestNodesShareAnArchiveInTheDataDirectory(t *testing.T) {
	dataDir := filepath.Join(t.TempDir(), "with space")
	plan, err := planText(t, "basePort: 0", cluster.Options{DataDir: dataDir})
	if err != nil {
		t.Fatal(err)
	}
	expected := "MUMBLE_ARCHIVE=file://" + strings.ReplaceAll(dataDir, " ", "%20") + "/archive"
	for _, node := range plan.Nodes {
		if !slices.Contains(node.Env, expected) {
			t.Errorf("%s has %v, expected %s", node.Name, node.Env, expected)
		}
	}
	if key, err := os.ReadFile(plan.Archive.KeyFile); len(key) < archive.MinSecretLength {
		t.Errorf("the key file has %d bytes: %v", len(key), err)
	}
}

func TestMachinesNeedABucketOrNoArchive(t *testing.T) {
	for options, isValid := range map[cluster.ArchiveOptions]bool{
		{}: false, {URL: "file:///archive"}: false, {URL: sharedArchive.URL, IsDisabled: true}: false, sharedArchive: true, {IsDisabled: true}: true,
	} {
		_, err := planText(t, "", cluster.Options{DataDir: t.TempDir(), Machines: []string{"a"}, SecretFile: writeFile(t, "0123456789abcdef"), Archive: options})
		if (err == nil) != isValid {
			t.Errorf("%+v: got %v, expected valid=%t", options, err, isValid)
		}
	}
}
