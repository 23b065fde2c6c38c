package cache

import (
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

// A repository that replaces an item during every fill cannot be omitted, and each assembly would miss its
// newest record. A read that has waited for many fills therefore takes new records from the change log.

// minFillsBeforeReplay is more than a read needs from an empty cache.
const minFillsBeforeReplay = 8

// findLoggedRecord returns the current state of the record at uri if that was created during the read, and otherwise nil.
// One that was deleted again has no Value.
func (r *Reader) findLoggedRecord(uri string) (current *viewstate.Record) {
	if r.late.fillCount < minFillsBeforeReplay {
		return nil
	}
	did, path := bsky.SplitURI(uri)
	author := r.Actor(did)
	if author == nil || !author.HasRev {
		return nil
	}
	for _, change := range r.late.listChanges(author.Key) {
		if !change.HasSameIdentity || change.Account.Withheld || !change.Account.Active {
			return nil
		}
		for index := range change.Records {
			switch record := &change.Records[index]; {
			case record.Path != path || change.Account.Rev > author.Account.Rev:
			case current == nil && (record.Deleted || record.IsUpdate), record.IsTakenDown:
				return nil
			default:
				current = record.GetVisibleRecord()
			}
		}
	}
	return current
}

// replayPost returns nil unless findLoggedRecord has the post. Its counts lack only the records that
// referred to it before both the post and the read existed.
func (r *Reader) replayPost(uri string) *Post {
	if post := r.late.replayedPosts[uri]; post != nil {
		return post
	}
	record := r.findLoggedRecord(uri)
	if record == nil {
		return nil
	}
	post := &Post{URI: uri}
	post.setRecord(record)
	for _, batch := range r.late.listBatches() {
		for changeIndex := range batch.changes {
			change := &batch.changes[changeIndex]
			for index := range change.Entries {
				if entry := &change.Entries[index]; int(entry.Index) < len(post.Counts) && entry.Key == uri {
					if source := r.findCachedActor(HashDID(change.Account.DID)); source != nil && change.Account.Rev > source.Account.Rev {
						break // The cache has not applied the change yet.
					}
					post.Counts[entry.Index] = max(0, post.Counts[entry.Index]+int32(getCountDelta(entry)))
				}
			}
		}
	}
	if r.late.replayedPosts == nil {
		r.late.replayedPosts = make(map[string]*Post)
	}
	r.late.replayedPosts[uri] = post
	return post
}
