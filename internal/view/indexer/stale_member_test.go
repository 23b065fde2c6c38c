package indexer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// startProxy forwards requests to targetURL, each after observe has returned.
func startProxy(t *testing.T, targetURL string, observe func(*http.Request)) *httptest.Server {
	target, _ := url.Parse(targetURL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		observe(r)
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server
}

func TestDelayedCopyOfAnUpdateDoesNotUndoALaterOne(t *testing.T) {
	view := newTestView(t)
	member := view.startGroup(ids.AllSlots, 1, false).Members[0]
	view.CreateAccounts(1)
	view.waitUntilMatching(member.Service)
	copies := make(chan *http.Request, 1000)
	proxy := startProxy(t, member.URL, func(r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		delayed, _ := http.NewRequest(r.Method, member.URL+r.URL.Path, bytes.NewReader(body))
		r.Body, delayed.Header = io.NopCloser(bytes.NewReader(body)), r.Header.Clone()
		copies <- delayed
	})
	update := func(memberURL string, isApplied bool) {
		partition := member.Service.newConnector().NewPartition(ids.AllSlots, []string{memberURL})
		_, err := partition.UpdateHost(t.Context(), hostpolicy.Update{Hostname: "spam.test", Banned: &isApplied})
		if err := errors.Join(err, partition.UpdateTakedown(t.Context(), repostore.Takedown{DID: view.Accounts[0].DID, IsApplied: isApplied})); err != nil {
			t.Fatal(err)
		}
	}
	update(proxy.URL, false)
	update(member.URL, true)
	for len(copies) > 0 {
		response, err := http.DefaultClient.Do(<-copies)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
	}
	takedowns, listErr := member.Service.ListTakedowns(t.Context(), remote.TakedownPage{Limit: 10})
	policy, err := member.Service.UpdateHost(t.Context(), hostpolicy.Update{Hostname: "spam.test"})
	if err := errors.Join(listErr, err); err != nil || len(takedowns) != 1 || !policy.Banned {
		t.Errorf("takedowns = %v, policy = %+v, error = %v; expected the takedown and the ban", takedowns, policy, err)
	}
}

func TestFeedOfAStalledMemberEnds(t *testing.T) {
	view := newTestView(t)
	group := view.startGroup(ids.AllSlots, 3, false)
	_, followers := group.WaitForLeader()
	stalled, isStalled, release := followers[0].Service, make(chan struct{}), make(chan struct{})
	defer close(release)
	ctx, cancel := context.WithTimeout(t.Context(), daemontest.Timeout)
	defer cancel()
	stall := sync.OnceFunc(func() {
		runUntilCleanup(t, func(ctx context.Context) {
			_ = stalled.group.ApplyLocally(ctx, func(*replication.Transaction) error { close(isStalled); <-release; return nil })
		})
		<-isStalled
		view.CreateAccounts(1)
	})
	for hasStalled := false; !hasStalled; {
		err := stalled.Follow(ctx, viewstate.FeedPosition{}, func(viewstate.ChangeBatch) error { stall(); hasStalled = true; return nil })
		if !errors.Is(err, viewstate.ErrUnavailable) {
			t.Fatalf("Follow error = %v, expected ErrUnavailable", err)
		}
	}
}

// The group commits a command without a feed event, so only the stalled disk shows that the member is behind.
func TestFeedOfAMemberWithAStalledDiskEnds(t *testing.T) {
	view, diskMutexes := newTestView(t), make(map[*testMember]*sync.RWMutex)
	leader, followers := view.startGroup(ids.AllSlots, 3, false, func(member *testMember) {
		diskMutex := new(sync.RWMutex)
		diskMutexes[member] = diskMutex
		member.Config.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				diskMutex.RLock()
				defer diskMutex.RUnlock()
			}
			return nil
		}))
	}).WaitForLeader()
	stalled, hasStalled := followers[0], false
	defer func() {
		if hasStalled {
			diskMutexes[stalled].Unlock()
		}
	}()
	stallDisk := func(viewstate.ChangeBatch) error {
		if !hasStalled {
			diskMutexes[stalled].Lock()
			hasStalled = true
			partition := leader.Service.newConnector().NewPartition(ids.AllSlots, []string{leader.URL, followers[1].URL})
			daemontest.WaitUntil(t, "the other members commit a command", func() error {
				_, err := partition.UpdateHost(t.Context(), hostpolicy.Update{Hostname: "spam.test", Banned: new(true)})
				return err
			})
		}
		return nil
	}
	ctx, cancel := activetime.WithTimeout(t.Context(), daemontest.Timeout)
	defer cancel()
	daemontest.WaitUntil(t, "a feed ends at the stalled disk", func() error {
		if err := stalled.Service.Follow(ctx, viewstate.FeedPosition{}, stallDisk); !errors.Is(err, viewstate.ErrUnavailable) {
			t.Fatalf("Follow error = %v, expected ErrUnavailable", err)
		} else if !hasStalled || !stalled.Service.group.IsStalled() { // An election ends a feed too.
			return fmt.Errorf("it has ended earlier: %w", err)
		}
		return nil
	})
}

func TestWatermarkOfALeaderWithoutAMajorityStops(t *testing.T) {
	view := newTestView(t)
	leader, followers := view.startGroup(ids.AllSlots, 3, false).WaitForLeader()
	daemontest.WaitUntil(t, "the leader has a watermark", func() error {
		if report := leader.Service.getProgress(); report == nil || report.watermark == 0 {
			return errors.New("it has none")
		}
		return nil
	})
	if err := errors.Join(followers[0].Stop(), followers[1].Stop()); err != nil {
		t.Fatal(err)
	}
	stopTime := time.Now().UnixMicro()
	time.Sleep(viewstate.HeartbeatInterval)
	if report := leader.Service.getProgress(); report != nil && report.watermark > stopTime {
		t.Errorf("watermark=%d is after %d, when other members could have begun to accept changes", report.watermark, stopTime)
	}
}

func TestCommandIsNotOlderThanAnIssuedWatermark(t *testing.T) {
	var clock commandClock
	if watermark, commandTime := clock.getWatermark(200), clock.beginCommand(100); commandTime < watermark {
		t.Errorf("commandTime=%d is below watermark=%d", commandTime, watermark)
	}
}

func TestIdentityAgeIncludesTheTimeInBuffers(t *testing.T) {
	view := newTestView(t)
	member := view.startGroup(ids.AllSlots, 1, false).Members[0]
	var stopTime time.Time
	partition := member.Service.newConnector().NewPartition(ids.AllSlots, []string{member.URL})
	_ = partition.Follow(t.Context(), viewstate.FeedPosition{}, func(batch viewstate.ChangeBatch) error {
		if !stopTime.IsZero() {
			if batch.IdentityAge < 900*time.Millisecond {
				t.Errorf("IdentityAge = %s, although the indexer stopped %s ago", batch.IdentityAge, time.Since(stopTime))
			}
			return errConditionHolds
		}
		time.Sleep(3 * viewstate.HeartbeatInterval)
		err := member.Stop()
		stopTime = time.Now()
		time.Sleep(time.Second)
		return err
	})
}

func TestNewLeaderWhoseClockIsBehindContinuesAfterTheWatermark(t *testing.T) {
	view := newTestView(t)
	member := view.startGroup(ids.AllSlots, 1, true).Members[0]
	former, watermark := waitForSession(t, member), time.Now().Add(repostore.MaxFeedTimeLead/2).UnixMicro()
	member.Service.leaderProgress.Store(&progress{requestTime: time.Now(), watermark: watermark})
	former.end(errPhaseChanged)
	current := former
	for current == former {
		current = waitForSession(t, member)
	}
	if commandTime := current.clock.beginCommand(time.Now().UnixMicro()); commandTime < watermark {
		t.Errorf("commandTime=%d is below watermark=%d of the former leader", commandTime, watermark)
	}
}
