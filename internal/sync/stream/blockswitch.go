package stream

import (
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
)

// A subscriber that accepts announcements may send these messages. After blocksOffMessage, every #commit of a did:plc
// is announced in the compact form, and every event is at least announcementDelay late, so that another server's copy normally precedes it.
// Any other server ignores them. See journal/decisions/one-copy-of-each-frame.md.
const (
	blocksOnMessage   = "blocks=true"
	blocksOffMessage  = "blocks=false"
	announcementDelay = 10 * time.Millisecond
)

// BlockSwitch selects whether a server sends the blocks of commits, as it does at first. It is safe for concurrent use.
type BlockSwitch struct {
	isOff   atomic.Bool
	changed syncutil.Signal
}

// NewBlockSwitch returns a switch that is on.
func NewBlockSwitch() *BlockSwitch { return &BlockSwitch{changed: syncutil.NewSignal()} }

// Set does not block.
func (s *BlockSwitch) Set(isOn bool) {
	if s.isOff.Swap(!isOn) == isOn {
		s.changed.Notify()
	}
}

// IsOn returns the last argument of Set.
func (s *BlockSwitch) IsOn() bool { return !s.isOff.Load() }

func (s *BlockSwitch) getMessage() string {
	if s.IsOn() {
		return blocksOnMessage
	}
	return blocksOffMessage
}
