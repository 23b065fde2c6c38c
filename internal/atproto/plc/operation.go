package plc

import (
	"cmp"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
)

// Values of an operation's "type" field.
const (
	typeRegular   = "plc_operation"
	typeTombstone = "plc_tombstone"
	typeLegacy    = "create"
)

// MaxOperationBytes limits the DAG-CBOR encoding of a signed operation.
const MaxOperationBytes = 7500

const (
	didPrefix    = "did:plc:"
	didHashBytes = 15 // 24 base32 characters.
)

var didEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// ErrInvalidOperation is wrapped by every error that rejects an operation.
var ErrInvalidOperation = errors.New("invalid did:plc operation")

func newInvalidError(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalidOperation, fmt.Errorf(format, args...))
}

// wireOperation is the union of the three operation formats. A field that a
// format lacks is nil, so that an empty value and an absent one differ.
type wireOperation struct {
	Type                string             `json:"type"`
	RotationKeys        []string           `json:"rotationKeys,omitzero"`
	VerificationMethods map[string]string  `json:"verificationMethods,omitzero"`
	AlsoKnownAs         []string           `json:"alsoKnownAs,omitzero"`
	Services            map[string]Service `json:"services,omitzero"`
	SigningKey          *string            `json:"signingKey,omitzero"`
	RecoveryKey         *string            `json:"recoveryKey,omitzero"`
	Handle              *string            `json:"handle,omitzero"`
	Service             *string            `json:"service,omitzero"`
	Prev                *string            `json:"prev"`
	Signature           string             `json:"sig"`
}

// Operation is a well-formed signed operation. Whether its signature and
// position are valid depends on the history; see Chain. Callers must not
// modify its fields.
type Operation struct {
	CID  cid.CID
	Prev cid.CID // Undefined in a genesis operation.
	Data Data    // Zero in a tombstone. A legacy operation is converted.

	wire      wireOperation
	digest    [32]byte // SHA-256 of the encoding without the signature.
	signature []byte
	did       ids.DID // Set only in a genesis operation.
}

// NewGenesis returns the operation that creates an identity. key must be one
// of data.RotationKeys.
func NewGenesis(data Data, key signing.PrivateKey) (*Operation, error) {
	return NewUpdate(cid.CID{}, data, key)
}

// NewUpdate returns the operation that follows the operation prev. key must
// be one of that operation's rotation keys.
func NewUpdate(prev cid.CID, data Data, key signing.PrivateKey) (*Operation, error) {
	data = data.Clone()
	return signOperation(wireOperation{
		Type:                typeRegular,
		RotationKeys:        data.RotationKeys,
		VerificationMethods: data.VerificationMethods,
		AlsoKnownAs:         data.AlsoKnownAs,
		Services:            data.Services,
	}, prev, key)
}

// NewTombstone returns the operation that ends an identity.
func NewTombstone(prev cid.CID, key signing.PrivateKey) (*Operation, error) {
	return signOperation(wireOperation{Type: typeTombstone}, prev, key)
}

func signOperation(wire wireOperation, prev cid.CID, key signing.PrivateKey) (*Operation, error) {
	if prev.Defined() {
		wire.Prev = new(prev.String())
	}
	signature, err := key.Sign(sha256.Sum256(wire.encode(false)))
	if err != nil {
		return nil, err
	}
	wire.Signature = base64.RawURLEncoding.EncodeToString(signature)
	return newOperation(wire)
}

// ParseOperation parses the JSON form of a signed operation.
func ParseOperation(text []byte) (*Operation, error) {
	var wire wireOperation
	block, err := dagcbor.FromJSON(text)
	if err = cmp.Or(err, json.Unmarshal(text, &wire)); err != nil {
		return nil, newInvalidError("malformed JSON: %.200s", err)
	}
	operation, err := newOperation(wire)
	// json.Unmarshal ignores unknown, absent and null fields, and the case of names.
	if err == nil && operation.CID != cid.SumCBOR(block) {
		return nil, newInvalidError("a field is unknown, absent or null, for type %s", wire.Type)
	}
	return operation, err
}

func newOperation(wire wireOperation) (*Operation, error) {
	data, err := wire.convertToData()
	if err != nil {
		return nil, err
	}
	block := wire.encode(true)
	if len(block) > MaxOperationBytes {
		return nil, newInvalidError("size is %d bytes in DAG-CBOR, and the limit is %d", len(block), MaxOperationBytes)
	}
	operation := &Operation{CID: cid.SumCBOR(block), Data: data, wire: wire, digest: sha256.Sum256(wire.encode(false))}
	if operation.signature, err = decodeSignature(wire.Signature); err != nil {
		return nil, err
	}
	if wire.Prev == nil {
		hash := sha256.Sum256(block)
		operation.did = DIDHash(hash[:didHashBytes]).DID()
	} else if operation.Prev, err = cid.Parse(*wire.Prev); err != nil {
		return nil, newInvalidError("prev: %w", err)
	}
	return operation, nil
}

// decodeSignature accepts only the canonical encoding. Any other would let a
// third party change the operation's CID without invalidating it.
func decodeSignature(text string) ([]byte, error) {
	signature, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(signature) != signing.SignatureSize || base64.RawURLEncoding.EncodeToString(signature) != text {
		return nil, newInvalidError("sig %.100q is not %d bytes in canonical base64url", text, signing.SignatureSize)
	}
	return signature, nil
}

// convertToData checks that exactly the fields of the operation's type are present.
func (w *wireOperation) convertToData() (Data, error) {
	regularCount := countTrue(w.RotationKeys != nil, w.VerificationMethods != nil, w.AlsoKnownAs != nil, w.Services != nil)
	legacyCount := countTrue(w.SigningKey != nil, w.RecoveryKey != nil, w.Handle != nil, w.Service != nil)
	switch w.Type {
	case typeRegular:
		if regularCount != 4 || legacyCount != 0 {
			return Data{}, newInvalidError("type %s has exactly the fields rotationKeys, verificationMethods, alsoKnownAs, services, prev and sig", w.Type)
		}
		return Data{w.RotationKeys, w.VerificationMethods, w.AlsoKnownAs, w.Services}, nil
	case typeTombstone:
		if regularCount != 0 || legacyCount != 0 || w.Prev == nil {
			return Data{}, newInvalidError("type %s has exactly the fields prev, which is not null, and sig", w.Type)
		}
		return Data{}, nil
	case typeLegacy:
		if regularCount != 0 || legacyCount != 4 || w.Prev != nil {
			return Data{}, newInvalidError("type %s has exactly the fields signingKey, recoveryKey, handle, service, a null prev and sig", w.Type)
		}
		return w.convertLegacyFields(), nil
	}
	return Data{}, newInvalidError("type is %.40q, expected %s, %s or %s", w.Type, typeRegular, typeTombstone, typeLegacy)
}

func (w *wireOperation) convertLegacyFields() Data {
	handle, hostURL := *w.Handle, *w.Service
	for _, scheme := range []string{handlePrefix, "http://", "https://"} {
		handle = strings.TrimPrefix(handle, scheme)
	}
	if !strings.HasPrefix(hostURL, "http://") && !strings.HasPrefix(hostURL, "https://") {
		hostURL = "https://" + hostURL
	}
	return Data{
		RotationKeys:        []string{*w.RecoveryKey, *w.SigningKey},
		VerificationMethods: map[string]string{signingKeyID: *w.SigningKey},
	}.WithHandle(handle).WithHost(hostURL)
}

func countTrue(conditions ...bool) (count int) {
	for _, condition := range conditions {
		if condition {
			count++
		}
	}
	return count
}

// DID returns the identifier that a genesis operation creates, and "" for any other operation.
func (o *Operation) DID() ids.DID {
	return o.did
}

// IsTombstone reports whether the operation ends the identity.
func (o *Operation) IsTombstone() bool {
	return o.wire.Type == typeTombstone
}

// MarshalJSON returns the operation in the format in which it was signed.
func (o *Operation) MarshalJSON() ([]byte, error) {
	return json.Marshal(&o.wire)
}

// UnmarshalJSON implements json.Unmarshaler with ParseOperation.
func (o *Operation) UnmarshalJSON(text []byte) error {
	parsed, err := ParseOperation(text)
	if err != nil {
		return err
	}
	*o = *parsed
	return nil
}

// DIDHash is the 120 bits that a did:plc identifier encodes.
type DIDHash [didHashBytes]byte

// ParseDIDHash returns the hash in did, or false if did is not a did:plc.
func ParseDIDHash(did ids.DID) (hash DIDHash, ok bool) {
	const encodedLength = 24
	if len(did) != len(didPrefix)+encodedLength || !strings.HasPrefix(string(did), didPrefix) {
		return hash, false
	}
	var encoded [encodedLength]byte
	copy(encoded[:], did[len(didPrefix):])
	byteCount, err := didEncoding.Decode(hash[:], encoded[:])
	return hash, err == nil && byteCount == didHashBytes
}

// DID returns the identifier that encodes the hash.
func (h DIDHash) DID() ids.DID {
	return ids.DID(didPrefix + didEncoding.EncodeToString(h[:]))
}
