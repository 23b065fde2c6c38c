package apphost

import (
	"cmp"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/bluesky-social/indigo/atproto/lexicon"
	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/view/viewstate"
)

// bundledLexicons are the protocol's definitions that records refer to, from github.com/bluesky-social/atproto (MIT or Apache-2.0).
//
//go:embed lexicons/*.json
var bundledLexicons embed.FS

// appLexicons holds an app's lexicons, and the bundled ones that they need.
// Invariant: every reference that the validation of an indexed record can follow resolves.
type appLexicons struct {
	catalog   *lexicon.BaseCatalog
	documents []string
	// resolved has the references that have been followed.
	resolved map[string]bool
	// digest identifies the documents that decide which records reach an index.
	digest string
	// collections has each that has a lexicon, with the error of a reference that does not resolve. An indexed one has no error.
	collections map[string]error
	// keyTypes has the "key" of each record's lexicon, unless that is "any".
	keyTypes map[string]string
}

func loadLexicons(declared app.App) (*appLexicons, error) {
	l := &appLexicons{catalog: lexicon.NewBaseCatalog(), resolved: make(map[string]bool), keyTypes: make(map[string]string)}
	var collections []string
	for index, document := range declared.Lexicons {
		file, err := l.addDocument(document)
		if err != nil {
			return nil, fmt.Errorf("lexicon %d: %w", index, err)
		}
		if record, isRecord := file.Defs["main"].Inner.(lexicon.SchemaRecord); isRecord {
			if collections = append(collections, file.ID); record.Key != "any" {
				l.keyTypes[file.ID] = record.Key
			}
		}
	}
	for _, index := range declared.Indexes {
		for _, collection := range l.listValidated(index) {
			if err := l.resolveReference(collection, collection); err != nil {
				return nil, err
			}
		}
	}
	l.digest, l.collections = l.computeDigest(), make(map[string]error)
	for _, collection := range collections {
		l.resolved = make(map[string]bool)
		l.collections[collection] = l.resolveReference(collection, collection)
	}
	return l, nil
}

func (l *appLexicons) addDocument(document string) (file lexicon.SchemaFile, err error) {
	if err := json.Unmarshal([]byte(document), &file); err != nil {
		return file, err
	}
	l.documents = append(l.documents, document)
	return file, l.catalog.AddSchemaFile(file)
}

// listValidated returns the collections of index that have a lexicon.
func (l *appLexicons) listValidated(index app.Index) []string {
	return slices.DeleteFunc(slices.Clone(index.Collections), func(collection string) bool {
		_, err := l.catalog.Resolve(collection)
		return err != nil
	})
}

// resolveReference checks a reference in the lexicon sourceNSID, and those that its definition has.
func (l *appLexicons) resolveReference(sourceNSID, reference string) error {
	nsid, name, _ := strings.Cut(reference, "#")
	nsid = cmp.Or(nsid, sourceNSID)
	fullReference := nsid + "#" + cmp.Or(name, "main")
	if l.resolved[fullReference] {
		return nil
	}
	l.resolved[fullReference] = true
	schema, err := l.catalog.Resolve(fullReference)
	if err != nil {
		if document, readErr := bundledLexicons.ReadFile("lexicons/" + nsid + ".json"); readErr == nil {
			_, _ = l.addDocument(string(document)) // A document that is present already lacks the definition, which Resolve reports.
			schema, err = l.catalog.Resolve(fullReference)
		}
	}
	if err != nil {
		return fmt.Errorf("the lexicon %s refers to %s, which is not defined; add its lexicon to Lexicons", sourceNSID, strings.TrimSuffix(fullReference, "#main"))
	}
	for _, next := range listReferences(schema.Def) {
		if err := l.resolveReference(nsid, next); err != nil {
			return err
		}
	}
	return nil
}

func listReferences(definition any) (references []string) {
	switch definition := definition.(type) {
	case lexicon.SchemaRef:
		return []string{definition.Ref}
	case lexicon.SchemaUnion:
		return definition.Refs
	case lexicon.SchemaArray:
		return listReferences(definition.Items.Inner)
	case lexicon.SchemaRecord:
		return listReferences(definition.Record)
	case lexicon.SchemaObject:
		for _, name := range slices.Sorted(maps.Keys(definition.Properties)) {
			references = append(references, listReferences(definition.Properties[name].Inner)...)
		}
	}
	return references
}

// computeDigest identifies the documents, whatever their order and formatting.
func (l *appLexicons) computeDigest() string {
	var canonical []string
	for _, document := range l.documents {
		var value any
		_ = json.Unmarshal([]byte(document), &value) // addDocument has parsed it.
		encoded, _ := json.Marshal(value)
		canonical = append(canonical, string(encoded))
	}
	if slices.Sort(canonical); len(l.keyTypes) > 0 {
		canonical = append(canonical, "keys") // Earlier releases indexed records with any key.
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Join(canonical, ""))))
}

// validateRecord returns nil for a record of a collection without a lexicon.
func (l *appLexicons) validateRecord(record viewstate.Record) error {
	if _, hasLexicon := l.collections[record.Collection()]; !hasLexicon {
		return nil
	}
	if err := validateRecordKey(l.keyTypes[record.Collection()], path.Base(record.Path)); err != nil {
		return err
	}
	value, err := atdata.UnmarshalCBOR(record.Value)
	if err != nil {
		return err
	}
	return lexicon.ValidateRecord(l.catalog, value, record.Collection(), 0)
}

// validateRecordKey takes the "key" of a record's lexicon, or "" for any key.
func validateRecordKey(keyType, recordKey string) (err error) {
	switch literal, isLiteral := strings.CutPrefix(keyType, "literal:"); {
	case keyType == "tid":
		_, err = syntax.ParseTID(recordKey)
	case keyType == "nsid":
		_, err = syntax.ParseNSID(recordKey)
	case isLiteral && recordKey != literal:
		err = errors.New("it differs from the literal")
	}
	if err != nil {
		return fmt.Errorf("the record key %q is not of the lexicon's type %q: %w", recordKey, keyType, err)
	}
	return nil
}
