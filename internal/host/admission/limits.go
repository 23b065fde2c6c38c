package admission

import (
	"cmp"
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

// DefaultPolicies are those of a host that is open to the internet.
var DefaultPolicies = ratelimit.Policies{
	"signups-per-address":           {Name: "signups from one address", Count: 30, Interval: time.Hour},
	"sign-ins-per-address":          {Name: "password attempts from one address", Count: 50, Interval: 5 * time.Minute},
	"authorizations-per-address":    {Name: "authorization requests from one address", Count: 600, Interval: time.Minute},
	"sign-ins-per-account":          {Name: "password attempts for one account", Count: 300, Interval: time.Hour},
	"writes-per-account":            {Name: "record writes by one account", Count: 10_000, Interval: time.Hour},
	"refreshes-per-account":         {Name: "session refreshes by one account", Count: 1000, Interval: time.Hour},
	"identity-requests-per-account": {Name: "identity requests for one account", Count: 60, Interval: time.Hour},
	"imports-per-account":           {Name: "imports by one account", Count: 20, Interval: time.Hour},
	"codes-per-account":             {Name: "codes of one kind for one account", Count: 10, Interval: time.Hour},
	"reports-per-account":           {Name: "reports by one account", Count: 100, Interval: 24 * time.Hour},
	"blob-kib-per-account":          {Name: "KiB of blobs from one account", Count: 2 << 20, Interval: time.Hour},
}

// NewLimits applies DefaultPolicies, except where overrides has another.
func NewLimits(signupsPerHour int, overrides ratelimit.Policies) Limits {
	newLimiter := func(id string) *ratelimit.Limiter { return ratelimit.New(cmp.Or(overrides[id], DefaultPolicies[id])) }
	return Limits{
		NewIdentities:    ratelimit.New(ratelimit.Policy{Name: "signups on this host", Count: signupsPerHour, Interval: time.Hour}),
		SignupPerAddress: newLimiter("signups-per-address"),
		SignInPerAddress: newLimiter("sign-ins-per-address"),
		SignInPerAccount: newLimiter("sign-ins-per-account"),
		RecordWrites:     newLimiter("writes-per-account"),
		Refreshes:        newLimiter("refreshes-per-account"),
		IdentityChanges:  newLimiter("identity-requests-per-account"),
		Imports:          newLimiter("imports-per-account"),
		Codes:            newLimiter("codes-per-account"),
		Reports:          newLimiter("reports-per-account"),
		BlobKiB:          newLimiter("blob-kib-per-account"),

		AuthorizationsPerAddress: newLimiter("authorizations-per-address"),
	}
}
