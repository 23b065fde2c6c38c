package migration_test

import (
	"strings"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/cli/migration"
)

func TestMoveKeepsAHandleChangeOnTheOldHost(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	_, err := client.SignUp(t.Context(), n.newHost.URL, client.SignUpInput{Handle: n.newHost.FormatHandle("taken2")}, client.Options{HTTPClient: n.http})
	requireNoError(t, err)
	for _, test := range []struct {
		name, failingMethod, expectedName string
		hasRotationKey                    bool
	}{
		{"owner", handover.MethodFenceAccount, "owner2", true},
		{"keyless", getCredentials, "keyless2", false},
		{"taken", handover.MethodFenceAccount, "taken", true},
	} {
		u := n.createUser(t, test.name, test.hasRotationKey)
		state := n.runUntilFailure(u, test.failingMethod)
		requireNoError(t, u.session.Procedure(t.Context(), "com.atproto.identity.updateHandle", map[string]string{"handle": n.oldHost.FormatHandle(test.name + "2")}, nil))
		state, err := migration.Run(t.Context(), u.config, state)
		requireNoError(t, err)
		head, err := u.config.Directory.FetchHead(t.Context(), u.config.DID)
		requireNoError(t, err)
		if expected := n.newHost.FormatHandle(test.expectedName); head.Data.Handle() != expected || state.Destination.Handle != expected {
			t.Errorf("the directory has handle %q and the session %q, expected %q", head.Data.Handle(), state.Destination.Handle, expected)
		}
		if hasWarning := strings.Contains(strings.Join(state.Warnings, " "), test.name+"2"); hasWarning != (test.name == test.expectedName) {
			t.Errorf("%s: warnings = %q, expected one only for a refused handle", test.name, state.Warnings)
		}
	}
}

func TestRecoveryOfAnInterruptedMoveKeepsAHandleChange(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	for _, name := range []string{"renamed", "explicit"} {
		u := n.createUser(t, name, true)
		state := n.runUntilFailure(u, handover.MethodFenceAccount)
		if name == "explicit" {
			u.config.Account.Handle = name + "2"
		} else {
			requireNoError(t, u.session.Procedure(t.Context(), "com.atproto.identity.updateHandle", map[string]string{"handle": n.oldHost.FormatHandle(name + "2")}, nil))
		}
		u.config.Source = nil
		state, err := migration.Run(t.Context(), u.config, state)
		requireNoError(t, err)
		u.checkMoved(state)
		if expected := n.newHost.FormatHandle(name + "2"); state.Destination.Handle != expected {
			t.Errorf("handle = %q, expected %q", state.Destination.Handle, expected)
		}
	}
}
