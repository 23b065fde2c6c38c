package identities

import (
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
)

// findSourceStart returns the time at which the account's last epoch on another host began, or zero if it had none.
func (s *Service) findSourceStart(history plc.History) (start ids.TID) {
	var source plc.Data
	for _, accepted := range slices.Backward(history.Operations) {
		switch data := accepted.Data; {
		case start == 0 && s.namesThisHost(data):
		case start == 0 || data.Host() == source.Host() && data.SigningKey() == source.SigningKey():
			source, start = data, ids.NewTID(accepted.CreatedAt, 0)
		default:
			return start
		}
	}
	return min(start, 1) // The first commit can precede the first operation.
}
