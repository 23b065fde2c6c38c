package wire

import (
	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/viewstate"
)

// AppendChange appends the payload of one event of the change feed. The offset is the event's
// sequence number, and is not part of the payload.
func AppendChange(dst []byte, change *viewstate.Change) []byte {
	encoder := Encoder{Buffer: dst}
	putAccount(&encoder, &change.Account)
	encoder.PutString(change.PreviousHandle)
	encoder.PutFlags(change.IsRevealed)
	encoder.PutLength(len(change.Records))
	for index := range change.Records {
		record := &change.Records[index]
		encoder.PutFlags(record.Deleted)
		putRecordContent(&encoder, &record.Record)
	}
	encoder.PutLength(len(change.Entries))
	var previous viewstate.Entry
	for index := range change.Entries {
		entry := &change.Entries[index]
		hasSameRecord := entry.Path == previous.Path && entry.SortTime == previous.SortTime
		encoder.PutFlags(entry.Removed, hasSameRecord)
		encoder.PutByte(byte(entry.Index))
		encoder.PutString(entry.Key)
		encoder.PutBytes(entry.Value)
		if !hasSameRecord {
			encoder.PutString(entry.Path)
			encoder.PutInt(entry.SortTime)
		}
		previous = entry.Entry
	}
	return encoder.Buffer
}

// DecodeChange reverses AppendChange. The result does not alias payload.
func DecodeChange(offset int64, payload []byte) (viewstate.Change, error) {
	decoder := NewDecoder(payload)
	change := viewstate.Change{Offset: offset}
	readAccount(decoder, &change.Account)
	change.PreviousHandle = decoder.ReadString()
	decoder.ReadFlags(&change.IsRevealed)
	did := change.Account.DID
	change.Records = ReadList(decoder, func(d *Decoder, record *viewstate.RecordChange) {
		record.DID = did
		d.ReadFlags(&record.Deleted)
		readRecordContent(d, &record.Record)
	})
	position := viewstate.Position{Source: did}
	change.Entries = ReadList(decoder, func(d *Decoder, entry *viewstate.EntryChange) {
		var hasSameRecord bool
		d.ReadFlags(&entry.Removed, &hasSameRecord)
		entry.Index, entry.Key, entry.Value = viewstate.IndexID(d.ReadUint8()), d.ReadString(), d.ReadBytes()
		if !hasSameRecord {
			position.Path, position.SortTime = d.ReadString(), d.ReadInt()
		}
		entry.Position = position
	})
	return change, decoder.Finish()
}

func putAccount(e *Encoder, account *viewstate.Account) {
	e.PutDID(account.DID)
	e.PutString(account.Handle)
	e.PutString(account.Host)
	e.PutKey(account.SigningKey)
	e.PutCID(account.Epoch)
	e.PutUint64(uint64(account.Rev))
	e.PutCID(account.Commit)
	e.PutCID(account.Data)
	e.PutFlags(account.Active, account.Withheld)
	e.PutString(account.Status)
	e.PutByte(byte(account.SyncState))
}

func readAccount(d *Decoder, account *viewstate.Account) {
	account.DID = d.ReadDID()
	account.Handle = d.ReadString()
	account.Host = d.ReadString()
	account.SigningKey = d.ReadKey()
	account.Epoch = d.ReadCID()
	account.Rev = ids.TID(d.ReadUint64())
	account.Commit = d.ReadCID()
	account.Data = d.ReadCID()
	d.ReadFlags(&account.Active, &account.Withheld)
	account.Status = d.ReadString()
	account.SyncState = viewstate.SyncState(d.ReadUint8())
}

// putRecordContent omits the DID, which the enclosing change or the query has.
func putRecordContent(e *Encoder, record *viewstate.Record) {
	e.PutString(record.Path)
	e.PutCID(record.CID)
	e.PutBytes(record.Value)
	e.PutInt(record.SortTime)
}

func readRecordContent(d *Decoder, record *viewstate.Record) {
	record.Path = d.ReadString()
	record.CID = d.ReadCID()
	record.Value = d.ReadBytes()
	record.SortTime = d.ReadInt()
}
