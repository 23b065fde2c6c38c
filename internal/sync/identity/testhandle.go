package identity

import (
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"strings"
)

// IsTestHandle reports whether a normalized handle is resolved by a host instead of by DNS.
// Such a handle resolves only on a network that allows private addresses.
func IsTestHandle(handle string) bool {
	return strings.HasSuffix(handle, ".test")
}

// DeriveHandleDomain returns the default handle domain of the host at a normalized URL: its host name, or a
// name under .test, such as localhost-4100.test, if the URL has a port or no domain name.
func DeriveHandleDomain(hostURL string) string {
	parsed, err := url.Parse(hostURL)
	if err != nil {
		return ""
	}
	if _, err := netip.ParseAddr(parsed.Hostname()); err != nil && parsed.Port() == "" && strings.Contains(parsed.Host, ".") {
		return parsed.Host
	}
	labels := strings.FieldsFunc(parsed.Host, func(character rune) bool { return strings.ContainsRune(".:[]_", character) })
	return strings.Join(labels, "-") + ".test"
}

// derivedDomainPattern matches the end of a domain that DeriveHandleDomain makes of a port or an IPv4 address.
var derivedDomainPattern = regexp.MustCompile(`\.[^.]+-([0-9]+)\.test$`)

// findTestHandleHost returns the URL of the host that may vouch for the .test handle of claim, or "". A derived
// domain belongs to the host whose address it spells. Any other names no host, which leaves the account's own.
func findTestHandleHost(claim Identity) string {
	match := derivedDomainPattern.FindStringSubmatch(claim.Handle)
	if match == nil || match[0] == "."+DeriveHandleDomain(claim.Host) {
		return claim.Host
	}
	// An account that has moved between the hosts of one machine may have kept its handle.
	otherHost, err := url.Parse(claim.Host)
	if err != nil {
		return ""
	}
	if otherHost.Host = net.JoinHostPort(otherHost.Hostname(), match[1]); match[0] != "."+DeriveHandleDomain(otherHost.String()) {
		return ""
	}
	return otherHost.String()
}
