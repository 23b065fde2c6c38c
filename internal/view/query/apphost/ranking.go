package apphost

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/endpoint"
)

const (
	// rankingInterval is how long one ranking serves first pages.
	rankingInterval = time.Second
	// maxRankingBytes bounds the rankings that a feed keeps for later pages.
	maxRankingBytes = 8 << 20
)

// rankings caches the results of a feed's Rank by their time, in Unix microseconds. A ranking holds
// only URIs: each page is hydrated from the current state, so deleted posts vanish at once.
type rankings struct {
	now    func() time.Time
	byTime *otter.Cache[int64, []string]
}

func newRankings(now func() time.Time) *rankings {
	return &rankings{now: now, byTime: otter.Must(&otter.Options[int64, []string]{
		MaximumWeight: maxRankingBytes,
		Weigher: func(_ int64, uris []string) uint32 {
			size := 128
			for _, uri := range uris {
				size += 16 + len(uri)
			}
			return uint32(size)
		},
	})}
}

// parseCursor returns the time of a ranking and the rest of the cursor. A first page uses the current
// interval's ranking, or a new one if the client has asked to see its own writes.
func (r *rankings) parseCursor(call *endpoint.Call) (asOf int64, rest string, err error) {
	text := call.Params.Get("cursor")
	if text == "" && call.HasMinRevs {
		return r.now().UnixMicro(), "", nil
	}
	if text == "" {
		return r.now().Truncate(rankingInterval).UnixMicro(), "", nil
	}
	timeText, rest, _ := strings.Cut(text, "~")
	unixMicroseconds, err := strconv.ParseUint(timeText, 10, 62)
	if err != nil || rest == "" {
		return 0, "", endpoint.NewCursorError(text)
	}
	return int64(unixMicroseconds), rest, nil
}

func (f *hostedFeed) getRanking(call *endpoint.Call, asOf int64) ([]string, error) {
	if uris, isCached := f.rankings.byTime.GetIfPresent(asOf); isCached || !call.Reader.RequireLongRead() {
		return uris, nil
	}
	source := f.newReader(call)
	source.isRanking = true
	ranked := f.Rank(source, time.UnixMicro(asOf))
	if source.err != nil || call.Reader.HasMissed() {
		return nil, source.err
	}
	var uris []string
	for _, uri := range ranked {
		if len(uris) < app.MaxRankedPosts && bsky.IsPostURI(uri) {
			uris = append(uris, strings.Clone(uri))
		}
	}
	// A ranking for a time to come, which only a forged cursor asks for, would be stale by then.
	if asOf <= f.rankings.now().UnixMicro() {
		uris, _ = f.rankings.byTime.SetIfAbsent(asOf, uris)
	}
	return uris, nil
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
	uris, err := f.getRanking(call, asOf)
	if err != nil {
		return err
	}
	return call.FinishRanking(uris, limit, fmt.Sprint(asOf, "~"), rest, format.appendPost)
}
