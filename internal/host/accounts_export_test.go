package host

import (
	"context"
	"time"
)

// EraseDepartedAccounts runs the periodic task as if the time were now.
func (h *Host) EraseDepartedAccounts(ctx context.Context, now time.Time) error {
	return h.identities.EraseDepartedAccounts(ctx, now)
}

// DeleteExpiredRows runs the periodic task as if the time were now.
func (h *Host) DeleteExpiredRows(ctx context.Context, now time.Time) error {
	return h.backend.Store.DeleteExpiredRows(ctx, now)
}
