package ids

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// SlotCount is the number of slots that DIDs hash to.
const SlotCount = 1024

// Slot returns XXH64(d) modulo SlotCount. Stored data and the slot filter of streams depend on this definition.
func (d DID) Slot() int { return int(xxhash.Sum64String(string(d)) % SlotCount) }

// SlotRange is a range of slots. Both bounds are inclusive.
type SlotRange struct{ First, Last int }

// AllSlots contains every slot.
var AllSlots = SlotRange{First: 0, Last: SlotCount - 1}

// ParseSlotRange parses "FIRST-LAST" or a single slot.
func ParseSlotRange(text string) (SlotRange, error) {
	firstText, lastText, found := strings.Cut(text, "-")
	if !found {
		lastText = firstText
	}
	first, firstErr := strconv.Atoi(strings.TrimSpace(firstText))
	last, lastErr := strconv.Atoi(strings.TrimSpace(lastText))
	if firstErr != nil || lastErr != nil || first < 0 || first > last || last >= SlotCount {
		return SlotRange{}, fmt.Errorf("invalid slot range %.40q: expected FIRST-LAST with 0 <= FIRST <= LAST <= %d", text, SlotCount-1)
	}
	return SlotRange{First: first, Last: last}, nil
}

// Contains reports whether slot is in the range.
func (r SlotRange) Contains(slot int) bool { return r.First <= slot && slot <= r.Last }

// String returns "FIRST-LAST".
func (r SlotRange) String() string { return strconv.Itoa(r.First) + "-" + strconv.Itoa(r.Last) }

// MarshalText implements encoding.TextMarshaler.
func (r SlotRange) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *SlotRange) UnmarshalText(text []byte) (err error) {
	*r, err = ParseSlotRange(string(text))
	return err
}
