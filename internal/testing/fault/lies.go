package fault

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/fault/lyinghost"
	"mumble.social/mumble/internal/testing/fault/lyingrelay"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
)

// inventedOperationCount is the number of accounts whose keys a lying directory claims to replace.
const inventedOperationCount = 20

const lateWriteInterval = 20 * time.Millisecond

// selectSubscribedRelays sets the targets, and waits until a consumer would hear them.
func (e *execution) selectSubscribedRelays(ctx context.Context) error {
	if err := e.selectTargets(ctx, e.listCandidates()); err != nil {
		return err
	}
	return e.pollLyingRelays(ctx, e.targets, func(statuses []lyingrelay.Status) error {
		if !slices.ContainsFunc(statuses, func(status lyingrelay.Status) bool { return status.Subscribers > 0 }) {
			return fmt.Errorf("no view subscribes to %s", e.Target)
		}
		return nil
	})
}

func (e *execution) replay(ctx context.Context) (string, error) {
	if err := e.selectSubscribedRelays(ctx); err != nil {
		return "", err
	}
	results, err := callLyingRelays[lyingrelay.ReplayResult](ctx, e.Injector, e.targets, lyingrelay.MethodReplay, lyingrelay.ReplayRequest{Age: e.Age})
	if err != nil {
		return "", err
	}
	var total lyingrelay.ReplayResult
	for _, result := range results {
		total = lyingrelay.ReplayResult{Events: total.Events + result.Events, Bytes: total.Bytes + result.Bytes, Age: max(total.Age, result.Age)}
	}
	e.Recorder.Add("events_replayed", float64(total.Events))
	e.Recorder.Add("bytes_replayed", float64(total.Bytes))
	return confirmCount(total.Events, fmt.Sprintf("events of the last %v were published again, renumbered and shuffled", total.Age.Round(time.Second)))
}

func (e *execution) lieAsRelay(ctx context.Context) (string, error) {
	if err := e.selectSubscribedRelays(ctx); err != nil {
		return "", err
	}
	request := lyingrelay.LiesRequest{Names: e.Lies, Fraction: e.Fraction, Duration: e.Duration}
	// A relay continues until it has told every lie, for which the ordinary traffic may end too early.
	defer repeatUntil(ctx, lateWriteInterval, func() {
		if time.Since(e.start) > e.Workload.Duration {
			id := e.Population.PickWriter(e.random)
			e.Commit("write_late", time.Now(), id, e.Population.Account(id).BeginCreate(population.Post, population.Subject{}))
		}
	})()
	liesByRelay, err := callLyingRelays[[]lyingrelay.Lie](ctx, e.Injector, e.targets, lyingrelay.MethodTellLies, request)
	if err != nil {
		return "", err
	}
	counts := map[string]int{}
	for index, lies := range liesByRelay {
		for _, lie := range lies {
			e.recordLie(e.targets[index], lie)
			counts[lie.Name]++
		}
	}
	if told := slices.Sorted(maps.Keys(counts)); len(told) < len(slices.Compact(slices.Sorted(slices.Values(e.Lies)))) {
		return "", fmt.Errorf("too few commits passed to tell every lie; told %v", told)
	}
	return fmt.Sprintf("told %v", counts), nil
}

// issuedKinds maps the lies that publish invented data to the kind of their history.Issued event.
var issuedKinds = map[string]string{"forge": "forgedCommit", "alter": "alteredCommit", "account": "account", "sync": "sync"}

func (e *execution) recordLie(relay *node, lie lyingrelay.Lie) {
	id, known := e.Population.FindDID(string(lie.DID))
	if !known {
		return
	}
	e.Population.Account(id).SetDamaged()
	if !e.IsRecorded(id) || issuedKinds[lie.Name] == "" {
		return
	}
	issued := &history.Issued{Time: history.TimeOf(lie.Time), Node: relay.Name, DID: string(lie.DID), Kind: issuedKinds[lie.Name], Commit: lie.Forged}
	if record, err := dagcbor.AppendJSON(nil, lie.Record); err == nil {
		issued.Operations = []history.Operation{{Action: "update", Path: lie.Path, Record: record}}
	}
	e.History.Record(history.Event{Issued: issued})
}

// lieAsHost has an effect only while something fetches from the host, so a workload overlaps it with damage.
func (e *execution) lieAsHost(ctx context.Context) (string, error) {
	e.targets = e.listCandidates()
	ended := make(chan struct{})
	defer close(ended)
	lies := &lyinghost.Lies{Names: e.Lies, Ended: ended}
	for _, target := range e.targets {
		target.host.SetLies(lies)
		defer target.host.SetLies(nil)
	}
	return e.waitForEffect(ctx, lies.Told.Load, fmt.Sprintf("requests for content were answered with %v in turn", e.Lies))
}

func (e *execution) lieAsDirectory(ctx context.Context) (string, error) {
	e.targets = e.listCandidates()
	if len(e.targets) > 1 {
		return "", fmt.Errorf("a lying directory needs directoryReplicas 1, but %q has %d members", e.Target, len(e.targets))
	}
	directory := e.targets[0].directory
	countBefore := directory.CountLies()
	if slices.Contains(e.Lies, "invalidOperation") {
		for range inventedOperationCount {
			if err := directory.InventOperation(ctx, ids.DID(e.Population.DID(e.Population.PickWriter(e.random)))); err != nil {
				return "", err
			}
		}
	}
	if slices.Contains(e.Lies, "oldState") {
		restore, err := directory.RollBack(ctx)
		if err != nil {
			return "", err
		}
		defer restore()
	}
	return e.waitForEffect(ctx, func() int64 { return int64(directory.CountLies() - countBefore) }, "export pages were false")
}
