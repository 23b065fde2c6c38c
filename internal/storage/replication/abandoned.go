package replication

import (
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication/forward"
)

// A client that abandons a request goes on to others, which the first must not undo if it was only delayed. The member
// that receives a request therefore checks before each attempt that its client still waits, and tells the leader as of when.

const (
	confirmedSeqHeader = "Mumble-Confirmed-Seq"
	// maxOvertakenAttempts bounds the work for a request that always conflicts with concurrent ones.
	maxOvertakenAttempts = 32
)

// OvertakenError has a request sent again at once, after another check of its client.
type OvertakenError = forward.OvertakenError

// IsOvertaken reports whether err wraps an OvertakenError.
func IsOvertaken(err error) bool {
	_, isOvertaken := errors.AsType[*OvertakenError](err)
	return isOvertaken
}

var errAbandoned = xrpc.Unavailable("the client closed its connection, and the request had no effect")

// confirmClient prepares an attempt of a request other than GET, or fails if its client has left.
func (g *Group) confirmClient(r *http.Request, ticket string) error {
	if r.Method == http.MethodGet {
		return nil
	}
	r.Header[confirmedSeqHeader] = []string{strconv.FormatInt(g.Events().LastSeq(), 10)}
	if delete(r.Header, forward.TicketHeader); ticket != "" {
		r.Header[forward.TicketHeader] = []string{ticket}
	}
	if daemon.HasClientDisconnected(r.Context()) {
		return errAbandoned
	}
	r.Body = confirmedBody{r.Body, r}
	return nil
}

// confirmedBody withholds the end of a body whose client has left, since the close arrives only after a large body.
type confirmedBody struct {
	io.ReadCloser
	request *http.Request
}

func (b confirmedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if err == io.EOF && daemon.HasClientDisconnected(b.request.Context()) {
		return 0, errAbandoned
	}
	return count, err
}

// GetTicket returns, in a handler of ForwardToLeader, the Ticket of the last OvertakenError of r, or "". The client of r
// was still waiting after that error.
func GetTicket(r *http.Request) string {
	if values := r.Header[forward.TicketHeader]; len(values) > 0 && r.Method != http.MethodGet {
		return values[0]
	}
	return ""
}

// GetConfirmedSeq returns, in a handler of ForwardToLeader, the seq of an event that preceded every request that the
// client sent after it abandoned r. A handler that would overwrite a later change returns an OvertakenError, so that the
// client is checked again. The result is math.MaxInt64 if there is no such condition.
func GetConfirmedSeq(r *http.Request) int64 {
	if values := r.Header[confirmedSeqHeader]; len(values) > 0 {
		if seq, err := strconv.ParseInt(values[0], 10, 64); err == nil {
			return seq
		}
	}
	return math.MaxInt64
}
