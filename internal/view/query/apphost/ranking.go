package apphost

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/endpoint"
)

const (
	// rankingInterval is how long one ranking serves first pages.
	rankingInterval = time.Second
	// maxRankingAge bounds how long it serves them while another read computes the next one.
	maxRankingAge = 5 * time.Second
	// maxRankingBytes bounds the rankings that a feed keeps for later pages.
	maxRankingBytes = 8 << 20
)

// ranking is one result of Rank, with the marks of the assembly that computed it.
type ranking struct {
	uris                           []string
	omitsRecords, hasPartialTotals bool
}

// rankings caches the results of a feed's Rank by their time, in Unix microseconds. A ranking holds
// only URIs: each page is hydrated from the current state, so deleted posts vanish at once.
type rankings struct {
	now    func() time.Time
	byTime *otter.Cache[int64, ranking]
	// latest is the last interval whose ranking is complete, and claimed the last that a read has begun.
	latest, claimed atomic.Pointer[interval]
}

// interval is the ranking that the first pages of one rankingInterval share.
type interval struct {
	asOf  int64
	owner *endpoint.Call // Of a claim.
	mark  cache.Mark     // Of a complete ranking.
}

// coversMinRevs reports whether the ranking includes the revisions that call requires.
func (i *interval) coversMinRevs(call *endpoint.Call) bool {
	return !call.HasMinRevs || !slices.ContainsFunc(call.Revs, func(reported endpoint.RepoRev) bool {
		actor := call.Reader.Actor(reported.DID)
		return actor == nil || !actor.IsCoveredBy(i.mark)
	})
}

// selectTime returns that of the ranking for a first page. Only one read computes that of a new interval, because
// the others would repeat its work for as long as its fills take.
func (r *rankings) selectTime(call *endpoint.Call) int64 {
	now := r.now()
	asOf, latest, claimed := now.Truncate(rankingInterval).UnixMicro(), r.latest.Load(), r.claimed.Load()
	isClaimed := claimed != nil && claimed.asOf == asOf
	if latest != nil && latest.coversMinRevs(call) {
		if age := time.Duration(asOf-latest.asOf) * time.Microsecond; age == 0 || age > 0 && age < maxRankingAge && isClaimed && claimed.owner != call {
			return latest.asOf
		}
	}
	if call.HasMinRevs {
		return now.UnixMicro()
	}
	if !isClaimed {
		r.claimed.CompareAndSwap(claimed, &interval{asOf: asOf, owner: call})
	}
	return asOf
}

func newRankings(now func() time.Time) *rankings {
	return &rankings{now: now, byTime: otter.Must(&otter.Options[int64, ranking]{
		MaximumWeight: maxRankingBytes,
		Weigher: func(_ int64, value ranking) uint32 {
			size := 128
			for _, uri := range value.uris {
				size += 16 + len(uri)
			}
			return uint32(size)
		},
	})}
}

// parseCursor returns the time of a ranking and the rest of the cursor.
func (r *rankings) parseCursor(call *endpoint.Call) (asOf int64, rest string, err error) {
	text := call.Params.Get("cursor")
	if text == "" {
		return r.selectTime(call), "", nil
	}
	timeText, rest, _ := strings.Cut(text, "~")
	unixMicroseconds, err := strconv.ParseUint(timeText, 10, 62)
	if err != nil || rest == "" {
		return 0, "", endpoint.NewCursorError(text)
	}
	return int64(unixMicroseconds), rest, nil
}

func (f *hostedFeed) getRanking(call *endpoint.Call, asOf int64) (result ranking, err error) {
	call.Reader.NoteUseOfAllAccounts()
	if cached, isCached := f.rankings.byTime.GetIfPresent(asOf); isCached {
		return cached, nil
	}
	source := f.newReader(call)
	source.isRanking = true
	ranked := f.Rank(source, time.UnixMicro(asOf))
	if source.err != nil || call.Reader.HasMissed() {
		return result, source.err
	}
	result.omitsRecords, result.hasPartialTotals = source.omitsRankedRecords || call.Reader.MayOmitAccounts(), call.Reader.HasPartialCounts()
	for _, uri := range ranked {
		if len(result.uris) < app.MaxRankedPosts && bsky.IsPostURI(uri) {
			result.uris = append(result.uris, strings.Clone(uri))
		}
	}
	// A ranking for a time to come, which only a forged cursor asks for, would be stale by then.
	age := f.rankings.now().Sub(time.UnixMicro(asOf))
	if age < 0 {
		return result, nil
	}
	result, isNew := f.rankings.byTime.SetIfAbsent(asOf, result)
	if claimed := f.rankings.claimed.Load(); isNew && claimed != nil && claimed.asOf == asOf {
		f.rankings.latest.Store(&interval{asOf: asOf, mark: call.Reader.GetMark(age)})
	}
	return result, nil
}

func (f *hostedFeed) appendRankedPage(call *endpoint.Call, format feedFormat) error {
	limit, err := call.ParseLimit()
	if err != nil {
		return err
	}
	asOf, rest, err := f.rankings.parseCursor(call)
	if err != nil {
		return err
	}
	if f.app.ranksEachRequest && rest == "" {
		asOf = f.now().UnixMicro()
	}
	result, err := f.getRanking(call, asOf)
	if err != nil {
		return err
	}
	call.OmitsRecords, call.HasPartialTotals = call.OmitsRecords || result.omitsRecords, call.HasPartialTotals || result.hasPartialTotals
	return call.FinishRanking(result.uris, limit, fmt.Sprint(asOf, "~"), rest, format.appendPost)
}
