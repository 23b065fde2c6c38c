package postings

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/wire"
)

const (
	// termBytes suffices, because a collision only adds a candidate, which the caller of a search rejects.
	termBytes    = 4
	versionBytes = 4
)

// HashTerm returns the number that stands for term.
func HashTerm(term string) uint32 { return uint32(xxhash.Sum64String(term)) }

// Terms is a sorted set of results of HashTerm.
type Terms []byte

// NewTerms sorts hashes in place.
func NewTerms(hashes []uint32) Terms {
	slices.Sort(hashes)
	terms := make(Terms, 0, termBytes*len(hashes))
	for _, hash := range slices.Compact(hashes) {
		terms = binary.BigEndian.AppendUint32(terms, hash)
	}
	return terms
}

// Len returns the number of terms.
func (t Terms) Len() int { return len(t) / termBytes }

func (t Terms) getHash(index int) uint32 { return binary.BigEndian.Uint32(t[index*termBytes:]) }

func (t Terms) contains(hash uint32) bool {
	index := sort.Search(t.Len(), func(index int) bool { return t.getHash(index) >= hash })
	return index < t.Len() && t.getHash(index) == hash
}

// Changes collects additions and removals for Log.Append. No position may be a prefix of another.
type Changes struct{ additions, removals logItems }

type logItems struct {
	wire.Encoder
	count uint64
}

func (l *logItems) putKey(position []byte, version uint32) {
	l.PutLength(len(position) + versionBytes)
	l.Buffer = binary.BigEndian.AppendUint32(append(l.Buffer, position...), version)
	l.count++
}

func getPosition(key []byte) []byte { return key[:max(0, len(key)-versionBytes)] }

// Add adds a document. Documents with the same position and version must have the same terms.
func (c *Changes) Add(position []byte, version uint32, terms Terms) {
	c.additions.putKey(position, version)
	c.additions.PutBytes(terms)
}

// Remove removes a document that was added before. It has no effect if no such document is ever added.
func (c *Changes) Remove(position []byte, version uint32) { c.removals.putKey(position, version) }

// Take moves the changes of other to the end of c.
func (c *Changes) Take(other *Changes) {
	c.additions.take(&other.additions)
	c.removals.take(&other.removals)
}

func (l *logItems) take(other *logItems) {
	l.Buffer, l.count = append(l.Buffer, other.Buffer...), l.count+other.count
	other.Buffer, other.count = other.Buffer[:0], 0
}

// Log is the writer of an index.
type Log struct {
	prefix                   []byte
	addedCount, removedCount uint64
}

// OpenLog returns the writer of the index whose keys start with prefix.
func OpenLog(reader writeback.Iterable, prefix []byte) (*Log, error) {
	rows, err := openRows(reader, prefix)
	if err != nil {
		return nil, err
	}
	manifest := rows.loadManifest()
	log := &Log{prefix, rows.countLogged(kindAdditions, manifest.sealedCount), rows.countLogged(kindRemovals, manifest.appliedCount)}
	return log, rows.close()
}

// Append writes changes as at most two rows, and empties it. isMaintenanceDue asks for a call of Maintainer.Maintain.
func (l *Log) Append(writer store.Writer, changes *Changes) (isMaintenanceDue bool) {
	appendRow := func(kind byte, items *logItems, totalCount *uint64) {
		if items.count > 0 {
			isMaintenanceDue = isMaintenanceDue || *totalCount%maintenanceItems+items.count >= maintenanceItems
			*totalCount += items.count
			writer.Set(newNumberKey(l.prefix, kind, *totalCount), items.Buffer) // The commit reports an error.
			items.Buffer, items.count = items.Buffer[:0], 0
		}
	}
	appendRow(kindAdditions, &changes.additions, &l.addedCount)
	appendRow(kindRemovals, &changes.removals, &l.removedCount)
	return isMaintenanceDue
}
