package repostate_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/repostate/statetest"
)

// The simulated world: one account, its directory entry and its hosts. It shares no logic with the
// machine. A signature is represented by the index of its key.

const simulatedDID = ids.DID("did:plc:aaaaaaaaaaaaaaaaaaaaaaaa")

var simulatedKey = signing.DerivePrivateKey(signing.K256, []byte("simulation")).Public()

// worldCommit is a commit with the truth about it.
type worldCommit struct {
	repostate.SignedCommit
	parent   *worldCommit
	records  statetest.RecordSet
	keyIndex int
	// isSuperseded says that a host issued it after the directory had named another.
	isSuperseded bool
	issuer       *worldHost
	statusIndex  int // Of the issuer's status at that time, in worldHost.statuses.
}

// worldHost is one host's copy of the repository.
type worldHost struct {
	head         *worldCommit
	keyIndex     int
	status       repostate.AccountStatus
	clockOffset  time.Duration
	isStandard   bool
	retainedFrom ids.TID                   // getCommits serves the commits above it.
	statuses     []repostate.AccountStatus // Every status so far, in order.
	// Everything that it has reported or served while it was current.
	reportedStatuses map[repostate.AccountStatus]bool
	history          map[cid.CID]bool
}

type world struct {
	random   *rand.Rand
	now      time.Time
	identity identity.Identity
	keyIndex int
	hosts    []*worldHost // The last is the current one.
	commits  map[cid.CID]*worldCommit
	log      []*worldCommit // In order of issue.
}

func newWorld(random *rand.Rand) *world {
	w := &world{random: random, now: time.Unix(1_800_000_000, 0), commits: make(map[cid.CID]*worldCommit)}
	w.identity = identity.Identity{DID: simulatedDID, SigningKey: simulatedKey}
	w.addHost(nil)
	return w
}

func (w *world) getCurrentHost() *worldHost { return w.hosts[len(w.hosts)-1] }

// AddHost starts a new epoch on a host that has head.
func (w *world) addHost(head *worldCommit) {
	h := &worldHost{
		head: head, keyIndex: w.keyIndex, isStandard: w.random.IntN(3) == 0,
		clockOffset:      time.Duration(w.random.IntN(120)-60) * time.Second,
		statuses:         []repostate.AccountStatus{repostate.StatusActive},
		reportedStatuses: map[repostate.AccountStatus]bool{repostate.StatusActive: true}, history: make(map[cid.CID]bool),
	}
	for commit := head; commit != nil; commit = commit.parent {
		h.history[commit.CID], h.retainedFrom = true, head.Rev
	}
	w.startEpoch(h)
}

func (w *world) startEpoch(h *worldHost) {
	w.hosts = append(w.hosts, h)
	w.identity.Seq++
	w.identity.Host = fmt.Sprintf("https://host%d.test", len(w.hosts))
	w.identity.Epoch = cid.SumCBOR([]byte(w.identity.Host))
	w.identity.Rotated = len(w.hosts) > 1
}

// migrate moves the account, with a backup that may lack the last commits.
func (w *world) migrate() {
	backup := w.pickAncestor(w.getCurrentHost().head)
	if w.identity.KeyReused = w.random.IntN(4) == 0; !w.identity.KeyReused {
		w.keyIndex = len(w.hosts)
	}
	w.addHost(backup)
	w.setStatus(repostate.StatusDeactivated)
}

func (w *world) setStatus(status repostate.AccountStatus) {
	h := w.getCurrentHost()
	h.status, h.reportedStatuses[status] = status, true
	h.statuses = append(h.statuses, status)
}

// nullifyMigration returns the account to its previous host and key, as a recovery operation does.
func (w *world) nullifyMigration() {
	h := w.hosts[len(w.hosts)-2]
	w.keyIndex = h.keyIndex
	w.identity.KeyReused = slices.ContainsFunc(w.hosts, func(other *worldHost) bool { return other != h && other.keyIndex == h.keyIndex })
	w.startEpoch(h)
	for _, commit := range w.log {
		commit.isSuperseded = commit.isSuperseded && commit.issuer != h
	}
}

func (w *world) pickAncestor(commit *worldCommit) *worldCommit {
	for commit.parent != nil && w.random.IntN(2) == 0 {
		commit = commit.parent
	}
	return commit
}

// write makes h commit up to changeCount changes. Few paths and values make equal roots common.
func (w *world) write(h *worldHost, changeCount int) *worldCommit {
	commit := &worldCommit{parent: h.head, records: statetest.RecordSet{}, keyIndex: h.keyIndex, isSuperseded: h != w.getCurrentHost()}
	commit.issuer, commit.statusIndex = h, len(h.statuses)-1
	commit.Rev = ids.NewTID(w.now.Add(h.clockOffset), 0)
	if h.head != nil {
		commit.records, commit.Rev = maps.Clone(h.head.records), max(commit.Rev, h.head.Rev+1)
		if !h.isStandard {
			commit.Prev = h.head.CID
		}
	}
	for range changeCount {
		path := fmt.Sprintf("app.example.item/%d", w.random.IntN(4))
		if _, exists := commit.records[path]; exists && w.random.IntN(3) > 0 {
			delete(commit.records, path)
		} else {
			commit.records[path] = cid.SumCBOR([]byte{byte(w.random.IntN(2))})
		}
	}
	commit.Block = fmt.Appendf(nil, "commit %d", len(w.log))
	commit.CID, commit.Data = cid.SumCBOR(commit.Block), commit.records.ComputeRoot()
	h.head, h.history[commit.CID], w.commits[commit.CID], w.log = commit, true, commit, append(w.log, commit)
	return commit
}

// prove returns the event that leads from base, which may be nil, to commit. Anybody can build it
// for any base, because only the commit is signed.
func prove(commit, base *worldCommit) *repostate.ProvenCommit {
	if base == nil {
		base = &worldCommit{SignedCommit: repostate.SignedCommit{Data: statetest.RecordSet{}.ComputeRoot()}}
	}
	proven := &repostate.ProvenCommit{SignedCommit: commit.SignedCommit, PrevData: base.Data, Since: base.Rev, Frame: commit.Block, SizeBytes: len(commit.Block)}
	paths := maps.Clone(commit.records)
	maps.Copy(paths, base.records)
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		op := repo.Op{Action: repo.ActionUpdate, Path: path, CID: commit.records[path], Prev: base.records[path]}
		if !op.CID.Defined() {
			op.Action = repo.ActionDelete
		}
		if op.CID != op.Prev {
			proven.Ops = append(proven.Ops, op)
		}
	}
	return proven
}

// listCommits is getCommits: everything after since, or nothing.
func (h *worldHost) listCommits(since ids.TID) []*worldCommit {
	if h.isStandard || h.status != repostate.StatusActive || since < h.retainedFrom {
		return nil
	}
	var commits []*worldCommit
	for commit := h.head; commit != nil && commit.Rev > since; commit = commit.parent {
		commits = append(commits, commit)
	}
	slices.Reverse(commits)
	return commits
}
