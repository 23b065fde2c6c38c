package commit

import (
	"crypto/sha256"
	"errors"
	"hash/maphash"
	"math"
	"path"
	"sync"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/host/state"
)

// A request can be delayed or repeated, and must not then undo a write that was acknowledged meanwhile.
// See journal/bugs/delayed-duplicate-undoes-later-write.md.

// Origin describes how a Request reached the leader. The zero value sets no condition.
type Origin struct {
	// ID is the same in every attempt of one write, or empty.
	ID string
	// ArrivalSeq is the leader's last seq when the request arrived.
	ArrivalSeq int64
	// ConfirmedSeq, if not nil, is that of replication.GetConfirmedSeq.
	ConfirmedSeq *int64
	// Ticket replaces ConfirmedSeq if this leader has issued it.
	Ticket Ticket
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
	for index, write := range r.Writes {
		if r.hasGeneratedKey(index) {
			write.Path = path.Dir(write.Path)
		}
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
				proposal.WaitUntilResolved()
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
		if seq := part.Origin.ConfirmedSeq; seq != nil && c.isOvertaken(p.did, part.Writes, *seq, part.Origin.Ticket) {
			c.reserveAccount(p, part.Origin.Ticket)
			return ErrOvertaken
		}
	}
	return nil
}

// restampParts raises the seqs of parts once they are applied. On their arrival this leader may have applied fewer events
// than the member that confirmed an earlier request.
func (c *Committer) restampParts(did ids.DID, parts []Request, isUnchanged bool) {
	seq := c.store.Group.Events().LastSeq()
	if isUnchanged {
		seq++
	}
	for _, part := range parts {
		if seq > part.Origin.ArrivalSeq+1 {
			c.changedPaths.add(did, part.Writes, seq, 0)
		}
	}
}

func (c *Committer) isOvertaken(did ids.DID, writes []repo.Write, confirmedSeq int64, ticket Ticket) bool {
	latest := c.changedPaths.findLatest(did, writes)
	if c.isTicketValid(ticket) {
		return latest.logicalTime > ticket.latestTime
	}
	// What earlier leaders changed is not in changedPaths.
	return confirmedSeq < c.store.GetTermStart()-1 || latest.seq > confirmedSeq
}

// accountWrites stands for an account's own state in changedPaths.
var accountWrites = []repo.Write{{}}

// deactivationWrites stands for a Change with IsDeactivation. Its path is not that of a record.
var deactivationWrites = []repo.Write{{Path: "deactivation"}}

// HasLaterDeactivation reports whether a later request may have deactivated current. confirmedSeq and ticket are as in Origin.
func (c *Committer) HasLaterDeactivation(current *state.Repo, confirmedSeq int64, ticket Ticket) bool {
	return current.IsDeactivated() && current.ChangeSeq > confirmedSeq && c.isOvertaken(current.DID, deactivationWrites, confirmedSeq, ticket)
}

// CheckAccountOvertaken returns ErrOvertaken if a later request's Update of current may have changed the account.
// confirmedSeq and ticket are as in Origin.
func (c *Committer) CheckAccountOvertaken(current *state.Repo, confirmedSeq int64, ticket Ticket) error {
	// A private change has no event, so only a seq of this term shows that the request follows those of earlier leaders.
	precedesTerm := confirmedSeq < c.store.GetTermStart() && !c.isTicketValid(ticket)
	if confirmedSeq == math.MaxInt64 || !precedesTerm && !c.isOvertaken(current.DID, accountWrites, confirmedSeq, ticket) {
		return nil
	}
	p := c.cache.acquire(current.DID)
	defer c.cache.release(p)
	c.reserveAccount(p, ticket)
	return ErrOvertaken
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
			command.MarkExecuted(part.digest, c.Clock.Now(), part.listGeneratedKeys()...)
		}
	}
}

// maxChangedPaths is the size of one period of changedPaths: half a minute of a host's peak rate, in 7 MB.
const maxChangedPaths = 200_000

// changedPaths remembers a changeStamp for each recently changed record. The zero value is
// ready for concurrent use.
type changedPaths struct {
	mutex             sync.Mutex
	current, previous pathPeriod
	forgotten         changeStamp // The maximum of the discarded periods.
	logicalTime       int64
}

// changeStamp is a moment after a change's request was sent.
type changeStamp struct {
	seq         int64 // Exceeds every seq that a member had applied before then.
	logicalTime int64 // See Ticket.
}

func mergeStamps(a, b changeStamp) changeStamp {
	return changeStamp{max(a.seq, b.seq), max(a.logicalTime, b.logicalTime)}
}

type pathPeriod struct {
	stamps map[uint64]changeStamp
	latest changeStamp
}

var pathSeed = maphash.MakeSeed()

func hashPath(did ids.DID, path string) uint64 {
	return maphash.Comparable(pathSeed, [2]string{string(did), path})
}

func (c *changedPaths) advanceClock() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.logicalTime++
	return c.logicalTime
}

// add stamps a repeated request with its firstTime, so that the retries of concurrent requests do not overtake each other.
func (c *changedPaths) add(did ids.DID, writes []repo.Write, seq, firstTime int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current.stamps == nil || len(c.current.stamps) >= maxChangedPaths {
		c.forgotten = mergeStamps(c.forgotten, c.previous.latest)
		c.previous, c.current = c.current, pathPeriod{stamps: make(map[uint64]changeStamp)}
	}
	c.logicalTime++
	stamp := changeStamp{seq, min(firstTime, c.logicalTime)}
	c.current.latest = mergeStamps(c.current.latest, stamp)
	for _, write := range writes {
		key := hashPath(did, write.Path)
		c.current.stamps[key] = mergeStamps(c.current.stamps[key], stamp)
	}
}

func (c *changedPaths) findLatest(did ids.DID, writes []repo.Write) changeStamp {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latest := c.forgotten
	for _, write := range writes {
		key := hashPath(did, write.Path)
		latest = mergeStamps(latest, mergeStamps(c.current.stamps[key], c.previous.stamps[key]))
	}
	return latest
}
