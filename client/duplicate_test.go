package client_test

import (
	"net/http"
	"net/url"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestRetryDoesNotRepublishAPostThatAnotherDeviceDeleted(t *testing.T) {
	var otherDevice *client.Client
	transport := lossyTransport{func() bool {
		var page struct{ Records []client.Ref }
		params := url.Values{"repo": {otherDevice.Session().DID}, "collection": {"app.bsky.feed.post"}}
		if err := otherDevice.Query(t.Context(), "com.atproto.repo.listRecords", params, &page); err != nil || len(page.Records) == 0 {
			return false
		}
		_, err := otherDevice.DeleteRecord(t.Context(), page.Records[0].URI)
		return err == nil
	}}
	otherDevice = signUp(t, hosttest.Start(t, identitytest.Start(t).URL), client.Options{})
	alice, err := client.Resume(otherDevice.Session(), client.Options{HTTPClient: &http.Client{Transport: transport}})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := alice.Post(t.Context(), "hello"); err != nil {
		t.Errorf("Post: %v; expected that the first retry changes nothing and succeeds", err)
	}
	expectRecordCount(t, otherDevice, "app.bsky.feed.post", 0)
}
