package command

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
)

const resolutionTimeout = 15 * time.Second

// newNetworkFlags returns the flags that tell an inspection command which
// nodes to ask, followed by commandFlags. Read them with loadNetwork.
func newNetworkFlags(commandFlags ...cli.Flag) []cli.Flag {
	return append([]cli.Flag{
		&cli.StringFlag{Name: "cluster", Usage: "cluster.json `FILE` of `mumble up` (default: in --data-dir)"},
		&cli.StringFlag{Name: "data-dir", Value: defaultNetworkDirectory, Usage: "data `DIRECTORY` of `mumble up`"},
		newURLFlag("directory", "`URL` of the directory; with it, the nodes are those in the flags instead of cluster.json", false),
		newURLListFlag("host", "`URL` of a host", false),
		newURLListFlag("relay", "`URL` of a relay", false),
		newURLListFlag("view", "`URL` of a view", false),
		newJSONFlag(),
	}, commandFlags...)
}

// loadNetwork returns the manifest's nodes. The flags of a role replace that role's nodes.
func loadNetwork(command *cli.Command) (manifest cluster.Manifest, err error) {
	var listed cluster.Manifest
	if path := command.String("cluster"); path != "" {
		listed, err = cluster.ReadManifest(path)
	} else if !command.IsSet("directory") {
		listed, err = cluster.ReadManifest(filepath.Join(command.String("data-dir"), cluster.ManifestFileName))
		if errors.Is(err, fs.ErrNotExist) && !command.IsSet("data-dir") && slices.ContainsFunc(cluster.Roles, command.IsSet) {
			err = nil
		} else if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w\nfor standalone nodes, pass --directory, --host, --relay or --view", err)
		}
	}
	manifest.AdminTokenFile = listed.AdminTokenFile
	for _, role := range cluster.Roles {
		urls := getURLs(command, role)
		if role == cluster.RoleDirectory && command.IsSet(role) {
			urls = []string{getURL(command, role)}
		}
		if len(urls) == 0 {
			manifest.Nodes = append(manifest.Nodes, listed.SelectRole(role)...)
		}
		for _, url := range urls {
			manifest.Nodes = append(manifest.Nodes, newNamedNode(role, url))
		}
	}
	return manifest, err
}

func newNamedNode(role, url string) cluster.Node {
	name := netclient.Hostname(url)
	return cluster.Node{Name: name, Service: name, Role: role, URL: url}
}

// newManifestClient returns a client that fails over between the listed members of the directory and of each host.
func newManifestClient(manifest cluster.Manifest) *netclient.Client {
	network := netclient.NewUnguarded()
	for _, first := range slices.Concat(manifest.SelectServices(cluster.RoleDirectory), manifest.SelectServices(cluster.RoleHost)) {
		members := slices.DeleteFunc(manifest.SelectRole(first.Role), func(node cluster.Node) bool { return node.Service != first.Service })
		if len(members) > 1 {
			network.ObserveHeaders(first.URL, http.Header{netclient.MembersHeader: {strings.Join(listURLs(members), ",")}})
		}
	}
	return network
}

// resolveAccount returns the current identity of a DID or handle.
func resolveAccount(ctx context.Context, network *netclient.Client, manifest cluster.Manifest, actor string) (identity.Identity, error) {
	directories := manifest.SelectRole(cluster.RoleDirectory)
	if len(directories) == 0 {
		return identity.Identity{}, newUsageError("the network has no directory; name one with --directory")
	}
	ctx, cancel := context.WithTimeout(ctx, resolutionTimeout)
	defer cancel()
	resolver := identity.NewResolver(network, directories[0].URL)
	if strings.HasPrefix(actor, "did:") {
		did, err := ids.ParseDID(actor)
		if err != nil {
			return identity.Identity{}, usageError{err}
		}
		return resolver.Resolve(ctx, did)
	}
	handle, err := identity.NormalizeHandle(actor)
	if err != nil {
		return identity.Identity{}, usageError{err}
	}
	// A handle under .test is known only to its host. Any other needs no host.
	hostURLs := []string{""}
	if identity.IsTestHandle(handle) {
		hostURLs = listURLs(manifest.SelectServices(cluster.RoleHost))
	}
	if len(hostURLs) == 0 {
		return identity.Identity{}, newUsageError("only its host can resolve the handle %q; name the host with --host, or pass the DID", handle)
	}
	var failure error
	for _, hostURL := range hostURLs {
		did, err := resolver.ResolveHandle(ctx, handle, hostURL)
		if err == nil {
			return resolver.Resolve(ctx, did)
		}
		// A host that did not answer may have the handle, so its error is the one to report.
		if failure == nil || errors.Is(failure, identity.ErrHandleNotFound) {
			failure = err
		}
	}
	return identity.Identity{}, fmt.Errorf("cannot resolve handle %q: %w", handle, failure)
}
