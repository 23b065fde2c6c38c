package migration

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"time"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/backup"
)

// encryptionKeyID names a key that the reference PDS keeps for an account, and that must not outlive its stay.
const encryptionKeyID = "atproto_kem"

// ErrTokenRequired means that the old host has sent the user a code, which the next run needs as Config.PLCToken.
var ErrTokenRequired = errors.New("the host has sent a confirmation code to the account's email address")

// ErrIdentityChanged means that an operation which a host has signed would undo a change since the identity was read.
var ErrIdentityChanged = errors.New("the identity changed while the command ran, so nothing was published; run it again")

// fetchCredentials completes the observation with what the new host needs the identity to name.
func (m *migration) fetchCredentials(ctx context.Context) error {
	if m.recommended.SigningKey() == "" {
		if err := m.destination.Query(ctx, "com.atproto.identity.getRecommendedDidCredentials", nil, &m.recommended); err != nil {
			return err
		}
	}
	hostURL, head := m.state.Destination.Host, m.observation.History.Head().Data
	if !isHost(m.recommended, hostURL) || m.recommended.SigningKey() == "" {
		return fmt.Errorf("%s calls itself %q or offers no signing key; migrate to its public URL", hostURL, m.recommended.Host())
	}
	m.observation.IsNamed = isHost(head, hostURL) && head.SigningKey() == m.recommended.SigningKey()
	if m.Source == nil && !m.observation.IsNamed { // The run that created the account may have had a Source, or found the account.
		return m.checkRecovery()
	}
	return nil
}

// chooseMove prefers the user's key, because no key of the old host can nullify what a higher key has signed.
func (m *migration) chooseMove(ctx context.Context) error {
	if m.Source != nil && !m.state.Move.Prev.Defined() { // Later, this migration may have deactivated the account.
		m.recordSeenAt(ctx)
		if err := m.recordSourceStatus(ctx); err != nil {
			return err
		}
	}
	history := m.observation.History
	base := history.Head().Operation
	if m.Source == nil {
		base = findRecoveryBase(m.observation, m.getOwnerKey())
	}
	move := handover.Move{Prev: base.CID, Signer: m.getOwnerKey()}
	if !slices.Contains(base.Data.RotationKeys, move.Signer) {
		if err := m.copyHandleChange(ctx); err != nil {
			return err
		}
		operation, err := RequestSignature(ctx, m.Source, m.HTTP, m.buildData(base.Data), m.PLCToken, m.ReadSourcePassword)
		if err != nil {
			return err
		}
		m.state.Operation, move = operation, handover.Move{Prev: operation.Prev, Signer: history.FindSigner(operation)}
	}
	m.state.Move, m.state.IsFenced = move, false
	return m.SaveState(m.state)
}

// signMove returns the operation of the chosen move, and its predecessor.
func (m *migration) signMove(ctx context.Context) (operation, base *plc.Operation, err error) {
	if base = m.observation.History.FindOperation(m.state.Move.Prev); base == nil {
		return nil, nil, fmt.Errorf("the move follows operation %s, which the directory has not reported", m.state.Move.Prev)
	}
	if m.state.Move.Signer == m.getOwnerKey() {
		var data plc.Data
		if data, err = m.addLostRevs(ctx, m.nameKeptRev(m.buildData(base.Data), base, m.state.ImportedRev)); err == nil {
			operation, err = plc.NewUpdate(base.CID, data, m.RotationKey)
		}
	} else if operation = m.state.Operation; operation == nil {
		err = fmt.Errorf("the move must be signed with the rotation key %s", m.state.Move.Signer)
	}
	if err != nil {
		return nil, nil, err
	}
	return operation, base, operation.CheckLimits()
}

// fenceSource durably stops writes on the old host. On a Mumble host the account stays visible.
func (m *migration) fenceSource(ctx context.Context) error {
	// The new host has lost the key that the old host's operation names.
	if signed := m.state.Operation; signed != nil && m.Source != nil && signed.Data.SigningKey() != m.recommended.SigningKey() {
		m.state.Operation = nil
		if err := m.chooseMove(ctx); err != nil {
			return err
		}
	}
	operation, _, err := m.signMove(ctx)
	if err != nil || m.Source == nil {
		return err
	}
	host := xrpc.Client{HTTP: m.HTTP, BaseURL: m.Source.Session().Host}
	m.ReportProgress("Stopping writes on " + host.BaseURL)
	isFenced, err := handover.RequestFence(ctx, host, handover.FenceInput{DID: m.DID, Operation: operation, FreezeStatus: true})
	if err != nil {
		return err
	}
	m.recordSeenAt(ctx) // A fenced host refuses updateSeen, and a standard one refuses this read after the deactivation.
	if m.state.IsFenced = m.state.IsFenced || isFenced; isFenced {
		return m.recordSourceStatus(ctx)
	}
	if err := m.SaveState(m.state); err != nil {
		return err
	}
	return m.Source.Procedure(ctx, deactivateAccountNSID, struct{}{}, nil)
}

func (m *migration) publishMove(ctx context.Context) error {
	if m.state.Move.Signer == m.getOwnerKey() { // An operation that the old host has signed cannot change.
		if err := m.copyHandleChange(ctx); err != nil {
			return err
		}
	}
	if err := m.copyUntilUnchanged(ctx); err != nil {
		return err
	}
	operation, base, err := m.signMove(ctx)
	if err != nil {
		return err
	}
	if err := m.recordLateDeactivation(ctx); err != nil {
		return err
	}
	m.ReportProgress("Publishing the move in the directory")
	if err := m.recordRemovedKeys(base.Data, operation.Data, m.state.Move.Signer); err != nil {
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
// It names no kept revision, which is unknown before the last copy.
func (m *migration) buildData(current plc.Data) plc.Data {
	data, recommended := current.WithRotationKeys(m.listUserKeys()...), m.recommended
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
	return data.WithKeptRev(0)
}

// addLostRevs names the revisions that the repository had lost earlier, unless the new host will report them itself.
func (m *migration) addLostRevs(ctx context.Context, data plc.Data) (plc.Data, error) {
	reported, err := m.openBackup().ReadLostRevs()
	if err != nil || len(reported) == 0 {
		return data, err
	}
	if isMumble, err := isMumbleHost(ctx, m.HTTP, m.state.Destination); err != nil || isMumble {
		return data, err
	}
	var ranges []plc.RevRange
	for _, revs := range hostapi.MergeRevRanges(reported) {
		ranges = append(ranges, plc.RevRange(revs))
	}
	return data.WithLostRevs(ranges), nil
}

func (m *migration) listUserKeys() []signing.PublicKey {
	return append([]signing.PublicKey{m.RotationKey.Public()}, m.KeptRotationKeys...)
}

// recordRemovedKeys saves the state, because the keys are unknown once the operation is published.
func (m *migration) recordRemovedKeys(before, after plc.Data, signer string) error {
	// The operation nullifies any that follows before.
	for _, key := range slices.Concat(before.RotationKeys, m.observation.History.Head().Data.RotationKeys) {
		if !slices.Contains(after.RotationKeys, key) && !slices.Contains(m.state.RemovedRotationKeys, key) {
			m.state.RemovedRotationKeys = append(m.state.RemovedRotationKeys, key)
		}
	}
	if rank := slices.Index(before.RotationKeys, signer); rank > 0 {
		m.addWarning("for 72 hours, the holders of the rotation keys %v can undo this move", before.RotationKeys[:rank])
	}
	return m.SaveState(m.state)
}

// RequestSignature asks a host to sign an operation with its rotation key. Without a token, a Mumble
// host gets the password, and a standard host is asked to send one, and the result is ErrTokenRequired.
func RequestSignature(
	ctx context.Context, host *client.Client, httpClient *http.Client, data plc.Data, token string, readPassword func() (string, error),
) (*plc.Operation, error) {
	isMumble, err := isMumbleHost(ctx, httpClient, host.Session())
	if err != nil {
		return nil, err
	}
	if token == "" && (!isMumble || readPassword == nil) {
		return nil, cmp.Or(host.Procedure(ctx, "com.atproto.identity.requestPlcOperationSignature", nil, nil), ErrTokenRequired)
	}
	if token == "" {
		if token, err = readPassword(); err != nil {
			return nil, err
		}
	}
	input, err := json.Marshal(struct {
		plc.Data
		Token string `json:"token"`
	}{data, token})
	if err != nil {
		return nil, err
	}
	var output struct {
		Operation *plc.Operation `json:"operation"`
	}
	if err := backup.CallInOrder(ctx, host, "com.atproto.identity.signPlcOperation", "application/json", backup.NewBody(input), &output); err != nil {
		return nil, err
	}
	if output.Operation == nil || !reflect.DeepEqual(output.Operation.Data, data) {
		return nil, fmt.Errorf("%s signed an operation other than the requested one", host.Session().Host)
	}
	return output.Operation, nil
}
