package moderation

import (
	"cmp"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/store"
)

// MethodListAccounts returns the accounts that match a selection, in the order of their DIDs.
const MethodListAccounts = "social.mumble.admin.listAccounts"

// StatusActive is the status of an account that has none of package hostapi.
const StatusActive = "active"

const (
	maxAccountPageSize = 1000
	// maxScannedAccounts bounds the work for one page, which can therefore be empty and still have a cursor.
	maxScannedAccounts = 50_000
)

// Account is an element of AccountPage.
type Account struct {
	DID    ids.DID `json:"did"`
	Handle string  `json:"handle,omitempty"`
	Email  string  `json:"email,omitempty"`
	Status string  `json:"status"`
	state.Signup
	RecordCount int64  `json:"recordCount"`
	TakedownRef string `json:"takedownRef,omitempty"`
}

// AccountPage is the output of MethodListAccounts.
type AccountPage struct {
	Accounts []Account `json:"accounts"`
	Cursor   string    `json:"cursor,omitempty"`
}

// selection matches an account that meets every condition that is set. A list needs one matching element.
type selection struct {
	createdAfter, createdBefore time.Time
	inviteCodes                 []string
	networks                    []netip.Prefix

	statuses, takedownRefs        []string
	handlePatterns, emailPatterns []*regexp.Regexp
}

func parseSelection(query url.Values) (s selection, err error) {
	for name := range query { // An ignored condition would select too many accounts.
		if !slices.Contains(strings.Fields("createdAfter createdBefore inviteCode signupNetwork status takedownRef handle email limit cursor"), name) {
			return s, xrpc.InvalidRequest("%.40q is not a parameter of %s", name, MethodListAccounts)
		}
		if name != "cursor" && slices.ContainsFunc(query[name], func(value string) bool { return strings.TrimSpace(value) == "" }) {
			return s, xrpc.InvalidRequest("the parameter %s is empty", name)
		}
		if strings.HasPrefix(name, "created") && len(query[name]) > 1 {
			return s, xrpc.InvalidRequest("the parameter %s has %d values, expected one", name, len(query[name]))
		}
	}
	readLowercase := func(name string) (values []string) {
		for _, value := range query[name] {
			values = append(values, strings.ToLower(strings.TrimSpace(value)))
		}
		return values
	}
	s = selection{inviteCodes: readLowercase("inviteCode"), statuses: readLowercase("status"), takedownRefs: query["takedownRef"]}
	if s.handlePatterns, err = compilePatterns(query["handle"], "@"); err != nil {
		return s, err
	}
	if s.emailPatterns, err = compilePatterns(query["email"], ""); err != nil {
		return s, err
	}
	statuses := []string{StatusActive, hostapi.StatusTakendown, hostapi.StatusDeactivated, hostapi.StatusDesynchronized}
	for _, status := range s.statuses {
		if !slices.Contains(statuses, status) {
			return s, xrpc.InvalidRequest("status=%.40q is not one of %s", status, strings.Join(statuses, ", "))
		}
	}
	for _, text := range readLowercase("signupNetwork") {
		network, err := ParseNetwork(text)
		if err != nil {
			return s, xrpc.InvalidRequest("signupNetwork=%.60q is neither an IP address nor a prefix such as 203.0.113.0/24", text)
		}
		s.networks = append(s.networks, network)
	}
	if s.createdAfter, err = xrpc.ParseTime(query, "createdAfter"); err == nil {
		s.createdBefore, err = xrpc.ParseTime(query, "createdBefore")
	}
	return s, err
}

// ParseNetwork accepts a prefix or a single address.
func ParseNetwork(text string) (netip.Prefix, error) {
	if address, err := netip.ParseAddr(text); err == nil {
		return address.Unmap().Prefix(address.Unmap().BitLen())
	}
	return netip.ParsePrefix(text)
}

func matchesAny[Condition any](conditions []Condition, matches func(Condition) bool) bool {
	return len(conditions) == 0 || slices.ContainsFunc(conditions, matches)
}

// requiresSignup reports whether an account without a state.Signup cannot match.
func (s selection) requiresSignup() bool {
	return !s.createdAfter.IsZero() || !s.createdBefore.IsZero() || len(s.inviteCodes)+len(s.networks) > 0
}

func (s selection) matchesSignup(signup state.Signup) bool {
	if signup.CreatedAt.Before(s.createdAfter) || !s.createdBefore.IsZero() && !signup.CreatedAt.Before(s.createdBefore) ||
		!matchesAny(s.inviteCodes, func(text string) bool { return administration.MatchesInvite(text, signup.InviteCode) }) {
		return false
	}
	if len(s.networks) == 0 {
		return true
	}
	address, _ := ParseNetwork(signup.Address) // An erased address overlaps nothing.
	return slices.ContainsFunc(s.networks, address.Overlaps)
}

// describeMatch returns nil unless found, which may be nil, meets every condition.
func (s service) describeMatch(selected selection, found *state.Repo) (*Account, error) {
	if found == nil || found.IsDeleted() {
		return nil, nil
	}
	did := found.DID
	account := &Account{DID: did, Handle: found.Handle, Email: found.Email, Status: cmp.Or(found.Status(), StatusActive), RecordCount: found.RecordCount}
	if !matchesAny(selected.statuses, func(status string) bool { return status == account.Status }) ||
		!matchesPattern(selected.handlePatterns, account.Handle) || !matchesPattern(selected.emailPatterns, account.Email) {
		return nil, nil
	}
	if found.Takendown {
		details, err := s.Store.ReadDetails(did)
		if err != nil {
			return nil, err
		}
		account.TakedownRef = details.TakedownRef
	}
	if !matchesAny(selected.takedownRefs, func(ref string) bool { return ref == account.TakedownRef }) {
		return nil, nil
	}
	var err error
	account.Signup, err = s.Store.ReadSignup(did)
	if err != nil || selected.requiresSignup() && (account.CreatedAt.IsZero() || !selected.matchesSignup(account.Signup)) {
		return nil, err
	}
	return account, nil
}

func (s service) listAccounts(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	selected, selectionError := parseSelection(query)
	limit, err := xrpc.ParseLimit(query, maxAccountPageSize, maxAccountPageSize)
	if err := cmp.Or(selectionError, err); err != nil {
		return err
	}
	page, scannedCount := AccountPage{Accounts: []Account{}}, 0
	visit := func(did ids.DID, isCandidate bool) error {
		if isCandidate {
			account, err := s.describeMatch(selected, s.Store.GetRepo(did))
			if err != nil {
				return err
			}
			if account != nil {
				page.Accounts = append(page.Accounts, *account)
			}
		}
		if scannedCount++; len(page.Accounts) == limit || scannedCount == maxScannedAccounts {
			page.Cursor = string(did)
			return store.ErrStopScan
		}
		return nil
	}
	if selected.requiresSignup() {
		err = s.Store.ScanSignups(query.Get("cursor"), func(did ids.DID, signup state.Signup) error { return visit(did, selected.matchesSignup(signup)) })
	} else {
		err = s.Store.ScanAccounts(query.Get("cursor"), func(did ids.DID) error { return visit(did, true) })
	}
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, page)
}
