package indexer

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/sync/repostate"
	corpora "mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

// BenchmarkPostSearch creates 50 posts of about 20 words per account, searches them, and deletes them in random order.
func BenchmarkPostSearch(b *testing.B) {
	const textBytes, operationsPerCommit = 120, 200
	p, random, corpus := startBenchmarkPartition(b, bsky.LikeCollection), rand.New(rand.NewPCG(1, 2)), corpora.GenerateCorpus(1)
	p.backfill()
	service, postCount := p.member.Service, 50*b.N/spammerCount*spammerCount
	var creations, deletions []repostate.Change
	for account := range spammerCount {
		var puts, deletes []repo.Op
		for number := range postCount / spammerCount {
			record := newRecord(bsky.PostCollection, ids.NewTID(historyStart.Add(time.Duration(number)*time.Second+time.Duration(random.IntN(1e9))), 0), func(value []byte) []byte {
				value = dagcbor.AppendText(dagcbor.AppendText(value, "text"), corpus[random.IntN(len(corpus)-textBytes):][:textBytes])
				return dagcbor.AppendText(dagcbor.AppendText(value, "$type"), bsky.PostCollection)
			})
			puts = append(puts, repo.Op{Action: repo.ActionCreate, Path: record.Path, CID: record.CID, Record: record.Value})
			deletes = append(deletes, repo.Op{Action: repo.ActionDelete, Path: record.Path, Prev: record.CID})
		}
		random.Shuffle(len(deletes), func(a, b int) { deletes[a], deletes[b] = deletes[b], deletes[a] })
		for ops := range slices.Chunk(puts, operationsPerCommit) {
			creations = append(creations, p.newCommit(account, ops...))
		}
		for ops := range slices.Chunk(deletes, operationsPerCommit) {
			deletions = append(deletions, p.newCommit(account, ops...))
		}
	}
	measureCompactedBytes := func() int64 {
		p.check(service.getStore().Compact(b.Context(), []byte{0}, []byte{0xff}, true))
		return service.getStore().Metrics().Total().TablesSize
	}
	measureCommits := func(unit string, commits []repostate.Change) {
		p.measure(unit, postCount, func() {
			p.submitChanges(4, commits)
			p.waitForCompactions()
		})
	}
	words := strings.Fields(strings.ReplaceAll(corpus, "#", ""))
	measureSearches := func(unit string, wordCount int) {
		const searchCount = 200
		p.measure(unit, searchCount, func() {
			for range searchCount {
				var search viewstate.Search
				for range wordCount {
					search.Clauses = append(search.Clauses, []string{words[random.IntN(len(words))]})
				}
				_, err := service.Fill(b.Context(), viewstate.FeedPosition{}, []viewstate.Query{{Kind: viewstate.QuerySearch, Index: bsky.IndexPostSearch, Key: search.FormatKey(), Limit: 26}})
				p.check(err)
			}
		})
	}
	initialBytes := measureCompactedBytes()
	measureCommits("post", creations)
	b.ReportMetric(float64(measureCompactedBytes()-initialBytes)/float64(postCount), "disk-B/post")
	measureSearches("1-word-search", 1)
	measureSearches("3-word-search", 3)
	measureCommits("delete", deletions)
	measureSearches("stale-search", 1)
	p.measure("removal", postCount, func() {
		p.check(service.runInBackground(b.Context(), service.machine.MaintainText))
		p.waitForCompactions()
	})
}
