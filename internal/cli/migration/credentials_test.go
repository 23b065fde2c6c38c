package migration_test

import (
	"strings"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/cli/migration"
)

func (u *user) setEmail(email, password string) {
	requireNoError(u.t, u.session.Procedure(u.t.Context(), "com.atproto.server.updateEmail", map[string]string{"email": email, "token": password}, nil))
}

func (u *user) moveTo(hostURL string) migration.State {
	u.t.Helper()
	state, err := migration.Run(u.t.Context(), u.config, migration.NewState(hostURL))
	requireNoError(u.t, err)
	u.checkMoved(state)
	return state
}

func (u *user) expectEmail(expected string) {
	u.t.Helper()
	var session struct{ Email string }
	if requireNoError(u.t, u.session.Query(u.t.Context(), "com.atproto.server.getSession", nil, &session)); session.Email != expected {
		u.t.Errorf("email = %q, expected %q", session.Email, expected)
	}
}

func TestMoveCarriesTheCurrentEmailAddress(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, returningUser, true)
	u.setEmail("first@example.test", password)
	u.moveTo(n.newHost.URL)
	u.expectEmail("first@example.test")
	u.setEmail("second@example.test", password)
	if state := u.moveTo(n.oldHost.URL); len(state.Warnings) > 0 {
		t.Errorf("warnings = %q, expected none", state.Warnings)
	}
	u.expectEmail("second@example.test")
}

func TestMoveWarnsOfAnEmailAddressThatIsTaken(t *testing.T) {
	t.Parallel()
	const email = "alice@example.test"
	n := startNetwork(t)
	u := n.createUser(t, returningUser, true)
	u.setEmail(email, password)
	_, err := client.SignUp(t.Context(), n.newHost.URL, client.SignUpInput{Handle: n.newHost.FormatHandle("other"), Email: email}, client.Options{HTTPClient: n.http})
	requireNoError(t, err)
	if state := u.moveTo(n.newHost.URL); !strings.Contains(strings.Join(state.Warnings, " "), email) {
		t.Errorf("warnings = %q, expected one that names %s", state.Warnings, email)
	}
}

func TestReturnReplacesThePasswordOfTheEarlierStay(t *testing.T) {
	t.Parallel()
	const newPassword = "a replacement password"
	for _, isRecovery := range []bool{false, true} {
		n := startNetwork(t)
		u := n.createUser(t, returningUser, true)
		formerSession := u.session
		u.moveTo(n.newHost.URL)
		requireNoError(t, n.oldHost.Stop())
		n.oldHost.HostConfig.OpenSignup = false // A return needs no invite code.
		n.oldHost.Start()
		n.oldHost.WaitUntilReady()
		if u.config.Account.Password = newPassword; isRecovery {
			u.updateBackup()
			u.config.Source = nil
		}
		u.moveTo(n.oldHost.URL)
		for candidate, isValid := range map[string]bool{password: false, newPassword: true} {
			if _, err := client.Login(t.Context(), n.oldHost.URL, string(u.config.DID), candidate, client.Options{HTTPClient: n.http}); (err == nil) != isValid {
				t.Errorf("isRecovery=%t: error of a sign-in with %q = %v, expected success=%t", isRecovery, candidate, err, isValid)
			}
		}
		if _, err := formerSession.Post(t.Context(), "hello"); err == nil {
			t.Errorf("isRecovery=%t: a session of the earlier stay can write", isRecovery)
		}
	}
}
