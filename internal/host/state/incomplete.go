package state

import (
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/storage/store"
)

// buildIncompleteKey returns the key of the last head at which a restore left an account without its later commits.
func buildIncompleteKey(did ids.DID) []byte { return MetadataKey("incomplete " + string(did)) }

// noHead replaces that head if the restore recovered no commit at all.
const noHead = "none"

// PlaceholderRev is the revision of the empty head of such an account. Any commit that a relay returns later supersedes it.
const PlaceholderRev ids.TID = 1

// IsAwaitingFirstImport reports whether the account is moving to this host, and has only an empty head that was never published.
// Its previous host's commits can be below that head's revision.
func (r *Repo) IsAwaitingFirstImport() bool {
	isIncoming := r.IsFenced() && r.IsDeactivated() && r.OtherHost() != "" && !r.PendingSigningKey().Defined()
	if !isIncoming || r.RevisionFloor != 0 || r.RecordCount != 0 || r.CommitSeq != 0 {
		return false
	}
	head, err := repo.DecodeHead(r.Block)
	return err == nil && !head.Commit.Prev.Defined()
}

// FenceIncomplete refuses the writes and public reads of the account of c, whose commits after head are lost.
func (c *Command) FenceIncomplete(head cid.CID) error {
	if head.Defined() {
		c.Set(buildIncompleteKey(c.DID), []byte(head.String()))
	} else {
		c.Set(buildIncompleteKey(c.DID), []byte(noHead))
	}
	return c.Account.Apply(handover.CommitsLost{})
}

// ClearIncomplete completes an activation.
func (c *Command) ClearIncomplete() { c.Delete(buildIncompleteKey(c.DID)) }

// LacksCommits reports whether account is still at the head of FenceIncomplete. An import or an activation replaces it,
// but an import below PendingImport.FetchedRev lacks commits too.
func (s *Store) LacksCommits(account *Repo) (bool, error) {
	row, err := s.ReadRow(buildIncompleteKey(account.DID))
	if row == nil {
		return false, err
	}
	if details, err := s.ReadDetails(account.DID); err != nil || account.Rev < details.PendingImport.FetchedRev {
		return err == nil, err
	}
	if string(row) == noHead {
		return account.IsFenced() && account.RevisionFloor == 0 && account.RecordCount == 0, nil
	}
	return string(row) == account.Commit.String(), nil
}

// ListIncomplete returns the accounts for which LacksCommits may be true.
func (s *Store) ListIncomplete() ([]ids.DID, error) { return s.ListDIDs(buildIncompleteKey("")) }

// ListDIDs returns the DID that follows prefix in each key.
func (s *Store) ListDIDs(prefix []byte) (dids []ids.DID, err error) {
	err = store.Scan(s.Group.Reader(), store.PrefixBounds(prefix), func(key, _ []byte) error {
		dids = append(dids, ids.DID(key[len(prefix):]))
		return nil
	})
	return dids, err
}

// BuildFirstCommitKey returns the key of the CID of a first commit that a restore has recovered without an event, and that
// is therefore no placeholder.
func BuildFirstCommitKey(did ids.DID) []byte { return append(DetailsKey(did), 'F') }
