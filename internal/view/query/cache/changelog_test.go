package cache

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func TestEventLogListsExactlyTheRetainedEventsOfAKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var log eventLog
	var trimmedVersion uint64
	versionsByKey := make(map[Key][]uint64)
	pickKey := func() Key { return HashString(strconv.Itoa(random.IntN(1 + random.IntN(1000)))) }
	for version := uint64(1); version < 30_000; version++ {
		key := pickKey()
		log.addEvent(loggedEvent{key: key, version: version})
		if versionsByKey[key] = append(versionsByKey[key], version); random.IntN(2000) == 0 || version%10_000 < 10 {
			trimmedVersion = version - min(random.Uint64N(20), version-trimmedVersion)
			log.trim(trimmedVersion)
		}
		key = pickKey()
		after := version - random.Uint64N(min(version, 3000))
		var actual []uint64
		for _, logged := range log.listEvents(key, after) {
			actual = append(actual, logged.version)
		}
		expected := slices.DeleteFunc(slices.Clone(versionsByKey[key]), func(added uint64) bool { return added <= max(after, trimmedVersion) })
		if !slices.Equal(actual, expected) {
			t.Fatalf("version %d: events after %d = %v, expected %v", version, after, actual, expected)
		}
	}
}
