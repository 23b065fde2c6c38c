package directory_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	atidentity "github.com/bluesky-social/indigo/atproto/identity"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/directory"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

const hostURL = "https://host.example"

func sendRequest(t *testing.T, server *identitytest.Directory, method, path, body string) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, server.URL+path, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	response, err := server.PLC.HTTP.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, string(content)
}

// fetchValues returns the JSON values in a response: one, or one per line.
func fetchValues[T any](t *testing.T, server *identitytest.Directory, path string) (values []T) {
	t.Helper()
	status, body := sendRequest(t, server, http.MethodGet, path, "")
	for line := range strings.Lines(body) {
		var value T
		if err := json.Unmarshal([]byte(line), &value); err != nil || status != http.StatusOK {
			t.Fatalf("GET %s: status %d, error %v, body %s", path, status, err, body)
		}
		values = append(values, value)
	}
	return values
}

// submitUpdate changes the handle with an operation that follows account.Head, and returns the HTTP status.
func submitUpdate(t *testing.T, server *identitytest.Directory, account identitytest.Account, handle string, key signing.PrivateKey) int {
	operation, err := plc.NewUpdate(account.Head, account.Data.WithHandle(handle), key)
	if err == nil {
		err = server.PLC.Submit(t.Context(), account.DID, operation)
	}
	if err != nil {
		return xrpc.ToError(err).Status
	}
	return http.StatusOK
}

func TestEndpointsReflectRecoveryAndTombstone(t *testing.T) {
	server := identitytest.Start(t)
	account := server.CreateAccount("alice.test", hostURL)
	path, original := "/"+string(account.DID), *account
	server.Migrate(account, "https://thief.example")
	server.Recover(account, original)
	server.Restart()

	resolved := atidentity.ParseIdentity(&fetchValues[atidentity.DIDDocument](t, server, path)[0])
	if key, err := resolved.PublicKey(); err != nil || key.DIDKey() != original.Data.SigningKey() || resolved.PDSEndpoint() != hostURL {
		t.Errorf("document as indigo reads it = %+v, key error %v", resolved, err)
	}
	if data := fetchValues[plc.Data](t, server, path+"/data")[0]; !slices.Equal(data.RotationKeys, original.Data.RotationKeys) {
		t.Errorf("data = %+v, expected %+v", data, original.Data)
	}
	if log := fetchValues[[]plc.Operation](t, server, path+"/log")[0]; len(log) != 2 || log[0].CID != original.Head || log[1].CID != account.Head {
		t.Errorf("log = %+v, expected the genesis and the recovery", log)
	}
	for _, entries := range [][]plc.Entry{fetchValues[[]plc.Entry](t, server, path+"/log/audit")[0], fetchValues[plc.Entry](t, server, "/export")} {
		if len(entries) != 3 || *entries[0].Nullified || !*entries[1].Nullified || *entries[2].Nullified {
			t.Fatalf("entries = %+v, expected three, of which the second is nullified", entries)
		}
		if later := fetchValues[plc.Entry](t, server, "/export?count=1&after="+entries[0].CreatedAt); len(later) != 1 || later[0].CID != entries[1].CID {
			t.Errorf("export after the first timestamp = %+v", later)
		}
	}

	server.Tombstone(account)
	if status, _ := sendRequest(t, server, http.MethodGet, path, ""); status != http.StatusNotFound {
		t.Errorf("document of a tombstoned DID: status %d, expected 404", status)
	}
	if last, err := server.PLC.FetchLastOperation(t.Context(), account.DID); err != nil || !last.IsTombstone() {
		t.Errorf("last operation = %+v, %v, expected a tombstone", last, err)
	}
	server.CreateAccount("bob.test", hostURL)
	page, err := server.PLC.ListUpdatedDIDs(t.Context(), 2)
	if err != nil || page.Seq != 5 || !slices.Equal(page.DIDs, []ids.DID{account.DID, account.DID}) {
		t.Errorf("updates after seq 2 = %+v, %v", page, err)
	}
}

func TestBadRequestsChangeNothing(t *testing.T) {
	server := identitytest.Start(t)
	account := server.CreateAccount("alice.test", hostURL)
	path, unknownPath := "/"+string(account.DID), "/did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"
	_, genesis := sendRequest(t, server, http.MethodGet, path+"/log/last", "")
	for _, test := range []struct {
		method, path, body string
		expectedStatus     int
	}{
		{"POST", path, genesis, 200}, // A repetition succeeds without effect.
		{"POST", path, strings.Replace(genesis, "alice", "carol", 1), 400},
		{"POST", unknownPath, genesis, 400},
		{"POST", path, strings.Repeat("[", 60_000), 400},
		{"POST", path, strings.Repeat(" ", 70_000) + genesis, 413},
		{"POST", "/did:web:example.com", genesis, 400},
		{"GET", unknownPath + "/log/audit", "", 404},
		{"GET", "/export?after=-1", "", 400},
		{"GET", "/export?after=0&count=0", "", 400},
		{"GET", "/export?after=0&slots=9-1", "", 400},
		{"GET", "/export/stream", "", 426},
	} {
		if status, body := sendRequest(t, server, test.method, test.path, test.body); status != test.expectedStatus {
			t.Errorf("%s %s %.40q: status %d (%s), expected %d", test.method, test.path, test.body, status, body, test.expectedStatus)
		}
	}
	if status := submitUpdate(t, server, *account, "carol.test", account.SigningKey); status != http.StatusBadRequest {
		t.Errorf("update signed by the repository key: status %d, expected 400", status)
	}
	if seq, err := server.PLC.FetchHeadSeq(t.Context()); err != nil || seq != 1 {
		t.Errorf("head seq = %d, %v, expected 1", seq, err)
	}
}

func TestOneOfConcurrentUpdatesWins(t *testing.T) {
	server := identitytest.Start(t)
	account := server.CreateAccount("alice.test", hostURL)
	var acceptedCount atomic.Int64
	var group errgroup.Group
	for index := range 20 {
		group.Go(func() error {
			if submitUpdate(t, server, *account, fmt.Sprintf("user%d.test", index), account.RotationKey) == http.StatusOK {
				acceptedCount.Add(1)
			}
			return nil
		})
	}
	if _ = group.Wait(); acceptedCount.Load() != 1 {
		t.Fatalf("%d updates of one operation were accepted, expected 1", acceptedCount.Load())
	}
}

func TestOperationLimitSparesRecovery(t *testing.T) {
	server := identitytest.Start(t)
	account := server.CreateAccount("alice.test", hostURL)
	var beforeLast identitytest.Account
	for range directory.MaxOperationsPerWindow {
		beforeLast = *account
		server.Update(account, account.Data)
	}
	if status := submitUpdate(t, server, *account, "bob.test", account.RotationKey); status != http.StatusTooManyRequests {
		t.Fatalf("update above the limit: status %d, expected 429", status)
	}
	server.Recover(account, beforeLast)
}

func TestRecoveryWindowSurvivesClockSteps(t *testing.T) {
	var offset atomic.Int64
	server := identitytest.Start(t, func(config *daemon.Config) {
		config.Now = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	})
	account := server.CreateAccount("alice.test", hostURL)
	for _, step := range []time.Duration{1000 * time.Hour, -30 * time.Second, -1000 * time.Hour} {
		original := *account
		server.RotateKey(account)
		offset.Store(int64(step))
		server.Recover(account, original)
	}
	server.Restart() // With the clock far behind.
	original := *account
	server.RotateKey(account)
	entries := fetchValues[plc.Entry](t, server, "/export?after=0")
	for index := 1; index < len(entries); index++ {
		if entries[index].CreatedAt <= entries[index-1].CreatedAt {
			t.Errorf("entry %d has createdAt %s after %s", index, entries[index].CreatedAt, entries[index-1].CreatedAt)
		}
	}

	offset.Store(int64(73 * time.Hour))
	server.Restart()
	if status := submitUpdate(t, server, original, "late.test", account.RecoveryKey); status != http.StatusBadRequest {
		t.Errorf("recovery after 73 hours: status %d, expected 400", status)
	}
}

func TestStreamReplaysThenFollows(t *testing.T) {
	server := identitytest.Start(t)
	account := server.CreateAccount("alice.test", hostURL)
	server.RotateKey(account)
	subscribe := func(query string) io.ReadWriter {
		ctx, cancel := context.WithTimeout(t.Context(), daemontest.Timeout)
		defer cancel()
		conn, buffered, _, err := ws.Dial(ctx, "ws"+strings.TrimPrefix(server.URL, "http")+"/export/stream"+query)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		if buffered == nil {
			return conn
		}
		return struct {
			io.Reader
			io.Writer
		}{buffered, conn}
	}
	replaying, live, future := subscribe("?cursor=1"), subscribe(""), subscribe("?cursor=3")
	server.RotateKey(account)
	for _, expected := range []struct {
		subscriber io.ReadWriter
		seq        int64
	}{{replaying, 2}, {replaying, 3}, {live, 3}} {
		var entry plc.Entry
		message, err := wsutil.ReadServerText(expected.subscriber)
		if err := errors.Join(err, json.Unmarshal(message, &entry)); err != nil || entry.Seq != expected.seq || entry.Type != plc.SequencedEntryType {
			t.Fatalf("message = %s, error %v, expected seq %d", message, err, expected.seq)
		}
	}
	if messages, err := wsutil.ReadServerMessage(future, nil); err != nil || messages[0].OpCode != ws.OpClose || string(messages[0].Payload[2:]) != "FutureCursor" {
		t.Fatalf("messages for a future cursor = %+v, %v", messages, err)
	}
}
