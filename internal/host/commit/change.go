package commit

import (
	"context"
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/state"
)

// maxImportedRevisionLead is how far a revision from another host may be ahead of this host's
// clock and still be continued from. Consumers reject revisions that are further ahead.
const maxImportedRevisionLead = 4 * time.Minute

// Change is a command under construction that changes one account, with no other in flight for it.
// Account starts as a copy of the current account; set it to nil to leave the account as it is.
// A change of status or handle is announced by itself.
type Change struct {
	*state.Command
	// Current is the state before the change. For a new account, only its DID is set.
	Current *state.Repo
	// AnnounceIdentity emits an #identity event even if the handle is the same.
	AnnounceIdentity bool
	// SignHead adds an empty commit, signed with the changed account's key.
	SignHead bool
}

// Update applies the change that modify makes, unless modify fails, and returns the new state.
// did need not exist yet. modify holds up the account's writes, so it must not wait for the network.
func (c *Committer) Update(did ids.DID, modify func(*Change) error) (*state.Repo, error) {
	p, err := c.cache.acquire(did)
	if err != nil {
		return nil, err
	}
	defer c.cache.release(p)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.drain()
	current := c.store.GetRepo(did)
	if current == nil {
		current = &state.Repo{Account: &state.Account{DID: did}}
	}
	change := &Change{Command: state.NewCommand(current), Current: current}
	change.Account = current.Clone()
	if err := modify(change); err != nil {
		return nil, err
	}
	if err := c.completeChange(change); err != nil {
		return nil, err
	}
	if err := c.store.Execute(context.Background(), change.Command); err != nil {
		return nil, err
	}
	return c.store.GetRepo(did), nil
}

// completeChange adds the index rows and the events that follow from the new account.
func (c *Committer) completeChange(change *Change) error {
	if change.Account == nil {
		return nil
	}
	before, after, now := change.Current.Account, change.Account, c.Clock.Now()
	moveIndexRow(change.Command, state.HandleKey, before.Handle, after.Handle)
	moveIndexRow(change.Command, state.EmailKey, before.Email, after.Email)
	if change.AnnounceIdentity || before.Handle != after.Handle && !after.Deleted {
		change.emit(&firehose.Identity{DID: after.DID, Time: now, Handle: after.Handle})
	}
	if status := after.Status(); before.Version == 0 || status != before.Status() {
		change.emit(&firehose.Account{DID: after.DID, Time: now, Active: status == "", Status: status})
	}
	if change.SignHead {
		return c.signHead(change)
	}
	return nil
}

func (c *Change) emit(event firehose.Event) {
	c.Events = append(c.Events, state.Event{Frame: event.Append(nil)})
}

// moveIndexRow keeps a unique index of the command's DID up to date.
func moveIndexRow(command *state.Command, buildKey func(string) []byte, before, after string) {
	if before == after {
		return
	}
	if before != "" {
		command.Delete(buildKey(before))
	}
	if after != "" {
		command.Require(buildKey(after), nil)
		command.Set(buildKey(after), []byte(command.DID))
	}
}

func (c *Committer) signHead(change *Change) error {
	base := &state.Repo{Account: change.Account, Head: change.Current.Head}
	isFirst := !base.Commit.Defined()
	if isFirst {
		base.Storage = c.store.NewStorageID()
		change.ClaimStorage(base.Storage)
	}
	if floor := change.Account.RevisionFloor; floor != 0 {
		// A migration starts a new epoch, in which a revision below the imported one is valid.
		if base.Rev < floor || base.Rev.Time().Sub(c.Clock.Now()) > maxImportedRevisionLead {
			base.Rev = floor
		}
		change.Account.RevisionFloor = 0
	}
	built, err := c.sign(contents.NewTree(base.Head), base, nil, new(commitBuffers))
	if err != nil {
		return err
	}
	change.Head = newHead(base.Head, built.Head, nil, built.Nodes)
	if change.Account.Status() != "" {
		return nil
	}
	if built.Since == change.Current.Rev {
		change.Events = append(change.Events, c.encodeCommitEvent(nil, built))
	}
	if !isFirst {
		change.emit(built.NewSyncEvent(0, c.Clock.Now()))
	}
	return nil
}

// Replay applies a commit that was signed earlier, by this host or by a previous one. It checks that
// the commit is consistent and extends the head, and lets accept check its signature and the account.
// If publish is set, the commit's frame is added to this host's stream.
func (c *Committer) Replay(frame []byte, publish bool, accept func(*state.Repo, repo.Checked) error) error {
	decoded, err := firehose.Decode(frame)
	if err != nil {
		return err
	}
	event, isCommit := decoded.(*firehose.Commit)
	if !isCommit {
		return fmt.Errorf("the frame is a %T, expected a commit", decoded)
	}
	checked, err := repo.CheckCommit(event)
	if err != nil {
		return err
	}
	_, err = c.Update(event.DID, func(change *Change) error {
		if err := accept(change.Current, checked); err != nil {
			return err
		}
		if publish {
			change.Events = []state.Event{{Frame: frame, IsCommit: true}}
		}
		return c.applyChecked(change, checked)
	})
	return err
}

func (c *Committer) applyChecked(change *Change, checked repo.Checked) error {
	head := change.Current.Head
	if checked.PrevData != head.Data || checked.Commit.Rev <= head.Rev || checked.Commit.Prev.Defined() && checked.Commit.Prev != head.Commit {
		return fmt.Errorf("commit %s of %s does not extend the head %s", checked.CID, change.DID, head.Commit)
	}
	reader := contents.NewReader(c.store.Group.Reader())
	defer reader.Close()
	cached := contents.NewTree(head)
	tree := mst.NewTree(cached.NewSource(reader), head.Data)
	for _, op := range checked.Ops {
		var err error
		if op.Action == repo.ActionDelete {
			_, err = tree.Delete(op.Path)
		} else {
			_, err = tree.Put(op.Path, op.CID)
		}
		if err != nil {
			return err
		}
	}
	root, err := tree.Root()
	if err != nil {
		return err
	}
	if root != checked.Commit.Data {
		return fmt.Errorf("the operations of commit %s give the root %s, expected %s", checked.CID, root, checked.Commit.Data)
	}
	nodes := tree.Changes()
	change.Head = newHead(head, checked.Head, checked.Ops, nodes)
	change.Rows = cached.Advance(nil, change.Head, checked.Ops, nodes, false)
	return nil
}
