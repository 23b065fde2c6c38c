package host_test

import (
	"fmt"
	"net/url"
	"path"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/host/accounts"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/moderation"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// BenchmarkAccountMethods runs on a new account, and on one near the limits of app passwords and takedowns.
func BenchmarkAccountMethods(b *testing.B) {
	for _, itemCount := range []int{1, 300} {
		f := &fixture{TB: b, directory: identitytest.Start(b)}
		f.host = hosttest.Start(b, f.directory.URL, func(h *hosttest.Host) { h.HostConfig.LocalMailbox = true })
		owner, _ := f.signUpWithKey("alice")
		admin, appPassword, takedown := f.host.NewAdminClient(), "", object{"takedown": object{"applied": true}}
		report := object{"reasonType": "spam", "reason": strings.Repeat("x", 60*itemCount), "subject": object{"$type": hostapi.RepoSubjectType, "did": owner.DID}}
		for index := range itemCount {
			takedown["subject"] = hostapi.Subject{Type: hostapi.RecordSubjectType, URI: f.post(owner).URI}
			if f.check(f.call(admin, "com.atproto.admin.updateSubjectStatus", takedown)); index < accounts.MaxAppPasswords {
				_, appPassword = f.openAppSession(owner, fmt.Sprint(index), false)
			}
		}
		record := url.Values{"repo": {owner.Handle}, "collection": {"app.bsky.feed.post"}, "rkey": {path.Base(f.post(owner).URI)}}
		for _, method := range []benchmarkMethod{
			{"createRecord", func() error { return f.tryPost(owner) }},
			{"getRecord", func() error { return owner.Client.Query(b.Context(), "com.atproto.repo.getRecord", record, nil) }},
			{"createSession", func() error {
				return f.call(owner.Client, createSession, object{"identifier": "alice", "password": appPassword})
			}},
			{"requestPasswordReset", func() error { return f.call(owner.Client, requestPasswordReset, object{"email": "alice@example.test"}) }},
			{"updateSubjectStatus", func() error { return f.call(admin, "com.atproto.admin.updateSubjectStatus", takedown) }},
			{"createReport", func() error { return f.call(owner.Client, "com.atproto.moderation.createReport", report) }},
			{"listReports", func() error {
				return admin.Query(b.Context(), moderation.MethodListReports, nil, new(moderation.ReportPage))
			}},
		} {
			b.Run(fmt.Sprint(method.name, "/items=", itemCount), func(b *testing.B) {
				for b.Loop() {
					if err := method.call(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
