package repostore

import (
	"errors"

	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/postings"
)

// Background is what a member's own work needs to run beside the commands.
type Background struct {
	Reader writeback.Iterable
	// Apply runs change between two commands, and returns once Reader shows its writes.
	Apply func(change func(Transaction) error) error
	// Yield lets other work use the processor.
	Yield func() error
}

var errStoreReplaced = errors.New("a snapshot has replaced the store")

// TextSignal receives a value when MaintainText may have work.
func (m *Machine) TextSignal() <-chan struct{} { return m.textSignal }

// MaintainText seals and merges the segments of the Text indexes until no such work is due.
func (m *Machine) MaintainText(background Background) error {
	return m.runBackground(background, func(_ Background, maintainers []postings.Maintainer) error {
		for hasWork := true; hasWork; {
			hasWork = false
			for index := range maintainers {
				hasWorked, err := maintainers[index].Maintain()
				if err != nil {
					return err
				}
				hasWork = hasWork || hasWorked
			}
		}
		return nil
	})
}

// ApplyTextRemovals spares later searches the removed documents that Reader.SlowSearchSignal has reported.
func (m *Machine) ApplyTextRemovals(background Background) error {
	return m.runBackground(background, func(_ Background, maintainers []postings.Maintainer) (err error) {
		for index := 0; index < len(maintainers) && err == nil; index++ {
			err = maintainers[index].ApplyRemovals()
		}
		return err
	})
}

// runBackground runs one work at a time. If a Reload interrupts it, its later changes and its error are dropped.
func (m *Machine) runBackground(background Background, work func(Background, []postings.Maintainer) error) error {
	m.backgroundMutex.Lock()
	defer m.backgroundMutex.Unlock()
	var reloadCount int64
	guarded := background
	guarded.Apply = func(change func(Transaction) error) error {
		isReplaced := false
		err := background.Apply(func(tx Transaction) error {
			if isReplaced = m.reloadCount != reloadCount; isReplaced {
				return nil
			}
			return change(tx)
		})
		if err == nil && isReplaced {
			return errStoreReplaced
		}
		return err
	}
	commit := func(write func(writeback.ReadWriter)) error {
		return guarded.Apply(func(tx Transaction) error { write(tx); return nil })
	}
	var maintainers []postings.Maintainer
	isOpen := false
	err := background.Apply(func(Transaction) error {
		reloadCount, isOpen = m.reloadCount, m.isCatalogStored
		for id, log := range m.textLogs {
			if log != nil {
				maintainers = append(maintainers, postings.Maintainer{Prefix: newTextPrefix(m.storedIDs[id]), Reader: background.Reader, Commit: commit, Yield: background.Yield})
			}
		}
		return nil
	})
	if err != nil || !isOpen {
		return err
	}
	if err = work(guarded, maintainers); err != nil && errors.Is(commit(func(writeback.ReadWriter) {}), errStoreReplaced) {
		return nil
	}
	return err
}
