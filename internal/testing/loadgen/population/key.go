package population

import (
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
)

// Kind is the type of a record.
type Kind uint8

// The kinds of record. Those below Quote are also bulk-loaded.
const (
	Post Kind = iota
	Reply
	Like
	Repost
	Follow
	Quote
	Block
	Event // Of the app "events".
	kindCount
	bulkKindCount = Quote
)

const postCollection = "app.bsky.feed.post"

var collections = [kindCount]string{
	Post: postCollection, Reply: postCollection, Quote: postCollection,
	Like: "app.bsky.feed.like", Repost: "app.bsky.feed.repost", Follow: "app.bsky.graph.follow", Block: "app.bsky.graph.block",
	Event: "social.mumble.event.event",
}

// Collection returns the NSID of the kind's collection.
func (k Kind) Collection() string { return collections[k] }

// IsPost reports whether the kind is in the post collection.
func (k Kind) IsPost() bool { return collections[k] == postCollection }

// Key identifies a record in its repository. It is the record key, a TID whose time is the record's createdAt and
// whose clock identifier is its Kind and its Withholding. The zero Key is the profile.
type Key ids.TID

// ProfileKey is the key of an account's profile record.
const ProfileKey Key = 0

const profileCollection = "app.bsky.actor.profile"

// Bulk-loaded records are dated within bulkPeriod before bulkEnd.
var bulkEnd = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

const bulkPeriod = 30 * 24 * time.Hour

func newKey(createdAt time.Time, kind Kind) Key { return Key(ids.NewTID(createdAt, uint(kind))) }

// Kind returns the record's kind. It is not meaningful for ProfileKey.
func (k Key) Kind() Kind { return Kind(k & 0xff) }

// Withholding holds the bits of a Key that make every lying relay drop a commit which starts with that record.
type Withholding uint16

// The bits of a Withholding.
const (
	WithholdCreation Withholding = 1 << 8
	WithholdDeletion Withholding = 1 << 9
)

// IsWithheld reports whether lying relays drop the creation or, with isDelete, the deletion of the record.
func (k Key) IsWithheld(isDelete bool) bool {
	if isDelete {
		return k&Key(WithholdDeletion) != 0
	}
	return k&Key(WithholdCreation) != 0
}

// Time returns the record's createdAt.
func (k Key) Time() time.Time { return ids.TID(k).Time() }

// IsBulk reports whether the key lies in the period of the bulk-loaded records, or is the profile.
func (k Key) IsBulk() bool { return k.Time().Before(bulkEnd) }

// Collection returns the NSID of the record's collection.
func (k Key) Collection() string {
	if k == ProfileKey {
		return profileCollection
	}
	return k.Kind().Collection()
}

// AppendRecordKey appends the second segment of the record's path.
func (k Key) AppendRecordKey(buffer []byte) []byte {
	if k == ProfileKey {
		return append(buffer, "self"...)
	}
	return ids.TID(k).Append(buffer)
}

// AppendPath appends the record's collection and record key.
func (k Key) AppendPath(buffer []byte) []byte {
	return k.AppendRecordKey(append(append(buffer, k.Collection()...), '/'))
}

// String returns the record's path.
func (k Key) String() string { return string(k.AppendPath(nil)) }

// ParsePath is the inverse of Key.String. It returns false for a path that the load generator cannot have written.
func ParsePath(path string) (Key, bool) {
	collection, recordKey, _ := strings.Cut(path, "/")
	if collection == profileCollection {
		return ProfileKey, recordKey == "self"
	}
	tid, err := ids.ParseTID(recordKey)
	key := Key(tid)
	return key, err == nil && key != ProfileKey && key.Kind() < kindCount && key.Collection() == collection
}

func (p *Population) getBulkStep(id ID, kind Kind) time.Duration {
	return (bulkPeriod / time.Duration(p.accounts[id].BulkCount(kind))).Truncate(time.Microsecond)
}

// BulkKey returns the key of a bulk-loaded record. index is below the account's BulkCount, and 0 is the newest.
func (p *Population) BulkKey(id ID, kind Kind, index int) Key {
	step := p.getBulkStep(id, kind)
	jitter := hash(p.definition.Seed, saltKey, uint64(id), uint64(kind), uint64(index)) % uint64(step.Microseconds())
	return newKey(bulkEnd.Add(-time.Duration(index+1)*step+time.Duration(jitter)*time.Microsecond), kind)
}

// findBulkIndex returns the index of the only bulk-loaded record of a kind that can have been created at createdAt.
// The result may be out of range. The account must have records of that kind.
func (p *Population) findBulkIndex(id ID, kind Kind, createdAt time.Time) int {
	return int((bulkEnd.Sub(createdAt) - time.Microsecond) / p.getBulkStep(id, kind))
}

func (p *Population) isBulkRecord(id ID, key Key) bool {
	if key == ProfileKey {
		return true
	}
	count := p.accounts[id].BulkCount(key.Kind())
	if count == 0 || !key.IsBulk() {
		return false
	}
	index := p.findBulkIndex(id, key.Kind(), key.Time())
	return index < count && p.BulkKey(id, key.Kind(), index) == key
}
