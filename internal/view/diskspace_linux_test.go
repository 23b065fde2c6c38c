package view

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/diskspace/diskspacetest"
)

func TestViewOnAFullDiskServesReadsAndCatchesUpLater(t *testing.T) {
	v := startTestView(t, newItemApp(1_000_000))
	alice := v.Host.CreateAccount("alice")
	v.putRecord(alice, itemCollection, "first", map[string]any{"text": "a"})
	v.waitForItemCount(1)
	disk := diskspacetest.NewDisk(v.Config.DataDir, 256<<20)
	v.Config.FS = disk
	v.Restart()
	v.waitForItemCount(1)
	disk.Fill(0)
	const itemCount = 50 // They exceed the reserve.
	for index := range itemCount {
		v.putRecord(alice, itemCollection, fmt.Sprint(index), map[string]any{"text": strings.Repeat("x", 900_000)})
	}
	v.waitForItemCountWithin(1, itemCount/2) // A commit can precede the next measurement of the disk.
	disk.Clear()
	v.waitForItemCount(1 + itemCount)
}

func (v *testView) waitForItemCountWithin(least, most int) {
	daemontest.WaitUntil(v.t, "the view serves its earlier items", func() error {
		var count int
		if err := v.Client().Query(v.t.Context(), countItems, url.Values{"key": {"*"}}, &count); err != nil || count < least || count > most {
			return fmt.Errorf("count=%d, error = %v; expected %d to %d", count, err, least, most)
		}
		return nil
	})
}
