package command

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/relays"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/stream"
)

func TestSubscribersOfAllMembersAreListed(t *testing.T) {
	var members []*httptest.Server
	var memberURLs []string
	userAgents := []string{"agent-0", "agent-1", "agent-2"}
	for _, userAgent := range userAgents {
		member := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(netclient.MembersHeader, strings.Join(memberURLs, ","))
			_ = xrpc.WriteJSON(w, relays.Report{Subscribers: []stream.Subscriber{{UserAgent: userAgent}}})
		}))
		members, memberURLs = append(members, member), append(memberURLs, "http://"+member.Listener.Addr().String())
	}
	for _, member := range members {
		member.Start()
		defer member.Close()
	}
	shell, tokenFile := userShell{t, t.TempDir()}, filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(tokenFile, []byte(strings.Repeat("t", 32)), 0o600); err != nil {
		t.Fatal(err)
	}
	arguments := []string{"admin", "--url", memberURLs[0], "--admin-token-file", tokenFile, "subscribers"}
	output := shell.expect(0, "", arguments...)
	for _, userAgent := range userAgents {
		if strings.Count(output, userAgent) != 1 {
			t.Errorf("the output does not list %s once:\n%s", userAgent, output)
		}
	}
	members[2].Close()
	shell.expect(1, memberURLs[2], arguments...)
}
