package identity

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/plc"
)

// verificationChunkSize is the number of operations that one goroutine verifies in a batch.
const verificationChunkSize = 128

var errPageOvertaken = errors.New("a concurrent read merged an entry that this filtered page omits")

// candidate is an entry of the mirror's slots, with the results of the work
// that does not depend on the other entries of its page.
type candidate struct {
	entry     *logEntry
	operation *plc.Operation
	createdAt time.Time
	state     Identity
	stored    record
	signer    string // "" if unknown.
	rejection error
}

// mergePage applies the entries of page that the mirror lacks.
func (m *Mirror) mergePage(page logPage) error {
	m.mergeMutex.Lock()
	defer m.mergeMutex.Unlock()
	current := m.database.getAnchor()
	if page.last.Seq < current.Seq {
		return nil // A read that was answered later has been merged.
	}
	// Concurrent reads may have advanced the mirror since the page was requested, so compare again.
	firstNew, found := slices.BinarySearchFunc(page.entries, current.Seq, func(entry logEntry, seq int64) int {
		return cmp.Compare(entry.Seq, seq)
	})
	switch {
	case current.Seq == 0:
	case !found && page.isFiltered:
		return errPageOvertaken
	case !found || page.entries[firstNew].getAnchor() != current:
		return newDivergenceError(current)
	default:
		firstNew++
	}
	if firstNew < len(page.entries) {
		if err := m.applyEntries(page.entries[firstNew:], page.last); err != nil {
			m.reportStorageError(err)
			return err
		}
	}
	m.tail.extend(page)
	return nil
}

// applyEntries fails only if storage does. It skips and counts invalid operations.
func (m *Mirror) applyEntries(entries []logEntry, last anchor) error {
	var candidates []candidate
	for index := range entries {
		if m.slots.Contains(entries[index].DID.Slot()) {
			candidates = append(candidates, candidate{entry: &entries[index]})
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for chunk := range slices.Chunk(candidates, verificationChunkSize) {
		group.Go(func() error { return m.verifyCandidates(chunk) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var updates []*update
	updateByDID := make(map[ids.DID]*update, len(candidates))
	for index := range candidates {
		next := &candidates[index]
		target, isListed := updateByDID[next.entry.DID]
		if !isListed {
			target = &update{record: next.stored, previous: next.stored.Identity}
		}
		if err := next.applyTo(&target.record); err != nil {
			m.metrics.invalidOperations.Inc()
			m.warnings.Do(func() { m.logger.Warn("skipped an invalid directory operation", "seq", next.entry.Seq, "error", err) })
			continue
		}
		m.metrics.mergedOperations.Inc()
		if !isListed {
			updateByDID[next.entry.DID], updates = target, append(updates, target)
		}
	}
	return m.database.write(updates, last)
}

// verifyCandidates parses operations and finds their signers according to the stored chains.
func (m *Mirror) verifyCandidates(candidates []candidate) (err error) {
	queries := make([]plc.SignerQuery, len(candidates))
	for index := range candidates {
		next := &candidates[index]
		if !next.entry.DID.IsPLC() {
			next.rejection = fmt.Errorf("%.100q is not a did:plc", next.entry.DID)
			continue
		}
		if next.operation, next.createdAt, next.rejection = next.entry.Parse(); next.rejection != nil {
			continue
		}
		if next.stored, err = m.database.getRecord(next.entry.DID); err != nil {
			return err
		}
		next.state = extractState(next.operation)
		keys, _ := next.stored.chain.FindAuthorizedKeys(next.entry.DID, next.operation) // applyTo repeats this.
		queries[index] = plc.SignerQuery{Operation: next.operation, Keys: keys}
	}
	plc.FindSigners(queries)
	for index := range candidates {
		candidates[index].signer = queries[index].Signer
	}
	return nil
}

// applyTo advances target, or leaves it unchanged if the operation is invalid.
func (c *candidate) applyTo(target *record) error {
	if c.rejection != nil {
		return c.rejection
	}
	if c.signer == "" { // Either the signature is wrong, or prev is in the same page.
		keys, _ := target.chain.FindAuthorizedKeys(target.DID, c.operation) // Append reports the same error.
		c.signer = c.operation.FindSigner(keys)
	}
	chain, _, err := target.chain.Append(target.DID, c.operation, c.signer, c.createdAt)
	if err != nil {
		return err
	}
	target.chain, target.Seq = chain, c.entry.Seq
	target.advance(c.operation.CID, c.state)
	return nil
}
