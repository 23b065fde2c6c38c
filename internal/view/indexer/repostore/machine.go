package repostore

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/parallel"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/postings"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// Transaction is the part of replication.BranchedTransaction that a Machine uses. The errors of its writes
// are reported when the command ends, so this package does not check them.
type Transaction interface {
	writeback.ReadWriter
	NewBranch() writeback.ReadWriter
	IngestTable(replaced *pebble.KeyRange, write func(table store.Writer) error) error
	Reclaim(start, end []byte)
	FormatVersion() int
	NextSeq() int64
	Emit(tag uint16, payload []byte) int64
}

// MaxFeedTimeLead bounds how long the time of the feed waits for a leader whose clock is earlier than
// that of its predecessor. Beyond it, that clock was wrong, and the time steps back.
const MaxFeedTimeLead = time.Minute

// ErrRejected is wrapped by the reason for which a command was refused.
var ErrRejected = errors.New("indexer command was rejected")

// Outcome is the result of one command.
type Outcome struct {
	// Rejection is set if the command was refused. Of a Batch, the updates whose condition held
	// stay applied and the resume state does not, which is the state before a redelivery.
	Rejection error
	// HasJobs reports that an account has an unfinished job.
	HasJobs bool
	// JobCursor is the Advance.After of the next Advance.
	JobCursor ids.DID
	// HandleDueTime is the earliest handle verification that the command scheduled, or zero.
	HandleDueTime int64
	// FeedTime is a lower bound of the Time of all later changes.
	FeedTime int64
}

// add merges the outcome of one writer into o.
func (o *Outcome) add(other Outcome) {
	o.HasJobs, o.JobCursor = o.HasJobs || other.HasJobs, cmp.Or(o.JobCursor, other.JobCursor)
	if other.HandleDueTime != 0 && (o.HandleDueTime == 0 || other.HandleDueTime < o.HandleDueTime) {
		o.HandleDueTime = other.HandleDueTime
	}
}

// Machine applies commands. Its memory state is a copy of two stored rows, and caches.
type Machine struct {
	schema   *Schema
	options  Options
	metadata Metadata
	// isCatalogStored is false from Reload, which may change the catalog, until the next transaction.
	isCatalogStored bool
	storedIDs       []StoredID // By viewstate.IndexID.
	// session and batchNumber are those of the last accepted command. Session 0 accepts none.
	session     uint64
	batchNumber int64
	// commandNumber counts the commands that could change lists.
	commandNumber int64
	// feedTime is the highest Time of any command.
	feedTime int64

	limits        limits
	accounts      atomic.Pointer[accountCache]   // Replaced by Reload.
	versions      atomic.Pointer[recordVersions] // Replaced by Reload.
	filter        *keyFilter
	unknown       unknownAccounts
	publishSignal chan struct{}
	// reloadCount and addedIDs, the indexes that the store's catalog lacks, are set by Reload.
	reloadCount     int64
	addedIDs        []StoredID
	textLogs        []*postings.Log // By viewstate.IndexID. It is nil unless isCatalogStored.
	textSignal      chan struct{}
	backgroundMutex sync.Mutex
	// writers are those of the current command. Those beyond its length keep their buffers for reuse.
	writers []*repoWriter
	sorters [maxWorkers]listSorter
}

// limits divides the work of commands. Tests reduce them.
type limits struct {
	budget           int // Of job work, for each command.
	maxRunBytes      int
	minIngestedBytes int
	workerCount      int // If it is not zero, it replaces the number that the work and the processors justify.
}

// Options configures a Machine.
type Options struct {
	// CacheBytes is the memory for all of its caches.
	CacheBytes int64
	// Workers runs the concurrent parts of a command.
	Workers parallel.Workers
	// MemberURL tells the members of a group apart.
	MemberURL string
	// GetLoggedOffset returns the last offset in the member's feed. After a restart that can be ahead
	// of the commands, which then do not replace the events that they emitted under an earlier catalog.
	GetLoggedOffset func() int64
}

// NewMachine returns a machine that maintains the indexes of schema. Call Reload before Apply, and
// run LoadFilter, ReclaimDeferred and MaintainText beside it.
func NewMachine(schema *Schema, options Options) *Machine {
	return &Machine{
		schema: schema, options: options, filter: newKeyFilter(options.CacheBytes / 4),
		publishSignal: make(chan struct{}, 1), textSignal: make(chan struct{}, 1),
		limits: limits{budget: commandBudget, maxRunBytes: maxRunBytes, minIngestedBytes: minIngestedBytes},
	}
}

func (m *Machine) countWorkers(itemCount, minItemsPerWorker int) int {
	return cmp.Or(m.limits.workerCount, countWorkers(itemCount, minItemsPerWorker))
}

// Reload reads the machine's memory state from the store.
func (m *Machine) Reload(reader writeback.Reader) error {
	value, _, err := store.Get(reader, metadataKey)
	if err != nil {
		return err
	}
	metadata, err := decodeMetadata(value)
	if err != nil {
		return err
	}
	m.metadata, m.session, m.batchNumber, m.commandNumber, m.feedTime = *metadata, 0, 0, 0, 0
	if err := cmp.Or(m.reconcileCatalog(reader, value), m.unknown.reload(reader)); err != nil {
		return err
	}
	versionBytes := m.options.CacheBytes / 64
	m.accounts.Store(newAccountCache(m.options.CacheBytes/4*3 - versionBytes))
	m.versions.Store(newRecordVersions(versionBytes, m.storedIDs))
	m.filter.invalidate()
	_, err = store.View(reader, sessionKey, func(value []byte) error {
		decoder := wire.NewDecoder(value)
		m.session, m.batchNumber, m.commandNumber = decoder.ReadUint64(), decoder.ReadInt(), decoder.ReadInt()
		if !decoder.IsAtEnd() { // Format 2 has no time.
			m.feedTime = decoder.ReadInt()
		}
		return decoder.Finish()
	})
	return err
}

// reconcileCatalog adapts the catalog in memory to the schema. Without accounts, there is nothing to build.
func (m *Machine) reconcileCatalog(reader writeback.Reader, encodedMetadata []byte) error {
	_, hasAccounts, err := findNextDID(reader, tableAccount, "")
	if err != nil {
		return err
	}
	initialState := IndexReady
	if hasAccounts {
		initialState = IndexBuilding
	}
	if hasAccounts && m.metadata.Catalog.Entries == nil {
		derived, err := deriveFormat2Catalog(reader, encodedMetadata, m.options.MemberURL)
		if err != nil {
			return err
		}
		m.metadata.Catalog = *derived
	}
	m.reloadCount, m.textLogs = m.reloadCount+1, nil
	m.addedIDs, err = m.metadata.Catalog.reconcile(m.schema, m.options.MemberURL, initialState)
	m.storedIDs, m.isCatalogStored = newLayout(m.schema, &m.metadata.Catalog).StoredIDs, false
	return err
}

// beginTransaction stores the catalog before any row that follows it.
func (m *Machine) beginTransaction(tx Transaction) error {
	m.accounts.Load().commandCount.Add(1)
	m.versions.Load().commandCount.Add(1)
	if m.writers = m.writers[:0]; m.isCatalogStored {
		return nil
	}
	m.isCatalogStored = true
	return cmp.Or(m.openTextLogs(tx), m.saveMetadata(tx))
}

// Apply executes command, after the transaction of the previous one was committed.
// An error means that storage failed or is corrupt.
func (m *Machine) Apply(tx Transaction, command *Command) (Outcome, error) {
	if err := m.beginTransaction(tx); err != nil {
		return Outcome{}, err
	}
	if err := m.advanceFeedTime(tx, command.Time); err != nil {
		return Outcome{}, err
	}
	outcome := Outcome{FeedTime: m.feedTime}
	err := m.dispatch(tx, command, &outcome)
	m.saveSession(tx)
	m.unknown.finishCommand(tx.NextSeq() - 1)
	if errors.Is(err, ErrRejected) {
		return Outcome{Rejection: err}, nil
	}
	return outcome, err
}

func (m *Machine) dispatch(tx Transaction, command *Command, outcome *Outcome) error {
	if command.Control != nil && command.Control.BeginTerm != nil {
		return m.beginTerm(tx, command.Session, command.Control.BeginTerm)
	}
	switch {
	case command.Session != m.session || m.session == 0:
		return fmt.Errorf("%w: session=%d has ended", ErrRejected, command.Session)
	case m.metadata.Phase == PhaseRetired:
		return fmt.Errorf("%w: the partition is retired", ErrRejected)
	case command.Control != nil && command.Control.BuildLists:
		return m.buildLists(tx)
	case command.Control != nil && command.Control.ReplayedGapEnd != 0:
		return nil
	case command.Control != nil && !command.Control.changesAccounts():
		return m.applyControl(tx, command.Control)
	case command.History != nil:
		return m.applyHistory(tx, command.History)
	case command.Stage != nil:
		applyStage(tx, command.Stage)
		if !isBucketDeferred(command.Stage.DID, m.metadata.DeferredBuckets) {
			return nil
		}
		return m.newExpander().expandBundle(tx, command.Stage.DID)
	}
	return m.changeAccounts(tx, command, outcome)
}

// changeAccounts executes a command that needs writers.
func (m *Machine) changeAccounts(tx Transaction, command *Command, outcome *Outcome) (err error) {
	switch {
	case command.Batch != nil:
		err = m.applyBatch(tx, command.Batch, command.Time)
	case command.Control != nil && command.Control.Withholding != nil:
		err = m.addWriter(tx, command.Time).applyWithholding(command.Control.Withholding)
	case command.Control != nil && command.Control.Superseded != nil:
		err = m.addWriter(tx, command.Time).applySuperseded(command.Control.Superseded)
	case command.Control != nil && command.Control.Unannounced != nil:
		err = m.addWriter(tx, command.Time).markUnannounced(command.Control.Unannounced)
	case command.Control != nil && command.Control.CommitBlocks != nil:
		err = m.addWriter(tx, command.Time).applyCommitBlocks(command.Control.CommitBlocks)
	case command.Control != nil && command.Control.Correction != nil:
		err = m.addWriter(tx, command.Time).applyCorrection(command.Control.Correction)
	case command.Control != nil && command.Control.LabelTakedowns != nil:
		err = m.applyLabelTakedowns(tx, m.addWriter(tx, command.Time), command.Control.LabelTakedowns)
	case command.Control != nil:
		err = m.applyTakedown(tx, m.addWriter(tx, command.Time), command.Control.Takedown)
	case command.Advance != nil:
		err = m.addWriter(tx, command.Time).advanceJobs(command.Advance.After)
	default:
		err = m.addWriter(tx, command.Time).applyHandleResults(command.Handles.Results)
	}
	// The other updates of a rejected batch stay applied, so the rest does not depend on err.
	for _, w := range m.writers {
		outcome.add(w.outcome)
		if err := m.reclaimDeletedAccounts(tx, w); err != nil {
			return err
		}
	}
	emitEvents(tx, m.writers)
	m.commandNumber++
	return cmp.Or(m.updateBacklog(tx), m.writeLists(tx), err)
}

// addWriter appends a writer with a new branch of tx to m.writers.
func (m *Machine) addWriter(tx Transaction, commandTime int64) *repoWriter {
	m.writers = slices.Grow(m.writers, 1)[:len(m.writers)+1]
	w := m.writers[len(m.writers)-1]
	if w == nil {
		w = &repoWriter{schema: m.schema, workers: m.options.Workers, unknown: &m.unknown, branch: cachingBranch{filter: m.filter}}
		w.documents = make([]postings.Changes, len(m.schema.indexes))
		m.writers[len(m.writers)-1] = w
	}
	w.tx, w.branch.ReadWriter, w.branch.accounts = &w.branch, tx.NewBranch(), m.accounts.Load()
	w.time, w.feedTime, w.outcome, w.budget = commandTime, m.feedTime, Outcome{}, m.limits.budget
	w.hasFormat4, w.hasFormat5, w.hasFormat6 = tx.FormatVersion() >= 4, tx.FormatVersion() >= 5, tx.FormatVersion() >= 6
	w.hasFormat7 = tx.FormatVersion() >= 7
	w.isPublished, w.catalog, w.storedIDs = m.metadata.IsPublished || m.metadata.HasHistory && m.metadata.Phase == PhaseActive, &m.metadata.Catalog, m.storedIDs
	w.deferredBuckets, w.hasEarlyTakedowns, w.versions = m.metadata.DeferredBuckets, m.metadata.HasEarlyTakedowns, m.versions.Load()
	w.events = eventBuffer{events: w.events.events[:0], payloads: w.events.payloads[:0]}
	if !w.isPublished {
		w.budget *= unpublishedBudgetFactor
	}
	return w
}

func (m *Machine) newExpander() bundleExpander {
	return bundleExpander{m.filter}
}

// LoadSessionID returns the Session of the latest BeginTerm.
func LoadSessionID(reader store.Getter) (sessionID uint64, err error) {
	_, err = store.View(reader, sessionKey, func(value []byte) error {
		sessionID = wire.NewDecoder(value).ReadUint64()
		return nil
	})
	return sessionID, err
}

func (m *Machine) saveSession(tx Transaction) {
	var encoder wire.Encoder
	encoder.PutUint64(m.session)
	encoder.PutInt(m.batchNumber)
	encoder.PutInt(m.commandNumber)
	encoder.PutInt(m.feedTime)
	tx.Set(sessionKey, encoder.Buffer)
}

func (m *Machine) saveMetadata(tx Transaction) error {
	for id := range m.metadata.Catalog.Entries {
		if entry := &m.metadata.Catalog.Entries[id]; entry.FeedOffset == pendingFeedOffset {
			entry.FeedOffset = max(tx.NextSeq()-1, m.options.GetLoggedOffset())
		}
	}
	value, err := json.Marshal(&m.metadata)
	if err != nil {
		return err
	}
	return tx.Set(metadataKey, value)
}

// beginTerm uses the random session number as the new partition ID and feed ID.
func (m *Machine) beginTerm(tx Transaction, session uint64, term *BeginTerm) error {
	m.session, m.batchNumber = session, 0
	metadata := &m.metadata
	switch {
	case metadata.ID == 0:
		*metadata = Metadata{ID: session, Slots: term.Slots, Phase: term.Phase, FeedID: session, Schema: term.Schema, DeferredBuckets: bucketCount, Catalog: metadata.Catalog}
	case metadata.Phase == PhaseRetired:
		return nil
	case metadata.Schema != term.Schema:
		metadata.Schema, metadata.IsPublished, metadata.FeedID, metadata.Ancestors = term.Schema, false, session, nil
	case term.IsRestart:
		ancestors := append(metadata.Ancestors, viewstate.FeedPosition{FeedID: metadata.FeedID, Offset: tx.NextSeq() - 1})
		metadata.FeedID, metadata.Ancestors = session, ancestors[max(0, len(ancestors)-maxFeedAncestors):]
	}
	return errors.Join(discardUnusedStaging(tx), saveRollback(tx, term.Rollback), m.saveMetadata(tx))
}

func (m *Machine) applyControl(tx Transaction, control *Control) error {
	metadata := &m.metadata
	requiredPhase := PhaseActive
	if control.ImportFrom != nil {
		requiredPhase = PhaseStandby
	} else if control.Activate {
		requiredPhase = PhaseImporting
	}
	if metadata.Phase != requiredPhase {
		return fmt.Errorf("%w: the partition is %s, not %s", ErrRejected, metadata.Phase, requiredPhase)
	}
	if requiredPhase == PhaseActive {
		if hasJob, err := HasJobs(tx); err != nil {
			return err
		} else if hasJob || metadata.DeferredBuckets > 0 {
			return fmt.Errorf("%w: large changes are still being applied", ErrRejected)
		}
	}
	switch {
	case control.Publish:
		if err := m.saveFeedStart(tx); err != nil {
			return err
		}
		metadata.IsPublished = true
		signal(m.publishSignal)
	case control.ImportFrom != nil:
		metadata.Phase, metadata.Source = PhaseImporting, control.ImportFrom
	case control.Activate:
		metadata.Phase = PhaseActive
		if metadata.HasHistory { // The History commands in the Raft log can have records of deleted accounts.
			tx.Reclaim(historyProgressKey, store.PrefixEnd(historyProgressKey))
		}
	case control.Retire != nil:
		metadata.Phase, metadata.Successors, metadata.FinalOffset = PhaseRetired, control.Retire, tx.NextSeq()-1
	}
	return m.saveMetadata(tx)
}

// signal wakes the receiver of a channel with capacity 1, without blocking.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func deletePrefix(tx writeback.ReadWriter, prefix []byte) {
	tx.DeleteRange(prefix, store.PrefixEnd(prefix))
}
