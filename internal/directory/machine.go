package directory

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/storage/replication"
)

// MaxOperationsPerWindow limits the operations in force that one identity
// gains within plc.RecoveryWindow. A recovery is never refused by it.
const MaxOperationsPerWindow = 1000

// submission is the state machine's only command. Its proposer has verified
// that Signer signed the operation; Apply decides whether Signer is authorized.
type submission struct {
	DID          ids.DID
	Operation    json.RawMessage // As marshaled by plc.Operation.
	Signer       string
	ReceivedAtMs int64
	IfMatch      string `json:",omitempty"`

	parsed *plc.Operation
}

// machine orders operations. All of its state is in the transaction.
type machine struct {
	mutex    sync.Mutex
	appended chan struct{} // Closed and replaced when the log grows.
}

func newMachine() *machine {
	return &machine{appended: make(chan struct{})}
}

func (m *machine) getAppendedChannel() <-chan struct{} {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.appended
}

func (m *machine) notifySubscribers() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	close(m.appended)
	m.appended = make(chan struct{})
}

// Reload implements replication.StateMachine.
func (m *machine) Reload(pebble.Reader) error {
	m.notifySubscribers()
	return nil
}

// Apply implements replication.StateMachine. Its result is nil, or the error that rejects the operation.
func (m *machine) Apply(tx *replication.Transaction, command []byte, local any) (rejection any, err error) {
	proposed, isLocal := local.(*submission)
	if !isLocal {
		if proposed, err = decodeSubmission(command); err != nil {
			return nil, err
		}
	}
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

	entry, err := encodeEntry(proposed, head, previousSeq)
	err = errors.Join(err,
		tx.Set(makeSeqKey(prefixEntry, head.Seq), entry),
		tx.Set(makeIdentityKey(hash), chain.Encode(encodeFixed(head.Seq))),
		tx.Set(headKey, encodeFixed(head)))
	if previousSeq != 0 {
		err = errors.Join(err, tx.Set(makeSeqKey(prefixUpdate, head.Seq), hash[:]))
	}
	for _, link := range nullified {
		err = errors.Join(err, tx.Set(makeNullifiedKey(link.CID), nil))
	}
	tx.AfterCommit(m.notifySubscribers)
	return nil, err
}

func decodeSubmission(command []byte) (decoded *submission, err error) {
	if err = json.Unmarshal(command, &decoded); err == nil {
		decoded.parsed, err = plc.ParseOperation(decoded.Operation)
	}
	if err != nil {
		return nil, fmt.Errorf("decode a replicated submission: %w", err)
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

func encodeEntry(proposed *submission, position logHead, previousSeq int64) ([]byte, error) {
	line, err := json.Marshal(plc.Entry{
		Type:      plc.SequencedEntryType,
		Seq:       position.Seq,
		DID:       proposed.DID,
		Operation: proposed.Operation,
		CID:       proposed.parsed.CID.String(),
		CreatedAt: time.UnixMilli(position.CreatedAtMs).UTC().Format(plc.TimeLayout),
	})
	header := entryHeader{Slot: uint16(proposed.DID.Slot()), PreviousSeq: previousSeq, CreatedAtMs: position.CreatedAtMs}
	return append(encodeFixed(header), line...), err
}
