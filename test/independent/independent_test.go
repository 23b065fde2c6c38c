package independent

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	topology, err := cluster.ReadTopology("topology.yaml")
	if err != nil {
		t.Fatal(err)
	}
	network := clustertest.Start(t, topology)
	recorder := NewRecorder(Config{
		Manifest: network.Manifest(), Binary: network.Binary, WorkDirectory: t.TempDir(), Seed: 1,
		AccountCount: 6, MovingAccountCount: 1, WriteRate: 30, ConvergenceTimeout: 2 * time.Minute,
	})
	injector := Injector{Recorder: recorder, Supervisor: network.Supervisor, Random: rand.New(rand.NewPCG(1, 0)), Duration: time.Second}
	history, err := recorder.Run(func() {
		for _, kind := range []string{FaultPauseLeader, FaultKillLeader, FaultOldDisk, FaultEmptyDisk, FaultKillService, FaultPause, FaultRollingRestart, FaultRebuild} {
			if err := injector.Inject(kind); err != nil {
				t.Error(err)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	report := Check(history)
	requiredCounts := []string{"acknowledged commits", "final view responses", "reposts compared", "complete traversals of several pages"}
	if len(report.Violations) > 0 || slices.ContainsFunc(requiredCounts, func(name string) bool { return report.Counts[name] == 0 }) {
		t.Fatal(DescribeTiming(history), report)
	}
	for _, planted := range plantedErrors {
		t.Run("detects "+planted.name, func(t *testing.T) {
			index := slices.IndexFunc(history, planted.matches)
			if index < 0 {
				t.Fatal("the history has no entry to alter")
			}
			altered := *history[index]
			planted.alter(&altered)
			if report := Check(append(slices.Clone(history), &altered)); report.Violations[planted.rule] == 0 {
				t.Errorf("violations are %v; expected %q", report.Violations, planted.rule)
			}
		})
	}
}

// plantedErrors each append an altered copy of the first matching entry to a correct history.
var plantedErrors = []struct {
	name, rule string
	matches    func(*Entry) bool
	alter      func(*Entry)
}{
	{"a lost write", ruleDurable, matchSuccess("com.atproto.repo.putRecord", false), replaceText(`"rev":"3`, `"rev":"4`)},
	{"an altered receipt", ruleReceipt, matchSuccess("com.atproto.repo.putRecord", false), replaceText(`"$bytes":"`, `"$bytes":"AAAA`)},
	{"a stale host read", ruleHostLinearizable, matchSuccess(methodLatestCommit, false), postpone},
	{"a stale directory read", ruleDirectoryLinearizable, matchSuccess(methodExport, false), postpone},
	{"a lost directory operation", ruleDirectoryDurable, matchSuccess(methodSubmit, false), func(entry *Entry) { entry.CID = computeCID(nil) }},
	{"a decreasing revision", ruleMonotonic, matchSuccess(methodRepoStatus, false), postpone},
	{"an unpublished revision", ruleTraceable, matchSuccess(methodProfile, true), replaceText(`"repoRev":"3`, `"repoRev":"4`)},
	{"part of a commit", ruleExact, matchSuccess(methodRecords, true), replaceText(`"path":"app.`, `"path":"com.`)},
	{"a wrong count", ruleCounts, matchSuccess(methodProfile, true), replaceText(`"followersCount":`, `"followersCount":-1,"other":`)},
	{"an ignored minimum revision", ruleMinRev, matchSuccess(methodRecords, true), func(entry *Entry) {
		entry.MinRevs = map[string]string{entry.DID: "jzzzzzzzzzzzz"}
	}},
	{"a view that does not converge", ruleConvergence, matchSuccess(methodRecords, true), func(entry *Entry) {
		entry.Status = http.StatusServiceUnavailable
	}},
	{"a repeated page", rulePaging, func(entry *Entry) bool {
		return entry.Kind == kindPage && entry.Final && bytes.Contains(entry.Body, []byte(`"records":[{`))
	}, func(*Entry) {}},
	{"a wrong repost count", ruleCounts, matchSuccess(methodThread, true), replaceText(`"repostCount":`, `"repostCount":-1,"other":`)},
	{"a reused sequence number", ruleSequence, matchCommitFrame, func(entry *Entry) { entry.CID = computeCID(nil) }},
	{"an altered operation", ruleChain, matchCommitFrame, replaceText("faction", "factiox")},
}

func matchSuccess(method string, isFinal bool) func(*Entry) bool {
	return func(entry *Entry) bool {
		return entry.Kind != kindPage && entry.Method == method && entry.Status == http.StatusOK && entry.Final == isFinal
	}
}

func matchCommitFrame(entry *Entry) bool {
	return entry.Method == "#commit" && bytes.Contains(entry.Body, []byte("faction"))
}

func replaceText(original, replacement string) func(*Entry) {
	return func(entry *Entry) { entry.Body = bytes.Replace(entry.Body, []byte(original), []byte(replacement), 1) }
}

func postpone(entry *Entry) {
	entry.Start, entry.End = entry.Start+int64(time.Hour), entry.End+int64(time.Hour)
}
