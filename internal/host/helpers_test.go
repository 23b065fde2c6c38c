package host_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/url"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/sync/stream"
)

type object = map[string]any

// testCollection has no schema, so any record and any key are valid in it.
const testCollection = "test.mumble.item"

// fixture is a directory, a host and one account.
type fixture struct {
	testing.TB
	directory *identitytest.Directory
	host      *hosttest.Host
	alice     *hosttest.Account
}

func newFixture(t *testing.T, options ...func(*hosttest.Host)) *fixture {
	t.Helper()
	t.Parallel()
	f := &fixture{TB: t, directory: identitytest.Start(t)}
	f.host = hosttest.Start(t, f.directory.URL, options...)
	f.alice = f.host.CreateAccount("alice")
	return f
}

func (f *fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// expectError requires an XRPC error with the given name.
func (f *fixture) expectError(err error, name string) {
	f.Helper()
	if !xrpc.HasErrorName(err, name) {
		f.Errorf("error = %v, expected %s", err, name)
	}
}

func (f *fixture) call(client xrpc.Client, nsid string, input any) error {
	return client.Procedure(f.Context(), nsid, input, nil)
}

func (f *fixture) query(client xrpc.Client, nsid string, params url.Values) object {
	f.Helper()
	var output object
	f.check(client.Query(f.Context(), nsid, params, &output))
	return output
}

func (f *fixture) post(account *hosttest.Account) hosttest.WriteResult {
	f.Helper()
	result, err := account.Post(f.Context(), "hello")
	f.check(err)
	return result
}

func (f *fixture) tryPost(account *hosttest.Account) error {
	_, err := account.Post(f.Context(), "hello")
	return err
}

func newBatchWrite(action, recordKey string, value any) object {
	return object{"$type": "com.atproto.repo.applyWrites#" + action, "collection": testCollection, "rkey": recordKey, "value": value}
}

// createItems creates records whose keys are the numbers from first, in commits of the largest size.
func (f *fixture) createItems(account *hosttest.Account, first, count int) {
	f.Helper()
	var writes []object
	for index := first; index < first+count; index++ {
		writes = append(writes, newBatchWrite("create", fmt.Sprintf("%07d", index), object{"index": index}))
		if len(writes) == firehose.MaxOps || index == first+count-1 {
			_, err := account.Write(f.Context(), "applyWrites", object{"writes": writes})
			f.check(err)
			writes = nil
		}
	}
}

func (f *fixture) download(client xrpc.Client, nsid string, params url.Values) ([]byte, error) {
	response, err := client.Send(f.Context(), xrpc.Request{NSID: nsid, Params: params})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func (f *fixture) upload(client xrpc.Client, nsid, contentType string, body io.Reader, output any) error {
	response, err := client.Send(f.Context(), xrpc.Request{Method: "POST", NSID: nsid, ContentType: contentType, Body: body})
	if err != nil {
		return err
	}
	return xrpc.DecodeResponse(response, output)
}

func (f *fixture) export(account *hosttest.Account) []byte {
	f.Helper()
	archive, err := f.download(account.Client, "com.atproto.sync.getRepo", url.Values{"did": {string(account.DID)}})
	f.check(err)
	return archive
}

func (f *fixture) parseExport(archive io.Reader) (repo.Head, map[string]cid.CID) {
	f.Helper()
	snapshot, err := repo.ReadSnapshot(archive, repo.SnapshotOptions{})
	f.check(err)
	records := make(map[string]cid.CID)
	f.check(snapshot.Walk(repo.SnapshotVisitor{Record: func(path string, id cid.CID, _ []byte) error {
		records[path] = id
		return nil
	}}))
	return snapshot.Head, records
}

func (f *fixture) resolve(did ids.DID) identity.Identity {
	f.Helper()
	network := netclient.NewUnguarded()
	defer network.Close()
	resolved, err := identity.NewResolver(network, f.directory.URL).Resolve(f.Context(), did)
	f.check(err)
	return resolved
}

// verifyExport checks an account's export against its current key, and returns its contents.
func (f *fixture) verifyExport(account *hosttest.Account) (repo.Head, map[string]cid.CID) {
	f.Helper()
	head, records := f.parseExport(bytes.NewReader(f.export(account)))
	f.check(head.Commit.Verify(f.resolve(account.DID).SigningKey))
	return head, records
}

// readStream returns every event that a host has now.
func (f *fixture) readStream(host *hosttest.Host) []firehose.Event {
	f.Helper()
	ctx, cancel := activetime.WithTimeout(f.Context(), daemontest.Timeout)
	defer cancel()
	var events []firehose.Event
	var lastSeq int64
	request := stream.Request{URL: host.URL, Cursor: new(int64), OnConnect: func(window *stream.Window) { lastSeq = window.LastSeq }}
	err := stream.Subscribe(ctx, host.Node.Network, request, func(frames [][]byte) error {
		for _, frame := range frames {
			event, err := firehose.Decode(frame)
			if err != nil {
				return err
			}
			events = append(events, event)
			if summary, _ := firehose.Peek(frame); summary.Seq >= lastSeq {
				return io.EOF
			}
		}
		return nil
	})
	if !errors.Is(err, io.EOF) {
		f.Fatal(err)
	}
	return events
}

// verifyChain checks that an account's commits in events are one unbroken chain, and returns their CIDs.
func (f *fixture) verifyChain(events []firehose.Event, did ids.DID) (chain []cid.CID) {
	f.Helper()
	var previous repo.Head
	for _, event := range events {
		commit, isCommit := event.(*firehose.Commit)
		if !isCommit || commit.DID != did {
			continue
		}
		checked, err := repo.CheckCommit(commit)
		f.check(err)
		if checked.Commit.Prev != previous.CID || commit.Since != previous.Commit.Rev || commit.Rev <= previous.Commit.Rev {
			f.Fatalf("commit %s at seq %d does not follow %s", checked.CID, commit.Seq, previous.CID)
		}
		previous, chain = checked.Head, append(chain, checked.CID)
	}
	return chain
}

func (f *fixture) newAdminClient(host *hosttest.Host) xrpc.Client { return host.NewAdminClient() }
