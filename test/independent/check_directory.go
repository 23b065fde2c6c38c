package independent

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
)

const (
	ruleDirectoryLinearizable = "directory is linearizable"
	ruleDirectoryDurable      = "directory keeps acknowledged operations"
	ruleSequence              = "a sequence number names one event"
)

type directoryOperation struct {
	seq             int64
	did, cid        string
	prev            string
	signingKey      string
	export          *Entry
	firstSeenAtTime int64 // The earliest end of a response that had it.
}

// checkDirectory builds each identity's log from the exports, and checks every exchange against it.
func (c *checker) checkDirectory() {
	bySeq := c.collectExports()
	sequence, byCID := slices.Sorted(maps.Keys(bySeq)), map[string]directoryOperation{}
	for _, seq := range sequence {
		operation := bySeq[seq]
		log, expectedPrev := c.identities[operation.did], ""
		if len(log) > 0 {
			expectedPrev = log[len(log)-1].cid
		}
		if operation.prev != expectedPrev {
			c.reportViolation(ruleDirectoryLinearizable, fmt.Sprintf("operation %d of %s forks its log", seq, operation.did), operation.export)
		}
		c.identities[operation.did], byCID[operation.cid] = append(log, operation), operation
	}
	wholeLog := register{ruleDirectoryLinearizable, "export", ""}
	for _, entry := range c.entries[kindDirectory] {
		own := register{ruleDirectoryLinearizable, "directory", entry.DID}
		switch operation, exists := byCID[entry.CID]; {
		case entry.Method == methodSubmit && entry.Status == http.StatusOK && !exists:
			c.reportViolation(ruleDirectoryDurable, "no export has "+entry.CID, entry)
		case entry.Method == methodSubmit && entry.Status == http.StatusOK:
			seen := observation{entry: entry, first: operation.seq, last: operation.seq, isWrite: true}
			c.observe(own, seen)
			c.observe(wholeLog, seen)
		case entry.Method == methodSubmit && exists && hasNoEffect(entry):
			c.reportViolation(ruleRefusal, "the directory has refused operation "+entry.CID, entry)
		case entry.Method == methodLastOperation && entry.Status == http.StatusNotFound:
			c.observe(own, observation{entry: entry})
		case entry.Method == methodLastOperation && entry.Status == http.StatusOK:
			if operation, exists = byCID[computeValueCID(decodeObject(entry.Body))]; !exists || operation.did != entry.DID {
				c.reportViolation(ruleDirectoryDurable, "no export has the returned operation", entry)
			}
			c.observe(own, observation{entry: entry, first: operation.seq, last: operation.seq})
			c.observe(wholeLog, observation{entry: entry, first: operation.seq, isPassive: true})
		case entry.Method == methodExport && entry.Status == http.StatusOK:
			c.checkExportPage(entry, sequence, wholeLog)
		}
	}
}

func (c *checker) collectExports() map[int64]directoryOperation {
	bySeq := map[int64]directoryOperation{}
	for _, entry := range c.entries[kindDirectory] {
		if entry.Method != methodExport || entry.Status != http.StatusOK {
			continue
		}
		for _, line := range decodeLines(entry.Body) {
			seq, content := line.getNumber("seq"), line.getObject("operation")
			if known, exists := bySeq[seq]; !exists {
				bySeq[seq] = directoryOperation{
					seq: seq, did: line.getText("did"), cid: computeValueCID(content), prev: content.getText("prev"),
					signingKey: content.getObject("verificationMethods").getText("atproto"), export: entry, firstSeenAtTime: entry.End,
				}
			} else if known.cid != line.getText("cid") {
				c.reportViolation(ruleSequence, fmt.Sprint("directory sequence number ", seq), known.export, entry)
			}
		}
	}
	return bySeq
}

func (c *checker) checkExportPage(entry *Entry, sequence []int64, wholeLog register) {
	index, _ := slices.BinarySearch(sequence, entry.Seq+1)
	lines, last := decodeLines(entry.Body), entry.Seq
	for offset, line := range lines {
		if last = line.getNumber("seq"); index+offset >= len(sequence) || sequence[index+offset] != last {
			c.reportViolation(ruleDirectoryLinearizable, fmt.Sprint("the export skips or repeats before ", last), entry)
			return
		}
	}
	c.observe(wholeLog, observation{entry: entry, first: last, last: last, isPassive: len(lines) == exportPageSize})
}
