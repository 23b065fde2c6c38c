// Package textfile reads text files as editors save them. It has no state.
package textfile

import (
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode converts content to UTF-8 according to its byte-order mark, if it has one.
func Decode(content []byte) []byte {
	// The decoders substitute U+FFFD for invalid input instead of failing.
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return text
}

// Read returns the decoded content of the file at path.
func Read(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return Decode(content), err
}
