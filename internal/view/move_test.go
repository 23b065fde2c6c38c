package view

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/indexer/indexertest"
)

// acknowledgedPost is a post, and the session whose minimum revision covers it.
type acknowledgedPost struct {
	uri     string
	session client.Session
}

// The account is too large for one atomic step, and the cache too small to keep the timeline, so that reads wait for
// fills while the account is withheld and revealed. Each read uses the session of the last post, also after a move.
func TestTimelineHasTheLastPostDuringMoves(t *testing.T) {
	t.Parallel()
	const moveCount = 4
	v := &testView{Network: indexertest.StartNetwork(t), t: t}
	v.config = Config{DirectoryURL: v.Directory.URL, Relays: []string{v.Host.URL}, CacheBytes: 512 << 10}
	for range moveCount {
		v.config.Relays = append(v.config.Relays, hosttest.Start(t, v.Directory.URL).URL)
	}
	v.startNode()
	key, httpClient := signing.GenerateK256(), v.Host.API.XRPC.HTTP
	options := client.Options{HTTPClient: httpClient, ViewURL: v.URL, ViewDID: v.Node.DID}
	session, err := client.SignUp(t.Context(), v.Host.URL, client.SignUpInput{Handle: v.Host.FormatHandle("alice"), RecoveryKey: key.Public().DIDKey()}, options)
	if err != nil {
		t.Fatal(err)
	}
	write := map[string]any{"$type": "com.atproto.repo.applyWrites#create", "collection": bsky.PostCollection, "value": map[string]any{"$type": bsky.PostCollection, "text": "old", "createdAt": testCreatedAt}}
	for range 6 {
		if err := session.Procedure(t.Context(), "com.atproto.repo.applyWrites", map[string]any{"repo": session.Session().DID, "writes": slices.Repeat([]any{write}, 200)}, nil); err != nil {
			t.Fatal(err)
		}
	}
	var writer atomic.Pointer[client.Client]
	var lastPost atomic.Pointer[acknowledgedPost]
	var answeredCount, refusedCount atomic.Int64
	writer.Store(session)
	createPost := func(ctx context.Context) error {
		current := writer.Load()
		result, err := current.Post(ctx, "post")
		if err == nil {
			lastPost.Store(&acknowledgedPost{result.URI, current.Session()})
		}
		return err
	}
	readTimeline := func(ctx context.Context) error {
		expected := lastPost.Load()
		reader, err := client.Resume(expected.session, options)
		if err != nil {
			return err
		}
		feed, err := reader.GetTimeline(ctx, client.Page{Limit: 30})
		if err != nil {
			refusedCount.Add(1)
			time.Sleep(5 * time.Millisecond)
			return nil
		}
		answeredCount.Add(1)
		// Record keys rise, so a later post can only have pushed the expected one to the next page.
		hasPost := slices.ContainsFunc(feed.Items, func(item client.FeedItem) bool { return item.Post.URI == expected.uri })
		if !hasPost && (len(feed.Items) < 30 || feed.Items[29].Post.URI < expected.uri) {
			return fmt.Errorf("the timeline at rev=%s lacks %s: %.1000s", expected.session.Rev, expected.uri, feed.Raw)
		}
		return nil
	}
	if err := createPost(t.Context()); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		for ctx.Err() == nil {
			_ = createPost(ctx) // A fenced host refuses it.
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	})
	for range 2 {
		tasks.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = readTimeline(ctx)
			}
			return err
		})
	}
	config := migration.Config{DID: ids.DID(session.Session().DID), Directory: plc.Client{HTTP: httpClient, BaseURL: v.Directory.URL}, HTTP: httpClient, RotationKey: key}
	for index := 0; index < moveCount && err == nil; index++ {
		config.Source, config.BackupDirectory, config.OtherCopyDirectory = writer.Load(), t.TempDir(), t.TempDir()
		var state migration.State
		if state, err = migration.Run(ctx, config, migration.NewState(v.config.Relays[index+1])); err == nil {
			session, err = client.Resume(state.Destination, options)
			writer.Store(session)
		}
		// Every second move starts before the view has fetched the account from its new host.
		for start := answeredCount.Load(); err == nil && index%2 == 1 && answeredCount.Load() < start+10; err = ctx.Err() {
			time.Sleep(10 * time.Millisecond)
		}
	}
	stop()
	if err := errors.Join(tasks.Wait(), err); err != nil {
		t.Fatal(err)
	}
	t.Logf("answeredCount=%d, refusedCount=%d", answeredCount.Load(), refusedCount.Load())
}
