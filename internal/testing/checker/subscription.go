package checker

import (
	"maps"
	"slices"
	"sort"

	"mumble.social/mumble/internal/testing/history"
)

// replica is a subscriber's copy of one repository, built by the rules of the subscribeChanges lexicon.
type replica struct {
	records map[string]string // CIDs by path.
	// isComplete is true from the last page of a snapshot until the copy is deleted.
	isComplete bool
	previous   history.Message // The last message, without its operations.
}

// checkMessage applies one message to its subscriber's replicas, and compares the result with the model.
func (c *checker) checkMessage(message *history.Message) {
	replicas := c.replicas[message.Subscriber]
	if replicas == nil {
		c.addViolation(ruleIncompleteHistory, message.DID, nil, "the history does not declare the subscriber %q", message.Subscriber)
		return
	}
	if message.Type == history.MessageReset {
		maps.DeleteFunc(replicas, func(_ string, r *replica) bool {
			return message.FirstSlot <= r.previous.Slot && r.previous.Slot <= message.LastSlot
		})
	}
	a := c.accounts[message.DID]
	if a == nil {
		return
	}
	c.report.Checked.Messages++
	if replicas[a.did] == nil {
		replicas[a.did] = &replica{records: make(map[string]string)}
	}
	r := replicas[a.did]
	previous, wasComplete := r.previous, r.isComplete
	r.applyMessage(message)
	current := r.previous
	evidence := []any{history.Event{Message: &previous}, history.Event{Message: &current}}

	repeatsCommit := message.Type == history.MessageChange && len(message.Operations) > 0 && message.Rev == previous.Rev
	switch {
	case a.forbidden[message.Rev] != nil:
		c.addViolation(ruleSupersededData, a.did, evidence[1:], "the message reflects revision %s", message.Rev)
	case !message.Visible:
		// A view hides a reactivated account, without a status, until it has listed all of its records again.
		isReactivating := message.Status == "" && !previous.Visible && c.mayHide(a, "", message.Received)
		isUnconfirmed := message.Status == "" && message.MayBeUnconfirmed
		if !c.populationReused && !isReactivating && !isUnconfirmed && !c.mayHide(a, message.Rev, message.Received) {
			c.addViolation(ruleWrongStatus, a.did, evidence[1:], "the message hides the account, which is active at revision %q", message.Rev)
		}
	case repeatsCommit || message.Rev < previous.Rev && !a.orphaned[previous.Rev]:
		c.addViolation(ruleRepeatedMessage, a.did, evidence, "%s received revision %s after %s", message.Subscriber, message.Rev, previous.Rev)
	case !r.isComplete || !c.isModeled(a, message.Rev):
	case wasComplete && message.Type == history.MessageChange && c.isModeled(a, previous.Rev):
		c.compareReplica(a, r, a.listChangedPaths(previous.Rev, message))
	default:
		c.compareReplica(a, r, a.listPaths(r.records))
	}
}

func (r *replica) applyMessage(message *history.Message) {
	if message.First || !message.Visible {
		clear(r.records)
		r.isComplete = false
	}
	for _, operation := range message.Operations {
		r.records[operation.Path] = operation.CID
	}
	r.isComplete = r.isComplete || message.Last && message.Visible
	r.previous = *message
	r.previous.Operations = nil
}

// listChangedPaths returns the paths that a message changes, and those that it must change in a copy at previousRev.
func (a *account) listChangedPaths(previousRev string, message *history.Message) (paths []string) {
	for _, operation := range message.Operations {
		paths = append(paths, operation.Path)
	}
	countUpTo := func(rev string) int {
		return sort.Search(len(a.acknowledged), func(index int) bool { return a.acknowledged[index].Receipt.Rev > rev })
	}
	for _, write := range a.acknowledged[countUpTo(previousRev):countUpTo(message.Rev)] {
		for _, operation := range write.Operations {
			paths = append(paths, operation.Path)
		}
	}
	return paths
}

func (c *checker) compareReplica(a *account, r *replica, paths []string) {
	message := r.previous
	for _, path := range paths {
		c.report.Checked.Records++
		if !a.mayHold(path, message.Rev, r.records[path]) {
			evidence := append(a.describePath(path), history.Event{Message: &message})
			c.addViolation(ruleWrongReplica, a.did, evidence, "the copy of %s has cid=%q for %s at %s", message.Subscriber, r.records[path], path, message.Rev)
			return
		}
	}
}

// checkFinalReplicas checks that each subscriber ends with every acknowledged commit, and without inactive accounts.
func (c *checker) checkFinalReplicas() {
	for _, subscriber := range slices.Sorted(maps.Keys(c.replicas)) {
		for _, did := range slices.Sorted(maps.Keys(c.accounts)) {
			a, r := c.accounts[did], c.replicas[subscriber][did]
			if a.finalExport == nil || !slices.Contains(a.subscribers, subscriber) {
				continue
			}
			if r == nil {
				r = new(replica)
			}
			isCurrent := r.isComplete && (len(a.floor) == 0 || r.previous.Rev >= a.floor[len(a.floor)-1].Rev)
			if a.finalExport.Active && !isCurrent || !a.finalExport.Active && r.previous.Visible {
				c.addViolation(ruleNoConvergence, did, []any{history.Event{Message: &r.previous}},
					"the copy of %s does not end at the host's rev=%q and active=%t", subscriber, a.finalExport.Head.Rev, a.finalExport.Active)
			}
		}
	}
}
