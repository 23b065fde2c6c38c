package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/textfile"
)

// ManifestFileName is the file in a network's data directory that lists its nodes.
const ManifestFileName = "cluster.json"

// Node is one entry of the manifest.
type Node struct {
	Name    string `json:"name"`
	Service string `json:"service"` // Nodes of one service belong to one operator.
	Role    string `json:"role"`
	URL     string `json:"url"`
	// DID is that of the service's public URL, which is its first node's URL.
	DID       string `json:"did"`
	PID       int    `json:"pid"` // Zero for a node on another machine.
	DataDir   string `json:"dataDir"`
	Partition *int   `json:"partition,omitempty"` // Only for indexers.
	Site      string `json:"site,omitempty"`      // Of its pool of machines.
	// Collections are those that a node with RolePartialView selects, separated by spaces, so that a Node is comparable.
	Collections string `json:"collections,omitempty"`
	// RestartCount is how often the node has exited unasked since the launcher started.
	RestartCount int `json:"restarts,omitempty"`
}

// Manifest lists the nodes of a running network.
type Manifest struct {
	Nodes []Node `json:"nodes"`
	// Dashboard is the URL of the launcher's web page, if it serves one.
	Dashboard string `json:"dashboard,omitempty"`
	// AdminTokenFile holds the administration token of every node.
	AdminTokenFile string `json:"adminTokenFile,omitempty"`
}

// ReadManifest reads a cluster.json file.
func ReadManifest(path string) (Manifest, error) {
	var manifest Manifest
	content, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return manifest, fmt.Errorf("%w; start a network with `mumble up`, or name its %s with --cluster", err, ManifestFileName)
	}
	if err != nil {
		return manifest, err
	}
	if err := json.Unmarshal(content, &manifest); err != nil {
		return manifest, fmt.Errorf("reading %s: %w", path, err)
	}
	if len(manifest.Nodes) == 0 {
		return manifest, fmt.Errorf("%s lists no nodes", path)
	}
	return manifest, nil
}

// SelectRole returns the nodes that have the role.
func (m Manifest) SelectRole(role string) []Node {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(node Node) bool { return node.Role != role })
}

// SelectServices returns, of each service with nodes of the role, the first
// such node. Its URL is the service's public URL.
func (m Manifest) SelectServices(role string) []Node {
	return slices.CompactFunc(m.SelectRole(role), func(a, b Node) bool { return a.Service == b.Service })
}

// ReadAdminToken returns the administration token of the network's nodes.
func (m Manifest) ReadAdminToken() (string, error) {
	return daemon.ReadSecretFile(m.AdminTokenFile)
}

func (m Manifest) write(dataDir string) error {
	content, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(dataDir, ManifestFileName), append(content, '\n'), 0o600)
}
