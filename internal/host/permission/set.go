package permission

import (
	"net/http"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// Set is what a session allows.
type Set []Permission

// ParseSet reads scopes that are separated by spaces. As the specification requires, it ignores those
// that are malformed or unknown.
func ParseSet(scopes string) (set Set) {
	for scope := range strings.FieldsSeq(scopes) {
		if parsed, err := Parse(scope); err == nil {
			set = append(set, parsed)
		}
	}
	return set
}

// String is the inverse of ParseSet.
func (s Set) String() string {
	scopes := make([]string, len(s))
	for index, granted := range s {
		scopes[index] = granted.String()
	}
	return strings.Join(scopes, " ")
}

// Access is one use of a resource. The zero value needs no permission.
type Access struct{ Resource, Subject, Qualifier string }

// Require returns a ScopeMissingError unless a permission allows access.
func (s Set) Require(access Access) error {
	if access.Resource == "" || slices.ContainsFunc(s, func(granted Permission) bool { return s.allows(granted, access) }) {
		return nil
	}
	return xrpc.NewError(http.StatusForbidden, "ScopeMissingError", "the session lacks the scope %.500q", formatMissingScope(access))
}

// formatMissingScope returns the narrowest scope that allows access. No scope can name a DID without a service ID, or a
// namespace of methods.
func formatMissingScope(access Access) string {
	subject, qualifier := access.Subject, access.Qualifier
	if access.Resource == ResourceRPC {
		if !isNSID(subject) {
			subject = wildcard
		}
		if !isServiceReference(qualifier) {
			qualifier = wildcard
		}
		if subject == wildcard && qualifier == wildcard {
			if access.isChat() {
				return "transition:generic transition:chat.bsky"
			}
			return "transition:generic"
		}
	}
	return Permission{Resource: access.Resource, Subjects: []string{subject}, Qualifiers: strings.Fields(qualifier)}.String()
}

func (a Access) isChat() bool {
	return a.Resource == ResourceRPC && strings.HasPrefix(strings.ToLower(a.Subject), "chat.bsky.")
}

func (s Set) allows(granted Permission, access Access) bool {
	if granted.Resource == ResourceTransition && access.Resource != ResourceTransition {
		return s.allowsByTransition(granted.Subjects[0], access)
	}
	matchesSubject := func(subject string) bool {
		if access.Resource == ResourceBlob {
			mainType, _, _ := strings.Cut(access.Subject, "/")
			return subject == "*/*" || strings.EqualFold(subject, mainType+"/*") || strings.EqualFold(subject, access.Subject)
		}
		return subject == wildcard || subject == access.Subject
	}
	matchesQualifier := func(qualifier string) bool {
		return qualifier == wildcard || qualifier == "manage" || qualifier == access.Qualifier
	}
	return granted.Resource == access.Resource && slices.ContainsFunc(granted.Subjects, matchesSubject) &&
		(len(granted.Qualifiers) == 0 || slices.ContainsFunc(granted.Qualifiers, matchesQualifier))
}

func (s Set) allowsByTransition(name string, access Access) bool {
	isChat := access.isChat()
	switch name {
	case "generic":
		return access.Resource == ResourceRepo || access.Resource == ResourceBlob || access.Resource == ResourceRPC && !isChat
	case "chat.bsky":
		return isChat && s.Require(Access{Resource: ResourceTransition, Subject: "generic"}) == nil
	}
	return access == ReadEmail
}

// ReadEmail is the access to the account's email address.
var ReadEmail = Access{ResourceAccount, "email", "read"}
