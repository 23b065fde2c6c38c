package forward

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/platform/scheduler"
)

// fillWindow returns how many of 10,000 requests are admitted. getCaller names the caller of each.
func fillWindow(window *Window, getCaller func(index int) string) (count int) {
	for count < 10_000 && window.tryAcquire(getCaller(count)) {
		count++
	}
	return count
}

func completeRequests(window *Window, count int, duration time.Duration) {
	for range count {
		if window.tryAcquire("") {
			window.release("", duration, true)
		}
	}
}

func TestWindowFollowsTheLeadersRateOnlyAfterASlowRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := new(Window)
		completeRequests(window, 1000, 0)
		time.Sleep(windowPeriod)
		completeRequests(window, 1, maxQueueTime)
		busyCount := fillWindow(window, func(int) string { return "busy" })
		otherCount := fillWindow(window, strconv.Itoa)
		time.Sleep(overloadDuration)
		if laterCount := fillWindow(window, strconv.Itoa); busyCount != 500 || otherCount != 500 || laterCount != 10_000 {
			t.Fatalf("admitted %d of one caller, %d of others and %d later, expected 500, 500 and all", busyCount, otherCount, laterCount)
		}
	})
}

func TestRefusalOfOneBusyCallerLimitsNoOther(t *testing.T) {
	window := new(Window)
	fillWindow(window, func(int) string { return "busy" })
	window.release("busy", scheduler.RequestTimeout, false)
	if count := fillWindow(window, strconv.Itoa); count != 10_000 {
		t.Fatalf("admitted %d requests of other callers, expected all", count)
	}
}

func TestWindowAppliesWhileItIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := new(Window)
		completeRequests(window, 1, maxQueueTime)
		fillWindow(window, strconv.Itoa)
		for range 3 {
			if time.Sleep(overloadDuration / 2); window.tryAcquire("") {
				t.Fatal("a full window admitted a request")
			}
		}
	})
}
