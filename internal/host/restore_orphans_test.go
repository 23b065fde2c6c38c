package host_test

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// The relay holds a commit until the host confirms the reactivation before it. The host boots on a disk without that
// commit, and answers the relay before it can read the relay's held commits.
func TestOldDiskRecoversAHeldCommitAfterItHasAnsweredTheRelay(t *testing.T) {
	for name, status := range map[string]string{"active": "", "takendown": hostapi.StatusTakendown} {
		t.Run(name, func(t *testing.T) {
			f, diskCopy := newRestoreFixture(t, 1, withAsyncArchive), t.TempDir()
			f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
			f.check(f.call(f.alice.Client, deactivateAccount, object{}))
			f.waitForRelayRepoStatus(f.alice.DID, hostapi.StatusDeactivated)
			f.beforeHostRequest.Store(new(func(r *http.Request) {
				for _, nsid := range []string{hostapi.MethodGetHeads, hostapi.MethodGetCommits, hostapi.MethodGetRepos, "sync.getRepoStatus", "sync.getRecord"} {
					if strings.HasSuffix(r.URL.Path, nsid) {
						xrpc.AbortResponse()
					}
				}
			}))
			f.check(f.call(f.alice.Client, activateAccount, nil))
			f.waitUntilArchived()
			f.cutArchive()
			f.restartWith(func() { f.check(os.CopyFS(diskCopy, os.DirFS(f.host.Config.DataDir))) })
			held := f.post(f.alice)
			f.waitForRelayCursor()

			f.intercept.Store(new(func(w http.ResponseWriter, _ *http.Request) bool {
				w.WriteHeader(http.StatusServiceUnavailable)
				return true
			}))
			f.loseMachines()
			f.host.Config.DataDir = diskCopy
			f.cluster.Start()
			if status != "" {
				input := hostapi.SubjectStatus{Subject: hostapi.Subject{DID: string(f.alice.DID)}, Takedown: &hostapi.StatusFlag{Applied: true}}
				f.check(f.call(f.host.NewAdminClient(), "com.atproto.admin.updateSubjectStatus", input))
			}
			f.beforeHostRequest.Store(nil)
			f.waitForRelayRepoStatus(f.alice.DID, status)
			if page, err := f.relay.ListHeldCommits(t.Context(), f.cluster.URL, ""); len(page.Frames) > 0 || err != nil {
				t.Errorf("a request without a token got %d frames and the error %v, expected neither", len(page.Frames), err)
			}
			f.intercept.Store(nil)
			f.waitForLateComparisons()
			if head := f.host.Service.GetBackend().Store.GetRepo(f.alice.DID).Head; head.RecordCount != 2 {
				t.Errorf("the repository has %d records at revision %s, expected 2, with that of revision %s", head.RecordCount, head.Rev, held.Commit.Rev)
			}
		})
	}
}
