package reposync

import (
	"context"
	"encoding/json"
	"errors"
	"maps"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// HostPolicyPrefix and a URL are the resume state key of a view's Policy, as JSON.
const HostPolicyPrefix = resumestate.PolicyPrefix

// SetHost makes a relay's engine follow a host, or changes its policy. It also ends any delay before
// the next connection attempt. It may be called before Run. The caller stores hosts and policies.
func (e *Engine) SetHost(hostURL string, policy hostpolicy.Policy) {
	if hostpolicy.IsPattern(hostURL) { // An earlier release has stored such names.
		return
	}
	// Hosts compare their state with this cursor, even while Run waits for the directory.
	storedSeq, _ := e.env.LoadSeq(resumestate.SourcePrefix + hostURL) // runSource repeats the read, and returns its error.
	e.env.Lock()
	defer e.env.Unlock()
	h := e.peers.ByURL[hostURL]
	if h == nil {
		h = e.peers.AddHost(hostURL)
		h.Source = e.addSource(hostURL, h)
		h.Source.Seq = storedSeq
	}
	if policy.Banned && h.Source.Disconnect != nil {
		h.Source.Disconnect(errBanned)
	}
	h.Source.Wake.Notify()
	e.peers.SetPolicy(h, policy)
}

// UpdateHost changes a view's policy for a host, which need not be known yet, and returns the result
// once the sink has stored it. An invalid update gives an *xrpc.Error.
func (e *Engine) UpdateHost(ctx context.Context, update hostpolicy.Update) (hostpolicy.Policy, error) {
	hostURL, err := netclient.NormalizeURL(update.Hostname)
	if err != nil {
		return hostpolicy.Policy{}, xrpc.InvalidRequest("hostname: %v", err)
	}
	e.env.Lock()
	defer e.env.Unlock()
	if plainURL := "http://" + netclient.Hostname(hostURL); e.peers.ByURL[hostURL] == nil && (e.peers.ByURL[plainURL] != nil || e.peers.IsDormant(plainURL)) {
		hostURL = plainURL
	}
	if err := hostpolicy.CheckTarget(update.Hostname, hostURL, maps.Keys(e.peers.ByURL)); err != nil {
		return hostpolicy.Policy{}, err
	}
	policy, err := update.Apply(e.peers.GetPolicy(hostURL))
	if err != nil {
		return hostpolicy.Policy{}, err
	}
	return policy, e.storeHostPolicy(ctx, hostURL, policy)
}

// CheckPolicyTarget is hostpolicy.CheckTarget for the URLs of all sources.
func (e *Engine) CheckPolicyTarget(hostname, hostURL string) error {
	e.env.Lock()
	defer e.env.Unlock()
	return hostpolicy.CheckTarget(hostname, hostURL, maps.Keys(e.peers.Sources))
}

// ReplaceHostPolicy sets a view's whole policy for the URL in its resume state key, and returns once the sink has stored it.
func (e *Engine) ReplaceHostPolicy(ctx context.Context, hostURL string, policy hostpolicy.Policy) error {
	e.env.Lock()
	defer e.env.Unlock()
	return e.storeHostPolicy(ctx, hostURL, policy)
}

// ListReturnedHosts returns the URLs of the hosts that have answered since they were declared gone.
func (e *Engine) ListReturnedHosts() (hostURLs []string) {
	e.env.Lock()
	defer e.env.Unlock()
	for hostURL, h := range e.peers.ByURL {
		if e.peers.HasReturned(h) {
			hostURLs = append(hostURLs, hostURL)
		}
	}
	return hostURLs
}

// storeHostPolicy requires the engine's mutex.
func (e *Engine) storeHostPolicy(ctx context.Context, hostURL string, policy hostpolicy.Policy) error {
	value, err := json.Marshal(policy)
	if err != nil {
		return err
	}
	if e.peers.HostPolicies[hostURL] = policy; e.peers.ByURL[hostURL] != nil || e.peers.IsDormant(hostURL) {
		e.peers.SetPolicy(e.peers.FindHost(hostURL), policy) // A host with a policy is followed.
	}
	isStored := false
	e.output.QueueAfterAll(repostate.ResumeStateEntry{Key: resumestate.PolicyPrefix + hostURL, Value: value}, func() { isStored = true })
	return e.env.WaitUntil(ctx, func() bool { return isStored })
}

// GetHostPolicy returns a view's policy for the host at a normalized URL.
func (e *Engine) GetHostPolicy(hostURL string) hostpolicy.Policy {
	e.env.Lock()
	defer e.env.Unlock()
	return e.peers.GetPolicy(hostURL)
}

var errBanned = errors.New("the host is banned")
