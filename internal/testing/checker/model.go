package checker

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/testing/checker/independent"
	"mumble.social/mumble/internal/testing/history"
)

func (c *checker) buildModel(ctx context.Context, a *account) {
	a.paths, a.byCollection, a.byEdge = make(map[string]*pathHistory), make(map[string][]string), make(map[edge][]string)
	a.signingKeys, a.finalHost = parseAuditLog(a.auditLog)
	a.hasUnrecordedCommits = c.populationReused || len(a.identityChanges) > 0
	var acknowledgements []observation
	for _, write := range a.writes {
		if hasReceipt(write) {
			a.acknowledged = append(a.acknowledged, write)
			acknowledgements = append(acknowledgements, observation{write.Interval, write.Node, write.Receipt.Rev})
		}
		a.hasUnrecordedCommits = a.hasUnrecordedCommits || isUncertain(write)
	}
	slices.SortStableFunc(a.acknowledged, func(x, y *history.Write) int { return strings.Compare(x.Receipt.Rev, y.Receipt.Rev) })
	a.floor = newRevisionFloor(acknowledgements)
	for _, write := range a.writes {
		c.addVersions(a, write)
	}
	c.loadExport(ctx, a)
	if c.populationReused {
		a.addInitialValues(ctx)
	}
	a.indexPaths()
	a.buildStatusPeriods()
	c.classifyIssued(a)
}

// isModeled reports whether the model knows the repository's content at rev.
func (c *checker) isModeled(a *account, rev string) bool {
	return rev != "" && !a.orphaned[rev] && a.forbidden[rev] == nil && (!c.populationReused || a.export != nil)
}

func hasReceipt(write *history.Write) bool {
	return write.Outcome == history.Acknowledged && write.Receipt != nil && write.Receipt.Rev != ""
}

func isUncertain(write *history.Write) bool {
	return write.Retried || write.Outcome != history.Failed && !hasReceipt(write)
}

func (c *checker) addVersions(a *account, write *history.Write) {
	if !hasReceipt(write) && !isUncertain(write) {
		return
	}
	for _, operation := range write.Operations {
		next := version{write: write, isUncertain: isUncertain(write), possibleAfter: a.floor.findBefore(write.Sent).Rev}
		if hasReceipt(write) {
			next.certainFrom = write.Receipt.Rev
		}
		if operation.Action != "delete" {
			next.record = parseRecord(operation.Record)
		}
		entry := a.paths[operation.Path]
		if entry == nil {
			entry = new(pathHistory)
			a.paths[operation.Path] = entry
		}
		entry.versions = append(entry.versions, next)
	}
}

func parseRecord(recordJSON []byte) record {
	var fields map[string]any
	link, err := independent.HashRecord(recordJSON)
	if err != nil || json.Unmarshal(recordJSON, &fields) != nil {
		return record{cid: anyCID}
	}
	return newRecord(link, fields)
}

func newRecord(link string, fields map[string]any) record {
	result := record{cid: link}
	result.displayName, _ = fields["displayName"].(string)
	switch subject := fields["subject"].(type) {
	case string:
		result.subject = subject
	case map[string]any:
		result.subject, _ = subject["uri"].(string)
	}
	if text, ok := fields["createdAt"].(string); ok {
		result.createdAt, _ = time.Parse(time.RFC3339Nano, text)
	}
	return result
}

func (c *checker) loadExport(ctx context.Context, a *account) {
	if a.finalExport == nil || len(a.signingKeys) == 0 {
		c.addViolation(ruleIncompleteHistory, a.did, nil, "the history lacks the account's final export or identity")
		return
	}
	if !a.finalExport.Active {
		return
	}
	var err error
	if a.export, err = independent.VerifyExport(ctx, a.finalExport.CAR, a.did, a.signingKeys[len(a.signingKeys)-1]); err != nil {
		c.addViolation(ruleLostWrite, a.did, nil, "the final export from %s is invalid: %v", a.finalExport.Node, err)
	}
}

// addInitialValues completes the model of a repository that an earlier run
// loaded. A record that this run never touched had its final value throughout.
func (a *account) addInitialValues(ctx context.Context) {
	for path, entry := range a.paths {
		wasCreated := slices.ContainsFunc(entry.versions, func(v version) bool {
			return slices.ContainsFunc(v.write.Operations, func(o history.Operation) bool { return o.Path == path && o.Action == "create" })
		})
		if !wasCreated {
			entry.initial = record{cid: anyCID, subject: anyCID}
		}
	}
	if a.export == nil {
		return
	}
	for path, link := range a.export.Records {
		if a.paths[path] == nil {
			fields, _ := a.export.DecodeRecord(ctx, path) // A record that does not decode has no subject.
			a.paths[path] = &pathHistory{initial: newRecord(link, fields)}
		}
	}
}

func (a *account) indexPaths() {
	for _, path := range slices.Sorted(maps.Keys(a.paths)) {
		entry := a.paths[path]
		slices.SortStableFunc(entry.versions, func(x, y version) int { return strings.Compare(x.certainFrom, y.certainFrom) })
		collection, _, _ := strings.Cut(path, "/")
		a.byCollection[collection] = append(a.byCollection[collection], path)
		if subject := entry.describe().subject; subject != "" {
			a.byEdge[edge{collection, subject}] = append(a.byEdge[edge{collection, subject}], path)
		}
	}
}

// describe returns the path's first value, whose subject and time later updates keep.
func (p *pathHistory) describe() record {
	value := p.initial
	for _, v := range p.versions {
		if value.cid == "" {
			value = v.record
		}
	}
	return value
}

func (c *checker) classifyIssued(a *account) {
	a.orphaned, a.forbidden = make(map[string]bool), make(map[string]*history.Issued)
	for _, issued := range a.issued {
		if issued.Commit == nil {
			continue
		}
		if issued.Kind == "staleCommit" && !c.isIssuedAfterEpochEnd(a, issued) {
			a.orphaned[issued.Commit.Rev] = true
			continue
		}
		// A forged or altered copy of a real commit carries that commit's revision.
		if issued.Kind == "staleCommit" && a.findReceipt(issued.Commit.Rev) == nil {
			a.forbidden[issued.Commit.Rev] = issued
		}
		for _, operation := range issued.Operations {
			switch {
			case operation.Action == "delete":
			case issued.Kind != "staleCommit" && a.wasWrittenByFormerHost(operation.Path):
				a.forbidden[parseRecord(operation.Record).cid] = issued
			case a.paths[operation.Path] == nil:
				a.forbidden[operation.Path] = issued
			}
		}
	}
}

// wasWrittenByFormerHost reports whether a former host's commit decides if path may be shown. A forgery that
// reuses such a path forbids only its own record.
func (a *account) wasWrittenByFormerHost(path string) bool {
	return slices.ContainsFunc(a.issued, func(issued *history.Issued) bool {
		return issued.Kind == "staleCommit" && slices.ContainsFunc(issued.Operations, func(operation history.Operation) bool { return operation.Path == path })
	})
}

// isIssuedAfterEpochEnd reports whether the directory had acknowledged the end
// of the first epoch whose key signed the commit.
func (c *checker) isIssuedAfterEpochEnd(a *account, issued *history.Issued) bool {
	epochIndex := 0
	if commit, err := independent.DecodeCommit(issued.Commit.Block); err == nil {
		epochIndex = max(0, slices.IndexFunc(a.signingKeys, func(key string) bool { return independent.VerifySignature(commit, key) == nil }))
	}
	var endTimes []history.Time
	for _, change := range a.identityChanges {
		if change.Outcome == history.Acknowledged {
			endTimes = append(endTimes, change.Received)
		}
	}
	slices.Sort(endTimes)
	return epochIndex < len(endTimes) && issued.Time > endTimes[epochIndex]+c.getTolerance()
}
