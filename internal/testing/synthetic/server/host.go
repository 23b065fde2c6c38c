package server

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
)

const accountLockCount = 4096

// Repository is an immutable state of one repository.
type Repository struct {
	Account dataset.Account
	Head    repo.Head
	Changes []repo.Write // One for each commit after the first.

	frames      [][]byte // The #commit event of each change.
	revs        []ids.TID
	changeIndex int // Its last position in Host.changeLog.
}

// GetLastChange returns the write of the head commit, which must not be the first.
func (r *Repository) GetLastChange() repo.Write { return r.Changes[len(r.Changes)-1] }

// initialHead is what a repository's first commit needs beyond its DID.
type initialHead struct {
	root      [32]byte
	signature [signing.SignatureSize]byte
}

// Host serves every account whose index is congruent to its own modulo the number of hosts. It stores 96 bytes per
// account and the commits after the first, and generates records and MST nodes for each request.
type Host struct {
	publisher
	Index int

	data *dataset.Dataset
	// onFetch is called for each repository whose content is requested.
	onFetch func(method string, account dataset.Account)
	// exportSlots bounds the exports that compute at a time, so that hundreds of them do not delay other requests.
	exportSlots  chan struct{}
	accountLocks [accountLockCount]sync.Mutex // Serialize the commits of an account.
	initialHeads []initialHead                // Immutable after OpenHost.

	mutex     sync.RWMutex // Protects the fields below.
	changed   map[dataset.Account]*Repository
	changeLog []dataset.Account // One element per commit; only appended to.
}

// OpenHost signs the first commit of each account, and registers the routes. The DID table of data must be indexed.
func OpenHost(node *daemon.Node, data *dataset.Dataset, index int, onFetch func(method string, account dataset.Account)) (*Host, error) {
	accountCount := (data.Accounts - index + len(data.HostURLs) - 1) / len(data.HostURLs)
	h := &Host{
		Index: index, data: data, onFetch: onFetch, initialHeads: make([]initialHead, accountCount),
		changed:     make(map[dataset.Account]*Repository),
		exportSlots: make(chan struct{}, runtime.GOMAXPROCS(0)),
	}
	err := dataset.ForEachIndex(accountCount, func(position int) error {
		head, err := SignInitialHead(data, h.getInitialAccount(position))
		if err == nil {
			h.initialHeads[position] = initialHead{head.Commit.Data.Digest(), [signing.SignatureSize]byte(head.Commit.Signature)}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	h.registerRoutes(node.Router)
	return h, h.openStream(node)
}

func (h *Host) getInitialAccount(position int) dataset.Account {
	return dataset.Account(position*len(h.data.HostURLs) + h.Index)
}

func (h *Host) findAccount(did ids.DID) (dataset.Account, bool) {
	account, isFound := h.data.FindDID(did)
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return account, isFound && (h.data.GetHostIndex(account) == h.Index || h.changed[account] != nil)
}

// GetRepository returns the current state of one of the host's accounts.
func (h *Host) GetRepository(account dataset.Account) *Repository {
	h.mutex.RLock()
	changed := h.changed[account]
	h.mutex.RUnlock()
	if changed != nil {
		return changed
	}
	initial := &h.initialHeads[int(account)/len(h.data.HostURLs)]
	commit := repo.Commit{DID: h.data.GetDID(account), Rev: dataset.InitialRev, Data: cid.FromCBORDigest(initial.root), Signature: initial.signature[:]}
	block := commit.Encode()
	return &Repository{Account: account, Head: repo.Head{Commit: commit, CID: cid.SumCBOR(block), Block: block}}
}

func (h *Host) getAccountLock(account dataset.Account) *sync.Mutex {
	return &h.accountLocks[int(account)/len(h.data.HostURLs)%accountLockCount]
}

// ListChanges returns the Changes of an account up to and including rev. It waits for a commit in progress, which a
// view can have before GetRepository does.
func (h *Host) ListChanges(account dataset.Account, rev ids.TID) []repo.Write {
	lock := h.getAccountLock(account)
	lock.Lock()
	defer lock.Unlock()
	repository := h.GetRepository(account)
	count, isFound := slices.BinarySearch(repository.revs, rev)
	if isFound {
		count++
	}
	return repository.Changes[:count]
}

// SignInitialHead returns the first commit of an account, which has all of its initial records.
func SignInitialHead(data *dataset.Dataset, account dataset.Account) (repo.Head, error) {
	root, _, err := dataset.BuildTree(data.ListRecords(account, nil))
	if err != nil {
		return repo.Head{}, err
	}
	commit := repo.Commit{DID: data.GetDID(account), Rev: dataset.InitialRev, Data: root}
	return repo.SignHead(commit, data.DeriveSigningKey(account, data.GetHostIndex(account)))
}

// WriteFunc returns the create or delete of the commit that follows current at the given time.
type WriteFunc func(current *Repository, commitTime time.Time) repo.Write

// Commit makes one commit and returns the new state. A withheld commit is missing from the stream only.
func (h *Host) Commit(account dataset.Account, isWithheld bool, buildWrite WriteFunc) (*Repository, error) {
	lock := h.getAccountLock(account)
	lock.Lock()
	defer lock.Unlock()
	current := h.GetRepository(account)
	root, nodes, err := dataset.BuildTree(h.data.ListRecords(account, current.Changes))
	if err != nil {
		return nil, err
	}
	since := current.Head.Commit.Rev
	rev := ids.NewTID(time.Now(), 0)
	if rev <= since {
		rev = ids.NewTID(since.Time().Add(time.Microsecond), 0) // Record keys need distinct times.
	}
	write := buildWrite(current, rev.Time())
	built, err := repo.BuildCommit(repo.CommitRequest{
		DID: current.Head.Commit.DID, Rev: rev, Key: h.data.DeriveSigningKey(account, h.Index), Writes: []repo.Write{write},
		Prev: current.Head.CID, Since: since, PrevData: root, Nodes: nodes,
	})
	if err != nil {
		return nil, err
	}
	frame := built.NewEvent(1, rev.Time()).Append(nil) // publish replaces the sequence number.
	next := &Repository{
		Account: account, Head: built.Head, Changes: append(current.Changes, write),
		frames: append(current.frames, frame), revs: append(current.revs, rev),
	}
	if !isWithheld {
		err = h.publish(frame)
	}
	h.storeRepository(next)
	return next, err
}

// Import takes over an account of another host that has only its first commit, and signs its root with this host's key.
func (h *Host) Import(account dataset.Account) (*Repository, error) {
	initial, err := SignInitialHead(h.data, account)
	if err != nil {
		return nil, err
	}
	commit := repo.Commit{DID: initial.Commit.DID, Rev: ids.NewTID(time.Now(), 0), Data: initial.Commit.Data, Prev: initial.CID}
	head, err := repo.SignHead(commit, h.data.DeriveSigningKey(account, h.Index))
	if err != nil {
		return nil, err
	}
	imported := &Repository{Account: account, Head: head}
	h.storeRepository(imported)
	return imported, nil
}

func (h *Host) storeRepository(repository *Repository) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	repository.changeIndex = len(h.changeLog)
	h.changeLog = append(h.changeLog, repository.Account)
	h.changed[repository.Account] = repository
}
