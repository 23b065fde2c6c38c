package directory_test

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// setLocalWitnesses restarts each member with the setting, and waits until all have applied it.
func (g *testGroup) setLocalWitnesses(isEnabled bool) {
	g.config.LocalWitnesses = isEnabled
	for _, member := range g.members {
		member.Restart()
	}
	expectedModeVersion := map[bool]int64{true: 1, false: 3}[isEnabled]
	for _, member := range g.members {
		daemontest.WaitUntil(g.t, "the mode changes", func() error {
			page, err := plc.Client{HTTP: g.PLC.HTTP, BaseURL: member.URL}.Export(g.t.Context(), plc.ExportRequest{Count: 1, AcceptsVote: true})
			if err == nil && (page.Vote.IsSufficient != isEnabled || page.Vote.WitnessModeVersion != expectedModeVersion) {
				err = fmt.Errorf("vote = %+v", page.Vote)
			}
			return err
		})
	}
}

func TestOneLocalWitnessPassesBarriersAndEveryOneMustSeeAChange(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 3)
	account, other := group.CreateAccount("alice.test", hostURL), group.CreateAccount("bob.test", hostURL)
	first := group.CreateAccount("erin.test", hostURL)
	group.setLocalWitnesses(true)
	firstUpdate, err := plc.NewUpdate(first.Head, first.Data.WithHandle("frank.test"), first.RotationKey)
	requireNoError(t, err)
	// The leader refuses changes until its first poll after the restarts has succeeded.
	daemontest.WaitUntil(t, "the leader accepts a change", func() error { return group.PLC.Submit(t.Context(), first.DID, firstUpdate) })
	view := identitytest.StartReplica(t, identity.Config{DirectoryURL: group.URL}, func(config *daemon.Config) { config.AllowPrivateNetwork = true })
	for range 20 {
		group.RotateKey(account)
		requireEpoch(t, account, view)
	}

	update, err := plc.NewUpdate(other.Head, other.Data.WithHandle("dave.test"), other.RotationKey)
	requireNoError(t, err)
	encoded, err := update.MarshalJSON()
	requireNoError(t, err)
	requireNoError(t, group.members[2].Stop())
	if status, _ := sendRequest(t, group.Directory, http.MethodPost, "/"+string(other.DID), string(encoded)); status != http.StatusServiceUnavailable {
		t.Fatalf("change without one witness: status %d, expected 503", status)
	}
	group.CreateAccount("carol.test", hostURL)
	requireNoError(t, group.members[0].Stop())
	requireEpoch(t, account, view)

	group.members[0].Start()
	group.members[2].Start()
	group.waitUntilReady()
	group.setLocalWitnesses(false)
	requireNoError(t, group.members[2].Stop())
	group.RotateKey(account)
	requireEpoch(t, account, view)
}

func (g *testGroup) removeMember(request replication.MemberRequest) error {
	admin := g.members[0].Client()
	var err error
	admin.Token, err = daemon.ReadSecretFile(filepath.Join(g.members[0].Config.DataDir, daemon.AdminTokenFileName))
	requireNoError(g.t, err)
	return admin.Procedure(g.t.Context(), replication.RemoveMemberNSID, request, nil)
}

// The leader cannot tell a stopped member from one that is cut off and still passes barriers.
func TestSilentLocalWitnessIsRemovedOnlyIfItIsDeclaredStopped(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 3)
	group.setLocalWitnesses(true)
	silent := group.members[2]
	requireNoError(t, silent.Stop())
	group.CreateAccount("alice.test", hostURL)
	if err := group.removeMember(replication.MemberRequest{URL: silent.URL}); err == nil || !strings.Contains(err.Error(), "--stopped") {
		t.Fatalf("removal of a silent witness: error = %v, expected a refusal", err)
	}
	requireNoError(t, group.removeMember(replication.MemberRequest{URL: silent.URL, IsStopped: true}))
}

func TestRunningLocalWitnessIsRemovedAndPassesNoBarrier(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 3)
	group.setLocalWitnesses(true)
	removed := group.members[2]
	requireNoError(t, group.removeMember(replication.MemberRequest{URL: removed.URL}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second) // A member that knows of its removal waits.
	defer cancel()
	page, err := plc.Client{HTTP: group.PLC.HTTP, BaseURL: removed.URL}.Export(ctx, plc.ExportRequest{Count: 1, AcceptsVote: true})
	if err == nil && page.Vote != nil && page.Vote.IsSufficient {
		t.Fatalf("the removed member's vote is %+v", page.Vote)
	}
}
