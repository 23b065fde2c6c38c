package directory

import (
	"context"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/storage/replication"
)

// readVote returns this member's part of a quorum read, or its answer as a witness.
func (d *Directory) readVote(ctx context.Context, request plc.ExportRequest) (plc.ExportPage, error) {
	if err := d.CheckNotReplaced(ctx); err != nil {
		return plc.ExportPage{}, err
	}
	local, err := d.readLocalPage(ctx, request)
	if err == nil && local.witnessed.getMode() == witnessesOn {
		if page, err := d.readVoteAfter(ctx, d.WaitForElectorate, request); err != nil || page.Vote.IsSufficient {
			return page, err
		}
	}
	return d.readVoteAfter(ctx, d.WaitForOwnLog, request)
}

func (d *Directory) readVoteAfter(ctx context.Context, wait func(context.Context) (replication.Electorate, error), request plc.ExportRequest) (page plc.ExportPage, err error) {
	clientlimit.ReleaseTurn(ctx)
	wasCurrent := d.isCurrent()
	electorate, err := wait(ctx)
	if err == nil && !wasCurrent && d.isCurrent() { // The recovery may have committed entries during the wait.
		electorate, err = wait(ctx)
	}
	if err != nil {
		return page, err
	}
	if !d.isCurrent() {
		return page, d.newRecoveringError()
	}
	local, err := d.readLocalPage(ctx, request)
	page, witnessed := local.page, local.witnessed
	page.Linearizable = false
	page.Vote = &plc.Vote{
		ElectorateID: electorate.ID, MemberURL: electorate.MemberURL, VoterURLs: electorate.VoterURLs, HeadSeq: page.HeadSeq,
		IsSufficient: witnessed.getMode() == witnessesOn && !electorate.IsLeaving, WitnessModeVersion: witnessed.ModeVersion,
	}
	return page, err
}
