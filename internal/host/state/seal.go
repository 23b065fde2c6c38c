package state

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
)

// Seal is the state of an account that no commit holds. The host publishes it encrypted and authenticated, and relays
// keep the latest, so a restored host recovers it without trusting them. See journal/host-restore.md.
type Seal struct {
	// IssuedAt orders the seals of one history of an account. Others can read only it and the result of GetVersion.
	IssuedAt ids.TID
	// Rev is the highest revision that the account had at that time.
	Rev     ids.TID
	Account *Account
	Details []byte // The row at DetailsKey.
	// Extension is nil before Format4.
	Extension *SealExtension
}

// Precedes reports whether the commit of rev is later than s. Rev alone does not show that, because a restored host that
// lacked commits issues seals with a lower one.
func (s *Seal) Precedes(rev ids.TID) bool { return rev > max(s.Rev, s.GetTime()) }

// SealTimeStep is the minimum difference between the IssuedAt of two seals. See DeriveSmallSeal.
const SealTimeStep = 2

// SealExtension holds the fields that Format4 adds to a Seal.
type SealExtension struct {
	// Generation is the result of ReadGeneration.
	Generation ids.TID
	// Preferences is a row. If it did not fit in an encrypted seal, only PreferencesDigest is set.
	Preferences, PreferencesDigest []byte
}

// GenerationKey is the key of the time of the host's last restore, as a TID.
var GenerationKey = MetadataKey("generation")

// ReadGeneration returns 0 for a host that has never been restored.
func (s *Store) ReadGeneration() (ids.TID, error) {
	row, err := s.ReadRow(GenerationKey)
	if row == nil {
		return 0, err
	}
	return ids.ParseTID(string(row))
}

// DigestPreferences returns SealExtension.PreferencesDigest for a row.
func DigestPreferences(row []byte) []byte {
	digest := sha256.Sum256(row)
	return digest[:]
}

// CompleteSeal sets the fields of seal that are rows.
func (s *Store) CompleteSeal(seal *Seal, readRow func(key []byte) ([]byte, error)) (err error) {
	did := seal.Account.DID
	if seal.Details, err = readRow(DetailsKey(did)); err != nil || !s.HasFormat(Format4) {
		return err
	}
	generation, generationErr := s.ReadGeneration()
	seal.Extension = &SealExtension{Generation: generation}
	if seal.Account.Deleted {
		return generationErr
	}
	seal.Extension.Preferences, err = readRow(PreferencesKey(did))
	return errors.Join(generationErr, err)
}

// estimateSize returns an upper bound of the encrypted size of s.
func (s *Seal) estimateSize() int {
	const overheadBytes = 256
	size := len(s.GetVersion().Append(s.Account.encode(nil))) + len(s.Details) + overheadBytes
	if s.Extension != nil {
		size += len(s.Extension.Preferences)
	}
	return size
}

func (e *SealExtension) replacePreferencesByDigest() *SealExtension {
	return &SealExtension{Generation: e.Generation, PreferencesDigest: DigestPreferences(e.Preferences)}
}

// LacksPreferences reports whether s has only their digest.
func (s *Seal) LacksPreferences() bool {
	return s.Extension != nil && len(s.Extension.PreferencesDigest) > 0
}

// DeriveSmallSeal returns the seal that a relay of format 3 keeps in the place of s, or nil if s will do. Its time directly
// precedes that of s, so that any other relay keeps s.
func (s *Seal) DeriveSmallSeal() *Seal {
	if s.Extension == nil || len(s.Extension.Preferences) == 0 || s.estimateSize() <= firehose.MaxSmallSealSize {
		return nil
	}
	small := *s
	small.IssuedAt, small.Details, small.Extension = s.IssuedAt-1, s.deriveSmallDetails(), s.Extension.replacePreferencesByDigest()
	return &small
}

const (
	tableSeal     = 'u' // DID -> IssuedAt of the seal that the account reflects
	sealTimeBytes = 8
)

// newSealCipher derives the account's key from a secret that every backup has.
func (s *Secrets) newSealCipher(did ids.DID) (cipher.AEAD, error) {
	const keyBytes = 32
	key, err := hkdf.Key(sha256.New, s.RotationKey.Bytes(), nil, "mumble account seal 1 "+string(did), keyBytes)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

func encodeSealTime(issuedAt ids.TID) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(issuedAt))
}

// EncryptSeal returns the value of firehose.Account.Seal.
func (s *Secrets) EncryptSeal(seal *Seal) ([]byte, error) {
	aead, err := s.newSealCipher(seal.Account.DID)
	if err != nil {
		return nil, err
	}
	plaintext := dagcbor.AppendBytes(seal.Account.encode(dagcbor.AppendInt(nil, int64(seal.Rev))), seal.Details)
	var version firehose.SealVersion // Format 3 cannot read one.
	if extension := seal.Extension; extension != nil {
		if version = seal.GetVersion(); len(extension.Preferences) > 0 && seal.estimateSize() > firehose.MaxSealSize {
			extension = extension.replacePreferencesByDigest()
		}
		plaintext = dagcbor.AppendInt(plaintext, int64(extension.Generation))
		for _, field := range [][]byte{extension.Preferences, extension.PreferencesDigest} {
			plaintext = dagcbor.AppendBytes(plaintext, field)
		}
	}
	return version.Append(aead.Seal(encodeSealTime(seal.IssuedAt), nil, plaintext, encodeSealTime(seal.IssuedAt))), nil
}

// DecryptSeal fails unless this host issued encrypted for did.
func (s *Secrets) DecryptSeal(did ids.DID, encrypted []byte) (*Seal, error) {
	aead, err := s.newSealCipher(did)
	if err != nil {
		return nil, err
	}
	// The version is for relays. Details has an authenticated copy.
	if encrypted, _ = firehose.SplitSeal(encrypted); len(encrypted) < sealTimeBytes {
		return nil, fmt.Errorf("the seal has only %d bytes", len(encrypted))
	}
	plaintext, err := aead.Open(nil, nil, encrypted[sealTimeBytes:], encrypted[:sealTimeBytes])
	if err != nil {
		return nil, err
	}
	reader := dagcbor.NewReader(plaintext)
	seal := &Seal{
		IssuedAt: ids.TID(binary.BigEndian.Uint64(encrypted)),
		Rev:      ids.TID(reader.ReadInt()), Account: readAccount(&reader), Details: reader.ReadBytes(),
	}
	if reader.Offset() < len(plaintext) {
		seal.Extension = &SealExtension{
			Generation: ids.TID(reader.ReadInt()), Preferences: reader.ReadBytes(), PreferencesDigest: reader.ReadBytes(),
		}
	}
	return seal, reader.Finish()
}

// ReadSealTime returns IssuedAt of the seal that an account reflects, or 0 if it has none.
func (s *Store) ReadSealTime(did ids.DID) (ids.TID, error) {
	row, err := s.ReadRow(buildTextKey(tableSeal, did))
	if row == nil {
		return 0, err
	}
	return ids.TID(binary.BigEndian.Uint64(row)), nil
}

// ReadSeal returns the stored state of account as a seal without Rev.
func (s *Store) ReadSeal(account *Account) (*Seal, error) {
	issuedAt, err := s.ReadSealTime(account.DID)
	seal := &Seal{IssuedAt: issuedAt, Account: account}
	return seal, errors.Join(err, s.CompleteSeal(seal, s.ReadRow))
}

// ReadInactiveSealTime is ReadSealTime for an account that is inactive in the same snapshot, and otherwise returns 0.
func (s *Store) ReadInactiveSealTime(did ids.DID) (sealedAt ids.TID, err error) {
	err = s.View(func(snapshot pebble.Reader) error {
		row, _, err := store.Get(snapshot, buildTextKey(tableSeal, did))
		if row == nil {
			return err
		}
		current, err := ReadRepo(snapshot, did)
		if err == nil && current.Status() != "" {
			sealedAt = ids.TID(binary.BigEndian.Uint64(row))
		}
		return err
	})
	return sealedAt, err
}

// VisitSeals passes visit the current seals of the accounts whose DID sorts above after, until it returns store.ErrStopScan.
func (s *Store) VisitSeals(after string, visit func(*Seal) error) error {
	bounds := store.PrefixBounds([]byte{tableSeal})
	bounds.LowerBound = append(buildTextKey(tableSeal, after), 0)
	return s.View(func(snapshot pebble.Reader) error {
		return store.Scan(snapshot, bounds, func(key, issuedAt []byte) error {
			current, err := ReadRepo(snapshot, ids.DID(key[1:]))
			if err != nil {
				return err
			}
			seal := &Seal{IssuedAt: ids.TID(binary.BigEndian.Uint64(issuedAt)), Rev: max(current.Rev, current.RevisionFloor), Account: current.Account}
			err = s.CompleteSeal(seal, func(key []byte) ([]byte, error) {
				row, _, err := store.Get(snapshot, key)
				return row, err
			})
			if err != nil {
				return err
			}
			return visit(seal)
		})
	})
}

// ListPartlySealed returns the accounts whose seal of a format before Format4 is absent, or lacks their preferences.
func (s *Store) ListPartlySealed() (dids []ids.DID, err error) {
	err = store.Scan(s.Group.Reader(), store.PrefixBounds([]byte{tableAccount}), func(key, _ []byte) error {
		did := ids.DID(key[1:])
		sealedAt, sealErr := s.ReadSealTime(did)
		preferences, err := s.ReadRow(PreferencesKey(did))
		if sealedAt == 0 || preferences != nil {
			dids = append(dids, did)
		}
		return errors.Join(sealErr, err)
	})
	return dids, err
}

// SetSealTime stores the result of ReadSealTime for the command's account.
func (c *Command) SetSealTime(issuedAt ids.TID) {
	c.Set(buildTextKey(tableSeal, c.DID), encodeSealTime(issuedAt))
}

// FindRow returns the value that the command last writes at key, which is empty for a deletion.
func (c *Command) FindRow(key []byte) (value []byte, isWritten bool) {
	for _, row := range slices.Backward(c.Rows) {
		if bytes.Equal(row.Key, key) {
			return row.Value, true
		}
	}
	return nil, false
}

// NeedsNewSeal reports whether a differs from previous by more than a sign-in or a refresh, which are too frequent to publish.
func (a *Account) NeedsNewSeal(previous *Account) bool {
	compared := *a
	compared.Version, compared.Sessions = previous.Version, previous.Sessions
	return len(a.Sessions) < len(previous.Sessions) || !bytes.Equal(compared.encode(nil), previous.encode(nil))
}
