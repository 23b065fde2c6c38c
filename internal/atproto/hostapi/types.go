// Package hostapi defines the synchronization API of a host: wire types, limits, the framing of
// batch responses, and a client. Hosts and relays serve it; repository sync and tools call it.
//
// The package checks framing and size limits only. Callers verify signatures and hashes.
// A Client is safe for concurrent use; a SectionReader or SectionWriter is not.
package hostapi

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
)

// Method identifiers of the extensions.
const (
	MethodListChangedRepos = "social.mumble.sync.listChangedRepos"
	MethodGetHeads         = "social.mumble.sync.getHeads"
	MethodGetCommits       = "social.mumble.sync.getCommits"
	MethodGetRepos         = "social.mumble.sync.getRepos"
)

// Limits of the extensions. A request above a count limit fails with InvalidRequest.
const (
	// MaxListLimit and DefaultListLimit bound the page size of listChangedRepos.
	MaxListLimit     = 10_000
	DefaultListLimit = 1_000
	// MaxBatchSize is the number of repositories in one getHeads, getCommits or getRepos request.
	MaxBatchSize = 1_000
	// MaxBatchRequestBytes is the body size of those requests.
	MaxBatchRequestBytes = 1 << 20
	// MaxCommitsPerRepo is the longest run of commits that getCommits returns for one repository.
	MaxCommitsPerRepo = 10_000
)

// Statuses of an inactive repository. Other hosts may report other values.
const (
	StatusDeactivated = "deactivated"
	StatusTakendown   = "takendown"
	StatusDeleted     = "deleted"
	// StatusNotFound appears in batch responses for a DID that the server does not have.
	StatusNotFound = "notFound"
)

// Head is the latest commit of a repository and its status, read atomically.
// Rev and Commit are zero if the repository is deleted or not found.
type Head struct {
	DID    ids.DID `json:"did"`
	Rev    ids.TID `json:"rev,omitzero"`
	Commit cid.CID `json:"commit,omitzero"`
	Active bool    `json:"active"`
	Status string  `json:"status,omitempty"`
}

// SignedHead is a Head with the signed commit object, which a host sends only if Active is true.
// A relay sends it whenever it has it, and a view unless the host has hidden the account.
type SignedHead struct {
	Head
	Block Bytes `json:"block,omitempty"`
	// HasArrived, which a host sends in getHeads for an inactive account, says that no move to this host is pending.
	HasArrived bool `json:"hasArrived,omitempty"`
	// IsActiveOnHost, which a view sends in getHeads with StatusTakendown, says that the takedown is only the view's own.
	IsActiveOnHost bool `json:"activeOnHost,omitempty"`
	// MayBeLost, which a view sends in getHeads for an account that it has not fetched, says that it lacks more than recent sign-ups.
	MayBeLost bool `json:"mayBeLost,omitempty"`
	// StoredStatus, which a view sends in getHeads with StatusDesynchronized, is an inactive status that awaits the host's confirmation.
	StoredStatus string `json:"storedStatus,omitempty"`
	// LastImport is sent by a host in getHeads.
	LastImport Import `json:"lastImport,omitzero"`
	// LostRevs, which a host or a view sends in getHeads, holds revisions that a restore or an earlier move has skipped.
	LostRevs []RevRange `json:"lostRevs,omitempty"`
	// UnrestoredSince, which a host sends in getHeads for a did:web, is above every revision that a restore of that host has
	// skipped. The later ranges are those of activations.
	UnrestoredSince ids.TID `json:"unrestoredSince,omitzero"`
	// IsProvisional, which a host sends in getHeads, says that it may have lost the request's KnownRev. It will recover
	// that commit or sign above it, so the caller must not go back to this head.
	IsProvisional bool `json:"provisional,omitempty"`
}

// RevRange holds the revisions from First to Last, both included.
type RevRange struct {
	First ids.TID `json:"first"`
	Last  ids.TID `json:"last"`
}

// Import is the point at which a host continued an imported repository. Its history has no revision between Rev and NextRev.
// A did:web also has one for an activation without an import. Rev is then the head that the host had kept, or zero.
type Import struct {
	Rev     ids.TID `json:"rev"`     // Of the imported head.
	NextRev ids.TID `json:"nextRev"` // Of the host's first commit after it.
	// SourceStart, if it is known, is the time from which all revisions below NextRev belong to the epoch that the account left.
	SourceStart ids.TID `json:"sourceStart,omitzero"`
}

// ChangedRepos is one page of listChangedRepos.
type ChangedRepos struct {
	// Repos has each repository at most once, ordered by its latest change.
	Repos []Head `json:"repos"`
	// Cursor is always present. It resumes after this page, now or at any later time.
	Cursor string `json:"cursor"`
	// More is false if the page reached the latest change. A filtered page can be empty with More set.
	More bool `json:"more"`
	// Reset reports that the request's cursor is not from this host's history (the host was
	// restored or reinstalled), so this page starts a listing of all repositories.
	Reset bool `json:"reset,omitempty"`
	// IsFiltered means that Repos has only the active accounts with records in the requested collections.
	// OtherHashes then has AppendAccountHash of each other account of the page.
	IsFiltered  bool  `json:"filtered,omitempty"`
	OtherHashes Bytes `json:"otherHashes,omitempty"`
}

// DIDBatch is the input of getHeads.
type DIDBatch struct {
	DIDs []ids.DID `json:"dids"`
	// KnownRevs holds the caller's revisions of some of DIDs. A host that has lost one in a recovery signs above it.
	KnownRevs []KnownRev `json:"knownRevs,omitempty"`
}

// KnownRev is the revision that a consumer has stored. It can be from an earlier identity epoch.
type KnownRev struct {
	DID ids.DID `json:"did"`
	Rev ids.TID `json:"rev"`
}

// SignedHeads is the output of getHeads, in the order of the request.
type SignedHeads struct {
	Heads []SignedHead `json:"heads"`
}

// RepoBatch is the input of getRepos.
type RepoBatch struct {
	DIDs []ids.DID `json:"dids"`
	// MaxRecords, if positive, omits each repository with more records (ErrorTooLarge), so that
	// a large repository does not delay the rest of the batch.
	MaxRecords int64 `json:"maxRecords,omitempty"`
}

// CommitRange selects the commits of a repository with a revision above Since, up to its head.
// A zero Since selects the commits from the repository's first.
type CommitRange struct {
	DID   ids.DID `json:"did"`
	Since ids.TID `json:"since,omitzero"`
	// HeadOnly selects no commits, so that one request can also read signed heads and statuses.
	HeadOnly bool `json:"headOnly,omitempty"`
	// MaxBytes, if positive, lets the server omit the commits after the one that exceeds it.
	MaxBytes int64 `json:"maxBytes,omitempty"`
}

// CommitBatch is the input of getCommits.
type CommitBatch struct {
	Repos []CommitRange `json:"repos"`
	// MaxCommits, if positive, lowers MaxCommitsPerRepo for this request.
	MaxCommits int `json:"maxCommits,omitempty"`
}

// RepoStatus is the output of com.atproto.sync.getRepoStatus.
type RepoStatus struct {
	DID    ids.DID `json:"did"`
	Active bool    `json:"active"`
	Status string  `json:"status,omitempty"`
	Rev    ids.TID `json:"rev,omitzero"`
}

// LatestCommit is the output of com.atproto.sync.getLatestCommit.
type LatestCommit struct {
	CID cid.CID `json:"cid"`
	Rev ids.TID `json:"rev"`
}

// ListedRepo is one element of com.atproto.sync.listRepos. A missing Active means active.
type ListedRepo struct {
	DID    ids.DID `json:"did"`
	Head   cid.CID `json:"head"`
	Rev    ids.TID `json:"rev"`
	Active *bool   `json:"active,omitempty"`
	Status string  `json:"status,omitempty"`
}

// UnmarshalJSON implements json.Unmarshaler. It leaves each malformed field zero, so that one row cannot fail its page.
func (r *ListedRepo) UnmarshalJSON(data []byte) error {
	type plainRow ListedRepo
	if json.Unmarshal(data, (*plainRow)(r)) == nil {
		return nil
	}
	var fields struct{ DID, Head, Rev, Active, Status json.RawMessage }
	_ = json.Unmarshal(data, &fields)
	*r = ListedRepo{}
	_, _ = json.Unmarshal(fields.DID, &r.DID), json.Unmarshal(fields.Status, &r.Status)
	_, _ = json.Unmarshal(fields.Head, &r.Head), json.Unmarshal(fields.Rev, &r.Rev)
	if fields.Active != nil && json.Unmarshal(fields.Active, &r.Active) != nil {
		*r = ListedRepo{DID: r.DID} // Only the host can tell its status.
	}
	return nil
}

// ToHead converts the element to the form of listChangedRepos.
func (r ListedRepo) ToHead() Head {
	return Head{DID: r.DID, Rev: r.Rev, Commit: r.Head, Active: r.Active == nil || *r.Active, Status: r.Status}
}

// RepoList is one page of com.atproto.sync.listRepos. Cursor is empty on the last page.
type RepoList struct {
	Cursor string       `json:"cursor,omitempty"`
	Repos  []ListedRepo `json:"repos"`
}

// ServerDescription is the output of com.atproto.server.describeServer.
type ServerDescription struct {
	DID                  string   `json:"did"`
	AvailableUserDomains []string `json:"availableUserDomains"`
	InviteCodeRequired   bool     `json:"inviteCodeRequired"`
	BlobUploadLimit      int64    `json:"blobUploadLimit,omitempty"`
}

// Bytes is a byte string in the JSON form of the data model: {"$bytes": base64}.
type Bytes []byte

// MarshalJSON implements json.Marshaler.
func (b Bytes) MarshalJSON() ([]byte, error) {
	return b.AppendJSON(nil), nil
}

// AppendJSON appends the JSON form of b to dst.
func (b Bytes) AppendJSON(dst []byte) []byte {
	dst = append(dst, `{"$bytes":"`...)
	dst = base64.RawStdEncoding.AppendEncode(dst, b)
	return append(dst, `"}`...)
}

// UnmarshalJSON implements json.Unmarshaler. Padding is optional.
func (b *Bytes) UnmarshalJSON(data []byte) error {
	var object struct {
		Text string `json:"$bytes"`
	}
	if err := json.Unmarshal(data, &object); err != nil {
		return err
	}
	decoded, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(object.Text, "="))
	if err != nil {
		return fmt.Errorf("decode $bytes: %w", err)
	}
	*b = decoded
	return nil
}
