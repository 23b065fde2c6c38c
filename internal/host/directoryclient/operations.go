package directoryclient

import (
	"context"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/store"
)

// A directory that is restored from a backup can lack operations that it has acknowledged. So the host retains each
// one that its accounts depend on, and the key that it replaced. See journal/decisions/lost-directory-operations.md.

// operationRetention exceeds the age of the backup from which a directory would be restored.
const operationRetention = 30 * 24 * time.Hour

const operationKind = "operation"

// unverifiedPrefix marks the retained operations whose loss the digest of the directory cursor would not show.
var unverifiedPrefix = state.MetadataKey("unverified operation ")

// RetainedOperation is an operation that the directory has acknowledged.
type RetainedOperation struct {
	Operation *plc.Operation `json:"operation"`
	// FormerKey is the account's private signing key at the time, if Operation names another.
	FormerKey []byte `json:"formerKey,omitempty"`
}

// OperationID names a RetainedOperation.
type OperationID struct {
	DID ids.DID
	CID string
}

func (id OperationID) String() string { return string(id.DID) + " " + id.CID }

func (id OperationID) buildMarkerKey() []byte {
	return slices.Concat(unverifiedPrefix, []byte(id.String()))
}

// MarkVerified makes command remove id from the result of ListUnverifiedOperations.
func (id OperationID) MarkVerified(command *state.Command) { command.Delete(id.buildMarkerKey()) }

// RetainOperation makes command keep an operation of account, unless that is kept already.
func (c *Client) RetainOperation(command *state.Command, account *state.Account, operation *plc.Operation) error {
	id, retained := OperationID{account.DID, operation.CID.String()}, RetainedOperation{Operation: operation}
	key := state.ExpiringKey(operationKind, id.String())
	if row, err := c.store.ReadRow(key); row != nil || err != nil || account.IsDeleted() {
		return err
	}
	if operation.Data.SigningKey() != account.SigningKey().Public().DIDKey() {
		retained.FormerKey = account.SigningKey().Bytes()
	}
	command.Set(id.buildMarkerKey(), []byte{1})
	return command.SetExpiring(key, c.now().Add(operationRetention), retained)
}

// RetainRecentOperations is RetainOperation for the last operations of history, which others may have submitted.
func (c *Client) RetainRecentOperations(command *state.Command, account *state.Account, history plc.History) error {
	const maxCount = 4 // A move takes one operation, and a recovery two.
	if len(history.Operations) == 0 {
		return nil
	}
	ancestors := history.ListAncestors()
	for _, accepted := range ancestors[:min(len(ancestors), maxCount)] {
		if c.now().Sub(accepted.CreatedAt) > operationRetention {
			break
		}
		if err := c.RetainOperation(command, account, accepted.Operation); err != nil {
			return err
		}
	}
	return nil
}

// ForgetOperations makes command delete the retained operations of its account.
func ForgetOperations(command *state.Command) {
	command.DeletePrefix(state.ExpiringKey(operationKind, OperationID{DID: command.DID}.String()))
}

// ListRetainedOperations returns the operations of did in no particular order.
func (c *Client) ListRetainedOperations(did ids.DID) ([]RetainedOperation, error) {
	return state.ListExpiringWithPrefix[RetainedOperation](c.store, operationKind, OperationID{DID: did}.String(), c.now())
}

// ListUnverifiedOperations returns up to limit operations that sort above after, and that MarkVerified has not been applied to.
func (c *Client) ListUnverifiedOperations(after OperationID, limit int) ([]OperationID, error) {
	return c.listOperationIDs(unverifiedPrefix, after, limit)
}

// MarkOperationsUnverified undoes every MarkVerified.
func (c *Client) MarkOperationsUnverified(ctx context.Context) error {
	const pageSize = 1000
	for after := (OperationID{}); ; {
		page, err := c.listOperationIDs(state.ExpiringKey(operationKind, ""), after, pageSize)
		if err != nil || len(page) == 0 {
			return err
		}
		command := state.Command{Durability: state.Recoverable}
		for _, after = range page {
			command.Set(after.buildMarkerKey(), []byte{1})
		}
		if err := c.store.Execute(ctx, &command); err != nil {
			return err
		}
	}
}

func (c *Client) listOperationIDs(prefix []byte, after OperationID, limit int) (page []OperationID, err error) {
	bounds := store.PrefixBounds(prefix)
	bounds.LowerBound = slices.Concat(prefix, []byte(after.String()), []byte{0})
	err = store.Scan(c.store.Group.Reader(), bounds, func(key, _ []byte) error {
		did, operationCID, _ := strings.Cut(string(key[len(prefix):]), " ")
		if page = append(page, OperationID{ids.DID(did), operationCID}); len(page) == limit {
			return store.ErrStopScan
		}
		return nil
	})
	return page, err
}
