package eventlog

import (
	"encoding/binary"
	"hash/crc32"
)

// A record is a header followed by the payload. Header fields, little-endian:
//
//	0  CRC-32C of bytes 4 to 25, seeded with the segment's salt
//	4  CRC-32C of the payload
//	8  payload length
//	12 length of the segment's prefix that was durable when the record was appended
//	16 sequence number
//	24 tag
//
// The salt is random, so a payload cannot contain bytes that pass for a header.
const recordHeaderBytes = 26

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// record is a byte slice that starts with a complete record header.
type record []byte

func appendRecord(buffer []byte, event Event, salt uint32, syncedBytes int64) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(buffer, 0)
	buffer = binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(event.Payload, checksumTable))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(event.Payload)))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(syncedBytes))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(event.Seq))
	buffer = binary.LittleEndian.AppendUint16(buffer, event.Tag)
	binary.LittleEndian.PutUint32(buffer[start:], crc32.Update(salt, checksumTable, buffer[start+4:]))
	return append(buffer, event.Payload...)
}

func (r record) size() int {
	return recordHeaderBytes + int(binary.LittleEndian.Uint32(r[8:]))
}

func (r record) syncedBytes() int64 {
	return int64(binary.LittleEndian.Uint32(r[12:]))
}

func (r record) seq() int64 {
	return int64(binary.LittleEndian.Uint64(r[16:]))
}

// event requires that r holds the whole record. The payload aliases r.
func (r record) event() Event {
	size := r.size()
	return Event{Seq: r.seq(), Tag: binary.LittleEndian.Uint16(r[24:]), Payload: r[recordHeaderBytes:size:size]}
}

func (r record) hasValidHeader(salt uint32) bool {
	return r.seq() > 0 && r.size() <= recordHeaderBytes+MaxPayloadBytes &&
		binary.LittleEndian.Uint32(r) == crc32.Update(salt, checksumTable, r[4:recordHeaderBytes])
}

// measureValidRecords returns the length of the longest prefix of data that consists of whole, valid records.
func measureValidRecords(data []byte, salt uint32) int {
	length := 0
	for len(data)-length >= recordHeaderBytes {
		next := record(data[length:])
		if !next.hasValidHeader(salt) || next.size() > len(next) {
			break
		}
		if binary.LittleEndian.Uint32(next[4:]) != crc32.Checksum(next.event().Payload, checksumTable) {
			break
		}
		length += next.size()
	}
	return length
}
