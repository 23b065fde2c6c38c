package checker

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
)

// Rule is one checkable consequence of a promise.
type Rule struct {
	Promise string `json:"promise"` // "P1" to "P5", or "history" for a defect of the run itself.
	Name    string `json:"rule"`
}

var (
	ruleIncompleteHistory = Rule{"history", "incomplete history"}
	ruleUnconfirmedFault  = Rule{"history", "unconfirmed fault"}

	ruleInvalidReceipt     = Rule{"P1", "invalid receipt"}
	ruleBrokenChain        = Rule{"P1", "broken commit chain"}
	ruleWrongRoot          = Rule{"P1", "signed root differs from the writes"}
	ruleLostWrite          = Rule{"P1", "export differs from the writes"}
	ruleStaleHostRead      = Rule{"P1", "stale host read"}
	ruleLostStatus         = Rule{"P1", "status change lost"}
	ruleLostIdentityChange = Rule{"P1", "identity change lost"}

	ruleUnsignedData   = Rule{"P2", "data that the account never signed"}
	ruleSupersededData = Rule{"P2", "forged or superseded commit shown"}

	ruleMixedRevisions     = Rule{"P3", "two revisions in one response"}
	ruleWrongContent       = Rule{"P3", "response differs from its revision"}
	ruleIncompleteFeed     = Rule{"P3", "feed skips or repeats an item"}
	ruleRevisionDecrease   = Rule{"P3", "revision decreased"}
	ruleWrongStatus        = Rule{"P3", "status differs from its revision"}
	ruleRepublishedAccount = Rule{"P3", "inactive account shown again"}
	ruleWrongReplica       = Rule{"P3", "subscriber's copy differs from its revision"}
	ruleRepeatedMessage    = Rule{"P3", "subscription repeats a commit"}

	ruleMinimumRevision = Rule{"P4", "minimum revision not honored"}
	ruleFreshness       = Rule{"P4", "freshness bound exceeded"}

	ruleNoConvergence  = Rule{"P5", "view did not converge"}
	ruleUndamagedFetch = Rule{"P5", "undamaged repository fetched"}
)

// Violation is the smallest counterexample found for one rule.
type Violation struct {
	Rule
	Count   int    `json:"count"` // How often the rule was broken.
	DID     string `json:"did,omitempty"`
	Message string `json:"message"`
	// Evidence holds only the events that contradict each other, without
	// response bodies and without operations on other records.
	Evidence []any `json:"evidence,omitempty"`
}

// Coverage counts what was checked.
type Coverage struct {
	Repositories    int `json:"repositories"`
	Writes          int `json:"writes"`
	SignedRoots     int `json:"signedRoots"`
	HostReads       int `json:"hostReads"`
	ViewReads       int `json:"viewReads"`
	Records         int `json:"records"` // Records that a response showed or had to show.
	FinalListings   int `json:"finalListings"`
	Probes          int `json:"freshnessProbes"`
	Fetches         int `json:"fetches"`
	Faults          int `json:"faults"`
	MergedWrites    int `json:"mergedWrites"` // Writes whose receipt names the commit of another write.
	StatusChanges   int `json:"statusChanges"`
	IdentityChanges int `json:"identityChanges"`
	Messages        int `json:"subscriptionMessages"`
}

// Report is the result of a check.
type Report struct {
	Checked    Coverage    `json:"checked"`
	Violations []Violation `json:"violations"`
}

func (c *checker) addViolation(rule Rule, did string, evidence []any, format string, args ...any) {
	violation := Violation{Rule: rule, Count: 1, DID: did, Message: fmt.Sprintf(format, args...), Evidence: evidence}
	index := slices.IndexFunc(c.report.Violations, func(other Violation) bool { return other.Rule == rule })
	if index < 0 {
		c.report.Violations = append(c.report.Violations, violation)
		return
	}
	smallest := &c.report.Violations[index]
	count := smallest.Count + 1
	if len(evidence) < len(smallest.Evidence) {
		*smallest = violation
	}
	smallest.Count = count
}

// WriteText prints the report for a terminal.
func (r Report) WriteText(output io.Writer) {
	checked := r.Checked
	fmt.Fprintf(output, "Checked %d repositories: %d writes, %d signed roots, %d host reads, %d view reads with %d records,\n",
		checked.Repositories, checked.Writes, checked.SignedRoots, checked.HostReads, checked.ViewReads, checked.Records)
	fmt.Fprintf(output, "%d status changes, %d identity changes, %d subscription messages, %d final listings, %d fetches and %d faults.\n",
		checked.StatusChanges, checked.IdentityChanges, checked.Messages, checked.FinalListings, checked.Fetches, checked.Faults)
	if checked.Probes > 0 {
		fmt.Fprintf(output, "Checked the time of %d freshness probes in healthy windows.\n", checked.Probes)
	}
	if len(r.Violations) == 0 {
		fmt.Fprintln(output, "No violation of P1 to P5.")
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(output, "\n%s violated %d times: %s\n  %s %q\n", violation.Promise, violation.Count, violation.Name, violation.DID, violation.Message)
		for _, event := range violation.Evidence {
			line, _ := json.Marshal(event)
			fmt.Fprintf(output, "    %s\n", line)
		}
	}
}
