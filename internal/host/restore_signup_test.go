package host_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
)

func TestSignUpThatALostMachineInterruptedCanBeRepeated(t *testing.T) {
	f := newRestoreFixture(t, 1, withArchive)
	viewClient := f.startView()
	seq, err := f.directory.PLC.FetchHeadSeq(t.Context())
	f.check(err)
	// The archive fails from the publication of the identity on.
	f.storePath.SetFaultFunc(func(objectstoretest.Request) objectstoretest.Fault {
		current, _ := f.directory.PLC.FetchHeadSeq(t.Context())
		return objectstoretest.Fault{IsRefused: current != seq}
	})
	handle := f.host.FormatHandle("bob")
	input := object{"handle": handle, "password": testPassword, "email": "bob@example.test"}
	_, err = f.signUp(input)
	f.expectUnavailable("createAccount", err)
	page, err := f.directory.PLC.Export(t.Context(), plc.ExportRequest{After: seq, Count: 10})
	if f.check(err); len(page.Lines) != 1 {
		t.Fatalf("the directory has %d new operations, expected 1", len(page.Lines))
	}
	var genesis struct{ DID ids.DID }
	f.check(json.Unmarshal(page.Lines[0], &genesis))
	unusedDID := genesis.DID
	f.restoreLostMachines()

	bob, err := f.signUp(input)
	f.check(err)
	f.waitForView(viewClient, bob, f.post(bob))
	for _, client := range []struct{ name, url string }{{"host", f.host.URL}, {"view", viewClient.XRPC.BaseURL}} {
		resolver := viewClient.XRPC
		resolver.BaseURL = client.url
		daemontest.WaitUntil(t, "the "+client.name+" resolves the handle", func() error {
			var output struct{ DID ids.DID }
			if err := resolver.Query(t.Context(), "com.atproto.identity.resolveHandle", url.Values{"handle": {handle}}, &output); err != nil {
				return err
			}
			if output.DID != bob.DID {
				t.Fatalf("the %s resolves %s to %s, expected %s", client.name, handle, output.DID, bob.DID)
			}
			return nil
		})
	}
	var profile object
	if err := viewClient.XRPC.Query(t.Context(), "app.bsky.actor.getProfile", url.Values{"actor": {string(unusedDID)}}, &profile); err == nil {
		t.Errorf("the view shows the unused identity: %v", profile)
	}
	for _, event := range f.readStream(f.host) {
		if strings.Contains(fmt.Sprint(event), string(unusedDID)) {
			t.Errorf("the host has published an event of the unused identity: %+v", event)
		}
	}
}
