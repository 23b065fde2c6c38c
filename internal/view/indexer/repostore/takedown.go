package repostore

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/viewstate"
)

// A takedown hides an account or a path, and leaves the repository synchronized. It is a key of the
// resume state, which the successors of a partition receive, and a flag in the account or record. That flag is
// also set by the takedown of a default labeler, which has another key.

// TakedownKeyPrefix and Takedown.Cursor are the resume state key of a takedown.
const TakedownKeyPrefix = "viewTakedown/"

// ErrUnknownAccount is wrapped by the rejection of a takedown whose account is not stored, before format 7.
var ErrUnknownAccount = errors.New("the view has no such account")

// Takedown is the operator's decision about an account or, with a Path, about whatever record is there.
type Takedown struct {
	DID       ids.DID `json:"did"`
	Path      string  `json:"path,omitempty"`
	IsApplied bool    `json:"applied"`
}

// Cursor returns the value by which takedowns are listed in ascending order.
func (t Takedown) Cursor() string { return string(t.DID) + "/" + t.Path }

func newTakedownKey(did ids.DID, path string) []byte {
	return slices.Concat(resumeStatePrefix, []byte(TakedownKeyPrefix+Takedown{DID: did, Path: path}.Cursor()))
}

// ParseTakedownKey returns false for any other key of the resume state.
func ParseTakedownKey(key string) (_ Takedown, isTakedown bool) {
	subject, isTakedown := strings.CutPrefix(key, TakedownKeyPrefix)
	did, path, _ := strings.Cut(subject, "/")
	return Takedown{DID: ids.DID(did), Path: path, IsApplied: true}, isTakedown
}

// ListTakedowns returns the first limit takedowns whose Cursor is at least start.
func ListTakedowns(reader writeback.Reader, start string, limit int) ([]Takedown, error) {
	entries, err := ScanResumeState(reader, TakedownKeyPrefix+start, string(store.PrefixEnd([]byte(TakedownKeyPrefix))), limit)
	takedowns := make([]Takedown, len(entries))
	for index, entry := range entries {
		takedowns[index], _ = ParseTakedownKey(entry.Key)
	}
	return takedowns, err
}

// isRecordTakenDown reads the store only for an account that has had a record taken down.
func (w *repoWriter) isRecordTakenDown(record *viewstate.Record) (bool, error) {
	if !w.account.hasRecordTakedowns {
		return false, nil
	}
	version := record.CID
	return isSubjectTakenDown(w.tx, w.account.did, record.Path, func() (cid.CID, error) { return version, nil })
}

// A takedown can precede its account, as in a partition that starts empty. The account then has a key under earlyTakedownPrefix.
func newEarlyTakedownKey(did ids.DID) []byte { return slices.Concat(earlyTakedownPrefix, []byte(did)) }

// adoptEarlyTakedowns sets the flags of a new account. It reads nothing in a partition that has never had such a takedown.
func (w *repoWriter) adoptEarlyTakedowns() error {
	if !w.hasEarlyTakedowns {
		return nil
	}
	account := w.account
	_, found, err := store.Get(w.tx, newEarlyTakedownKey(account.did))
	if !found || err != nil {
		return err
	}
	w.tx.Delete(newEarlyTakedownKey(account.did))
	account.hasRecordTakedowns = true
	account.isTakenDown, err = isSubjectTakenDown(w.tx, account.did, "", nil)
	return err
}

func (m *Machine) applyTakedown(tx Transaction, w *repoWriter, takedown *Takedown) error {
	if _, found, err := loadAccount(w.tx, takedown.DID); err != nil {
		return err
	} else if !found && tx.FormatVersion() < 7 {
		return fmt.Errorf("%w: %w: did=%s", ErrRejected, ErrUnknownAccount, takedown.DID)
	}
	if key := newTakedownKey(takedown.DID, takedown.Path); takedown.IsApplied {
		w.tx.Set(key, []byte{1}) // In a resume state, an empty value is a deletion.
	} else {
		w.tx.Delete(key)
	}
	return m.refreshSubject(tx, w, *takedown)
}

// refreshSubject makes the flag of an account or a record agree with its keys, after one of them was changed as changed says.
func (m *Machine) refreshSubject(tx Transaction, w *repoWriter, changed Takedown) error {
	switch found, err := w.openAccount(changed.DID); {
	case err != nil || !found && !changed.IsApplied:
		return err
	case found:
		return w.refreshSubject(changed.Path, tx.NextSeq()+int64(len(w.events.events)))
	}
	w.tx.Set(newEarlyTakedownKey(changed.DID), nil)
	m.metadata.HasEarlyTakedowns = true
	return m.saveMetadata(tx)
}

// refreshSubject changes the open account or its record at path, and emits the change at offset.
func (w *repoWriter) refreshSubject(path string, offset int64) error {
	defer w.closeAccount(true)
	if err := w.expandOwnBundle(); err != nil {
		return err
	}
	if path == "" {
		isTakenDown, err := isSubjectTakenDown(w.tx, w.account.did, "", nil)
		if err != nil {
			return err
		}
		if w.account.isTakenDown && !isTakenDown && w.hasFormat6 {
			w.recordReversal(offset)
		}
		w.account.isTakenDown = isTakenDown
		return w.runJob()
	}
	w.account.hasRecordTakedowns = true
	record, found, err := loadRecord(w.tx, w.account.did, path)
	if !found || err != nil {
		return err
	}
	if isTakenDown, err := w.isRecordTakenDown(&record); err != nil || isTakenDown == record.IsTakenDown {
		return err
	}
	return w.applyWrite(new(w.schema.NewCopy(record)), false)
}
