package hostpolicy

import (
	"cmp"
	"math"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// MaxExportBytes bounds the export of one repository.
const MaxExportBytes = 16 << 30

// defaultAccountQuota admits the largest export, and after it far more than a host's write limits allow.
var defaultAccountQuota = ByteQuota{BurstBytes: MaxExportBytes, BytesPerSecond: 1 << 20}

// Policy is what an operator allows a host. Lifting a restriction loses nothing: the engine resumes
// the host's stream and its audit at their cursors, and fetches what it refused.
type Policy struct {
	Banned bool `json:"banned"`
	// Gone says that a view no longer waits for the host to confirm its accounts. The host is still audited.
	Gone bool `json:"gone,omitempty"`
	// AccountLimit is the number of accounts beyond which a relay refuses new ones. 0 means no limit.
	AccountLimit int64 `json:"accountLimit,omitempty"`
	// HostQuota limits what a relay or a view takes from all of the host's accounts together. Default: no limit.
	HostQuota ByteQuota `json:"hostQuota,omitzero"`
	// AccountQuota limits what it takes from each. Default: 16 GiB, then 1 MiB/s.
	AccountQuota ByteQuota `json:"accountQuota,omitzero"`
}

func (p *Policy) getAccountQuota() ByteQuota { return cmp.Or(p.AccountQuota, defaultAccountQuota) }

// ByteQuota is a token bucket. A commit or an export costs its size plus 1 KiB, so that also limits
// their rate. The zero ByteQuota selects the default.
type ByteQuota struct {
	BurstBytes     int64 `json:"burstBytes"`
	BytesPerSecond int64 `json:"bytesPerSecond"`
}

// Update is the input of social.mumble.view.updateHost. An absent field is left unchanged.
type Update struct {
	Hostname     string     `json:"hostname"`
	Banned       *bool      `json:"banned,omitempty"`
	Gone         *bool      `json:"gone,omitempty"`
	HostQuota    *ByteQuota `json:"hostQuota,omitempty"`
	AccountQuota *ByteQuota `json:"accountQuota,omitempty"`
}

// The values of RepoStatus.Restriction, which are also reasons of rejections.
const (
	RestrictionBanned       = "host_banned"
	RestrictionHostQuota    = "host_quota"
	RestrictionAccountQuota = "account_quota"
)

// Usage is the state of one token bucket. A change of its quota empties it, and so does a restart.
type Usage struct {
	quota     ByteQuota
	usedBytes float64
	chargedAt time.Time
	// exceededUntil is when the last charge that went beyond the quota has drained to its burst.
	exceededUntil time.Time
}

func (u *Usage) getUsedBytes(quota ByteQuota, now time.Time) float64 {
	if u.quota != quota || u.usedBytes == 0 {
		return 0
	}
	return max(0, u.usedBytes-now.Sub(u.chargedAt).Seconds()*float64(quota.BytesPerSecond))
}

func (u *Usage) charge(quota ByteQuota, byteCount int64, now time.Time) {
	if quota == (ByteQuota{}) {
		return
	}
	if u.quota != quota {
		*u = Usage{quota: quota}
	}
	if u.usedBytes, u.chargedAt = u.getUsedBytes(quota, now)+float64(byteCount), now; u.isExceeded(quota, now) {
		const maxExcessSeconds = 1e9 // It fits a Duration.
		excessSeconds := min((u.usedBytes-float64(quota.BurstBytes))/float64(quota.BytesPerSecond), maxExcessSeconds)
		u.exceededUntil = now.Add(time.Duration(excessSeconds * float64(time.Second)))
	}
}

// isExceeded reports whether the last charge went beyond the quota. So one input of any size is admitted.
func (u *Usage) isExceeded(quota ByteQuota, now time.Time) bool {
	return u.getUsedBytes(quota, now) > float64(quota.BurstBytes)
}

// IsEmpty reports whether the bucket has drained, so that it need not be kept.
func (u *Usage) IsEmpty(now time.Time) bool { return u.getUsedBytes(u.quota, now) == 0 }

// overheadBytes is what an input costs besides its size.
const overheadBytes = 1 << 10

// Charge counts a commit or an export of byteCount bytes against the quotas of its host and its account.
func (p *Policy) Charge(hostUsage, accountUsage *Usage, byteCount int64, now time.Time) {
	hostUsage.charge(p.HostQuota, byteCount+overheadBytes, now)
	accountUsage.charge(p.getAccountQuota(), byteCount+overheadBytes, now)
}

// Allowance is what remains of the quotas of an account and its host, in bytes.
type Allowance float64

// GetAllowance returns what GetRestriction admits from now on, without a refill.
func (p *Policy) GetAllowance(hostUsage, accountUsage *Usage, now time.Time) Allowance {
	quota := p.getAccountQuota()
	remainingBytes := float64(quota.BurstBytes) - accountUsage.getUsedBytes(quota, now)
	if p.HostQuota != (ByteQuota{}) {
		remainingBytes = min(remainingBytes, float64(p.HostQuota.BurstBytes)-hostUsage.getUsedBytes(p.HostQuota, now))
	}
	return Allowance(remainingBytes)
}

// TryTake reports whether another input is admitted, and then deducts its cost. As in a bucket, the last may be of any size.
func (a *Allowance) TryTake(byteCount int) bool {
	if *a < 0 {
		return false
	}
	*a -= Allowance(byteCount + overheadBytes)
	return true
}

// CountAdmissibleInputs returns the most commits or exports that HostQuota admits now.
func (p *Policy) CountAdmissibleInputs(hostUsage *Usage, now time.Time) int {
	if p.HostQuota == (ByteQuota{}) {
		return math.MaxInt
	}
	return 1 + int((float64(p.HostQuota.BurstBytes)-hostUsage.getUsedBytes(p.HostQuota, now))/overheadBytes)
}

// throttledStatusTime is how long a host stays throttled after its bucket has room again. It exceeds the interval at which
// the repairs that wait for the quota try again, so the status does not alternate while they fetch a backlog.
const throttledStatusTime = 10 * time.Second

// IsHostThrottled reports whether the host's commits wait for HostQuota.
func (p *Policy) IsHostThrottled(hostUsage *Usage, now time.Time) bool {
	if p.HostQuota == (ByteQuota{}) || hostUsage.quota != p.HostQuota {
		return false
	}
	return now.Before(hostUsage.exceededUntil.Add(throttledStatusTime))
}

// GetRestriction returns why no content is taken from an account now, or "".
func (p *Policy) GetRestriction(hostUsage, accountUsage *Usage, now time.Time) string {
	switch {
	case p.Banned:
		return RestrictionBanned
	case accountUsage.isExceeded(p.getAccountQuota(), now):
		return RestrictionAccountQuota
	case hostUsage.isExceeded(p.HostQuota, now):
		return RestrictionHostQuota
	default:
		return ""
	}
}

// Apply returns policy with the fields that u sets. An invalid update gives an *xrpc.Error.
func (u *Update) Apply(policy Policy) (Policy, error) {
	policy.Banned, policy.Gone = *cmp.Or(u.Banned, &policy.Banned), *cmp.Or(u.Gone, &policy.Gone)
	policy.HostQuota, policy.AccountQuota = *cmp.Or(u.HostQuota, &policy.HostQuota), *cmp.Or(u.AccountQuota, &policy.AccountQuota)
	if err := cmp.Or(policy.HostQuota.Validate(), policy.AccountQuota.Validate()); err != nil {
		return Policy{}, err
	}
	return policy, nil
}

// Validate returns an *xrpc.Error for an invalid quota.
func (q ByteQuota) Validate() error {
	if q != (ByteQuota{}) && (q.BurstBytes <= 0 || q.BytesPerSecond <= 0) {
		return xrpc.InvalidRequest("burstBytes=%d and bytesPerSecond=%d must both be positive, or both 0 for the default", q.BurstBytes, q.BytesPerSecond)
	}
	return nil
}
