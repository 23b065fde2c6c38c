package dagcbor

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"unicode/utf8"
)

func FuzzFromJSONAgreesWithMarshal(f *testing.F) {
	for _, document := range []string{
		` {"b" : [1, -2e1, 1.50E2, -0.0, true, false, null, {}, []], "aa":{"$bytes":"AA=="}, "\u0061":"\"\\\ud83d\ude00"} `,
		`{"$type":"blob","size":1,"mimeType":"a","ref":{"$link":"bafkreiccldh766hwcnuxnf2wh6jgzepf2nlu2lvcllt63eww5p6chi4ity"}}`,
		`{"` + strings.Repeat("k", 24) + `":[` + strings.Repeat("0,", 24) + `0],"z":""}`,
		strings.Repeat(`{"a":`, MaxDepth) + `{"$bytes":""}` + strings.Repeat("}", MaxDepth),
		`{"a":1,"a":2}`, `{"a":1.5}`, `1`, `{"$link":1}`,
	} {
		f.Add([]byte(document))
	}
	f.Fuzz(func(t *testing.T, document []byte) {
		actual, err := FromJSON(document)
		var object map[string]any
		decoder := json.NewDecoder(bytes.NewReader(document))
		decoder.UseNumber()
		isObject := utf8.Valid(document) && json.Valid(document) && decoder.Decode(&object) == nil && object != nil
		expected, expectedError := Marshal(object)
		if !isObject || expectedError != nil || Value(expected).Kind() != KindMap {
			expected = nil
		}
		// encoding/json keeps the last of several equal keys, and replaces unpaired surrogates. FromJSON rejects both.
		hasDuplicateKey := err != nil && countObjectKeys(object) < countDocumentKeys(document)
		if !bytes.Equal(actual, expected) && !hasDuplicateKey && !errors.Is(err, errUnpairedSurrogate) {
			t.Errorf("FromJSON(%q) = %x, %v, expected %x", document, actual, err, expected)
		}
	})
}

func countObjectKeys(object map[string]any) int {
	document, _ := json.Marshal(object) // Decoded JSON can be encoded.
	return countDocumentKeys(document)
}

// countDocumentKeys counts the colons outside strings.
func countDocumentKeys(document []byte) (count int) {
	inString := false
	for index := 0; index < len(document); index++ {
		switch character := document[index]; {
		case character == '\\':
			index++
		case character == '"':
			inString = !inString
		case character == ':' && !inString:
			count++
		}
	}
	return count
}
