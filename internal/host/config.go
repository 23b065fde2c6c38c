package host

import (
	"cmp"
	"fmt"
	"strings"

	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/identity"
)

// DefaultCacheBytes is the default of Config.CacheBytes.
const DefaultCacheBytes = 512 << 20

// Config configures one member of a host. URLs are normalized, and only DirectoryURL is required.
type Config struct {
	DirectoryURL string
	// RelayURLs are asked to subscribe, and return the last commits after a restore.
	RelayURLs []string
	// ViewURL receives the app.bsky requests that name no other service. A restore also asks it for commits.
	ViewURL string
	// ViewNodeURLs, if any, are the query nodes of that view. They get its proxied requests, divided by reader.
	ViewNodeURLs []string
	// HandleDomain is the domain under which the host assigns handles. Default: the public URL's
	// host name, or a name under .test if that URL has a port or an IP address.
	HandleDomain string
	// OpenSignup allows signup without an invite code.
	OpenSignup bool
	// SMTPURL and EmailSender configure email as in email.NewSMTPMailer. Without SMTPURL, the host sends none.
	SMTPURL, EmailSender string
	// LocalMailbox shows email on a page of the host instead, unless SMTPURL is set.
	LocalMailbox bool
	// DisableRateLimits suits a private network, whose load comes from few addresses.
	DisableRateLimits bool
	// SignupsPerHour bounds the identities that the host creates. Package admission has the default.
	SignupsPerHour int
	// RateLimits replaces policies of admission.DefaultPolicies.
	RateLimits ratelimit.Policies
	// UsesWeakPasswordHash saves about 20 ms per sign-in. It is only for the simulation, and has no flag, because such a
	// hash protects nothing. See journal/decisions/whole-system-simulation.md.
	UsesWeakPasswordHash bool
	// MaxBlobBytes bounds one blob, and AccountStorageBytes all blobs of one account. Package blobs has the defaults.
	MaxBlobBytes, AccountStorageBytes int64
	// ArchivesCommitsAsync acknowledges a commit before the archive has it. That saves an upload in each write, and keeps
	// accepting commits during an outage of the archive. It is off because a loss of the disks then loses those commits; turn
	// it on where availability matters more. See journal/decisions/acknowledged-means-archived.md.
	ArchivesCommitsAsync bool
	// CacheBytes is the memory for the store's caches and the MST nodes together.
	CacheBytes int64
	// Replication configures the group and the retention of the stream. Its CacheBytes is ignored.
	Replication replication.Config
}

// selectHandleDomain returns the handle domain with a leading dot.
func selectHandleDomain(configured, publicURL string) (string, error) {
	domain := identity.DeriveHandleDomain(publicURL)
	const sampleName = "alice"
	sample, err := identity.NormalizeHandle(sampleName + "." + strings.Trim(cmp.Or(configured, domain), ". "))
	if err != nil {
		return "", fmt.Errorf("the handle domain %q is not usable; set --handle-domain: %w", cmp.Or(configured, domain), err)
	}
	return strings.TrimPrefix(sample, sampleName), nil
}
