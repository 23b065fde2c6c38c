package migration

import (
	"context"
	"errors"
	"net/http"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/sync/identity"
)

// copyHandleChange renames the account on the new host if its handle has changed since StepCreate. A refused handle
// only gives a warning, so that the old host cannot stop the move with one.
func (m *migration) copyHandleChange(ctx context.Context) error {
	if m.Source == nil || m.state.SourceHandle == "" {
		return nil
	}
	history, err := m.Directory.FetchHistory(ctx, m.DID)
	if err != nil {
		return err
	}
	head := history.Head().Data
	if _, err := identity.NormalizeHandle(head.Handle()); err != nil || head.Handle() == m.state.SourceHandle || head.Host() != m.state.SourceHost {
		return nil
	}
	server, err := hostapi.NewClient(m.HTTP, m.state.Destination.Host).DescribeServer(ctx)
	if err == nil {
		err = m.renameExistingAccount(ctx, history, server)
	}
	if failure, ok := errors.AsType[*client.Error](err); ok && failure.Status == http.StatusBadRequest || errors.Is(err, ErrHandleTaken) {
		m.addWarning("the handle changed to %s during the move, but stays %s on the new host: %v", head.Handle(), m.destination.Session().Handle, err)
	} else if err != nil {
		return err
	}
	m.state.Destination, m.state.SourceHandle, m.recommended = m.destination.Session(), head.Handle(), plc.Data{}
	return m.fetchCredentials(ctx)
}
