package repostore

import (
	"fmt"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/wire"
)

// History appends changes of the source partition to the feed of an importing one, for readers that
// resume at a time. It changes no repository.
type History struct {
	Changes  [][]byte // Results of wire.AppendChange.
	Progress []byte
}

func (m *Machine) applyHistory(tx Transaction, history *History) error {
	if m.metadata.Phase != PhaseImporting {
		return fmt.Errorf("%w: the partition is %s, not %s", ErrRejected, m.metadata.Phase, PhaseImporting)
	}
	for _, payload := range history.Changes {
		change, err := wire.DecodeChange(0, payload)
		if err != nil {
			return err
		}
		tx.Emit(uint16(change.Account.DID.Slot()), payload)
	}
	tx.Set(historyProgressKey, history.Progress)
	m.metadata.HasHistory = true
	return m.saveMetadata(tx)
}

// LoadHistoryProgress returns the last History.Progress that was applied, or nil.
func LoadHistoryProgress(reader store.Getter) ([]byte, error) {
	progress, _, err := store.Get(reader, historyProgressKey)
	return progress, err
}
