package directory

import (
	"context"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/storage/replication"
)

// readVote returns this member's part of a quorum read, or its answer as a witness.
func (d *Directory) readVote(ctx context.Context, request plc.ExportRequest) (plc.ExportPage, error) {
	if witnessed, err := (state{d.Reader()}).getWitnessState(); err == nil && witnessed.getMode() == witnessesOn {
		if page, err := d.readVoteAfter(ctx, d.WaitForElectorate, request); err != nil || page.Vote.IsSufficient {
			return page, err
		}
	}
	return d.readVoteAfter(ctx, d.WaitForOwnLog, request)
}

func (d *Directory) readVoteAfter(ctx context.Context, wait func(context.Context) (replication.Electorate, error), request plc.ExportRequest) (page plc.ExportPage, err error) {
	electorate, err := wait(ctx)
	if err != nil {
		return page, err
	}
	if !d.isCurrent() {
		return page, d.newRecoveringError()
	}
	var witnessed witnessState
	err = d.readLocal(func(current state) (err error) {
		if witnessed, err = current.getWitnessState(); err == nil {
			page, err = d.readExportPage(current, request)
		}
		return err
	})
	page.Linearizable = false
	page.Vote = &plc.Vote{
		ElectorateID: electorate.ID, MemberURL: electorate.MemberURL, VoterURLs: electorate.VoterURLs, HeadSeq: page.HeadSeq,
		IsSufficient: witnessed.getMode() == witnessesOn, WitnessGeneration: witnessed.Generation,
	}
	return page, err
}
