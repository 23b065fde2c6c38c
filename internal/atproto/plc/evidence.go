package plc

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"
)

// Misbehaviors of a directory that Evidence can prove.
const (
	// MisbehaviorFork means that it signed two logs of which neither is a prefix of the other.
	MisbehaviorFork = "fork"
	// MisbehaviorRollback means that it stated that its log is shorter than one that it had signed before.
	MisbehaviorRollback = "rollback"
)

// PrefixProof shows the root hash of the first entries of a larger tree.
type PrefixProof struct {
	Hash  tlog.Hash      `json:"hash"`
	Proof tlog.TreeProof `json:"proof"`
}

// ProvePrefix returns the proof for the first prefixSize entries of a tree of treeSize entries.
func ProvePrefix(prefixSize, treeSize int64, reader tlog.HashReader) (prefix PrefixProof, err error) {
	if prefix.Proof, err = tlog.ProveTree(treeSize, prefixSize, reader); err == nil {
		prefix.Hash, err = tlog.TreeHash(prefixSize, reader)
	}
	return prefix, err
}

// Verify returns nil if Hash is the root of the first prefixSize entries of tree.
func (p PrefixProof) Verify(prefixSize int64, tree tlog.Tree) error {
	if err := tlog.CheckTree(p.Proof, tree.N, tree.Hash, prefixSize, p.Hash); err != nil {
		return fmt.Errorf("proof of the first %d of %d entries: %w", prefixSize, tree.N, err)
	}
	return nil
}

// FetchPrefixProof returns the directory's proof, unverified.
func (c Client) FetchPrefixProof(ctx context.Context, prefixSize, treeSize int64) (prefix PrefixProof, err error) {
	err = c.callJSON(ctx, fmt.Sprintf("/checkpoint/proof?prefix=%d&size=%d", prefixSize, treeSize), nil, &prefix)
	return prefix, err
}

// Evidence is two checkpoints that no correct directory can have signed together.
type Evidence struct {
	First  Checkpoint `json:"first"`
	Second Checkpoint `json:"second"`
	// Prefix, for a fork, is that of Second's log with as many entries as First's.
	Prefix PrefixProof `json:"prefix,omitzero"`
}

// Verify returns the misbehavior that e proves of the holder of e.First.Key. It needs no network and no clock.
func (e Evidence) Verify() (misbehavior string, err error) {
	switch {
	case !e.First.Defined() || e.First.Key != e.Second.Key:
		return "", fmt.Errorf("the checkpoints have the keys %q and %q, expected the same key", e.First.Key, e.Second.Key)
	case e.Second.N < e.First.N && e.Second.Challenge == e.First.DeriveChallenge():
		return MisbehaviorRollback, nil
	case e.Second.N < e.First.N:
		return "", errors.New("the checkpoint of the shorter log may be the older one")
	}
	if err := e.Prefix.Verify(e.First.N, e.Second.Tree); err != nil {
		return "", err
	}
	if e.Prefix.Hash == e.First.Hash {
		return "", errors.New("the checkpoints are consistent")
	}
	return MisbehaviorFork, nil
}
