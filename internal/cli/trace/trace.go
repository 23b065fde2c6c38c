// Package trace answers "why is this post not visible?" by comparing the state of relays and views with the host's.
// Its functions are safe for concurrent use.
package trace

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/inspection"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync"
)

const (
	requestTimeout = 5 * time.Second
	// staleIdentityAge is well above the interval at which an idle node reads the directory.
	staleIdentityAge = 10 * time.Second
)

// Hop is the state of a repository at one host, relay or view.
type Hop struct {
	Name string  `json:"name"`
	Role string  `json:"role"`
	URL  string  `json:"url"`
	Rev  ids.TID `json:"rev,omitzero"`
	// Problem says why the hop does not show the host's state; empty if it does.
	Problem string `json:"problem,omitempty"`
	// Note holds a recent rejection or equivocation, which may have had no lasting effect, or why the hop rightly lacks the account.
	Note string `json:"note,omitempty"`
}

// Report is the path of one repository, or of one record, through the network.
type Report struct {
	DID  ids.DID `json:"did"`
	Path string  `json:"path,omitempty"`
	Hops []Hop   `json:"hops"` // The host, then the relays and views in the given order.
}

// FindProblem returns the first hop that has a problem, or nil.
func (r Report) FindProblem() *Hop {
	for index, hop := range r.Hops {
		if hop.Problem != "" {
			return &r.Hops[index]
		}
	}
	return nil
}

// Run reads the account's head from its host, and then from each relay and
// view in consumers. path optionally names a record, as collection/key.
func Run(ctx context.Context, client *http.Client, account identity.Identity, path string, consumers []cluster.Node) Report {
	host, hostStatus := inspectHost(ctx, client, account, path)
	report := Report{DID: account.DID, Path: path, Hops: append([]Hop{host}, make([]Hop, len(consumers))...)}
	visiblePath := path
	if host.Problem != "" {
		visiblePath = ""
	}
	var requests sync.WaitGroup
	for index, node := range consumers {
		requests.Go(func() {
			report.Hops[1+index] = inspectConsumer(ctx, client, node, account.Host, hostStatus, visiblePath)
		})
	}
	requests.Wait()
	return report
}

// RequestRepair asks a relay or view to compare the repository with its host now.
func RequestRepair(ctx context.Context, node xrpc.Client, did ids.DID) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return node.Procedure(ctx, inspection.MethodRequestRepair, inspection.RepairRequest{DID: did}, nil)
}

func inspectHost(ctx context.Context, client *http.Client, account identity.Identity, path string) (Hop, hostapi.RepoStatus) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	hop, host := Hop{Name: "host", Role: cluster.RoleHost, URL: account.Host}, hostapi.NewClient(client, account.Host)
	status, err := host.GetRepoStatus(ctx, account.DID)
	status.DID, hop.Rev = account.DID, status.Rev
	switch {
	case account.Tombstoned:
		hop.Problem = "the identity has been ended by a tombstone in the directory"
	case err != nil:
		hop.Problem = fmt.Sprintf("the host that the directory names does not report the repository: %v", err)
	case !status.Active:
		hop.Problem = fmt.Sprintf("the account is inactive on its host (status %q)", status.Status)
	case path != "":
		collection, recordKey, _ := strings.Cut(path, "/")
		params := url.Values{"repo": {string(account.DID)}, "collection": {collection}, "rkey": {recordKey}}
		if err := host.XRPC.Query(ctx, "com.atproto.repo.getRecord", params, nil); xrpc.HasErrorName(err, "RecordNotFound") {
			hop.Problem = fmt.Sprintf("the record was deleted or never written: %v", err)
		} else if err != nil {
			hop.Problem = fmt.Sprintf("the host does not serve the record: %v", err)
		}
	}
	return hop, status
}

// inspectConsumer takes a path only if the host shows that record.
func inspectConsumer(ctx context.Context, client *http.Client, node cluster.Node, hostURL string, host hostapi.RepoStatus, path string) Hop {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	hop, consumer := Hop{Name: cmp.Or(node.Name, node.Service), Role: node.Role, URL: node.URL}, hostapi.NewClient(client, node.URL)
	var state inspection.RepoState
	err := consumer.XRPC.Query(ctx, inspection.MethodTraceRepo, url.Values{"did": {string(host.DID)}}, &state)
	if hostapi.IsUnsupported(err) {
		var status hostapi.RepoStatus
		status, err = consumer.GetRepoStatus(ctx, host.DID)
		state = inspection.RepoState{Found: true, Rev: status.Rev, Active: status.Active, Status: status.Status}
	}
	if err != nil {
		hop.Problem = fmt.Sprintf("it does not answer: %v", err)
		return hop
	}
	var ingestion reposync.RepoStatus
	_ = json.Unmarshal(state.Ingestion, &ingestion) // A standard relay sends none.
	hop.Rev, hop.Note = state.Rev, describeFindings(ingestion)
	if !state.Found && len(state.SelectedCollections) > 0 && lacksCollections(ctx, hostapi.NewClient(client, hostURL).XRPC, host, state.SelectedCollections) {
		hop.Note = "it does not track the account, which has no visible record of " + strings.Join(state.SelectedCollections, ", ")
	} else if symptom := describeSymptom(state, host); symptom != "" {
		cause := describeCause(state, ingestion)
		if node.Role == cluster.RoleRelay {
			cause = cmp.Or(fetchHostRestriction(ctx, consumer.XRPC, hostURL, state.Found), cause)
		}
		hop.Problem = symptom + ": " + cause
	} else if node.Role == cluster.RoleView && host.Active && len(state.SelectedCollections) == 0 { // A partial view serves no profile.
		hop.inspectRead(ctx, consumer.XRPC, host, path)
	} else {
		hop.Problem = describeRefusal(ctx, consumer.XRPC, node.Role, host.DID)
	}
	if hop.Problem == "" && state.Active && !host.Active && host.Status == "" {
		hop.Problem = "it may be behind: the host has reported no revision to compare with"
	}
	return hop
}

// lacksCollections reports whether the host shows that the account has no public record of any of collections.
func lacksCollections(ctx context.Context, host xrpc.Client, status hostapi.RepoStatus, collections []string) bool {
	if !status.Active {
		return status.Status != ""
	}
	var description struct{ Collections []string }
	err := host.Query(ctx, "com.atproto.repo.describeRepo", url.Values{"repo": {string(status.DID)}}, &description)
	return err == nil && !slices.ContainsFunc(collections, func(collection string) bool { return slices.Contains(description.Collections, collection) })
}

// describeRefusal says why a node does not answer for an account that it has stored, such as an unconfirmed one, or returns "".
func describeRefusal(ctx context.Context, node xrpc.Client, role string, did ids.DID) string {
	method := "com.atproto.sync.getRepoStatus"
	if role == cluster.RoleView {
		method = "social.mumble.view.getRepoStatus"
	}
	if err := node.Query(ctx, method, url.Values{"did": {string(did)}}, nil); xrpc.HasErrorName(err, "ServiceUnavailable") {
		return fmt.Sprintf("it has the revision, but does not answer for the account: %v", err)
	}
	return ""
}

// inspectRead records why a reader does not see the account or post in a view whose partition has the host's revision.
func (hop *Hop) inspectRead(ctx context.Context, view xrpc.Client, host hostapi.RepoStatus, path string) {
	var profile struct{ RepoRev ids.TID }
	if err := view.Query(ctx, "app.bsky.actor.getProfile", url.Values{"actor": {string(host.DID)}}, &profile); err != nil {
		hop.Problem = fmt.Sprintf("it has the revision, but does not serve the account: %v", err)
	} else if profile.RepoRev != 0 && profile.RepoRev < host.Rev {
		hop.Rev, hop.Problem = profile.RepoRev, "it is behind its partition, which has the revision: the change feed lags"
	} else {
		hop.Problem = describePostRead(ctx, view, host.DID, path)
	}
}

// describePostRead says why a view that serves the account's revision does not show the post at path, or returns "".
func describePostRead(ctx context.Context, view xrpc.Client, did ids.DID, path string) string {
	if !strings.HasPrefix(path, "app.bsky.feed.post/") {
		return ""
	}
	var output struct{ Posts []json.RawMessage }
	if err := view.Query(ctx, "app.bsky.feed.getPosts", url.Values{"uris": {"at://" + string(did) + "/" + path}}, &output); err != nil {
		return fmt.Sprintf("it has the revision, but does not serve the post: %v", err)
	}
	if len(output.Posts) == 0 {
		return "it has the revision, but hides the post: its operator or a default labeler has taken it down, or the record is too large or malformed"
	}
	return ""
}

// fetchHostRestriction describes the relay's ban or quota that excludes the repository.
// It returns "" if there is none, or if the relay does not report the host.
func fetchHostRestriction(ctx context.Context, relay xrpc.Client, hostURL string, hasRepository bool) string {
	var host struct {
		Status string `json:"status"`
		Reason string `json:"reason"`
	}
	err := relay.Query(ctx, "com.atproto.sync.getHostStatus", url.Values{"hostname": {netclient.Hostname(hostURL)}}, &host)
	switch {
	case err == nil && host.Status == "banned":
		return "it has banned the host; `mumble admin unban-host` lifts the ban"
	case err == nil && host.Status == "throttled" && !hasRepository && !strings.Contains(host.Reason, "hostQuota"):
		return "the host exceeds its quota of accounts; `mumble admin limit-host` raises it"
	}
	return ""
}

func describeSymptom(state inspection.RepoState, host hostapi.RepoStatus) string {
	switch {
	case !state.Found:
		return "it does not have the repository"
	case state.SyncState == repostate.AwaitingHost.String():
		return "it withholds the account until the new host's head is verified"
	case host.Active && !state.Active:
		return fmt.Sprintf("it has the account as inactive (status %q)", state.Status)
	case !host.Active && host.Status != "" && state.Active:
		return fmt.Sprintf("it has the account as active, and the host as %q", host.Status)
	case state.Rev < host.Rev:
		return fmt.Sprintf("it is behind the host's commit of %v ago", time.Since(host.Rev.Time()).Round(time.Millisecond))
	}
	return ""
}

func describeCause(state inspection.RepoState, ingestion reposync.RepoStatus) string {
	identityAge := time.Duration(state.IdentityAgeMs) * time.Millisecond
	switch {
	case identityAge > staleIdentityAge:
		return fmt.Sprintf("it has not reached the directory for %v, and applies nothing until it does", identityAge.Round(time.Second))
	case ingestion.Restriction == hostpolicy.RestrictionBanned:
		return "its operator has banned the host"
	case ingestion.Restriction == hostpolicy.RestrictionHostQuota:
		return "the host is over its quota of bytes; the rest is fetched as the quota refills"
	case ingestion.Restriction == hostpolicy.RestrictionAccountQuota:
		return "the account is over its quota of bytes; the rest is fetched as the quota refills"
	case ingestion.DeferredCommits > 0:
		return fmt.Sprintf("%d of its commits are deferred as bulk or old work, and are applied as capacity allows", ingestion.DeferredCommits)
	case ingestion.RepairStep != "":
		return fmt.Sprintf("a repair is fetching the %s from the host (%d failed attempts)", ingestion.RepairStep, ingestion.RepairAttempts)
	case ingestion.HeldCommits > 0:
		return fmt.Sprintf("%d verified commits wait for a missing earlier one", ingestion.HeldCommits)
	case ingestion.PendingInputs > 0:
		return fmt.Sprintf("%d events wait for verification or for the directory", ingestion.PendingInputs)
	case ingestion.HostError != "":
		return "it cannot read from the host: " + ingestion.HostError
	case state.Status == hostapi.StatusTakendown:
		return "its operator has taken the account down, or a reinstatement at the host has not arrived"
	}
	return "the commit has not arrived; the head audit will fetch it from the host"
}

func describeFindings(ingestion reposync.RepoStatus) string {
	var notes []string
	if rejection := ingestion.LastRejection; rejection != nil {
		notes = append(notes, fmt.Sprintf("rejected %s from %s at %s: %s", rejection.Reason, rejection.Source, rejection.Time.Format(time.RFC3339), rejection.Detail))
	}
	if evidence := ingestion.Equivocation; evidence != nil {
		notes = append(notes, fmt.Sprintf("recorded %s at %s: %s", evidence.Reason, evidence.Time.Format(time.RFC3339), evidence.Detail))
	}
	return strings.Join(notes, "; ")
}
