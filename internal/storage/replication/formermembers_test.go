package replication_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

func TestEmptyGroupIsFormedWithTheSpareThatHasReplacedAMember(t *testing.T) {
	t.Parallel()
	var cluster *listCluster
	cluster = replicationtest.New(t, "test", 4, func(node *daemon.Node, config replication.Config) (*listService, error) {
		configureSpares(&config, cluster.Members)
		config.ArchivesMembers = true
		return openListService(node, config)
	})
	location := archivetest.NewLocation()
	for _, member := range cluster.Members {
		member.Config.Archive = location
		member.Start()
	}
	lost, spare := cluster.Members[2], cluster.Members[3]
	survivors := []*listInstance{cluster.Members[0], cluster.Members[1], spare}
	for _, voter := range cluster.Members[:3] {
		voter.WaitUntilReady()
	}
	requireNoError(t, lost.Stop())
	waitForReplacement(t, spare, lost, cluster.Members[3:])
	daemontest.WaitUntil(t, "the archive has the replacement", func() error {
		stored, err := location.OpenService("test", cluster.URL, "").ReadObject(t.Context(), "members")
		if !strings.Contains(string(stored), `"removed":["`+lost.URL+`"]`) {
			return errors.Join(err, errors.New(string(stored)))
		}
		return nil
	})
	for range 2 {
		stopMembers(t, survivors...)
		for _, member := range survivors {
			member.Config.DataDir = t.TempDir()
			member.Start()
		}
		for _, member := range survivors {
			member.WaitUntilReady()
			if voterURLs := member.Service.ListMemberURLs(); len(voterURLs) != 3 || !slices.Contains(voterURLs, spare.URL) {
				t.Fatalf("the voters are %v, expected %v", voterURLs, listURLs(survivors))
			}
		}
	}
}
