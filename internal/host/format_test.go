package host_test

import (
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/host"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/preferences"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestStateOfFormat3WaitsForEveryMember(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t, directory: identitytest.Start(t)}
	config := host.Config{DirectoryURL: f.directory.URL, ViewURL: startEchoView(t), OpenSignup: true, CacheBytes: 16 << 20}
	f.host = hosttest.Wrap(t, daemontest.Start(t, "host", func(node *daemon.Node) (*host.Host, error) { return host.OpenInFormat2(node, config) }))
	f.alice, _ = f.signUpWithKey("alice")
	takeDown := func(subject hostapi.Subject) error {
		input := hostapi.SubjectStatus{Subject: subject, Takedown: &hostapi.StatusFlag{Applied: true}}
		return f.call(f.host.NewAdminClient(), "com.atproto.admin.updateSubjectStatus", input)
	}
	for _, err := range []error{
		f.call(f.alice.Client, createAppPassword, object{"name": "bot"}),
		f.call(f.host.NewAdminClient(), administration.MethodCreateToken, object{"name": "mod", "role": "moderator"}),
		f.saveDraft(f.alice, "draft"),
		f.writeAllPreferences(f.alice, object{"preferences": []object{{"$type": preferences.MutesType}}}),
		takeDown(hostapi.Subject{Type: hostapi.RecordSubjectType, URI: f.post(f.alice).URI}),
	} {
		f.expectError(err, "ServiceUnavailable")
	}
	f.check(f.writeAllPreferences(f.alice, object{"preferences": []object{{"$type": "app.bsky.example"}}}))
	f.check(f.call(f.alice.Client, changePassword, object{"password": testPassword, "newPassword": "a new password"}))
	f.check(takeDown(hostapi.Subject{DID: string(f.alice.DID)}))
}
