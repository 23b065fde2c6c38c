package accounts

import (
	"context"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/netclient"
)

// historyTimeout keeps the account page usable while the directory hangs.
const historyTimeout = 2 * time.Second

// otherHosts are the hosts at which a deletion on this one leaves the account's data.
type otherHosts struct {
	DID ids.DID
	// Current is set if this host has only a copy: one from before a move, or one for a move that is not published.
	Current string
	// Former and IsFormerUnknown are set only if Current is not. A did:web has no history, and the directory can be unavailable.
	Former          []string
	IsFormerUnknown bool
}

func (s *Service) findOtherHosts(ctx context.Context, account *state.Repo) otherHosts {
	hosts := otherHosts{DID: account.DID}
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	history, err := s.FetchHistory(ctx, account.DID)
	if err != nil {
		if account.OtherHost() != s.PublicURL {
			hosts.Current = account.OtherHost()
		}
		hosts.IsFormerUnknown = hosts.Current == ""
		return hosts
	}
	for index, operation := range slices.Backward(history.Operations) {
		host, err := netclient.NormalizeURL(operation.Data.Host())
		if err != nil || host == s.PublicURL || slices.Contains(hosts.Former, host) {
			continue
		}
		if index == len(history.Operations)-1 && account.IsFenced() { // What accepts writes may be the only copy, under a former URL of this host.
			hosts.Current = host
			break
		}
		hosts.Former = append(hosts.Former, host)
	}
	return hosts
}

// describeDeletion says what the deletion of account on this host has removed.
func (h otherHosts) describeDeletion(account *state.Repo) string {
	switch {
	case h.Current == "":
		return "Your account has been deleted."
	case account.IsLeaving():
		return "The copy on this host has been deleted. Your account has moved to " + h.Current + ", and stays there."
	}
	return "The copy on this host has been deleted. Your account stays on " + h.Current + "."
}
