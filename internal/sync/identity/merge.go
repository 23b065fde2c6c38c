package identity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
)

// verificationChunkSize is the number of operations that one goroutine verifies in a batch.
const verificationChunkSize = 128

var errPageOvertaken = errors.New("a concurrent read merged an entry that this filtered page omits")

// errDiskFull fails a read as an outage of the directory does, so that inputs wait and the staleness is reported.
var errDiskFull = errors.New("the disk has no room for the directory's new operations")

// candidate is an entry of the replica's slots, with the results of the work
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

// mergePage applies the entries of page that the replica lacks.
func (m *Replica) mergePage(ctx context.Context, page logPage) error {
	m.mergeMutex.Lock()
	defer m.mergeMutex.Unlock()
	current := m.database.getAnchor()
	if page.last.Seq < current.Seq {
		return nil // A read that was answered later has been merged.
	}
	// Concurrent reads may have advanced the replica since the page was requested, so compare again.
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
	if firstNew < len(page.entries) && m.disk.CheckCopy() != nil {
		return errDiskFull
	}
	tree, err := m.extendTree(ctx, current.Seq, page)
	if err != nil {
		return err
	}
	if firstNew < len(page.entries) || tree.Checkpoint != m.database.getTree().Checkpoint {
		advance := m.buildAdvance(page, tree)
		if m.keepsLog && !tree.Checkpoint.Defined() {
			advance.unsignedBlocks = encodeUnsignedBlocks(current.Seq, page.entries[firstNew:])
		}
		err := m.applyEntries(page.entries[firstNew:], advance)
		// A restored directory may need these entries from this node, so no barrier passes before they are durable.
		if err == nil && tree.Checkpoint.Defined() && (m.keepsLog || m.replacesRelays()) {
			err = m.database.sync()
		}
		if err != nil {
			m.reportStorageError(err)
			return err
		}
	}
	m.tail.extend(page)
	return nil
}

// forEachChunk calls visit concurrently for parts of candidates.
func forEachChunk(candidates []*candidate, visit func([]*candidate) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for chunk := range slices.Chunk(candidates, verificationChunkSize) {
		group.Go(func() error { return visit(chunk) })
	}
	return group.Wait()
}

// prepareEntries does the work that needs no stored state, unless it has been done, and returns the
// candidates of the replica's slots. It can run while an earlier page is merged.
func (m *Replica) prepareEntries(entries []logEntry) (candidates []*candidate) {
	var unprepared []*candidate
	for index := range entries {
		entry := &entries[index]
		if entry.candidate == nil && m.slots.Contains(entry.DID.Slot()) {
			entry.candidate = &candidate{entry: entry}
			unprepared = append(unprepared, entry.candidate)
		}
		if entry.candidate != nil {
			candidates = append(candidates, entry.candidate)
		}
	}
	_ = forEachChunk(unprepared, func(chunk []*candidate) error {
		for _, next := range chunk {
			next.parse()
		}
		findSigners(chunk) // Without a stored chain, that is those of genesis operations.
		return nil
	})
	return candidates
}

// applyEntries fails only if storage does. It skips and counts invalid operations.
func (m *Replica) applyEntries(entries []logEntry, advance *logAdvance) error {
	candidates := m.prepareEntries(entries)
	if err := forEachChunk(candidates, m.verifyCandidates); err != nil {
		return err
	}
	var updates []*update
	updateByDID := make(map[ids.DID]*update, len(candidates))
	for _, next := range candidates {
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
		m.lastOperationMs.Store(next.createdAt.UnixMilli())
		if !isListed {
			updateByDID[next.entry.DID], updates = target, append(updates, target)
		}
	}
	return m.database.write(updates, advance)
}

// buildAdvance returns the change of the stored log for a page that leads to tree.
func (m *Replica) buildAdvance(page logPage, tree signedTree) *logAdvance {
	advance, mergedSeq := &logAdvance{logPosition: logPosition{page.last, tree}}, m.Seq()
	var dispensableSeq int64
	if !m.keepsLog {
		dispensableSeq = max(page.last.Seq, page.headSeq) - maxRetainedEntries
		if page.last.Seq/trimInterval > mergedSeq/trimInterval {
			advance.trimmedSeq = min(dispensableSeq, page.last.Seq)
		}
	}
	if count := page.last.Seq - max(mergedSeq, dispensableSeq); count > 0 && tree.Checkpoint.Defined() {
		advance.block = encodeBlock(page, count)
	}
	return advance
}

func (c *candidate) parse() {
	if !c.entry.DID.IsPLC() {
		c.rejection = fmt.Errorf("%.100q is not a did:plc", c.entry.DID)
	} else if c.operation, c.createdAt, c.rejection = c.entry.Parse(); c.rejection == nil {
		c.state = extractState(c.operation)
	}
}

// verifyCandidates loads the stored chains, and finds the remaining signers according to them.
func (m *Replica) verifyCandidates(candidates []*candidate) (err error) {
	for _, next := range candidates {
		if next.rejection == nil {
			if next.stored, err = m.database.getRecord(next.entry.DID); err != nil {
				return err
			}
		}
	}
	findSigners(candidates)
	return nil
}

// findSigners sets each unknown signer that a candidate's stored chain authorizes.
func findSigners(candidates []*candidate) {
	queries := make([]plc.SignerQuery, len(candidates))
	for index, next := range candidates {
		if queries[index].Signer = next.signer; next.signer == "" && next.rejection == nil {
			keys, _ := next.stored.chain.FindAuthorizedKeys(next.entry.DID, next.operation) // applyTo repeats this.
			queries[index] = plc.SignerQuery{Operation: next.operation, Keys: keys}
		}
	}
	plc.FindSigners(queries)
	for index, next := range candidates {
		next.signer = queries[index].Signer
	}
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
	target.noteOperation(c.state, c.operation, c.createdAt)
	target.advance(c.operation.CID, c.state)
	return nil
}
