package accounts

import (
	"cmp"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
)

const (
	defaultSearchPageSize = 50
	maxAccountViews       = 100
)

// accountView is com.atproto.admin.defs#accountView.
type accountView struct {
	DID       ids.DID     `json:"did"`
	Handle    string      `json:"handle"`
	Email     string      `json:"email,omitempty"`
	IndexedAt time.Time   `json:"indexedAt"`
	InvitedBy *InviteCode `json:"invitedBy,omitempty"` // Its only use is this account's.
	// The host does not store these two times, and gives that of the account's last change.
	EmailConfirmedAt time.Time `json:"emailConfirmedAt,omitzero"`
	DeactivatedAt    time.Time `json:"deactivatedAt,omitzero"`
}

func (s *Service) buildAccountView(account *state.Repo) (accountView, error) {
	signup, signupError := s.Store.ReadSignup(account.DID)
	details, detailsError := s.Store.ReadDetails(account.DID)
	changedAt, err := s.Store.ReadChangeTime(account.DID)
	if err := cmp.Or(signupError, detailsError, err); err != nil {
		return accountView{}, err
	}
	view := accountView{DID: account.DID, Handle: cmp.Or(account.Handle, "handle.invalid"), Email: account.Email, IndexedAt: signup.CreatedAt}
	if signup.CreatedAt.IsZero() { // The repository was stored at the signup, or at its last import.
		view.IndexedAt = time.Unix(0, int64(account.Storage)).UTC().Truncate(time.Microsecond)
	}
	if details.EmailConfirmed {
		view.EmailConfirmedAt = changedAt.Time().UTC()
	}
	if account.IsDeactivated() {
		view.DeactivatedAt = changedAt.Time().UTC()
	}
	if signup.InviteCode == "" {
		return view, nil
	}
	invite, _, err := s.readInvite(signup.InviteCode)
	invite.Uses, view.InvitedBy = []InviteUse{{account.DID, signup.CreatedAt}}, &invite
	return view, err
}

// buildAccountViews omits the accounts that are nil or deleted.
func (s *Service) buildAccountViews(accounts []*state.Repo) ([]accountView, error) {
	views := []accountView{}
	for _, account := range accounts {
		if account == nil || account.IsDeleted() {
			continue
		}
		view, err := s.buildAccountView(account)
		if err != nil {
			return nil, err
		}
		views = append(views, view)
	}
	return views, nil
}

func (s *Service) getAccountInfo(w http.ResponseWriter, r *http.Request) error {
	account, err := s.Store.FindExistingRepo(r.URL.Query().Get("did"))
	if err != nil {
		return err
	}
	view, err := s.buildAccountView(account)
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, view)
}

func (s *Service) getAccountInfos(w http.ResponseWriter, r *http.Request) error {
	dids := r.URL.Query()["dids"]
	if len(dids) == 0 || len(dids) > maxAccountViews {
		return xrpc.InvalidRequest("dids has %d elements, expected 1 to %d", len(dids), maxAccountViews)
	}
	var accounts []*state.Repo
	for _, did := range dids {
		accounts = append(accounts, s.Store.GetRepo(ids.DID(did)))
	}
	views, err := s.buildAccountViews(accounts)
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, map[string]any{"infos": views})
}

// searchAccounts returns the account with exactly the given email address, and without one every account.
func (s *Service) searchAccounts(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	limit, err := xrpc.ParseLimit(query, defaultSearchPageSize, maxAccountViews)
	if err != nil {
		return err
	}
	var output struct {
		Accounts []accountView `json:"accounts"`
		Cursor   ids.DID       `json:"cursor,omitempty"`
	}
	accounts := make([]*state.Repo, 1)
	if email := normalizeEmail(query.Get("email")); email != "" {
		accounts[0], err = s.Store.FindRepoByKey(state.EmailKey(email))
	} else if accounts, err = s.Store.ListRepos(query.Get("cursor"), limit); len(accounts) == limit {
		output.Cursor = accounts[limit-1].DID
	}
	if err == nil {
		output.Accounts, err = s.buildAccountViews(accounts)
	}
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, output)
}
