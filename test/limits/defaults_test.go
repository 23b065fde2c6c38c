//go:build linux

package limits

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
)

func TestStandaloneDefaultsAreSafe(t *testing.T) {
	t.Parallel()
	const password = "a password that no log may contain"
	n := startNetwork(t, 1, "--open-signup", "--no-rate-limits", "--allow-private-network")
	if _, err := n.signUp("alice", object{"password": password}); !xrpc.HasErrorName(err, "InvalidInviteCode") {
		t.Fatalf("signup without a code: error = %v, expected InvalidInviteCode", err)
	}
	operator := n.addAdminToken(n.host)
	var invite struct{ Code string }
	n.check(operator.Procedure(t.Context(), "com.atproto.server.createInviteCode", object{"useCount": 1}, &invite))
	alice, err := n.signUp("alice", object{"password": password, "inviteCode": invite.Code})
	n.check(err)
	n.check(n.createRecord(alice, testCollection, "", object{}))
	n.check(n.call(n.host, "com.atproto.server.createSession", object{"identifier": alice.DID, "password": password}))
	n.check(ignoreError(n.call(n.host, "com.atproto.server.createSession", object{"identifier": alice.DID, "password": password + "!"}), "AuthenticationRequired"))

	n.checkAdministrationIsRefused("")
	n.checkAdministrationIsRefused(alice.AccessJWT)
	n.checkPrivateAddressIsNotDialed()
	n.checkFiles(password, invite.Code, alice.AccessJWT, alice.RefreshJWT, operator.Token)
}

func (n *network) checkAdministrationIsRefused(token string) {
	groupRequests := []string{
		"GET /debug/pprof/heap", "GET /xrpc/social.mumble.admin.getBackup", "GET /xrpc/social.mumble.admin.listMembers",
		"POST /xrpc/social.mumble.admin.addMember", "POST /xrpc/social.mumble.admin.removeMember",
	}
	for client, requests := range map[*xrpc.Client][]string{
		&n.directory: groupRequests,
		&n.view:      append([]string{"POST /xrpc/social.mumble.sync.requestRepair"}, groupRequests...),
		&n.relay: {
			"GET /debug/pprof/heap", "POST /xrpc/social.mumble.sync.requestRepair",
			"POST /xrpc/social.mumble.relay.updateHost", "GET /xrpc/social.mumble.relay.listSubscribers",
		},
		&n.host: append([]string{
			"GET /xrpc/social.mumble.admin.listSubscribers", "POST /xrpc/com.atproto.server.createInviteCode",
			"POST /xrpc/com.atproto.admin.disableInviteCodes", "GET /xrpc/com.atproto.admin.getSubjectStatus",
			"POST /xrpc/com.atproto.admin.updateSubjectStatus", "POST /xrpc/com.atproto.admin.updateAccountPassword",
			"POST /xrpc/com.atproto.admin.deleteAccount",
		}, groupRequests...),
	} {
		caller := *client
		caller.Token = token
		for _, request := range requests {
			method, path, _ := strings.Cut(request, " ")
			if err := n.send(caller, method, path, ""); !xrpc.HasErrorName(err, "AuthenticationRequired") {
				n.t.Errorf("%s at %s: error = %v, expected AuthenticationRequired", request, caller.BaseURL, err)
			}
		}
	}
}

func (n *network) checkPrivateAddressIsNotDialed() {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	defer server.Close()
	err := n.call(n.relay, "com.atproto.sync.requestCrawl", object{"hostname": server.URL})
	if !xrpc.HasErrorName(err, invalidRequest) || requestCount.Load() != 0 {
		n.t.Errorf("requestCrawl of %s: error = %v after %d requests, expected %s after none", server.URL, err, requestCount.Load(), invalidRequest)
	}
}

// checkFiles expects each node's files to be readable only by their owner, and its log to hold none of the secrets.
func (n *network) checkFiles(secrets ...string) {
	for _, node := range n.Manifest().Nodes {
		n.check(filepath.WalkDir(node.DataDir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			// The store may have deleted the file since it was listed.
			if info, err := entry.Info(); err == nil && info.Mode().Perm()&0o077 != 0 {
				n.t.Errorf("%s has mode %v, expected no access for group and others", path, info.Mode())
			}
			return nil
		}))
		log, err := os.ReadFile(n.LocateLog(node.Name))
		n.check(err)
		if len(log) == 0 {
			n.t.Errorf("the log of %s is empty", node.Name)
		}
		for _, secret := range secrets {
			if strings.Contains(string(log), secret) {
				n.t.Errorf("the log of %s contains the secret %q", node.Name, secret)
			}
		}
	}
}
