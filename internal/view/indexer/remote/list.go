package remote

import (
	"context"
	"fmt"
	"slices"
)

// ListedMember is one indexer process. It has either a description or an error.
type ListedMember struct {
	URL string `json:"url"`
	*Description
	Error string `json:"error,omitempty"`
}

// ListMembers describes the given members, the other members of their groups, and those of their
// successors. It fails only if none of them answers.
func (c Connector) ListMembers(ctx context.Context, seedURLs []string) ([]ListedMember, error) {
	var members []ListedMember
	addURLs := func(memberURLs []string) {
		for _, memberURL := range memberURLs {
			if !slices.ContainsFunc(members, func(member ListedMember) bool { return member.URL == memberURL }) {
				members = append(members, ListedMember{URL: memberURL})
			}
		}
	}
	addURLs(seedURLs)
	var lastErr error
	for index := 0; index < min(len(members), maxKnownMembers); index++ {
		probeCtx, cancel := context.WithTimeout(ctx, 3*probeTimeout)
		description, err := c.Connect(members[index].URL).Describe(probeCtx)
		cancel()
		if err != nil {
			members[index].Error, lastErr = err.Error(), fmt.Errorf("indexer %s: %w", members[index].URL, err)
			continue
		}
		members[index].Description = &description
		addURLs(description.Members)
		for _, successor := range description.Successors {
			addURLs(successor.Members)
		}
	}
	if !slices.ContainsFunc(members, func(member ListedMember) bool { return member.Description != nil }) {
		return nil, lastErr
	}
	return members, nil
}
