package state

import (
	"context"
	"sync"
	"time"

	"mumble.social/mumble/internal/host/linger"
	"mumble.social/mumble/internal/storage/replication"
)

// Below saturation nearly every command would have its own fsync, messages, store batch and write to each subscriber,
// which cost as much as the rest of a commit. A busy host therefore holds commands briefly, and proposes them together.
// See journal/host-cost-per-commit.md.
const (
	lingerDuration = 5 * time.Millisecond
	// maxHeldBytes is about 32 commits, above which the shared costs are negligible.
	maxHeldBytes = 128 << 10
)

// Proposal is a command in flight.
type Proposal struct {
	batch *proposalBatch
	index int
}

type proposalBatch struct {
	proposals []*replication.Proposal
	submitted chan struct{} // Closed once proposals is complete.
}

// proposer passes commands to the group in order.
type proposer struct {
	group *replication.Group

	mutex  sync.Mutex
	policy linger.Policy
	open   *proposalBatch
	// The commands of open are concatenated in encoded, and end at endOffsets.
	encoded    []byte
	endOffsets []int
}

// Propose appends a command to the log. Commands are applied in the order of the calls.
// It retains no part of command, and does not wait for the archive, so it is only for commits and staged rows.
func (s *Store) Propose(command *Command) Proposal {
	p := &s.proposer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.open == nil {
		p.open = &proposalBatch{submitted: make(chan struct{})}
	}
	proposal := Proposal{batch: p.open, index: len(p.endOffsets)}
	p.encoded = command.encode(p.encoded)
	p.endOffsets = append(p.endOffsets, len(p.encoded))
	if !p.policy.ObserveRequest(time.Now(), lingerDuration) || len(p.encoded) >= maxHeldBytes {
		p.submitBatch()
	} else if proposal.index == 0 {
		time.AfterFunc(lingerDuration, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			if p.open == proposal.batch {
				p.submitBatch()
			}
		})
	}
	return proposal
}

// submitBatch requires p.mutex.
func (p *proposer) submitBatch() {
	start := 0
	for _, end := range p.endOffsets {
		p.open.proposals = append(p.open.proposals, p.group.ProposeEncoded(func(buffer []byte) []byte { return append(buffer, p.encoded[start:end]...) }))
		start = end
	}
	close(p.open.submitted)
	p.open, p.encoded, p.endOffsets = nil, p.encoded[:0], p.endOffsets[:0]
}

// Wait returns nil once the command is durable and applied. After an error other than
// ErrConflict, the command may still take effect.
func (p Proposal) Wait(ctx context.Context) error {
	select {
	case <-p.batch.submitted:
	case <-ctx.Done():
		return ctx.Err()
	}
	result, err := p.batch.proposals[p.index].Wait(ctx)
	conflict, _ := result.(error)
	if err != nil {
		return err
	}
	return conflict
}
