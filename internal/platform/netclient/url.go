package netclient

import (
	"fmt"
	"net/netip"
	"net/url"
	"strings"
)

// NormalizeURL returns the canonical origin of a service: lower case, with no
// default port and no trailing slash. It accepts ws and wss URLs, and a bare
// host name, which means https except for a loopback name.
func NormalizeURL(text string) (string, error) {
	text = strings.TrimSpace(text)
	hasScheme := strings.Contains(text, "://")
	absolute := text
	if !hasScheme {
		absolute = "https://" + text
	}
	parsed, err := url.Parse(absolute)
	if err != nil || parsed.Hostname() == "" {
		return "", fmt.Errorf("%.200q is not a service URL such as https://host.example", text)
	}
	if parsed.User != nil || strings.Trim(parsed.Path, "/") != "" || parsed.RawQuery != "" || parsed.Fragment != "" {
		return "", fmt.Errorf("service URL %.200q must have no credentials, path, query or fragment", parsed.Redacted())
	}
	host := strings.ToLower(parsed.Host)
	switch {
	case parsed.Scheme == "http", parsed.Scheme == "ws", !hasScheme && isLoopbackName(parsed.Hostname()):
		return "http://" + strings.TrimSuffix(host, ":80"), nil
	case parsed.Scheme == "https", parsed.Scheme == "wss":
		return "https://" + strings.TrimSuffix(host, ":443"), nil
	}
	return "", fmt.Errorf("service URL %.200q must use http or https", text)
}

// Hostname returns a normalized URL without its scheme, which is how relays name hosts.
func Hostname(serviceURL string) string {
	_, hostname, _ := strings.Cut(serviceURL, "://")
	return hostname
}

// WebDID returns the did:web of the service at a normalized URL.
func WebDID(serviceURL string) string {
	return "did:web:" + strings.ReplaceAll(Hostname(serviceURL), ":", "%3A")
}

func isLoopbackName(hostname string) bool {
	address, err := netip.ParseAddr(hostname)
	return strings.EqualFold(hostname, "localhost") || err == nil && address.IsLoopback()
}

func formatOrigin(target *url.URL) string {
	return target.Scheme + "://" + target.Host
}
