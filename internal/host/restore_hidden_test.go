package host_test

import (
	"errors"
	"net/http"
	"net/url"
	"path"
	"path/filepath"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view"
)

// expectRecord replaces expectHead if a view reads the host's stream, whose cursor makes the host sign every head again.
func (f *fixture) expectRecord(account *hosttest.Account, expected hosttest.WriteResult) {
	f.Helper()
	params := url.Values{"repo": {string(account.DID)}, "collection": {path.Base(path.Dir(expected.URI))}, "rkey": {path.Base(expected.URI)}}
	if record := f.query(f.host.API.XRPC, "com.atproto.repo.getRecord", params); record["cid"] != expected.CID.String() {
		f.Errorf("record = %v, expected cid=%s", record, expected.CID)
	}
}

func TestRestoreTakesACommitThatTheViewHides(t *testing.T) {
	for _, cause := range []string{"account takedown", "record takedown", "deactivation"} {
		t.Run(cause, func(t *testing.T) {
			f := newRestoreFixture(t, 1, withoutRelay)
			instance := daemontest.Start(f, "view", func(node *daemon.Node) (*view.View, error) {
				return view.Open(node, view.Config{DirectoryURL: f.directory.URL, Relays: []string{f.cluster.URL}})
			})
			viewClient, admin := hostapi.NewClient(&http.Client{}, instance.URL), instance.Client()
			var err error
			admin.Token, err = daemon.ReadSecretFile(filepath.Join(instance.Node.DataDir, daemon.AdminTokenFileName))
			f.check(err)
			first := f.post(f.alice)
			f.saveBackup()
			last := f.post(f.alice)
			f.waitForView(viewClient, f.alice, last)
			takeDown := func(subject object) {
				f.check(admin.Procedure(t.Context(), "com.atproto.admin.updateSubjectStatus", object{"subject": subject, "takedown": object{"applied": true}}, nil))
			}
			switch cause {
			case "account takedown":
				takeDown(object{"$type": hostapi.RepoSubjectType, "did": f.alice.DID})
			case "record takedown":
				takeDown(object{"$type": "com.atproto.repo.strongRef", "uri": first.URI, "cid": first.CID})
			default:
				f.check(f.call(f.alice.Client, deactivateAccount, object{}))
			}
			daemontest.WaitUntil(t, "the view refuses the public export", func() error {
				export, err := viewClient.GetRepo(t.Context(), f.alice.DID)
				if err == nil {
					return errors.Join(errors.New("it serves the export"), export.Close())
				} else if xrpc.HasErrorName(err, "RepoTakendown", "RepoDeactivated") {
					return nil
				}
				return err
			})
			f.replaceDisksAtOnce()
			f.viewURL = instance.URL
			f.startRestored()
			if cause == "deactivation" {
				f.expectStatus(f.alice.DID, hostapi.StatusDeactivated)
				f.check(f.call(f.alice.Client, activateAccount, nil))
			}
			f.expectRecord(f.alice, last)
		})
	}
}
