package alerts

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/freeport"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
)

// alertTimeout is above the longest "for" of the tested rules, with the delays of scrapes and evaluations.
const alertTimeout = 3 * time.Minute

func requirePrometheus(t *testing.T) {
	if os.Getenv("TEST_PROMETHEUS") == "" {
		t.Skip("it takes minutes; run scripts/test-alerts")
	}
	t.Parallel()
}

type prometheus struct {
	*testing.T
	address string
}

// startPrometheus runs the configuration and the rules of deploy/, with other targets, and waits for the first scrapes.
func startPrometheus(t *testing.T, n *network) prometheus {
	var targets []string
	for _, nodeURL := range n.listNodeURLs() {
		targets = append(targets, getAddress(nodeURL))
	}
	config := regexp.MustCompile(`targets: .*`).ReplaceAllString(readFile(t, "../../deploy/prometheus.yml"), "targets: ["+strings.Join(targets, ", ")+"]")
	directory := t.TempDir()
	for name, content := range map[string]string{"prometheus.yml": config, filepath.Base(rulesPath): readFile(t, rulesPath)} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	port, err := freeport.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(port.Release)
	p := prometheus{t, "127.0.0.1:" + port.String()}
	command := exec.CommandContext(t.Context(), os.Getenv("TEST_PROMETHEUS"),
		"--config.file", filepath.Join(directory, "prometheus.yml"), "--storage.tsdb.path", filepath.Join(directory, "data"), "--web.listen-address", p.address, "--log.level", "warn")
	command.Stderr = t.Output()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The context has killed it.
	daemontest.WaitUntil(t, "Prometheus has scraped every node", func() error {
		if series, err := p.query("up == 1"); len(series) != len(targets) {
			return fmt.Errorf("%d of %d nodes are up; error = %v", len(series), len(targets), err)
		}
		return nil
	})
	return p
}

// query returns the labels of each series.
func (p prometheus) query(expression string) (series []map[string]string, _ error) {
	response, err := http.PostForm("http://"+p.address+"/api/v1/query", url.Values{"query": {expression}})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var output struct {
		Error string
		Data  struct {
			Result []struct{ Metric map[string]string }
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&output); err != nil || output.Error != "" {
		return nil, fmt.Errorf("%s: %s, %v", expression, output.Error, err)
	}
	for _, result := range output.Data.Result {
		series = append(series, result.Metric)
	}
	return series, nil
}

// sendTraffic sends 25 requests a second to the host. While isFailing, one in a hundred is for the view, which the caller has stopped.
func sendTraffic(t *testing.T, n *network) (isFailing *atomic.Bool) {
	isFailing = new(atomic.Bool)
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	sender.Go(func() {
		ticks := time.Tick(40 * time.Millisecond)
		for index := 0; t.Context().Err() == nil; index++ { // The metrics show the failures.
			switch <-ticks; {
			case index%10 == 5:
				_, _ = n.alice.Post(t.Context(), "a post")
			case index%100 == 0 || index%10 == 0 && !isFailing.Load():
				_ = n.alice.Client.Query(t.Context(), "app.bsky.feed.getTimeline", nil, nil)
			default:
				_ = n.alice.Client.Query(t.Context(), "com.atproto.server.getSession", nil, nil)
			}
		}
	})
	return isFailing
}

func TestEachFaultFiresItsAlert(t *testing.T) {
	requirePrometheus(t)
	for alert, causeFault := range map[string]func(n *network, isFailing *atomic.Bool){
		"MumbleNodeDown":          func(n *network, _ *atomic.Bool) { _ = n.mirror.Stop() },
		"MumbleMemberUnreachable": func(n *network, _ *atomic.Bool) { n.links.cutOff(n.host.Members[2].URL) },
		"MumbleNoLeader": func(n *network, _ *atomic.Bool) {
			n.links.cutOff(n.host.Members[1].URL)
			n.links.cutOff(n.host.Members[2].URL)
		},
		"MumbleDiskLow":        func(n *network, _ *atomic.Bool) { n.disk.Fill(10 << 30) },
		"MumbleArchiveLagging": func(n *network, _ *atomic.Bool) { n.archive.SetFault(objectstoretest.Fault{IsRefused: true}) },
		"MumbleViewStale":      func(n *network, _ *atomic.Bool) { _ = n.directory.Stop() },
		"MumbleRelayStale":     func(n *network, _ *atomic.Bool) { _ = n.directory.Stop() },
		"MumbleMirrorStale":    func(n *network, _ *atomic.Bool) { _ = n.relay.Stop() },
		"MumbleRequestsFailing": func(n *network, isFailing *atomic.Bool) {
			isFailing.Store(true)
			_ = n.view.Stop()
		},
	} {
		t.Run(alert, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t)
			isFailing, p := sendTraffic(t, n), startPrometheus(t, n)
			causeFault(n, isFailing) // The query below omits the directory, which is on the machine's own disk.
			for startedAt := time.Now(); time.Since(startedAt) < alertTimeout; time.Sleep(time.Second) {
				if series, _ := p.query(`ALERTS{alertstate="firing", alertname="` + alert + `", instance!="` + getAddress(n.directory.URL) + `"}`); len(series) > 0 {
					t.Logf("fired after %v: %v", time.Since(startedAt).Round(time.Second), series)
					return
				}
			}
			series, err := p.query("ALERTS")
			t.Errorf("it has not fired in %v; the alerts are %v, with error %v", alertTimeout, series, err)
		})
	}
}

func TestHealthyNetworkFiresNoAlertAndFillsTheDashboard(t *testing.T) {
	requirePrometheus(t)
	n := startNetwork(t)
	sendTraffic(t, n)
	p := startPrometheus(t, n)
	n.host.Members[1].Restart()
	time.Sleep(alertTimeout)
	// The directory is on the machine's own disk.
	firing := fmt.Sprintf(`max_over_time(ALERTS{alertstate="firing"}[1h]) unless max_over_time(ALERTS{alertname="MumbleDiskLow", instance=%q}[1h])`, getAddress(n.directory.URL))
	if series, err := p.query(firing); len(series) > 0 || err != nil {
		t.Errorf("the alerts %v have fired, with error %v; expected none", series, err)
	}
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	if err := json.Unmarshal([]byte(readFile(t, dashboardPath)), &dashboard); err != nil {
		t.Fatal(err)
	}
	for _, panel := range dashboard.Panels {
		series, err := p.query(strings.NewReplacer("$instance", ".*", "$__rate_interval", "1m").Replace(panel.Targets[0].Expr))
		if showsFailures := strings.HasPrefix(panel.Title, "Failed") || strings.HasPrefix(panel.Title, "Rejected"); err != nil || len(series) == 0 && !showsFailures {
			t.Errorf("the panel %q has %d series, with error %v", panel.Title, len(series), err)
		}
	}
}
