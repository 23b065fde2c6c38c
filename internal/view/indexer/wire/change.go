package wire

import (
	"fmt"
	"math"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/viewstate"
)

// AppendChange appends the payload of one event of the change feed. The offset is the event's
// sequence number, and is not part of the payload.
func AppendChange(dst []byte, change *viewstate.Change) []byte {
	encoder := Encoder{Buffer: dst}
	encoder.PutFlags(change.HasSameIdentity, true)
	putIdentity(&encoder, &change.Account)
	putHead(&encoder, &change.Account)
	encoder.PutString(change.PreviousHandle)
	encoder.PutFlags(change.IsRevealed, change.HasNewStatus, true, change.LacksEntries, change.SplitOrder != 0, change.HasSpacedTimes, change.HasRecordedReplays)
	encoder.PutInt(change.Time)
	if change.SplitOrder != 0 {
		encoder.PutInt(change.SplitOrder)
	}
	previousPath := ""
	PutList(&encoder, change.Records, func(e *Encoder, record *viewstate.RecordChange) {
		e.PutFlags(record.Deleted, record.IsUpdate, record.IsTakenDown)
		e.putPath(record.Path, previousPath)
		if previousPath = record.Path; !record.Deleted || record.IsTakenDown {
			putRecordValue(e, &record.Record, record.Stored)
		}
	})
	putEntryChanges(&encoder, change)
	return encoder.Buffer
}

// PutBriefChange is PutBytes for the payload of AppendChange, without an identity that did not change.
// That is a third of a like.
func (e *Encoder) PutBriefChange(payload []byte) {
	decoder := Decoder{data: payload}
	var hasSameIdentity bool
	decoder.ReadFlags(&hasSameIdentity)
	// These reads skip the fields of putIdentity.
	_, _, _, _ = decoder.ViewBytes(), decoder.ViewBytes(), decoder.ReadKey(), decoder.ReadCID()
	if !hasSameIdentity || decoder.err != nil {
		e.PutBytes(payload)
		return
	}
	e.PutLength(1 + len(decoder.data))
	e.PutFlags(hasSameIdentity, false)
	e.Buffer = append(e.Buffer, decoder.data...)
}

// maxSkippedRecords bounds the search for the record of an entry.
const maxSkippedRecords = 4

// putEntryChanges omits what the change already has. Entries usually follow the order of their
// records, so a path is usually that of the previous entry or of one of the next records.
func putEntryChanges(encoder *Encoder, change *viewstate.Change) {
	var previous viewstate.Position
	records := change.Records
	PutList(encoder, change.Entries, func(e *Encoder, entry *viewstate.EntryChange) {
		hasNewPosition := entry.Path != previous.Path || entry.SortTime != previous.SortTime
		recordIndex := -1
		if hasNewPosition {
			recordIndex = slices.IndexFunc(records[:min(len(records), maxSkippedRecords+1)], func(record viewstate.RecordChange) bool { return record.Path == entry.Path })
		}
		isKeySource := entry.Key == string(change.Account.DID)
		e.PutFlags(entry.Removed, isKeySource, len(entry.Value) > 0, hasNewPosition, recordIndex >= 0)
		e.PutByte(byte(entry.Index))
		if !isKeySource {
			e.Buffer = compact.AppendKey(e.Buffer, entry.Key)
		}
		if len(entry.Value) > 0 {
			e.PutBytes(entry.Value)
		}
		if recordIndex >= 0 {
			e.PutByte(byte(recordIndex))
			records = records[recordIndex+1:]
		} else if hasNewPosition {
			e.putPath(entry.Path, previous.Path)
		}
		if hasNewPosition {
			e.PutInt(entry.SortTime - previous.SortTime)
		}
		previous = entry.Position
	})
}

func readEntryChanges(decoder *Decoder, change *viewstate.Change) []viewstate.EntryChange {
	position, records := viewstate.Position{Source: change.Account.DID}, change.Records
	return ReadList(decoder, func(d *Decoder, entry *viewstate.EntryChange) {
		var isKeySource, hasValue, hasNewPosition, hasRecord bool
		d.ReadFlags(&entry.Removed, &isKeySource, &hasValue, &hasNewPosition, &hasRecord)
		if entry.Index, entry.Key = viewstate.IndexID(d.ReadUint8()), string(position.Source); !isKeySource {
			entry.Key = ReadWith(d, compact.DecodeKey)
		}
		if hasValue {
			entry.Value = d.ReadBytes()
		}
		if hasRecord {
			recordIndex := int(d.ReadUint8())
			if recordIndex >= len(records) {
				d.Fail(fmt.Errorf("an entry skips %d of %d remaining records", recordIndex, len(records)))
				return
			}
			position.Path, records = records[recordIndex].Path, records[recordIndex+1:]
		} else if hasNewPosition {
			position.Path = d.readPath(position.Path)
		}
		if hasNewPosition {
			position.SortTime += d.ReadInt()
		}
		entry.Position = position
	})
}

// DecodeChange reverses AppendChange. The result does not alias payload.
func DecodeChange(offset int64, payload []byte) (viewstate.Change, error) {
	decoder := NewDecoder(payload)
	change := viewstate.Change{Offset: offset}
	var includesIdentity bool
	if decoder.ReadFlags(&change.HasSameIdentity, &includesIdentity); includesIdentity {
		readIdentity(decoder, &change.Account)
	}
	readHead(decoder, &change.Account)
	change.PreviousHandle = decoder.ReadString()
	var hasTime bool // Events of format 2 have none.
	var hasSplitOrder bool
	if decoder.ReadFlags(&change.IsRevealed, &change.HasNewStatus, &hasTime, &change.LacksEntries, &hasSplitOrder, &change.HasSpacedTimes, &change.HasRecordedReplays); hasTime {
		change.Time = decoder.ReadInt()
	}
	if hasSplitOrder {
		change.SplitOrder = decoder.ReadInt()
	}
	path := ""
	change.Records = ReadList(decoder, func(d *Decoder, record *viewstate.RecordChange) {
		d.ReadFlags(&record.Deleted, &record.IsUpdate, &record.IsTakenDown)
		path = d.readPath(path)
		if record.DID, record.Path = change.Account.DID, path; !record.Deleted || record.IsTakenDown {
			readRecordValue(d, &record.Record)
		}
	})
	change.Entries = readEntryChanges(decoder, &change)
	return change, decoder.Finish()
}

func putAccount(e *Encoder, account *viewstate.Account) {
	putIdentity(e, account)
	putHead(e, account)
}

func putIdentity(e *Encoder, account *viewstate.Account) {
	e.PutString(account.Handle)
	e.PutString(account.Host)
	e.PutKey(account.SigningKey)
	e.PutCID(account.Epoch)
}

func putHead(e *Encoder, account *viewstate.Account) {
	e.PutDID(account.DID)
	e.PutUint64(uint64(account.Rev))
	e.PutCID(account.Commit)
	e.PutCID(account.Data)
	e.PutFlags(account.Active, account.Withheld, account.IsActiveOnHost, !account.LostRevs.IsEmpty())
	if !account.LostRevs.IsEmpty() {
		e.PutRevSet(account.LostRevs)
	}
	e.PutString(account.Status)
	e.PutByte(byte(account.SyncState))
}

func readAccount(d *Decoder, account *viewstate.Account) {
	readIdentity(d, account)
	readHead(d, account)
}

func readIdentity(d *Decoder, account *viewstate.Account) {
	account.Handle = d.ReadString()
	account.Host = d.ReadString()
	account.SigningKey = d.ReadKey()
	account.Epoch = d.ReadCID()
}

func readHead(d *Decoder, account *viewstate.Account) {
	account.DID = d.ReadDID()
	account.Rev = ids.TID(d.ReadUint64())
	account.Commit = d.ReadCID()
	account.Data = d.ReadCID()
	var hasLostRevs bool
	if d.ReadFlags(&account.Active, &account.Withheld, &account.IsActiveOnHost, &hasLostRevs); hasLostRevs {
		account.LostRevs = d.ReadRevSet()
	}
	account.Status = d.ReadString()
	account.SyncState = viewstate.SyncState(d.ReadUint8())
}

// PutRevSet appends both ends of each range of revs.
func (e *Encoder) PutRevSet(revs viewstate.RevSet) {
	PutList(e, revs.ListRanges(), func(e *Encoder, revRange *viewstate.RevRange) {
		e.PutUint64(uint64(revRange.First))
		e.PutUint64(uint64(revRange.Last))
	})
}

// ReadRevSet reverses PutRevSet.
func (d *Decoder) ReadRevSet() viewstate.RevSet {
	return viewstate.NewRevSet(ReadList(d, func(d *Decoder, revRange *viewstate.RevRange) {
		revRange.First, revRange.Last = ids.TID(d.ReadUint64()), ids.TID(d.ReadUint64())
	})...)
}

// putRecordContent omits the DID, which the enclosing change or the query has.
func putRecordContent(e *Encoder, record *viewstate.Record) {
	e.PutString(record.Path)
	e.PutFlags(record.IsTakenDown)
	putRecordValue(e, record, nil)
}

// putRecordValue accepts a nil stored, which is that of viewstate.RecordChange.
func putRecordValue(e *Encoder, record *viewstate.Record, stored []byte) {
	e.PutCID(record.CID)
	e.PutInt(record.SortTime)
	var buffer [512]byte
	if len(record.Value) == 0 {
		e.PutBytes(nil)
	} else if packed, err := compact.AppendRebasedRecord(buffer[:0], stored, compact.GetPathTime(record.Path), record.SortTime); err == nil {
		e.PutBytes(packed)
	} else {
		e.PutBytes(compact.AppendRecord(buffer[:0], record.Value, record.SortTime))
	}
}

func readRecordContent(d *Decoder, record *viewstate.Record) {
	record.Path = d.ReadString()
	d.ReadFlags(&record.IsTakenDown)
	readRecordValue(d, record)
}

func readRecordValue(d *Decoder, record *viewstate.Record) {
	record.CID = d.ReadCID()
	record.SortTime = d.ReadInt()
	if packed := d.ViewBytes(); packed != nil {
		const usualGrowthBytes = 192
		var err error
		record.Value, err = compact.UnpackRecord(make([]byte, 0, len(packed)+usualGrowthBytes), packed, record.SortTime)
		d.Fail(err)
	}
}

// putPath omits the start that path shares with previous.
func (e *Encoder) putPath(path, previous string) {
	sharedLength := 0
	for sharedLength < min(len(path), len(previous), math.MaxUint8) && path[sharedLength] == previous[sharedLength] {
		sharedLength++
	}
	e.PutByte(byte(sharedLength))
	e.PutString(path[sharedLength:])
}

func (d *Decoder) readPath(previous string) string {
	sharedLength := int(d.ReadUint8())
	if sharedLength > len(previous) {
		d.Fail(fmt.Errorf("a path shares %d bytes with one of %d", sharedLength, len(previous)))
		return ""
	}
	return previous[:sharedLength] + string(d.ViewBytes())
}
