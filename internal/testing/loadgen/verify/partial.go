package verify

import (
	"slices"
	"strings"

	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/transport"
)

// isUntracked reports whether err, from getRepoStatus, says that a view of selected collections does not track the account.
func isUntracked(view *transport.Service, err error) bool {
	return view.Members[0].Collections != "" && err != nil && strings.Contains(err.Error(), "RepoNotFound")
}

// mayBeUntracked is isUntracked for an account that has no such record, or that is inactive.
func (r *repository) mayBeUntracked(view *transport.Service, err error) bool {
	isSelected := func(key population.Key) bool {
		return slices.Contains(strings.Fields(view.Members[0].Collections), key.Collection())
	}
	account := r.Population.Account(r.id)
	return isUntracked(view, err) && (account.Inactive() || !slices.ContainsFunc(r.Population.ListAllPresent(r.id, account.Head()), isSelected))
}
