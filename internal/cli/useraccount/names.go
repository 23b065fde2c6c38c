package useraccount

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/cli/credentials"
	"mumble.social/mumble/internal/sync/identity"
)

const maxConcurrentResolutions = 16

// errUnconfirmedName means that the directory could not say whether a stored handle is still the account's.
var errUnconfirmedName = errors.New("the stored handle could not be confirmed")

// FindStoredAccount returns the stored account that has name as its DID, its handle or the first label of that, or
// nil. An app may have changed a handle, so it asks the directory, and uses the stored handles only if that fails.
func (m *Manager) FindStoredAccount(name string) (*credentials.Account, error) {
	account, err := m.confirmStoredAccount(name)
	if errors.Is(err, errUnconfirmedName) {
		err = nil
	}
	return account, err
}

// confirmStoredAccount also returns the account with errUnconfirmedName.
func (m *Manager) confirmStoredAccount(name string) (*credentials.Account, error) {
	file, err := m.Store.Read()
	if err != nil {
		return nil, err
	}
	if name = NormalizeName(name); strings.HasPrefix(name, "did:") {
		return file.FindAccount(name), nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), keyCheckTimeout)
	defer cancel()
	var resolutions errgroup.Group
	resolutions.SetLimit(maxConcurrentResolutions)
	candidates := file.ListMatches(name)
	if len(candidates) == 0 { // name may be the new handle of any account.
		candidates = file.Accounts
	}
	failures := make([]error, len(candidates))
	for index, account := range candidates {
		resolutions.Go(func() error {
			failures[index] = m.refreshHandle(ctx, account)
			return failures[index]
		})
	}
	if err := resolutions.Wait(); err != nil {
		// An account of a deleted network does not count beside an existing one with the same whole handle.
		getFailure := func(account *credentials.Account) error { return failures[slices.Index(candidates, account)] }
		matches := slices.DeleteFunc(slices.Clone(file.ListMatches(name)), func(account *credentials.Account) bool {
			return slices.Contains(candidates, account) && errors.Is(getFailure(account), plc.ErrNotFound) &&
				slices.ContainsFunc(candidates, func(other *credentials.Account) bool {
					return other.Handle == account.Handle && getFailure(other) == nil
				})
		})
		return selectOnlyAccount(matches), fmt.Errorf("%w: %w", errUnconfirmedName, err)
	}
	return selectOnlyAccount(file.ListMatches(name)), nil
}

// refreshHandle gives account the handle of its DID document, also in the file.
func (m *Manager) refreshHandle(ctx context.Context, account *credentials.Account) error {
	resolved, err := identity.NewResolver(m.Network, m.getDirectory(account).BaseURL).Resolve(ctx, ids.DID(account.DID))
	if err != nil || resolved.Handle == account.Handle {
		return err
	}
	account.Handle = resolved.Handle
	return m.Store.Update(func(file *credentials.File) { file.EnsureAccount(account.DID).Handle = resolved.Handle })
}

// selectOnlyAccount returns nil unless matches has one account. The DID document of a deleted account keeps its
// handle, so a signed-out account does not count beside a signed-in one with the same whole handle.
func selectOnlyAccount(matches []*credentials.Account) *credentials.Account {
	remaining := slices.DeleteFunc(slices.Clone(matches), func(account *credentials.Account) bool {
		return account.AccessToken == "" && slices.ContainsFunc(matches, func(other *credentials.Account) bool {
			return other.AccessToken != "" && other.Handle == account.Handle
		})
	})
	if len(remaining) != 1 {
		return nil
	}
	return remaining[0]
}
