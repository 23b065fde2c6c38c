package replication

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/storage/store"
)

// IngestTable adds the strictly ascending keys that write produces to the store as one table, which bypasses the
// memtable and usually all compactions. If replaced is not nil, the table lies in that range and replaces its content.
// It is safe for concurrent use.
//
// The table is not part of the transaction: it is durable and visible on return, so after a crash the store can have it
// and lack earlier commands. Nothing may therefore read the keys until the command is committed, and a command must
// start each range with a replacement, so that applying it again has the same result.
func (tx BranchedTransaction) IngestTable(replaced *pebble.KeyRange, write func(table store.Writer) error) error {
	path, table, err := tx.replica.createStagedTable()
	if err != nil {
		return err
	}
	if err := errors.Join(write(table), table.Close()); err != nil {
		return err
	}
	ctx := context.Background()
	return tx.replica.updateDatabase(ctx, func() error {
		if replaced == nil {
			return tx.db.Ingest(ctx, []string{path})
		}
		_, err := tx.db.IngestAndExcise(ctx, []string{path}, nil, nil, *replaced)
		return err
	})
}

// createStagedTable starts a table with the options of the last level. Ingestion or the next start removes its file.
func (r *replica) createStagedTable() (path string, _ *sstable.Writer, _ error) {
	directory := r.fs.PathJoin(r.directory, stagingDirectoryName)
	if err := durable.CreateDirectory(r.fs, directory); err != nil {
		return "", nil, err
	}
	path = r.fs.PathJoin(directory, fmt.Sprintf("%06d.sst", r.stagedTableCount.Add(1)))
	file, err := durable.CreateFile(r.fs, path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", nil, err
	}
	options := store.NewPebbleOptions(r.storeOptions)
	writerOptions := options.MakeWriterOptions(len(options.Levels)-1, r.db.TableFormat())
	// The table can land above older rows. Readers would skip the deletions of a table that is marked as the lowest.
	writerOptions.WritingToLowestLevel = false
	return path, sstable.NewWriter(objstorageprovider.NewFileWritable(file), writerOptions), nil
}
