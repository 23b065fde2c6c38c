package synthetic

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/transport"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
)

// maxObservingFollowers bounds the timelines in which the first post after the migration is timed.
const maxObservingFollowers = 100

// isMigrating reports whether the run moves account to another host.
func (g *generator) isMigrating(account dataset.Account) bool {
	return account == dataset.MostFollowed && g.definition.MigrationAt != nil
}

// migrate moves MostFollowed to the next host, if this generator has that host, and times its first post there in
// the timelines of the readers that follow it. The former host keeps serving the old head.
func (g *generator) migrate(ctx context.Context) {
	if g.definition.MigrationAt == nil || g.getHost(dataset.MostFollowed) == nil || syncutil.Sleep(ctx, time.Until(g.start.Add(*g.definition.MigrationAt)), nil) != nil {
		return
	}
	g.checkFollowerCount(ctx, "followers_before_migration")
	started := time.Now()
	if err := g.moveIdentity(ctx); err != nil {
		g.Recorder.RecordProblem("migrate the most followed account: %v", err)
		return
	}
	scheduled := time.Now()
	posted, err := g.commit(dataset.MostFollowed, false, g.createPost)
	if err != nil {
		return
	}
	var observers sync.WaitGroup
	for index, followerCount := 0, 0; index < len(g.readers.ordinary) && followerCount < maxObservingFollowers; index++ {
		if follower := &g.readers.ordinary[index]; g.data.IsFollower(follower.account) {
			followerCount++
			observers.Go(func() { g.observeChange(ctx, "migration.first_post", scheduled, follower, posted) })
		}
	}
	observers.Wait()
	g.Recorder.Raise("migration_all_ms", report.Milliseconds(time.Since(started)))
	g.Printf("the migration and the timed reads of its first post took %v", time.Since(started))
	g.checkFollowerCount(ctx, "followers_after_migration")
}

func (g *generator) signMigration() (*plc.Operation, error) {
	account := dataset.MostFollowed
	genesis, err := g.data.SignGenesis(account)
	if err != nil {
		return nil, err
	}
	return plc.NewUpdate(genesis.CID, g.data.BuildIdentity(account, g.getHost(account).Index), g.data.DeriveRotationKey(g.data.GetHostIndex(account)))
}

// moveIdentity imports the repository at the new host, and then names that host and its key in the directory.
func (g *generator) moveIdentity(ctx context.Context) error {
	account := dataset.MostFollowed
	operation, err := g.signMigration()
	if err != nil {
		return err
	}
	if _, err := g.getHost(account).Import(account); err != nil {
		return err
	}
	directory := plc.Client{HTTP: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, BaseURL: g.Network.Directory.Members[0].URL}
	sent := history.Now()
	if err := directory.Submit(ctx, g.data.GetDID(account), operation); err != nil {
		return err
	}
	g.History.Record(history.Event{DirectoryOperation: &history.DirectoryOperation{
		Interval: history.Interval{Sent: sent, Received: history.Now()}, DID: string(g.data.GetDID(account)), Purpose: "migrate", Outcome: history.Acknowledged,
	}})
	return nil
}

// checkFollowerCount compares the sum over all partitions with the dataset. The traffic never changes it.
func (g *generator) checkFollowerCount(ctx context.Context, figure string) {
	var profile struct{ FollowersCount int }
	err := session.Poll(ctx, func() error {
		return g.view.Call(ctx, transport.Query("app.bsky.actor.getProfile").Param("actor", string(g.data.GetDID(dataset.MostFollowed))), &profile)
	})
	if err == nil && profile.FollowersCount != g.data.Followers {
		err = fmt.Errorf("followersCount is %d, expected %d", profile.FollowersCount, g.data.Followers)
	}
	if err != nil {
		g.Recorder.RecordWrongAnswer("%s of the most followed account: %v", figure, err)
	}
	g.Recorder.Raise(figure, float64(profile.FollowersCount))
}
