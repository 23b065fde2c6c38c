package admission

import (
	"time"

	"mumble.social/mumble/internal/platform/ratelimit"
)

// DefaultSignupsPerHour leaves a fifth of the directory's 10,000 operations from one address for
// changes of handles and keys, and for moves.
const DefaultSignupsPerHour = 8000

// Limits holds the limiters of a host. The zero value allows everything.
type Limits struct {
	SignupPerAddress, SignInPerAddress, SignInPerAccount, AuthorizationsPerAddress *ratelimit.Limiter
	// NewIdentities has one bucket for the whole host.
	NewIdentities *ratelimit.Limiter
	// The remaining limits are per account.
	RecordWrites, Refreshes, IdentityChanges, Imports, BlobKiB, Codes, Reports *ratelimit.Limiter
}

// NewLimits returns the limits of a host that is open to the internet.
func NewLimits(signupsPerHour int) Limits {
	return Limits{
		NewIdentities:    newLimiter("signups on this host", signupsPerHour, time.Hour),
		SignupPerAddress: newLimiter("signups from one address", 30, time.Hour),
		SignInPerAddress: newLimiter("password attempts from one address", 50, 5*time.Minute),
		SignInPerAccount: newLimiter("password attempts for one account", 300, time.Hour),
		RecordWrites:     newLimiter("record writes by one account", 10_000, time.Hour),
		Refreshes:        newLimiter("session refreshes by one account", 1000, time.Hour),
		IdentityChanges:  newLimiter("identity requests for one account", 60, time.Hour),
		Imports:          newLimiter("imports by one account", 20, time.Hour),
		Codes:            newLimiter("codes of one kind for one account", 10, time.Hour),
		Reports:          newLimiter("reports by one account", 100, 24*time.Hour),
		BlobKiB:          newLimiter("KiB of blobs from one account", 2<<20, time.Hour),

		AuthorizationsPerAddress: newLimiter("authorization requests from one address", 600, time.Minute),
	}
}

func newLimiter(name string, count int, interval time.Duration) *ratelimit.Limiter {
	return ratelimit.New(ratelimit.Policy{Name: name, Count: count, Interval: interval})
}
