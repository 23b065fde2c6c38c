// Package permission parses and evaluates the OAuth scopes of AT Protocol, which also describe what an
// app password allows. It has no I/O, and its values are immutable.
package permission

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"
)

// The resources of permissions.
const (
	ResourceAtproto    = "atproto" // Authentication only.
	ResourceTransition = "transition"
	ResourceRepo       = "repo"
	ResourceRPC        = "rpc"
	ResourceBlob       = "blob"
	ResourceAccount    = "account"
	ResourceIdentity   = "identity"
	ResourceInclude    = "include" // Names a published set of permissions, and allows nothing by itself.
)

const wildcard = "*"

// Permission is one scope.
type Permission struct {
	Resource string
	// Subjects are the collections, methods, media types or attributes that it covers.
	Subjects []string
	// Qualifiers are the actions or the audience that it covers.
	Qualifiers []string
}

// parameter describes the scope parameter that holds Subjects or Qualifiers.
type parameter struct {
	name                   string
	isValid                func(string) bool
	isOptional, isRepeated bool
	defaults               []string
}

var grammar = map[string]struct{ subject, qualifier parameter }{
	ResourceAtproto:    {},
	ResourceTransition: {subject: parameter{name: "attr", isValid: isOneOf("generic", "chat.bsky", "email")}},
	ResourceRepo: {
		parameter{name: "collection", isValid: orWildcard(isNSID), isRepeated: true},
		parameter{name: "action", isValid: isOneOf(repoActions...), isRepeated: true, defaults: repoActions},
	},
	ResourceRPC:  {parameter{name: "lxm", isValid: orWildcard(isNSID), isRepeated: true}, parameter{name: "aud", isValid: orWildcard(isServiceReference)}},
	ResourceBlob: {subject: parameter{name: "accept", isValid: isMediaRange, isRepeated: true}},
	ResourceAccount: {
		parameter{name: "attr", isValid: isOneOf("email", "repo", "status")},
		parameter{name: "action", isValid: isOneOf("read", "manage"), isRepeated: true, defaults: []string{"read"}},
	},
	ResourceIdentity: {subject: parameter{name: "attr", isValid: isOneOf("handle", wildcard)}},
	ResourceInclude:  {parameter{name: "nsid", isValid: isNSID}, parameter{name: "aud", isValid: isServiceReference, isOptional: true}},
}

var repoActions = []string{"create", "update", "delete"}

// Parse reads one scope, such as "repo:app.bsky.feed.post?action=create".
func Parse(scope string) (Permission, error) {
	head, query, _ := strings.Cut(scope, "?")
	resource, positional, hasPositional := strings.Cut(head, ":")
	params, err := url.ParseQuery(query)
	if name := grammar[resource].subject.name; err == nil && hasPositional {
		if params.Has(name) {
			return Permission{}, fmt.Errorf("scope %.200q gives %s twice", scope, name)
		}
		positional, err = url.PathUnescape(positional)
		params.Set(name, positional)
	}
	if err != nil {
		return Permission{}, fmt.Errorf("scope %.200q: %w", scope, err)
	}
	return New(resource, params)
}

// New returns the permission with the named parameters.
func New(resource string, params url.Values) (p Permission, err error) {
	rules, isKnown := grammar[resource]
	if !isKnown {
		return p, fmt.Errorf("the resource %.100q is unknown", resource)
	}
	for name := range params {
		if name == "" || name != rules.subject.name && name != rules.qualifier.name {
			return p, fmt.Errorf("the resource %s has no parameter %.100q", resource, name)
		}
	}
	p.Resource = resource
	if p.Subjects, err = rules.subject.readValues(params); err != nil {
		return p, err
	}
	p.Qualifiers, err = rules.qualifier.readValues(params)
	if resource == ResourceRPC && slices.Contains(p.Subjects, wildcard) && slices.Contains(p.Qualifiers, wildcard) {
		err = errors.New("lxm and aud cannot both be *")
	}
	return p, err
}

func (p parameter) readValues(params url.Values) ([]string, error) {
	values, isPresent := params[p.name]
	if !isPresent && (p.name == "" || p.isOptional || p.defaults != nil) {
		return p.defaults, nil
	}
	if len(values) == 0 || len(values) > 1 && !p.isRepeated || slices.ContainsFunc(values, func(value string) bool { return !p.isValid(value) }) {
		return nil, fmt.Errorf("the parameter %s has the invalid values %.200q", p.name, values)
	}
	return values, nil
}

// unescaper restores the characters that scopes conventionally leave unescaped.
var unescaper = strings.NewReplacer("%3A", ":", "%2F", "/", "%2A", "*")

// String returns the scope.
func (p Permission) String() string {
	rules, text, params := grammar[p.Resource], p.Resource, url.Values{}
	if len(p.Subjects) == 1 {
		text += ":" + url.PathEscape(p.Subjects[0])
	} else {
		params[rules.subject.name] = p.Subjects
	}
	if !slices.Equal(p.Qualifiers, rules.qualifier.defaults) {
		params[rules.qualifier.name] = p.Qualifiers
	}
	return unescaper.Replace(strings.TrimSuffix(text+"?"+params.Encode(), "?"))
}

func isOneOf(values ...string) func(string) bool {
	return func(value string) bool { return slices.Contains(values, value) }
}

func orWildcard(isValid func(string) bool) func(string) bool {
	return func(value string) bool { return value == wildcard || isValid(value) }
}

func isNSID(text string) bool {
	_, err := syntax.ParseNSID(text)
	return err == nil
}

func isServiceReference(text string) bool {
	did, service, _ := strings.Cut(text, "#")
	_, err := syntax.ParseDID(did)
	return err == nil && service != ""
}

func isMediaRange(text string) bool {
	mainType, subtype, _ := strings.Cut(text, "/")
	isName := func(name string) bool { return name != "" && !strings.ContainsAny(name, "*/ ") }
	return text == "*/*" || isName(mainType) && orWildcard(isName)(subtype)
}

// ManageRepo allows importRepo, and with it the parts of an account that only a move needs.
var ManageRepo = Access{Resource: ResourceAccount, Subject: "repo", Qualifier: "manage"}
