package purge

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/moderation"
)

// ListAccounts returns the accounts that the parameters of moderation.MethodListAccounts select, oldest first.
func ListAccounts(ctx context.Context, client xrpc.Client, selection url.Values) ([]moderation.Account, error) {
	accounts, params := []moderation.Account{}, url.Values{}
	maps.Copy(params, selection)
	for {
		var page moderation.AccountPage
		if err := client.Query(ctx, moderation.MethodListAccounts, params, &page); err != nil {
			return nil, err
		}
		if accounts = append(accounts, page.Accounts...); page.Cursor == "" {
			if refs := selection["takedownRef"]; len(accounts) == 0 && strings.Contains(strings.Join(refs, ""), ",") {
				return nil, fmt.Errorf("no account matches --takedown-ref %q; a comma is part of the reference, so repeat the flag for alternatives", refs)
			}
			slices.SortStableFunc(accounts, func(a, b moderation.Account) int { return a.CreatedAt.Compare(b.CreatedAt) })
			return accounts, nil
		}
		params.Set("cursor", page.Cursor)
	}
}

// ParseAccountList returns the first word of each line, without repetitions. It skips empty lines and those that start with #.
func ParseAccountList(text string) (accounts []string) {
	isListed := make(map[string]bool)
	for line := range strings.Lines(text) {
		if words := strings.Fields(line); len(words) > 0 && !strings.HasPrefix(words[0], "#") && !isListed[words[0]] {
			accounts, isListed[words[0]] = append(accounts, words[0]), true
		}
	}
	return accounts
}

// Groupings has the properties by which CountAccounts can group. Each returns "" if the property is unknown.
var Groupings = map[string]func(moderation.Account) string{
	"status":  func(account moderation.Account) string { return account.Status },
	"invite":  func(account moderation.Account) string { return account.InviteCode },
	"ref":     func(account moderation.Account) string { return account.TakedownRef },
	"address": func(account moderation.Account) string { return account.Address },
	"network": formatNetwork,
	"minute":  func(account moderation.Account) string { return FormatTime(account.CreatedAt.Truncate(time.Minute)) },
	"hour":    func(account moderation.Account) string { return FormatTime(account.CreatedAt.Truncate(time.Hour)) },
	"email-domain": func(account moderation.Account) string {
		return account.Email[strings.LastIndexByte(account.Email, '@')+1:]
	},
}

// FormatTime returns "" for the zero time.
func FormatTime(value time.Time) string {
	if value.IsZero() {
		return ""
	}
	return value.UTC().Format(time.RFC3339)
}

// formatNetwork returns the smallest prefix that is routed on the internet.
func formatNetwork(account moderation.Account) string {
	address, err := moderation.ParseNetwork(account.Address)
	if err != nil {
		return ""
	}
	bitCount := 48
	if address.Addr().Is4() {
		bitCount = 24
	}
	return netip.PrefixFrom(address.Addr(), bitCount).Masked().String()
}

// Group is the number of accounts with one value of a property.
type Group struct {
	Value string `json:"value"`
	Count int    `json:"count"`
}

// CountAccounts returns the groups of an element of Groupings, largest first.
func CountAccounts(accounts []moderation.Account, getValue func(moderation.Account) string) []Group {
	counts, groups := make(map[string]int), []Group{}
	for _, account := range accounts {
		counts[getValue(account)]++
	}
	for value, count := range counts {
		groups = append(groups, Group{value, count})
	}
	slices.SortFunc(groups, func(a, b Group) int { return cmp.Or(b.Count-a.Count, strings.Compare(a.Value, b.Value)) })
	return groups
}
