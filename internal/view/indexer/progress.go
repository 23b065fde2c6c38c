package indexer

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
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
	if engine := x.getEngine(); engine != nil {
		// The times are read first: the changes that they cover were published before them.
		if identityTime := engine.IdentityTime(); !identityTime.IsZero() {
			watermark := x.getWatermark()
			return &progress{offset: x.group.Events().LastSeq(), identityTime: identityTime, requestTime: time.Now(), watermark: watermark}
		}
	}
	return x.leaderProgress.Load()
}

// getWatermark returns that of a leader. In a group, its own clock proves nothing until confirmProgress has passed.
func (x *Indexer) getWatermark() int64 {
	if session := x.session.Load(); session != nil && x.getMemberURL() == "" {
		return session.clock.getWatermark(x.node.Now().UnixMicro())
	}
	if report := x.leaderProgress.Load(); report != nil && report.offset <= x.group.Events().LastSeq() {
		return report.watermark
	}
	return 0
}

// confirmProgress stores this leader's own report, once a majority has confirmed that no later session had
// begun when it was sampled.
func (x *Indexer) confirmProgress(ctx context.Context) error {
	session, err := x.requireActiveSession()
	if err != nil {
		return err
	}
	report := &progress{identityTime: session.engine.Load().IdentityTime(), watermark: session.clock.getWatermark(x.node.Now().UnixMicro())}
	if err := x.group.ReadBarrier(ctx); err != nil {
		return err
	}
	if sessionID, err := repostore.LoadSessionID(x.group.Store()); err != nil || sessionID != session.id {
		return cmp.Or(err, replication.ErrNotLeader)
	}
	report.offset, report.requestTime = x.group.Events().LastSeq(), time.Now()
	x.leaderProgress.Store(report)
	return nil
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

// pollLeaderProgress keeps leaderProgress current. A follower asks the leader through its own URL, which forwards the request.
// The age in the answer is counted from the start of the request, so no clocks are compared.
func (x *Indexer) pollLeaderProgress(ctx context.Context) error {
	self := x.newConnector().Connect(x.getMemberURL())
	for syncutil.Sleep(ctx, viewstate.HeartbeatInterval/2, nil) == nil {
		var err error
		if x.group.IsLeader() {
			err = x.confirmProgress(ctx)
		} else {
			err = x.refreshLeaderProgress(ctx, self)
		}
		if err != nil {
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
