package stream_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/sync/stream"
)

// commitPublisher publishes the commits of one repository.
type commitPublisher struct {
	*publisher
	t      *testing.T
	author *repotest.Repo
}

func startCommitPublisher(t *testing.T) *commitPublisher {
	p := &commitPublisher{startPublisher(t, 0), t, repotest.NewNamed("author")}
	p.author.Now = func() time.Time { return time.Now().Add(time.Hour) } // No commit is late, however slowly the test runs.
	return p
}

func (p *commitPublisher) createCommit() *firehose.Commit {
	event := p.author.Apply(repotest.Put("app.bsky.feed.post/a", map[string]any{"text": fmt.Sprint(p.author.Head.CID)}))
	event.Seq = firehose.MaxSeq // The host's.
	return event
}

func (p *commitPublisher) forwardCommit() *firehose.Commit {
	event := p.createCommit()
	p.server.Forward([]stream.ProvisionalCommit{{CID: event.Commit, Frame: event.Append(nil)}})
	return event
}

func (p *commitPublisher) logCommit(event *firehose.Commit) *firehose.Commit {
	event.Seq = p.AppendedSeq() + 1
	if err := errors.Join(p.Append(eventlog.Event{Seq: event.Seq, Payload: event.Append(nil)}), p.Commit()); err != nil {
		p.t.Fatal(err)
	}
	return event
}

func (s *subscriber) expectCommit(event *firehose.Commit, seq int64, isAnnounced bool) {
	s.t.Helper()
	summary, announcedBytes, err := stream.Peek(<-s.frames)
	if err != nil || summary.Commit != event.Commit || summary.Seq != seq || announcedBytes > 0 != isAnnounced {
		s.t.Fatalf("received %+v with announcedBytes=%d, error = %v; expected rev=%s, seq=%d and isAnnounced=%t", summary, announcedBytes, err, event.Rev, seq, isAnnounced)
	}
}

func TestProvisionalCommitsReplaceTheirEventsOnlyOnRequest(t *testing.T) {
	p := startCommitPublisher(t)
	request := stream.Request{URL: p.url, AcceptsAnnouncements: true, AcceptsProvisional: true}
	view, standard := subscribe(t, request), subscribe(t, stream.Request{URL: p.url})
	first := p.logCommit(p.createCommit())
	view.expectCommit(first, 1, false)

	// A provisional commit does not advance the cursor, and one that is never logged costs nothing.
	second, rejected := p.forwardCommit(), p.forwardCommit()
	view.expectCommit(second, 1, false)
	view.expectCommit(rejected, 1, false)
	request.Cursor = new(int64(1))
	later := subscribe(t, request)
	p.logCommit(second)
	view.expectCommit(second, 2, true)
	later.expectCommit(second, 2, false)

	third := p.logCommit(p.createCommit())
	view.expectCommit(third, 3, false)
	for _, event := range []*firehose.Commit{first, second, third} {
		standard.expectCommit(event, event.Seq, false)
	}
}

func TestServerIsForwardingOnlyWhileAViewTakesBlocks(t *testing.T) {
	p, blocks := startCommitPublisher(t), stream.NewBlockSwitch()
	waitForForwarding := func(expected bool) {
		t.Helper()
		daemontest.WaitUntil(t, fmt.Sprintf("IsForwarding() = %t", expected), func() error {
			if p.server.IsForwarding() != expected {
				return errors.New("it is unchanged")
			}
			return nil
		})
	}
	subscribe(t, stream.Request{URL: p.url})
	subscribe(t, stream.Request{URL: p.url, AcceptsAnnouncements: true, AcceptsProvisional: true, Blocks: blocks})
	waitForForwarding(true)
	for _, isOn := range []bool{false, true} {
		blocks.Set(isOn)
		waitForForwarding(isOn)
	}
}

// Whatever the timing, a subscriber that resumes at any seq that it has received has every earlier commit.
func TestEverySeqCoversTheCommitsBeforeIt(t *testing.T) {
	const commitCount = 3000
	p := startCommitPublisher(t)
	p.logCommit(p.createCommit())
	view := subscribe(t, stream.Request{URL: p.url, Cursor: new(int64(1)), AcceptsAnnouncements: true, AcceptsProvisional: true})
	events := make([]*firehose.Commit, commitCount)
	for index := range events {
		events[index] = p.createCommit()
	}
	published := make(chan struct{})
	defer func() { <-published }()
	go func() {
		defer close(published)
		const pendingCount = 5
		for index := range commitCount + pendingCount {
			if index < commitCount && index%7 != 0 {
				p.server.Forward([]stream.ProvisionalCommit{{CID: events[index].Commit, Frame: events[index].Append(nil)}})
			}
			if index >= pendingCount {
				p.logCommit(new(*events[index-pendingCount]))
			}
		}
	}()
	hasBlocks := make(map[string]bool)
	for coveredCount := 0; coveredCount < commitCount; {
		summary, announcedBytes, err := stream.Peek(<-view.frames)
		if err != nil || summary.Seq-1 < int64(coveredCount) {
			t.Fatalf("received %+v, error = %v, after seq=%d", summary, err, coveredCount+1)
		}
		hasBlocks[summary.Rev.String()] = hasBlocks[summary.Rev.String()] || announcedBytes == 0
		for ; int64(coveredCount) < summary.Seq-1; coveredCount++ {
			if !hasBlocks[events[coveredCount].Rev.String()] {
				t.Fatalf("seq=%d arrived before the commit with seq=%d", summary.Seq, coveredCount+2)
			}
		}
	}
}

func TestBlockSwitchChangesAnOpenSubscription(t *testing.T) {
	p, blocks := startCommitPublisher(t), stream.NewBlockSwitch()
	view := subscribe(t, stream.Request{URL: p.url, AcceptsAnnouncements: true, Blocks: blocks})
	for _, isOn := range []bool{false, true, false} {
		blocks.Set(isOn)
		daemontest.WaitUntil(t, "the server has switched", func() error {
			event := p.logCommit(p.createCommit())
			if summary, announcedBytes, _ := stream.Peek(<-view.frames); summary.Seq != event.Seq {
				t.Fatalf("received seq=%d, expected %d", summary.Seq, event.Seq)
			} else if announcedBytes == 0 != isOn {
				return fmt.Errorf("announcedBytes=%d with isOn=%t", announcedBytes, isOn)
			}
			return nil
		})
	}
}

func TestEarlyCopiesYieldTheExactLogWhenACommitIsRepeatedOrAltered(t *testing.T) {
	p, forwarded := startCommitPublisher(t), make(chan struct{}, 2)
	mirror := subscribe(t, stream.Request{URL: p.url, Forward: func([]stream.ProvisionalCommit) { forwarded <- struct{}{} }})
	expectEvent := func(event *firehose.Commit) {
		t.Helper()
		if frame := <-mirror.frames; !bytes.Equal(frame, event.Append(nil)) {
			t.Fatalf("the event seq=%d differs from the log's, or the subscription has ended", event.Seq)
		}
	}
	expectEvent(p.logCommit(p.createCommit()))
	repeated := p.forwardCommit()
	<-forwarded
	expectEvent(p.logCommit(repeated))
	expectEvent(p.logCommit(repeated))
	altered := p.forwardCommit()
	<-forwarded
	altered.Since++
	expectEvent(p.logCommit(altered))
}
