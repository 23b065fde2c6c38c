// Package writeback keeps the recent writes of a Pebble database in memory, in place of Pebble's memtable, and drains them
// into it as one sorted batch. Reads merge both.
//
// The memtable is one skip list, in which a random key costs about 30 comparisons, most of them cache misses. Here the
// first uniformly distributed bits of a key select one of many short lists, which are in key order together. So an
// insertion or a seek takes two or three misses, and the batches of one commit are inserted concurrently.
// See journal/decisions/write-back-tables.md.
//
// The database always has the state after some commit. The caller has its own log for the later ones. The package starts
// no long-lived goroutines.
package writeback

import (
	"context"
	"errors"
	"io"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/platform/parallel"
	"mumble.social/mumble/internal/storage/store"
)

const (
	// bytesPerBucket of Options.TableBytes get one bucket of each uniform prefix.
	bytesPerBucket = 2 << 10
	// maxRangeDeletions make a table full, because each read tests all of them.
	maxRangeDeletions = 128
	// writesPerWorker justify waking another goroutine.
	writesPerWorker = 512
)

// endKey is above every key.
var endKey = []byte{0xff, 0xff}

// Iterable is the range-read part of a Store, a Snapshot or a Batch. Of the options it uses the bounds and UseL6Filters.
type Iterable = store.IterableOf[*Iterator]

// Reader is a Store, a Snapshot or a Batch.
type Reader interface {
	store.Getter
	Iterable
}

// ReadWriter is a batch whose reads see its own writes.
type ReadWriter interface {
	Reader
	store.Writer
	// DeleteRange removes the keys in [start, end).
	DeleteRange(start, end []byte) error
}

// KeyHints describe the use of keys. They affect only speed.
type KeyHints struct {
	// UniformPrefixes are those of the numerous keys whose next two bytes are uniformly distributed. None may start with another.
	UniformPrefixes [][]byte
	// HotKeys are a few that Get reads far more often than they are written. It reads each from the database once per Drain.
	HotKeys [][]byte
}

// Options configures a Store.
type Options struct {
	// TableBytes is the size at which a table should be drained. Commits go on in another meanwhile.
	TableBytes int64
	KeyHints
	// Workers inserts the batches of a large commit.
	Workers parallel.Workers
}

// Store is safe for concurrent use. Each of its own reads sees the latest commit.
type Store struct {
	db      *pebble.DB
	options Options
	layout  bucketLayout
	current atomic.Pointer[version] // Nil after Close.
	// commitMutex is held during a commit, and to replace current.
	commitMutex sync.Mutex
	// drainSlot has an element while a goroutine drains a table or changes the database. It guards flushed.
	drainSlot chan struct{}
	flushed   <-chan struct{} // Closed once the last drained table is on disk.
}

// TuneOptions adapts the options of a database to a Store. Its memtable is so small that each large batch bypasses it,
// and a write never waits for a flush, because Drain does that in a way that can be canceled.
func TuneOptions(options *pebble.Options) {
	options.MemTableSize, options.MemTableStopWritesThreshold = 1<<20, 1<<20
}

// New returns a Store above db, which was opened with TuneOptions. Readers see other writes to db
// only after the next Drain or Update.
func New(db *pebble.DB, options Options) *Store {
	s := &Store{db: db, options: options, drainSlot: make(chan struct{}, 1)}
	s.layout.prefixes = slices.SortedFunc(slices.Values(options.UniformPrefixes), slices.Compare)
	s.layout.bitCount = min(bits.Len64(uint64(options.TableBytes/bytesPerBucket/2)), 16)
	s.current.Store(newVersion(s.openDatabase(), newTable(s.layout)))
	return s
}

// Close discards the writes that are not drained. It must precede the database's, and follow the last Commit and Drain.
func (s *Store) Close() error { return s.current.Swap(nil).release() }

func (s *Store) openSnapshot() (Snapshot, error) {
	for {
		current := s.current.Load()
		if current == nil {
			return Snapshot{}, pebble.ErrClosed
		}
		if current.tryAcquire() {
			snapshot := Snapshot{version: current}
			for _, t := range current.tables {
				if seq := t.publishedSeq.Load(); seq > 0 {
					snapshot.layers[snapshot.layerCount] = layer{t, seq}
					snapshot.layerCount++
				}
			}
			return snapshot, nil
		}
	}
}

// NewSnapshot returns the state after the latest commit, which the caller closes. It does not wait for one in progress.
func (s *Store) NewSnapshot() (*Snapshot, error) {
	snapshot, err := s.openSnapshot()
	if err != nil {
		return nil, err
	}
	return &snapshot, nil
}

// Get implements store.Getter.
func (s *Store) Get(key []byte) ([]byte, io.Closer, error) {
	snapshot, err := s.openSnapshot()
	if err != nil {
		return nil, nil, err
	}
	defer snapshot.Close() // Closing a snapshot writes nothing.
	return snapshot.Get(key)
}

// NewIter implements Iterable.
func (s *Store) NewIter(options *pebble.IterOptions) (*Iterator, error) {
	snapshot, err := s.openSnapshot()
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	return snapshot.NewIter(options)
}

// Commit makes the writes of first, and after them those of others, visible at once. No two of others may write the same
// key. After an error, the Store must not be committed to again. The caller should Drain once MeasureFill reaches 1.
func (s *Store) Commit(first *Batch, others ...*Batch) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	t := s.current.Load().tables[0]
	seq, err := t.publishedSeq.Load(), first.err
	if err == nil {
		err = t.insertWrites(first, 0, seq+1)
	}
	seq += uint32(len(first.writes))
	firstSeqs, writeCount := make([]uint32, len(others)), 0
	for index, batch := range others {
		firstSeqs[index], seq, writeCount = seq+1, seq+uint32(len(batch.writes)), writeCount+len(batch.writes)
		err = errors.Join(err, batch.err)
	}
	if err == nil {
		err = s.options.Workers.RunLimited(len(others), 1+writeCount/writesPerWorker, func(index int) error { return t.insertWrites(others[index], 0, firstSeqs[index]) })
	}
	if err == nil {
		t.publishedSeq.Store(seq)
	}
	return err
}

// MeasureFill returns the size of the table that takes commits, as a fraction of its limit. Close must not have been called.
func (s *Store) MeasureFill() float64 {
	t := s.current.Load().tables[0]
	return max(float64(t.sizeBytes.Load())/float64(s.options.TableBytes), float64(len(t.listRanges()))/maxRangeDeletions)
}

// Drain moves the earlier commits into the database, and starts its flush. It first waits for the flush of the previous
// table, which bounds the memory, and which Pebble retries for as long as it fails.
func (s *Store) Drain(ctx context.Context) error { return s.Update(ctx, func() error { return nil }) }

// Update is Drain, and then calls change, which may write to the database. Readers see those writes once it returns.
// They are below any commit that is concurrent with Update.
func (s *Store) Update(ctx context.Context, change func() error) error {
	select {
	case s.drainSlot <- struct{}{}:
		defer func() { <-s.drainSlot }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if err := s.drainTables(ctx); err != nil {
		return err
	}
	return errors.Join(change(), s.replaceTables(func(tables []*table) []*table { return tables }))
}

// Compact drains the Store, and then compacts the keys in [start, end].
func (s *Store) Compact(ctx context.Context, start, end []byte) error {
	if err := s.Drain(ctx); err != nil {
		return err
	}
	return s.db.Compact(ctx, start, end, false)
}

// Database returns the database, for its statistics. It lacks the latest commits.
func (s *Store) Database() *pebble.DB { return s.db }

func (s *Store) drainTables(ctx context.Context) error {
	switch tables := s.current.Load().tables; {
	case len(tables) > 1:
		return errors.New("an earlier table could not be drained")
	case tables[0].publishedSeq.Load() == 0:
		return nil
	}
	if s.flushed != nil {
		select {
		case <-s.flushed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if err := s.rotateTables(); err != nil {
		return err
	}
	return s.finishDrain()
}

// rotateTables gives later commits a new table.
func (s *Store) rotateTables() error {
	active := newTable(s.layout)
	return s.replaceTables(func(tables []*table) []*table { return []*table{active, tables[0]} })
}

// finishDrain moves the older table into the database.
func (s *Store) finishDrain() (err error) {
	if err = commitTable(s.db, s.current.Load().tables[1]); err == nil {
		s.flushed, err = s.db.AsyncFlush()
	}
	if err != nil {
		return err
	}
	return s.replaceTables(func(tables []*table) []*table { return []*table{tables[0]} })
}

// replaceTables publishes the database's current state, with tables that have exactly the commits that it lacks.
func (s *Store) replaceTables(selectTables func(previous []*table) []*table) error {
	database := s.openDatabase()
	s.commitMutex.Lock()
	previous := s.current.Load()
	s.current.Store(newVersion(database, selectTables(previous.tables)...))
	s.commitMutex.Unlock()
	return previous.release()
}

// commitTable writes the newest version of each key, in order, as one batch. Pebble flushes a large one without a memtable.
func commitTable(db *pebble.DB, t *table) (err error) {
	batch := db.NewBatchWithSize(int(t.sizeBytes.Load()))
	defer batch.Close()
	for _, deletion := range t.listRanges() {
		err = errors.Join(err, batch.DeleteRange(deletion.start, deletion.end, nil))
	}
	c := cursor{layer: layer{t, t.publishedSeq.Load()}}
	c.setBounds(nil, endKey)
	for c.seekGE(nil, endKey); c.node != nil && err == nil; c.next(endKey) {
		key := c.node.getKey()
		t.prefetchSuccessors(c.node)
		switch deletion := t.findRange(key, c.seq); {
		case deletion != nil && deletion.seq > c.node.getSeq():
		case c.node.getKind() == kindSet:
			err = batch.Set(key, c.node.getValue(), nil)
		case c.node.getKind() == kindMerge:
			err = batch.Merge(key, c.node.getValue(), nil)
		default:
			err = batch.Delete(key, nil)
		}
	}
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}
