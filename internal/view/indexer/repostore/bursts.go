package repostore

import (
	"encoding/json"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// From format 6 on, the backlog and the bursts are keys of the resume state, which the successors of a partition receive with its changes.
var (
	backlogKey = slices.Concat(resumeStatePrefix, []byte("viewBacklog"))
	burstsKey  = slices.Concat(resumeStatePrefix, []byte("viewBursts"))
)

// maxBursts is the number of bursts beyond which the oldest two are joined.
const maxBursts = 256

// LoadBursts returns the stored bursts, oldest first.
func LoadBursts(reader store.Getter) (bursts []viewstate.Burst, err error) {
	_, err = store.View(reader, burstsKey, func(value []byte) error { return json.Unmarshal(value, &bursts) })
	return bursts, err
}

// updateBacklog adds the Jetstream events of the current command to the backlog that viewstate.Burst describes.
func (m *Machine) updateBacklog(tx Transaction) error {
	var eventCount, backlog int64
	for _, w := range m.writers {
		eventCount += w.events.streamEventCount
	}
	if eventCount == 0 || tx.FormatVersion() < 6 {
		return nil
	}
	if _, err := store.View(tx, backlogKey, func(value []byte) error {
		decoder := wire.NewDecoder(value)
		elapsed := max(0, m.feedTime-decoder.ReadInt()) // feedTime can step back.
		backlog = max(0, decoder.ReadInt()-elapsed)
		return decoder.Finish()
	}); err != nil {
		return err
	}
	slotCount := int64(m.metadata.Slots.Last - m.metadata.Slots.First + 1)
	backlog += (eventCount*viewstate.BacklogPerEvent*ids.SlotCount + slotCount - 1) / slotCount
	var encoder wire.Encoder
	encoder.PutInt(m.feedTime)
	encoder.PutInt(backlog)
	if tx.Set(backlogKey, encoder.Buffer); backlog <= viewstate.MaxBacklogOutsideBurst {
		return nil
	}
	bursts, err := LoadBursts(tx)
	if err != nil {
		return err
	}
	value, err := json.Marshal(appendBurst(bursts, viewstate.Burst{Start: m.feedTime, End: m.feedTime + backlog}))
	tx.Set(burstsKey, value)
	return err
}

// appendBurst extends the last of bursts if burst starts within it.
func appendBurst(bursts []viewstate.Burst, burst viewstate.Burst) []viewstate.Burst {
	if last := len(bursts) - 1; last >= 0 && bursts[last].GetBacklog(burst.Start) > 0 {
		bursts[last].End = max(bursts[last].End, burst.End)
		return bursts
	}
	if len(bursts) == maxBursts {
		bursts[1] = viewstate.Burst{Start: min(bursts[0].Start, bursts[1].Start), End: max(bursts[0].End, bursts[1].End)}
		bursts = bursts[1:]
	}
	return append(bursts, burst)
}
