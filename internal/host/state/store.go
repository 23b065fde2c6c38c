// Package state is the host's replicated state machine: its key layout, its one kind of command,
// and an in-memory table of every account and head.
//
// Commands are applied by one goroutine of the replication group. Everything exported here is safe
// for concurrent use. Reads see this member's state, which is current after WaitUntilCurrent.
package state

import (
	"encoding/json"
	"errors"
	"iter"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/identity"
)

// ErrConflict is the result of a command whose conditions did not hold. It changed nothing.
var ErrConflict = xrpc.Unavailable("the request conflicted with another change and had no effect")

// Store is one member's copy of the state.
type Store struct {
	Group *replication.Group
	// IsPeer, which is set before the group runs, reports whether a result of GetSupersedingPeer keeps the host from serving.
	IsPeer func(peerURL string) bool
	// WaitForDepartures, which is set before the group runs, returns once the leader has fenced the accounts of a request
	// that left while the host was not following the directory. If hasWaited, this member may lack those fences yet.
	WaitForDepartures func(*http.Request) (hasWaited bool, _ error)

	machine       *machine
	secrets       atomic.Pointer[Secrets]
	lastStorageID atomic.Uint64
	// writable is set while this member leads and has started its term.
	writable        atomic.Bool
	archiveActivity archiveActivity
	summaries       summaryCache
	stagingTurn     *semaphore.Weighted // Held from the proposal of staged rows until they are archived.
}

// Open opens the state in the node's data directory.
func Open(node *daemon.Node, config replication.Config) (*Store, error) {
	s := &Store{machine: &machine{uncommitted: make(map[ids.DID]encodedRepo)}, stagingTurn: semaphore.NewWeighted(1)}
	var err error
	s.Group, err = replication.Open(node, config, s.machine)
	return s, err
}

// TuneStore suits Pebble to this state: repositories are read in runs, and most bytes in level 0 are
// hashes and signatures that a later commit overwrites.
func TuneStore(options *pebble.Options) {
	for index := range options.Levels {
		options.Levels[index].BlockSize, options.Levels[index].IndexBlockSize = 16<<10, 16<<10
		options.Levels[index].Compression = func() *sstable.CompressionProfile { return sstable.MinLZCompression }
	}
	// A flush touches the whole key space, so each compaction of level 0 rewrites the whole next level.
	options.L0CompactionThreshold, options.LBaseMaxBytes = 16, 512<<20
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.BlockPropertyCollectors = append(options.BlockPropertyCollectors, newStorageCollector)
}

// GetRepo returns the state of an account, or nil if the host has never had it.
func (s *Store) GetRepo(did ids.DID) *Repo {
	s.machine.mutex.RLock()
	index, rows := s.machine.locateRepo(did)
	s.machine.mutex.RUnlock()
	return s.machine.decoded.getRepo(index, rows)
}

// CountRepos returns the number of accounts, deleted ones included.
func (s *Store) CountRepos() int {
	s.machine.mutex.RLock()
	defer s.machine.mutex.RUnlock()
	return len(s.machine.repos)
}

// FindRepo returns the account that a DID or a handle names, or a RepoNotFound error.
func (s *Store) FindRepo(identifier string) (*Repo, error) {
	if did, err := ids.ParseDID(strings.TrimSpace(identifier)); err == nil {
		if found := s.GetRepo(did); found != nil {
			return found, nil
		}
		return nil, NewRepoNotFound(identifier)
	}
	handle, err := identity.NormalizeHandle(identifier)
	if err != nil {
		return nil, xrpc.InvalidRequest("the repository identifier %.300q is neither a DID nor a handle", identifier)
	}
	found, err := s.FindRepoByKey(HandleKey(handle))
	if found == nil && err == nil {
		return nil, NewRepoNotFound(identifier)
	}
	return found, err
}

// FindExistingRepo is FindRepo for an account that is not deleted.
func (s *Store) FindExistingRepo(identifier string) (*Repo, error) {
	found, err := s.FindRepo(identifier)
	if err == nil && found.IsDeleted() {
		return nil, NewRepoNotFound(identifier)
	}
	return found, err
}

// FindRepoByKey returns the account that a HandleKey or an EmailKey maps to, or nil.
func (s *Store) FindRepoByKey(key []byte) (*Repo, error) {
	did, err := s.ReadRow(key)
	return s.GetRepo(ids.DID(did)), err
}

// ReadRow returns a copy of a row's value, or nil if it is absent.
func (s *Store) ReadRow(key []byte) ([]byte, error) {
	value, _, err := store.Get(s.Group.Reader(), key)
	return value, err
}

// ListRepos returns up to limit accounts that are not deleted and whose DID sorts above after.
func (s *Store) ListRepos(after string, limit int) ([]*Repo, error) {
	var repos []*Repo
	err := s.ScanAccounts(after, func(did ids.DID) error {
		if found := s.GetRepo(did); found != nil && !found.IsDeleted() {
			repos = append(repos, found)
		}
		if len(repos) == limit {
			return store.ErrStopScan
		}
		return nil
	})
	return repos, err
}

// IterateRepoPages yields every account that is not deleted, pageSize at a time. Each page is read when it is needed.
func (s *Store) IterateRepoPages(pageSize int) iter.Seq2[[]*Repo, error] {
	return func(yield func([]*Repo, error) bool) {
		for after := ""; ; {
			page, err := s.ListRepos(after, pageSize)
			if len(page) == 0 && err == nil || !yield(page, err) || err != nil {
				return
			}
			after = string(page[len(page)-1].DID)
		}
	}
}

// ListRotations returns the accounts whose key rotation is incomplete.
func (s *Store) ListRotations() (dids []ids.DID, err error) {
	err = store.Scan(s.Group.Reader(), store.PrefixBounds([]byte{tableRotation}), func(key, _ []byte) error {
		dids = append(dids, ids.DID(key[1:]))
		return nil
	})
	return dids, err
}

// ReadRepo returns an account as of a snapshot, so that its head matches the contents in it.
// It returns nil if the snapshot does not have the account.
func ReadRepo(snapshot pebble.Reader, did ids.DID) (*Repo, error) {
	accountRow, found, err := store.Get(snapshot, buildTextKey(tableAccount, did))
	if !found {
		return nil, err
	}
	headRow, _, err := store.Get(snapshot, buildTextKey(tableHead, did))
	if err != nil {
		return nil, err
	}
	return decodeRepo(accountRow, headRow)
}

// View calls view with a consistent snapshot of the store.
func (s *Store) View(view func(snapshot pebble.Reader) error) error {
	snapshot, err := s.Group.NewSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return view(snapshot)
}

// IsConflict reports whether err means that a command's conditions did not hold.
func IsConflict(err error) bool { return errors.Is(err, ErrConflict) }

// NewStorageID returns an ID above all that this process has returned. The command that first uses
// it must call Command.ClaimStorage, because another leader's clock may have produced it too.
func (s *Store) NewStorageID() StorageID {
	for {
		last := s.lastStorageID.Load()
		next := max(last+1, uint64(time.Now().UnixNano()))
		if s.lastStorageID.CompareAndSwap(last, next) {
			return StorageID(next)
		}
	}
}

// ReadJSONRow decodes a row into value, unless it is absent.
func (s *Store) ReadJSONRow(key []byte, value any) error {
	row, err := s.ReadRow(key)
	if row == nil {
		return err
	}
	return json.Unmarshal(row, value)
}
