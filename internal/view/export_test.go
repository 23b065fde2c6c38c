package view

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/indexer/indexertest"
)

func (v *testView) downloadRepo(serviceURL string, did ids.DID) ([]byte, error) {
	body, err := hostapi.NewClient(v.Client().HTTP, serviceURL).GetRepo(v.t.Context(), did)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// waitForExport waits until the view's export is expected, byte for byte.
func (v *testView) waitForExport(did ids.DID, expected []byte) {
	v.t.Helper()
	daemontest.WaitUntil(v.t, "the view's export equals the host's", func() error {
		if export, err := v.downloadRepo(v.URL, did); err != nil || !bytes.Equal(export, expected) {
			return fmt.Errorf("it has %d bytes, error = %v; expected %d bytes", len(export), err, len(expected))
		}
		return nil
	})
}

func (v *testView) waitForExportError(did ids.DID, name string) {
	v.t.Helper()
	daemontest.WaitUntil(v.t, "the view refuses the export", func() error {
		if _, err := v.downloadRepo(v.URL, did); !xrpc.HasErrorName(err, name) {
			return fmt.Errorf("error = %v, expected %s", err, name)
		}
		return nil
	})
}

func (v *testView) updateTakedown(subject hostapi.Subject, isApplied bool) error {
	status := hostapi.SubjectStatus{Subject: subject, Takedown: &hostapi.StatusFlag{Applied: isApplied}}
	return v.newAdminClient().Procedure(v.t.Context(), "com.atproto.admin.updateSubjectStatus", status, nil)
}

func TestExportsOutliveTheirHost(t *testing.T) {
	for name, isPartitioned := range map[string]bool{"one process": false, "partitioned": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := &testView{Network: indexertest.StartNetwork(t), t: t}
			v.CreateAccounts(4) // One is empty, one is fetched as a snapshot, one gets commits and one a new key.
			v.WriteRecords(v.Accounts[1], 6000, 1_000_000)
			if isPartitioned {
				v = startPartitionedView(t, v.Network, 3, nil)
			} else {
				v.config = Config{DirectoryURL: v.Directory.URL, Relays: []string{v.Host.URL}, CacheBytes: 64 << 20}
				v.startNode()
			}
			v.WriteRecords(v.Accounts[2], 300, 100)
			v.WriteRecords(v.Accounts[3], 5, 100)
			v.RotateKey(v.Accounts[3])
			var dids []ids.DID
			var exports [][]byte
			for _, account := range v.Accounts {
				export, err := v.downloadRepo(v.Host.URL, account.DID)
				if err != nil {
					t.Fatal(err)
				}
				dids, exports = append(dids, account.DID), append(exports, export)
				v.waitForExport(account.DID, export)
			}
			dids = append(dids, "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa")
			expectedHeads, err := hostapi.NewClient(v.Client().HTTP, v.Host.URL).GetHeads(t.Context(), dids)
			if err != nil {
				t.Fatal(err)
			}
			if err := v.Host.Stop(); err != nil {
				t.Fatal(err)
			}
			heads, err := hostapi.NewClient(v.Client().HTTP, v.URL).GetHeads(t.Context(), dids)
			if err != nil {
				t.Fatal(err)
			}
			for index, expected := range expectedHeads {
				if heads[index].Head != expected.Head || !bytes.Equal(heads[index].Block, expected.Block) {
					t.Errorf("head %d = %+v, expected %+v", index, heads[index], expected)
				}
			}
			for index, export := range exports {
				v.waitForExport(dids[index], export)
			}
		})
	}
}

func TestHiddenContentIsNotExported(t *testing.T) {
	t.Parallel()
	v := startPartitionedView(t, indexertest.StartNetwork(t), 1, nil)
	v.CreateAccounts(1)
	account := v.Accounts[0]
	v.putRecord(account, bsky.PostCollection, "3kaaaaaaaaaa2", map[string]any{"text": "offending", "createdAt": "2026-01-01T00:00:00Z"})
	export, err := v.downloadRepo(v.Host.URL, account.DID)
	if err != nil {
		t.Fatal(err)
	}
	v.waitForExport(account.DID, export)
	for _, subject := range []hostapi.Subject{
		{Type: hostapi.RepoSubjectType, DID: string(account.DID)},
		{Type: hostapi.RecordSubjectType, URI: bsky.FormatURI(account.DID, bsky.PostCollection+"/3kaaaaaaaaaa2")},
	} {
		if err := v.updateTakedown(subject, true); err != nil {
			t.Fatal(err)
		}
		if _, err := v.downloadRepo(v.URL, account.DID); !xrpc.HasErrorName(err, "RepoTakendown") {
			t.Errorf("error = %v after the takedown of %+v, expected RepoTakendown", err, subject)
		}
		if err := v.updateTakedown(subject, false); err != nil {
			t.Fatal(err)
		}
		v.waitForExport(account.DID, export)
	}
	v.SetActive(account, false)
	v.waitForExportError(account.DID, "RepoDeactivated")
	if heads, err := hostapi.NewClient(v.Client().HTTP, v.URL).GetHeads(t.Context(), []ids.DID{account.DID}); err != nil || heads[0].Active || heads[0].Block != nil {
		t.Errorf("heads = %+v, error = %v; expected an inactive head without a block", heads, err)
	}
	v.DeleteAccount(account)
	v.waitForExportError(account.DID, "RepoNotFound")
	v.waitForExportError("not a DID", "InvalidRequest")
}
