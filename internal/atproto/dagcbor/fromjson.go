package dagcbor

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"
)

// FromJSON converts a JSON object to canonical DAG-CBOR. It enforces the data model: no fractions, no duplicate keys,
// and well-formed $link, $bytes, $type and blob objects.
func FromJSON(document []byte) ([]byte, error) { return FromNestedJSON(document, 0) }

// FromNestedJSON is FromJSON for an envelope that holds values at up to envelopeDepth levels, each of which may
// itself have MaxDepth levels.
func FromNestedJSON(document []byte, envelopeDepth int) ([]byte, error) {
	if !utf8.Valid(document) {
		return nil, errors.New("invalid JSON: not valid UTF-8")
	}
	if !json.Valid(document) {
		return nil, fmt.Errorf("invalid JSON: %w", json.Unmarshal(document, new(any)))
	}
	const typicalEntryCount = 12
	t := transcoder{input: document, output: make([]byte, 0, 2*len(document)), entries: make([]mapEntry, 0, typicalEntryCount)}
	if err := t.convertValue(-envelopeDepth); err != nil {
		return nil, err
	}
	if Value(t.output).Kind() != KindMap {
		return nil, errors.New("the top-level value must be an object")
	}
	return t.output, nil
}

// transcoder converts JSON that is known to be valid, in one pass and without an intermediate tree.
type transcoder struct {
	input   []byte // The unread part.
	output  []byte
	entries []mapEntry // A stack of the entries of the open objects.
}

// mapEntry locates an encoded key and its value in transcoder.output.
type mapEntry struct{ start, valueStart, end int }

// peekToken skips white space and separators, and returns the first byte of the next token.
func (t *transcoder) peekToken() byte {
	for t.input[0] <= ' ' || t.input[0] == ',' || t.input[0] == ':' {
		t.input = t.input[1:]
	}
	return t.input[0]
}

func (t *transcoder) consume(length int) (token []byte) {
	token, t.input = t.input[:length], t.input[length:]
	return token
}

func (t *transcoder) convertValue(depth int) (err error) {
	switch t.peekToken() {
	case '"':
		return t.convertString()
	case '{':
		return t.convertObject(depth)
	case '[':
		return t.convertArray(depth)
	}
	length := bytes.IndexAny(t.input, ",]} \t\r\n")
	if length < 0 {
		length = len(t.input)
	}
	switch token := t.consume(length); token[0] {
	case 'n':
		t.output = AppendNull(t.output)
	case 't', 'f':
		t.output = AppendBool(t.output, token[0] == 't')
	default:
		t.output, err = appendNumber(t.output, json.Number(token))
	}
	return err
}

func (t *transcoder) convertString() error {
	end := 1 + bytes.IndexByte(t.input[1:], '"')
	if bytes.IndexByte(t.input[:end], '\\') < 0 {
		t.output = AppendText(t.output, t.consume(end + 1)[1:end])
		return nil
	}
	for end = 1; t.input[end] != '"'; end++ {
		if t.input[end] == '\\' {
			end++
		}
	}
	quoted := t.consume(end + 1)
	if hasUnpairedSurrogate(quoted) {
		return errUnpairedSurrogate
	}
	var text string
	err := json.Unmarshal(quoted, &text)
	t.output = AppendText(t.output, text)
	return err
}

var errUnpairedSurrogate = errors.New("a string has an escape of an unpaired UTF-16 surrogate")

// hasUnpairedSurrogate finds the escapes in a valid JSON string that encoding/json would replace with U+FFFD.
func hasUnpairedSurrogate(quoted []byte) bool {
	expectsLow := false
	for index := 0; index < len(quoted); index++ {
		var unit uint64
		if quoted[index] == '\\' {
			if index++; quoted[index] == 'u' {
				unit, _ = strconv.ParseUint(string(quoted[index+1:index+5]), 16, 16) // The JSON is valid.
				index += 4
			}
		}
		const mask, high, low = 0xfc00, 0xd800, 0xdc00
		if (unit&mask == low) != expectsLow {
			return true
		}
		expectsLow = unit&mask == high
	}
	return false
}

func (t *transcoder) convertArray(depth int) error {
	if depth >= MaxDepth {
		return errTooDeep
	}
	start, itemCount := len(t.output), 0
	for t.consume(1); t.peekToken() != ']'; itemCount++ {
		if err := t.convertValue(depth + 1); err != nil {
			return err
		}
	}
	t.consume(1)
	var header [9]byte
	t.output = slices.Insert(t.output, start, AppendArrayHeader(header[:0], itemCount)...)
	return nil
}

// convertObject enters one level beyond MaxDepth, because a link or bytes there is no map.
func (t *transcoder) convertObject(depth int) (err error) {
	if depth > MaxDepth {
		return errTooDeep
	}
	start, firstEntry := len(t.output), len(t.entries)
	for t.consume(1); t.peekToken() != '}'; {
		entry := mapEntry{start: len(t.output)}
		if err := t.convertString(); err != nil {
			return err
		}
		entry.valueStart = len(t.output)
		key := Value(t.output[entry.start:]).TextBytes()
		if err := t.convertValue(depth + 1); err != nil {
			return fmt.Errorf("%.40q: %w", key, err)
		}
		entry.end = len(t.output)
		t.entries = append(t.entries, entry)
	}
	t.consume(1)
	entries := t.entries[firstEntry:]
	t.entries = t.entries[:firstEntry]
	for _, entry := range entries {
		if key := Value(t.output[entry.start:]).TextBytes(); string(key) == "$link" || string(key) == "$bytes" {
			text := Value(t.output[entry.valueStart:entry.end])
			if len(entries) != 1 || text.Kind() != KindText {
				return newWrapperError(string(key))
			}
			t.output, err = appendWrappedText(t.output[:start], string(key), text.Text())
			return err
		}
	}
	if depth == MaxDepth {
		return errTooDeep
	}
	return t.finishMap(start, entries)
}

// finishMap replaces the entries, which fill the output from start, by a canonical map.
func (t *transcoder) finishMap(start int, entries []mapEntry) error {
	// The encodings of keys begin with their lengths, so their byte order is the canonical order.
	compareKeys := func(a, b mapEntry) int {
		return bytes.Compare(t.output[a.start:a.valueStart], t.output[b.start:b.valueStart])
	}
	slices.SortFunc(entries, compareKeys)
	end := len(t.output)
	t.output = AppendMapHeader(t.output, len(entries))
	for index, entry := range entries {
		if index > 0 && compareKeys(entries[index-1], entry) == 0 {
			return fmt.Errorf("the key %.40q occurs twice", Value(t.output[entry.start:]).TextBytes())
		}
		t.output = append(t.output, t.output[entry.start:entry.end]...)
	}
	t.output = append(t.output[:start], t.output[end:]...)
	return checkTypedObject(t.output[start:])
}
