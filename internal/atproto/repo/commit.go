// Package repo builds and verifies signed repositories: commits, the proofs in #commit events, and exports.
// It does no I/O of its own and reads no clock. Its functions are safe for concurrent use.
package repo

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
)

// Commit is a version 3 commit object.
type Commit struct {
	DID       ids.DID
	Rev       ids.TID
	Data      cid.CID // The MST root.
	Prev      cid.CID // The previous commit; undefined (null) in a first commit and from standard hosts.
	Signature []byte
}

// The fields of a commit, in canonical order.
const (
	encodedDIDKey       = "\x63did"
	encodedRevKey       = "\x63rev"
	encodedSignatureKey = "\x63sig"
	encodedDataKey      = "\x64data"
	encodedPrevKey      = "\x64prev"
	encodedVersion      = "\x67version\x03"

	signedFieldCount  = 6
	typicalCommitSize = 256
)

func (c *Commit) appendEncoding(dst []byte, signed bool) []byte {
	fieldCount := signedFieldCount
	if !signed {
		fieldCount--
	}
	var rev [ids.TIDLength]byte
	dst = dagcbor.AppendMapHeader(dst, fieldCount)
	dst = dagcbor.AppendText(append(dst, encodedDIDKey...), c.DID)
	dst = dagcbor.AppendText(append(dst, encodedRevKey...), c.Rev.Append(rev[:0]))
	if signed {
		dst = dagcbor.AppendBytes(append(dst, encodedSignatureKey...), c.Signature)
	}
	dst = dagcbor.AppendLink(append(dst, encodedDataKey...), c.Data)
	dst = dagcbor.AppendLink(append(dst, encodedPrevKey...), c.Prev)
	return append(dst, encodedVersion...)
}

// Encode returns the signed commit block.
func (c *Commit) Encode() []byte { return c.appendEncoding(make([]byte, 0, typicalCommitSize), true) }

// SigningDigest returns the SHA-256 digest that the signature covers.
func (c *Commit) SigningDigest() [32]byte {
	return sha256.Sum256(c.appendEncoding(make([]byte, 0, typicalCommitSize), false))
}

// Sign sets the signature.
func (c *Commit) Sign(key signing.PrivateKey) (err error) {
	c.Signature, err = key.Sign(c.SigningDigest())
	return err
}

// Verify checks the signature.
func (c *Commit) Verify(key signing.PublicKey) error {
	return key.Verify(c.SigningDigest(), c.Signature)
}

var errCommitFields = errors.New("a commit must have exactly the fields did, rev, sig, data, prev and version, with version 3")

// DecodeCommit parses a commit block. Signature aliases block, and is not verified.
func DecodeCommit(block []byte) (Commit, error) {
	reader := dagcbor.NewReader(block)
	if reader.ReadMapHeader() != signedFieldCount {
		reader.Fail(errCommitFields)
	}
	var commit Commit
	var err error
	reader.Expect(encodedDIDKey)
	commit.DID, err = ids.ParseDID(string(reader.ReadText()))
	reader.Fail(err)
	reader.Expect(encodedRevKey)
	commit.Rev, err = ids.ParseTID(reader.ReadText())
	reader.Fail(err)
	reader.Expect(encodedSignatureKey)
	commit.Signature = reader.ReadBytes()
	reader.Expect(encodedDataKey)
	commit.Data = reader.ReadLink()
	reader.Expect(encodedPrevKey)
	commit.Prev = reader.ReadNullableLink()
	reader.Expect(encodedVersion)
	if commit.Rev == 0 || commit.Data.Codec() != cid.CodecCBOR || commit.Prev.Codec() == cid.CodecRaw {
		reader.Fail(errors.New("rev is zero, or data or prev does not have the DAG-CBOR codec"))
	}
	if err := reader.Finish(); err != nil {
		return Commit{}, newError(ReasonMalformedCommit, "commit block: %w", err)
	}
	return commit, nil
}

// convertVersion2Commit returns the block of version 3 with the same DID and MST root, and the lowest revision if the
// commit has none. Its signature does not verify, so only an owner's import, which is signed again, can use it.
func convertVersion2Commit(block dagcbor.Value) []byte {
	rev, _ := ids.ParseTID(block.Get("rev").TextBytes())
	commit := Commit{DID: ids.DID(block.Get("did").Text()), Rev: max(rev, 1), Data: block.Get("data").Link(), Signature: block.Get("sig").Bytes()}
	return commit.Encode()
}

// Head is a signed commit with its encoding.
type Head struct {
	Commit Commit
	CID    cid.CID
	Block  []byte
}

// DecodeHead parses a commit block and computes its CID. The result aliases block.
func DecodeHead(block []byte) (Head, error) {
	commit, err := DecodeCommit(block)
	if err != nil {
		return Head{}, err
	}
	return Head{Commit: commit, CID: cid.SumCBOR(block), Block: block}, nil
}

// SignHead signs and encodes commit.
func SignHead(commit Commit, key signing.PrivateKey) (Head, error) {
	if err := commit.Sign(key); err != nil {
		return Head{}, fmt.Errorf("sign commit of %s: %w", commit.DID, err)
	}
	block := commit.Encode()
	return Head{Commit: commit, CID: cid.SumCBOR(block), Block: block}, nil
}
