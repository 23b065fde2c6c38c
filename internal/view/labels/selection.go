package labels

import (
	"iter"
	"net/http"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// Header names, in canonical form.
const (
	AcceptHeader  = "Atproto-Accept-Labelers"
	ContentHeader = "Atproto-Content-Labelers"
)

// choice is one element of an AcceptHeader.
type choice struct {
	*labeler
	redacts bool
	// isImplied marks a default labeler that the header omits, of whose labels only the takedowns apply.
	isImplied bool
}

// appliesTakedowns is true for every default labeler. The partitions also have its takedowns, but can lack them for a
// time, as after a rebuild, so no read relies on those alone.
func (c choice) appliesTakedowns() bool { return c.redacts || c.isDefault }

type subjectKey struct {
	labeler *labeler
	subject string
}

// VersionSource knows the current versions of records.
type VersionSource interface {
	// HasOtherVersion reports whether the record at uri is known to exist with another CID than version.
	HasOtherVersion(uri string, version cid.CID) bool
}

// Selection gives one request the labels of the labelers that it accepts. Like the query cache, it does no
// I/O during an assembly: it records a miss, and the assembly is repeated after LoadMisses. A nil Selection has no labels.
type Selection struct {
	// Versions must be set for each assembly.
	Versions      VersionSource
	choices       []choice
	contentHeader string
	now           int64 // Unix microseconds.
	// subjects keeps what the request has read, so that its response has one state of each subject.
	subjects map[subjectKey][]renderedLabel
	misses   []subjectKey
}

// Select returns the selection of a request. A view that follows no labeler ignores its header.
func (s *Set) Select(header http.Header) (*Selection, error) {
	if len(s.labelers) == 0 {
		return nil, nil
	}
	choices, err := s.parseHeader(header[AcceptHeader])
	if len(choices) == 0 {
		return nil, err
	}
	var elements []string
	for _, chosen := range choices {
		switch {
		case chosen.appliesTakedowns() && chosen.isStarting.Load():
			return nil, xrpc.Unavailable("this node has just started, and is fetching the takedowns of the labeler %s", chosen.did)
		case !chosen.isComplete() || chosen.isImplied:
		case chosen.redacts:
			elements = append(elements, string(chosen.did)+";redact")
		default:
			elements = append(elements, string(chosen.did))
		}
	}
	return &Selection{choices: choices, contentHeader: strings.Join(elements, ", "), now: s.now().UnixMicro()}, nil
}

func (s *Set) parseHeader(values []string) (choices []choice, err error) {
	if values == nil {
		return s.defaults, nil
	}
	for element := range strings.SplitSeq(strings.Join(values, ","), ",") {
		if element = strings.TrimSpace(element); element == "" {
			continue
		}
		didText, parameters, _ := strings.Cut(element, ";")
		did, err := ids.ParseDID(strings.TrimSpace(didText))
		if err != nil {
			return nil, xrpc.InvalidRequest("%s has the element %.256q, expected DID or DID;redact", AcceptHeader, element)
		}
		followed := s.findLabeler(did)
		if followed == nil {
			continue
		}
		index := slices.IndexFunc(choices, func(other choice) bool { return other.labeler == followed })
		if index < 0 {
			index, choices = len(choices), append(choices, choice{labeler: followed})
		}
		for parameter := range strings.SplitSeq(parameters, ";") {
			choices[index].redacts = choices[index].redacts || strings.TrimSpace(parameter) == "redact"
		}
	}
	for _, implied := range s.defaults {
		if !slices.ContainsFunc(choices, func(other choice) bool { return other.labeler == implied.labeler }) {
			choices = append(choices, choice{labeler: implied.labeler, isImplied: true})
		}
	}
	return choices, nil
}

// ContentHeader returns the value of that header. It omits a labeler whose history the node lacks,
// although the labels that have arrived apply.
func (s *Selection) ContentHeader() string { return s.contentHeader }

// listLabels yields the unexpired labels of a DID or of the current version of a record, and whether the request asks for their redaction.
func (s *Selection) listLabels(subject string) iter.Seq2[*renderedLabel, bool] {
	return func(yield func(*renderedLabel, bool) bool) {
		hash := xxhash.Sum64String(subject)
		for _, chosen := range s.choices {
			if !chosen.filter.Load().MayContain(hash) {
				continue
			}
			labels := s.findLabels(subjectKey{chosen.labeler, subject})
			for index := range labels {
				label := &labels[index]
				if s.now >= label.expiresAt || chosen.isImplied && !label.isTakedown || label.version.Defined() && s.Versions.HasOtherVersion(label.uri, label.version) {
					continue
				}
				if !yield(label, chosen.appliesTakedowns() && label.isTakedown) {
					return
				}
			}
		}
	}
}

func (s *Selection) findLabels(key subjectKey) []renderedLabel {
	labels, isFound := s.subjects[key]
	if isFound {
		return labels
	}
	if labels, isFound = key.labeler.cache.GetIfPresent(key.subject); !isFound {
		key.subject = strings.Clone(key.subject) // It becomes a key of the cache, and may be part of a large string.
		s.misses = append(s.misses, key)
	}
	if s.subjects == nil {
		s.subjects = make(map[subjectKey][]renderedLabel)
	}
	s.subjects[key] = labels
	return labels
}

// HasMissed reports whether the assembly must be repeated after LoadMisses.
func (s *Selection) HasMissed() bool { return s != nil && len(s.misses) > 0 }

// LoadMisses reads the subjects that were not cached.
func (s *Selection) LoadMisses() (err error) {
	for _, key := range s.misses {
		if s.subjects[key], err = key.labeler.loadSubject(key.subject, s.now); err != nil {
			return err
		}
	}
	s.misses = nil
	return nil
}

// IsRedacted reports whether a DID or a record URI has a takedown that the request asks the view to apply.
func (s *Selection) IsRedacted(uri string) bool { return s != nil && s.hasRedaction(uri, false) }

// IsProfileRedacted reports whether the account did or its profile record IsRedacted.
func (s *Selection) IsProfileRedacted(did ids.DID) bool {
	return s != nil && s.hasRedaction(string(did), true)
}

func (s *Selection) hasRedaction(uri string, includesProfile bool) bool {
	subject := getSubject(uri)
	for label, isRedacted := range s.listLabels(subject) {
		if isRedacted && (!label.isOfProfile || includesProfile || subject != uri) {
			return true
		}
	}
	return false
}

// AppendLabels appends the JSON of each label of a DID or a record URI, followed by a comma.
func (s *Selection) AppendLabels(dst []byte, subject string) []byte {
	for label := range s.listLabels(subject) {
		dst = append(append(dst, label.json...), ',')
	}
	return dst
}
