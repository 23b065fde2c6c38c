package recovery

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/storage/replication"
)

func TestTermStartDecidesPhaseAndCause(t *testing.T) {
	fromArchive := replication.Restoration{IsFromArchive: true}
	serving, interrupted := record{Phase: PhaseServing}, record{Phase: PhaseRecovering, Cause: CauseBackup}
	for name, test := range map[string]struct {
		stored        record
		start         termStart
		expectedPhase Phase
		expectedCause Cause
	}{
		"current disk":             {serving, termStart{continuity: replication.StateCurrent}, PhaseServing, ""},
		"reboot":                   {serving, termStart{continuity: replication.StateUnverified}, PhaseRecovering, CauseReboot},
		"unmerged seals":           {serving, termStart{continuity: replication.StateCurrent, isMergePending: true}, PhaseRecovering, CauseUpgrade},
		"archive":                  {serving, termStart{continuity: replication.StateRestored, restoration: fromArchive}, PhaseRecovering, CauseArchive},
		"backup":                   {serving, termStart{continuity: replication.StateRestored}, PhaseRecovering, CauseBackup},
		"election during recovery": {interrupted, termStart{continuity: replication.StateCurrent}, PhaseRecovering, CauseBackup},
		"archive during recovery":  {interrupted, termStart{continuity: replication.StateRestored, restoration: fromArchive}, PhaseRecovering, CauseBackup},
		"archive after a backup's recovery": {record{Phase: PhaseServing, Cause: CauseBackup, RevokedCause: CauseBackup},
			termStart{continuity: replication.StateRestored, restoration: fromArchive}, PhaseRecovering, CauseArchive},
	} {
		if next := test.stored.beginTerm(test.start); next.Phase != test.expectedPhase || next.Cause != test.expectedCause {
			t.Errorf("%s: phase, cause = %q, %q, expected %q, %q", name, next.Phase, next.Cause, test.expectedPhase, test.expectedCause)
		}
	}
}

// The model is the strongest Cause whose revocation is outstanding, and the relays compared since the state was last in doubt.
func TestInterruptionsLoseNoRevocationAndNoComparison(t *testing.T) {
	relayURLs := []string{"https://a.test", "https://b.test"}
	continuities := []replication.Continuity{replication.StateCurrent, replication.StateUnverified, replication.StateRestored}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		stored := record{Phase: PhaseServing, RelayURLs: relayURLs}
		var outstanding Cause
		var uncomparedURLs []string
		noteCause := func(cause Cause) {
			if cause.isKnownOld() && cause.isAtLeast(outstanding) {
				outstanding = cause
			}
		}
		for step := range int64(30) {
			switch random.IntN(6) {
			case 0, 1:
				start := termStart{now: time.Unix(step, 0), lastSeq: step, continuity: continuities[random.IntN(3)]}
				start.restoration.IsFromArchive = random.IntN(2) == 0
				// An unfinished recovery has acknowledged nothing, so its state lacks no more after a second restore.
				if stored.Phase == PhaseServing && start.getCause() != "" {
					uncomparedURLs = slices.Clone(relayURLs)
					noteCause(start.getCause())
				} else if !stored.RevokedCause.isAtLeast(start.getCause()) {
					noteCause(start.getCause())
				}
				stored = stored.beginTerm(start)
			case 2:
				if stored.Cause == CauseReboot {
					noteCause(CauseOldDisk)
				}
				stored = stored.noteProof()
			case 3:
				relayURL := relayURLs[random.IntN(2)]
				stored = stored.noteCompared(relayURL)
				uncomparedURLs = slices.DeleteFunc(uncomparedURLs, func(other string) bool { return other == relayURL })
			case 4:
				if stored.needsRevocation() {
					stored.RevokedCause, outstanding = stored.Cause, ""
				}
			case 5:
				stored.Phase = PhaseServing
			}
			if stored.needsRevocation() != (outstanding != "") || !stored.Cause.isAtLeast(outstanding) {
				t.Fatalf("seed %d, step %d: record = %+v, expected an outstanding revocation for %q", seed, step, stored, outstanding)
			}
			if actual := stored.listUncompared(relayURLs); !slices.Equal(actual, uncomparedURLs) {
				t.Fatalf("seed %d, step %d: uncompared relays = %v, expected %v", seed, step, actual, uncomparedURLs)
			}
		}
	}
}

func TestPowerLossAfterAPointInTimeRestoreComparesNoPeerUntilEveryHeadIsSigned(t *testing.T) {
	relayURLs := []string{"https://a.test"}
	restored := record{Phase: PhaseServing, Cause: CauseArchive, RevokedCause: CauseArchive, IsPointInTime: true, Unreturned: seqRange{IsSeen: true}}
	start := termStart{continuity: replication.StateCurrent, skipped: seqRange{After: 10, Before: 20}}
	if next := restored.beginTerm(start); len(next.listUncompared(relayURLs)) > 0 || !next.Unreturned.IsSeen {
		t.Errorf("record = %+v, expected no comparison, and the signing to continue", next)
	}
	restored.Unreturned = seqRange{}
	if next := restored.beginTerm(start); len(next.listUncompared(relayURLs)) == 0 {
		t.Errorf("record = %+v, expected a comparison once every head is signed", next)
	}
}
