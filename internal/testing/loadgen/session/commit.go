package session

import (
	"bytes"
	"encoding/base64"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/transport"
)

// MaxOperationsPerCommit is the protocol's limit.
const MaxOperationsPerCommit = 200

// NewCommit returns the request that applies operations: createRecord or deleteRecord for one, else applyWrites.
func (s *Session) NewCommit(id population.ID, operations []population.Operation) *transport.Exchange {
	nsid := "com.atproto.repo.applyWrites"
	if len(operations) == 1 {
		nsid = "com.atproto.repo.createRecord"
		if operations[0].Delete {
			nsid = "com.atproto.repo.deleteRecord"
		}
	}
	exchange := transport.Procedure(nsid).Authorize(s.Population.Account(id).Token())
	exchange.SetHeader(hostapi.RequestIDHeader, strconv.FormatUint(rand.Uint64(), 36))
	payload := append(s.Population.AppendDID(append(exchange.Payload, `{"repo":"`...), id), `",`...)
	if len(operations) == 1 {
		exchange.Payload = s.appendOperation(payload, id, operations[0], `,"record":`)
		return exchange
	}
	payload = append(payload, `"writes":[`...)
	for index, operation := range operations {
		if index > 0 {
			payload = append(payload, ',')
		}
		payload = append(append(append(payload, `{"$type":"com.atproto.repo.applyWrites#`...), getAction(operation)...), `",`...)
		payload = s.appendOperation(payload, id, operation, `,"value":`)
	}
	exchange.Payload = append(payload, `]}`...)
	return exchange
}

func getAction(operation population.Operation) string {
	if operation.Delete {
		return "delete"
	}
	return "create"
}

// appendOperation appends the fields of an operation and closes their object.
func (s *Session) appendOperation(payload []byte, id population.ID, operation population.Operation, recordField string) []byte {
	payload = append(append(payload, `"collection":"`...), operation.Key.Collection()...)
	payload = append(operation.Key.AppendRecordKey(append(payload, `","rkey":"`...)), '"')
	if !operation.Delete {
		payload = s.Population.AppendRecord(append(payload, recordField...), id, operation.Key, operation.Subject)
	}
	return append(payload, '}')
}

// FinishCommit interprets the response to NewCommit and records it in the history. An acknowledged commit has a
// revision. previousHead is the account's head before the request was sent.
func (s *Session) FinishCommit(
	exchange *transport.Exchange, id population.ID, operations []population.Operation, scheduled time.Time, previousHead ids.TID,
) (history.Outcome, ids.TID) {
	outcome := exchange.Outcome()
	var rev ids.TID
	if outcome == history.Acknowledged {
		rev, _ = ids.ParseTID(transport.FindString(exchange.Body(), "rev"))
		if rev == 0 && exchange.Retried {
			// The repeated deletion of a record that the first attempt deleted makes no commit.
			outcome = history.Unknown
		} else if rev <= previousHead {
			s.Recorder.RecordWrongAnswer("%s acknowledged a write of %s at revision %v, not after the acknowledged revision %v: %.300q",
				exchange.Member.Name, s.Population.DID(id), rev, previousHead, exchange.Body())
		}
	}
	if s.IsRecorded(id) {
		write := &history.Write{
			Interval: exchange.Interval(scheduled), DID: s.Population.DID(id), Node: exchange.Member.Name,
			Operations: s.DescribeOperations(id, operations), Outcome: outcome, Retried: exchange.Retried,
		}
		if outcome == history.Acknowledged {
			write.Receipt = ParseReceipt(exchange.Body())
		} else if err := exchange.Failure(); err != nil {
			write.Error = err.Error()
		}
		s.History.Record(history.Event{Write: write})
	}
	return outcome, rev
}

// DescribeOperations converts operations for a history.
func (s *Session) DescribeOperations(id population.ID, operations []population.Operation) []history.Operation {
	described := make([]history.Operation, len(operations))
	for index, operation := range operations {
		described[index] = history.Operation{Action: getAction(operation), Path: operation.Key.String()}
		if !operation.Delete {
			described[index].Record = s.Population.AppendRecord(nil, id, operation.Key, operation.Subject)
		}
	}
	return described
}

// ParseReceipt extracts the commit from the response to a write. Fields that the response lacks are empty.
func ParseReceipt(body []byte) *history.Receipt {
	_, commit, hasCommit := bytes.Cut(body, []byte(`"commit":`))
	if !hasCommit { // A repeated deletion makes no commit, and returns a head that includes the earlier attempt.
		_, commit, _ = bytes.Cut(body, []byte(`"head":`))
	}
	block, _ := base64.RawStdEncoding.AppendDecode(nil, bytes.TrimRight(transport.FindString(commit, "$bytes"), "="))
	return &history.Receipt{
		CID: string(transport.FindString(commit, "cid")), Rev: string(transport.FindString(commit, "rev")), Block: block,
	}
}

// Commit sends operations that the account's journal has begun, updates the journal and measures the request under
// metric. It returns the revision, or 0 if the commit was not acknowledged.
func (s *Session) Commit(metric string, scheduled time.Time, id population.ID, operations ...population.Operation) ids.TID {
	rev, _ := s.TryCommit(metric, scheduled, id, operations...) // The recorder has the failure.
	return rev
}

// TryCommit is Commit, and also returns an error if the host rejected the only attempt as invalid or unauthorized.
func (s *Session) TryCommit(metric string, scheduled time.Time, id population.ID, operations ...population.Operation) (rev ids.TID, rejection error) {
	account := s.Population.Account(id)
	previousHead := account.Head()
	exchange := s.NewCommit(id, operations)
	defer exchange.Release()
	exchange.IsBulk = s.Workload.HasBulkWrites(s.Population.Class(id).Name)
	host := s.Host(id)
	host.WriteLock.RLock()
	defer host.WriteLock.RUnlock()
	host.Do(exchange)
	outcome, rev := s.FinishCommit(exchange, id, operations, scheduled, previousHead)
	account.Finish(operations, outcome, rev, exchange.Retried)
	if exchange.Retried {
		s.Recorder.Add("writes_retried", 1)
	}
	// A repetition that finds its record proves that an earlier attempt succeeded, though not at which revision.
	// A host may refuse it only if it mixes creates with deletes.
	hasDelete := slices.ContainsFunc(operations, func(operation population.Operation) bool { return operation.Delete })
	if exchange.OK() || hasDelete && exchange.Retried && exchange.Err == nil && bytes.Contains(exchange.Body(), []byte("already exists")) {
		s.Recorder.Record(metric, scheduled, exchange.Received.Sub(scheduled), len(exchange.Payload))
	} else {
		s.Recorder.RecordFailure(metric, scheduled, exchange.Reason())
	}
	if exchange.Err == nil && !exchange.Retried && exchange.Status() >= http.StatusBadRequest && exchange.Status() < http.StatusTooManyRequests {
		rejection = exchange.Failure()
	}
	return rev, rejection
}

// NewGetRecord returns the request that reads a record from its host.
func (s *Session) NewGetRecord(id population.ID, key population.Key) *transport.Exchange {
	return transport.Query("com.atproto.repo.getRecord").Param("repo", s.Population.DID(id)).
		Param("collection", key.Collection()).Param("rkey", string(key.AppendRecordKey(nil)))
}
