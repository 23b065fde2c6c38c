package readgate

import (
	"sync/atomic"
	"time"
)

const (
	slotCount = 1 << 14
	// usageHalfLife makes a tenant's usage about three quarters of its processor time per second.
	usageHalfLife = 500 * time.Millisecond
	// costUnit lets 16 bits hold maxChargedCost.
	costUnit = 2 * time.Microsecond
)

// usageSketch estimates each tenant's recent processor time in fixed memory. A tenant has a slot in each row, and the
// lower one is the estimate. Concurrent charges of one slot can overwrite each other, which only lowers it.
type usageSketch [2][slotCount]atomic.Uint64

// usage is the content of a slot.
type usage struct {
	period   uint16 // In units of usageHalfLife.
	meanCost uint16 // Of the recent reads, in costUnit.
	total    uint32 // In costUnit.
}

// loadUsage halves each slot at another time. Otherwise all tenants would change their rank at once.
func (s *usageSketch) loadUsage(row int, tenant uint64, now time.Duration) (*atomic.Uint64, usage) {
	index := tenant >> (32 * row) % slotCount
	slot := &s[row][index]
	bits, period := slot.Load(), uint16((now+time.Duration(index)*(usageHalfLife/slotCount))/usageHalfLife)
	age := period - uint16(bits>>48)
	if age == 1<<16-1 { // A caller with a later time has charged the slot.
		age, period = 0, period+1
	}
	return slot, usage{period, uint16(bits >> 32), uint32(bits) >> age}
}

func (s *usageSketch) estimateUsage(tenant uint64, now time.Duration) usage {
	_, first := s.loadUsage(0, tenant, now)
	_, second := s.loadUsage(1, tenant, now)
	if second.total < first.total {
		return second
	}
	return first
}

func (s *usageSketch) charge(tenant uint64, now, cost time.Duration) {
	units := uint64(min(cost, maxChargedCost)/costUnit) + 1
	for row := range s {
		slot, current := s.loadUsage(row, tenant, now)
		slot.Store(uint64(current.period)<<48 | (3*uint64(current.meanCost)+units)/4<<32 | (uint64(current.total) + units))
	}
}
