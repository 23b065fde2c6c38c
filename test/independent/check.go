package independent

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
)

const maxExamplesPerRule = 4

// Report is the result of Check.
type Report struct {
	Violations map[string]int      // By rule.
	Examples   map[string][]string // By rule: the entries that show the first violations.
	Counts     map[string]int      // What was checked.
}

type checker struct {
	Report
	entries      map[string][]*Entry // By kind.
	records      map[string]object   // By CID.
	identities   map[string][]directoryOperation
	repositories map[string]*repository
	observations map[register][]observation
}

// register names a value whose observed versions must respect real-time order.
type register struct{ rule, scope, did string }

// observation is evidence that a register had a version between first and last.
// The two differ only if the response does not identify the version.
type observation struct {
	entry       *Entry
	first, last int64
	isWrite     bool // The request produced the version.
	isPassive   bool // It may lag, but later requests must not.
}

// Check compares a history with the promises.
func Check(history []*Entry) Report {
	c := &checker{
		Report:  Report{Violations: map[string]int{}, Examples: map[string][]string{}, Counts: map[string]int{}},
		entries: map[string][]*Entry{}, records: map[string]object{}, identities: map[string][]directoryOperation{},
		repositories: map[string]*repository{}, observations: map[register][]observation{},
	}
	for _, entry := range history {
		c.entries[entry.Kind] = append(c.entries[entry.Kind], entry)
		c.Counts[describeOutcome(entry)]++
		for _, operation := range entry.Operations {
			c.records[operation.CID] = operation.Record
		}
	}
	c.checkDirectory()
	c.checkStreams()
	c.checkWrites()
	c.checkHostReads()
	c.checkViewReads()
	c.checkTraversals()
	for _, entry := range c.entries[kindCommand] {
		if entry.Method == methodAbandonedMigration {
			c.reportViolation("migration resumes", "repeating the command never completed it", entry)
		}
	}
	for name, observations := range c.observations {
		c.checkRealTimeOrder(name, observations)
	}
	return c.Report
}

func describeOutcome(entry *Entry) string {
	switch entry.Kind {
	case kindFrame, kindHealth, kindFault:
		return entry.Kind + " " + entry.Method
	case kindCommand, kindDirectory:
		return fmt.Sprint(entry.Kind, " ", entry.Method, " ", entry.Status)
	}
	if entry.Status == http.StatusOK {
		return entry.Kind + " 200"
	}
	return fmt.Sprint(entry.Kind, " ", entry.Status, " ", decodeObject(entry.Body).getText("error"))
}

func (c *checker) reportViolation(rule, detail string, evidence ...*Entry) {
	if c.Violations[rule]++; c.Violations[rule] > maxExamplesPerRule {
		return
	}
	for _, entry := range evidence {
		detail += fmt.Sprintf("\n      %s..%s %s %s %s %s seq=%d min=%v -> %d %s %v", formatTime(entry.Start), formatTime(entry.End),
			entry.Node, entry.Kind, entry.Method, entry.DID, entry.Seq, entry.MinRevs, entry.Status, entry.Error, entry.Headers)
		if decodeObject(entry.Body) != nil {
			detail += fmt.Sprintf(" %.300s", strings.TrimSpace(string(entry.Body)))
		}
	}
	c.Examples[rule] = append(c.Examples[rule], detail)
}

func (c *checker) observe(name register, seen observation) {
	c.observations[name] = append(c.observations[name], seen)
}

// checkRealTimeOrder decides linearizability without a search, because the
// signed chain fixes the order of writes: a request must see no older version
// than any that ended before it started, and a write must produce a newer one.
func (c *checker) checkRealTimeOrder(name register, observations []observation) {
	byEnd := slices.SortedFunc(slices.Values(observations), func(a, b observation) int { return cmp.Compare(a.entry.End, b.entry.End) })
	slices.SortFunc(observations, func(a, b observation) int { return cmp.Compare(a.entry.Start, b.entry.Start) })
	highest := observation{first: -1}
	for _, current := range observations {
		for ; len(byEnd) > 0 && byEnd[0].entry.End < current.entry.Start; byEnd = byEnd[1:] {
			if byEnd[0].first > highest.first {
				highest = byEnd[0]
			}
		}
		isStale := current.last < highest.first || (current.isWrite && current.last == highest.first)
		if isStale && !current.isPassive && highest.entry != nil {
			detail := fmt.Sprintf("%s on %s: version %d after version %d", name.did, name.scope, current.last, highest.first)
			c.reportViolation(name.rule, detail, highest.entry, current.entry)
		}
	}
	c.Counts["observations for "+name.rule] += len(observations)
}

// hasNoEffect reports whether the response promises that the request changed nothing.
func hasNoEffect(entry *Entry) bool {
	return entry.Status/100 == 4 || strings.Contains(string(entry.Body), "had no effect") || strings.Contains(entry.Error, "connection refused")
}

// String lists the counts, and then each violated rule with examples.
func (r Report) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(&text, "%9d %s\n", r.Counts[name], name)
	}
	for _, rule := range slices.Sorted(maps.Keys(r.Violations)) {
		fmt.Fprintf(&text, "VIOLATION of %q, %d times:\n    %s\n", rule, r.Violations[rule], strings.Join(r.Examples[rule], "\n    "))
	}
	fmt.Fprintf(&text, "%d rules violated\n", len(r.Violations))
	return text.String()
}
