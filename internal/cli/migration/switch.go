package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"time"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
)

// encryptionKeyID names a key that the reference PDS keeps for an account, and that must not outlive its stay.
const encryptionKeyID = "atproto_kem"

// ErrTokenRequired means that the old host has sent the user a code, which the next run needs as Config.PLCToken.
var ErrTokenRequired = errors.New("the host has sent a confirmation code to the account's email address")

// switchHost is one step, so that a resumed run stops writes again before it
// publishes, whatever happened on the old host in the meantime.
func (m *migration) switchHost(ctx context.Context) error {
	var recommended plc.Data
	if err := m.destination.Query(ctx, "com.atproto.identity.getRecommendedDidCredentials", nil, &recommended); err != nil {
		return err
	}
	if !isHost(recommended, m.state.Destination.Host) || recommended.SigningKey() == "" {
		return fmt.Errorf("%s calls itself %q or offers no signing key; migrate to its public URL", m.state.Destination.Host, recommended.Host())
	}
	history, err := fetchHistory(ctx, m.Directory, m.DID)
	if err != nil {
		return err
	}
	if head := history.getHead(); !isHost(head.Data, m.state.Destination.Host) || head.Data.SigningKey() != recommended.SigningKey() {
		if m.Source == nil { // The run that created the account may have had a Source, or found the account.
			if err := m.checkRecovery(history); err != nil {
				return err
			}
			head = history.findLatestWithKey(m.RotationKey.Public().DIDKey())
		}
		if err := m.publishMove(ctx, head, m.buildData(head.Data, recommended)); err != nil {
			return err
		}
	}
	return m.copyLateWrites(ctx)
}

func (m *migration) publishMove(ctx context.Context, head *plc.Operation, data plc.Data) error {
	operation, err := m.signMove(ctx, head, data)
	if err != nil {
		return err
	}
	if err := operation.CheckLimits(); err != nil {
		return err
	}
	if m.Source != nil {
		if err := m.fenceSource(ctx, data); err != nil {
			return err
		}
	}
	if err := m.copyData(ctx); err != nil {
		return err
	}
	m.ReportProgress("Publishing the move in the directory")
	if err := m.recordRemovedKeys(head.Data, data); err != nil {
		return err
	}
	sentAt, input := time.Now(), map[string]any{"operation": operation, "skipPreviousHost": true}
	submitErr := m.destination.Procedure(ctx, "com.atproto.identity.submitPlcOperation", input, nil)
	published, err := m.Directory.FetchHead(ctx, m.DID)
	if err != nil {
		return err
	}
	if published.CID != operation.CID {
		return cmp.Or(submitErr, fmt.Errorf("%s accepted the move, but the directory %s does not have it", m.state.Destination.Host, m.Directory.BaseURL))
	}
	m.OnPublished(operation, sentAt)
	return nil
}

// buildData returns the identity's state after the move. Entries that belong to neither host are kept.
func (m *migration) buildData(current, recommended plc.Data) plc.Data {
	data := current.WithRotationKeys(m.listUserKeys()...)
	for _, key := range recommended.RotationKeys {
		if !slices.Contains(data.RotationKeys, key) {
			data.RotationKeys = append(data.RotationKeys, key)
		}
	}
	delete(data.VerificationMethods, encryptionKeyID)
	maps.Copy(data.VerificationMethods, recommended.VerificationMethods)
	maps.Copy(data.Services, recommended.Services)
	if handle := recommended.Handle(); handle != "" {
		data = data.WithHandle(handle)
	}
	return data
}

func (m *migration) listUserKeys() []signing.PublicKey {
	return append([]signing.PublicKey{m.RotationKey.Public()}, m.KeptRotationKeys...)
}

// recordRemovedKeys saves the state, because the keys are unknown once the operation is published.
func (m *migration) recordRemovedKeys(before, after plc.Data) error {
	for _, key := range before.RotationKeys {
		if !slices.Contains(after.RotationKeys, key) && !slices.Contains(m.state.RemovedRotationKeys, key) {
			m.state.RemovedRotationKeys = append(m.state.RemovedRotationKeys, key)
		}
	}
	if rank := slices.Index(before.RotationKeys, m.RotationKey.Public().DIDKey()); rank > 0 {
		m.addWarning("for 72 hours, the holders of the rotation keys %v can undo this move", before.RotationKeys[:rank])
	}
	return m.SaveState(m.state)
}

// signMove prefers the user's key, because no key of the old host can nullify what a higher key has signed.
func (m *migration) signMove(ctx context.Context, head *plc.Operation, data plc.Data) (*plc.Operation, error) {
	if slices.Contains(head.Data.RotationKeys, m.RotationKey.Public().DIDKey()) {
		return plc.NewUpdate(head.CID, data, m.RotationKey)
	}
	if saved := m.state.Operation; saved != nil && saved.Prev == head.CID && reflect.DeepEqual(saved.Data, data) {
		return saved, nil
	}
	var err error
	if m.state.Operation, err = RequestSignature(ctx, m.Source, m.HTTP, data, m.PLCToken); err != nil {
		return nil, err
	}
	return m.state.Operation, m.SaveState(m.state)
}

// fenceSource durably stops writes on the old host. A Mumble host does so when
// it signs a move, and the account stays visible. Another host, or one that refuses
// to sign, must deactivate it.
func (m *migration) fenceSource(ctx context.Context, data plc.Data) error {
	m.ReportProgress("Stopping writes on " + m.Source.Session().Host)
	isMumble, err := isMumbleHost(ctx, m.HTTP, m.Source.Session())
	if err != nil {
		return err
	}
	if isMumble {
		_, err := RequestSignature(ctx, m.Source, m.HTTP, data, "")
		// A failure that another run may cure is no reason to hide the account.
		response, isResponse := errors.AsType[*client.Error](err)
		if !isResponse || response.Status >= http.StatusInternalServerError || response.Status == http.StatusTooManyRequests {
			return err
		}
	}
	return deactivateAccount(ctx, m.Source)
}

// copyLateWrites collects a write that a standard host authorized before the
// deactivation and committed after the last copy. A Mumble host has none.
func (m *migration) copyLateWrites(ctx context.Context) error {
	if m.Source == nil {
		return nil
	}
	probeCtx, cancel := context.WithTimeout(ctx, formerHostTimeout)
	defer cancel()
	isMumble, err := isMumbleHost(probeCtx, m.HTTP, m.Source.Session())
	if err == nil && !isMumble {
		if err = m.downloadData(ctx); err == nil {
			return m.uploadData(ctx)
		}
	}
	if err != nil && ctx.Err() == nil {
		m.addWarning("the old host could not be checked for writes that were in progress when it stopped accepting them: %v", err)
	}
	return ctx.Err()
}

// RequestSignature asks a host to sign an operation with its rotation key. A
// Mumble host accepts the session's refresh token in place of token. Without a
// token, a standard host is asked to send one, and the result is ErrTokenRequired.
func RequestSignature(ctx context.Context, host *client.Client, httpClient *http.Client, data plc.Data, token string) (*plc.Operation, error) {
	isMumble, err := isMumbleHost(ctx, httpClient, host.Session())
	if err != nil {
		return nil, err
	}
	if !isMumble && token == "" {
		return nil, cmp.Or(host.Procedure(ctx, "com.atproto.identity.requestPlcOperationSignature", nil, nil), ErrTokenRequired)
	}
	input := struct {
		plc.Data
		Token string `json:"token"`
	}{data, cmp.Or(token, host.Session().RefreshToken)}
	var output struct {
		Operation *plc.Operation `json:"operation"`
	}
	if err := host.Procedure(ctx, "com.atproto.identity.signPlcOperation", input, &output); err != nil {
		return nil, err
	}
	if output.Operation == nil || !reflect.DeepEqual(output.Operation.Data, data) {
		return nil, fmt.Errorf("%s signed an operation other than the requested one", host.Session().Host)
	}
	return output.Operation, nil
}
