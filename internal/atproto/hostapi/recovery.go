package hostapi

import (
	"context"

	"mumble.social/mumble/internal/atproto/ids"
)

// MethodGetRecoveryData is the procedure by which a restored host reads what a relay has of a repository besides its stream.
const MethodGetRecoveryData = "social.mumble.relay.getRecoveryData"

// RecoveryRange is the input of getRecoveryData. It selects the data with a revision above Since.
type RecoveryRange struct {
	DID   ids.DID `json:"did"`
	Since ids.TID `json:"since,omitzero"`
}

// GetRecoveryData calls visitExport with a CAR file, unless the header has an Error, and then visitFrames with the
// unverified frames that the relay received from the host and did not republish at once, oldest first.
// The export and the frames of an inactive account require a service token of that account.
func (c Client) GetRecoveryData(ctx context.Context, selected RecoveryRange, visitExport, visitFrames SectionVisitor) error {
	visit := visitExport
	return c.visitSections(ctx, MethodGetRecoveryData, selected, []ids.DID{selected.DID, selected.DID}, func(header SectionHeader, data *SectionReader) error {
		err := visit(header, data)
		visit = visitFrames
		return err
	})
}
