package mutation

import (
	"fmt"
	"net/http"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
)

// IsArriving reports whether this host is the destination of a move. A return to a former host begins with the import.
func (m *Mutator) IsArriving(account *state.Repo) (bool, error) {
	switch {
	case !account.IsFenced() || !account.IsDeactivated():
		return false, nil
	case account.IsLeaving():
		return account.HasDeparted() && account.RevisionFloor != 0, nil
	}
	lacksCommits, err := m.store.LacksCommits(account)
	return !lacksCommits || account.OtherHost() != "", err
}

// checkNotMoving refuses a write at either end of a move. The source may have been copied already, and the
// destination's copy may yet be replaced or abandoned.
func (m *Mutator) checkNotMoving(account *state.Repo) error {
	isArriving, err := m.IsArriving(account)
	if err == nil && (account.IsLeaving() || isArriving) {
		return NewMovingError(account)
	}
	return err
}

// NewMovingError returns the refusal of GuardNotMoving.
func NewMovingError(account *state.Repo) error {
	return xrpc.NewError(http.StatusBadRequest, "AccountMigrated",
		"account %s has moved or is moving; write to the host in its DID document, call activateAccount to resume here, or call importRepo first to return", account.DID)
}

// DescribeFormerCopy returns a warning for the owner of an account that has moved away, and otherwise "".
func (m *Mutator) DescribeFormerCopy(account *state.Repo) string {
	if !account.HasDeparted() || account.OtherHost() == "" || account.OtherHost() == m.publicURL {
		return ""
	}
	return fmt.Sprintf("This account has moved to %.300s. %s has only an old copy, and nothing that you change or delete here affects the account there.",
		account.OtherHost(), m.publicURL)
}

// checkNotFormerCopy refuses a method whose response could not carry the warning of DescribeFormerCopy.
func (m *Mutator) checkNotFormerCopy(account *state.Repo) error {
	if warning := m.DescribeFormerCopy(account); warning != "" {
		return xrpc.NewError(http.StatusBadRequest, "AccountMigrated", "%s To change the old copy, use %s/account.", warning, m.publicURL)
	}
	return nil
}
