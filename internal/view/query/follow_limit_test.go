package query

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

// followingPartition adds followCount computed follows to every account of a partition. The first
// follow, which is on the last page, has the subject author. The other subjects have no posts.
type followingPartition struct {
	*querytest.Partition
	followCount int
	author      string
}

func (p *followingPartition) Fill(ctx context.Context, position viewstate.FeedPosition, queries []viewstate.Query) (viewstate.FillResponse, error) {
	response, err := p.Partition.Fill(ctx, position, queries)
	if err != nil {
		return response, err
	}
	for index, query := range queries {
		if query.Kind == viewstate.QuerySourceEntries && query.Index == bsky.IndexFollows {
			response.Results[index] = p.listFollows(query)
		}
	}
	return response, nil
}

func (p *followingPartition) listFollows(query viewstate.Query) viewstate.Result {
	end := p.followCount
	if query.Path != "" {
		end = parseAccount(query.Path)
	}
	result := viewstate.Result{More: end > query.Limit, Entries: make([]viewstate.Entry, 0, query.Limit)}
	for number := end - 1; number >= max(end-query.Limit, 0); number-- {
		entry := viewstate.Entry{Index: query.Index, Key: string(formatAccount(number))}
		entry.Position = viewstate.Position{Source: query.DID, Path: formatPath(bsky.FollowCollection, number)}
		if number == 0 {
			entry.Key = p.author
		}
		result.Entries, result.Cursor = append(result.Entries, entry), entry.Path
	}
	return result
}

func TestTimelineFollowLimit(t *testing.T) {
	const getTimeline = "app.bsky.feed.getTimeline"
	for _, test := range []struct {
		name                string
		followCount, status int
		cacheBytes          int64
		bodyPart            string
	}{
		{"at the limit", 1_000_000, http.StatusOK, DefaultCacheBytes, "post of a followed account"},
		{"above the limit", 1_000_001, http.StatusBadRequest, DefaultCacheBytes, "follows more than 1000000 accounts"},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := querytest.NewNetwork(t, 1, bsky.Indexes())
				viewer, author := network.CreateAccount("viewer"), network.CreateAccount("author")
				author.Create(bsky.PostCollection, querytest.Object{"text": "post of a followed account"})
				routing, err := viewstate.NewRouting(&followingPartition{Partition: viewer.Partition, followCount: test.followCount, author: string(author.DID)})
				if err != nil {
					t.Fatal(err)
				}
				server := startBubbleServer(t, Config{Routing: routing, CacheBytes: test.cacheBytes})
				request := newRequest("")
				request.Header.Set("Authorization", "Bearer "+viewer.SignToken(server.node.DID, getTimeline))
				startRead(t, newStandardHandler(t, server, getTimeline), request, nil).expectResult(t, test.status, test.bodyPart)
			})
		})
	}
}

func TestTimelineWithManyEmptyFeedsIsIncompleteWithoutAnUnknownAccount(t *testing.T) {
	const getTimeline = "app.bsky.feed.getTimeline"
	// Follows are ordered by a randomly seeded hash, so one author in 20 is among those that are checked.
	for index := range 10 {
		synctest.Test(t, func(t *testing.T) {
			network := querytest.NewNetwork(t, 1, bsky.Indexes())
			viewer, author := network.CreateAccount("viewer"), network.CreateAccount(fmt.Sprint("author", index))
			author.Withheld = true
			author.Publish()
			routing, err := viewstate.NewRouting(&followingPartition{Partition: viewer.Partition, followCount: 40_000, author: string(author.DID)})
			if err != nil {
				t.Fatal(err)
			}
			server := startBubbleServer(t, Config{Routing: routing, CacheBytes: DefaultCacheBytes})
			request, response := newRequest(""), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+viewer.SignToken(server.node.DID, getTimeline))
			if newStandardHandler(t, server, getTimeline).ServeHTTP(response, &request); response.Code != http.StatusOK {
				t.Fatalf("status = %d, expected 200", response.Code)
			}
			if response.Header().Get(headerIncomplete) == "" {
				t.Errorf("the timeline omits the withheld %s without %s", author.Handle, headerIncomplete)
			}
		})
	}
}

func TestTimelineReturnsOnceFollowsAreWithinTheLimit(t *testing.T) {
	const getTimeline = "app.bsky.feed.getTimeline"
	synctest.Test(t, func(t *testing.T) {
		network := querytest.NewNetwork(t, 1, bsky.Indexes())
		viewer, author := network.CreateAccount("viewer"), network.CreateAccount("author")
		author.Create(bsky.PostCollection, querytest.Object{"text": "post of a followed account"})
		follow := viewer.Create(bsky.FollowCollection, querytest.Object{"subject": string(author.DID)})
		partition := &countedFollowingPartition{followingPartition{Partition: viewer.Partition, followCount: 1_200_000, author: string(author.DID)}}
		routing, err := viewstate.NewRouting(partition)
		if err != nil {
			t.Fatal(err)
		}
		server := startBubbleServer(t, Config{Routing: routing, CacheBytes: DefaultCacheBytes})
		expectResult := func(status int, bodyPart string) {
			t.Helper()
			request := newRequest("")
			request.Header.Set("Authorization", "Bearer "+viewer.SignToken(server.node.DID, getTimeline))
			startRead(t, newStandardHandler(t, server, getTimeline), request, nil).expectResult(t, status, bodyPart)
		}
		expectResult(http.StatusBadRequest, "follows more than 1000000 accounts")
		partition.followCount = 10
		viewer.Delete(follow)
		synctest.Wait()
		expectResult(http.StatusOK, `{"feed":[`)
	})
}

// countedFollowingPartition reports one follow above the limit, so that one deletion in the feed brings the count within it.
type countedFollowingPartition struct{ followingPartition }

func (p *countedFollowingPartition) Fill(ctx context.Context, position viewstate.FeedPosition, queries []viewstate.Query) (viewstate.FillResponse, error) {
	response, err := p.followingPartition.Fill(ctx, position, queries)
	for index := 0; err == nil && index < len(queries); index++ {
		if queries[index].Kind == viewstate.QuerySourceCount && queries[index].Index == bsky.IndexFollows {
			response.Results[index].Count += 1_000_000
		}
	}
	return response, err
}
