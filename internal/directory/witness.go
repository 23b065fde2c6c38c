package directory

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	witnessTimeout = 4 * time.Second
	// signUpWitnessTimeout only spares mirrors a commit of an account that they do not know yet.
	signUpWitnessTimeout = 500 * time.Millisecond
)

// waitForWitnesses returns once every voter has the entry seq. A change of an identity is neither acknowledged nor
// shown by a lookup before that, so the vote of any one member suffices for an identity barrier.
func (d *Directory) waitForWitnesses(ctx context.Context, seq int64, isSignUp bool) error {
	timeout := witnessTimeout
	if isSignUp {
		timeout = signUpWitnessTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for d.CountMembers() > 1 && d.witnessedSeq.Load() < seq {
		select {
		case <-d.witnessRounds.DoChan("", d.pollWitnesses):
		case <-ctx.Done():
			if isSignUp {
				return nil
			}
			return xrpc.Unavailable("entry %d has not reached every member of the directory", seq)
		}
	}
	return nil
}

func (d *Directory) pollWitnesses() (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), witnessTimeout)
	defer cancel()
	electorate, err := d.WaitForOwnLog(ctx)
	if err != nil {
		return nil, err
	}
	seqs := make([]int64, len(electorate.VoterURLs))
	var requests errgroup.Group
	for index, url := range electorate.VoterURLs {
		requests.Go(func() error {
			page, err := plc.Client{HTTP: d.node.Network.DirectHTTP(), BaseURL: url}.Export(ctx, plc.ExportRequest{Count: 1, AcceptsVote: true})
			if page.Vote != nil {
				seqs[index] = page.Vote.HeadSeq
			}
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		sleep(ctx, copyRetryDelay)
		return nil, err
	}
	d.witnessedSeq.Store(slices.Min(seqs))
	return nil, nil
}
