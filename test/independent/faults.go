package independent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
)

// Kinds of faults that an Injector supports.
const (
	FaultKill           = "kill"
	FaultKillLeader     = "killLeader"
	FaultKillService    = "killService"
	FaultPause          = "pause"
	FaultPauseLeader    = "pauseLeader"
	FaultOldDisk        = "oldDisk"
	FaultEmptyDisk      = "emptyDisk"
	FaultRollingRestart = "rollingRestart"
	// FaultRebuild empties every disk of one partition of a view, and kills it again during the backfill.
	FaultRebuild = "rebuild"
)

// Injector injects faults, one at a time, into a network on this machine.
type Injector struct {
	Recorder   *Recorder
	Supervisor *cluster.Supervisor
	Random     *rand.Rand
	Duration   time.Duration // Of each fault, at most.
}

// Inject applies a fault to a random node, confirms it from outside, undoes it and waits for recovery.
func (i *Injector) Inject(kind string) error {
	node, group := i.chooseTarget(kind)
	entry := &Entry{Kind: kindFault, Method: kind + " " + node.Role, Node: node.Name, Service: node.Service, Start: i.Recorder.getTime()}
	var err error
	switch kind {
	case FaultKill, FaultKillLeader:
		err = i.restart(i.Supervisor.Kill, i.wait, node)
	case FaultKillService:
		err = i.restart(i.Supervisor.Kill, i.wait, group...)
	case FaultPause, FaultPauseLeader:
		err = errors.Join(i.Supervisor.Pause(node.Name), i.wait(), confirmUnresponsive(node), i.Supervisor.Resume(node.Name))
	case FaultEmptyDisk:
		err = i.restart(i.Supervisor.Kill, func() error { return errors.Join(os.RemoveAll(node.DataDir), i.wait()) }, node)
	case FaultRebuild:
		err = i.rebuildPartition(group)
	case FaultOldDisk:
		err = i.restoreOldDisk(node)
	case FaultRollingRestart:
		for _, member := range group {
			err = errors.Join(err, i.restart(i.Supervisor.Stop, func() error { return nil }, member))
		}
	default:
		err = errors.New("unknown kind")
	}
	if err = errors.Join(err, i.waitUntilReady(group...)); err != nil {
		return fmt.Errorf("fault %s of %s at %s: %w", kind, node.Name, formatTime(entry.Start), err)
	}
	entry.End = i.Recorder.getTime()
	i.Recorder.addEntry(entry)
	return nil
}

func (i *Injector) chooseTarget(kind string) (target cluster.Node, group []cluster.Node) {
	needsLeader := kind == FaultKillLeader || kind == FaultPauseLeader || kind == FaultRollingRestart
	for {
		target = choose(i.Random, i.Recorder.config.Manifest.Nodes)
		group = slices.DeleteFunc(i.Recorder.selectMembers(target.Role, target.Service), func(member cluster.Node) bool {
			return member.Partition != nil && *member.Partition != *target.Partition
		})
		hasPartition := target.Role == cluster.RoleIndexer ||
			target.Role == cluster.RoleView && len(i.Recorder.selectMembers(cluster.RoleIndexer, target.Service)) == 0
		if kind == FaultRebuild && !hasPartition {
			continue
		}
		if !needsLeader {
			return target, group
		}
		readiness := i.Recorder.sendRequest(target, "/readyz", &Entry{Kind: kindSession}, "", nil)
		if len(group) >= 3 && decodeObject(readiness.Body)["leader"] == true {
			return target, group
		}
	}
}

func (i *Injector) wait() error {
	time.Sleep(i.Duration/4 + time.Duration(i.Random.Int64N(int64(i.Duration*3/4))))
	return nil
}

func confirmUnresponsive(node cluster.Node) error {
	response, err := (&http.Client{Timeout: 2 * retryInterval}).Get(node.URL + "/healthz")
	if err != nil {
		return nil
	}
	return errors.Join(fmt.Errorf("%s still answers", node.Name), response.Body.Close())
}

func (i *Injector) restart(stop func(name string) error, whileDown func() error, nodes ...cluster.Node) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, stop(node.Name), confirmUnresponsive(node))
	}
	err = errors.Join(err, whileDown())
	for _, node := range nodes {
		err = errors.Join(err, i.Supervisor.Start(node.Name))
	}
	return errors.Join(err, i.waitUntilReady(nodes...))
}

func (i *Injector) restoreOldDisk(node cluster.Node) error {
	copyPath := node.DataDir + ".old"
	save := func() error {
		return errors.Join(os.MkdirAll(node.DataDir, 0o700), os.CopyFS(copyPath, os.DirFS(node.DataDir)))
	}
	restore := func() error { return errors.Join(os.RemoveAll(node.DataDir), os.Rename(copyPath, node.DataDir)) }
	return errors.Join(i.restart(i.Supervisor.Kill, save, node), i.wait(), i.restart(i.Supervisor.Kill, restore, node))
}

func (i *Injector) rebuildPartition(members []cluster.Node) error {
	const maxBackfillDuration = 1500 * time.Millisecond
	return i.restart(i.Supervisor.Kill, func() (err error) {
		for _, member := range members {
			err = errors.Join(err, os.RemoveAll(member.DataDir), i.Supervisor.Start(member.Name))
		}
		time.Sleep(time.Duration(i.Random.Int64N(int64(maxBackfillDuration))))
		for _, member := range members {
			err = errors.Join(err, i.Supervisor.Kill(member.Name))
		}
		return err
	}, members...)
}

func (i *Injector) waitUntilReady(nodes ...cluster.Node) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), i.Recorder.config.ConvergenceTimeout)
	defer cancel()
	for _, node := range nodes {
		err = errors.Join(err, i.Supervisor.WaitUntilReady(ctx, node.Name))
	}
	return err
}
