// Command record runs the checks of package stalecommits against a running network. Faults come from outside.
//
//	record -cluster cluster.json -machine ADDRESS    each view needs --relay http://ADDRESS:4900
//	record -cluster cluster.json -fork URL NODE...   forks the directory for good, and saves the evidence of each NODE URL
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/test/stalecommits"
)

var (
	clusterPath     = flag.String("cluster", "cluster.json", "cluster.json of the network")
	machine         = flag.String("machine", "localhost", "address at which the views reach this process")
	port            = flag.Int("port", 4900, "port of the stream; the two hosts use the next two")
	accountCount    = flag.Int("accounts", 16, "accounts that change their identities concurrently")
	duration        = flag.Duration("duration", time.Minute, "duration of the identity changes")
	viewTimeout     = flag.Duration("view-timeout", time.Second, "time that an account waits for a lagging view")
	timeout         = flag.Duration("timeout", time.Minute, "time allowed for convergence, or for the detection of a fork")
	forkURL         = flag.String("fork", "", "URL of a second directory with the network's log and checkpoint key")
	outputDirectory = flag.String("output-directory", ".", "existing directory for history.jsonl or evidence-N.json")
)

func main() {
	flag.Parse()
	manifest, err := cluster.ReadManifest(*clusterPath)
	if err == nil && *forkURL != "" {
		err = recordFork(manifest)
	} else if err == nil {
		err = recordIdentityChanges(manifest)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func startServer(portOffset int, handler http.Handler) (serverURL string) {
	address := net.JoinHostPort(*machine, strconv.Itoa(*port+portOffset))
	go func() { log.Fatal(http.ListenAndServe(address, handler)) }()
	return "http://" + address
}

func recordIdentityChanges(manifest cluster.Manifest) error {
	config := stalecommits.Config{
		Manifest: manifest, Stream: stalecommits.NewStream(), Hosts: [2]*stalecommits.Host{{}, {}},
		AccountCount: *accountCount, ViewTimeout: *viewTimeout,
	}
	startServer(0, config.Stream)
	for index, host := range config.Hosts {
		host.URL = startServer(1+index, host)
	}
	ctx, cancel := context.WithTimeout(context.Background(), *duration+*timeout)
	defer cancel()
	history, err := stalecommits.NewRecorder(config).Run(ctx, func() { time.Sleep(*duration) })
	report := stalecommits.CheckHistory(history)
	fmt.Print(report)
	if raceCount := report.Counts[stalecommits.CountRaces]; len(report.Violations) > 0 || raceCount == 0 {
		err = errors.Join(err, fmt.Errorf("%d violations in %d races; expected none in at least one", len(report.Violations), raceCount))
	}
	var lines bytes.Buffer
	for _, event := range history {
		if err := json.NewEncoder(&lines).Encode(event); err != nil {
			return err
		}
	}
	return errors.Join(err, os.WriteFile(filepath.Join(*outputDirectory, "history.jsonl"), lines.Bytes(), 0o644))
}

func recordFork(manifest cluster.Manifest) error {
	directories, hosts := manifest.SelectRole(cluster.RoleDirectory), manifest.SelectRole(cluster.RoleHost)
	if flag.NArg() == 0 || len(directories) == 0 || len(hosts) == 0 {
		return errors.New("-fork needs the URL of at least one relay or view as an argument, and a network with a directory and a host")
	}
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	defer cancel()
	detections, err := stalecommits.ForkDirectory(ctx, []string{directories[0].URL, *forkURL}, flag.Args(), hosts[0].URL)
	for index, detection := range detections {
		path := filepath.Join(*outputDirectory, fmt.Sprintf("evidence-%d.json", index))
		fmt.Printf("%s has evidence after %s: %s\n", detection.NodeURL, detection.Delay.Round(time.Millisecond), path)
		err = errors.Join(err, os.WriteFile(path, detection.Evidence, 0o644))
	}
	return err
}
