// Package independent verifies repository data with indigo, and imports none
// of Mumble's protocol code, so that a bug there cannot hide itself from the
// checker or the audit. It has no state.
package independent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/bluesky-social/indigo/atproto/repo"
	"github.com/bluesky-social/indigo/atproto/repo/mst"
	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
)

// HashBlock returns the CID of a DAG-CBOR block.
func HashBlock(block []byte) string {
	link, _ := cid.V1Builder{Codec: cid.DagCBOR, MhType: multihash.SHA2_256}.Sum(block) // SHA-256 is always registered.
	return link.String()
}

// DecodeCommit decodes a signed commit object and checks its structure.
func DecodeCommit(block []byte) (*repo.Commit, error) {
	commit := new(repo.Commit)
	if err := commit.UnmarshalCBOR(bytes.NewReader(block)); err != nil {
		return nil, err
	}
	return commit, commit.VerifyStructure()
}

// VerifySignature checks a commit against a key in did:key form.
func VerifySignature(commit *repo.Commit, didKey string) error {
	key, err := atcrypto.ParsePublicDIDKey(didKey)
	if err != nil {
		return err
	}
	return commit.VerifySignature(key)
}

// ComputeRoot returns the MST root of records, which maps paths to CIDs.
func ComputeRoot(records map[string]string) (string, error) {
	tree := mst.NewEmptyTree()
	for path, link := range records {
		if err := SetRecord(&tree, path, link); err != nil {
			return "", err
		}
	}
	return GetRoot(&tree)
}

// SetRecord sets the CID at path, or removes path if link is empty.
func SetRecord(tree *mst.Tree, path, link string) error {
	if link == "" {
		_, err := tree.Remove([]byte(path))
		if tree.IsEmpty() {
			*tree = mst.NewEmptyTree() // indigo keeps the former height, and would put empty nodes above the next key.
		}
		return err
	}
	parsed, err := cid.Decode(link)
	if err == nil {
		_, err = tree.Insert([]byte(path), parsed)
	}
	return err
}

// GetRoot returns the CID of the tree's root.
func GetRoot(tree *mst.Tree) (string, error) {
	root, err := tree.RootCID()
	if err != nil {
		return "", err
	}
	return root.String(), nil
}

// Export is a verified repository.
type Export struct {
	Commit  *repo.Commit
	Records map[string]string // CIDs by path.
	blocks  repo.RepoBlockSource
}

// VerifyExport checks that a CAR is a complete repository of did, signed with didKey.
func VerifyExport(ctx context.Context, archive []byte, did, didKey string) (*Export, error) {
	return ReadExport(ctx, bytes.NewReader(archive), did, didKey)
}

// ReadExport is VerifyExport for a stream, of which it keeps only the blocks.
func ReadExport(ctx context.Context, archive io.Reader, did, didKey string) (*Export, error) {
	commit, loaded, err := repo.LoadRepoFromCAR(ctx, archive)
	switch {
	case err != nil:
		return nil, err
	case commit.DID != did:
		return nil, fmt.Errorf("the export belongs to %s", commit.DID)
	case loaded.MST.IsPartial():
		return nil, errors.New("the export lacks MST nodes")
	}
	if err := VerifySignature(commit, didKey); err != nil {
		return nil, fmt.Errorf("the export is not signed with %s: %w", didKey, err)
	}
	export := &Export{Commit: commit, Records: make(map[string]string), blocks: loaded.RecordStore}
	err = loaded.MST.Walk(func(path []byte, link cid.Cid) error {
		export.Records[string(path)] = link.String()
		_, err := loaded.RecordStore.Get(ctx, link)
		return err
	})
	if err != nil {
		return nil, err
	}
	if root, err := ComputeRoot(export.Records); err != nil || root != commit.Data.String() {
		return nil, errors.Join(fmt.Errorf("the export's records have root %s, but its commit signs %s", root, commit.Data), err)
	}
	return export, nil
}
