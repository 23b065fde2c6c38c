package dataset

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/testing/loadgen/population"
)

const (
	minPosts       = 2
	maxPosts       = 3
	meanPostLength = 120
	avatarBytes    = 60_000
	historyPeriod  = 365 * 24 * time.Hour
)

// FormatDisplayName returns the display name of an account.
func FormatDisplayName(account Account) string { return "Account " + strconv.Itoa(int(account)) }

// Initial records are dated within historyPeriod after historyStart.
var historyStart = time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)

// InitialRev is the revision of every repository's first commit.
var InitialRev = ids.NewTID(historyStart.Add(historyPeriod), 0)

// NewKey returns the key of a record of the given kind and time.
func NewKey(kind population.Kind, createdAt time.Time) population.Key {
	return population.Key(ids.NewTID(createdAt, uint(kind)))
}

// drawKeys returns the keys of an account's initial records of one kind, in ascending order.
func (d *Dataset) drawKeys(account Account, kind population.Kind, count int) []population.Key {
	random := population.NewRandom(d.seed, saltPosts, uint64(account), uint64(kind))
	keys, step := make([]population.Key, count), historyPeriod/time.Duration(count)
	for index := range keys {
		offset := time.Duration(index)*step + time.Duration(random.Int64N(int64(step-time.Microsecond)))
		keys[index] = NewKey(kind, historyStart.Add(offset))
	}
	return keys
}

// ListPosts returns the keys of an account's initial posts, at least two of them, oldest first.
func (d *Dataset) ListPosts(account Account) []population.Key {
	count := minPosts + population.NewRandom(d.seed, saltPosts, uint64(account)).IntN(maxPosts-minPosts+1)
	return d.drawKeys(account, population.Post, count+d.PopularPosts*popularityOffset/(popularityOffset+int(account)))
}

// ListInitialKeys returns the keys of an account's initial records of one kind, oldest first.
func (d *Dataset) ListInitialKeys(account Account, kind population.Kind) []population.Key {
	switch kind {
	case population.Post:
		return d.ListPosts(account)
	case population.Follow:
		return d.drawKeys(account, kind, len(d.ListFollows(account)))
	}
	return nil
}

// FormatURI returns the AT URI of a record.
func (d *Dataset) FormatURI(account Account, key population.Key) string {
	return "at://" + string(d.GetDID(account)) + "/" + key.String()
}

// DrawText returns the text of a post, or the description of the profile.
func (d *Dataset) DrawText(account Account, key population.Key) string {
	random := population.NewRandom(d.seed, saltText, uint64(account), uint64(key))
	length := 1 + random.IntN(2*meanPostLength)
	return d.corpus[random.IntN(len(d.corpus)-length):][:length]
}

func appendField(record []byte, name, value string) []byte {
	return dagcbor.AppendText(dagcbor.AppendText(record, name), value)
}

// startRecord returns the beginning of a record of three fields. Callers append them in canonical order.
func startRecord() []byte { return dagcbor.AppendMapHeader(make([]byte, 0, 128), 3) }

// finishRecord appends createdAt, which sorts after the other fields, and returns the write that creates the record.
func finishRecord(record []byte, key population.Key) repo.Write {
	var buffer [40]byte
	record = dagcbor.AppendText(dagcbor.AppendText(record, "createdAt"), key.Time().AppendFormat(buffer[:0], time.RFC3339Nano))
	return repo.Write{Action: repo.ActionCreate, Path: string(key.AppendPath(buffer[:0])), Record: record}
}

// BuildPost returns a post, which its author and key determine.
func (d *Dataset) BuildPost(author Account, key population.Key) repo.Write {
	record := appendField(startRecord(), "text", d.DrawText(author, key))
	return finishRecord(appendField(record, "$type", key.Collection()), key)
}

// BuildFollow returns a follow of subject.
func (d *Dataset) BuildFollow(key population.Key, subject Account) repo.Write {
	record := appendField(startRecord(), "$type", key.Collection())
	return finishRecord(appendField(record, "subject", string(d.GetDID(subject))), key)
}

// BuildReaction returns a like or a repost, by the kind of key, of a post of author.
func (d *Dataset) BuildReaction(key population.Key, author Account, post population.Key) repo.Write {
	record := appendField(startRecord(), "$type", key.Collection())
	record = dagcbor.AppendMapHeader(dagcbor.AppendText(record, "subject"), 2)
	record = appendField(record, "cid", cid.SumCBOR(d.BuildPost(author, post).Record).String())
	return finishRecord(appendField(record, "uri", d.FormatURI(author, post)), key)
}

// GetAvatar returns the CID of an account's avatar, which is undefined if it has none. No host serves the blob.
func (d *Dataset) GetAvatar(account Account) cid.CID {
	if population.NewRandom(d.seed, saltAvatar, uint64(account)).Float64() >= d.AvatarFraction {
		return cid.CID{}
	}
	return cid.SumRaw(binary.BigEndian.AppendUint32(nil, uint32(account)))
}

func (d *Dataset) buildProfile(account Account) repo.Write {
	avatar, record := d.GetAvatar(account), startRecord()
	if avatar.Defined() {
		record = dagcbor.AppendMapHeader(record[:0], 4)
	}
	record = appendField(record, "$type", population.ProfileKey.Collection())
	if avatar.Defined() {
		record = dagcbor.AppendMapHeader(dagcbor.AppendText(record, "avatar"), 4)
		record = dagcbor.AppendLink(dagcbor.AppendText(record, "ref"), avatar)
		record = dagcbor.AppendInt(dagcbor.AppendText(record, "size"), avatarBytes)
		record = appendField(appendField(record, "$type", "blob"), "mimeType", "image/jpeg")
	}
	record = appendField(record, "description", d.DrawText(account, population.ProfileKey))
	record = appendField(record, "displayName", FormatDisplayName(account))
	return repo.Write{Action: repo.ActionCreate, Path: population.ProfileKey.String(), Record: record}
}

// ListRecords returns the writes that create an account's records after changes, in path order. Each change is a
// create or a delete.
func (d *Dataset) ListRecords(account Account, changes []repo.Write) []repo.Write {
	follows := d.ListFollows(account)
	records := append(make([]repo.Write, 0, 1+maxPosts+len(follows)+len(changes)), d.buildProfile(account))
	for _, key := range d.ListPosts(account) {
		records = append(records, d.BuildPost(account, key))
	}
	for index, key := range d.drawKeys(account, population.Follow, len(follows)) {
		records = append(records, d.BuildFollow(key, follows[index]))
	}
	for _, change := range changes {
		index, _ := slices.BinarySearchFunc(records, change.Path, func(record repo.Write, path string) int {
			return strings.Compare(record.Path, path)
		})
		if change.Action == repo.ActionDelete {
			records = slices.Delete(records, index, index+1)
		} else {
			records = slices.Insert(records, index, change)
		}
	}
	return records
}

// BuildTree returns the root and the nodes of the MST of records, which are in path order.
func BuildTree(records []repo.Write) (cid.CID, mst.BlockMap, error) {
	nodes := make(mst.BlockMap, len(records)/3)
	builder := mst.Builder{EmitNode: func(id cid.CID, block []byte) error {
		nodes[id] = bytes.Clone(block)
		return nil
	}}
	for _, record := range records {
		if err := builder.Add(record.Path, cid.SumCBOR(record.Record)); err != nil {
			return cid.CID{}, nil, err
		}
	}
	root, err := builder.Finish()
	return root, nodes, err
}
