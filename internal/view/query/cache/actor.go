package cache

import (
	"math"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/accountid"
	"mumble.social/mumble/internal/view/query/render"
	"mumble.social/mumble/internal/view/viewstate"
)

// Actor is an account with its rendered profile. A DID that the view does not know has one too.
// The fields that every post view needs come first, to share a cache line with the block's header.
type Actor struct {
	Profile render.Profile
	Key     Key // HashDID of the account.
	// id is zero unless the account was Found when it was loaded. Any DID can be asked for, and no ID is ever freed.
	id accountid.ID
	// RevText is Account.Rev as text, if HasRev.
	RevText [ids.TIDLength]byte
	// HasRev reports that the stored state is a verified revision of the current identity epoch.
	HasRev  bool
	Visible bool
	Found   bool
	// IsUnconfirmed means that the view does not know yet whether the account exists, or what it holds.
	IsUnconfirmed bool
	// GateCount, BlockCount and ListBlockCount spare the reads of those records for the many accounts without any.
	GateCount, BlockCount, ListBlockCount int32

	Account       viewstate.Account
	mediaURL      string
	profileRecord []byte
	profileTime   int64
	profileCID    cid.CID
	// earlierRevs are the revisions that preceded Account.Rev in this epoch, newest first.
	earlierRevs [6]ids.TID
	// observedTime is when Account was set. Every later snapshot has the entries of its revision.
	observedTime clockTime
}

// Actor returns the account of did, or nil on a miss.
func (r *Reader) Actor(did ids.DID) *Actor {
	key := HashDID(did)
	actor := find[Actor](r, key.derive(roleActor, 0))
	if actor == nil {
		r.addMiss(key.derive(roleActor, 0), newActor(key, did, r.GetMediaURL()))
	}
	return actor
}

// Mark stands for the changes that the cache had applied at some time.
type Mark struct{ time clockTime }

// GetMark returns a mark that neither follows the read's snapshot, nor the time that lies age in the past.
func (r *Reader) GetMark(age time.Duration) Mark {
	return Mark{min(r.pin.time, readClock()-clockTime(age))}
}

// IsCoveredBy reports whether the account's revision is known to have been applied before mark.
func (a *Actor) IsCoveredBy(mark Mark) bool { return a.Found && a.observedTime < mark.time }

// GetMediaURL returns Config.MediaURL.
func (r *Reader) GetMediaURL() string { return r.instance.cache.config.MediaURL }

func newActor(didKey Key, did ids.DID, mediaURL string) *Actor {
	return &Actor{Key: didKey, mediaURL: mediaURL, Account: viewstate.Account{DID: did}}
}

// Source returns the account that wrote the record of item, or nil on a miss.
func (r *Reader) Source(item *Item) *Actor { return r.Actor(item.Source()) }

// LinkAuthor returns the account in the URI of link, or nil on a miss.
func (r *Reader) LinkAuthor(link *Link) *Actor {
	did, _ := bsky.SplitURI(link.URI)
	return r.Actor(did)
}

// RootAuthor is LinkAuthor of the root of a reply, whose gates every view of the reply needs.
func (r *Reader) RootAuthor(links *Links) *Actor {
	if actor := find[Actor](r, links.rootAuthor.derive(roleActor, 0)); actor != nil {
		return actor
	}
	return r.LinkAuthor(&links.Root)
}

// Author returns the account that wrote post, or nil on a miss. The post must be Found.
func (r *Reader) Author(post *Post) *Actor {
	if actor := find[Actor](r, post.author.derive(roleActor, 0)); actor != nil {
		return actor
	}
	did, _ := bsky.SplitURI(post.URI)
	return r.Actor(did)
}

// IsUnknown reports whether the view cannot say now which records the account has.
func (a *Actor) IsUnknown() bool {
	return a.IsUnconfirmed || a.Account.IsUnknown()
}

// IsInChain reports whether rev is known to be a revision of the current epoch, at or before the
// stored one. A false result proves nothing.
func (a *Actor) IsInChain(rev ids.TID) bool {
	return a.HasRev && rev != 0 && (rev == a.Account.Rev || slices.Contains(a.earlierRevs[:], rev) && !a.Account.LostRevs.Contains(rev))
}

func (a *Actor) kind() kind { return kindActor }

func (a *Actor) clone() cell { return new(*a) }

func (a *Actor) planQueries(plan *planner) {
	did := a.Account.DID
	plan.queryOwner(did, viewstate.Query{Kind: viewstate.QueryAccount, DID: did})
	plan.queryOwner(did, viewstate.Query{Kind: viewstate.QueryRecord, DID: did, Path: bsky.ProfilePath})
	plan.queryOwner(did, viewstate.Query{Kind: viewstate.QuerySourceCount, DID: did, Index: bsky.IndexGates})
	plan.queryOwner(did, viewstate.Query{Kind: viewstate.QuerySourceCount, DID: did, Index: bsky.IndexBlocks})
	plan.queryOwner(did, viewstate.Query{Kind: viewstate.QuerySourceCount, DID: did, Index: bsky.IndexListBlocks})
}

func (a *Actor) loadResult(query *viewstate.Query, result *viewstate.Result) {
	switch query.Kind {
	case viewstate.QueryAccount:
		a.IsUnconfirmed, a.Account.Withheld = result.IsUnconfirmed, result.IsUnconfirmed
		if result.Found {
			a.setAccount(result.Account)
		}
	case viewstate.QueryRecord:
		if result.Found {
			a.setProfileRecord(result.Record)
		}
		a.renderProfile()
	default:
		a.addToCount(query.Index, result.Count)
	}
}

func (a *Actor) finishLoad(accounts *accountid.Table) {
	if a.Found {
		a.id = accounts.Intern(a.Account.DID)
	}
}

// omitResult assumes that the account has the records that cannot be counted, so that reads look for them.
func (a *Actor) omitResult(query *viewstate.Query) bool {
	a.addToCount(query.Index, math.MaxInt32/2)
	return query.Kind == viewstate.QuerySourceCount
}

func (a *Actor) addToCount(index viewstate.IndexID, delta int64) {
	switch index {
	case bsky.IndexGates:
		a.GateCount += int32(delta)
	case bsky.IndexBlocks:
		a.BlockCount += int32(delta)
	case bsky.IndexListBlocks:
		a.ListBlockCount += int32(delta)
	}
}

func (a *Actor) applyEvent(event event) {
	account := &event.change.Account
	if event.change.HasSameIdentity {
		account = new(account.WithIdentityOf(&a.Account))
	}
	isStale := account.Handle != a.Account.Handle || account.Visible() != a.Visible
	a.setAccount(account)
	for index := range event.change.Records {
		if record := &event.change.Records[index]; record.Path == bsky.ProfilePath {
			a.setProfileRecord(record.GetVisibleRecord())
			isStale = true
		}
	}
	for index := range event.change.Entries {
		entry := &event.change.Entries[index]
		a.addToCount(entry.Index, getCountDelta(entry))
	}
	if isStale {
		a.renderProfile()
	}
}

func (a *Actor) setAccount(account *viewstate.Account) {
	previous := a.Account
	switch {
	case account.Epoch != previous.Epoch || !a.HasRev || account.Rev < previous.Rev:
		clear(a.earlierRevs[:])
	case account.Rev != previous.Rev:
		copy(a.earlierRevs[1:], a.earlierRevs[:])
		a.earlierRevs[0] = previous.Rev
	}
	a.Account = *account
	a.Account.DID = previous.DID
	a.Account.Handle = reuseIfEqual(previous.Handle, account.Handle)
	a.Account.Host = reuseIfEqual(previous.Host, account.Host)
	a.Account.Status = reuseIfEqual(previous.Status, account.Status)
	if account.LostRevs == previous.LostRevs {
		a.Account.LostRevs = previous.LostRevs
	}
	a.Account.Withheld = account.Withheld || a.IsUnconfirmed
	a.Found, a.observedTime = true, readClock()
	a.HasRev = account.Rev != 0 && !a.Account.Withheld
	a.Visible = a.Account.Visible()
	account.Rev.Append(a.RevText[:0])
}

// reuseIfEqual keeps an unchanged string in the cell's block, so that the cell need not move.
func reuseIfEqual(stored, received string) string {
	if stored == received {
		return stored
	}
	return received
}

func (a *Actor) setProfileRecord(record *viewstate.Record) {
	a.profileRecord, a.profileTime, a.profileCID = nil, record.SortTime, record.CID
	if len(record.Value) <= bsky.MaxRecordBytes {
		a.profileRecord = record.Value
	}
}

func (a *Actor) renderProfile() {
	a.Profile = render.NewProfile(&a.Account, &viewstate.Record{DID: a.Account.DID, Path: bsky.ProfilePath, CID: a.profileCID, Value: a.profileRecord, SortTime: a.profileTime}, a.mediaURL)
	// The block then has the DID once.
	a.Account.DID = a.Profile.SliceDID(len(a.Account.DID))
}

// handleCell holds the accounts that have verified a handle. There can be several for a moment,
// because each partition verifies handles by itself.
type handleCell struct {
	handle string
	owners []ids.DID // Sorted.
	// isUnconfirmed means that an account which is not among the owners may have the handle.
	isUnconfirmed bool
	isPartial     bool
}

// ResolveHandle returns the account that has verified a lowercase handle, or "" if none has.
// isKnown is false on a miss, and if the handle may belong to an unconfirmed account.
func (r *Reader) ResolveHandle(handle string) (did ids.DID, isKnown bool) {
	key := HashString(handle).derive(roleHandle, 0)
	cell := find[handleCell](r, key)
	if cell == nil {
		r.addMiss(key, &handleCell{handle: handle})
		return "", false
	}
	if len(cell.owners) == 0 {
		if cell.isPartial {
			r.FailForPartialCell()
		}
		return "", !cell.isUnconfirmed
	}
	for _, owner := range slices.Backward(cell.owners[1:]) {
		if actor := r.Actor(owner); actor == nil {
			return "", false
		} else if !actor.IsDeleted() {
			return owner, true
		}
	}
	return cell.owners[0], true
}

func (c *handleCell) kind() kind { return kindHandle }

func (c *handleCell) clone() cell {
	cloned := *c
	cloned.owners = slices.Clone(c.owners)
	return &cloned
}

func (c *handleCell) planQueries(plan *planner) {
	plan.queryAll(viewstate.Query{Kind: viewstate.QueryHandle, Key: c.handle})
}

func (c *handleCell) loadResult(_ *viewstate.Query, result *viewstate.Result) {
	if result.IsUnconfirmed {
		c.isUnconfirmed = true
	} else if result.Found {
		c.updateOwner(result.Account)
	}
}

func (c *handleCell) omitResult(*viewstate.Query) bool {
	c.isUnconfirmed, c.isPartial = true, true
	return true
}

func (c *handleCell) applyEvent(event event) { c.updateOwner(&event.change.Account) }

func (c *handleCell) updateOwner(account *viewstate.Account) {
	index, isListed := slices.BinarySearch(c.owners, account.DID)
	switch isOwner := account.Handle == c.handle; {
	case isOwner && !isListed:
		c.owners = slices.Insert(c.owners, index, account.DID)
	case !isOwner && isListed:
		c.owners = slices.Delete(c.owners, index, index+1)
	}
}

// IsDeleted reports whether the account is deleted, so that another can have taken its handle.
func (a *Actor) IsDeleted() bool { return a.Account.Status == "deleted" }

// ProfileRecord returns the account's profile record, or nil.
func (a *Actor) ProfileRecord() []byte { return a.profileRecord }
