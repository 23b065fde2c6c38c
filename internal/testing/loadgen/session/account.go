package session

import (
	"context"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/transport"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// getFinalOutcome is Outcome for a request without a revision. An abandoned attempt may take effect after the
// acknowledged one, and so after later requests.
func getFinalOutcome(exchange *transport.Exchange) history.Outcome {
	if exchange.Retried {
		return history.Unknown
	}
	return exchange.Outcome()
}

func (s *Session) newStatusChange(id population.ID, previous, status string) *transport.Exchange {
	did, token := s.Population.DID(id), s.Population.Account(id).Token()
	switch {
	case status == workload.StatusTakendown || previous == workload.StatusTakendown:
		return transport.Procedure("com.atproto.admin.updateSubjectStatus").Authorize(s.AdminToken).SetJSON(map[string]any{
			"subject":  map[string]any{"$type": "com.atproto.admin.defs#repoRef", "did": did},
			"takedown": map[string]any{"applied": status == workload.StatusTakendown},
		})
	case status == workload.StatusDeleted:
		return transport.Procedure("com.atproto.server.deleteAccount").Authorize(token).
			SetJSON(map[string]any{"did": did, "password": s.Password, "token": s.Password})
	case status == workload.StatusDeactivated:
		return transport.Procedure("com.atproto.server.deactivateAccount").Authorize(token).SetJSON(map[string]any{})
	}
	return transport.Procedure("com.atproto.server.activateAccount").Authorize(token)
}

// ChangeStatus asks an account's host to replace the status previous, and measures the request under metric.
func (s *Session) ChangeStatus(metric string, scheduled time.Time, id population.ID, previous, status string) error {
	host, exchange := s.Host(id), s.newStatusChange(id, previous, status)
	defer exchange.Release()
	host.WriteLock.RLock()
	defer host.WriteLock.RUnlock()
	host.Do(exchange)
	if s.IsRecorded(id) {
		s.History.Record(history.Event{StatusChange: &history.StatusChange{
			Interval: exchange.Interval(scheduled), DID: s.Population.DID(id), Status: status, Outcome: getFinalOutcome(exchange),
		}})
	}
	if !exchange.OK() {
		s.Recorder.RecordFailure(metric, scheduled, exchange.Reason())
		return exchange.Failure()
	}
	s.Recorder.Record(metric, scheduled, exchange.Received.Sub(scheduled), 0)
	s.Population.Account(id).SetInactive(status != workload.StatusActive)
	return nil
}

// RotateSigningKey asks an account's host to publish a new signing key, which starts an identity epoch.
func (s *Session) RotateSigningKey(id population.ID) error {
	host, account := s.Host(id), s.Population.Account(id)
	exchange := transport.Procedure(hostapi.MethodRotateSigningKey).Authorize(account.Token())
	defer exchange.Release()
	host.WriteLock.RLock()
	defer host.WriteLock.RUnlock()
	host.Do(exchange)
	var rotated hostapi.RotatedKey
	err := exchange.Decode(&rotated)
	account.AdvanceHead(rotated.Commit.Rev)
	s.History.Record(history.Event{DirectoryOperation: &history.DirectoryOperation{
		Interval: exchange.Interval(time.Time{}), DID: s.Population.DID(id), Purpose: "rotateKey", Outcome: exchange.Outcome(), SigningKey: rotated.SigningKey,
	}})
	return err
}

// GetHostingStatus asks a host or a relay whether it serves an account, and at which revision.
func (s *Session) GetHostingStatus(ctx context.Context, service *transport.Service, id population.ID) (status RepoStatus, err error) {
	exchange := transport.Query("com.atproto.sync.getRepoStatus").Param("did", s.Population.DID(id))
	defer exchange.Release()
	if service.DoPersistently(ctx, exchange); exchange.ErrorName() != "RepoNotFound" {
		err = exchange.Decode(&status)
	}
	return status, err
}
