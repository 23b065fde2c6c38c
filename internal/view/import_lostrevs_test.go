package view

import (
	"bytes"
	"errors"
	"net/http"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

func TestImportedAccountKeepsItsLostRevisions(t *testing.T) {
	network := startTestView(t)
	network.CreateAccounts(1)
	account := network.Accounts[0]
	network.WriteRecords(account, 1, 100)
	export, exportErr := network.downloadRepo(network.Host.URL, account.DID)
	network.WriteRecords(account, 1, 100)
	lost, latestErr := network.Host.API.GetLatestCommit(t.Context(), account.DID)
	deactivationErr := account.Client.Procedure(t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil)
	response, err := account.Client.Send(t.Context(), xrpc.Request{
		NSID: "com.atproto.repo.importRepo", Method: http.MethodPost, ContentType: "application/vnd.ipld.car", Body: bytes.NewReader(export),
	})
	if err := errors.Join(exportErr, latestErr, deactivationErr, err); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(response.Body.Close(), account.Client.Procedure(t.Context(), "com.atproto.server.activateAccount", nil, nil)); err != nil {
		t.Fatal(err)
	}
	source := network.startOtherView()
	exports := network.waitForHostExports(source)
	network.stopNodes(network.Host)
	fresh := network.startOtherView(source.URL)
	fresh.waitForExport(account.DID, exports[0])
	for _, view := range []*testView{source, fresh} {
		heads, err := hostapi.NewClient(http.DefaultClient, view.URL).GetHeads(t.Context(), []ids.DID{account.DID})
		if err != nil || !hostapi.ContainsRev(heads[0].LostRevs, lost.Rev) {
			t.Errorf("%s has the heads %+v, error %v, expected the lost revision %s", view.URL, heads, err, lost.Rev)
		}
	}
}
