// Package apphost runs the declarations of package app in a view: it converts their indexes for the
// indexers, and their feeds and queries to endpoints of the query tier. A Set is immutable, and its
// endpoints are safe for concurrent use.
package apphost

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/bluesky-social/indigo/atproto/lexicon"
	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/viewstate"
)

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,63}$`)

// Set is the apps of one view. A nil Set has none.
type Set struct {
	apps    []*hostedApp
	indexes []viewstate.Index
}

type hostedApp struct {
	app.App
	indexIDs map[string]viewstate.IndexID
	// schema is the whole view's.
	schema []viewstate.Index
}

// NewSet validates apps.
func NewSet(apps ...app.App) (*Set, error) {
	set := &Set{indexes: bsky.Indexes()}
	isTaken := make(map[string]bool)
	for _, standard := range append(endpoint.ListStandard(), (*Set)(nil).ListEndpoints("", "", nil)...) {
		isTaken["query "+standard.NSID] = true
	}
	for _, declared := range apps {
		err := validateApp(declared, isTaken)
		if err == nil {
			err = set.addApp(declared)
		}
		if err != nil {
			return nil, fmt.Errorf("app %q: %w", declared.Name, err)
		}
	}
	if len(set.indexes) > viewstate.MaxIndexes {
		return nil, fmt.Errorf("the view has %d indexes, expected at most %d", len(set.indexes), viewstate.MaxIndexes)
	}
	for _, hosted := range set.apps {
		hosted.schema = set.indexes
	}
	return set, nil
}

// CreateSet is NewSet for the given apps, and then those that --app specifications select.
func CreateSet(specifications []string, factories []app.Factory, apps []app.App) (*Set, error) {
	apps = slices.Clone(apps)
	for _, specification := range specifications {
		created, err := app.Create(specification, factories)
		if err != nil {
			return nil, err
		}
		apps = append(apps, created)
	}
	return NewSet(apps...)
}

// Indexes returns the view's schema: bsky.Indexes, and then those of the apps.
func (s *Set) Indexes() []viewstate.Index {
	if s == nil {
		return bsky.Indexes()
	}
	return s.indexes
}

// validateApp checks the declaration, and reserves its names in isTaken.
func validateApp(declared app.App, isTaken map[string]bool) error {
	var problems []error
	check := func(isValid bool, format string, args ...any) {
		if !isValid {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	reserve := func(kind, name string) {
		check(!isTaken[kind+" "+name], "the view already has the %s %q", kind, name)
		isTaken[kind+" "+name] = true
	}
	check(namePattern.MatchString(declared.Name), "the name must match %s", namePattern)
	reserve("app", declared.Name)
	for _, index := range declared.Indexes {
		reserve("index", declared.Name+"/"+index.Name)
		check(index.Name != "" && index.Extract != nil && len(index.Collections) > 0, "index %q needs Name, Collections and Extract", index.Name)
		for _, collection := range index.Collections {
			_, err := syntax.ParseNSID(collection)
			check(err == nil, "index %q has the collection %q, which is not an NSID", index.Name, collection)
		}
	}
	for _, feed := range declared.Feeds {
		reserve("feed", feed.Name)
		check(namePattern.MatchString(feed.Name), "the name of feed %q must match %s", feed.Name, namePattern)
		check((feed.Select == nil) != (feed.Rank == nil), "feed %q needs either Select or Rank", feed.Name)
	}
	for _, query := range declared.Queries {
		reserve("query", query.NSID)
		_, err := syntax.ParseNSID(query.NSID)
		check(err == nil && query.Handle != nil, "query %q needs an NSID and Handle", query.NSID)
	}
	return errors.Join(problems...)
}

func (s *Set) addApp(declared app.App) error {
	catalog, err := loadLexicons(declared.Lexicons)
	if err != nil {
		return err
	}
	hosted := &hostedApp{App: declared, indexIDs: make(map[string]viewstate.IndexID)}
	for _, index := range declared.Indexes {
		hosted.indexIDs[index.Name] = viewstate.IndexID(len(s.indexes))
		s.indexes = append(s.indexes, viewstate.Index{
			Name:          declared.Name + "/" + index.Name,
			Version:       index.Version,
			Digest:        hashLexicons(declared.Lexicons),
			Collections:   index.Collections,
			Distinct:      index.Distinct,
			Uncounted:     index.Uncounted,
			ReadsSortTime: true,
			Extract:       bsky.ForValidPaths(newExtractor(index, catalog)),
		})
	}
	s.apps = append(s.apps, hosted)
	return nil
}

// hashLexicons identifies valid JSON documents, whatever their order and formatting. They decide which
// records reach an index, and any of them can be referenced by a record's schema.
func hashLexicons(documents []string) string {
	var canonical []string
	for _, document := range documents {
		var value any
		_ = json.Unmarshal([]byte(document), &value) // loadLexicons has parsed it.
		encoded, _ := json.Marshal(value)
		canonical = append(canonical, string(encoded))
	}
	slices.Sort(canonical)
	return fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Join(canonical, ""))))
}

func loadLexicons(documents []string) (*lexicon.BaseCatalog, error) {
	catalog := lexicon.NewBaseCatalog()
	for index, document := range documents {
		var file lexicon.SchemaFile
		err := json.Unmarshal([]byte(document), &file)
		if err == nil {
			err = catalog.AddSchemaFile(file)
		}
		if err != nil {
			return nil, fmt.Errorf("lexicon %d: %w", index, err)
		}
	}
	return catalog, nil
}

func newExtractor(index app.Index, catalog *lexicon.BaseCatalog) func(viewstate.Record, func(string, []byte)) {
	validated := slices.DeleteFunc(slices.Clone(index.Collections), func(collection string) bool {
		_, err := catalog.Resolve(collection)
		return err != nil
	})
	return func(record viewstate.Record, emit func(string, []byte)) {
		if slices.Contains(validated, record.Collection()) && !isValidRecord(record, catalog) {
			return
		}
		index.Extract(convertRecord(&record), func(key, value string) { emit(key, []byte(value)) })
	}
}

func isValidRecord(record viewstate.Record, catalog *lexicon.BaseCatalog) bool {
	value, err := atdata.UnmarshalCBOR(record.Value)
	return err == nil && lexicon.ValidateRecord(catalog, value, record.Collection(), 0) == nil
}

func convertRecord(record *viewstate.Record) app.Record {
	return app.Record{
		URI:        bsky.FormatURI(record.DID, record.Path),
		DID:        string(record.DID),
		Collection: record.Collection(),
		CID:        record.CID.String(),
		Time:       time.UnixMicro(record.SortTime),
		Value:      record.Value,
	}
}
