package cache_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

// author replaces some of its posts, each with a like of its own, in every commit.
type author struct {
	*querytest.Account
	posts, likes []string  // Paths, newest first.
	postsByRev   *sync.Map // Has the URIs of posts.
}

func (a *author) replacePosts(network *querytest.Network, random *rand.Rand, postCount int) {
	var writes []querytest.Write
	for range min(random.IntN(4), len(a.posts)) {
		index := random.IntN(len(a.posts))
		writes = append(writes, querytest.Write{Path: a.posts[index]}, querytest.Write{Path: a.likes[index]})
		a.posts, a.likes = slices.Delete(a.posts, index, index+1), slices.Delete(a.likes, index, index+1)
	}
	for len(a.posts) < postCount {
		post := a.NewWrite(bsky.PostCollection, querytest.Object{"text": "post"})
		like := a.NewWrite(bsky.LikeCollection, querytest.Object{"subject": querytest.NewReference(a.FormatURI(post.Path))})
		writes, a.posts, a.likes = append(writes, post, like), slices.Insert(a.posts, 0, post.Path), slices.Insert(a.likes, 0, like.Path)
	}
	var uris []string
	for _, path := range a.posts {
		uris = append(uris, a.FormatURI(path))
	}
	a.Rev = network.NextTID()
	a.postsByRev.Store(a.Rev, uris)
	a.Publish(writes...)
}

// checkAuthor reads most kinds of cell, and returns an error unless all have the revision that the account has.
func checkAuthor(reader *cache.Reader, did ids.DID, postsByRev *sync.Map) (err error) {
	var merger cache.Merger
	merger.Reset(reader, viewstate.Position{})
	merger.AddList(reader.List(bsky.IndexAuthorFeed, string(did)))
	likes := reader.Outbound(bsky.IndexLikes, did, cache.HashDID(did))
	var uris []string
	for item := merger.Next(); item != nil; item = merger.Next() {
		uri := item.URI()
		post, record, path := reader.Post(item.Post()), reader.Record(uri), reader.Lookup(bsky.IndexLikes, uri, did)
		likeCount, recordKey := reader.Count(bsky.IndexLikes, uri), reader.FindRecordKey(likes, cache.HashString(uri), uri)
		if uris = append(uris, uri); !reader.HasMissed() && !(post.Found && post.Counts[bsky.IndexLikes] == 1 && record.Found && likeCount == 1 && path == bsky.LikeCollection+"/"+string(recordKey.Append(nil))) {
			err = fmt.Errorf("%s: post %+v, record %+v, %d likes, like at %q and at %q", uri, post, record, likeCount, path, recordKey)
		}
	}
	actor, postCount := reader.Actor(did), reader.SourceCount(bsky.IndexPosts, did)
	if reader.HasMissed() {
		return nil
	}
	if expected, _ := postsByRev.Load(actor.Account.Rev); !slices.Equal(uris, expected.([]string)) || postCount != int64(len(uris)) {
		return fmt.Errorf("revision %s has %d posts %q, expected %q", actor.Account.Rev, postCount, uris, expected)
	}
	return err
}

// A small cache evicts and moves cells that have revisions, and slow reads keep several versions pinned.
func TestEveryCellOfAReadHasThePinnedRevision(t *testing.T) {
	for seed, scenario := range []struct {
		capacityBytes   int64
		retainsNoStates bool
	}{{64 << 20, false}, {200 << 10, false}, {200 << 10, true}} {
		t.Run(fmt.Sprintf("%+v", scenario), func(t *testing.T) {
			t.Parallel()
			const postCount = 20
			network, random := querytest.NewNetwork(t, 2, bsky.Indexes()), rand.New(rand.NewPCG(uint64(seed), 0))
			var authors []*author
			var dids []ids.DID
			postsByRev := new(sync.Map)
			for index := range 8 {
				authors = append(authors, &author{Account: network.CreateAccount(fmt.Sprint("author", index)), postsByRev: postsByRev})
				authors[index].Partition.RetainsNoStates.Store(scenario.retainsNoStates)
				authors[index].replacePosts(network, random, postCount)
				dids = append(dids, authors[index].DID)
			}
			cells := startCache(t, network, scenario.capacityBytes)
			var readers sync.WaitGroup
			var remainingCount atomic.Int64
			remainingCount.Store(600)
			for range 4 {
				readers.Go(func() {
					for remainingCount.Add(-1) >= 0 {
						var violation error
						did := dids[rand.IntN(len(dids))]
						err := cells.Read(t.Context(), new(cache.Reader), assembler{
							func(reader *cache.Reader) { violation = checkAuthor(reader, did, postsByRev) },
							func() error { time.Sleep(rand.N(4 * time.Millisecond)); return nil },
						})
						if err := errors.Join(err, violation); err != nil {
							remainingCount.Store(0)
							t.Error(err)
						}
						time.Sleep(5 * time.Millisecond)
					}
				})
			}
			for step := 1; remainingCount.Load() > 0; step++ {
				// The first authors are hot, and the cells of the last lose their revisions between commits.
				writer := authors[random.IntN(1+random.IntN(1+random.IntN(len(authors))))]
				if writer.replacePosts(network, random, postCount); step%250 == 0 {
					writer.Partition.ResetFeed()
				}
				time.Sleep(2 * time.Millisecond)
			}
			readers.Wait()
		})
	}
}

// Every post of the pinned revision is deleted before the read asks for it.
func TestWorkOfAReadDoesNotDependOnLaterWrites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, testWorkOfARead) // In real time, the writes would count toward the read's timeout.
}

func testWorkOfARead(t *testing.T) {
	countAssemblies := func(commitsPerWait int) (assemblyCount int) {
		network, random := querytest.NewNetwork(t, 1, bsky.Indexes()), rand.New(rand.NewPCG(1, 2))
		alice := &author{Account: network.CreateAccount("alice"), postsByRev: new(sync.Map)}
		alice.replacePosts(network, random, 20)
		cells, pinnedRev := startCache(t, network, 64<<20), alice.Rev
		synchronize := func() error { return cells.Barrier(context.Background(), alice.DID) }
		err := errors.Join(synchronize(), cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) { reader.Actor("did:web:other.test") }, synchronize}))
		var violation error
		var rev ids.TID
		err = errors.Join(err, cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) {
			if assemblyCount, violation = assemblyCount+1, checkAuthor(reader, alice.DID, alice.postsByRev); !reader.HasMissed() {
				rev = reader.Actor(alice.DID).Account.Rev
			}
		}, func() error {
			for range commitsPerWait {
				alice.replacePosts(network, random, 20)
			}
			return synchronize()
		}}), violation)
		if err != nil || violation != nil || rev != pinnedRev {
			t.Errorf("commitsPerWait=%d: revision %s, errors %v and %v, expected revision %s", commitsPerWait, rev, err, violation, pinnedRev)
		}
		return assemblyCount
	}
	if idleCount, busyCount := countAssemblies(0), countAssemblies(200); busyCount != idleCount {
		t.Errorf("a read took %d assemblies beside writes, expected the %d that it takes without", busyCount, idleCount)
	}
}

// buildingPartition has no entries in its feed while isBuilding, as if its indexes were not ready.
type buildingPartition struct {
	viewstate.Partition
	isBuilding atomic.Bool
}

func (p *buildingPartition) Follow(ctx context.Context, after viewstate.FeedPosition, apply func(viewstate.ChangeBatch) error) error {
	return p.Partition.Follow(ctx, after, func(batch viewstate.ChangeBatch) error {
		batch.Changes = slices.Clone(batch.Changes)
		for index := 0; index < len(batch.Changes) && p.isBuilding.Load(); index++ {
			batch.Changes[index].Entries = nil
		}
		return apply(batch)
	})
}

func TestIndexThatBecomesReadyDuringAReadIsNotUsedForItsPin(t *testing.T) {
	t.Parallel()
	network, random := querytest.NewNetwork(t, 1, bsky.Indexes()), rand.New(rand.NewPCG(1, 2))
	alice, partition := &author{Account: network.CreateAccount("alice"), postsByRev: new(sync.Map)}, &buildingPartition{Partition: network.Partitions[0]}
	alice.replacePosts(network, random, 1)
	alice.Partition.RetainsNoStates.Store(true)
	partition.isBuilding.Store(true)
	publishErr := network.Routing.Publish(partition)
	cells := startCache(t, network, 64<<20)
	// Until the index is ready, only the account is cached.
	warmErr := cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) { reader.Actor(alice.DID) }, func() error { return nil }})
	var violation error
	err := cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) {
		violation = nil
		if actor, postCount := reader.Actor(alice.DID), reader.SourceCount(bsky.IndexPosts, alice.DID); !reader.HasMissed() {
			if expected, _ := alice.postsByRev.Load(actor.Account.Rev); postCount != int64(len(expected.([]string))) {
				violation = fmt.Errorf("revision %s has %d posts, expected those of %q", actor.Account.Rev, postCount, expected)
			}
		}
	}, sync.OnceValue(func() error {
		defer partition.isBuilding.Store(false)
		alice.replacePosts(network, random, 5)
		return cells.Barrier(t.Context(), alice.DID)
	})})
	if err = errors.Join(publishErr, warmErr, err); err != nil || violation != nil {
		t.Error(err, violation)
	}
}

// A second read replaces the expired cell of an unconfirmed account between two lookups of one assembly.
func TestAccountThatIsConfirmedDuringAnAssemblyStaysUnconfirmedInIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := querytest.NewNetwork(t, 1, bsky.Indexes())
		alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
		alice.Partition.SetUnconfirmed(alice.DID)
		cells, reader := startCache(t, network, 64<<20), new(cache.Reader)
		// readTwice returns IsUnconfirmed of alice before and after a call of interleave, in the last assembly.
		readTwice := func(reader *cache.Reader, interleave func()) (isUnconfirmed [2]bool) {
			err := cells.Read(t.Context(), reader, assembler{func(reader *cache.Reader) {
				if first := reader.Actor(alice.DID); first != nil {
					isUnconfirmed[0] = first.IsUnconfirmed
					interleave()
					second := reader.Actor(alice.DID)
					isUnconfirmed[1] = second != nil && second.IsUnconfirmed
				}
			}, func() error { return nil }})
			if err != nil {
				t.Fatal(err)
			}
			return isUnconfirmed
		}
		expectConfirmed := func(reader *cache.Reader) {
			if isUnconfirmed := readTwice(reader, func() {}); isUnconfirmed != [2]bool{} {
				t.Errorf("IsUnconfirmed = %v in a read after the confirmation, expected false twice", isUnconfirmed)
			}
		}
		isUnconfirmed := readTwice(reader, sync.OnceFunc(func() {
			alice.Partition.SetUnconfirmed()
			time.Sleep(time.Second) // The next snapshot treats the cell as expired.
			bob.Commit()
			synctest.Wait()
			expectConfirmed(new(cache.Reader))
		}))
		if isUnconfirmed != [2]bool{true, true} {
			t.Errorf("IsUnconfirmed = %v in one assembly, expected true twice", isUnconfirmed)
		}
		expectConfirmed(reader)
	})
}

func TestAccountThatIsEvictedAndRefilledAsUnconfirmedHasOneStateInAnAssembly(t *testing.T) {
	t.Parallel()
	network := querytest.NewNetwork(t, 1, bsky.Indexes())
	alice, cells := network.CreateAccount("alice"), startCache(t, network, 200<<10)
	readActor := func(did ids.DID) (isUnconfirmed bool) {
		err := cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) {
			actor := reader.Actor(did)
			isUnconfirmed = actor != nil && actor.IsUnconfirmed
		}, func() error { return nil }})
		if err != nil {
			t.Fatal(err)
		}
		return isUnconfirmed
	}
	replaceCell := sync.OnceFunc(func() {
		alice.Partition.SetUnconfirmed(alice.DID)
		for round := 0; !readActor(alice.DID); round++ {
			for index := range 200 << min(round, 4) {
				readActor(querytest.FormatDID(fmt.Sprint(round, " ", index)))
			}
		}
	})
	var isUnconfirmed [2]bool
	err := cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) {
		if first := reader.Actor(alice.DID); first != nil {
			isUnconfirmed[0] = first.IsUnconfirmed
			replaceCell()
			second := reader.Actor(alice.DID)
			isUnconfirmed[1] = second != nil && second.IsUnconfirmed
		}
	}, func() error { return nil }})
	if err != nil || isUnconfirmed != [2]bool{true, true} {
		t.Errorf("IsUnconfirmed = %v in the last assembly, error = %v, expected true twice", isUnconfirmed, err)
	}
}
