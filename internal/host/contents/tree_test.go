package contents

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/store"
)

// The store lags the tree by a random number of commits, as it does when writes are pipelined.
func TestTreeMatchesRecordsWhileStoreLags(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprintf("seed=%02d", seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			keyCount := []int{8, 60, 1500}[seed%3]
			for step := range 600 {
				isGrowing := step/150%2 == 0
				m.commit(m.generateWrites(keyCount, isGrowing))
				if m.random.IntN(3) == 0 {
					m.storeCommits(m.random.IntN(len(m.pending) + 1))
				}
				if m.random.IntN(6) == 0 {
					m.storeCommits(len(m.pending))
					m.tree = NewTree(m.head)
				}
				if step%50 == 49 {
					m.storeCommits(len(m.pending))
					m.checkStore()
				}
			}
		})
	}
}

type model struct {
	*testing.T
	random  *rand.Rand
	db      *pebble.DB
	key     signing.PrivateKey
	head    state.Head
	tree    *Tree
	records map[string]cid.CID
	pending [][]state.Row
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{T: t, random: rand.New(rand.NewPCG(seed, 0)), key: signing.GenerateK256(), head: state.Head{Storage: 1}, records: map[string]cid.CID{}}
	var err error
	m.db, err = store.Open(store.Options{FS: vfs.NewMem(), Dir: "store", Logger: slog.New(slog.DiscardHandler)})
	m.check(err)
	t.Cleanup(func() { m.check(m.db.Close()) })
	m.tree = NewTree(m.head)
	return m
}

func (m *model) check(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func (m *model) generateWrites(keyCount int, isGrowing bool) []repo.Write {
	writes := make([]repo.Write, 1+m.random.IntN(3)*m.random.IntN(1+keyCount/60))
	first := m.random.IntN(keyCount)
	for index := range writes {
		write := &writes[index]
		write.Path = fmt.Sprintf("test.mumble.item/%s%04d", m.Name()[len(m.Name())-2:], (first+index)%keyCount)
		write.Record = dagcbor.AppendInt(dagcbor.AppendText(dagcbor.AppendMapHeader(nil, 1), "value"), m.random.Int64N(3))
		if isGrowing == (m.random.IntN(20) == 0) {
			write.Action = repo.ActionDelete
			delete(m.records, write.Path)
		} else {
			m.records[write.Path] = cid.SumCBOR(write.Record)
		}
	}
	return writes
}

func (m *model) commit(writes []repo.Write) {
	reader := NewReader(m.db)
	defer reader.Close()
	built, err := repo.BuildCommit(repo.CommitRequest{
		DID: "did:web:example.test", Rev: m.head.Rev + 1, Key: m.key, Writes: writes,
		Prev: m.head.Commit, Since: m.head.Rev, PrevData: m.head.Data, Nodes: m.tree.NewSource(reader),
	})
	m.check(err)
	// An overstated record count selects the algorithms for large repositories.
	m.head = state.NewHead(built.Head, m.head.Storage, int64(len(m.records)+m.random.IntN(2)*maxScannedExportRecords), 0)
	m.pending = append(m.pending, m.tree.Advance(nil, &m.head, built.Ops, built.Nodes, m.random.IntN(10) > 0))
}

func (m *model) storeCommits(count int) {
	for _, row := range slices.Concat(m.pending[:count]...) {
		if row.Value == nil {
			m.check(m.db.Delete(row.Key, pebble.NoSync))
		} else {
			m.check(m.db.Set(row.Key, row.Value, pebble.NoSync))
		}
	}
	m.pending = m.pending[count:]
}

// checkStore requires that the export has the model's records, and that the store has no other rows.
func (m *model) checkStore() {
	reader := NewReader(m.db)
	defer reader.Close()
	var archive bytes.Buffer
	m.check(reader.WriteExport(&archive, m.head))
	snapshot, err := repo.ReadSnapshot(&archive, repo.SnapshotOptions{})
	m.check(err)
	var expectedRows []state.Row
	exported := make(map[string]cid.CID)
	m.check(snapshot.Walk(repo.SnapshotVisitor{
		Node: func(_ cid.CID, block []byte) error {
			expectedRows = AppendNodeRow(expectedRows, m.head.Storage, block)
			return nil
		},
		Record: func(path string, id cid.CID, record []byte) error {
			exported[path], expectedRows = id, AppendRecordRows(expectedRows, m.head.Storage, path, id, record)
			return nil
		},
	}))
	if len(m.head.DeferredPaths) == 0 {
		for _, row := range expectedRows {
			if value, _, err := store.Get(m.db, row.Key); err != nil || !bytes.Equal(value, row.Value) {
				m.Fatalf("row %q is stale although no path is deferred (error %v)", row.Key, err)
			}
		}
	}
	rowCount := 0
	m.check(store.Scan(m.db, nil, func(_, _ []byte) error {
		rowCount++
		return nil
	}))
	if !maps.Equal(exported, m.records) || rowCount != len(expectedRows) {
		m.Fatalf("exported %d records from %d rows, expected %d from %d", len(exported), rowCount, len(m.records), len(expectedRows))
	}
}
