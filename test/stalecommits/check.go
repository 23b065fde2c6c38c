package stalecommits

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Kinds of events.
const (
	KindSignUp           = "sign-up" // Like the next three, an acknowledgement by a member of the directory.
	KindRotation         = "rotation"
	KindMigration        = "migration"
	KindSameKeyMigration = "migration with the same key"
	KindValidCommit      = "valid commit"
	KindStaleCommit      = "stale commit" // Issued in the former epoch after the acknowledgement had arrived.
	KindStreamed         = "streamed change"
	KindRead             = "read"
	KindReset            = "stream reset" // Each one after the start may hide streamed changes.
	KindFailedRequest    = "failed request"
)

var changeKinds = []string{KindRotation, KindMigration, KindSameKeyMigration}

// CountRaces names the identity changes at whose acknowledgement a view had shown the parent of the first stale commit.
// Nothing but its barrier then keeps the view from applying that commit.
const CountRaces = "race"

// Event is one line of a history.
type Event struct {
	Time       time.Time `json:"time"`
	Kind       string    `json:"kind"`
	Node       string    `json:"node,omitempty"`
	DID        string    `json:"did,omitempty"`
	Rev        string    `json:"rev,omitempty"` // In an acknowledgement, the last valid revision of the former epoch.
	RecordCIDs []string  `json:"recordCids,omitempty"`
	Error      string    `json:"error,omitempty"`
}

// listIdentifiers returns the revision and the record CIDs, each of which belongs to exactly one commit.
func (e Event) listIdentifiers() []string {
	if e.Rev == "" {
		return e.RecordCIDs
	}
	return append([]string{e.Rev}, e.RecordCIDs...)
}

// Report is the result of CheckHistory.
type Report struct {
	Counts     map[string]int // By kind, and by "KIND at NODE".
	Violations []Event        // In which a view shows something that is not from a valid commit.
}

func (r *Report) incrementCount(kind, node string) {
	r.Counts[kind]++
	if node != "" {
		r.Counts[kind+" at "+node]++
	}
}

// CheckHistory requires every revision and record that a view has shown to be from a valid commit of that account.
func CheckHistory(history []Event) Report {
	report := Report{Counts: map[string]int{}}
	validOwners := map[string]string{}         // From identifier to DID.
	viewsByRev := map[string]map[string]bool{} // The views that have shown each revision.
	for _, event := range history {
		report.incrementCount(event.Kind, event.Node)
		switch event.Kind {
		case KindValidCommit:
			viewsByRev[event.Rev] = map[string]bool{}
			for _, identifier := range event.listIdentifiers() {
				validOwners[identifier] = event.DID
			}
		case KindRotation, KindMigration, KindSameKeyMigration:
			for view := range viewsByRev[event.Rev] {
				report.incrementCount(CountRaces, view)
			}
		case KindStreamed, KindRead:
			if slices.ContainsFunc(event.listIdentifiers(), func(identifier string) bool { return validOwners[identifier] != event.DID }) {
				report.Violations = append(report.Violations, event)
				report.incrementCount("violation in a "+event.Kind, event.Node)
			} else if event.Rev != "" {
				viewsByRev[event.Rev][event.Node] = true
			}
		}
	}
	return report
}

func (r Report) String() string {
	const maxListedViolations = 5
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(&text, "%7d %s\n", r.Counts[name], name)
	}
	fmt.Fprintf(&text, "%7d violations\n", len(r.Violations))
	for _, event := range r.Violations[:min(len(r.Violations), maxListedViolations)] {
		fmt.Fprintf(&text, "%s: %s shows revision %s of %s with records %v\n", event.Time.Format(time.StampMilli), event.Node, event.Rev, event.DID, event.RecordCIDs)
	}
	return text.String()
}
