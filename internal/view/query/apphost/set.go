// Package apphost runs the declarations of package app in a view: it converts their indexes for the
// indexers, and their feeds and queries to endpoints of the query tier. A Set is immutable, and its
// endpoints are safe for concurrent use.
package apphost

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/viewstate"
)

var (
	namePattern      = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,63}$`)
	serviceIDPattern = regexp.MustCompile(`^[A-Za-z0-9_-]{0,64}$`)
)

// Set is the apps of one view. A nil Set has none.
type Set struct {
	apps    []*hostedApp
	indexes []viewstate.Index
}

type hostedApp struct {
	app.App
	indexes  map[string]*hostedIndex
	lexicons *appLexicons
	// ranksEachRequest is set by DisableSharedRankings.
	ranksEachRequest bool
}

// DisableSharedRankings makes each first page of a feed with Rank reflect every write that the node has, for tests. It must precede any other use of the set.
func (s *Set) DisableSharedRankings() {
	for _, hosted := range s.apps {
		hosted.ranksEachRequest = true
	}
}

// NewSet validates apps.
func NewSet(apps ...app.App) (*Set, error) {
	set := &Set{indexes: bsky.Indexes()}
	isTaken := map[string]bool{"service bsky_appview": true, "service bsky_fg": true}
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
	return set, nil
}

// CreateSet is NewSet for the given apps, and then those that --app specifications select.
func CreateSet(specifications []string, factories []app.Factory, apps []app.App) (*Set, error) {
	apps = slices.Clone(apps)
	for _, specification := range specifications {
		if specification == "none" {
			continue
		}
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

// ListServiceIDs returns the ServiceID of each app that has one, with its "#".
func (s *Set) ListServiceIDs() (fragments []string) {
	if s == nil {
		return nil
	}
	for _, hosted := range s.apps {
		if hosted.ServiceID != "" {
			fragments = append(fragments, "#"+hosted.ServiceID)
		}
	}
	return fragments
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
	if check(serviceIDPattern.MatchString(declared.ServiceID), "ServiceID must match %s", serviceIDPattern); declared.ServiceID != "" {
		reserve("service", declared.ServiceID)
	}
	for _, index := range declared.Indexes {
		reserve("index", declared.Name+"/"+index.Name)
		check(index.Name != "" && (index.Extract == nil) != (index.Text == nil) && len(index.Collections) > 0, "index %q needs Name, Collections and Extract, or else Text", index.Name)
		check(index.Text == nil || index.SortKey == nil && !index.Distinct, "index %q has Text, which excludes SortKey and Distinct", index.Name)
		check(index.SortKey != nil || !index.Descending, "index %q is Descending, which requires SortKey", index.Name)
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
	schemas, err := loadLexicons(declared)
	if err != nil {
		return err
	}
	hosted := &hostedApp{App: declared, indexes: make(map[string]*hostedIndex), lexicons: schemas}
	for _, index := range declared.Indexes {
		hosted.indexes[index.Name] = &hostedIndex{Index: index, id: viewstate.IndexID(len(s.indexes))}
		s.indexes = append(s.indexes, convertIndex(declared.Name, index, schemas))
	}
	s.apps = append(s.apps, hosted)
	return nil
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
