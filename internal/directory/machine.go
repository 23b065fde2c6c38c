package directory

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/store"
)

// MaxOperationsPerWindow limits the operations in force that one identity
// gains within plc.RecoveryWindow. A recovery is never refused by it.
const MaxOperationsPerWindow = 1000

// command has the fields of one kind of change. Before signedLogVersion, that is always a submission.
type command struct {
	submission
	Restoration *restoration  `json:",omitempty"`
	Witnessed   *witnessState `json:",omitempty"`
	// KeySeed sets the key of a log that has none.
	KeySeed                    string `json:",omitempty"`
	StartsRebuild, EndsRebuild bool   `json:",omitempty"`
	AddedCopy, RemovedCopy     string `json:",omitempty"`
	// ListedCopies are added unless they have been removed.
	ListedCopies []string `json:",omitempty"`
}

// submission is a new operation. Its proposer has verified that Signer signed it;
// Apply decides whether Signer is authorized.
type submission struct {
	DID          ids.DID         `json:",omitempty"`
	Operation    json.RawMessage `json:",omitempty"` // As marshaled by plc.Operation.
	Signer       string          `json:",omitempty"`
	ReceivedAtMs int64           `json:",omitempty"`
	IfMatch      string          `json:",omitempty"`

	parsed *plc.Operation
}

// machine orders operations. All of its state is in the transaction.
type machine struct {
	// signer and isRebuilding reflect the store. isRebuilding is set first.
	signer       atomic.Pointer[plc.CheckpointSigner]
	isRebuilding atomic.Bool
	// isApplying is set from before a change is visible in the store until applied has been replaced.
	isApplying atomic.Bool

	mutex   sync.Mutex
	applied chan struct{} // Closed and replaced when the state changes.
}

func newMachine() *machine {
	return &machine{applied: make(chan struct{})}
}

func (m *machine) getAppliedChannel() <-chan struct{} {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.applied
}

func (m *machine) notifySubscribers() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	close(m.applied)
	m.applied = make(chan struct{})
	m.isApplying.Store(false)
}

// Reload implements replication.StateMachine.
func (m *machine) Reload(reader pebble.Reader) error {
	defer m.notifySubscribers()
	publish, err := m.loadKey(reader)
	if err == nil {
		publish()
	}
	return err
}

// loadKey returns a function that sets signer and isRebuilding to what reader has now.
func (m *machine) loadKey(reader store.Getter) (publish func(), err error) {
	var signer *plc.CheckpointSigner
	_, isRebuilding, rebuildingErr := store.Get(reader, rebuildingKey)
	_, err = store.View(reader, keySeedKey, func(seed []byte) (err error) {
		signer, err = plc.NewCheckpointSigner(string(seed))
		return err
	})
	return func() {
		m.isRebuilding.Store(isRebuilding)
		m.signer.Store(signer)
	}, errors.Join(rebuildingErr, err)
}

// Apply implements replication.StateMachine. Its result is nil, or the error that rejects the command.
func (m *machine) Apply(tx *replication.Transaction, encoded []byte, local any) (rejection any, err error) {
	proposed, isLocal := local.(*command)
	if !isLocal {
		if proposed, err = decodeCommand(encoded); err != nil {
			return nil, err
		}
	}
	m.isApplying.Store(true)
	defer tx.AfterCommit(m.notifySubscribers)
	switch {
	case proposed.parsed != nil:
		return applySubmission(tx, &proposed.submission)
	case proposed.Restoration != nil:
		return applyRestoration(tx, proposed.Restoration)
	case proposed.Witnessed != nil:
		return nil, tx.Set(witnessKey, encodeFixed(proposed.Witnessed))
	case proposed.KeySeed != "" || proposed.EndsRebuild:
		return nil, m.applyKeyChange(tx, proposed)
	}
	return nil, applyCopyChange(tx, proposed)
}

func (m *machine) applyKeyChange(tx *replication.Transaction, proposed *command) error {
	_, hasKey, err := store.Get(tx, keySeedKey)
	switch {
	case err != nil:
		return err
	case proposed.EndsRebuild:
		err = tx.Delete(rebuildingKey)
	case !hasKey && proposed.StartsRebuild:
		err = errors.Join(tx.Set(keySeedKey, []byte(proposed.KeySeed)), tx.Set(rebuildingKey, nil))
	case !hasKey:
		err = tx.Set(keySeedKey, []byte(proposed.KeySeed))
	}
	publish, loadErr := m.loadKey(tx)
	tx.AfterCommit(publish)
	return errors.Join(err, loadErr)
}

func applyCopyChange(tx *replication.Transaction, proposed *command) error {
	if proposed.AddedCopy != "" {
		return tx.Set(makeCopyKey(proposed.AddedCopy), nil)
	}
	if proposed.RemovedCopy != "" {
		return tx.Set(makeCopyKey(proposed.RemovedCopy), []byte{1})
	}
	for _, url := range proposed.ListedCopies {
		_, isKnown, err := store.Get(tx, makeCopyKey(url))
		if err == nil && !isKnown {
			err = tx.Set(makeCopyKey(url), nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func applySubmission(tx *replication.Transaction, proposed *submission) (rejection any, err error) {
	hash, _ := plc.ParseDIDHash(proposed.DID) // Checked by the proposer.
	previousSeq, chain, err := state{tx}.getIdentity(hash)
	if err != nil || containsOperation(chain, proposed.parsed) {
		return nil, err
	}
	head, err := state{tx}.getHead()
	if err != nil {
		return nil, err
	}
	// Timestamps never decrease in the log, and increase within one identity.
	head = logHead{Seq: head.Seq + 1, CreatedAtMs: max(head.CreatedAtMs, proposed.ReceivedAtMs)}
	if len(chain) > 0 {
		head.CreatedAtMs = max(head.CreatedAtMs, chain[len(chain)-1].CreatedAtMs+1)
	}
	chain, nullified, refusal := extendChain(chain, proposed, head.CreatedAtMs)
	if refusal != nil {
		return refusal, nil
	}

	line, err := json.Marshal(plc.Entry{
		Type:      plc.SequencedEntryType,
		Seq:       head.Seq,
		DID:       proposed.DID,
		Operation: proposed.Operation,
		CID:       proposed.parsed.CID.String(),
		CreatedAt: time.UnixMilli(head.CreatedAtMs).UTC().Format(plc.TimeLayout),
	})
	if err != nil {
		return nil, err
	}
	return nil, acceptedOperation{proposed.DID, head, previousSeq, line, chain, nullified}.write(tx)
}

// acceptedOperation is the next entry of the log, with its effects on its identity.
type acceptedOperation struct {
	did         ids.DID
	position    logHead
	previousSeq int64
	line        []byte
	chain       plc.Chain
	nullified   []plc.Link
}

func (a acceptedOperation) write(tx *replication.Transaction) error {
	hash, _ := plc.ParseDIDHash(a.did) // Checked by the proposer.
	seq, slot := a.position.Seq, a.did.Slot()
	header := entryHeader{Slot: uint16(slot), PreviousSeq: a.previousSeq, CreatedAtMs: a.position.CreatedAtMs}
	err := errors.Join(
		tx.Set(makeSeqKey(prefixEntry, seq), append(encodeFixed(header), a.line...)),
		tx.Set(makeIdentityKey(hash), a.chain.Encode(encodeFixed(seq))),
		tx.Set(headKey, encodeFixed(a.position)))
	if a.previousSeq != 0 {
		err = errors.Join(err, tx.Set(makeSeqKey(prefixUpdate, seq), hash[:]))
	}
	for _, link := range a.nullified {
		err = errors.Join(err, tx.Set(makeNullifiedKey(link.CID), nil))
	}
	if tx.FormatVersion() >= signedLogVersion {
		err = errors.Join(err, appendLeaf(tx, seq, plc.NewLeaf(slot, a.line)))
	}
	return err
}

func decodeCommand(encoded []byte) (decoded *command, err error) {
	if err = json.Unmarshal(encoded, &decoded); err == nil && decoded.Operation != nil {
		decoded.parsed, err = plc.ParseOperation(decoded.Operation)
	}
	if err != nil {
		return nil, fmt.Errorf("decode a replicated command: %w", err)
	}
	return decoded, nil
}

// containsOperation makes a repeated submission succeed without effect.
func containsOperation(chain plc.Chain, operation *plc.Operation) bool {
	return slices.ContainsFunc(chain, func(link plc.Link) bool { return link.CID == operation.CID })
}

func extendChain(chain plc.Chain, proposed *submission, createdAtMs int64) (plc.Chain, []plc.Link, error) {
	if proposed.IfMatch != "" && (len(chain) == 0 || proposed.IfMatch != "*" && proposed.IfMatch != formatETag(chain.Head())) {
		return nil, nil, xrpc.NewError(http.StatusPreconditionFailed, "InvalidSwap",
			"If-Match is %.100s, but the latest operation of %s is %q", proposed.IfMatch, proposed.DID, chain.Head())
	}
	next, nullified, err := chain.Append(proposed.DID, proposed.parsed, proposed.Signer, time.UnixMilli(createdAtMs))
	if err != nil {
		return nil, nil, xrpc.InvalidRequest("%v", err)
	}
	if len(nullified) == 0 && len(next)-1 > MaxOperationsPerWindow {
		return nil, nil, xrpc.NewError(http.StatusTooManyRequests, "RateLimitExceeded",
			"%s has had %d operations in 72 hours, which is the limit", proposed.DID, MaxOperationsPerWindow)
	}
	return next, nullified, nil
}
