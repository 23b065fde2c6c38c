package state

import (
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
)

// buildIncompleteKey returns the key of the last head at which a restore left an account without its later commits.
func buildIncompleteKey(did ids.DID) []byte { return MetadataKey("incomplete " + string(did)) }

// FenceIncomplete refuses the writes of the command's account, whose commits after head are lost.
func (c *Command) FenceIncomplete(head cid.CID) {
	if c.Account.Fenced = true; head.Defined() {
		c.Set(buildIncompleteKey(c.DID), []byte(head.String()))
	}
}

// LacksCommits reports whether account is still at the head of FenceIncomplete. An import or an activation replaces it.
func (s *Store) LacksCommits(account *Repo) (bool, error) {
	row, err := s.ReadRow(buildIncompleteKey(account.DID))
	return row != nil && string(row) == account.Commit.String(), err
}
