package host_test

import (
	"bytes"
	"net/url"
	"path"
	"reflect"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/host/moderation"
)

func TestTakedownOfARecordAndABlobIsReportedAsThat(t *testing.T) {
	f, members := startMailboxGroup(t)
	kept, hidden, content := f.post(f.alice), f.post(f.alice), []byte("content")
	blobParams, reader := f.referenceBlob(f.alice, "key", "text/plain", content), members[2].API.XRPC
	recordParams := url.Values{"repo": {string(f.alice.DID)}, "collection": {"app.bsky.feed.post"}, "rkey": {path.Base(hidden.URI)}}
	setTakedowns := func(isApplied bool) {
		for _, subject := range []hostapi.Subject{
			{Type: hostapi.RecordSubjectType, URI: hidden.URI}, {Type: hostapi.BlobSubjectType, DID: f.alice.Handle, CID: blobParams.Get("cid")},
		} {
			status := hostapi.SubjectStatus{Subject: subject, Takedown: &hostapi.StatusFlag{Applied: isApplied}}
			f.expectError(f.call(f.alice.Client, "com.atproto.admin.updateSubjectStatus", status), "AuthenticationRequired")
			f.check(f.call(members[1].NewAdminClient(), "com.atproto.admin.updateSubjectStatus", status))
		}
	}
	setTakedowns(true)
	f.expectError(reader.Query(t.Context(), "com.atproto.repo.getRecord", recordParams, nil), "RecordTakendown")
	f.expectError(reader.Query(t.Context(), "com.atproto.sync.getBlob", blobParams, nil), "BlobTakendown")
	f.expectError(f.upload(f.alice.Client, "com.atproto.repo.uploadBlob", "text/plain", bytes.NewReader(content), nil), "BlobTakendown")
	var page struct {
		Records   []struct{ URI string }
		Takendown []string
	}
	if f.check(reader.Query(t.Context(), "com.atproto.repo.listRecords", recordParams, &page)); len(page.Records) != 1 ||
		page.Records[0].URI != kept.URI || !slices.Equal(page.Takendown, []string{hidden.URI}) {
		t.Errorf("page = %+v, expected the record %s and the takedown of %s", page, kept.URI, hidden.URI)
	}
	var status hostapi.SubjectStatus
	f.check(f.host.NewAdminClient().Query(t.Context(), "com.atproto.admin.getSubjectStatus", url.Values{"uri": {hidden.URI}}, &status))
	if _, records := f.verifyExport(f.alice); len(records) != 3 || !status.Takedown.Applied {
		t.Errorf("the signed repository has %d records and the takedown is %+v, expected 3 and one that is applied", len(records), status.Takedown)
	}
	setTakedowns(false)
	f.query(reader, "com.atproto.repo.getRecord", recordParams)
	if body, err := f.download(reader, "com.atproto.sync.getBlob", blobParams); err != nil || !bytes.Equal(body, content) {
		t.Errorf("the reinstated blob is %q, with error %v", body, err)
	}
}

func TestReportsReachTheOperator(t *testing.T) {
	f, members := startMailboxGroup(t)
	const createReport = "com.atproto.moderation.createReport"
	input := object{"reasonType": "com.atproto.moderation.defs#reasonSpam", "subject": object{"$type": hostapi.RepoSubjectType, "did": f.alice.DID}}
	created := make([]moderation.Report, len(members))
	for index, member := range members {
		f.check(redirect(f.alice, member).Client.Procedure(t.Context(), createReport, input, &created[index]))
	}
	f.expectError(f.call(f.host.API.XRPC, createReport, input), "AuthMissing")
	f.expectError(f.call(f.alice.Client, createReport, object{"reasonType": "spam", "subject": object{"$type": hostapi.RepoSubjectType}}), "InvalidRequest")
	f.expectError(f.alice.Client.Query(t.Context(), moderation.MethodListReports, nil, nil), "AuthenticationRequired")
	admin := f.host.NewAdminClient()
	f.check(f.call(admin, moderation.MethodResolveReport, object{"id": created[1].ID}))
	f.expectError(f.call(admin, moderation.MethodResolveReport, object{"id": created[1].ID}), "ReportNotFound")
	var first, second moderation.ReportPage
	f.check(admin.Query(t.Context(), moderation.MethodListReports, url.Values{"limit": {"1"}}, &first))
	f.check(admin.Query(t.Context(), moderation.MethodListReports, url.Values{"cursor": {first.Cursor}}, &second))
	if !reflect.DeepEqual(first.Reports, created[:1]) || !reflect.DeepEqual(second.Reports, created[2:]) || created[0].ReportedBy != f.alice.DID {
		t.Errorf("the pages are %+v and %+v, expected the first and the last of %+v", first, second, created)
	}
}
