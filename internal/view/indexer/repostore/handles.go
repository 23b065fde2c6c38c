package repostore

import (
	"encoding/binary"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/indexer/wire"
)

const (
	// firstHandleRetryDelay is short, because the directory announces a new account a moment
	// before its host knows the handle. It doubles with each failure.
	firstHandleRetryDelay = 100 * time.Millisecond
	// maxUnknownHandleDelay bounds the delay while the handle's server is unreachable.
	maxUnknownHandleDelay = 10 * time.Minute
	// handleRecheckInterval applies to a handle in DNS, which can change without any event, and
	// bounds the delay for a handle that names another account.
	handleRecheckInterval = 24 * time.Hour
	// handleFailureLimit keeps a verified handle through about 25 s of failures, such as the time
	// between a migration's directory operation and the activation on the new host.
	handleFailureLimit = 8
	// requestedHandleDelay lets one lookup serve all the requests for an account within that time.
	requestedHandleDelay = time.Second
)

// applyIdentity stores a new identity of the open account. A handle that is already verified for
// another account must have been released.
func (w *repoWriter) applyIdentity(identity *Identity) {
	account := w.account
	isNewClaim, isNewHost := identity.ClaimedHandle != account.claimedHandle, identity.Host != account.host
	account.host, account.signingKey = identity.Host, identity.SigningKey
	if isNewClaim {
		w.setHandleVerified(false)
		account.claimedHandle = identity.ClaimedHandle
	}
	switch {
	case identity.IsHandleVerified && !account.isHandleVerified:
		w.setHandleVerified(true)
		w.scheduleHandleRecheck()
	case identity.IsHandleVerified:
	case isNewClaim || isNewHost || !account.isHandleVerified:
		w.restartHandleVerification()
	}
}

func (w *repoWriter) setHandleVerified(isVerified bool) {
	account := w.account
	if isVerified == account.isHandleVerified {
		return
	}
	w.setHandleDocuments(isVerified, false)
	account.isHandleVerified = isVerified
	if isVerified {
		w.tx.Set(newHandleKey(account.claimedHandle), compact.AppendDID(nil, account.did))
	} else {
		w.tx.Delete(newHandleKey(account.claimedHandle))
		w.change.PreviousHandle = account.claimedHandle
	}
}

func (w *repoWriter) restartHandleVerification() {
	w.account.handleFailures = 0
	if w.account.claimedHandle == "" {
		w.scheduleHandle(0)
	} else {
		w.scheduleHandle(w.time)
	}
}

func (w *repoWriter) scheduleHandleRecheck() {
	w.account.handleFailures = 0
	if identity.IsTestHandle(w.account.claimedHandle) {
		w.scheduleHandle(0)
	} else {
		w.scheduleHandle(w.time + handleRecheckInterval.Microseconds())
	}
}

// scheduleHandle replaces the open account's scheduled verification. A dueTime of zero means none.
func (w *repoWriter) scheduleHandle(dueTime int64) {
	account := w.account
	if account.handleDueTime != 0 {
		w.tx.Delete(newHandleQueueKey(account.handleDueTime, account.did))
	}
	account.handleDueTime = dueTime
	if dueTime == 0 {
		return
	}
	encoder := wire.Encoder{Buffer: w.buffer[:0]}
	encoder.PutString(account.host)
	encoder.PutString(account.claimedHandle)
	w.buffer = encoder.Buffer
	w.tx.Set(newHandleQueueKey(dueTime, account.did), w.buffer)
	w.outcome.add(Outcome{HandleDueTime: dueTime})
}

// releaseHandle takes handle away from the account that has it, unless that is newOwner.
func (w *repoWriter) releaseHandle(handle string, newOwner ids.DID) error {
	owner, found, err := loadDID(w.tx, newHandleKey(handle))
	if err != nil || !found || owner == newOwner {
		return err
	}
	if _, err := w.openAccount(owner); err != nil {
		return err
	}
	w.setHandleVerified(false)
	w.closeAccount(true)
	return nil
}

func (w *repoWriter) applyHandleResults(results []HandleResult) error {
	for _, result := range results {
		account, _, err := loadAccount(w.tx, result.DID)
		if err != nil {
			return err
		}
		if result.IsRequest {
			w.requestHandleVerification(account)
			continue
		}
		if account.handleDueTime == 0 || account.handleDueTime != result.DueTime || account.claimedHandle != result.Handle {
			continue
		}
		wasVerified := account.isHandleVerified
		if result.IsVerified && !wasVerified {
			if err := w.releaseHandle(account.claimedHandle, account.did); err != nil {
				return err
			}
		}
		w.openLoadedAccount(account, true)
		w.applyHandleResult(result)
		w.closeAccount(account.isHandleVerified != wasVerified)
	}
	return nil
}

func (w *repoWriter) requestHandleVerification(account *account) {
	if account.claimedHandle == "" {
		return
	}
	w.openLoadedAccount(account, true)
	// A lookup in progress, or a cached DNS record, can precede the change. So the retries start soon.
	if !account.isHandleVerified {
		account.handleFailures = min(account.handleFailures, handleFailureLimit/2)
	}
	if dueTime := w.time + requestedHandleDelay.Microseconds(); account.handleDueTime == 0 || dueTime < account.handleDueTime {
		w.scheduleHandle(dueTime)
	}
	w.closeAccount(false)
}

func (w *repoWriter) applyHandleResult(result HandleResult) {
	account := w.account
	if result.IsVerified {
		w.setHandleVerified(true)
		w.scheduleHandleRecheck()
		return
	}
	delay := min(firstHandleRetryDelay<<min(account.handleFailures, 20), handleRecheckInterval)
	account.handleFailures++
	if result.IsUnknown {
		delay = min(delay, maxUnknownHandleDelay)
	} else if result.IsReassigned || account.handleFailures > handleFailureLimit {
		w.setHandleVerified(false)
	}
	w.scheduleHandle(w.time + delay.Microseconds())
}

// HandleTask is a scheduled verification of the handle that an account claims.
type HandleTask struct {
	DueTime  int64
	Identity identity.Identity // With DID, Host and Handle.
}

// NewResult returns the report of the task's outcome.
func (t HandleTask) NewResult(outcome identity.HandleResult) HandleResult {
	return HandleResult{DID: t.Identity.DID, Handle: t.Identity.Handle, DueTime: t.DueTime, IsVerified: outcome.Verified, IsUnknown: outcome.Err != nil}
}

// ListHandleTasks returns the first limit tasks that follow (afterTime, afterDID), and are due by
// untilTime, in that order.
func ListHandleTasks(reader writeback.Reader, afterTime int64, afterDID ids.DID, untilTime int64, limit int) (tasks []HandleTask, err error) {
	if untilTime < afterTime {
		return nil, nil
	}
	bounds := &pebble.IterOptions{
		LowerBound: newSuccessorKey(newHandleQueueKey(afterTime, afterDID)),
		UpperBound: newHandleQueueKey(untilTime+1, ""),
	}
	err = store.Scan(reader, bounds, func(key, value []byte) error {
		if len(tasks) == limit {
			return store.ErrStopScan
		}
		did, _, err := compact.DecodeDID(key[1+8:])
		if err != nil {
			return err
		}
		decoder := wire.NewDecoder(value)
		tasks = append(tasks, HandleTask{
			DueTime:  int64(binary.BigEndian.Uint64(key[1:])),
			Identity: identity.Identity{DID: did, Host: decoder.ReadString(), Handle: decoder.ReadString()},
		})
		return decoder.Finish()
	})
	return tasks, err
}
