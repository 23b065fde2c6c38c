package relay

import (
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/idna"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/identity"
)

// The methods for the bans of whole domains.
const (
	MethodUpdateDomain      = "social.mumble.relay.updateDomain"
	MethodListBannedDomains = "social.mumble.relay.listBannedDomains"
)

// A domain's ban is stored, replicated and archived as the policy of the URL that has this prefix and the domain.
const domainPolicyPrefix = "https://*."

// DomainUpdate is the input of MethodUpdateDomain.
type DomainUpdate struct {
	Domain string `json:"domain"`
	Banned *bool  `json:"banned"`
}

// BannedDomain is a domain that is banned with all of its subdomains.
type BannedDomain struct {
	Domain string `json:"domain"`
	// HostCount is the number of known hosts in it.
	HostCount int `json:"hostCount"`
}

// DomainList is the output of both methods.
type DomainList struct {
	Domains []BannedDomain `json:"domains"`
}

// convertToDialedName returns the name that net/http resolves for hostname, which can have many Unicode spellings.
func convertToDialedName(hostname string) string {
	if converted, err := idna.Lookup.ToASCII(hostname); err == nil {
		hostname = converted
	}
	return strings.Trim(hostname, ".")
}

// getDialedName returns "" unless hostURL is that of one host.
func getDialedName(hostURL string) string {
	parsed, err := url.Parse(hostURL)
	if err != nil || hostpolicy.IsPattern(hostURL) {
		return ""
	}
	return convertToDialedName(parsed.Hostname())
}

// listBansOf returns the banned domains that contain a host. It requires mutex.
func (t *hostTable) listBansOf(hostURL string) (domains []string) {
	for name := getDialedName(hostURL); name != ""; _, name, _ = strings.Cut(name, ".") {
		if t.policies[domainPolicyPrefix+name].Banned {
			domains = append(domains, name)
		}
	}
	return domains
}

// findBannedDomain returns a banned domain that contains the host, or "".
func (t *hostTable) findBannedDomain(hostURL string) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return append(t.listBansOf(hostURL), "")[0]
}

// applyPolicy gives the engine the stored policy of a host, with the ban of its domain. For a domain's policy it does so
// for every host in that domain. It requires mutex.
func (t *hostTable) applyPolicy(hostURL string) {
	if domain, isDomain := strings.CutPrefix(hostURL, domainPolicyPrefix); isDomain {
		for knownURL := range t.policies {
			if strings.HasSuffix(getDialedName(knownURL), domain) {
				t.applyPolicy(knownURL)
			}
		}
		return
	}
	policy := t.policies[hostURL]
	policy.Banned = policy.Banned || len(t.listBansOf(hostURL)) > 0
	t.engine.SetHost(hostURL, policy.Policy)
}

func (t *hostTable) listBannedDomains() DomainList {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	list, hostCounts := DomainList{Domains: []BannedDomain{}}, make(map[string]int)
	for hostURL := range t.policies {
		for _, domain := range t.listBansOf(hostURL) {
			hostCounts[domain]++
		}
	}
	for hostURL, policy := range t.policies {
		if domain, isDomain := strings.CutPrefix(hostURL, domainPolicyPrefix); isDomain && policy.Banned {
			list.Domains = append(list.Domains, BannedDomain{domain, hostCounts[domain]})
		}
	}
	slices.SortFunc(list.Domains, func(a, b BannedDomain) int { return strings.Compare(a.Domain, b.Domain) })
	return list
}

func (s *session) handleUpdateDomain(w http.ResponseWriter, request *http.Request) error {
	var input DomainUpdate
	if err := xrpc.ReadJSON(request, maxInputBytes, &input); err != nil {
		return err
	}
	// A handle has the syntax of a domain. The label lets a top-level domain pass.
	const label = "host."
	name, err := identity.NormalizeHandle(label + convertToDialedName(strings.TrimPrefix(strings.TrimSpace(input.Domain), "*.")))
	if err != nil || input.Banned == nil {
		return xrpc.InvalidRequest("domain=%.300q must be a name such as example.com, without a scheme or a port, and banned is required", input.Domain)
	}
	domain := strings.TrimPrefix(name, label)
	if _, isKnown := s.hosts.getPolicy(domainPolicyPrefix + domain); !isKnown && !*input.Banned {
		return xrpc.NewError(http.StatusNotFound, "DomainNotFound", "this relay does not ban the domain %s, so nothing has changed", domain)
	}
	if err := s.hosts.changePolicy(request.Context(), domainPolicyPrefix+domain, HostUpdate{Banned: input.Banned}); err != nil {
		return err
	}
	return s.handleListBannedDomains(w, request)
}

func (s *session) handleListBannedDomains(w http.ResponseWriter, _ *http.Request) error {
	return xrpc.WriteJSON(w, s.hosts.listBannedDomains())
}
