package reading

import (
	"bytes"
	"errors"
	"fmt"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/transport"
)

// GetReportedRev returns the revision that the Mumble-Repo-Rev header gives for an account, or 0.
func (s *Sender) GetReportedRev(exchange *transport.Exchange, id population.ID) ids.TID {
	_, rest, _ := bytes.Cut(exchange.Header("Mumble-Repo-Rev"), []byte(s.source.DID(id)+"="))
	rev, _ := ids.ParseTID(rest[:min(len(rest), ids.TIDLength)])
	return rev
}

// checkEnvelope is the check of every response, which neither decodes nor decompresses the body. It returns the
// reported revision of the subject, or 0 if the endpoint reports none.
func (s *Sender) checkEnvelope(exchange *transport.Exchange, request *Read) (ids.TID, error) {
	endpoint := request.Endpoint
	if exchange.OK() && !exchange.IsCompressed() {
		body := bytes.TrimSpace(exchange.Body())
		if !bytes.HasPrefix(body, []byte("{")) || !bytes.HasSuffix(body, []byte("}")) || !bytes.Contains(body, []byte(endpoint.field)) {
			return 0, fmt.Errorf("the body is not an object with %s: %.200q", endpoint.field, body)
		}
	}
	rev := s.GetReportedRev(exchange, request.Subject)
	if s.source.IsVolatile(request.Subject) {
		return rev, nil
	}
	if rev == 0 && endpoint.Subject == AboutViewer {
		rev, _ = ids.ParseTID(exchange.Header("Atproto-Repo-Rev"))
	}
	if !exchange.OK() {
		return rev, s.checkRefusal(exchange, request, rev)
	}
	hasOneSubject := endpoint.param != "uris" && endpoint.param != "actors" && !endpoint.isSelection
	if rev == 0 && (hasOneSubject || request.minRev != 0) {
		return 0, errors.New("no header reports the revision of the requested repository")
	}
	if lowest := max(request.minRev, s.source.GetLoadedRev(request.Subject)); rev != 0 && rev < lowest {
		return 0, fmt.Errorf("the reported revision %v is below %v, which was requested or reported earlier", rev, lowest)
	}
	return rev, nil
}

// checkRefusal accepts a block, and a post that need not exist at the reported revision.
func (s *Sender) checkRefusal(exchange *transport.Exchange, request *Read, rev ids.TID) error {
	switch exchange.ErrorName() {
	case "BlockedActor", "BlockedByActor":
		if request.Token != "" {
			return nil
		}
	case "NotFound":
		if request.Endpoint.Subject == AboutPost && s.source.GetPresence(request.Subject, request.Post, rev) != population.Present {
			return nil
		}
	}
	return fmt.Errorf("a valid request was refused at revision %v: %.200q", rev, exchange.Body())
}
