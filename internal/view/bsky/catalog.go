package bsky

import (
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// HasRecordView reports whether record is a feed generator, list, starter pack or labeler with the
// fields that its view requires.
func HasRecordView(record *viewstate.Record) bool {
	value := dagcbor.Value(record.Value)
	if !IsPresentable(value) {
		return false
	}
	switch record.Collection() {
	case GeneratorCollection:
		_, err := ids.ParseDID(value.Get("did").Text())
		return err == nil
	case ListCollection:
		return value.Get("name").Text() != "" && value.Get("purpose").Text() != ""
	}
	return record.Collection() == StarterPackCollection || record.Path == LabelerCollection+"/self"
}

// GetCreatorKey returns the key in IndexCreations of an account's records in collection.
func GetCreatorKey(did ids.DID, collection string) string { return string(did) + "/" + collection }

func extractCreator(record viewstate.Record, emit emitFunc) {
	if HasRecordView(&record) {
		emit(GetCreatorKey(record.DID, record.Collection()), nil)
	}
}

func extractCatalogTerms(record viewstate.Record, emit emitFunc) {
	if HasRecordView(&record) {
		emit(AttributeKind.FormatTerm(record.Collection()), nil)
		extractNameTerms(record, emit)
	}
}
