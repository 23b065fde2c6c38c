package records

import (
	"errors"
	"net/http"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/storage/replication"
)

func (s service) readOrigin(r *http.Request) (commit.Origin, error) {
	id := r.Header.Get(hostapi.RequestIDHeader)
	if len(id) > hostapi.MaxRequestIDBytes {
		return commit.Origin{}, xrpc.InvalidRequest("%s has %d bytes; the limit is %d", hostapi.RequestIDHeader, len(id), hostapi.MaxRequestIDBytes)
	}
	return commit.Origin{ID: id, ArrivalSeq: s.Store.Group.Events().LastSeq(), ConfirmedSeq: new(replication.GetConfirmedSeq(r)), Ticket: mutation.ReadTicket(r)}, nil
}

// confirmRejection has the member that received a request send it again if it was overtaken, or if a leader that had
// been deposed rejected it, since that leader may not have known of a blob or a handle.
func (s service) confirmRejection(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		termID := s.Store.GetTermID()
		rejection := handler(w, r)
		if errors.Is(rejection, commit.ErrOvertaken) {
			return s.RefuseOvertaken(r)
		}
		if rejection == nil || xrpc.ToError(rejection).Status >= http.StatusTooManyRequests {
			return rejection
		}
		if err := s.Store.WaitUntilCurrent(r.Context()); err != nil {
			return err
		}
		// A term that this member has not started precedes every write of another leader.
		if s.Store.GetTermID() != termID || !s.Store.Group.IsLeader() {
			return replication.ErrNotLeader
		}
		return rejection
	}
}
