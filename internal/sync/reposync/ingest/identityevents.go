package ingest

import (
	"fmt"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// A host's cursor is behind its stored events, so the next engine reads some again. An #identity event changes no head
// that would show it to be a duplicate, so a relay stores the newest that it has republished from each host.

// identityEventSlots is how many those are.
const identityEventSlots = 256

// identityEvents is the ring of one host.
type identityEvents struct {
	replayed map[int64]ids.DID // By seq: those above the cursor at the start, until they arrive again.
	nextSlot int
}

func formatIdentityEventPrefix(hostURL string) string {
	return resumestate.IdentityEventPrefix + hostURL + " /"
}

// loadIdentityEvents takes the stored cursor of src, which may be nil.
func (g *Pipeline) loadIdentityEvents(src *subscription, cursor *int64) (events identityEvents, _ error) {
	if src.Host == nil {
		return events, nil
	}
	var highestSeq int64
	events.replayed = make(map[int64]ids.DID)
	err := g.env.ScanResumeState(formatIdentityEventPrefix(src.URL), func(name string, value []byte) error {
		var slot int
		var seq int64
		var did ids.DID
		if _, err := fmt.Sscan(name+" "+string(value), &slot, &seq, &did); err != nil {
			return err
		}
		if cursor == nil || seq > *cursor {
			events.replayed[seq] = did
		}
		if seq > highestSeq {
			highestSeq, events.nextSlot = seq, (slot+1)%identityEventSlots
		}
		return nil
	})
	return events, err
}

// deliverIdentityEvent gives an #identity event to its machine, unless an earlier engine has republished it.
func (g *Pipeline) deliverIdentityEvent(in *repotable.Input, now time.Time) {
	entry, events, seq := in.Entry, &g.findSubscription(in.Source).identityEvents, in.Summary.Seq
	if events.replayed[seq] == entry.DID {
		delete(events.replayed, seq)
		return
	}
	if entry.ObserveIdentityHint(now); in.Source.Host == nil {
		return
	}
	g.repos.FlushEffects(entry, now)
	g.output.QueueResumeState(entry, repostate.ResumeStateEntry{
		Key: formatIdentityEventPrefix(in.Source.URL) + strconv.Itoa(events.nextSlot), Value: fmt.Append(nil, seq, " ", string(entry.DID)),
	})
	events.nextSlot = (events.nextSlot + 1) % identityEventSlots
}
