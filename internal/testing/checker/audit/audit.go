// Package audit compares what a view serves with an account's signed
// repository, using only public endpoints and an independent implementation.
// Run uses the calling goroutine.
package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/testing/checker/independent"
)

const (
	// MaxExportBytes is the largest repository that is audited; it is held in memory.
	MaxExportBytes = 1 << 30
	maxAttempts    = 10
	maxDifferences = 20
	pageTimeout    = 30 * time.Second
)

// Target names an account, with its current host and key, and a view.
type Target struct {
	DID        string
	SigningKey string // In did:key form.
	HostURL    string
	ViewURL    string
	// IsPartial accepts the view's own list of the collections that it stores. Any view could otherwise evade the audit with one.
	IsPartial bool
}

// Result is the comparison of a view with the repository at one revision.
type Result struct {
	View          string   `json:"view"`
	DID           string   `json:"did"`
	Rev           string   `json:"rev"`
	SignedRoot    string   `json:"signedRoot"`
	ComputedRoot  string   `json:"computedRoot"` // From the records that the view lists.
	RecordCount   int      `json:"recordCount"`
	FeedItemCount int      `json:"feedItemCount"`
	Differences   []string `json:"differences"` // The first 20; empty if the view is faithful.
	// Collections is set if the view says that it stores only these. Only their records are compared then, and no root or feed.
	Collections []string `json:"collections,omitzero"`
	// TakenDown has the paths, or the DID, that the view reports as taken down. They are no difference.
	TakenDown []string `json:"takenDown,omitempty"`
	// Unverified has the URIs of other accounts' posts that the feed shows in another version than the one reposted.
	// Their authors may have edited them, which only an audit of those accounts can tell.
	Unverified []string `json:"unverified,omitempty"`
}

var errRevisionChanged = errors.New("the view is at another revision than the export")

type auditor struct {
	view   xrpc.Client
	export *independent.Export
	result Result
}

// Run audits the view. It starts again if the account writes meanwhile.
func Run(ctx context.Context, client *http.Client, target Target) (Result, error) {
	for attempt := 1; ; attempt++ {
		result, err := runOnce(ctx, client, target)
		if !errors.Is(err, errRevisionChanged) {
			return result, err
		}
		if attempt == maxAttempts {
			return result, fmt.Errorf("%w, in each of %d attempts; repeat the audit when the account writes less often", err, maxAttempts)
		}
	}
}

func runOnce(ctx context.Context, client *http.Client, target Target) (Result, error) {
	export, err := fetchExport(ctx, xrpc.Client{HTTP: client, BaseURL: target.HostURL}, target)
	if err != nil {
		return Result{}, fmt.Errorf("the export from %s: %w", target.HostURL, err)
	}
	a := &auditor{
		view: xrpc.Client{HTTP: client, BaseURL: target.ViewURL, Header: http.Header{
			"Mumble-Min-Rev": {target.DID + "=" + export.Commit.Rev}, "Mumble-Min-Rev-Timeout-Ms": {"5000"},
			"Atproto-Accept-Labelers": {""}, // A default labeler would redact signed posts.
		}},
		export: export,
		result: Result{View: target.ViewURL, DID: target.DID, Rev: export.Commit.Rev, SignedRoot: export.Commit.Data.String(), Differences: []string{}},
	}
	for _, compare := range []func(context.Context) error{a.compareRecords, a.compareAuthorFeed, a.compareFollows} {
		if err := compare(ctx); xrpc.HasErrorName(err, "RepoTakendown") {
			a.result.TakenDown = []string{target.DID}
			break
		} else if err != nil {
			return a.result, fmt.Errorf("view %s: %w", target.ViewURL, err)
		} else if a.result.Collections != nil && !target.IsPartial {
			return a.result, fmt.Errorf("view %s says that it stores only the collections %.200q; if it should, audit it with --partial", target.ViewURL, a.result.Collections)
		} else if a.result.Collections != nil {
			break
		}
	}
	return a.result, nil
}

func fetchExport(ctx context.Context, host xrpc.Client, target Target) (*independent.Export, error) {
	response, err := host.Send(ctx, xrpc.Request{NSID: "com.atproto.sync.getRepo", Params: url.Values{"did": {target.DID}}})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return independent.ReadExport(ctx, http.MaxBytesReader(nil, response.Body, MaxExportBytes), target.DID, target.SigningKey)
}

func (a *auditor) addDifference(format string, args ...any) {
	if len(a.result.Differences) < maxDifferences {
		a.result.Differences = append(a.result.Differences, fmt.Sprintf(format, args...))
	}
}

// visitAll calls visit with the elements of the named array from every page, all of
// which must report the export's revision. It holds one page at a time.
func visitAll[T any](ctx context.Context, a *auditor, nsid string, params url.Values, arrayName string, visit func(T)) (elementCount int, _ error) {
	// A faithful view lists no more than the repository holds, which ends a cycle of cursors.
	for pageCount := 0; pageCount <= len(a.export.Records) && elementCount <= len(a.export.Records); pageCount++ {
		pageCtx, cancel := context.WithTimeout(ctx, pageTimeout)
		var page map[string]json.RawMessage
		response, err := a.view.Send(pageCtx, xrpc.Request{NSID: nsid, Params: params})
		if err == nil {
			err = xrpc.DecodeResponse(response, &page)
		}
		if cancel(); err != nil {
			return 0, err
		}
		if reported := response.Header.Get("Mumble-Repo-Rev"); !strings.Contains(reported, a.result.DID+"="+a.result.Rev) {
			return 0, fmt.Errorf("%w (%q, not %s)", errRevisionChanged, reported, a.result.Rev)
		}
		var pageElements []T
		if err := json.Unmarshal(page[arrayName], &pageElements); err != nil {
			return 0, fmt.Errorf("%q in the response of %s: %w", arrayName, nsid, err)
		}
		for _, element := range pageElements {
			visit(element)
		}
		elementCount += len(pageElements)
		if stored := page["collections"]; stored != nil && arrayName == "records" && json.Unmarshal(stored, &a.result.Collections) != nil {
			return 0, fmt.Errorf(`"collections" in the response of %s is not a list of NSIDs`, nsid)
		}
		var cursor string
		if json.Unmarshal(page["cursor"], &cursor) != nil || cursor == "" {
			break
		}
		params.Set("cursor", cursor)
	}
	return elementCount, nil
}

func (a *auditor) compareRecords(ctx context.Context) error {
	type listedRecord struct {
		Path, CID string
		Takendown bool
	}
	listed := make(map[string]string, len(a.export.Records))
	recordCount, err := visitAll(ctx, a, "social.mumble.view.listRecords", url.Values{"did": {a.result.DID}, "limit": {"1000"}}, "records", func(record listedRecord) {
		if listed[record.Path] = record.CID; record.Takendown {
			a.result.TakenDown = append(a.result.TakenDown, record.Path)
		}
		if signed := a.export.Records[record.Path]; signed != record.CID {
			a.addDifference("the view lists %q with CID %q; the repository has %q", record.Path, record.CID, signed)
		}
	})
	if err != nil {
		return err
	}
	for _, path := range slices.Sorted(maps.Keys(a.export.Records)) {
		collection, _, _ := strings.Cut(path, "/")
		if _, isListed := listed[path]; !isListed && (a.result.Collections == nil || slices.Contains(a.result.Collections, collection)) {
			a.addDifference("the view lacks %q", path)
		}
	}
	if a.result.RecordCount = recordCount; a.result.Collections == nil {
		a.result.ComputedRoot, err = independent.ComputeRoot(listed)
	}
	return err
}
