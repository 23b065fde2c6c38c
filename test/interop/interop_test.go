// Package interop tests a network of real processes with other implementations of AT Protocol.
package interop

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"testing"

	comatproto "github.com/bluesky-social/indigo/api/atproto"
	"github.com/bluesky-social/indigo/atproto/identity"
	"github.com/bluesky-social/indigo/atproto/repo"
	"github.com/bluesky-social/indigo/atproto/syntax"
	cbg "github.com/whyrusleeping/cbor-gen"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/stream"
	"mumble.social/mumble/test/nodejs"
)

func TestOfficialLibraries(t *testing.T) {
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.Relays = 2, 2
	network := clustertest.Start(t, topology)
	nodejs.RunTest(t, "interop/client.test.js", network.ManifestPath)

	// indigo verifies what the TypeScript client wrote.
	manifest := network.Manifest()
	directory := &identity.BaseDirectory{PLCURL: manifest.SelectRole(cluster.RoleDirectory)[0].URL, SkipHandleVerification: true}
	heads := make(map[string]string)
	for _, host := range manifest.SelectRole(cluster.RoleHost) {
		client := hostapi.NewClient(http.DefaultClient, host.URL)
		listing, err := client.ListRepos(t.Context(), "", 10)
		if err != nil || len(listing.Repos) != 1 {
			t.Fatalf("listRepos of %s = %v, %v; expected one repository", host.Name, listing, err)
		}
		did := listing.Repos[0].DID
		heads[string(did)] = verifyExport(t, directory, client, did)
	}
	for _, relay := range manifest.SelectRole(cluster.RoleRelay) {
		verifyStream(t, directory, relay.URL, heads)
	}
}

// verifyExport returns the export's revision.
func verifyExport(t *testing.T, directory identity.Directory, host hostapi.Client, did ids.DID) string {
	export, err := host.GetRepo(t.Context(), did)
	if err != nil {
		t.Fatal(err)
	}
	defer export.Close()
	commit, loaded, err := repo.LoadRepoFromCAR(t.Context(), export)
	if err != nil {
		t.Fatal(err)
	}
	account, err := directory.LookupDID(t.Context(), syntax.DID(did))
	if err != nil {
		t.Fatal(err)
	}
	key, err := account.PublicKey()
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(commit.VerifySignature(key), loaded.MST.Verify()); err != nil || loaded.MST.IsPartial() {
		t.Fatalf("export of %s: error = %v, partial = %v", did, err, loaded.MST.IsPartial())
	}
	return commit.Rev
}

var errReachedHeads = errors.New("the stream has reached every head")

func verifyStream(t *testing.T, directory identity.Directory, relayURL string, heads map[string]string) {
	ctx, cancel := context.WithTimeout(t.Context(), daemontest.Timeout)
	defer cancel()
	reachedCount := 0
	err := stream.Subscribe(ctx, netclient.NewUnguarded(), stream.Request{URL: relayURL, Cursor: new(int64)}, func(frames [][]byte) error {
		for _, frame := range frames {
			commit, err := verifyFrame(ctx, directory, frame)
			if err != nil {
				return err
			}
			if commit != nil && heads[commit.Repo] == commit.Rev {
				if reachedCount++; reachedCount == len(heads) {
					return errReachedHeads
				}
			}
		}
		return nil
	})
	if !errors.Is(err, errReachedHeads) {
		t.Fatalf("stream of %s: %v", relayURL, err)
	}
}

// verifyFrame returns nil for a frame that is not a commit.
func verifyFrame(ctx context.Context, directory identity.Directory, frame []byte) (*comatproto.SyncSubscribeRepos_Commit, error) {
	reader := bytes.NewReader(frame)
	var header cbg.Deferred
	if err := header.UnmarshalCBOR(reader); err != nil || !bytes.Contains(header.Raw, []byte("#commit")) {
		return nil, err
	}
	commit := new(comatproto.SyncSubscribeRepos_Commit)
	if err := commit.UnmarshalCBOR(reader); err != nil {
		return nil, err
	}
	// indigo skips inversion if these fields are missing.
	if commit.Since != nil && commit.PrevData == nil {
		return nil, errors.New("commit lacks prevData")
	}
	for _, op := range commit.Ops {
		if op.Action != "create" && op.Prev == nil {
			return nil, errors.New("operation lacks prev")
		}
	}
	_, err := repo.VerifyCommitMessage(ctx, commit)
	return commit, errors.Join(err, repo.VerifyCommitSignature(ctx, directory, commit))
}
