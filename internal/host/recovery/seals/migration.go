// Package seals is the migration from the releases up to 68e91c97. Those published an encrypted copy of an account, called
// a seal, with each change, and a restored host merged the seals that its relays had stored. This package does that once
// more for a state of such a release. It issues no seal.
package seals

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/preferences"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/netclient"
)

const pageTimeout = time.Minute

// The metadata keys with which 68e91c97 tracked a recovery.
const (
	recoveringName     = "recovering"
	unconfirmedPrefix  = "unconfirmed "   // Followed by the URL of a relay that the host has started without.
	deferredSealPrefix = "deferred seal " // Followed by the DID of an account that has changed since that start.
	lostRotationPrefix = "lost rotation " // Followed by a DID.
)

// IsMergePending reports whether an earlier release has left a recovery from one of relayURLs unfinished.
func IsMergePending(store *state.Store, relayURLs []string) (bool, error) {
	names := []string{recoveringName}
	for _, relayURL := range relayURLs {
		names = append(names, unconfirmedPrefix+relayURL)
	}
	for _, name := range names {
		if row, err := store.ReadRow(state.MetadataKey(name)); row != nil || err != nil {
			return row != nil, err
		}
	}
	return false, nil
}

// EndMerge makes command delete the keys of that recovery.
func EndMerge(command *state.Command) {
	for _, prefix := range []string{recoveringName, unconfirmedPrefix, deferredSealPrefix, lostRotationPrefix, "seal deferral", "rollback proof"} {
		command.DeletePrefix(state.MetadataKey(prefix))
	}
}

// Merge holds the relays' seals that the state does not reflect. It is not safe for concurrent use.
type Merge struct {
	*backend.Backend
	// Incarnation is the highest in any seal.
	Incarnation ids.TID
	// seals holds, for each account, seals of which none reflects another.
	seals map[ids.DID][]*Seal
}

// Fetch reads the seals of every relay. It fails if an answer is an error or incomplete.
func Fetch(ctx context.Context, b *backend.Backend, relayURLs []string) (*Merge, error) {
	m := &Merge{Backend: b, seals: make(map[ids.DID][]*Seal)}
	for _, relayURL := range relayURLs {
		if err := m.readRelay(ctx, hostapi.NewClient(b.Network.HTTP(), relayURL)); err != nil {
			return nil, fmt.Errorf("reading the seals of relay %s: %w", relayURL, err)
		}
	}
	return m, nil
}

// IsEmpty reports whether the state reflects every seal.
func (m *Merge) IsEmpty() bool { return len(m.seals) == 0 }

func (m *Merge) readRelay(ctx context.Context, relay hostapi.Client) (err error) {
	for cursor := ""; ; {
		if relay.XRPC.Token, err = hostapi.NewHostToken(hostapi.MethodListSeals, m.PublicURL, m.Committer.Clock.Now(), m.Store.GetSecrets().RotationKey); err != nil {
			return err
		}
		pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := relay.ListSeals(pageContext, netclient.Hostname(m.PublicURL), cursor)
		cancel()
		if cursor == "" && hostapi.IsUnsupported(err) {
			return nil
		}
		for index := 0; index < len(page.Seals) && err == nil; index++ {
			err = m.addSeal(page.Seals[index])
		}
		if cursor = page.Cursor; err != nil || cursor == "" {
			return err
		}
	}
}

func (m *Merge) addSeal(listed hostapi.ListedSeal) error {
	seal, err := decryptSeal(m.Store.GetSecrets(), listed.DID, listed.Seal)
	if err != nil {
		return nil // This host has not issued it.
	}
	if seal.Extension != nil {
		m.Incarnation = max(m.Incarnation, seal.Extension.Incarnation)
	}
	stored, err := readStoredSeal(m.Store, listed.DID)
	reflectsSeal := func(other *Seal) bool { return other != nil && other.Reflects(seal) }
	if err == nil && !reflectsSeal(stored) && !slices.ContainsFunc(m.seals[listed.DID], reflectsSeal) {
		m.seals[listed.DID] = append(slices.DeleteFunc(m.seals[listed.DID], seal.Reflects), seal)
	}
	return err
}

// Apply merges the seals into the accounts, and may be repeated after a failure. No request may be in progress. An account
// that the state lacked has no head yet. The result holds the revision that each merged account is known to have reached.
func (m *Merge) Apply(ctx context.Context) (map[ids.DID]ids.TID, error) {
	merged, revs := make(map[ids.DID]*Seal), make(map[ids.DID]ids.TID)
	for _, prefix := range []string{deferredSealPrefix, lostRotationPrefix} { // Their identities must be compared too.
		dids, err := m.Store.ListDIDs(state.MetadataKey(prefix))
		if err != nil {
			return nil, err
		}
		for _, did := range dids {
			revs[did] = 0
		}
	}
	for did, seals := range m.seals {
		seal, err := readStoredSeal(m.Store, did)
		if seal == nil {
			seal = seals[0]
		}
		for index := 0; index < len(seals) && err == nil; index++ {
			seal, err = combineSeals(seal, seals[index], func(deletion, arrival *Seal) (bool, error) { return m.fetchReturn(ctx, deletion, arrival) })
		}
		if err != nil {
			return nil, fmt.Errorf("merging the seals of %s: %w", did, err)
		}
		if !seal.Account.IsDeleted() || !m.isWrittenAfter(seal) {
			merged[did], revs[did] = seal, seal.Rev
		}
	}
	for did, seal := range merged {
		if err := m.applySeal(did, seal, merged); err != nil {
			return nil, fmt.Errorf("applying the seals of %s: %w", did, err)
		}
	}
	return revs, nil
}

// isWrittenAfter reports whether the stored account has a commit after seal, from a host that had compared every relay. That
// follows the rollback of an upgrade, and an erasure would be final. Any other host marked its revisions with the last clock ID.
func (m *Merge) isWrittenAfter(seal *Seal) bool {
	const lastClockID = 1<<10 - 1
	stored := m.Store.GetRepo(seal.Account.DID)
	return stored != nil && stored.Rev > max(seal.Rev, seal.GetTime()) && stored.Rev&lastClockID != lastClockID
}

func (m *Merge) applySeal(did ids.DID, seal *Seal, merged map[ids.DID]*Seal) error {
	account := seal.Account.Clone()
	err := errors.Join(
		m.claimName(did, merged, state.HandleKey, func(account *state.Account) *string { return &account.Handle }, account),
		m.claimName(did, merged, state.EmailKey, func(account *state.Account) *string { return &account.Email }, account))
	if err != nil {
		return err
	}
	_, err = m.Committer.Update(did, func(change *commit.Change) error {
		current := change.Current
		if change.IsRecovery = true; account.IsDeleted() {
			backend.EraseAccount(change)
		} else if current.Version == 0 {
			change.Head = new(state.Head)
		}
		change.Account = account
		change.SetChangeTime(seal.IssuedAt)
		change.Rows = append(change.Rows, state.Row{Key: state.DetailsKey(did), Value: seal.Details})
		if account.IsDeleted() {
			return nil
		}
		floor := account.RevisionFloor
		flags := account.Flags()
		account.RevisionFloor, flags.IsDesynchronized = current.RevisionFloor, false
		account.State = handover.NewState(flags)
		if floor > current.RevisionFloor && floor >= current.Rev || current.IsDesynchronized() { // An import is in no event.
			if err := change.FenceIncomplete(current.Commit); err != nil {
				return err
			}
		}
		if extension := seal.Extension; extension == nil {
			return nil
		} else if len(extension.PreferencesDigest) > 0 {
			m.Logger.Error("the account's preferences exceeded a seal, and may have lost their last changes", "did", did)
		} else if err := preferences.Restore(change.Command, extension.Preferences); err != nil {
			m.Logger.Error("the account's recovered mutes and bookmarks are invalid, and do not apply", "did", did, "error", err)
		}
		return nil
	})
	return err
}

// claimName frees the handle or email address of account if its holder's merged seal has another, and otherwise clears it.
func (m *Merge) claimName(did ids.DID, merged map[ids.DID]*Seal, buildKey func(string) []byte, selectName func(*state.Account) *string, account *state.Account) error {
	name := selectName(account)
	holder, err := m.Store.FindRepoByKey(buildKey(*name))
	if holder == nil || holder.DID == did {
		return err
	}
	if seal := merged[holder.DID]; seal == nil || *selectName(seal.Account) == *name {
		m.Logger.Error("another account has the handle or email address of a recovered account", "did", did, "holder", holder.DID)
		*name = ""
		return nil
	}
	_, err = m.Committer.Update(holder.DID, func(change *commit.Change) error {
		*selectName(change.Account), change.IsRecovery = "", true
		return nil
	})
	return err
}

// fetchReturn is a returnCheck. A replaced password suffices to begin a move into a deleted account, so only the identity
// shows that its owner has made that move.
func (m *Merge) fetchReturn(ctx context.Context, deletion, arrival *Seal) (hasReturned bool, err error) {
	did := deletion.Account.DID
	if !did.IsPLC() { // Its document has no history.
		details, err := parseDetails(deletion.Details)
		if err != nil || details.WasHosted || !arrival.Account.IsFenced() {
			return !details.WasHosted, err
		}
		resolved, err := m.ResolveIdentity(ctx, did)
		return err != nil || resolved.Host == m.PublicURL, nil // One did:web must not delay all seals, and an erasure is final.
	}
	wasHosted := false
	_, err = m.Directory.VisitOperations(ctx, did, func(operation plc.AcceptedOperation) {
		hostURL, _ := netclient.NormalizeURL(operation.Data.Host()) // An invalid URL is not this host's.
		isHosted := hostURL == m.PublicURL
		hasReturned = hasReturned || isHosted && !wasHosted && operation.CreatedAt.After(deletion.GetDeletionTime().Time())
		wasHosted = isHosted
	})
	if errors.Is(err, plc.ErrNotFound) {
		return false, nil
	}
	return hasReturned, err
}
