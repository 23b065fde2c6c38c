// Package schema validates records of the collections that views serve, directly on their DAG-CBOR
// encoding. Unknown fields and unknown members of open unions are allowed, as in Lexicon.
// The package has no mutable state.
package schema

import (
	"bytes"
	"fmt"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
)

type recordSchema struct {
	checkKey   func(recordKey string) error
	checkValue rule
}

// IsKnown reports whether collection has a schema.
func IsKnown(collection string) bool {
	_, known := recordSchemas[collection]
	return known
}

// Validate checks a record, which must be valid DAG-CBOR, against the schema of collection.
func Validate(collection, recordKey string, record dagcbor.Value) error {
	schema, known := recordSchemas[collection]
	if !known {
		return fmt.Errorf("this host has no schema for %s", collection)
	}
	if err := schema.checkKey(recordKey); err != nil {
		return err
	}
	return schema.checkValue(record)
}

func checkTIDKey(recordKey string) error {
	if _, err := ids.ParseTID(recordKey); err != nil {
		return fmt.Errorf("rkey: %w", err)
	}
	return nil
}

func checkSelfKey(recordKey string) error {
	if recordKey != "self" {
		return fmt.Errorf("rkey is %q, expected \"self\"", recordKey)
	}
	return nil
}

// BlobReference is a record's claim about a blob.
type BlobReference struct {
	CID      cid.CID
	MimeType string
	Size     int64
}

var encodedBlobType = dagcbor.AppendText(nil, "blob")

// FindBlobs returns the blob references at any depth of a record, which must be valid DAG-CBOR.
func FindBlobs(record dagcbor.Value) []BlobReference {
	if !bytes.Contains(record, encodedBlobType) {
		return nil
	}
	return appendBlobs(nil, record)
}

func appendBlobs(references []BlobReference, value dagcbor.Value) []BlobReference {
	if reference, isBlob := parseBlob(value); isBlob {
		return append(references, reference)
	}
	for _, child := range value.Entries() {
		references = appendBlobs(references, child)
	}
	for child := range value.Items() {
		references = appendBlobs(references, child)
	}
	return references
}

func parseBlob(value dagcbor.Value) (BlobReference, bool) {
	if string(value.Get("$type").TextBytes()) != "blob" {
		return BlobReference{}, false
	}
	reference := BlobReference{CID: value.Get("ref").Link(), MimeType: value.Get("mimeType").Text(), Size: value.Get("size").Int()}
	return reference, reference.CID.Defined()
}
