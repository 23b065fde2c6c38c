package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// With local witnesses, a change of an identity is neither acknowledged nor shown by a lookup until every voter has
// applied it. The vote of any one of them then suffices for an identity barrier.

const (
	witnessTimeout      = 3 * time.Second
	witnessPollInterval = time.Second
	// signUpWitnessTimeout only spares replicas a commit of an account that they do not know yet.
	signUpWitnessTimeout = time.Second
)

// The modes follow each other in a cycle.
const (
	witnessesOff = iota
	witnessesOn
	witnessesEnding // Changes still wait, because some voter may not have left witnessesOn.
	witnessModeCount
)

// witnessState is replicated. Only the leader's runWitnesses changes it.
type witnessState struct {
	ModeVersion int64 `json:"Generation"` // The number of changes of the mode.
	Seq         int64 // Every voter in witnessesOn has the entries up to here.
}

func (w witnessState) getMode() int64 {
	return w.ModeVersion % witnessModeCount
}

func (s state) getWitnessState() (witnessed witnessState, err error) {
	err = s.readFixed(witnessKey, &witnessed)
	return witnessed, err
}

// hasWitnesses implements replication.Config.AnswersWithoutQuorum. A leader with the flag may be turning the mode on.
func (d *Directory) hasWitnesses() bool {
	witnessed, err := state{d.Reader()}.getWitnessState()
	return err != nil || witnessed.getMode() != witnessesOff || d.config.LocalWitnesses
}

// checkWitnesses refuses a change that could not be acknowledged now.
func (d *Directory) checkWitnesses() error {
	if cause := d.witnessError.Load(); cause != nil && *cause != nil {
		return xrpc.Unavailable("with --local-witnesses, a change of an identity needs every member; the request had no effect: %v", *cause)
	}
	return nil
}

// waitForWitnesses returns once no barrier can miss the entry seq.
func (d *Directory) waitForWitnesses(ctx context.Context, seq int64) error {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	var readErr error
	err := d.pollUntil(ctx, func() bool {
		var witnessed witnessState
		witnessed, readErr = state{d.Reader()}.getWitnessState()
		return readErr != nil || witnessed.getMode() == witnessesOff || witnessed.Seq >= seq
	})
	if err != nil {
		return xrpc.Unavailable("entry %d is stored, but has not reached every member of the directory yet", seq)
	}
	return readErr
}

// waitUntilAcknowledgeable follows the acceptance, now or earlier, of an operation.
func (d *Directory) waitUntilAcknowledgeable(ctx context.Context, hash plc.DIDHash, operation *plc.Operation) error {
	seq, _, err := state{d.Reader()}.getIdentity(hash)
	switch {
	case err != nil:
	case operation.Prev.Defined():
		return d.waitForWitnesses(ctx, seq)
	case d.checkWitnesses() == nil:
		ctx, cancel := context.WithTimeout(ctx, signUpWitnessTimeout)
		defer cancel()
		_ = d.waitForWitnesses(ctx, seq) // A sign-up ends no epoch.
	}
	return err
}

// runWitnesses moves the mode to the configured one, and records what every voter has, while this member leads.
func (d *Directory) runWitnesses(ctx context.Context) error {
	defer d.witnessError.Store(nil)
	for ctx.Err() == nil {
		applied := d.machine.getAppliedChannel()
		current, stateErr := state{d.Reader()}.getWitnessState()
		headSeq, err := d.getHeadSeq()
		if err = errors.Join(stateErr, err); err != nil || current.getMode() == witnessesOff && !d.config.LocalWitnesses {
			return err
		}
		if next := d.advanceWitnessState(ctx, current, headSeq); next != current {
			if err := d.propose(ctx, &command{Witnessed: &next}); err != nil {
				return err
			}
		}
		delay := witnessPollInterval
		if current.Seq < headSeq || d.checkWitnesses() != nil {
			delay = statePollInterval
		}
		select {
		case <-applied:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return nil
}

func (d *Directory) advanceWitnessState(ctx context.Context, current witnessState, headSeq int64) witnessState {
	switch mode := current.getMode(); {
	case mode == witnessesOff:
		return witnessState{ModeVersion: current.ModeVersion + 1, Seq: headSeq}
	case mode == witnessesOn && !d.config.LocalWitnesses:
		return witnessState{ModeVersion: current.ModeVersion + 1, Seq: current.Seq}
	}
	seq, err := d.pollWitnesses(ctx, current.ModeVersion)
	if d.witnessError.Store(&err); err != nil {
		return current
	}
	if current.getMode() == witnessesEnding {
		current.ModeVersion++
	}
	return witnessState{ModeVersion: current.ModeVersion, Seq: max(current.Seq, seq)}
}

// pollWitnesses returns the last entry that all voters have, if they all have reached modeVersion.
func (d *Directory) pollWitnesses(ctx context.Context, modeVersion int64) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	if seq, err := d.getHeadSeq(); err != nil || d.CountMembers() == 1 {
		return seq, err
	}
	electorate, err := d.WaitForElectorate(ctx)
	if err != nil {
		return 0, err
	}
	d.node.Network.Trust(electorate.VoterURLs...)
	seqs := make([]int64, len(electorate.VoterURLs))
	var requests errgroup.Group
	for index, url := range electorate.VoterURLs {
		requests.Go(func() error {
			page, err := plc.Client{HTTP: d.node.Network.DirectHTTP(), BaseURL: url}.Export(ctx, plc.ExportRequest{Count: 1, AcceptsVote: true})
			if err != nil {
				return err
			}
			if vote := page.Vote; vote == nil || vote.MemberURL != url || vote.ElectorateID != electorate.ID || vote.WitnessModeVersion != modeVersion {
				return fmt.Errorf("%s has not applied the current membership and mode", url)
			}
			seqs[index] = page.Vote.HeadSeq
			return nil
		})
	}
	if err := requests.Wait(); err != nil {
		return 0, err
	}
	return slices.Min(seqs), nil
}
