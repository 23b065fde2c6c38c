package migration

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/sync/identity"
)

// copyHandleChange renames the account on the new host if its handle or Account.Handle has changed since StepCreate. A refused handle
// only gives a warning, so that the old host cannot stop the move with one.
func (m *migration) copyHandleChange(ctx context.Context) error {
	if m.state.SourceHandle == "" && m.Account.Handle == "" {
		return nil
	}
	history, err := m.Directory.FetchHistory(ctx, m.DID)
	if err != nil {
		return err
	}
	head := history.Head().Data
	if base := findRecoveryBase(m.observation, m.getOwnerKey()); m.Source == nil && base != nil {
		head = base.Data // A recovery nullifies the later operations.
	} else if m.Source == nil {
		return nil
	}
	_, err = identity.NormalizeHandle(head.Handle())
	if isChanged := err == nil && head.Handle() != m.state.SourceHandle && head.Host() == m.state.SourceHost; !isChanged && m.Account.Handle == "" {
		return nil
	}
	server, err := hostapi.NewClient(m.HTTP, m.state.Destination.Host).DescribeServer(ctx)
	if err == nil {
		err = m.renameExistingAccount(ctx, history, server)
	}
	if failure, ok := errors.AsType[*client.Error](err); ok && failure.Status == http.StatusBadRequest || errors.Is(err, ErrHandleTaken) {
		m.addWarning("the handle changed to %s during the move, but stays %s on the new host: %v", cmp.Or(m.Account.Handle, head.Handle()), m.destination.Session().Handle, err)
	} else if err != nil {
		return err
	}
	if m.state.SourceHandle = ""; m.Account.Handle == "" {
		m.state.SourceHandle = head.Handle()
	}
	m.state.Destination, m.recommended = m.destination.Session(), plc.Data{}
	return m.fetchCredentials(ctx)
}
