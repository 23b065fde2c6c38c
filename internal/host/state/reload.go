package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/parallel"
	"mumble.social/mumble/internal/storage/store"
)

// rangeBounds divide all DIDs into ranges that are loaded concurrently. Those of did:plc are uniform in base 32.
var rangeBounds = []string{"", "did:plc:6", "did:plc:c", "did:plc:g", "did:plc:k", "did:plc:o", "did:plc:s", "did:plc:w", "\xff"}

// loadedRepo is an account's part of each structure of the account table.
type loadedRepo struct {
	key    didHash
	rows   encodedRepo
	change change
}

// Reload implements replication.StateMachine.
func (m *accountTable) Reload(reader pebble.Reader) error {
	m.requests.Store(newRequestFilter())
	ranges := make([][]loadedRepo, len(rangeBounds)-1)
	err := parallel.Run(len(ranges), func(index int) (err error) {
		ranges[index], err = loadRepos(reader, rangeBounds[index], rangeBounds[index+1])
		return err
	})
	if err != nil {
		return err
	}
	repoCount := 0
	for _, loaded := range ranges {
		repoCount += len(loaded)
	}
	indexes, repos, changes := make(map[didHash]int32, repoCount), make([]encodedRepo, 0, repoCount), make([]change, 0, repoCount)
	for _, loaded := range ranges {
		for _, next := range loaded {
			next.change.repoIndex = int32(len(repos))
			indexes[next.key], repos, changes = next.change.repoIndex, append(repos, next.rows), append(changes, next.change)
		}
	}
	slices.SortFunc(changes, compareChanges)
	var terms []term
	err = store.Scan(reader, store.PrefixBounds([]byte{tableTerm}), func(key, value []byte) error {
		terms = append(terms, term{firstSeq: int64(binary.BigEndian.Uint64(key[1:])), id: int64(binary.BigEndian.Uint64(value))})
		return nil
	})
	peerURL, _, readErr := store.Get(reader, supersededKey)
	m.noteRow(Row{Key: supersededKey, Value: peerURL})
	err = cmp.Or(err, readErr)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.indexes, m.repos, m.changeList, m.terms = indexes, repos, changeList{changes: changes}, terms
	return err
}

// loadRepos joins the account and head tables, which have the same DIDs, within [lowerDID, upperDID).
func loadRepos(reader pebble.Reader, lowerDID, upperDID string) (loaded []loadedRepo, err error) {
	buildBounds := func(table byte) *pebble.IterOptions {
		return &pebble.IterOptions{LowerBound: buildTextKey(table, lowerDID), UpperBound: buildTextKey(table, upperDID)}
	}
	heads, err := reader.NewIter(buildBounds(tableHead))
	if err != nil {
		return nil, err
	}
	defer heads.Close()
	heads.First()
	err = store.Scan(reader, buildBounds(tableAccount), func(key, accountRow []byte) error {
		if !heads.Valid() || !bytes.Equal(heads.Key()[1:], key[1:]) {
			return fmt.Errorf("account %s has no head row (iterator error: %v)", key[1:], heads.Error())
		}
		did, rows := ids.DID(key[1:]), encodedRepo{account: bytes.Clone(accountRow), head: bytes.Clone(heads.Value())}
		heads.Next()
		headReader := dagcbor.NewReader(rows.head)
		loaded = append(loaded, loadedRepo{hashDID(did), rows, change{seq: readHead(&headReader).ChangeSeq, slot: int16(did.Slot())}})
		if len(loaded) > 1 {
			return headReader.Finish()
		}
		// The store's checksums cover damage, so decoding one account is enough to detect another format.
		_, err := decodeRepo(rows.account, rows.head)
		return err
	})
	return loaded, err
}
