package dagcbor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"unicode/utf8"

	ipfscid "github.com/ipfs/go-cid"

	"mumble.social/mumble/internal/atproto/cid"
)

// MaxDepth is the greatest number of nested arrays and maps in one value.
const MaxDepth = 64

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed DAG-CBOR")

var majorNames = [8]string{"an integer", "an integer", "bytes", "text", "an array", "a map", "a link", "a simple value"}

// Reader decodes items in sequence. Returned slices alias the input. The first error is kept: every later read
// returns a zero value, so a caller checks Err or Finish once. A Reader is not safe for concurrent use.
type Reader struct {
	data   []byte
	offset int // Equals len(data) after an error.
	err    error
	// allowsFloats makes validateValue accept finite floats.
	allowsFloats bool
}

// NewReader returns a reader at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Validate checks that block is exactly one canonical value of at most MaxDepth levels.
func Validate(block []byte) error {
	reader := NewReader(block)
	reader.validateValue(0)
	return reader.Finish()
}

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Offset returns the number of bytes consumed.
func (r *Reader) Offset() int { return r.offset }

// Finish returns the first error, or an error if input remains.
func (r *Reader) Finish() error {
	if r.offset < len(r.data) {
		r.Fail(fmt.Errorf("%d trailing bytes", len(r.data)-r.offset))
	}
	return r.err
}

// Fail records cause as the reader's error, unless cause is nil or the reader has already failed.
func (r *Reader) Fail(cause error) {
	if cause != nil && r.err == nil {
		r.err = fmt.Errorf("%w at offset %d: %w", ErrMalformed, r.offset, cause)
		r.offset = len(r.data)
	}
}

// Consume skips the encoded bytes and returns true if the input continues with them.
func (r *Reader) Consume(encoded string) bool {
	if rest := r.data[r.offset:]; len(rest) < len(encoded) || string(rest[:len(encoded)]) != encoded {
		return false
	}
	r.offset += len(encoded)
	return true
}

// Expect consumes the encoded bytes, such as a map key of a fixed schema, or fails.
func (r *Reader) Expect(encoded string) {
	rest := r.data[r.offset:]
	matches := len(rest) >= len(encoded)
	for index := 0; matches && index < len(encoded); index++ {
		matches = rest[index] == encoded[index]
	}
	if matches {
		r.offset += len(encoded)
	} else if r.err == nil {
		r.Fail(fmt.Errorf("expected %q, found %q", encoded, string(rest[:min(len(rest), len(encoded))])))
	}
}

// readHeader consumes a header of the major type and returns its argument, which must be minimally encoded.
func (r *Reader) readHeader(major byte) uint64 {
	rest := r.data[r.offset:]
	if len(rest) == 0 || rest[0]&majorMask != major {
		r.failType(majorNames[major>>5])
		return 0
	}
	info := rest[0] &^ majorMask
	if info < 24 {
		r.offset++
		return uint64(info)
	}
	width := 1 << (info - 24)
	if width > 8 || len(rest) <= width {
		r.Fail(errors.New("indefinite or truncated length"))
		return 0
	}
	var argument uint64
	for _, digit := range rest[1 : 1+width] {
		argument = argument<<8 | uint64(digit)
	}
	if argument < 24 || argument>>(4*width) == 0 && width > 1 {
		r.Fail(fmt.Errorf("value %d is not minimally encoded", argument))
		return 0
	}
	r.offset += 1 + width
	return argument
}

func (r *Reader) failType(expected string) {
	switch {
	case r.err != nil:
	case r.offset == len(r.data):
		r.Fail(fmt.Errorf("expected %s, found the end of input", expected))
	default:
		r.Fail(fmt.Errorf("expected %s, found byte %#02x", expected, r.data[r.offset]))
	}
}

// readLength reads a header whose argument counts items of at least one byte, so the input bounds it.
func (r *Reader) readLength(major byte) int {
	length := r.readHeader(major)
	if remaining := len(r.data) - r.offset; length > uint64(remaining) {
		r.Fail(fmt.Errorf("length %d exceeds the %d remaining bytes", length, remaining))
		return 0
	}
	return int(length)
}

func (r *Reader) readString(major byte) []byte {
	if rest := r.data[r.offset:]; len(rest) > 24 && rest[0]-major < 24 { // A length in the first byte is the common case.
		end := 1 + int(rest[0]-major)
		r.offset += end
		return rest[1:end:end]
	}
	length := r.readLength(major)
	r.offset += length
	return r.data[r.offset-length : r.offset : r.offset]
}

// ReadMapHeader returns a map's entry count. Read each key with ReadKey.
func (r *Reader) ReadMapHeader() int { return r.readLength(majorMap) }

// ReadArrayHeader returns an array's item count, which does not exceed the remaining input length.
func (r *Reader) ReadArrayHeader() int { return r.readLength(majorArray) }

// ReadBytes reads a byte string.
func (r *Reader) ReadBytes() []byte { return r.readString(majorBytes) }

// ReadText reads a text string and checks that it is UTF-8.
func (r *Reader) ReadText() []byte {
	text := r.readString(majorText)
	if !utf8.Valid(text) {
		r.Fail(errors.New("text is not valid UTF-8"))
		return nil
	}
	return text
}

// ReadKey reads a map key and checks that it sorts after previous, which is nil for a map's first key.
func (r *Reader) ReadKey(previous []byte) []byte {
	key := r.ReadText()
	if r.err == nil && previous != nil && (len(key) < len(previous) || len(key) == len(previous) && string(key) <= string(previous)) {
		r.Fail(fmt.Errorf("map key %.40q is repeated or out of order after %.40q", string(key), string(previous)))
		return nil
	}
	return key
}

// ReadInt reads a signed 64-bit integer.
func (r *Reader) ReadInt() int64 {
	major := byte(majorUnsigned)
	if r.offset < len(r.data) && r.data[r.offset]&majorMask == majorNegative {
		major = majorNegative
	}
	argument := r.readHeader(major)
	if argument > math.MaxInt64 {
		r.Fail(errors.New("integer is outside the signed 64-bit range"))
		return 0
	}
	if major == majorNegative {
		return ^int64(argument)
	}
	return int64(argument)
}

// ReadBool reads a boolean.
func (r *Reader) ReadBool() bool {
	if r.Consume("\xf5") {
		return true
	}
	if !r.Consume("\xf4") {
		r.failType("a boolean")
	}
	return false
}

// ReadNull consumes the next item and returns true if it is null. Otherwise it consumes nothing.
func (r *Reader) ReadNull() bool {
	if r.offset == len(r.data) || r.data[r.offset] != encodedNull {
		return false
	}
	r.offset++
	return true
}

// ReadLink reads a link in one of the formats that package cid supports.
func (r *Reader) ReadLink() (link cid.CID) {
	r.ReadLinkInto(&link)
	return link
}

// ReadLinkInto is ReadLink without a copy of the result. On error it leaves link unchanged.
func (r *Reader) ReadLinkInto(link *cid.CID) {
	rest := r.data[r.offset:]
	if len(rest) < LinkSize || string(rest[:len(linkPrefix)]) != linkPrefix || !link.SetBytes((*[cid.Size]byte)(rest[len(linkPrefix):])) {
		r.failType("a link with a SHA-256 DAG-CBOR or raw CID")
		return
	}
	r.offset += LinkSize
}

// ReadNullableLink reads a link, or null as the undefined CID.
func (r *Reader) ReadNullableLink() (link cid.CID) {
	if !r.ReadNull() {
		r.ReadLinkInto(&link)
	}
	return link
}

// readAnyLink reads a link with any codec and hash, as records of other implementations may contain, and returns the binary CID.
func (r *Reader) readAnyLink() []byte {
	if tag := r.readHeader(majorTag); tag != linkTag {
		r.Fail(fmt.Errorf("tag %d is not allowed", tag))
	}
	content := r.ReadBytes()
	if len(content) == 0 || content[0] != 0 {
		r.Fail(errors.New("link does not start with a zero byte"))
		return nil
	}
	if _, err := cid.FromBytes(content[1:]); err != nil {
		_, err = ipfscid.Cast(content[1:])
		r.Fail(err)
	}
	return content[1:]
}

// ReadValue validates the next value, whatever its type, and returns its encoding.
func (r *Reader) ReadValue() Value {
	start := r.offset
	r.validateValue(0)
	if r.err != nil {
		return nil
	}
	return r.data[start:r.offset:r.offset]
}

func (r *Reader) validateValue(depth int) {
	kind := Value(r.data[r.offset:]).Kind()
	if depth == MaxDepth && (kind == KindArray || kind == KindMap) {
		r.Fail(errTooDeep)
		return
	}
	switch kind {
	case KindNull, KindBool:
		r.offset++
	case KindInt:
		r.ReadInt()
	case KindBytes:
		r.ReadBytes()
	case KindText:
		r.ReadText()
	case KindLink:
		r.readAnyLink()
	case KindArray:
		for count := r.ReadArrayHeader(); count > 0 && r.err == nil; count-- {
			r.validateValue(depth + 1)
		}
	case KindMap:
		var key []byte
		for count := r.ReadMapHeader(); count > 0 && r.err == nil; count-- {
			key = r.ReadKey(key)
			r.validateValue(depth + 1)
		}
	default:
		if !r.allowsFloats {
			r.failType("a value other than a float or undefined")
		} else if value := r.readFloat(); math.IsNaN(value) || math.IsInf(value, 0) {
			r.Fail(fmt.Errorf("float %v is not finite", value))
		}
	}
}

func (r *Reader) readFloat() float64 {
	rest := r.data[r.offset:]
	if len(rest) < floatSize || rest[0] != encodedFloat {
		r.failType("a 64-bit float")
		return 0
	}
	r.offset += floatSize
	return math.Float64frombits(binary.BigEndian.Uint64(rest[1:]))
}

var errTooDeep = fmt.Errorf("nesting exceeds %d levels", MaxDepth)
