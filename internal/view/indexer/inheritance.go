package indexer

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/repostore"
)

// A partition with an empty or old disk inherits the policies of its predecessors, which can have other URLs and slots.
// Several views can have one secret, so a partition that still runs is a predecessor only if one view reads both. That shows
// when a query node calls, and until the policies are inherited, that node is refused. So no view reads a partition that
// lacks its takedowns. See journal/decisions/inheritance-of-policies.md.

const (
	// otherViewsKey is in the resume state. Its value has the URLs of the views whose policies were left out, separated by spaces.
	otherViewsKey = "viewOtherViews"
	// registrationInterval bounds how long a partition counts as replaced by one that could not reach it.
	registrationInterval = time.Minute
	// maxCallerCount bounds the view URLs that a process remembers.
	maxCallerCount = 256
)

// callerSet has the view URLs of the query nodes that have called this process. It is safe for concurrent use.
type callerSet struct {
	isAdmitted sync.Map // By view URL.
	count      atomic.Int64
}

func (c *callerSet) listViewURLs() (viewURLs []string) {
	for viewURL := range c.isAdmitted.Range {
		viewURLs = append(viewURLs, viewURL.(string))
	}
	slices.Sort(viewURLs)
	return viewURLs
}

// admitView records a caller, and fails while this partition lacks the policies of its view. viewURL is empty unless the
// caller is a query node.
func (x *Indexer) admitView(viewURL string) error {
	if viewURL == "" || x.viewArchive == nil {
		return nil
	}
	wasAdmitted, isKnown := x.callers.isAdmitted.Load(viewURL)
	if wasAdmitted == true {
		return nil
	}
	isCurrent := x.isCaughtUp() // A current state adds no URL to otherViewsKey.
	otherViewURLs, err := x.loadOtherViewURLs()
	if err != nil {
		return err
	}
	isRefused := slices.Contains(otherViewURLs, viewURL)
	if isKnown || x.callers.count.Add(1) <= maxCallerCount || isRefused {
		x.callers.isAdmitted.Store(viewURL, isCurrent && !isRefused)
	}
	if isRefused {
		return x.newUnavailableError("is inheriting the takedowns and bans of the view " + viewURL + " from the archive")
	}
	return nil
}

func (x *Indexer) loadOtherViewURLs() ([]string, error) {
	value, err := repostore.LoadResumeStateValue(x.group.Store(), otherViewsKey)
	return strings.Fields(string(value)), err
}

func (s *session) storeOtherViewURLs(ctx context.Context, viewURLs []string) error {
	if stored, err := s.indexer.loadOtherViewURLs(); err != nil || slices.Equal(stored, viewURLs) {
		return err
	}
	return s.storeResumeStateEntries(ctx, repostate.ResumeStateEntry{Key: otherViewsKey, Value: []byte(strings.Join(viewURLs, " "))})
}

// readRegistryForSlots returns this partition's entry, if it has one, and those of the others that own any of its slots.
func (x *Indexer) readRegistryForSlots(ctx context.Context) (own, others registry, err error) {
	entries, err := x.readRegistry(ctx)
	own = entries.selectEntries(func(entry registryEntry) bool { return entry.Name == x.archiveName })
	others = entries.selectEntries(func(entry registryEntry) bool {
		return entry.Name != x.archiveName && entry.ownsAnySlot(x.config.Slots)
	})
	return own, others, err
}

// selectStopped returns the entries for which the first member that answers does not serve that partition, as after a lost majority.
func (x *Indexer) selectStopped(ctx context.Context, entries registry) registry {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	var running sync.Map
	var requests sync.WaitGroup
	for _, entry := range entries {
		requests.Go(func() {
			_, description, err := x.newConnector().DescribeAny(ctx, entry.Members)
			running.Store(entry.Name, err == nil && description.ID == entry.ID && description.NotReady == "")
		})
	}
	requests.Wait()
	return entries.selectEntries(func(entry registryEntry) bool {
		isRunning, _ := running.Load(entry.Name)
		return isRunning == false
	})
}

// inheritPolicies copies the policies of this partition's predecessors to its own archive. It precedes archivePolicies.
func (k *policyKeeper) inheritPolicies(ctx context.Context) error {
	x := k.indexer
	own, others, err := x.readRegistryForSlots(ctx)
	if err != nil {
		return err
	}
	var stopped registry
	if !own.coversSlots(x.config.Slots) { // Otherwise it continues its own policies.
		stopped = x.selectStopped(ctx, others)
	}
	viewURLs := slices.Concat(own, stopped).joinViewURLs(x.callers.listViewURLs()...)
	predecessors := others.selectEntries(func(entry registryEntry) bool {
		return stopped.hasEntry(entry.Name) || entry.hasAnyViewURL(viewURLs) || len(entry.ViewURLs) == 0
	})
	if !slices.Concat(own, predecessors).coversSlots(x.config.Slots) { // Earlier releases wrote to one set for each secret, and did not register.
		if err := k.copyPolicies(ctx, x.viewArchive); err != nil {
			return err
		}
	}
	if err := k.replacePartitions(ctx, predecessors); err != nil {
		return err
	}
	return k.storeOtherViewURLs(ctx, others.selectEntries(func(entry registryEntry) bool { return !predecessors.hasEntry(entry.Name) }).joinViewURLs())
}

// inheritForCallers applies the policies of each view that inheritPolicies has left out, and that now calls this partition.
func (k *policyKeeper) inheritForCallers(ctx context.Context) error {
	x := k.indexer
	otherViewURLs, err := x.loadOtherViewURLs()
	callerURLs := slices.DeleteFunc(x.callers.listViewURLs(), func(viewURL string) bool { return !slices.Contains(otherViewURLs, viewURL) })
	if err != nil || len(callerURLs) == 0 {
		return err
	}
	_, others, err := x.readRegistryForSlots(ctx)
	if err != nil {
		return err
	}
	if err := k.replacePartitions(ctx, others.selectEntries(func(entry registryEntry) bool { return entry.hasAnyViewURL(callerURLs) })); err != nil {
		return err
	}
	k.isMerged.Store(false)
	if err := k.archivePolicies(ctx); err != nil {
		return err
	}
	return k.storeOtherViewURLs(ctx, slices.DeleteFunc(otherViewURLs, func(viewURL string) bool { return slices.Contains(callerURLs, viewURL) }))
}

// replacePartitions copies the policies of predecessors before the registry says so.
func (k *policyKeeper) replacePartitions(ctx context.Context, predecessors registry) error {
	for _, entry := range predecessors {
		if err := k.copyPolicies(ctx, k.indexer.node.Archive.OpenService(entry.Name.Role, entry.Name.PublicURL, entry.Name.Part)); err != nil {
			return err
		}
	}
	return k.indexer.registerPartition(ctx, predecessors)
}

func (k *policyKeeper) copyPolicies(ctx context.Context, source *archive.Archive) error {
	inherited, err := source.MergePolicies(ctx, nil)
	if err != nil {
		return err
	}
	maps.DeleteFunc(inherited, func(key, _ string) bool { return !k.ownsPolicy(key) })
	return k.indexer.archive.RaisePolicies(ctx, inherited)
}

// renewRegistration makes this partition's archive findable under every view that has called it. It requires archiveTurn,
// and that the archive has the stored policies.
func (k *policyKeeper) renewRegistration(ctx context.Context, hasNewPolicies bool) error {
	x := k.indexer
	callerCount := x.callers.count.Load()
	isDue := callerCount != k.registeredCallerCount || time.Since(k.registeredAt) > registrationInterval
	if x.viewArchive == nil || !hasNewPolicies && !(isDue && x.isCaughtUp()) { // An archive that refuses writes must not delay a start.
		return nil
	}
	metadata, err := x.loadMetadata(x.group.Store())
	if err != nil {
		return err
	}
	var sources registry
	if k.registeredAt.IsZero() && metadata.Source != nil {
		own, others, err := x.readRegistryForSlots(ctx)
		if err != nil {
			return err
		}
		sources = others.selectEntries(func(entry registryEntry) bool { // A split or a move has brought the source's policies.
			return len(own) == 0 && slices.ContainsFunc(entry.Members, func(memberURL string) bool { return slices.Contains(metadata.Source, memberURL) })
		})
	}
	if err := k.replacePartitions(ctx, sources); err != nil {
		return err
	}
	k.registeredAt, k.registeredCallerCount = time.Now(), callerCount
	return nil
}
