package dagcbor

import (
	"iter"

	"mumble.social/mumble/internal/atproto/cid"
)

// Value is the encoding of one value, decoded on access. An accessor returns a zero result if the value is missing
// or has another type, so calls can be chained. Accessors do not validate, but never panic on malformed input.
type Value []byte

// Kind is the type of a Value.
type Kind uint8

// The kinds of the data model, and KindMissing for an absent or unsupported value.
const (
	KindMissing Kind = iota
	KindNull
	KindBool
	KindInt
	KindBytes
	KindText
	KindArray
	KindMap
	KindLink
)

var majorKinds = [8]Kind{KindInt, KindInt, KindBytes, KindText, KindArray, KindMap, KindLink, KindMissing}

// Kind returns the type of v.
func (v Value) Kind() Kind {
	switch {
	case len(v) == 0:
		return KindMissing
	case v[0] == encodedNull:
		return KindNull
	case v[0] == encodedFalse || v[0] == encodedTrue:
		return KindBool
	default:
		return majorKinds[v[0]>>5]
	}
}

// Exists reports whether v is present. Null is present.
func (v Value) Exists() bool { return len(v) > 0 }

// Get returns the value of key in a map.
func (v Value) Get(key string) Value {
	if len(v) == 0 || v[0]&majorMask != majorMap {
		return nil
	}
	reader := NewReader(v)
	for range reader.ReadMapHeader() {
		candidate := reader.readString(majorText)
		if len(candidate) > len(key) { // Shorter keys are first.
			break
		}
		if value := reader.SkipValue(); value == nil || string(candidate) == key {
			return value
		}
	}
	return nil
}

// Entries iterates over the keys and values of a map.
func (v Value) Entries() iter.Seq2[[]byte, Value] {
	return func(yield func([]byte, Value) bool) {
		if v.Kind() != KindMap {
			return
		}
		reader := NewReader(v)
		for range reader.ReadMapHeader() {
			key := reader.readString(majorText)
			if value := reader.SkipValue(); value == nil || !yield(key, value) {
				return
			}
		}
	}
}

// Items iterates over the items of an array.
func (v Value) Items() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		if v.Kind() != KindArray {
			return
		}
		reader := NewReader(v)
		for range reader.ReadArrayHeader() {
			if value := reader.SkipValue(); value == nil || !yield(value) {
				return
			}
		}
	}
}

// Len returns the number of items in an array or entries in a map.
func (v Value) Len() int {
	if kind := v.Kind(); kind != KindArray && kind != KindMap {
		return 0
	}
	reader := NewReader(v)
	return reader.readLength(v[0] & majorMask)
}

// Text returns a copy of a text string.
func (v Value) Text() string { return string(v.TextBytes()) }

// TextBytes returns a text string without copying it.
func (v Value) TextBytes() []byte { return v.getString(majorText) }

// Bytes returns a byte string without copying it.
func (v Value) Bytes() []byte { return v.getString(majorBytes) }

func (v Value) getString(major byte) []byte {
	if len(v) == 0 || v[0]&majorMask != major {
		return nil
	}
	reader := NewReader(v)
	return reader.readString(major)
}

// Int returns an integer.
func (v Value) Int() int64 {
	if v.Kind() != KindInt {
		return 0
	}
	reader := NewReader(v)
	return reader.ReadInt()
}

// Bool reports whether v is true.
func (v Value) Bool() bool { return len(v) > 0 && v[0] == encodedTrue }

// Link returns a link in one of the formats that package cid supports.
func (v Value) Link() cid.CID {
	if v.Kind() != KindLink {
		return cid.CID{}
	}
	reader := NewReader(v)
	return reader.ReadLink()
}

// SkipValue returns the next value without validating more than its headers, or nil if they are malformed.
func (r *Reader) SkipValue() Value {
	start := r.offset
	if rest := r.data[start:]; len(rest) > 1 { // Most values are short texts. After an error, rest is empty.
		size := len(rest) + 1
		if length := int(rest[0] - majorText); length < 24 {
			size = 1 + length
		} else if length == 24 && rest[1] >= 24 {
			size = 2 + int(rest[1])
		}
		if size <= len(rest) {
			r.offset += size
			return rest[:size:size]
		}
	}
	for pendingCount := 1; pendingCount > 0; pendingCount-- {
		if r.offset == len(r.data) {
			r.failType("a value")
			return nil
		}
		switch major := r.data[r.offset] & majorMask; major {
		case majorBytes, majorText:
			r.readString(major)
		case majorArray:
			pendingCount += r.readLength(major)
		case majorMap:
			pendingCount += 2 * r.readLength(major)
		case majorTag:
			r.readHeader(major)
			pendingCount++
		default:
			if r.data[r.offset] == encodedFloat {
				r.readFloat()
			} else {
				r.readHeader(major)
			}
		}
	}
	if r.err != nil {
		return nil
	}
	return r.data[start:r.offset:r.offset]
}
