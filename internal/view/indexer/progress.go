package indexer

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// maxLeaderSilence outlasts an election, so that a follower's feed continues through one.
	maxLeaderSilence = 1500 * time.Millisecond
	progressTimeout  = time.Second
	// unknownIdentityAge is reported until a feed has reached the offset of some identity barrier.
	unknownIdentityAge = 24 * time.Hour
)

// progress is a statement of the leader, in this member's monotonic time: every epoch change that
// the directory acknowledged before identityTime is in the feed at or before offset.
type progress struct {
	offset       int64
	identityTime time.Time
	requestTime  time.Time
	watermark    int64 // No change after offset has a lower Time.
}

func measureIdentityAge(identityTime time.Time) time.Duration {
	return min(time.Since(identityTime), unknownIdentityAge)
}

// getProgress returns the latest statement that this member knows, or nil.
func (x *Indexer) getProgress() *progress {
	if session, engine := x.session.Load(), x.getEngine(); session != nil && engine != nil {
		// The times are read first: the changes that they cover were published before them.
		if identityTime := engine.IdentityTime(); !identityTime.IsZero() {
			watermark := session.clock.getWatermark(x.node.Now().UnixMicro())
			return &progress{offset: x.group.Events().LastSeq(), identityTime: identityTime, watermark: watermark}
		}
	}
	return x.leaderProgress.Load()
}

// serveProgress runs on the leader, and fails unless the leader serves reads.
func (x *Indexer) serveProgress(w http.ResponseWriter, _ *http.Request) error {
	report := cmp.Or(x.getProgress(), new(progress))
	position, err := x.loadServedPosition()
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, remote.Progress{Position: position, IdentityAge: measureIdentityAge(report.identityTime), Watermark: report.watermark})
}

// pollLeaderProgress asks the leader through this member's own URL, which forwards the request.
// The age in the answer is counted from the start of the request, so no clocks are compared.
func (x *Indexer) pollLeaderProgress(ctx context.Context) error {
	self := x.newConnector().Connect(x.getMemberURL())
	for sleep(ctx, viewstate.HeartbeatInterval/2) == nil {
		if x.group.IsLeader() {
			continue
		}
		if err := x.refreshLeaderProgress(ctx, self); err != nil {
			x.node.Logger.Debug("no progress report from the leader", "error", err)
		}
	}
	return nil
}

func (x *Indexer) refreshLeaderProgress(ctx context.Context, self remote.Member) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	requestTime := time.Now()
	report, err := self.GetProgress(ctx)
	if err != nil {
		return err
	}
	latest := &progress{offset: report.Position.Offset, identityTime: requestTime.Add(-report.IdentityAge), requestTime: requestTime, watermark: report.Watermark}
	x.leaderProgress.Store(latest)
	if !x.isCurrent.Load() {
		if err := x.group.ReadBarrier(ctx); err != nil {
			return err
		}
		x.isCurrent.Store(true)
	}
	return nil
}
