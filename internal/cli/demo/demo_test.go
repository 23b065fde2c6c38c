package demo

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"mumble.social/mumble/internal/cli/cluster/clustertest"
)

var dashboardPattern = regexp.MustCompile(`Watch the nodes at (\S+)`)

// viewer collects the terminal output, and reads the dashboard when the last phase is announced.
type viewer struct {
	terminal  strings.Builder
	dashboard string
}

func (v *viewer) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "checking repositories") {
		if response, err := http.Get(dashboardPattern.FindStringSubmatch(v.terminal.String())[1]); err == nil {
			page, _ := io.ReadAll(response.Body) // A truncated page fails the test's assertions.
			v.dashboard = string(page)
			_ = response.Body.Close()
		}
	}
	return v.terminal.Write(line)
}

func TestScenariosNarrateAndRecover(t *testing.T) {
	expectations := map[string]struct{ note, summary string }{
		"replay":    {"sends its last 17 seconds again", "20 repositories lost commits"},
		"migration": {"keeps signing posts with the old key", "The move took"},
		"purge":     {"The purge starts", "40000 posts were deleted"},
	}
	binary := clustertest.BuildBinary(t)
	// The scenarios run in sequence, because two networks at once saturate a machine with 2 cores.
	for _, scenario := range Scenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			var output viewer
			err := scenario.Run(t.Context(), Config{Output: &output, Binary: binary})
			terminal, expected := output.terminal.String(), expectations[scenario.Name]
			if err != nil || !strings.Contains(terminal, expected.note) || !strings.Contains(terminal, expected.summary) {
				t.Errorf("error = %v, expected output with %q and %q:\n%s", err, expected.note, expected.summary, terminal)
			}
			if !strings.Contains(output.dashboard, expected.note) || !strings.Contains(output.dashboard, "view-1") {
				t.Errorf("the dashboard lacks %q or the nodes:\n%s", expected.note, output.dashboard)
			}
		})
	}
}
