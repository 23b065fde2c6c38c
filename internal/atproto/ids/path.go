package ids

import (
	"fmt"
	"strings"
)

const (
	maxCollectionLength = 317
	maxSegmentLength    = 63
	maxRecordKeyLength  = 512
)

// A character's class is its index in pathAlphabet: letters, then digits, then the hyphen, then other punctuation.
const (
	pathAlphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-._:~"
	letterCount  = 52
	hyphenIndex  = 62
)

var pathClasses = buildDigitTable(pathAlphabet)

// ValidatePath checks that path is "<collection NSID>/<record key>". It runs once per record of every commit and
// export, so it uses no regular expression and does not allocate.
func ValidatePath(path string) error {
	collection, recordKey, _ := strings.Cut(path, "/")
	if !isCollection(collection) {
		return fmt.Errorf("invalid record path %.100q: the collection is not an NSID", strings.Clone(path))
	}
	if !isRecordKey(recordKey) {
		return fmt.Errorf("invalid record path %.100q: the record key must be 1 to %d characters of A-Z a-z 0-9 . - _ : ~, other than one or two periods",
			strings.Clone(path), maxRecordKeyLength)
	}
	return nil
}

// ValidateTreeKey checks a path of a signed repository: two non-empty parts of the characters of a record key. It
// admits what hosts wrote under other rules than those of ValidatePath, such as a hyphen in a collection's name.
func ValidateTreeKey(path string) error {
	if collection, recordKey, _ := strings.Cut(path, "/"); !isPathPart(collection) || !isPathPart(recordKey) {
		return fmt.Errorf("invalid record path %.100q: expected two parts of A-Z a-z 0-9 . - _ : ~ around a slash", strings.Clone(path))
	}
	return nil
}

func isCollection(text string) bool {
	if len(text) > maxCollectionLength {
		return false
	}
	for segmentIndex := 0; ; segmentIndex++ {
		length, hasHyphen := 0, false
		for length < len(text) && pathClasses[text[length]] <= hyphenIndex {
			hasHyphen = hasHyphen || text[length] == '-'
			length++
		}
		if length == 0 || length > maxSegmentLength || text[0] == '-' || text[length-1] == '-' {
			return false
		}
		startsWithLetter := pathClasses[text[0]] < letterCount
		if length == len(text) {
			return segmentIndex >= 2 && startsWithLetter && !hasHyphen
		}
		if text[length] != '.' || segmentIndex == 0 && !startsWithLetter {
			return false
		}
		text = text[length+1:]
	}
}

func isRecordKey(text string) bool {
	return isPathPart(text) && text != "." && text != ".." && len(text) <= maxRecordKeyLength
}

func isPathPart(text string) bool {
	for _, character := range []byte(text) {
		if pathClasses[character] == invalidDigit {
			return false
		}
	}
	return text != ""
}
