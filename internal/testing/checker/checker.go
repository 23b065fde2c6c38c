// Package checker checks a recorded history against the promises P1 to P5.
//
// It rebuilds each sampled repository, revision by revision, from what clients
// sent, confirms that model against the MST roots that the hosts signed, and
// compares every recorded response with it. It imports none of the logic that
// it checks. Check runs on the calling goroutine.
package checker

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"mumble.social/mumble/internal/testing/history"
)

// DefaultFreshnessBound is the bound of promise P4.
const DefaultFreshnessBound = 2 * time.Second

// Options configures a check.
type Options struct {
	// FreshnessBound is the time within which 99% of the commits in healthy
	// windows must reach every view. Zero skips that check.
	FreshnessBound time.Duration
	// ClockTolerance is the largest offset between the clocks of the machines
	// that recorded the histories. It applies only if there are several.
	ClockTolerance time.Duration
}

type checker struct {
	options  Options
	report   Report
	accounts map[string]*account // By DID; sampled accounts only.

	generatorCount, endCount int
	populationReused         bool
	viewServices             map[string]bool
	selectedCollections      map[string][]string // By the service of a view that does not track every account.
	healthyWindows           []history.Window
	visibilities             []*history.Visibility
	damaged                  map[string]bool
	fetches                  []*history.Fetch
	// reportedRevisions holds what each query node said about each repository.
	reportedRevisions map[nodeAndDID][]observation
	statusReports     map[nodeAndDID][]statusReport  // Only of accounts whose status changes.
	replicas          map[string]map[string]*replica // By subscriber and DID.
	// generatorAccounts holds the accounts of the load generator whose events are being collected.
	generatorAccounts []*account
}

type nodeAndDID struct{ node, did string }

func compareNodeAndDID(a, b nodeAndDID) int {
	return cmp.Or(cmp.Compare(a.did, b.did), cmp.Compare(a.node, b.node))
}

// Check reads the history files twice: first to build the model, then to
// compare the responses with it, so that response bodies are never all in memory.
func Check(ctx context.Context, options Options, paths ...string) (Report, error) {
	c := &checker{
		options: options, accounts: make(map[string]*account), viewServices: make(map[string]bool),
		damaged: make(map[string]bool), reportedRevisions: make(map[nodeAndDID][]observation),
		statusReports: make(map[nodeAndDID][]statusReport), replicas: make(map[string]map[string]*replica), selectedCollections: make(map[string][]string),
	}
	if err := visitEvents(ctx, paths, c.collectEvent); err != nil {
		return Report{}, err
	}
	if c.generatorCount == 1 {
		c.options.ClockTolerance = 0
	}
	if c.endCount < c.generatorCount {
		c.addViolation(ruleIncompleteHistory, "", nil, "%d of %d load generators did not record their end", c.generatorCount-c.endCount, c.generatorCount)
	}
	for _, did := range slices.Sorted(maps.Keys(c.accounts)) {
		account := c.accounts[did]
		c.buildModel(ctx, account)
		c.checkWrites(account)
		c.checkIdentity(account)
		c.checkFinalState(account)
		c.report.Checked.StatusChanges += len(account.statusChanges)
	}
	c.report.Checked.Repositories = len(c.accounts)
	if err := visitEvents(ctx, paths, c.checkResponse); err != nil {
		return Report{}, err
	}
	c.checkMonotonicRevisions()
	c.checkHiddenAccountsStayHidden()
	c.checkFinalReplicas()
	c.checkFreshness()
	c.checkFetches()
	return c.report, nil
}

func visitEvents(ctx context.Context, paths []string, visit func(history.Event)) error {
	for event, err := range history.ReadFiles(paths...) {
		if err != nil {
			return err
		}
		if ctx.Err() != nil {
			return fmt.Errorf("the check was interrupted: %w", ctx.Err())
		}
		visit(event)
	}
	return nil
}

func (c *checker) collectEvent(event history.Event) {
	switch {
	case event.Header != nil:
		c.generatorCount++
		c.generatorAccounts = nil
		c.populationReused = c.populationReused || event.Header.PopulationReused
		for _, node := range event.Header.Nodes {
			if node.Role == "view" || len(node.Collections) > 0 {
				c.viewServices[node.Service], c.selectedCollections[node.Service] = true, node.Collections
			}
		}
	case event.LostView != nil:
		delete(c.viewServices, event.LostView.Service)
	case event.End != nil:
		c.endCount++
	case event.Account != nil:
		c.accounts[event.Account.DID] = &account{did: event.Account.DID}
		c.generatorAccounts = append(c.generatorAccounts, c.accounts[event.Account.DID])
	case event.Subscriber != nil:
		c.replicas[event.Subscriber.Name] = make(map[string]*replica)
		for _, a := range c.generatorAccounts {
			a.subscribers = append(a.subscribers, event.Subscriber.Name)
		}
	case event.HealthyWindow != nil:
		c.healthyWindows = append(c.healthyWindows, *event.HealthyWindow)
	case event.Visibility != nil:
		c.visibilities = append(c.visibilities, event.Visibility)
	case event.Fetch != nil:
		c.fetches = append(c.fetches, event.Fetch)
	case event.Damage != nil:
		for _, did := range event.Damage.DIDs {
			c.damaged[did] = true
		}
	case event.Fault != nil:
		c.report.Checked.Faults++
		if !event.Fault.Confirmed {
			c.addViolation(ruleUnconfirmedFault, "", []any{event.Fault}, "%s of %s was not observed: %s", event.Fault.Kind, event.Fault.Target, event.Fault.Evidence)
		}
	default:
		c.collectAccountEvent(event)
	}
}

func (c *checker) collectAccountEvent(event history.Event) {
	update := func(did string, change func(*account)) {
		if account := c.accounts[did]; account != nil {
			change(account)
		}
	}
	switch {
	case event.Write != nil:
		update(event.Write.DID, func(a *account) { a.writes = append(a.writes, event.Write) })
	case event.DirectoryOperation != nil && event.DirectoryOperation.Purpose != "create":
		c.damaged[event.DirectoryOperation.DID] = true // A new epoch may need a download.
		update(event.DirectoryOperation.DID, func(a *account) { a.identityChanges = append(a.identityChanges, event.DirectoryOperation) })
	case event.StatusChange != nil:
		update(event.StatusChange.DID, func(a *account) { a.statusChanges = append(a.statusChanges, event.StatusChange) })
	case event.Issued != nil:
		update(event.Issued.DID, func(a *account) { a.issued = append(a.issued, event.Issued) })
	case event.FinalIdentity != nil:
		update(event.FinalIdentity.DID, func(a *account) { a.auditLog = event.FinalIdentity.AuditLog })
	case event.FinalExport != nil:
		update(event.FinalExport.DID, func(a *account) { a.finalExport = event.FinalExport })
	case event.FinalListing != nil:
		update(event.FinalListing.DID, func(a *account) { a.finalListings = append(a.finalListings, event.FinalListing) })
	}
}

func (c *checker) checkResponse(event history.Event) {
	switch {
	case event.HostRead != nil:
		c.checkHostRead(event.HostRead)
	case event.ViewRead != nil:
		c.checkViewRead(event.ViewRead)
	case event.Message != nil:
		c.checkMessage(event.Message)
	}
}

func (c *checker) getTolerance() history.Time {
	return history.Time(c.options.ClockTolerance.Microseconds())
}
