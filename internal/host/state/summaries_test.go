package state

import (
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
)

func TestSummaryIsDecodedOnceForEachStateOfItsRows(t *testing.T) {
	cache, account := new(summaryCache), &Account{DID: "did:web:alice.test"}
	changed := changedRepo{seq: 7, rows: encodedRepo{account: account.encode(nil), head: new(Head).encode(nil)}}
	expected := changed.rows.decode().Summarize()
	if allocationCount := testing.AllocsPerRun(10, func() { cache.summarize(changed) }); allocationCount != 0 || cache.summarize(changed) != expected {
		t.Errorf("summary = %+v with %v allocations, expected %+v with none", cache.summarize(changed), allocationCount, expected)
	}
	account.Takendown = true
	changed.rows.account = account.encode(nil)
	if status := cache.summarize(changed).Status; status != hostapi.StatusTakendown {
		t.Errorf("status = %q after a change of the account's row, expected %q", status, hostapi.StatusTakendown)
	}
}
