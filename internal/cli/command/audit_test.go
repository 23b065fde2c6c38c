package command

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/plc"
)

func TestAuditWithOnlyAViewUsesTheStoredDirectory(t *testing.T) {
	host, _ := startUserNetwork(t)
	shell := userShell{t, filepath.Join(t.TempDir(), "mumble")}
	shell.expect(0, "", "account", "create", "alice", "--host", host.URL)
	viewURL := os.Getenv("MUMBLE_VIEW")
	for _, name := range []string{"MUMBLE_DIRECTORY", "MUMBLE_VIEW"} {
		if err := os.Unsetenv(name); err != nil {
			t.Fatal(err)
		}
	}
	for _, actor := range []string{"alice", "@" + host.FormatHandle("alice")} {
		shell.waitForOutput("matches", "audit", actor, "--view", viewURL)
	}
	userShell{t, t.TempDir()}.expect(exitUsage, "--directory", "audit", host.FormatHandle("alice"), "--view", viewURL)
}

func TestAuditVerifiesEvidenceOffline(t *testing.T) {
	var signers [2]*plc.CheckpointSigner
	for index := range signers {
		signers[index], _ = plc.NewCheckpointSigner(plc.GenerateCheckpointSeed())
	}
	sign := func(signerIndex int, challenge tlog.Hash, slots ...int) plc.Checkpoint {
		var frontier plc.Frontier
		for _, slot := range slots {
			frontier = frontier.Extend([]plc.Leaf{plc.NewLeaf(slot, nil)})
		}
		checkpoint, err := signers[signerIndex].Sign(frontier.ComputeTree(), challenge)
		if err != nil {
			t.Fatal(err)
		}
		return checkpoint
	}
	var none tlog.Hash
	first, forked := sign(0, none, 1, 2), sign(0, none, 1, 3)
	fork := plc.Evidence{First: first, Second: forked, Prefix: plc.PrefixProof{Hash: forked.Hash}}
	shell, path := userShell{t, t.TempDir()}, filepath.Join(t.TempDir(), "evidence.json")
	for _, test := range []struct {
		evidence       plc.Evidence
		replacement    []string
		key            string
		expectedStatus int
		expectedText   string
	}{
		{fork, nil, signers[0].Key, 0, "proves a fork"},
		{plc.Evidence{First: first, Second: sign(0, first.DeriveChallenge(), 1)}, nil, "", 0, "proves a rollback"},
		{fork, nil, signers[1].Key, exitFailure, "is about the key"},
		{fork, []string{`\n2\n`, `\n3\n`}, "", exitFailure, "invalid signature"},
		{plc.Evidence{First: first, Second: sign(0, none, 1)}, nil, "", exitFailure, "may be the older one"},
		{plc.Evidence{First: first, Second: first, Prefix: plc.PrefixProof{Hash: first.Hash}}, nil, "", exitFailure, "consistent"},
		{plc.Evidence{First: first, Second: first, Prefix: fork.Prefix}, nil, "", exitFailure, "proof of the first 2"},
		{plc.Evidence{First: first, Second: sign(1, none, 1, 3), Prefix: fork.Prefix}, nil, "", exitFailure, "the same key"},
	} {
		encoded, err := json.Marshal(test.evidence)
		if err := errors.Join(err, os.WriteFile(path, []byte(strings.NewReplacer(test.replacement...).Replace(string(encoded))), 0o600)); err != nil {
			t.Fatal(err)
		}
		shell.expect(test.expectedStatus, test.expectedText, "audit", "--evidence", path, "--directory-key", test.key)
	}
}

func TestAuditAcceptsTheMarkOfAnInvalidLegacyBlob(t *testing.T) {
	host, _ := startUserNetwork(t)
	alice, err := client.SignUp(t.Context(), host.URL, client.SignUpInput{Handle: host.FormatHandle("alice")}, client.Options{})
	if err == nil {
		_, err = alice.CreateRecord(t.Context(), "app.bsky.feed.post", json.RawMessage(`{"text":"a","createdAt":"2026-01-01T00:00:00Z","file":{"cid":"a","mimeType":"a/b"}}`))
	}
	if err != nil {
		t.Fatal(err)
	}
	userShell{t, t.TempDir()}.waitForOutput("matches", "audit", alice.Session().DID)
}
