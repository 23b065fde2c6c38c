package query_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
)

// modelRecord is what a test knows about a record that it wrote.
type modelRecord struct {
	author     *querytest.Account
	collection string
	uri        string
	sortTime   int64
	// subject is the liked, reposted, followed, blocked or quoted URI or DID.
	subject string
	parent  string
}

// model computes expected responses by scanning every record. It shares no code with the indexes.
type model struct {
	random   *rand.Rand
	accounts []*querytest.Account
	records  []*modelRecord // In order of creation, which is also path order.
	postURIs []string       // Deleted posts too.
}

// pickSkewed returns an index below length, and favors low ones.
func (m *model) pickSkewed(length int) int { return m.random.IntN(m.random.IntN(length) + 1) }

func (m *model) pickAccount() *querytest.Account { return m.accounts[m.pickSkewed(len(m.accounts))] }

func (m *model) pickPostURI() string {
	return m.postURIs[m.pickSkewed(m.pickSkewed(len(m.postURIs))+1)]
}

// applyRandomChange commits a few writes to one repository, or changes its status.
func (m *model) applyRandomChange() {
	author := m.pickAccount()
	if !author.Active || author.Withheld || m.random.IntN(60) == 0 {
		isHidden := author.Visible()
		author.Withheld = isHidden && m.random.IntN(2) == 0
		author.Active = !isHidden || author.Withheld
		author.Publish()
		return
	}
	var writes []querytest.Write
	for range 1 + m.random.IntN(4) {
		owned := m.selectRecords(func(r *modelRecord) bool { return r.author == author })
		if len(owned) > 0 && m.random.IntN(4) == 0 {
			deleted := owned[m.random.IntN(len(owned))]
			m.records = slices.DeleteFunc(m.records, func(r *modelRecord) bool { return r == deleted })
			writes = append(writes, querytest.Write{Path: strings.TrimPrefix(deleted.uri, author.FormatURI(""))})
		} else {
			writes = append(writes, m.newRandomWrite(author))
		}
	}
	author.Commit(writes...)
}

func (m *model) newRandomWrite(author *querytest.Account) querytest.Write {
	record, value := &modelRecord{author: author, collection: bsky.PostCollection}, object{"text": "post"}
	switch choice := m.random.IntN(100); {
	case choice < 20 || len(m.postURIs) == 0:
	case choice < 35:
		record.parent = m.pickPostURI()
		value = newReply(record.parent, record.parent)
	case choice < 42:
		record.subject = m.pickPostURI()
		value = newQuote(record.subject)
	case choice < 80:
		record.collection = []string{bsky.LikeCollection, bsky.LikeCollection, bsky.RepostCollection}[choice%3]
		record.subject = m.pickPostURI()
		value = newSubject(record.subject)
	default:
		record.collection, record.subject = bsky.FollowCollection, string(m.accounts[m.random.IntN(len(m.accounts))].DID)
		if choice == 99 && record.subject != string(author.DID) {
			record.collection = bsky.BlockCollection
		}
		value = object{"subject": record.subject}
	}
	write := author.NewWrite(record.collection, value)
	// Few distinct times give many ties, and insertions at every depth of a list.
	write.SortTime = int64(m.random.IntN(50)) * 1000
	record.uri, record.sortTime = author.FormatURI(write.Path), write.SortTime
	m.records = append(m.records, record)
	if record.collection == bsky.PostCollection {
		m.postURIs = append(m.postURIs, record.uri)
	}
	return write
}

func (m *model) selectRecords(isSelected func(*modelRecord) bool) []*modelRecord {
	return slices.DeleteFunc(slices.Clone(m.records), func(r *modelRecord) bool { return !isSelected(r) })
}

// listNewestFirst returns the selected records of active accounts.
func (m *model) listNewestFirst(isSelected func(*modelRecord) bool) []*modelRecord {
	records := m.selectRecords(func(r *modelRecord) bool { return r.author.Active && isSelected(r) })
	slices.SortFunc(records, func(a, b *modelRecord) int {
		return cmp.Or(cmp.Compare(b.sortTime, a.sortTime), cmp.Compare(b.uri, a.uri))
	})
	return records
}

// findEdge returns the URI of the oldest record of a visible author about subject, or "".
func (m *model) findEdge(author *querytest.Account, collection, subject string) string {
	if record := m.findFirst(author, collection, subject); record != nil && author.Visible() {
		return record.uri
	}
	return ""
}

func (m *model) findFirst(author *querytest.Account, collection, subject string) *modelRecord {
	for _, record := range m.records {
		if record.author == author && record.collection == collection && record.subject == subject {
			return record
		}
	}
	return nil
}

// listEdges returns the records about subject, with one for each author.
func (m *model) listEdges(collection, subject string) []*modelRecord {
	return m.listNewestFirst(func(r *modelRecord) bool {
		return r.collection == collection && r.subject == subject && r == m.findFirst(r.author, collection, subject)
	})
}

func (m *model) listVisibleSources(viewer *querytest.Account, collection, subject string) (dids []string) {
	for _, record := range m.listEdges(collection, subject) {
		if m.canSee(viewer, record.author) {
			dids = append(dids, string(record.author.DID))
		}
	}
	return dids
}

func (m *model) omitBlocked(blocker *querytest.Account, dids []string) []string {
	return slices.DeleteFunc(dids, func(did string) bool { return m.findEdge(blocker, bsky.BlockCollection, did) != "" })
}

func (m *model) countFollowers(subject *querytest.Account) int {
	var dids []string
	for _, record := range m.listEdges(bsky.FollowCollection, string(subject.DID)) {
		dids = append(dids, string(record.author.DID))
	}
	return len(m.omitBlocked(subject, dids))
}

func (m *model) listFollowed(follower *querytest.Account) (dids []string) {
	for _, record := range slices.Backward(m.records) {
		if record.collection == bsky.FollowCollection && record == m.findFirst(follower, bsky.FollowCollection, record.subject) {
			dids = append(dids, record.subject)
		}
	}
	return dids
}

// listShownFollows omits the accounts that a block hides from viewer, unless viewer is the follower.
func (m *model) listShownFollows(viewer, follower *querytest.Account) []string {
	return slices.DeleteFunc(m.listFollowed(follower), func(did string) bool {
		followed := m.accounts[slices.IndexFunc(m.accounts, func(a *querytest.Account) bool { return string(a.DID) == did })]
		return viewer != follower && (m.findEdge(viewer, bsky.BlockCollection, did) != "" || m.findEdge(followed, bsky.BlockCollection, string(viewer.DID)) != "")
	})
}

func (m *model) canSee(viewer, author *querytest.Account) bool {
	return author.Visible() && m.findEdge(viewer, bsky.BlockCollection, string(author.DID)) == "" &&
		m.findEdge(author, bsky.BlockCollection, string(viewer.DID)) == ""
}

func (m *model) findVisiblePost(viewer *querytest.Account, uri string) *modelRecord {
	for _, record := range m.records {
		if record.uri == uri && m.canSee(viewer, record.author) {
			return record
		}
	}
	return nil
}

// isVisibleBeside reports whether viewer sees the post at uri together with its reply or quote by author.
func (m *model) isVisibleBeside(viewer *querytest.Account, uri string, author *querytest.Account) bool {
	post := m.findVisiblePost(viewer, uri)
	return post != nil && (post.author == author || m.canSee(author, post.author))
}

// listPagedReplies returns the visible replies to post newest first, except that up to half of the first page is reserved for its author's.
func (m *model) listPagedReplies(viewer *querytest.Account, post *modelRecord, limit int) []*modelRecord {
	replies := m.listNewestFirst(func(r *modelRecord) bool { return r.parent == post.uri && m.canSee(viewer, r.author) })
	reserved := slices.DeleteFunc(slices.Clone(replies), func(r *modelRecord) bool { return r.author != post.author })
	reserved = reserved[:min(len(reserved), limit/2)]
	var firstPage, rest []*modelRecord
	freeCount := limit - len(reserved)
	for _, reply := range replies {
		if slices.Contains(reserved, reply) {
			firstPage = append(firstPage, reply)
		} else if freeCount--; freeCount >= 0 {
			firstPage = append(firstPage, reply)
		} else {
			rest = append(rest, reply)
		}
	}
	return append(firstPage, rest...)
}

// isWithheld reports whether a part of a response that shows the record at uri is omitted, without a placeholder.
func (m *model) isWithheld(uri string) bool {
	return slices.ContainsFunc(m.accounts, func(a *querytest.Account) bool { return a.Withheld && strings.HasPrefix(uri, a.FormatURI("")) })
}

// describePost returns what describePostView must return for a visible post.
func (m *model) describePost(viewer *querytest.Account, post *modelRecord) string {
	author := post.author
	quotedURI := post.subject
	if m.isWithheld(quotedURI) {
		quotedURI = ""
	}
	isQuoteVisible := post.subject != "" && m.isVisibleBeside(viewer, post.subject, author)
	return fmt.Sprint([]any{
		post.uri, author.Rev, author.Rev,
		len(m.listEdges(bsky.LikeCollection, post.uri)), len(m.listEdges(bsky.RepostCollection, post.uri)),
		len(m.listNewestFirst(func(r *modelRecord) bool { return r.parent == post.uri })),
		len(m.listNewestFirst(func(r *modelRecord) bool { return r.collection == bsky.PostCollection && r.subject == post.uri })),
		m.findEdge(viewer, bsky.LikeCollection, post.uri), m.findEdge(viewer, bsky.RepostCollection, post.uri),
		m.findEdge(viewer, bsky.FollowCollection, string(author.DID)), m.findEdge(author, bsky.FollowCollection, string(viewer.DID)),
		quotedURI, isQuoteVisible,
	})
}

func describePostView(post querytest.JSON) string {
	var fields []any
	for _, path := range []string{
		"uri", "repoRev", "author.repoRev", "likeCount", "repostCount", "replyCount", "quoteCount",
		"viewer.like", "viewer.repost", "author.viewer.following", "author.viewer.followedBy", "embed.record.uri",
	} {
		fields = append(fields, post.Text(path))
	}
	return fmt.Sprint(append(fields, post.Text("embed.record.cid") != ""))
}

// describeFeed returns what describeFeedItems must return for the feeds of the selected authors.
func (m *model) describeFeed(viewer *querytest.Account, isAuthor func(*querytest.Account) bool) (items []string) {
	for _, record := range m.listNewestFirst(func(r *modelRecord) bool { return isAuthor(r.author) }) {
		postURI, repostURI := record.uri, ""
		if record.collection == bsky.RepostCollection {
			postURI, repostURI = record.subject, record.uri
		} else if record.collection != bsky.PostCollection {
			continue
		}
		if post := m.findVisiblePost(viewer, postURI); post != nil && m.canSee(viewer, record.author) {
			parentURI, isParentVisible := post.parent, m.isVisibleBeside(viewer, post.parent, post.author)
			if m.isWithheld(parentURI) {
				parentURI = ""
			}
			items = append(items, fmt.Sprintln(m.describePost(viewer, post), repostURI, parentURI, isParentVisible))
		}
	}
	return items
}

func describeFeedItems(feed []querytest.JSON) (items []string) {
	for _, item := range feed {
		items = append(items, fmt.Sprintln(describePostView(item.At("post")), item.Text("reason.uri"), item.Text("reply.parent.uri"), item.Text("reply.parent.cid") != ""))
	}
	return items
}
