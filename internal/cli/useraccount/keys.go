package useraccount

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/credentials"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/platform/textfile"
)

// GetRotationKey returns the user's own rotation key of the selected account.
func (m *Manager) GetRotationKey(ctx context.Context) (signing.PrivateKey, error) {
	account, err := m.findAccount()
	if err != nil {
		return signing.PrivateKey{}, err
	}
	defer m.startKeyCheck(account)()
	key, found, err := m.selectRotationKey(ctx, account)
	if err == nil && !found {
		err = fmt.Errorf("%s has no current rotation key of %s; add one with `mumble account rotate-key --rotation-key`", m.Store.Path(), account.DID)
	}
	return key, err
}

func (m *Manager) selectRotationKey(ctx context.Context, account *credentials.Account) (key signing.PrivateKey, found bool, err error) {
	keys, err := m.Store.ReadRotationKeys()
	if err != nil {
		return key, false, err
	}
	history, err := m.getDirectory(account).FetchHistory(ctx, ids.DID(account.DID))
	if err != nil {
		return key, false, err
	}
	key, found = migration.SelectRotationKey(history, keys)
	return key, found, nil
}

// ImportRotationKey stores the private key in a file that `mumble account export-key` printed.
func (m *Manager) ImportRotationKey(path string) error {
	text, err := textfile.Read(path)
	if err != nil {
		return err
	}
	key, err := signing.ParsePrivateMultibase(strings.TrimSpace(string(text)))
	if err != nil { // The cause could quote the secret.
		return fmt.Errorf("%s does not hold a private key as `mumble account export-key` prints it", path)
	}
	return m.Store.AddRotationKey(key)
}

// RotateSigningKey has the host replace the key that signs the repository, and returns the new did:key.
func (m *Manager) RotateSigningKey(ctx context.Context) (string, error) {
	var output struct {
		SigningKey string `json:"signingKey"`
	}
	err := m.Use(func(session *client.Client) error {
		return session.Procedure(ctx, "social.mumble.server.rotateSigningKey", nil, &output)
	})
	return output.SigningKey, err
}

// ReplaceRotationKey gives the identity a new rotation key of the user's, ranked
// first, and returns its did:key. Without an earlier one the host must sign,
// for which a standard host needs plcToken.
func (m *Manager) ReplaceRotationKey(ctx context.Context, plcToken string) (string, error) {
	lock, err := m.Store.LockIdentity()
	if err != nil {
		return "", err
	}
	defer lock.Close()
	account, err := m.findAccount()
	if err != nil {
		return "", err
	}
	directory, did := m.getDirectory(account), ids.DID(account.DID)
	head, err := directory.FetchHead(ctx, did)
	if err != nil {
		return "", err
	}
	oldKey, hasOldKey, err := m.selectRotationKey(ctx, account)
	if err != nil {
		return "", err
	}
	newKey := signing.GenerateK256()
	if err := m.Store.AddRotationKey(newKey); err != nil {
		return "", err
	}
	replaceKey := func(current plc.Data) plc.Data {
		data := current.Clone()
		data.RotationKeys = slices.DeleteFunc(data.RotationKeys, func(key string) bool {
			return key == newKey.Public().DIDKey() || hasOldKey && key == oldKey.Public().DIDKey()
		})
		data.RotationKeys = slices.Insert(data.RotationKeys, 0, newKey.Public().DIDKey())
		return data
	}
	data := replaceKey(head.Data)
	var operation *plc.Operation
	if hasOldKey && slices.Contains(head.Data.RotationKeys, oldKey.Public().DIDKey()) {
		operation, err = plc.NewUpdate(head.CID, data, oldKey)
	} else {
		err = m.Use(func(session *client.Client) (err error) {
			operation, err = migration.RequestSignature(ctx, session, m.Network.HTTP(), data, plcToken, func() (string, error) {
				return m.ReadPassword("Password at " + account.Host + ": ")
			})
			return err
		})
	}
	if err != nil {
		return "", addTokenAdvice(err)
	}
	if operation.Prev != head.CID {
		return "", migration.ErrIdentityChanged
	}
	if err := directory.Submit(ctx, did, operation); err != nil {
		return "", err
	}
	return newKey.Public().DIDKey(), m.repeatNullifiedChange(ctx, account, operation, newKey, replaceKey)
}

// repeatNullifiedChange publishes again what the host changed while operation was in flight. The directory has no
// conditional write: it takes an operation of a higher key as a recovery, and nullifies the host's.
func (m *Manager) repeatNullifiedChange(
	ctx context.Context, account *credentials.Account, operation *plc.Operation, key signing.PrivateKey, change func(plc.Data) plc.Data,
) error {
	directory, did, hasRepeated := m.getDirectory(account), ids.DID(account.DID), false
	for {
		history, err := directory.FetchHistory(ctx, did)
		if err != nil {
			return fmt.Errorf("the key is replaced, but a change of the identity at the same time may be undone: %w", err)
		}
		index := slices.IndexFunc(history.Operations, func(accepted plc.AcceptedOperation) bool { return accepted.CID == operation.CID })
		if index < 1 || history.Operations[index-1].CID == operation.Prev {
			break
		}
		if operation, err = plc.NewUpdate(history.Head().CID, change(history.Operations[index-1].Data), key); err == nil {
			err = directory.Submit(ctx, did, operation)
		}
		if hasRepeated = true; err != nil {
			return fmt.Errorf("the key is replaced, but that has undone a change of the identity at the same time: %w", err)
		}
	}
	if !hasRepeated {
		return nil
	}
	return m.Use(func(session *client.Client) error { return migration.EndFence(ctx, session, m.Network.HTTP()) })
}

func addTokenAdvice(err error) error {
	if errors.Is(err, migration.ErrTokenRequired) {
		return fmt.Errorf("%w; run this command again with --plc-token CODE", err)
	}
	return err
}
