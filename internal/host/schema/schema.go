// Package schema validates records of the collections that views serve, directly on their DAG-CBOR
// encoding. Unknown fields and unknown members of open unions are allowed, as in Lexicon.
// The package has no mutable state.
package schema

import (
	"fmt"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
)

// maxRenderedBytes is the size of the largest record that a view renders.
const maxRenderedBytes = 64 << 10

type recordSchema struct {
	isRendered bool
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
	if schema.isRendered && len(record) > maxRenderedBytes {
		return fmt.Errorf("has %d bytes; the limit is %d, because views do not show a larger one", len(record), maxRenderedBytes)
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
