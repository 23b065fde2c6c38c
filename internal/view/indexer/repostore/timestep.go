package repostore

import (
	"slices"
	"time"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/wire"
)

// Where the time of the feed has stepped back, a time no longer names one position. From format 4 on, the affected
// times are a key of the resume state, which the successors of a partition receive with its changes.
var timeStepKey = slices.Concat(resumeStatePrefix, []byte("viewTimeStep"))

// maxRenumbering is how far a reader that adds 1 µs for each event can get beyond the time before a step.
const maxRenumbering = time.Hour

// timeStep covers all steps of the feed's time.
type timeStep struct{ lowestTime, highestTime int64 }

func loadTimeStep(reader store.Getter) (step timeStep, found bool, err error) {
	found, err = store.View(reader, timeStepKey, func(value []byte) error {
		decoder := wire.NewDecoder(value)
		step = timeStep{decoder.ReadInt(), decoder.ReadInt()}
		return decoder.Finish()
	})
	return step, found, err
}

// advanceFeedTime follows the time of a command, unless that is only slightly earlier.
func (m *Machine) advanceFeedTime(tx Transaction, commandTime int64) error {
	previousTime := m.feedTime
	if previousTime <= commandTime+MaxFeedTimeLead.Microseconds() {
		m.feedTime = max(previousTime, commandTime)
		return nil
	}
	if m.feedTime = commandTime; tx.FormatVersion() < 4 {
		return nil
	}
	step, found, err := loadTimeStep(tx)
	if !found {
		step.lowestTime = commandTime
	}
	var encoder wire.Encoder
	encoder.PutInt(min(step.lowestTime, commandTime))
	encoder.PutInt(max(step.highestTime, previousTime))
	tx.Set(timeStepKey, encoder.Buffer)
	return err
}

// AdjustSeekTime returns the time at which a reader must start to miss no change since it was at unixMicroseconds.
// In the feed, every change with an earlier Time than the result precedes all others.
func AdjustSeekTime(reader store.Getter, unixMicroseconds int64) (int64, error) {
	step, found, err := loadTimeStep(reader)
	if found && unixMicroseconds <= step.highestTime+maxRenumbering.Microseconds() {
		return min(unixMicroseconds, step.lowestTime), err
	}
	return unixMicroseconds, err
}
