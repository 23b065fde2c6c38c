// Package relaycost measures the whole-process CPU time of a relay at saturation. The relay and the directory are
// processes. The hosts are logs of signed commits that were generated beforehand, so they outrun any relay.
// See journal/decisions/relay-cost-per-commit.md.
//
//	go build -o mumble ./cmd/mumble
//	go test ./test/relaycost -bench . -benchtime 1x -timeout 0 -binary $PWD/mumble -data-dir DIR
package relaycost

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/cpu"

	"mumble.social/mumble/internal/atproto/signing/signingtest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scrape"
	"mumble.social/mumble/internal/sync/stream"
)

var (
	binaries      = flag.String("binary", "", "comma-separated mumble binaries, which are measured in turn")
	dataDirectory = flag.String("data-dir", "", "directory of about 7 GB; later runs reuse the accounts and commits in it")
	accountCount  = flag.Int("accounts", 1_000_000, "accounts to generate")
	commitCount   = flag.Int("commits", 500_000, "commits to generate, after the first of each account")
	basePort      = flag.Int("base-port", 24600, "first of the ports, which the generated identities name")
	processors    = flag.Int("processors", 4, "GOMAXPROCS of the relay")
	profilePath   = flag.String("profiles", "", "directory for CPU profiles of the relay")
)

const directoryPortOffset, relayPortOffset, hostPortOffset = 0, 1, 2

func formatURL(portOffset int) string {
	return fmt.Sprintf("http://localhost:%d", *basePort+portOffset)
}

func check(b *testing.B, err error) {
	if err != nil {
		b.Helper()
		b.Fatal(err)
	}
}

// BenchmarkSaturation starts an empty relay, which copies the directory and reads one commit of every account. It then
// reports the cost of the other commits, with one subscriber.
func BenchmarkSaturation(b *testing.B) {
	if *binaries == "" || *dataDirectory == "" {
		b.Skip("needs -binary and -data-dir")
	}
	paths := strings.Split(*binaries, ",")
	directory := startNode(b, paths[0], "directory", directoryPortOffset, nil, "--no-rate-limits")
	directory.waitUntilReady()
	if _, err := os.Stat(getLogPath(0, measuredPhase)); err != nil {
		generateCommits(b, directory)
	}
	for _, binary := range paths {
		b.Run(filepath.Base(binary), func(b *testing.B) { measureRelay(b, binary) })
	}
}

func measureRelay(b *testing.B, binary string) {
	check(b, os.RemoveAll(filepath.Join(*dataDirectory, "relay")))
	args := []string{"--directory", formatURL(directoryPortOffset), "--retention-bytes", "1GiB"}
	var hosts []*replayHost
	for index := range hostCount {
		hosts, args = append(hosts, startHost(b, index)), append(args, "--host", formatURL(hostPortOffset+index))
	}
	startedAt := time.Now()
	relay := startNode(b, binary, "relay", relayPortOffset, []string{fmt.Sprintf("GOMAXPROCS=%d", *processors)}, args...)
	waitForProfile := relay.startProfile("mirror")
	relay.waitUntilReady()
	operationCount := relay.readMetric("mumble_identity_merged_operations_total")
	b.ReportMetric(operationCount/time.Since(startedAt).Seconds(), "identities/s")
	b.ReportMetric(relay.readCPUMicroseconds()/operationCount, "cpu-µs/identity")
	waitForProfile()
	relay.replayPhase(hosts, firstPhase)

	var frameCount, frameBytes atomic.Int64
	go func() {
		_ = stream.Subscribe(b.Context(), netclient.NewUnguarded(), stream.Request{URL: relay.url}, func(frames [][]byte) error {
			for _, frame := range frames {
				frameCount.Add(1)
				frameBytes.Add(int64(len(frame)))
			}
			return nil
		})
	}()
	time.Sleep(5 * time.Second) // The compactions of the first phase are not measured.
	waitForProfile = relay.startProfile("commits")
	startCPU := relay.readCPUMicroseconds()
	count, rate, verificationTime := relay.replayPhase(hosts, measuredPhase)
	cost := (relay.readCPUMicroseconds() - startCPU) / count
	waitForProfile()
	if fetched, rejected := relay.readMetric("sync_fetched_repos_total"), relay.readMetric("sync_rejections_total"); fetched+rejected > 0 {
		b.Errorf("the relay fetched %.0f repositories and rejected %.0f inputs, expected none", fetched, rejected)
	}
	b.ReportMetric(cost, "cpu-µs/commit")
	b.ReportMetric(verificationTime, "µs/V")
	b.ReportMetric(cost/verificationTime, "V/commit")
	b.ReportMetric(rate, "commits/s")
	b.Logf("AVX-512 IFMA: %t; AVX2: %t", cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA, cpu.X86.HasAVX2) // They decide the cost of a signature.
	b.ReportMetric(float64(frameBytes.Load())/float64(frameCount.Load()), "B/frame")
	b.ReportMetric(relay.readMetric("process_resident_memory_bytes")/(1<<20), "resident-MiB")
}

// node is a process of the binary.
type node struct {
	b             *testing.B
	url, dataPath string
}

func startNode(b *testing.B, binary, role string, portOffset int, environment []string, args ...string) *node {
	n := &node{b, formatURL(portOffset), filepath.Join(*dataDirectory, role)}
	args = append([]string{role, "--listen", fmt.Sprint(*basePort + portOffset), "--data-dir", n.dataPath, "--log-level", "error", "--loopback-only"}, args...)
	command := exec.CommandContext(b.Context(), binary, args...)
	command.Env, command.Stderr = append(os.Environ(), environment...), os.Stderr
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	check(b, command.Start())
	b.Cleanup(func() { _ = command.Wait() })
	return n
}

func (n *node) waitUntil(description string, isSatisfied func() bool) {
	for deadline := time.Now().Add(10 * time.Minute); !isSatisfied(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			n.b.Fatalf("timed out waiting until %s", description)
		}
	}
}

func (n *node) waitForStatus(path string) {
	n.waitUntil(n.url+path+" succeeds", func() bool {
		response, err := http.Get(n.url + path)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func (n *node) waitUntilReady() { n.waitForStatus("/readyz") }

func (n *node) readMetric(name string) float64 {
	metrics, err := scrape.Fetch(n.b.Context(), http.DefaultClient, n.url)
	check(n.b, err)
	return metrics.Sum(name)
}

func (n *node) readCPUMicroseconds() float64 { return 1e6 * n.readMetric("process_cpu_seconds_total") }

// replayPhase waits until the relay has published the commits of a phase. It returns their number, their rate once
// it has reconnected and published the first, and V meanwhile.
func (n *node) replayPhase(hosts []*replayHost, phase int) (count, rate, verificationTime float64) {
	startSeq := n.readMetric("mumble_stream_last_seq")
	for _, host := range hosts {
		count += float64(host.startPhase(phase))
	}
	var firstSeq float64
	n.waitUntil("the relay has published a commit", func() bool {
		firstSeq = n.readMetric("mumble_stream_last_seq")
		return firstSeq > startSeq
	})
	var samples []float64
	startedAt := time.Now()
	n.waitUntil("the relay has published every commit", func() bool {
		sample, err := signingtest.MeasureVerification()
		check(n.b, err)
		samples = append(samples, sample)
		return n.readMetric("mumble_stream_last_seq") >= startSeq+count
	})
	slices.Sort(samples)
	return count, (startSeq + count - firstSeq) / time.Since(startedAt).Seconds(), samples[len(samples)/2]
}

// startProfile records 5 s into -profiles, if that is set.
func (n *node) startProfile(name string) (wait func()) {
	if *profilePath == "" {
		return func() {}
	}
	n.waitForStatus("/healthz")
	result := make(chan error, 1)
	go func() { result <- n.saveProfile(n.b.Context(), filepath.Join(*profilePath, name+".pprof")) }()
	return func() { check(n.b, <-result) }
}

func (n *node) saveProfile(ctx context.Context, path string) error {
	token, err := os.ReadFile(filepath.Join(n.dataPath, "admin-token"))
	if err != nil {
		return err
	}
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, n.url+"/debug/pprof/profile?seconds=5", nil)
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(path, profile, 0o600)
}
