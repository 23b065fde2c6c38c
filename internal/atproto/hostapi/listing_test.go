package hostapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/xrpc"
)

func TestResponseWithoutAListIsNotAnEmptyHost(t *testing.T) {
	for body, isValid := range map[string]bool{
		`{"repos":[]}`: true, `{"repos":null}`: true, `{"repos":[{"did":"did:web:a.test"}]}`: true,
		`{}`: false, `null`: false, `{"error":"Overloaded"}`: false,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) }))
		_, err := Client{XRPC: xrpc.Client{HTTP: server.Client(), BaseURL: server.URL}}.ListRepos(t.Context(), "", 0)
		if server.Close(); (err == nil) != isValid {
			t.Errorf("%s: error = %v, expected valid=%t", body, err, isValid)
		}
	}
}

func TestResponseWithoutARequiredFieldIsAnError(t *testing.T) {
	const did = "did:web:a.test"
	ctx, getError := t.Context(), func(_ any, err error) error { return err }
	for _, test := range []struct {
		call    func(Client) error
		valid   string
		invalid []string
	}{
		{
			func(c Client) error { return getError(c.ListChangedRepos(ctx, "1", 0, ids.AllSlots)) },
			`{"repos":[],"cursor":"1","more":false}`, []string{`{"cursor":"2","more":false}`, `{"repos":[],"more":false}`, `{"repos":[],"cursor":"2"}`},
		},
		{func(c Client) error { return getError(c.ListSeals(ctx, "a.test", "")) }, `{"seals":[]}`, nil},
		{func(c Client) error { return getError(c.GetRepoStatus(ctx, did)) }, `{"active":false}`, []string{`{"did":"` + did + `"}`}},
		{
			func(c Client) error { return getError(c.GetLatestCommit(ctx, did)) },
			`{"cid":"` + mst.EmptyRoot.String() + `","rev":"3jzfcijpj2z2a"}`, []string{`{"cid":"` + mst.EmptyRoot.String() + `"}`},
		},
		{func(c Client) error { return getError(c.DescribeServer(ctx)) }, `{"availableUserDomains":[]}`, nil},
		{
			func(c Client) error { return getError(c.GetHeads(ctx, []ids.DID{did})) },
			`{"heads":[{"did":"` + did + `","active":false}]}`, []string{`{"heads":[{"did":"` + did + `"}]}`},
		},
	} {
		for _, body := range append(test.invalid, test.valid, `{}`, `null`, `{"error":"Overloaded"}`) {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) }))
			err := test.call(NewClient(server.Client(), server.URL))
			if server.Close(); (err == nil) != (body == test.valid) {
				t.Errorf("%s: error = %v, expected only %s to be valid", body, err, test.valid)
			}
		}
	}
}
