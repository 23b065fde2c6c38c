// Package alerts checks the alert rules and the dashboard in deploy/ against running nodes.
package alerts

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/scrape"
)

const (
	rulesPath     = "../../deploy/prometheus-rules.yml"
	dashboardPath = "../../deploy/grafana-dashboard.json"
)

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestEveryAlertHasARunbookEntry(t *testing.T) {
	var file struct {
		Groups []struct {
			Rules []struct {
				Alert       string
				Annotations struct{ Runbook string }
			}
		}
	}
	if err := yaml.Unmarshal([]byte(readFile(t, rulesPath)), &file); err != nil {
		t.Fatal(err)
	}
	runbook := readFile(t, "../../docs/monitoring.md")
	for _, rule := range file.Groups[0].Rules {
		if !strings.Contains(runbook, "\n### "+rule.Alert+"\n") || rule.Annotations.Runbook != "docs/monitoring.md#"+strings.ToLower(rule.Alert) {
			t.Errorf("%s has runbook=%q, expected a link to its heading in docs/monitoring.md", rule.Alert, rule.Annotations.Runbook)
		}
	}
}

func TestNodesHaveTheMetricsOfRulesAndDashboard(t *testing.T) {
	n := startNetwork(t)
	viewClient, params := xrpc.Client{HTTP: &http.Client{Transport: &http.Transport{}}, BaseURL: n.view.URL}, url.Values{"actor": {"not an actor"}}
	defer viewClient.HTTP.CloseIdleConnections()
	const invalidReadCount = 20 // The later ones are served outside net/http.
	for range invalidReadCount {
		if err := viewClient.Query(t.Context(), "app.bsky.feed.getAuthorFeed", params, nil); !xrpc.HasErrorName(err, "InvalidRequest") {
			t.Fatalf("error = %v, expected InvalidRequest", err)
		}
	}
	for index := range 3 {
		_ = viewClient.Query(t.Context(), fmt.Sprint("com.example.unknown", index), nil, nil) // The metric shows the status.
	}
	// A counter with labels appears with its first event, and the alarm with its first evidence.
	isOptional := map[string]bool{"sync_rejections_total": true, "mumble_identity_directory_alarm": true}
	names := regexp.MustCompile(`\b(?:mumble|sync|host|query|process)_[a-z_]+`).FindAllString(readFile(t, rulesPath)+readFile(t, dashboardPath), -1)
	daemontest.WaitUntil(t, "every metric exists", func() error {
		all := make(scrape.Metrics)
		for _, nodeURL := range n.listNodeURLs() {
			metrics, err := scrape.Fetch(t.Context(), viewClient.HTTP, nodeURL)
			if err != nil || metrics.Sum("mumble_ready") != 1 || metrics.Sum("mumble_build_info") != 1 || metrics["mumble_http_requests_total"] == nil {
				return fmt.Errorf("%s is not ready, or lacks a metric of every role; error = %v", nodeURL, err)
			}
			for name, family := range metrics {
				all[name] = family // The view's are the last.
			}
		}
		for _, name := range names {
			if all[strings.TrimSuffix(name, "_bucket")] == nil && !isOptional[name] {
				return fmt.Errorf("no node has %s", name)
			}
		}
		byStatus, byMethod := all.SumByLabel("mumble_http_requests_total", "status"), all.SumByLabel("mumble_http_requests_total", "method")
		if byStatus["400"] < invalidReadCount || byMethod["app.bsky.feed.getAuthorFeed"] != invalidReadCount || byStatus["501"] < 3 || byMethod["/xrpc/*"] < 3 || byMethod["GET /metrics"] == 0 {
			return fmt.Errorf("the view counts the statuses %v and the methods %v", byStatus, byMethod)
		}
		return nil
	})
}
