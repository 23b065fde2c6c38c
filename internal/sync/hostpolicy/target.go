package hostpolicy

import (
	"iter"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"unicode"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// IsPattern reports whether the name in a normalized URL cannot be that of one host, such as *.example.com.
func IsPattern(hostURL string) bool {
	name := getName(hostURL)
	if _, err := netip.ParseAddr(name); err == nil {
		return false
	}
	return strings.HasPrefix(name, ".") || strings.ContainsFunc(name, func(character rune) bool {
		return character <= unicode.MaxASCII && !unicode.IsLetter(character) && !unicode.IsDigit(character) && !strings.ContainsRune("-_.", character)
	})
}

// CheckTarget returns an *xrpc.Error if an operator probably means other hosts than hostURL, which is the normalized form of
// hostname: a policy applies to exactly one host, so that of a pattern or a parent domain would have no effect.
// A full URL always selects that host. knownURLs are the hosts that the node follows.
func CheckTarget(hostname, hostURL string, knownURLs iter.Seq[string]) error {
	if IsPattern(hostURL) {
		return xrpc.InvalidRequest("hostname=%.200q is a pattern; a policy applies to one host, so name each host, or use `mumble admin ban-domain` on a relay", hostname)
	}
	if strings.Contains(hostname, "://") {
		return nil
	}
	var similarURLs []string
	name := strings.TrimSuffix(getName(hostURL), ".")
	for knownURL := range knownURLs {
		if knownURL == hostURL {
			return nil
		}
		// Parsing allocates. Without escapes, the name in knownURL is a substring of it.
		mayMatch := strings.Contains(knownURL, name) || strings.Contains(knownURL, "%")
		if mayMatch && strings.HasSuffix("."+getName(knownURL), "."+name) {
			similarURLs = append(similarURLs, knownURL)
		}
	}
	if len(similarURLs) == 0 {
		return nil
	}
	const maxListedHosts = 10
	slices.Sort(similarURLs)
	return xrpc.InvalidRequest("hostname=%q is not a known host, and its policy would not apply to the %d known hosts in that domain (%s); name each of them, or give the URL %s",
		hostname, len(similarURLs), strings.Join(similarURLs[:min(len(similarURLs), maxListedHosts)], ", "), hostURL)
}

// getName returns the name or address in a normalized URL, without its port.
func getName(hostURL string) string {
	parsed, err := url.Parse(hostURL)
	if err != nil {
		return ""
	}
	return parsed.Hostname()
}
