package replication

import (
	"fmt"
	"slices"
	"testing"
)

func TestGroupsOnTheSameMachinesPreferDifferentLeaders(t *testing.T) {
	const groupCount = 300
	var leaderCounts [3]int
	for group := range groupCount {
		var urls []string
		for machine := range leaderCounts {
			urls = append(urls, fmt.Sprintf("http://machine-%d.test:%d", machine, 4000+group))
		}
		leaderCounts[slices.Index(urls, slices.MinFunc(urls, comparePrecedence))]++
	}
	if slices.Max(leaderCounts[:]) > groupCount*2/5 {
		t.Errorf("the machines lead %v of %d groups, expected about a third each", leaderCounts, groupCount)
	}
}
