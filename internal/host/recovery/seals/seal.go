package seals

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
)

// Seal is the state of an account that no commit holds.
type Seal struct {
	// IssuedAt orders the seals of one history of an account.
	IssuedAt ids.TID
	// Rev is the highest revision that the account had at that time.
	Rev     ids.TID
	Account *state.Account
	Details []byte // The row at state.DetailsKey.
	// Extension is nil in a seal of e71e2c6.
	Extension *sealExtension
}

type sealExtension struct {
	// Incarnation is that of the host which wrote the seal.
	Incarnation ids.TID
	// Preferences is a row. If it did not fit in an encrypted seal, only PreferencesDigest is set.
	Preferences, PreferencesDigest []byte
}

// sealTimeStep is the minimum difference between the IssuedAt of two seals.
const sealTimeStep = 2

const integerBytes = 8

// trimVersion removes the copy of the version that a seal with branches ends with: their pairs, the base, their count, and a suffix.
func trimVersion(encrypted []byte) []byte {
	rest, hasSuffix := bytes.CutSuffix(encrypted, []byte("branches"))
	if !hasSuffix || len(rest) < 2*integerBytes {
		return encrypted
	}
	branchCount := binary.BigEndian.Uint64(rest[len(rest)-integerBytes:])
	if branchCount >= uint64(len(rest)/(2*integerBytes)) {
		return encrypted
	}
	return rest[:len(rest)-int(branchCount+1)*2*integerBytes]
}

func newCipher(secrets *state.Secrets, did ids.DID) (cipher.AEAD, error) {
	const keyBytes = 32
	key, err := hkdf.Key(sha256.New, secrets.RotationKey.Bytes(), nil, "mumble account seal 1 "+string(did), keyBytes)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// decryptSeal fails unless the host with secrets has issued encrypted for did.
func decryptSeal(secrets *state.Secrets, did ids.DID, encrypted []byte) (*Seal, error) {
	aead, err := newCipher(secrets, did)
	if err != nil {
		return nil, err
	}
	if encrypted = trimVersion(encrypted); len(encrypted) < integerBytes {
		return nil, fmt.Errorf("the seal has only %d bytes", len(encrypted))
	}
	plaintext, err := aead.Open(nil, nil, encrypted[integerBytes:], encrypted[:integerBytes])
	if err != nil {
		return nil, err
	}
	reader := dagcbor.NewReader(plaintext)
	seal := &Seal{
		IssuedAt: ids.TID(binary.BigEndian.Uint64(encrypted)),
		Rev:      ids.TID(reader.ReadInt()), Account: state.DecodeAccount(&reader), Details: reader.ReadBytes(),
	}
	if reader.Offset() < len(plaintext) {
		seal.Extension = &sealExtension{Incarnation: ids.TID(reader.ReadInt()), Preferences: reader.ReadBytes(), PreferencesDigest: reader.ReadBytes()}
	}
	return seal, reader.Finish()
}

// readStoredSeal returns the stored state of an account as a seal without Rev, or nil if the host has never had it.
func readStoredSeal(store *state.Store, did ids.DID) (*Seal, error) {
	stored := store.GetRepo(did)
	if stored == nil {
		return nil, nil
	}
	issuedAt, timeErr := store.ReadChangeTime(did)
	details, detailsErr := store.ReadRow(state.DetailsKey(did))
	preferences, err := store.ReadRow(state.PreferencesKey(did))
	seal := &Seal{IssuedAt: issuedAt, Account: stored.Account, Details: details, Extension: &sealExtension{Preferences: preferences}}
	return seal, errors.Join(timeErr, detailsErr, err)
}
