package labels

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/diskspace"
	"mumble.social/mumble/internal/platform/diskspace/diskspacetest"
)

func TestFullDiskKeepsTheCursorAndMakesTheNodeUnready(t *testing.T) {
	directory := t.TempDir()
	disk, source := diskspacetest.NewDisk(directory, 1<<30), &labeler{table: openTestTable(t, vfs.NewMem(), DefaultMaxBytes)}
	set := &Set{defaults: []choice{{labeler: source}}}
	if err := source.applyLabels(nil, streamState{Cursor: 1, HasCaughtUp: true}); err != nil {
		t.Fatal(err)
	}
	disk.Fill(1 << 20)
	source.disk = diskspace.NewGuard(disk, directory, slog.New(slog.DiscardHandler))
	applyTakedown := func() error {
		return source.applyLabels([]label{newLabel(t, "!takedown", false)}, streamState{Cursor: 2, HasCaughtUp: true})
	}
	if err := applyTakedown(); err == nil || source.progress.Load().Cursor != 1 || set.Ready() == nil {
		t.Errorf("error = %v, cursor=%d, Ready() = %v; expected two errors and cursor=1", err, source.progress.Load().Cursor, set.Ready())
	}
	disk.Clear()
	source.disk.MeasureAvailableBytes()
	if err := applyTakedown(); err != nil || set.Ready() != nil {
		t.Errorf("with space, error = %v and Ready() = %v", err, set.Ready())
	}
	expectTakedown(t, source.table)
}
