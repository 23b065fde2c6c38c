package directory_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// startClone runs a second directory with the same key and log.
func (g *testGroup) startClone() *testGroup {
	clone := startGroup(g.t, 1)
	clone.config.RelayURLs = []string{identitytest.StartReplica(g.t, identity.Config{DirectoryURL: clone.URL, KeepsLog: true}).URL}
	clone.restoreBackup(g.saveBackup())
	clone.waitUntilReady()
	return clone
}

// fetchMisbehavior returns what the node's evidence proves.
func fetchMisbehavior(instance *replicaInstance) (string, error) {
	response, err := http.Get(instance.URL + "/" + identity.EvidenceFileName)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	var evidence plc.Evidence
	if err := json.NewDecoder(response.Body).Decode(&evidence); err != nil || response.StatusCode == http.StatusNotFound {
		return "", err
	}
	return evidence.Verify()
}

func waitForEvidence(t *testing.T, expected string, instances ...*replicaInstance) {
	t.Helper()
	for _, instance := range instances {
		daemontest.WaitUntil(t, "evidence of a "+expected, func() error {
			if actual, err := fetchMisbehavior(instance); actual != expected {
				return fmt.Errorf("misbehavior = %q, error = %v", actual, err)
			}
			return nil
		})
	}
}

func TestViewAndRelayWithDifferentHistoriesObtainEvidence(t *testing.T) {
	for name, test := range map[string]struct {
		relayEntryCount, viewEntryCount int
		restartsReplicas                bool // They then need the directory's proof.
		expected                        string
	}{
		"equal lengths":      {2, 2, false, plc.MisbehaviorFork},
		"relay's is longer":  {5, 1, false, plc.MisbehaviorFork},
		"view's is longer":   {1, 5, true, plc.MisbehaviorFork},
		"view's is a prefix": {1, 0, false, plc.MisbehaviorRollback},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			group := startGroup(t, 1)
			account := group.CreateAccount("alice.test", hostURL)
			clone := group.startClone()
			for index := range test.relayEntryCount {
				group.CreateAccount(fmt.Sprintf("bob%d.test", index), hostURL)
			}
			for index := range test.viewEntryCount {
				clone.CreateAccount(fmt.Sprintf("carol%d.test", index), hostURL)
			}
			relay := group.startCopy()
			slots := ids.SlotRange{First: account.DID.Slot(), Last: account.DID.Slot()}
			view := identitytest.StartReplica(t, identity.Config{DirectoryURL: clone.URL, RelayURLs: []string{relay.URL}, Slots: slots})
			if test.restartsReplicas {
				relay.Restart()
				view.Restart()
			}
			// The node with the shorter log of a fork obtains the directory's statement that its log is that short.
			witness := view
			if test.expected == plc.MisbehaviorFork && test.relayEntryCount > test.viewEntryCount {
				witness = relay
				waitForEvidence(t, plc.MisbehaviorRollback, view)
			}
			waitForEvidence(t, test.expected, witness)
			witness.Restart()
			if actual, err := fetchMisbehavior(witness); actual != test.expected {
				t.Errorf("misbehavior after a restart = %q, error = %v, expected %q", actual, err, test.expected)
			}
		})
	}
}

func TestReplicaWithoutPeersObtainsEvidenceOfRewrittenLog(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 1)
	account := group.CreateAccount("alice.test", hostURL)
	backup := group.saveBackup()
	group.RotateKey(account)
	view := identitytest.StartReplica(t, identity.Config{DirectoryURL: group.URL})
	requireNoError(t, view.Stop())
	group.restoreBackup(backup)
	group.waitUntilReady()
	identitytest.CreatePopulation(t, group.URL, hostURL, 3)
	view.Start()
	waitForEvidence(t, plc.MisbehaviorFork, view)
}

func TestCheckpointsOfOneLogRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 1)
	account := group.CreateAccount("alice.test", hostURL)
	relay := group.startCopy()
	var checkpoints []plc.Checkpoint
	for index := range 8 {
		if group.RotateKey(account); index == 4 {
			relay.Restart()
		}
		checkpoints = append(checkpoints, group.fetchCheckpoint())
		for _, checkpoint := range checkpoints {
			_, err := plc.Client{HTTP: group.PLC.HTTP, BaseURL: relay.URL + plc.CopyPathPrefix}.ExchangeCheckpoints(t.Context(), checkpoint)
			requireNoError(t, err)
		}
	}
	if actual, err := fetchMisbehavior(relay); actual != "" || err != nil {
		t.Fatalf("misbehavior = %q, error = %v, expected no evidence", actual, err)
	}
}
