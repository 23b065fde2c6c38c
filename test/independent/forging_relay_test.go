package independent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/api/atproto"
	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/bluesky-social/indigo/atproto/repo"
	"github.com/bluesky-social/indigo/atproto/syntax"
	lexutil "github.com/bluesky-social/indigo/lex/util"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/ipfs/go-cid"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
)

// variantCount is the number of events that a forgingRelay sends for each commit.
const variantCount = 4

// forgingRelay passes on the commits of a real relay. Before each, it sends a copy with altered
// records and a copy that another key has signed. After each, it replays the preceding commit.
type forgingRelay struct {
	upstreamURL string
	key         atcrypto.PrivateKey
	commitCount atomic.Int64
}

func (f *forgingRelay) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	cursor, _ := strconv.ParseInt(request.FormValue("cursor"), 10, 64) // Without a cursor, the stream starts at 0.
	address := fmt.Sprintf("ws%s%s?cursor=%d", strings.TrimPrefix(f.upstreamURL, "http"), request.URL.Path, cursor/variantCount)
	upstream, reader, err := dialStream(request.Context(), address)
	if err != nil {
		return
	}
	defer upstream.Close()
	view, _, _, err := ws.UpgradeHTTP(request, writer)
	if err != nil {
		return
	}
	defer view.Close()
	for previous := new(atproto.SyncSubscribeRepos_Commit); err == nil; {
		var frame []byte
		if frame, err = wsutil.ReadServerBinary(reader); err == nil {
			err = f.sendVariants(view, frame, previous)
		}
	}
}

// sendVariants drops every frame but a #commit, which it also stores in previous.
func (f *forgingRelay) sendVariants(view net.Conn, frame []byte, previous *atproto.SyncSubscribeRepos_Commit) error {
	frameType, payload, err := splitFrame(frame)
	if err != nil || frameType != "#commit" {
		return err
	}
	var valid atproto.SyncSubscribeRepos_Commit
	if err := valid.UnmarshalCBOR(bytes.NewReader(payload)); err != nil {
		return err
	}
	forged, err := f.forgeCommit(valid)
	if err != nil {
		return err
	}
	altered := valid
	altered.Blocks = bytes.ReplaceAll(valid.Blocks, []byte("marker "), []byte("forged "))
	if previous.Repo == "" {
		*previous = valid
	}
	for index, event := range [variantCount]atproto.SyncSubscribeRepos_Commit{altered, forged, valid, *previous} {
		event.Seq = valid.Seq*variantCount + int64(index)
		encoded := bytes.NewBuffer(slices.Clone(frame[:len(frame)-len(payload)]))
		if err := errors.Join(event.MarshalCBOR(encoded), wsutil.WriteServerBinary(view, encoded.Bytes())); err != nil {
			return err
		}
	}
	*previous = valid
	f.commitCount.Add(1)
	return nil
}

// forgeCommit returns event with a slightly higher revision. Only its signature is invalid.
func (f *forgingRelay) forgeCommit(event atproto.SyncSubscribeRepos_Commit) (atproto.SyncSubscribeRepos_Commit, error) {
	signed, root, err := repo.LoadCommitFromCAR(context.Background(), bytes.NewReader(event.Blocks))
	if err != nil {
		return event, err
	}
	var original, forged bytes.Buffer
	err = signed.MarshalCBOR(&original)
	signed.Rev = syntax.NewTIDFromInteger(syntax.TID(signed.Rev).Integer() + 1).String()
	if err := errors.Join(err, signed.Sign(f.key), signed.MarshalCBOR(&forged)); err != nil {
		return event, err
	}
	forgedRoot := cid.MustParse(computeCID(forged.Bytes()))
	// Both replacements have the original length, so the CAR file's length prefixes stay valid.
	event.Blocks = bytes.Replace(bytes.ReplaceAll(event.Blocks, root.Bytes(), forgedRoot.Bytes()), original.Bytes(), forged.Bytes(), 1)
	event.Rev, event.Commit = signed.Rev, lexutil.LexLink(forgedRoot)
	return event, nil
}

func TestForgedAlteredAndReplayedCommitsAreNeverShown(t *testing.T) {
	const minCommitCount = 600
	key, err := atcrypto.GeneratePrivateKeyK256()
	if err != nil {
		t.Fatal(err)
	}
	relay := &forgingRelay{key: key}
	network := clustertest.Start(t, newUnreplicatedTopology(1), func(plan *cluster.Plan) {
		relay.upstreamURL = plan.FindNode("relay-0").URL
		routes := http.NewServeMux()
		routes.Handle("/xrpc/com.atproto.sync.subscribeRepos", relay)
		server := httptest.NewServer(routes)
		t.Cleanup(server.Close)
		replaceViewArgument(plan, "--relay", server.URL)
	})
	r := NewRecorder(Config{
		Manifest: network.Manifest(), Binary: network.Binary, WorkDirectory: t.TempDir(), Seed: 1,
		AccountCount: 6, WriteRate: 60, ConvergenceTimeout: 2 * time.Minute,
	})
	history, err := r.Run(func() { retryUntil(r.getDeadline(), func() bool { return relay.commitCount.Load() >= minCommitCount }) })
	if err != nil {
		t.Fatal(err)
	}
	if report, commitCount := Check(history), relay.commitCount.Load(); len(report.Violations) > 0 || commitCount < minCommitCount {
		t.Fatalf("the relay forged %d commits; expected at least %d and no violation:\n%s", commitCount, minCommitCount, report)
	}
}
