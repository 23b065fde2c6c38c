package permission

import (
	"slices"
	"strings"
)

var descriptions = map[string]string{
	"atproto":              "Learn which account you are",
	"transition:generic":   "Create, change and delete any of your records, upload files, and use other services as you",
	"transition:chat.bsky": "Read and send your direct messages",
	"transition:email":     "See your email address",
	"identity:handle":      "Change your handle",
	"identity:*":           "Change your handle and, with a further confirmation, your keys and your host",
}

var accountAttributes = map[string]string{"email": "your email address", "repo": "your whole repository", "status": "whether your account is active"}

// Describe tells the account's owner what the permission allows.
func (p Permission) Describe() string {
	switch p.Resource {
	case ResourceRepo:
		return "Write (" + strings.Join(p.Qualifiers, ", ") + ") records of " + listValues(p.Subjects, "any type")
	case ResourceRPC:
		return "Call " + listValues(p.Subjects, "any method") + " as you, at " + listValues(p.Qualifiers, "any service")
	case ResourceBlob:
		return "Upload files (" + strings.Join(p.Subjects, ", ") + ")"
	case ResourceAccount:
		if slices.Contains(p.Qualifiers, "manage") {
			return "See and change " + accountAttributes[p.Subjects[0]]
		}
		return "See " + accountAttributes[p.Subjects[0]]
	}
	return descriptions[p.String()]
}

func listValues(values []string, wildcardText string) string {
	if slices.Contains(values, wildcard) {
		return wildcardText
	}
	return strings.Join(values, ", ")
}

// MergeSubjects returns an equivalent set with one permission for all the collections, or methods, that have the same qualifiers.
func (s Set) MergeSubjects() (merged Set) {
	indexes := make(map[string]int)
	for _, granted := range s {
		key := granted.Resource + " " + strings.Join(granted.Qualifiers, " ")
		if index, isFound := indexes[key]; isFound && (granted.Resource == ResourceRepo || granted.Resource == ResourceRPC) {
			merged[index].Subjects = append(merged[index].Subjects, granted.Subjects...)
			continue
		}
		granted.Subjects = slices.Clone(granted.Subjects)
		indexes[key], merged = len(merged), append(merged, granted)
	}
	return merged
}
