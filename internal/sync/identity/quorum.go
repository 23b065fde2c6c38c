package identity

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/netclient"
)

const maxVoters = 9

var errNoQuorum = errors.New("no majority of the directory's members has answered")

// quorumReader reads a replicated directory linearizably in one round trip to its nearest majority, without its
// leader. It asks every voter, so the failure of a minority delays no read.
type quorumReader struct {
	network    *netclient.Client
	serviceURL string
	channels   *channelPool
	// Requests outlive their read, because canceling one would close its connection. They end with lifetime.
	lifetime context.Context
	cancel   context.CancelFunc
	requests sync.WaitGroup

	mutex  sync.Mutex
	voters map[string]*voterState // By URL. They only say whom to ask; the votes themselves define the majority.
}

type voterState struct {
	pendingCount int
	isFailing    bool // It then gets one request at a time.
}

type voterAnswer struct {
	page plc.ExportPage
	err  error
}

func newQuorumReader(network *netclient.Client, serviceURL string, channels *channelPool) *quorumReader {
	reader := &quorumReader{network: network, serviceURL: serviceURL, channels: channels, voters: make(map[string]*voterState)}
	reader.lifetime, reader.cancel = context.WithCancel(context.Background())
	return reader
}

// stop ends the remaining requests, after the last call of export has returned.
func (q *quorumReader) stop() {
	q.cancel()
	q.requests.Wait()
}

// discoverVoters asks any member for the voters, and reports whether the directory offers quorum reads.
func (q *quorumReader) discoverVoters(ctx context.Context) bool {
	if _, memberCount := q.network.SelectMember(q.serviceURL); memberCount == 1 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, maxBarrierTimeout)
	defer cancel()
	page, err := plc.Client{HTTP: q.network.HTTP(), BaseURL: q.serviceURL}.Export(ctx, plc.ExportRequest{Count: 1, AcceptsVote: true})
	if err != nil || page.Vote == nil {
		return false
	}
	q.setVoters(page.Vote.VoterURLs)
	return true
}

func (q *quorumReader) setVoters(urls []string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	maps.DeleteFunc(q.voters, func(url string, _ *voterState) bool { return !slices.Contains(urls, url) })
	for _, url := range urls {
		if q.voters[url] == nil && len(q.voters) < maxVoters {
			q.voters[url] = new(voterState)
		}
	}
}

// export returns the most advanced page of the first majority. ctx must have a deadline.
func (q *quorumReader) export(ctx context.Context, request plc.ExportRequest) (plc.ExportPage, error) {
	request.AcceptsVote = true
	answers, requestCount := q.askVoters(ctx, request)
	var pages []plc.ExportPage
	failures := []error{errNoQuorum}
	for range requestCount {
		var answer voterAnswer
		select {
		case answer = <-answers:
		case <-ctx.Done():
			return plc.ExportPage{}, fmt.Errorf("%w: %w", errNoQuorum, ctx.Err())
		}
		switch {
		case answer.err != nil:
			failures = append(failures, answer.err)
		case answer.page.Linearizable:
			return answer.page, nil
		case answer.page.Vote != nil:
			if request.After > 0 && answer.page.Vote.HeadSeq <= request.After {
				answer.page.Vote.IsSufficient = false // The replica has an unacknowledged entry that this witness lacks.
			}
			pages = append(pages, answer.page)
			if newest, hasMajority := countVotes(pages, answer.page.Vote); hasMajority {
				q.setVoters(newest.Vote.VoterURLs)
				newest.Linearizable, newest.HeadSeq = true, newest.Vote.HeadSeq
				return newest, nil
			}
		}
	}
	return plc.ExportPage{}, errors.Join(failures...)
}

// countVotes considers those of pages that are from voters of the same electorate as last.
func countVotes(pages []plc.ExportPage, last *plc.Vote) (newest plc.ExportPage, hasMajority bool) {
	hasVoted := make(map[string]bool)
	for _, page := range pages {
		if vote := page.Vote; vote.ElectorateID == last.ElectorateID && slices.Contains(last.VoterURLs, vote.MemberURL) {
			if hasVoted[vote.MemberURL] = true; newest.Vote == nil || vote.HeadSeq > newest.Vote.HeadSeq {
				newest = page
			}
		}
	}
	return newest, len(hasVoted) > len(last.VoterURLs)/2 || last.IsSufficient && hasVoted[last.MemberURL]
}

func (q *quorumReader) askVoters(ctx context.Context, request plc.ExportRequest) (answers chan voterAnswer, requestCount int) {
	deadline, _ := ctx.Deadline()
	answers = make(chan voterAnswer, maxVoters)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for url, voter := range q.voters {
		if voter.isFailing && voter.pendingCount > 0 {
			continue
		}
		voter.pendingCount++
		requestCount++
		q.requests.Go(func() {
			ctx, cancel := context.WithDeadline(q.lifetime, deadline)
			defer cancel()
			page, err := q.channels.export(ctx, plc.Client{HTTP: q.network.DirectHTTP(), BaseURL: url}, url, request)
			q.mutex.Lock()
			defer q.mutex.Unlock()
			voter.pendingCount, voter.isFailing = voter.pendingCount-1, err != nil
			answers <- voterAnswer{page, err}
		})
	}
	return answers, requestCount
}
