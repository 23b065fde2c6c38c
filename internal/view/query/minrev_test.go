package query

import (
	"slices"
	"testing"

	"mumble.social/mumble/internal/view/query/endpoint"
)

// Mumble-Repo-Rev has the syntax of Mumble-Min-Rev, so that a client can send it back.
func FuzzParseMinRevs(f *testing.F) {
	f.Add("did:web:a.test=3jzfcijpj2z2a, did:web:b.test = 3jzfcijpj2z2b,,did:web:a.test=3jzfcijpj2z2c")
	f.Fuzz(func(t *testing.T, header string) {
		requirements, err := parseMinRevs(nil, header)
		if err != nil {
			return
		}
		requirements = slices.DeleteFunc(requirements, func(r minRev) bool { return r.rev == 0 })
		var revs []endpoint.RepoRev
		for _, requirement := range requirements {
			revs = append(revs, endpoint.RepoRev{DID: requirement.did, Rev: requirement.rev})
		}
		if reparsed, err := parseMinRevs(nil, string(appendRepoRevs(nil, revs))); err != nil || !slices.Equal(reparsed, requirements) {
			t.Fatalf("header %q parses to %v, and after formatting to %v, %v", header, requirements, reparsed, err)
		}
	})
}
