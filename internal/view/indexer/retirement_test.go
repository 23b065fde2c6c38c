package indexer

import (
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
)

func TestRetiredPartitionRefusesABackup(t *testing.T) {
	view := newTestView(t)
	source, successor := view.startGroup(ids.AllSlots, 1, false), view.startGroup(ids.AllSlots, 1, true)
	view.handOver(source, successor)
	if _, err := source.Members[0].Service.getBackupOrigin(); err == nil || !strings.Contains(err.Error(), successor.URL) {
		t.Errorf("error = %v, expected one that names %s", err, successor.URL)
	}
}
