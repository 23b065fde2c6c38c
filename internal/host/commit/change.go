package commit

import (
	"cmp"
	"context"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/state"
)

// maxImportedRevisionLead is how far a revision from another host may be ahead of this host's
// clock, and of the directory's, and still be continued from. Consumers reject revisions that are further ahead.
const maxImportedRevisionLead = 5 * time.Minute

// Change is a command under construction that changes one account, with no other in flight for it.
// Account starts as a copy of the current account; set it to nil to leave the account as it is.
// A change of status or handle is announced by itself.
type Change struct {
	*state.Command
	// Current is the state before the change. For a new account, only its DID is set.
	Current *state.Repo
	// AnnounceIdentity emits an #identity event even if the handle is the same.
	AnnounceIdentity bool
	// AnnounceStatus emits an #account event even if the status is the same.
	AnnounceStatus bool
	// SignHead adds an empty commit, signed with the changed account's key.
	SignHead bool
	// IsProvisional gives that commit the lowest possible revision, so that a commit which a relay returns later can replace it.
	IsProvisional bool
	// MinRev is a lower bound of that commit's revision.
	MinRev ids.TID
	// SourceStart is stored as that of hostapi.Import if SignHead continues an import.
	SourceStart ids.TID
	// StartsStay makes SignHead store a hostapi.Import even without an import, so that it reports the revisions that other hosts have signed.
	StartsStay bool
	// PublishHead emits a #sync event for Head, after the account's status.
	PublishHead bool
	// IsAssignment overtakes the account's earlier requests, even if the stored values stay the same.
	IsAssignment bool
	// IsDeactivation overtakes an earlier activation, even if the status stays the same.
	IsDeactivation bool
	// IsRecovery marks a change that repeats what a restored state has lost. It signs no head that SignHead does not ask for.
	IsRecovery bool

	store   *state.Store
	details *state.Details // Nil unless EditDetails was called.
}

// EditDetails returns the account's Details, which the change stores with whatever the caller makes of them.
func (c *Change) EditDetails() (*state.Details, error) {
	if c.details == nil {
		details, err := c.store.ReadDetails(c.DID)
		if err != nil {
			return nil, err
		}
		c.details = &details
	}
	return c.details, nil
}

// HasEditedDetails reports whether EditDetails has succeeded.
func (c *Change) HasEditedDetails() bool { return c.details != nil }

// Update applies the change that modify makes, unless modify fails, and returns the new state.
// The account's later commits wait until it is applied, which by default follows its upload to the archive.
// did need not exist yet. modify holds up the account's writes, so it must not wait for the network.
func (c *Committer) Update(did ids.DID, modify func(*Change) error) (*state.Repo, error) {
	p := c.cache.acquire(did)
	defer c.cache.release(p)
	return c.applyChange(p, Ticket{}, modify)
}

// UpdateWithTicket is Update for a client's request, which first waits for an earlier request's reservation of the account.
func (c *Committer) UpdateWithTicket(did ids.DID, ticket Ticket, modify func(*Change) error) (updated *state.Repo, err error) {
	p := c.cache.acquire(did)
	defer c.cache.release(p)
	err = c.RunWithTicket(did, ticket, func() error {
		updated, err = c.applyChange(p, ticket, modify)
		return err
	})
	return updated, err
}

func (c *Committer) applyChange(p *pipeline, ticket Ticket, modify func(*Change) error) (*state.Repo, error) {
	var updated *state.Repo
	change, err := func() (*Change, error) {
		p.changeGate.Lock()
		defer p.changeGate.Unlock()
		change, err := c.buildChange(p, ticket, modify)
		if err == nil {
			err = c.store.ApplyCommand(context.Background(), change.Command)
			updated = c.store.GetRepo(p.did)
		}
		return change, err
	}()
	if err == nil {
		err = c.store.WaitUntilDurable(context.Background(), change.Command)
	}
	if err != nil {
		return nil, err
	}
	return updated, nil
}

// buildChange first waits for the commits in flight. It requires p.changeGate.
func (c *Committer) buildChange(p *pipeline, ticket Ticket, modify func(*Change) error) (*Change, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.drain()
	current := p.loadRepo(c.store)
	change := &Change{Command: state.NewCommand(current), Current: current, store: c.store}
	change.Account = current.Clone()
	if err := modify(change); err != nil {
		return nil, err
	}
	if err := c.completeChange(change); err != nil {
		return nil, err
	}
	if len(change.Events) > 0 || change.isAccountChange() {
		c.changedPaths.add(p.did, accountWrites, c.store.Group.Events().LastSeq()+1, c.getFirstTime(ticket))
	}
	if change.IsDeactivation {
		c.changedPaths.add(p.did, deactivationWrites, c.store.Group.Events().LastSeq()+1, c.getFirstTime(ticket))
	}
	if change.IsRecovery {
		change.Durability = state.Recoverable
	}
	return change, nil
}

// completeChange adds the index rows and the events that follow from the new account.
func (c *Committer) completeChange(change *Change) error {
	if change.details != nil {
		if err := change.SetDetails(*change.details); err != nil {
			return err
		}
	}
	if _, hasNewDetails := change.FindRow(state.DetailsKey(change.DID)); hasNewDetails && change.Account == nil {
		change.Account = change.Current.Clone()
	}
	if change.Account == nil {
		return nil
	}
	before, after, now := change.Current.Account, change.Account, c.Clock.Now()
	moveIndexRow(change.Command, state.HandleKey, before.Handle, after.Handle)
	moveIndexRow(change.Command, state.EmailKey, before.Email, after.Email)
	if change.AnnounceIdentity || before.Handle != after.Handle && !after.IsDeleted() {
		change.emit(&firehose.Identity{DID: after.DID, Time: now, Handle: after.Handle})
	}
	if err := c.resumeDeferredSignature(change); err != nil {
		return err
	}
	statusIndex := len(change.Events) // The status precedes the commits that it allows.
	if change.SignHead {
		if err := c.signHead(change); err != nil {
			return err
		}
	} else if change.PublishHead || change.activatesUnpublishedHead() {
		head, err := repo.DecodeHead(cmp.Or(change.Head, &change.Current.Head).Block)
		if err != nil {
			return err
		}
		change.emit(head.NewSyncEvent(0, now))
	}
	if status := after.Status(); before.Version == 0 || status != before.Status() || change.AnnounceStatus || change.IsDeactivation {
		event := firehose.Account{DID: after.DID, Time: now, Active: status == "", Status: status, Rev: change.Current.Rev}
		change.Events = slices.Insert(change.Events, statusIndex, state.Event{Frame: event.Append(nil)})
	}
	if change.IsRecovery || !change.isAccountChange() {
		return nil
	}
	changedAt, err := c.store.ReadChangeTime(change.DID)
	change.SetChangeTime(c.Clock.NewRevision(changedAt))
	return err
}

// isAccountChange reports whether c does more to the account than a commit, a sign-in or a refresh.
func (c *Change) isAccountChange() bool {
	_, hasNewDetails := c.FindRow(state.DetailsKey(c.DID))
	_, hasNewPreferences := c.FindRow(state.PreferencesKey(c.DID))
	return c.IsAssignment || c.IsDeactivation || hasNewDetails || hasNewPreferences || c.Account != nil && c.Account.HasChangedSince(c.Current.Account)
}

// readChangedRow returns the value that key has after change.
func (c *Committer) readChangedRow(change *Change, key []byte) ([]byte, error) {
	if row, isWritten := change.FindRow(key); isWritten {
		return row, nil
	}
	return c.store.ReadRow(key)
}

// activatesUnpublishedHead reports whether the account becomes active at a head that has no #commit event, as after a
// key rotation while it was inactive. Relays need that head to link the following commits to the earlier ones.
func (c *Change) activatesUnpublishedHead() bool {
	isActivation := !c.IsRecovery && c.Current.Status() != "" && c.Account.Status() == ""
	return isActivation && c.Current.Commit.Defined() && c.Current.CommitSeq == 0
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
		if base.Rev < floor || c.Clock.measureLead(base.Rev) > maxImportedRevisionLead {
			base.Rev = floor
		}
		change.Account.RevisionFloor = 0
	}
	rev := max(c.Clock.NewRevision(base.Rev), change.MinRev)
	if change.IsProvisional {
		rev = base.Rev + 1
	} else if !isFirst && change.Current.RevisionFloor == 0 { // recordImport reports what an import skips.
		rev = c.markIfFirstAfterRestore(base.Rev, rev)
		if err := c.recordSkippedRevs(change.Command, base.Rev, rev); err != nil {
			return err
		}
	}
	if isFirst && change.IsRecovery {
		base.Rev, rev = 0, max(state.PlaceholderRev, base.Rev) // The commits of a deleted account must not return.
	}
	built, err := c.sign(contents.NewTree(base.Head), base, rev, nil, new(commitBuffers))
	if err != nil {
		return err
	}
	change.Head = newHead(base.Head, built.Head, nil, built.Nodes)
	if !isFirst && (change.Current.RevisionFloor != 0 || change.StartsStay) {
		if err := cmp.Or(c.recordImport(change), c.clearPendingImport(change)); err != nil {
			return err
		}
	}
	if change.Account.Status() != "" {
		return nil
	}
	if built.Since == change.Current.Rev {
		change.Events = append(change.Events, c.encodeCommitEvent(nil, built, nil))
	}
	if !isFirst {
		change.emit(built.NewSyncEvent(0, c.Clock.Now()))
	}
	return nil
}

func (c *Committer) clearPendingImport(change *Change) error {
	row, readErr := c.readChangedRow(change, state.DetailsKey(change.DID))
	details, err := state.DecodeDetails(row)
	if err := cmp.Or(readErr, err); err != nil || details.PendingImport == (state.PendingImport{}) {
		return err
	}
	details.PendingImport = state.PendingImport{}
	return change.SetDetails(details)
}

// recordImport stores that change.Head continues the imported head of change.Current.
func (c *Committer) recordImport(change *Change) error {
	lastImport := hostapi.Import{Rev: change.Current.Rev, NextRev: change.Head.Rev}
	if current := change.Current; current.RevisionFloor == 0 && current.RecordCount == 0 && current.Phase() == handover.MigratingIn {
		lastImport.Rev = 0 // The account starts empty, so it has no write of any earlier revision.
	}
	previous, err := c.store.ReadLastImport(change.DID)
	if previous.NextRev < change.SourceStart { // Otherwise the previous import was that of the move.
		lastImport.SourceStart = change.SourceStart
	} else if change.Current.RevisionFloor == 0 && !change.Current.IsFenced() {
		// The head continues this host's own stay, and the inherited ranges have what the previous import has skipped.
		lastImport.SourceStart = cmp.Or(previous.SourceStart, previous.NextRev)
	}
	change.SetLastImport(lastImport)
	return err
}
