package labels

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/bloom"
	"mumble.social/mumble/internal/platform/diskspace"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// labelPrefix starts the key of a label. Its URI, a NUL and its value follow, and then a NUL and its version, if it has one.
	labelPrefix = "l"
	progressKey = "p"

	storeCacheBytes    = 16 << 20
	renderedCacheBytes = 8 << 20
	// cacheEntryBytes estimates the memory of a cached subject or label, apart from its text.
	cacheEntryBytes = 100
	// The filter is rebuilt at twice the size once it has less than filterBytesPerRow.
	filterBytesPerRow = 4
	minFilterBytes    = 16 << 10
	// maxShownLabels bounds the labels of one labeler in one view, apart from takedowns.
	maxShownLabels = 50
	// maxValuesPerURI bounds the rows that a read examines, apart from takedowns.
	maxValuesPerURI = 500
)

var errTableFull = errors.New("the labels have reached the size limit of one labeler")

// progress is stored atomically with the labels that it describes.
type progress struct {
	streamState
	RowCount, ByteCount int64
}

// streamState says how much of the labeler's stream a table holds.
type streamState struct {
	Cursor int64
	// HasCaughtUp means that the table has held the labeler's whole history, and has neither missed nor refused a label since.
	HasCaughtUp bool
	// HasGap is set only by format 3, where the labeler had discarded events before this node received them.
	HasGap  bool    `json:",omitempty"`
	Refusal refusal `json:",omitzero"`
	// GapTime is when the labeler last said that it had discarded unread events, until reconcileTakedowns has finished.
	GapTime int64 `json:",omitempty"`
	// LastEvent is valid only while its Seq equals Cursor.
	LastEvent eventDigest `json:",omitzero"`
}

// table holds the latest label of one labeler for each URI, value and version. It keeps negations and expired
// labels, so that a replay cannot restore what they ended. One goroutine writes, and any may read.
type table struct {
	db       *pebble.DB
	maxBytes int64
	progress atomic.Pointer[progress]
	// filter has the subject of every row.
	filter atomic.Pointer[bloom.Filter]
	// cacheMu is read-locked from reading a subject until it is cached, so that no invalidation falls in between.
	cacheMu sync.RWMutex
	cache   *otter.Cache[string, []renderedLabel]
	disk    *diskspace.Guard // May be nil.
	// lacksSpace is true from a refusal of labels by disk until the next commit.
	lacksSpace atomic.Bool
	// onStored, if set, receives the takedowns that the table has just stored.
	onStored func([]viewstate.LabelTakedown)
	// commitMu is held from before a read can see a label until onStored has it.
	commitMu sync.Mutex
}

func openTable(options store.Options, maxBytes int64) (*table, error) {
	options.CacheBytes = storeCacheBytes
	db, err := store.Open(options)
	if err != nil {
		return nil, err
	}
	t := &table{db: db, maxBytes: maxBytes, cache: otter.Must(&otter.Options[string, []renderedLabel]{
		MaximumWeight: renderedCacheBytes,
		Weigher: func(subject string, labels []renderedLabel) uint32 {
			byteCount := cacheEntryBytes + len(subject)
			for _, label := range labels {
				byteCount += cacheEntryBytes + cap(label.json) + len(label.uri)
			}
			return uint32(byteCount)
		},
	})}
	stored := new(progress)
	t.progress.Store(stored)
	if _, err = store.View(db, []byte(progressKey), func(value []byte) error { return json.Unmarshal(value, stored) }); err == nil {
		err = t.buildFilter()
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	if stored.HasGap {
		stored.streamState = streamState{}
	}
	return t, nil
}

// waitForCommit returns once onStored has every takedown that a read could see before the call.
func (t *table) waitForCommit() {
	t.commitMu.Lock()
	defer t.commitMu.Unlock()
}

func formatKey(uri, value string) []byte { return []byte(labelPrefix + uri + "\x00" + value) }

func (t *table) buildFilter() error {
	filter := bloom.New(max(minFilterBytes, 2*filterBytesPerRow*t.progress.Load().RowCount))
	err := store.Scan(t.db, store.PrefixBounds([]byte(labelPrefix)), func(key, _ []byte) error {
		uri, _, _ := bytes.Cut(key[len(labelPrefix):], []byte{0})
		filter.Add(xxhash.Sum64String(getSubject(string(uri))))
		return nil
	})
	if err == nil {
		t.filter.Store(&filter)
	}
	return err
}

// applyLabels durably stores verified labels and the state that follows them. Of two labels with the same
// creation time, the later one in the stream holds. At the size limit it stores the labels that fit,
// keeps the cursor, and returns errTableFull.
func (t *table) applyLabels(labels []label, state streamState) (limitErr error) {
	previous := t.progress.Load()
	if len(labels) == 0 && state == previous.streamState {
		return nil
	}
	batch, next, filter := t.db.NewIndexedBatch(), *previous, *t.filter.Load()
	defer batch.Close()
	next.streamState = state
	var takedowns []viewstate.LabelTakedown
	for _, received := range labels {
		if err := t.putLabel(batch, received, &next, &takedowns); errors.Is(err, errTableFull) {
			next.streamState, limitErr = streamState{Cursor: previous.Cursor, Refusal: previous.Refusal, GapTime: previous.GapTime}, errTableFull
			break
		} else if err != nil {
			return err
		}
		filter.Add(xxhash.Sum64String(getSubject(received.getURI())))
	}
	encoded, _ := json.Marshal(next) // It has only integers, booleans and a string.
	// A label can hide content, so it has a low floor. The labeler's stream is read again from the stored cursor.
	if err := t.disk.CheckBuffer(int64(batch.Len())); err != nil {
		t.lacksSpace.CompareAndSwap(false, len(labels) > 0)
		return err
	}
	t.lacksSpace.Store(false)
	t.commitMu.Lock()
	defer t.commitMu.Unlock()
	if err := errors.Join(batch.Set([]byte(progressKey), encoded, nil), batch.Commit(pebble.Sync)); err != nil {
		return err
	}
	t.cacheMu.Lock()
	for _, received := range labels {
		t.cache.Invalidate(getSubject(received.getURI()))
	}
	t.cacheMu.Unlock()
	if t.onStored != nil {
		t.onStored(takedowns)
	}
	if t.progress.Store(&next); next.RowCount*filterBytesPerRow > int64(len(filter))*8 {
		return errors.Join(limitErr, t.buildFilter())
	}
	return limitErr
}

// putLabel stores received unless a later label supersedes it, deletes the rows that it supersedes, and updates the sizes in next.
// A label for one version supersedes only another for that version. A takedown that it stores is appended to takedowns.
func (t *table) putLabel(batch *pebble.Batch, received label, next *progress, takedowns *[]viewstate.LabelTakedown) error {
	valueKey := formatKey(received.getURI(), received.Get("val").Text())
	key, version := valueKey, received.getVersion()
	if version != "" {
		key = slices.Concat(valueKey, []byte("\x00"+version))
	}
	addedRowCount, addedBytes, isSuperseded := int64(1), int64(len(key)+len(received.Value)), false
	var deletedKeys [][]byte
	err := store.Scan(batch, getVersionBounds(valueKey), func(storedKey, value []byte) error {
		storedVersion := (label{value}).getVersion()
		isLater := (label{value}).getTime("cts") > received.getTime("cts")
		// Earlier releases stored a label for one version at valueKey.
		hasSameKey := bytes.Equal(storedKey, key)
		if isLater {
			isSuperseded = isSuperseded || hasSameKey || storedVersion == "" || storedVersion == version
		} else if version == "" || storedVersion == version {
			deletedKeys = append(deletedKeys, bytes.Clone(storedKey))
			addedRowCount, addedBytes = addedRowCount-1, addedBytes-int64(len(storedKey)+len(value))
		}
		return nil
	})
	if err != nil || isSuperseded {
		return err
	}
	if next.ByteCount+addedBytes > t.maxBytes {
		return errTableFull
	}
	next.RowCount, next.ByteCount = next.RowCount+addedRowCount, next.ByteCount+addedBytes
	if received.isTakedown() {
		orderTime, err := computeOrderTime(batch, valueKey, received)
		for _, deletedKey := range deletedKeys {
			err = errors.Join(err, batch.Delete(formatOrderKey(deletedKey), nil))
		}
		if orderTime != received.getTime("cts") {
			err = errors.Join(err, batch.Set(formatOrderKey(key), binary.BigEndian.AppendUint64(nil, uint64(orderTime)), nil))
		}
		if err != nil {
			return err
		}
		*takedowns = append(*takedowns, convertTakedown(received, orderTime))
	}
	for _, deletedKey := range deletedKeys {
		err = errors.Join(err, batch.Delete(deletedKey, nil))
	}
	return errors.Join(err, batch.Set(key, received.Value, nil))
}

// getVersionBounds selects the row at valueKey, and those of the same value for single versions.
func getVersionBounds(valueKey []byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: valueKey, UpperBound: slices.Concat(valueKey, []byte{1})}
}

// loadSubject reads and caches the labels of a DID or a record URI that are active at now.
func (t *table) loadSubject(subject string, now int64) (labels []renderedLabel, err error) {
	uris := []string{subject}
	if did, err := ids.ParseDID(subject); err == nil {
		uris = append(uris, bsky.FormatURI(did, bsky.ProfilePath))
	}
	t.cacheMu.RLock()
	defer t.cacheMu.RUnlock()
	for _, uri := range uris {
		addLabel := func(stored label) {
			if stored.isActive(now) {
				rendered := stored.render()
				rendered.isOfProfile = uri != subject
				labels = append(labels, rendered)
			}
		}
		for _, value := range takedownValues {
			if err := store.Scan(t.db, getVersionBounds(formatKey(uri, value)), func(_, stored []byte) error { addLabel(label{stored}); return nil }); err != nil {
				return nil, err
			}
		}
		rowCount := 0
		err := store.Scan(t.db, store.PrefixBounds(formatKey(uri, "")), func(_, value []byte) error {
			if rowCount++; rowCount > maxValuesPerURI || len(labels) >= maxShownLabels {
				return store.ErrStopScan
			}
			if stored := (label{value}); !stored.isTakedown() {
				addLabel(stored)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	t.cache.Set(subject, labels)
	return labels, nil
}
