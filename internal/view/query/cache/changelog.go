package cache

import (
	"slices"
	"unsafe"
)

const minLogLength = 1 << 8

// loggedEvent is an event with the cell that it concerns, cached or not.
type loggedEvent struct {
	event
	key     Key
	version uint64
	// previous is the number of the preceding event in the same bucket.
	previous  uint64
	partition int
}

// eventLog has the recent events, indexed by key. It stands in for registering a missing key: a cell that is
// loaded from any state that the log covers finds its own later events, without visiting those of other keys.
type eventLog struct {
	// events is a ring with the numbers in (trimmedCount, count]. Its length is a power of two.
	events              []loggedEvent
	trimmedCount, count uint64
	// buckets has the number of the latest event, by the hash of its key. It is as long as events.
	buckets []uint64
	found   []*loggedEvent
}

func (l *eventLog) getEvent(number uint64) *loggedEvent {
	return &l.events[number&uint64(len(l.events)-1)]
}

func (l *eventLog) getBucket(key Key) *uint64 {
	return &l.buckets[(key.low>>1)&uint64(len(l.buckets)-1)]
}

// prefetchEvent starts loading what addEvent writes for key, once distance other events have been added.
func (l *eventLog) prefetchEvent(key Key, distance int) {
	if len(l.events) > 0 {
		prefetch(unsafe.Pointer(l.getBucket(key)), 1)
		prefetch(unsafe.Pointer(l.getEvent(l.count+1+uint64(distance))), int(unsafe.Sizeof(loggedEvent{})))
	}
}

func (l *eventLog) addEvent(added loggedEvent) {
	if int(l.count-l.trimmedCount) == len(l.events) {
		l.resize(max(2*len(l.events), minLogLength))
	}
	l.count++
	bucket := l.getBucket(added.key)
	added.previous, *bucket = *bucket, l.count
	*l.getEvent(l.count) = added
}

func (l *eventLog) resize(length int) {
	resized := eventLog{events: make([]loggedEvent, length), buckets: make([]uint64, length), trimmedCount: l.trimmedCount, count: l.trimmedCount}
	for number := l.trimmedCount + 1; number <= l.count; number++ {
		resized.addEvent(*l.getEvent(number))
	}
	*l = resized
}

// trim removes the events up to and including version.
func (l *eventLog) trim(version uint64) {
	for ; l.trimmedCount < l.count && l.getEvent(l.trimmedCount+1).version <= version; l.trimmedCount++ {
		l.getEvent(l.trimmedCount + 1).event = event{}
	}
	if len(l.events) > minLogLength && int(l.count-l.trimmedCount) < len(l.events)/16 {
		l.resize(len(l.events) / 2)
	}
}

// listEvents returns the events of key after version, in order. The result is valid until the next call.
func (l *eventLog) listEvents(key Key, version uint64) []*loggedEvent {
	if l.found = l.found[:0]; l.count == l.trimmedCount {
		return nil
	}
	for number := *l.getBucket(key); number > l.trimmedCount && l.getEvent(number).version > version; number = l.getEvent(number).previous {
		if logged := l.getEvent(number); logged.key == key {
			l.found = append(l.found, logged)
		}
	}
	slices.Reverse(l.found)
	return l.found
}
