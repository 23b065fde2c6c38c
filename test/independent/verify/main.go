// Command verify records a history from a network under load, and checks it.
//
//	verify -cluster cluster.json -duration 5m     faults come from outside
//	verify -topology topology.yaml -faults kill   starts the network and injects faults
//	verify -history FILE                          only checks a saved history
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/test/independent"
)

var (
	clusterPath   = flag.String("cluster", "", "cluster.json of a running network without accounts")
	topologyPath  = flag.String("topology", "", "topology of a network to start, with replicated hosts and directory")
	historyPath   = flag.String("history", "history.zst", "file of the history")
	duration      = flag.Duration("duration", time.Minute, "duration of the load")
	faultKinds    = flag.String("faults", "kill,killLeader,killService,pause,pauseLeader,oldDisk,emptyDisk,rollingRestart,rebuild", "faults to repeat, with -topology")
	faultDuration = flag.Duration("fault-duration", 3*time.Second, "longest duration of a fault")
)

func main() {
	var config independent.Config
	flag.StringVar(&config.Binary, "binary", "mumble", "the mumble program")
	flag.StringVar(&config.WorkDirectory, "work-directory", "verify-data", "directory for credentials and the nodes' data")
	flag.Uint64Var(&config.Seed, "seed", 1, "seed of the load and the faults")
	flag.IntVar(&config.AccountCount, "accounts", 24, "number of accounts, from 2 to 100")
	flag.IntVar(&config.MovingAccountCount, "moving-accounts", 4, "accounts that rotate keys and migrate")
	flag.IntVar(&config.WriteRate, "write-rate", 200, "writes per second; reads are 4.5 times as many")
	flag.DurationVar(&config.ConvergenceTimeout, "timeout", time.Minute, "time allowed for recovery and convergence")
	flag.Parse()
	history, err := obtainHistory(config)
	log.Printf("checking %d entries", len(history))
	report := independent.Check(history)
	fmt.Print(independent.DescribeTiming(history), report)
	if err != nil {
		log.Fatal(err)
	}
	if len(report.Violations) > 0 {
		os.Exit(1)
	}
}

func obtainHistory(config independent.Config) (history []*independent.Entry, err error) {
	switch {
	case *topologyPath != "":
		history, err = runWithFaults(config)
	case *clusterPath != "":
		if config.Manifest, err = cluster.ReadManifest(*clusterPath); err == nil {
			history, err = independent.NewRecorder(config).Run(func() { log.Print("load started"); time.Sleep(*duration) })
		}
	default:
		return independent.ReadHistory(*historyPath)
	}
	return history, errors.Join(err, independent.WriteHistory(*historyPath, history))
}

func runWithFaults(config independent.Config) ([]*independent.Entry, error) {
	topology, err := cluster.ReadTopology(*topologyPath)
	if err != nil {
		return nil, err
	}
	topology.BasePort = 0
	plan, err := cluster.NewPlan(topology, cluster.Options{DataDir: filepath.Join(config.WorkDirectory, "network")})
	if err != nil {
		return nil, err
	}
	defer plan.Release()
	supervisor, err := cluster.StartSupervisor(plan, cluster.SupervisorConfig{Binary: config.Binary})
	if err != nil {
		return nil, err
	}
	defer supervisor.Close()
	ctx, cancel := context.WithTimeout(context.Background(), config.ConvergenceTimeout)
	defer cancel()
	if err := supervisor.WaitUntilReady(ctx); err != nil {
		return nil, err
	}
	config.Manifest = supervisor.Manifest()
	recorder := independent.NewRecorder(config)
	injector := independent.Injector{Recorder: recorder, Supervisor: supervisor, Random: rand.New(rand.NewPCG(config.Seed, 0)), Duration: *faultDuration}
	var faultErr error
	history, err := recorder.Run(func() {
		kinds := strings.Split(*faultKinds, ",")
		for index, end := 0, time.Now().Add(*duration); faultErr == nil && time.Now().Before(end); index++ {
			time.Sleep(*faultDuration / 6)
			faultErr = injector.Inject(kinds[index%len(kinds)])
		}
	})
	for _, node := range config.Manifest.Nodes {
		if count := supervisor.CountUnexpectedExits(node.Name); count > 0 {
			err = errors.Join(err, fmt.Errorf("%s exited by itself %d times", node.Name, count))
		}
	}
	return history, errors.Join(err, faultErr)
}
