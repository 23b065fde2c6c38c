package state

import (
	"bytes"
	"encoding/binary"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
)

// The first byte of a key selects its table.
const (
	tableAccount     = 'a' // DID -> Account
	tableBlob        = 'b' // DID, 0, blob CID -> blob metadata
	tableCommitLink  = 'c' // event seq -> commitLink
	tableDetails     = 'd' // DID, 0 -> Details; the account's other private rows have that key as a prefix
	tableEmail       = 'e' // email address -> DID
	tableGarbage     = 'g' // StorageID -> nothing; marks storage that nothing refers to
	tableHead        = 'h' // DID -> Head
	tableInvite      = 'i' // invite code -> remaining uses
	tableSignup      = 'j' // DID -> Signup
	tableBlobObject  = 'l' // ID of an object in the archive -> whether a blob refers to it
	tableMetadata    = 'm' // name -> value
	tableHandle      = 'n' // handle -> DID
	tableExpiring    = 'o' // kind, 0, name -> time of expiry, JSON
	tablePreferences = 'p' // DID -> JSON
	tableRotation    = 'r' // DID -> nothing; marks a key rotation in progress
	tableStorage     = 's' // StorageID, then one of the subtables below
	tableChangeTime  = 'u' // DID -> the TID of the account's last change other than a commit, a sign-in or a refresh
	tableSeenAt      = 'v' // DID -> the time up to which notifications have been read
	tableTerm        = 't' // first event seq -> term ID
)

// Subtables of one StorageID.
const (
	subtableBlobReference = 'b' // blob CID, path -> CID of the record that had the reference
	subtableChunk         = 'c' // index -> part of a blob
	subtableNode          = 'n' // layer, first key of the node -> MST node
	subtableRecord        = 'r' // path -> record digest, record
)

// StorageID names a key range that holds the contents of one repository or one blob. Large contents
// are written under a new StorageID over many commands, and become visible when one row refers to it.
// It is the time of allocation in nanoseconds, so that bulk loads append to the key space.
type StorageID uint64

// Prefix returns the prefix of all keys of id.
func (id StorageID) Prefix() []byte { return buildIntegerKey(tableStorage, uint64(id), 0) }

func (id StorageID) buildKey(subtable byte, capacity int) []byte {
	return append(buildIntegerKey(tableStorage, uint64(id), 1+capacity), subtable)
}

// RecordKey returns the key of the record at path.
func (id StorageID) RecordKey(path string) []byte {
	return append(id.buildKey(subtableRecord, len(path)+1), path...)
}

// NodeKey returns the key of the MST node on layer whose first entry is firstPath.
func (id StorageID) NodeKey(layer int, firstPath string) []byte {
	return append(append(id.buildKey(subtableNode, len(firstPath)+2), byte(layer)), firstPath...)
}

// BlobReferencePrefix returns the prefix of every BlobReferenceKey of id.
func (id StorageID) BlobReferencePrefix() []byte { return id.buildKey(subtableBlobReference, 0) }

// BlobReferenceKey returns the key that says that the record at path referred to blob.
func (id StorageID) BlobReferenceKey(blob cid.CID, path string) []byte {
	return append(blob.Append(id.BlobReferencePrefix()), path...)
}

// ChunkKey returns the key of one chunk of a blob.
func (id StorageID) ChunkKey(index int) []byte {
	return binary.BigEndian.AppendUint32(id.buildKey(subtableChunk, 4), uint32(index))
}

// GarbageKey returns the key that marks id as unreferenced.
func (id StorageID) GarbageKey() []byte { return buildIntegerKey(tableGarbage, uint64(id), 0) }

// BlobPrefix returns the prefix of the keys of an account's blobs, or of all blobs if did is empty.
func BlobPrefix(did ids.DID) []byte {
	if did == "" {
		return []byte{tableBlob}
	}
	return append(buildTextKey(tableBlob, did), 0)
}

// BlobKey returns the key of a blob's metadata.
func BlobKey(did ids.DID, blob cid.CID) []byte { return blob.Append(BlobPrefix(did)) }

// BlobObjectKey returns the key of the row of a blob's object, or the prefix of all such keys if id is empty.
func BlobObjectKey(id []byte) []byte { return append([]byte{tableBlobObject}, id...) }

// ParseBlobKey is the inverse of BlobKey.
func ParseBlobKey(key []byte) (ids.DID, cid.CID, error) {
	did, blobBytes, _ := bytes.Cut(key[1:], []byte{0})
	blob, err := cid.FromBytes(blobBytes)
	return ids.DID(did), blob, err
}

// DetailsKey returns the key of an account's Details. It is a prefix of no other account's keys.
func DetailsKey(did ids.DID) []byte { return append(buildTextKey(tableDetails, did), 0) }

// EmailKey returns the key that maps a lowercase email address to a DID.
func EmailKey(email string) []byte { return buildTextKey(tableEmail, email) }

// HandleKey returns the key that maps a normalized handle to a DID.
func HandleKey(handle string) []byte { return buildTextKey(tableHandle, handle) }

// InviteKey returns the key of an invite code.
func InviteKey(code string) []byte { return buildTextKey(tableInvite, code) }

// InviteDetailsKey returns the key of the description of an invite code, which outlives its uses.
func InviteDetailsKey(code string) []byte { return MetadataKey("invite\x00" + code) }

// OperatorTokenKey returns the key of a named administration token.
func OperatorTokenKey(name string) []byte { return MetadataKey("operator\x00" + name) }

// MetadataKey returns the key of a value that belongs to the whole host.
func MetadataKey(name string) []byte { return buildTextKey(tableMetadata, name) }

// DirectoryCursorKey holds, in decimal, the sequence number up to which the host has followed the directory.
var DirectoryCursorKey = MetadataKey("directory-cursor")

// PreferencesKey returns the key of an account's preferences.
func PreferencesKey(did ids.DID) []byte { return buildTextKey(tablePreferences, did) }

// ViewerStateKey returns the key of what is derived from an account's preferences.
func ViewerStateKey(did ids.DID) []byte { return append(DetailsKey(did), 'v') }

// SeenAtKey returns the key of the time up to which an account has read its notifications.
func SeenAtKey(did ids.DID) []byte { return buildTextKey(tableSeenAt, did) }

func buildTextKey[Text ~string](table byte, text Text) []byte {
	return append(append(make([]byte, 0, 1+len(text)), table), text...)
}

func buildIntegerKey(table byte, value uint64, spareCapacity int) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9+spareCapacity), table), value)
}
