package repostate

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
)

// SyncState says how a stored repository relates to its host's copy.
type SyncState uint8

const (
	// Synchronized means that no missing commit is known.
	Synchronized SyncState = iota
	// Repairing means that the stored state is verified and may be shown, but is behind the host.
	Repairing
	// AwaitingHost means that the stored state belongs to an earlier identity epoch, or is an old disk's copy of an
	// account that has since written and become inactive. It must be withheld until the current host's head is verified.
	AwaitingHost
)

// String returns the state's name in social.mumble.view.getRepoStatus.
func (s SyncState) String() string {
	return [...]string{"synchronized", "repairing", "awaitingHost"}[s]
}

// AccountStatus is an account's hosting status, as its current host reports it.
type AccountStatus uint8

// The hosting statuses. StatusInactive stands for an absent or unknown reason.
const (
	StatusActive AccountStatus = iota
	StatusInactive
	StatusDeactivated
	StatusSuspended
	StatusTakendown
	StatusDeleted
)

var statusNames = [...]string{"", "", "deactivated", "suspended", "takendown", "deleted"}

// ParseAccountStatus converts the "active" and "status" fields of the protocol.
func ParseAccountStatus(active bool, name string) AccountStatus {
	if active {
		return StatusActive
	}
	for status := StatusDeactivated; status <= StatusDeleted; status++ {
		if statusNames[status] == name {
			return status
		}
	}
	return StatusInactive
}

// String returns the protocol's "status" field, which is empty for an active account.
func (s AccountStatus) String() string { return statusNames[s] }

// HostID identifies a host's normalized URL without a pointer.
type HostID uint64

// NewHostID returns the identifier of a normalized host URL.
func NewHostID(hostURL string) HostID {
	digest := sha256.Sum256([]byte(hostURL))
	return HostID(binary.BigEndian.Uint64(digest[:]))
}

// Head is everything that the Engine stores about one repository. It is comparable and
// pointer-free. The zero Head means that the repository is unknown.
type Head struct {
	// Rev, Commit and Data describe the last applied commit. Rev decreases only on leaving
	// AwaitingHost. Commit and Data are undefined if no content is stored: the account was inactive
	// when it was discovered (Rev is 0), or it was deleted.
	Rev    ids.TID
	Commit cid.CID
	Data   cid.CID

	// Epoch and Host are those of the latest identity given to the sink, and IdentityVersion
	// changes with any field of that identity.
	Epoch           cid.CID
	Host            HostID
	IdentityVersion uint64

	Status AccountStatus
	State  SyncState
}

// Exists reports whether the head is stored.
func (h Head) Exists() bool { return h.Epoch.Defined() }

// Active reports whether the account's host serves it.
func (h Head) Active() bool { return h.Status == StatusActive }

const (
	headFixedBytes = 3*8 + 2
	cidBytes       = 36
	// MaxHeadBytes bounds the binary encoding of a Head.
	MaxHeadBytes = headFixedBytes + 3*(1+cidBytes)
)

// Append appends the head's binary encoding to dst.
func (h Head) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(dst, uint64(h.Rev))
	dst = binary.BigEndian.AppendUint64(dst, uint64(h.Host))
	dst = binary.BigEndian.AppendUint64(dst, h.IdentityVersion)
	dst = append(dst, byte(h.Status), byte(h.State))
	for _, link := range [...]cid.CID{h.Commit, h.Data, h.Epoch} {
		if link.Defined() {
			dst = link.Append(append(dst, cidBytes))
		} else {
			dst = append(dst, 0)
		}
	}
	return dst
}

// DecodeHead decodes the head at the start of data, and returns the bytes after it.
func DecodeHead(data []byte) (head Head, rest []byte, err error) {
	if len(data) < headFixedBytes {
		return Head{}, nil, fmt.Errorf("stored head has %d bytes, expected at least %d", len(data), headFixedBytes)
	}
	head = Head{
		Rev:             ids.TID(binary.BigEndian.Uint64(data)),
		Host:            HostID(binary.BigEndian.Uint64(data[8:])),
		IdentityVersion: binary.BigEndian.Uint64(data[16:]),
		Status:          AccountStatus(data[24]),
		State:           SyncState(data[25]),
	}
	if head.Status > StatusDeleted || head.State > AwaitingHost {
		return Head{}, nil, fmt.Errorf("stored head has unknown status=%d or state=%d", data[24], data[25])
	}
	rest = data[headFixedBytes:]
	for _, link := range [...]*cid.CID{&head.Commit, &head.Data, &head.Epoch} {
		if len(rest) == 0 || len(rest) <= int(rest[0]) {
			return Head{}, nil, fmt.Errorf("stored head of %d bytes is truncated", len(data))
		}
		end := 1 + int(rest[0])
		if end > 1 {
			if *link, err = cid.FromBytes(rest[1:end]); err != nil {
				return Head{}, nil, fmt.Errorf("stored head: %w", err)
			}
		}
		rest = rest[end:]
	}
	return head, rest, nil
}
