// Package mutation is the one path by which a request changes an existing account. It applies every guard unless the
// request's route has a policy that waives it, and the change waits for the archive unless it says otherwise.
// A Mutator runs on the leader, and is safe for concurrent use.
package mutation

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/directoryclient"
	"mumble.social/mumble/internal/host/state"
)

// Mutator changes the accounts of one host.
type Mutator struct {
	publicURL     string
	store         *state.Store
	committer     *commit.Committer
	authenticator *auth.Authenticator
	directory     *directoryclient.Client
}

// New returns the Mutator of the host at publicURL.
func New(publicURL string, store *state.Store, committer *commit.Committer, authenticator *auth.Authenticator, directory *directoryclient.Client) *Mutator {
	return &Mutator{publicURL, store, committer, authenticator, directory}
}

// Principal says on whose behalf an account changes, and so which guards apply.
type Principal struct {
	did     ids.DID
	request *http.Request // Nil if no guard applies.
	owner   *state.Repo   // The account as it was authenticated, or nil.
	guards  Guards
	// changesOnlySessions is set by ForSessions.
	changesOnlySessions bool
}

// ByOwner is a request that was authenticated as account. Whatever its policy, the session or password must still be valid.
func ByOwner(r *http.Request, account *state.Repo) Principal {
	return Principal{did: account.DID, request: r, owner: account, guards: GetPolicy(auth.GetMethod(r))}
}

// ByCaller is a request with an authority other than the owner's, such as the operator's.
func ByCaller(r *http.Request, did ids.DID) Principal {
	return Principal{did: did, request: r, guards: GetPolicy(auth.GetMethod(r))}
}

// ByHost is a periodic task, or a step that must follow an effect of a request whether or not that is still authorized.
func ByHost(did ids.DID) Principal { return Principal{did: did} }

// ForSessions opens, refreshes or ends sessions, which takes effect without the archive. The change itself must
// check the credential, and may not alter the account otherwise.
func ForSessions(did ids.DID) Principal { return Principal{did: did, changesOnlySessions: true} }

// AfterAdmission is for a step of a request that has passed Admit. It may follow an effect, so it is not refused as overtaken.
func (p Principal) AfterAdmission() Principal {
	p.guards &^= GuardNotOvertaken
	return p
}

// Admit applies the guards of principal without a change, before a slow step or the first of several. It returns the current state.
func (m *Mutator) Admit(principal Principal) (*state.Repo, error) {
	if err := m.checkStillHosted(principal); err != nil {
		return nil, err
	}
	current := m.store.GetRepo(principal.did)
	return current, m.checkGuards(principal, current)
}

// Mutate applies the change that modify makes, if the account exists and passes the guards of principal, and returns the new
// state. modify holds up the account's writes, so it must not wait for the network.
func (m *Mutator) Mutate(principal Principal, modify func(*commit.Change) error) (*state.Repo, error) {
	if err := m.checkStillHosted(principal); err != nil {
		return nil, err
	}
	guarded := func(change *commit.Change) error {
		if change.Current.Version == 0 || change.Current.IsDeleted() {
			return state.NewRepoNotFound(string(principal.did))
		}
		if err := m.checkGuards(principal, change.Current); err != nil {
			return err
		}
		if principal.guards&GuardExpectedVersion != 0 && principal.request.Header.Get(handover.ExpectedVersionHeader) != "" {
			if err := m.AdvanceMigrationVersion(change); err != nil {
				return err
			}
		}
		if principal.request != nil {
			administration.RequireToken(principal.request, change.Command)
		}
		if err := modify(change); err != nil || !principal.changesOnlySessions {
			return err
		}
		return completeSessionChange(change)
	}
	// Another caller can hold the account's lock, which a request that has reserved the account may be waiting for.
	if principal.owner == nil && principal.guards&GuardNotOvertaken == 0 {
		return m.committer.Update(principal.did, guarded)
	}
	return m.committer.UpdateWithTicket(principal.did, ReadTicket(principal.request), guarded)
}

// GuardCommit is Mutate for a write of records, which always has every guard. It returns the function for
// commit.Origin.Authorize. The Committer applies GuardActive and GuardNotOvertaken itself, to the state that it builds on.
func (m *Mutator) GuardCommit(r *http.Request, account *state.Repo) (authorize func(base *state.Repo) error, _ error) {
	return func(base *state.Repo) error {
		return cmp.Or(m.CheckStillAuthorized(r, account, base), m.checkExpectedVersion(r, account.DID))
	}, m.checkStillHosted(Principal{did: account.DID, request: r, guards: AllGuards})
}

func (m *Mutator) checkStillHosted(p Principal) error {
	if p.guards&GuardStillHosted == 0 {
		return nil
	}
	defer m.ExtendReservation(p.request, p.did)()
	return m.directory.CheckStillHosted(p.request.Context(), p.did)
}

// checkGuards applies those that need no network.
func (m *Mutator) checkGuards(p Principal, current *state.Repo) (err error) {
	if p.owner != nil {
		err = m.CheckStillAuthorized(p.request, p.owner, current)
	}
	if err == nil && p.guards&GuardNotOvertaken != 0 {
		err = m.checkNotOvertaken(p.request, current)
	}
	if err == nil && p.guards&GuardExpectedVersion != 0 {
		err = m.checkExpectedVersion(p.request, p.did)
	}
	if err == nil && p.guards&GuardNotMoving != 0 {
		err = m.checkNotMoving(current)
	}
	if err == nil && p.guards&GuardNotFormerCopy != 0 {
		err = m.checkNotFormerCopy(current)
	}
	if err == nil && p.guards&GuardActive != 0 {
		err = current.CheckWritable()
	}
	return err
}

// CheckStillAuthorized fails if the session of r has ended since r was authenticated as account. For a request without
// a session, it fails if the password has changed. A request can wait for its body or for a lock as long as its client likes,
// so this belongs in the change that takes effect, whose Current is current. An operator's request depends on neither.
func (m *Mutator) CheckStillAuthorized(r *http.Request, account, current *state.Repo) error {
	if current.Version == account.Version || administration.IsOperatorRequest(r) {
		return nil
	}
	if claims := m.authenticator.FindClaims(r); claims != nil && claims.Subject == account.DID {
		return m.authenticator.CheckSession(r, current, claims)
	}
	if !bytes.Equal(current.PasswordHash, account.PasswordHash) {
		return auth.ErrWrongPassword
	}
	return nil
}

// completeSessionChange sets the durability of a change by ForSessions. A restore revokes only refresh tokens, so the
// end of a session must be archived.
func completeSessionChange(change *commit.Change) error {
	change.Durability = state.Recoverable
	if change.Account == nil {
		return nil
	}
	withoutSessions := *change.Account
	if withoutSessions.Sessions = change.Current.Sessions; withoutSessions.HasChangedSince(change.Current.Account) || change.HasEditedDetails() {
		return fmt.Errorf("a change of the sessions of %s alters the account, and would not wait for the archive", change.DID)
	}
	if len(change.Account.Sessions) < len(change.Current.Sessions) {
		change.Durability = state.AppliedFirst
	}
	return nil
}
