// Package repotest provides an in-memory signed repository for tests and tools. A Repo is not safe for concurrent use.
// Its methods panic on invalid writes, except Build.
package repotest

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"maps"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
)

// Repo is a repository. Callers may change Key, NullPrev, Now and Seq between commits.
type Repo struct {
	DID      ids.DID
	Key      signing.PrivateKey
	NullPrev bool             // Sign a null prev, as standard hosts do.
	Now      func() time.Time // The clock for revisions and event times.
	Seq      int64            // The seq of the last event.

	Head    repo.Head // Zero until the first commit.
	Nodes   mst.BlockMap
	Records map[string][]byte // By path.
}

// New returns a repository without a commit. The first Apply creates one, with or without writes.
func New(did ids.DID, key signing.PrivateKey) *Repo {
	return &Repo{DID: did, Key: key, Now: time.Now, Nodes: mst.BlockMap{}, Records: map[string][]byte{}}
}

// NewNamed is New with a K-256 key and a did:plc-shaped DID that are both determined by name.
func NewNamed(name string) *Repo {
	digest := sha256.Sum256([]byte(name))
	did := "did:plc:" + strings.ToLower(base32.StdEncoding.EncodeToString(digest[:15]))
	return New(ids.DID(did), signing.DerivePrivateKey(signing.K256, []byte(name)))
}

// Clone returns an independent copy, for forks and restored backups.
func (r *Repo) Clone() *Repo {
	clone := *r
	clone.Nodes, clone.Records = maps.Clone(r.Nodes), maps.Clone(r.Records)
	return &clone
}

// Build commits the writes at revision rev, which must exceed the head's. On error the repository is unchanged.
func (r *Repo) Build(rev ids.TID, writes ...repo.Write) (*repo.Built, error) {
	request := repo.CommitRequest{
		DID: r.DID, Rev: rev, Key: r.Key, Writes: writes,
		Since: r.Head.Commit.Rev, PrevData: r.Head.Commit.Data, Nodes: r.Nodes,
	}
	if !r.NullPrev {
		request.Prev = r.Head.CID
	}
	built, err := repo.BuildCommit(request)
	if err != nil {
		return nil, err
	}
	r.Head = built.Head
	r.Nodes.Apply(built.Nodes)
	for _, op := range built.Ops {
		if op.Action == repo.ActionDelete {
			delete(r.Records, op.Path)
		} else {
			r.Records[op.Path] = op.Record
		}
	}
	return built, nil
}

// NextRev returns max(clock, head revision + 1).
func (r *Repo) NextRev() ids.TID { return max(ids.NewTID(r.Now(), 0), r.Head.Commit.Rev+1) }

// Apply commits the writes at NextRev and returns the event, with the next Seq. Its frame is event.Append(nil).
func (r *Repo) Apply(writes ...repo.Write) *firehose.Commit {
	built, err := r.Build(r.NextRev(), writes...)
	panicOnError(err)
	r.Seq++
	return built.NewEvent(r.Seq, r.Now())
}

// Sync returns a #sync event for the head, with the next Seq.
func (r *Repo) Sync() *firehose.Sync {
	r.Seq++
	return r.Head.NewSyncEvent(r.Seq, r.Now())
}

// GetRecord implements repo.RecordSource.
func (r *Repo) GetRecord(path string, _ cid.CID) ([]byte, error) { return r.Records[path], nil }

// Export returns the repository as a CAR archive in streamable order.
func (r *Repo) Export() []byte {
	var archive bytes.Buffer
	panicOnError(repo.WriteExport(&archive, r.Head, r.Nodes, r.GetRecord))
	return archive.Bytes()
}

// EncodeRecord returns fields as DAG-CBOR, with the collection of path as the default $type.
func EncodeRecord(path string, fields map[string]any) []byte {
	collection, _, _ := strings.Cut(path, "/")
	record := map[string]any{"$type": collection}
	maps.Copy(record, fields)
	block, err := dagcbor.Marshal(record)
	panicOnError(err)
	return block
}

// Put returns the write that creates or updates path with EncodeRecord(path, fields).
func Put(path string, fields map[string]any) repo.Write {
	return repo.Write{Path: path, Record: EncodeRecord(path, fields)}
}

// Delete returns the write that deletes path.
func Delete(path string) repo.Write { return repo.Write{Action: repo.ActionDelete, Path: path} }

func panicOnError(err error) {
	if err != nil {
		panic("repotest: " + err.Error())
	}
}
