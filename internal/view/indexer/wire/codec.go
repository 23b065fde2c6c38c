// Package wire is the binary encoding of an indexer's commands, change feed and internal protocol.
// An Encoder or a Decoder belongs to one goroutine.
package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/view/indexer/compact"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed indexer message")

// Encoder appends values to Buffer.
type Encoder struct {
	Buffer []byte
}

// PutByte appends one byte.
func (e *Encoder) PutByte(value byte) { e.Buffer = append(e.Buffer, value) }

// PutInt appends a variable-length integer.
func (e *Encoder) PutInt(value int64) { e.Buffer = binary.AppendVarint(e.Buffer, value) }

// PutLength appends the number of elements or bytes that follow.
func (e *Encoder) PutLength(length int) { e.Buffer = binary.AppendUvarint(e.Buffer, uint64(length)) }

// PutUint64 appends 8 bytes.
func (e *Encoder) PutUint64(value uint64) { e.Buffer = binary.BigEndian.AppendUint64(e.Buffer, value) }

// PutFlags appends up to 8 booleans as one byte.
func (e *Encoder) PutFlags(flags ...bool) {
	var packed byte
	for index, flag := range flags {
		if flag {
			packed |= 1 << index
		}
	}
	e.PutByte(packed)
}

// PutBytes appends value with its length.
func (e *Encoder) PutBytes(value []byte) {
	e.PutLength(len(value))
	e.Buffer = append(e.Buffer, value...)
}

// PutString appends value with its length.
func (e *Encoder) PutString(value string) {
	e.PutLength(len(value))
	e.Buffer = append(e.Buffer, value...)
}

// PutDID appends a DID, which may be empty.
func (e *Encoder) PutDID(did ids.DID) { e.Buffer = compact.AppendDID(e.Buffer, did) }

// PutCID appends a CID, which may be undefined.
func (e *Encoder) PutCID(link cid.CID) {
	e.PutByte(link.Codec())
	if link.Defined() {
		digest := link.Digest()
		e.Buffer = append(e.Buffer, digest[:]...)
	}
}

// PutKey appends a public key, which may be undefined.
func (e *Encoder) PutKey(key signing.PublicKey) { e.Buffer = key.Append(e.Buffer) }

// PutList appends the length of items, then each item.
func PutList[T any](e *Encoder, items []T, put func(*Encoder, *T)) {
	e.PutLength(len(items))
	for index := range items {
		put(e, &items[index])
	}
}

// Decoder reads what an Encoder wrote. After the first error every read returns a zero value, so
// the caller checks Finish once.
type Decoder struct {
	data []byte
	err  error
}

// NewDecoder returns a decoder at the start of data.
func NewDecoder(data []byte) *Decoder { return &Decoder{data: data} }

// Fail records cause, unless it is nil or the decoder has already failed.
func (d *Decoder) Fail(cause error) {
	if cause != nil && d.err == nil {
		d.data, d.err = nil, fmt.Errorf("%w: %w", ErrMalformed, cause)
	}
}

// Err returns the first error.
func (d *Decoder) Err() error { return d.err }

// Len returns the number of bytes that remain.
func (d *Decoder) Len() int { return len(d.data) }

// IsAtEnd reports whether no input remains, which is also true after an error.
func (d *Decoder) IsAtEnd() bool { return len(d.data) == 0 }

// Finish returns the first error, or an error if input remains.
func (d *Decoder) Finish() error {
	if len(d.data) > 0 {
		d.Fail(fmt.Errorf("%d bytes follow its end", len(d.data)))
	}
	return d.err
}

var errTruncated = errors.New("input is truncated")

// zeros is returned in place of a fixed-size field after an error. It is never modified.
var zeros [signing.PublicKeySize]byte

func (d *Decoder) readFixed(size int) []byte {
	if len(d.data) < size {
		d.Fail(errTruncated)
		return zeros[:size]
	}
	field := d.data[:size]
	d.data = d.data[size:]
	return field
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() byte { return d.readFixed(1)[0] }

// ReadUint64 reads 8 bytes.
func (d *Decoder) ReadUint64() uint64 { return binary.BigEndian.Uint64(d.readFixed(8)) }

// ReadInt reads a variable-length integer.
func (d *Decoder) ReadInt() int64 {
	value, size := binary.Varint(d.data)
	if size <= 0 {
		d.Fail(errTruncated)
		return 0
	}
	d.data = d.data[size:]
	return value
}

// ReadLength reads a length, which does not exceed the size of the remaining input.
func (d *Decoder) ReadLength() int {
	length, size := binary.Uvarint(d.data)
	if size <= 0 || length > uint64(len(d.data)-size) {
		d.Fail(errTruncated)
		return 0
	}
	d.data = d.data[size:]
	return int(length)
}

// ReadFlags reads the booleans of PutFlags.
func (d *Decoder) ReadFlags(flags ...*bool) {
	packed := d.ReadUint8()
	for index, flag := range flags {
		*flag = packed>>index&1 == 1
	}
}

// ViewBytes reads a byte string that aliases the input. An empty one is nil.
func (d *Decoder) ViewBytes() []byte {
	if length := d.ReadLength(); length > 0 {
		return d.readFixed(length)[:length:length]
	}
	return nil
}

// ReadBytes reads a copy of a byte string. An empty one is nil.
func (d *Decoder) ReadBytes() []byte { return bytes.Clone(d.ViewBytes()) }

// ReadString reads a string.
func (d *Decoder) ReadString() string { return string(d.ViewBytes()) }

// ReadDID reads a DID without checking its syntax.
func (d *Decoder) ReadDID() ids.DID { return ReadWith(d, compact.DecodeDID) }

// ReadCID reads a CID.
func (d *Decoder) ReadCID() cid.CID {
	switch codec := d.ReadUint8(); codec {
	case cid.CodecCBOR:
		return cid.FromCBORDigest([32]byte(d.readFixed(32)))
	case cid.CodecRaw:
		return cid.FromRawDigest([32]byte(d.readFixed(32)))
	case 0:
	default:
		d.Fail(fmt.Errorf("unknown CID codec %#x", codec))
	}
	return cid.CID{}
}

// ReadKey reads a public key.
func (d *Decoder) ReadKey() signing.PublicKey {
	key, err := signing.PublicKeyFromBytes(d.readFixed(signing.PublicKeySize))
	d.Fail(err)
	return key
}

// ReadWith reads a value with a function that returns the input after that value.
func ReadWith[T any](d *Decoder, decode func(data []byte) (value T, rest []byte, err error)) T {
	value, rest, err := decode(d.data)
	d.data = rest
	d.Fail(err)
	return value
}

// maxPreallocatedItems keeps a false length from allocating much more memory than its input has.
const maxPreallocatedItems = 1024

// ReadList reads what PutList wrote. An empty list is nil.
func ReadList[T any](d *Decoder, read func(*Decoder, *T)) []T {
	length := d.ReadLength()
	if length == 0 {
		return nil
	}
	items := make([]T, 0, min(length, maxPreallocatedItems))
	for len(items) < length && d.err == nil {
		var zero T
		items = append(items, zero)
		read(d, &items[len(items)-1])
	}
	return items
}
