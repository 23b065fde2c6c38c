package commit

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash/maphash"
	"slices"
	"sync"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/host/state"
)

// A request can be delayed or repeated, and must not then undo a write that was acknowledged meanwhile.
// See journal/delayed-duplicate-undoes-later-write.md.

// Origin describes how a Request reached the leader. The zero value sets no condition.
type Origin struct {
	// ID is the same in every attempt of one write, or empty.
	ID string
	// ArrivalSeq is the leader's last seq when the request arrived.
	ArrivalSeq int64
	// ConfirmedSeq, if not nil, is that of replication.GetConfirmedSeq.
	ConfirmedSeq *int64
	// Authorize, if not nil, is called with the state on which the commit is built.
	Authorize func(*state.Repo) error
}

// ErrOvertaken means that a request had no effect, because one that arrived after its ConfirmedSeq has changed its records.
var ErrOvertaken = errors.New("a later request has changed the same record")

var errExecuted = errors.New("the request has already been executed")

// computeDigest does not tell a create from an update, because clients repeat createRecord as putRecord.
func (r *Request) computeDigest(did ids.DID) (digest state.RequestDigest) {
	if r.Origin.ID == "" {
		return digest
	}
	encoded := dagcbor.AppendText(dagcbor.AppendText(make([]byte, 0, 512), did), r.Origin.ID)
	for _, write := range r.Writes {
		encoded = dagcbor.AppendBytes(dagcbor.AppendText(encoded, write.Path), write.Record)
	}
	sum := sha256.Sum256(encoded)
	return state.RequestDigest(sum[:])
}

// listParts returns the requests of clients that r consists of.
func (r *Request) listParts() []Request {
	if r.parts != nil {
		return r.parts
	}
	return []Request{*r}
}

// checkDuplicates returns errExecuted if that is true of a part. It requires p.mutex.
func (c *Committer) checkDuplicates(p *pipeline, parts []Request) error {
	for _, part := range parts {
		if part.Origin.ID != "" {
			if proposal, isInFlight := p.proposedRequests[part.digest]; isInFlight {
				_ = proposal.Wait(context.Background()) // Its own request reports a failure.
			}
			if isExecuted, err := c.store.HasExecuted(part.digest, c.Clock.Now()); err != nil {
				return err
			} else if isExecuted {
				return errExecuted
			}
		}
	}
	return nil
}

// checkOvertaken returns ErrOvertaken if that is true of a part. It requires p.mutex.
func (c *Committer) checkOvertaken(p *pipeline, parts []Request) error {
	for _, part := range parts {
		// What earlier leaders changed is not in changedPaths.
		if seq := part.Origin.ConfirmedSeq; seq != nil && (*seq < c.store.GetTermStart()-1 || c.changedPaths.hasChangedAfter(p.did, part.Writes, *seq)) {
			return ErrOvertaken
		}
	}
	return nil
}

// accountWrites stands for an account's own state in changedPaths.
var accountWrites = []repo.Write{{}}

// HasAccountChangedAfter reports whether an Update of current may have emitted an event after seq.
func (c *Committer) HasAccountChangedAfter(current *state.Repo, seq int64) bool {
	return current.ChangeSeq > seq && (seq < c.store.GetTermStart()-1 || c.changedPaths.hasChangedAfter(current.DID, accountWrites, seq))
}

func authorizeParts(parts []Request, base *state.Repo) error {
	for _, part := range parts {
		if part.Origin.Authorize != nil {
			if err := part.Origin.Authorize(base); err != nil {
				return err
			}
		}
	}
	return nil
}

// markExecuted adds the IDs of parts to command.
func (c *Committer) markExecuted(command *state.Command, parts []Request) {
	for _, part := range parts {
		if part.Origin.ID != "" {
			command.MarkExecuted(part.digest, c.Clock.Now())
		}
	}
}

// MarkReplayedRequests adds the IDs that the #commit in frame has executed, as of its revision, to command.
func MarkReplayedRequests(command *state.Command, frame []byte) {
	const digestBytes = len(state.RequestDigest{})
	decoded, _ := firehose.Decode(frame)
	if event, isCommit := decoded.(*firehose.Commit); isCommit && len(event.Requests)%digestBytes == 0 && len(event.Requests) <= firehose.MaxOps*digestBytes {
		for digest := range slices.Chunk(event.Requests, digestBytes) {
			command.MarkExecuted(state.RequestDigest(digest), event.Rev.Time())
		}
	}
}

// maxChangedPaths is the size of one generation of changedPaths: half a minute of a host's peak rate, in 5 MB.
const maxChangedPaths = 200_000

// changedPaths remembers for each recently changed record the lowest seq that the change can have. The zero value is
// ready for concurrent use.
type changedPaths struct {
	mutex             sync.Mutex
	current, previous pathGeneration
	forgottenSeq      int64 // The highest seq of the discarded generations.
}

type pathGeneration struct {
	seqs   map[uint64]int64
	maxSeq int64
}

var pathSeed = maphash.MakeSeed()

func hashPath(did ids.DID, path string) uint64 {
	return maphash.Comparable(pathSeed, [2]string{string(did), path})
}

func (c *changedPaths) add(did ids.DID, writes []repo.Write, seq int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current.seqs == nil || len(c.current.seqs) >= maxChangedPaths {
		c.forgottenSeq = max(c.forgottenSeq, c.previous.maxSeq)
		c.previous, c.current = c.current, pathGeneration{seqs: make(map[uint64]int64)}
	}
	c.current.maxSeq = max(c.current.maxSeq, seq)
	for _, write := range writes {
		key := hashPath(did, write.Path)
		c.current.seqs[key] = max(c.current.seqs[key], seq)
	}
}

func (c *changedPaths) hasChangedAfter(did ids.DID, writes []repo.Write, seq int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latestSeq := c.forgottenSeq
	for _, write := range writes {
		key := hashPath(did, write.Path)
		latestSeq = max(latestSeq, c.current.seqs[key], c.previous.seqs[key])
	}
	return latestSeq > seq
}
