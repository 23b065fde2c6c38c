package useraccount

import (
	"context"
	"fmt"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/cli/credentials"
)

// keyCheckTimeout bounds the delay that an unreachable directory adds to a command.
const keyCheckTimeout = 2 * time.Second

// startKeyCheck compares the stored rotation keys with the directory while a command runs. The returned
// function waits for the result, and warns if the owner is losing control of the identity.
func (m *Manager) startKeyCheck(account *credentials.Account) (report func()) {
	result := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), keyCheckTimeout)
		defer cancel()
		result <- m.checkRotationKeys(ctx, account)
	}()
	return func() {
		if err := <-result; err != nil {
			m.ReportProgress(fmt.Sprintf("Warning about %s: %v", account.DID, err))
		}
	}
}

func (m *Manager) checkRotationKeys(ctx context.Context, account *credentials.Account) error {
	keys, err := m.Store.ReadRotationKeys()
	if err != nil || len(keys) == 0 || !ids.DID(account.DID).IsPLC() {
		return err
	}
	history, err := m.getDirectory(account).FetchHistory(ctx, ids.DID(account.DID))
	if err != nil {
		return fmt.Errorf("its rotation keys could not be checked: %w", err)
	}
	isStored := make(map[string]bool)
	for _, key := range keys {
		isStored[key.Public().DIDKey()] = true
	}
	return findKeyDemotion(history, isStored, time.Now())
}

// findKeyDemotion describes the operation that removed or outranked the stored keys. Every operation of these
// commands ranks a stored key first, so one that does not came from elsewhere, even if a stored key signed it.
func findKeyDemotion(history plc.History, isStored map[string]bool, now time.Time) error {
	getRank := func(operation plc.AcceptedOperation) uint { // An absent key has the highest value.
		return uint(slices.IndexFunc(operation.Data.RotationKeys, func(key string) bool { return isStored[key] }))
	}
	ancestors := history.ListAncestors()
	for index := 0; index+1 < len(ancestors); index++ {
		demotion, previous := ancestors[index], ancestors[index+1]
		if getRank(previous) >= getRank(ancestors[0]) {
			continue
		}
		advice := "that can no longer be undone"
		if deadline := demotion.CreatedAt.Add(plc.RecoveryWindow); getRank(previous) >= uint(slices.Index(previous.Data.RotationKeys, demotion.Signer)) {
			advice = "your key does not outrank that one, and so cannot undo it"
		} else if now.Before(deadline) {
			return newDemotionError(demotion, "if you did not ask for that, undo it before "+deadline.Format(time.RFC3339)+
				" with `mumble account backup DIRECTORY` and `mumble account migrate --to OTHER-HOST --from-backup DIRECTORY`")
		}
		return newDemotionError(demotion, advice+"; add a new key with `mumble account rotate-key --rotation-key`")
	}
	return nil
}

func newDemotionError(demotion plc.AcceptedOperation, advice string) error {
	return fmt.Errorf("your rotation key was removed or outranked at %s, by %s; %s", demotion.CreatedAt.Format(time.RFC3339), demotion.Signer, advice)
}
