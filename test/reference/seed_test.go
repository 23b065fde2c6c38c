//go:build linux

package reference

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"image"
	"image/png"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

const (
	seed         = 1
	accountCount = 24
	// The accounts from this index on are at the reference PDS.
	firstReferenceHostAccount = 21
	// signedInOnlyAccount has the self-label !no-unauthenticated.
	signedInOnlyAccount = 5
	randomActionCount   = 500
	// popularReplyCount exceeds a page of getPostThreadV2.
	popularReplyCount = 110
)

type post struct {
	client.Ref
	author                               *account
	parent, root, quote                  *post
	mentioned                            *account
	isDeleted, isDetached, hasThreadgate bool
}

func (p *post) getRoot() *post { return cmp.Or(p.root, p) }

type reaction struct{ author, collection, subject string }

type accountPair struct{ source, subject string }

// dataset is a seeded network, and the facts about it that explain differences.
type dataset struct {
	*network
	random        *rand.Rand
	clock, seenAt time.Time
	accounts      []*account
	posts         []*post
	// The posts from randomPostCount on are scripted.
	randomPostCount int
	// randomReactions has the URIs of the reactions before the scripted cases, the oldest first.
	randomReactions []string
	// examples are the posts of the scripted cases.
	examples            []*post
	postsByURI          map[string]*post
	lists, packs, feeds []client.Ref
	reposts             map[*post]client.Ref
	blocks              map[accountPair]bool
	muted               map[*account]bool
	inactive            map[string]bool
	// written has the URI of each record that has a subject, by author, collection and subject.
	written  map[string]string
	lastRevs map[*account]string
	// reactions has the likes, reposts and follows that are not deleted.
	reactions                        map[string]reaction
	popular, mutedThread, duplicated *post
	// lapsed is a reply that a threadgate allowed for a follow, which has been deleted since.
	lapsed *post
	// quiet is in no random action. It is on the muted list of an account that follows it.
	quiet *account
}

// seedNetwork writes one record at a time, because the reference AppView's result depends on their order.
func seedNetwork(n *network) *dataset {
	d := &dataset{
		network: n, random: rand.New(rand.NewPCG(seed, 0)), clock: time.Now().Add(-time.Hour).Truncate(time.Second),
		postsByURI: map[string]*post{}, reposts: map[*post]client.Ref{}, blocks: map[accountPair]bool{},
		inactive: map[string]bool{}, written: map[string]string{}, reactions: map[string]reaction{}, lastRevs: map[*account]string{},
	}
	for index := range accountCount {
		hostURL := n.host.URL
		if index >= firstReferenceHostAccount {
			hostURL = n.referenceHostURL
		}
		d.accounts = append(d.accounts, n.signUp(hostURL, fmt.Sprintf("user%02d", index)))
	}
	d.quiet = n.signUp(n.host.URL, "quiet")
	for _, follower := range d.accounts {
		for range 12 {
			d.follow(follower, d.pickPopularAccount())
		}
	}
	d.seedLists()
	for range randomActionCount {
		d.performRandomAction()
	}
	d.randomPostCount = len(d.posts)
	d.randomReactions = slices.SortedFunc(maps.Keys(d.reactions), func(a, b string) int { return cmp.Compare(getRecordKey(a), getRecordKey(b)) })
	d.seedThreads()
	d.seedGates()
	d.seedDuplicates()
	d.seedProfiles()
	d.seedBlocks()
	d.seedPrivateState()
	d.seedDeletions()
	d.waitForViews()
	n.services.HandleFunc("/xrpc/app.bsky.feed.getFeedSkeleton", d.serveSkeleton)
	return d
}

// serveSkeleton is a feed generator whose only page has the first examples.
func (d *dataset) serveSkeleton(w http.ResponseWriter, _ *http.Request) {
	var items []object
	for _, example := range d.examples[:39] {
		items = append(items, object{"post": example.URI, "feedContext": "context"})
	}
	reposted := d.posts[slices.IndexFunc(d.posts, func(candidate *post) bool { return d.reposts[candidate].URI != "" })]
	items = append(items, object{"post": reposted.URI, "reason": object{"$type": "app.bsky.feed.defs#skeletonReasonRepost", "repost": d.reposts[reposted].URI}})
	_ = xrpc.WriteJSON(w, object{"feed": items, "reqId": "request"})
}

// pickUnevenly returns an index below count. The first is about sqrt(count) times as likely as the mean.
func (d *dataset) pickUnevenly(count int) int {
	fraction := d.random.Float64()
	return int(fraction * fraction * float64(count))
}

func (d *dataset) pickAccount() *account        { return d.accounts[d.random.IntN(accountCount)] }
func (d *dataset) pickPopularAccount() *account { return d.accounts[d.pickUnevenly(accountCount)] }
func (d *dataset) pickPost() *post              { return d.posts[d.pickUnevenly(len(d.posts))] }

// put writes a record, whose createdAt and default key are the next second of the dataset's clock.
func (d *dataset) put(author *account, collection, recordKey string, record object) client.Ref {
	d.clock = d.clock.Add(time.Second)
	record["$type"], record["createdAt"] = "app.bsky."+collection, d.clock.UTC().Format("2006-01-02T15:04:05.000Z")
	result, err := author.PutRecord(d.t.Context(), "app.bsky."+collection, cmp.Or(recordKey, ids.NewTID(d.clock, 0).String()), record)
	requireNoError(d.t, err)
	d.waitForCommit(author)
	return client.Ref{URI: result.URI, CID: result.CID}
}

func (d *dataset) waitForCommit(author *account) {
	d.lastRevs[author] = author.Session().Rev
	d.waitForReferenceView(url.Values{"did": {author.did}, "rev": {d.lastRevs[author]}})
}

func (d *dataset) deleteRecord(author *account, uri string) {
	_, err := author.DeleteRecord(d.t.Context(), uri)
	requireNoError(d.t, err)
	delete(d.reactions, uri)
	d.waitForCommit(author)
}

// putOnce does nothing if author has such a record, because the reference PDS would replace it.
func (d *dataset) putOnce(author *account, collection string, record object) (ref client.Ref) {
	if key := fmt.Sprint(author.name, " ", collection, " ", record["subject"]); d.written[key] == "" {
		ref = d.put(author, collection, "", record)
		subject, isDID := record["subject"].(string)
		if !isDID {
			subject = record["subject"].(client.Ref).URI
		}
		d.written[key], d.reactions[ref.URI] = ref.URI, reaction{author.did, collection, subject}
	}
	return ref
}

func (d *dataset) follow(follower, subject *account) {
	if follower != subject && (follower != d.accounts[mutingAccount] || !slices.Contains(listMembers[mutedList], slices.Index(d.accounts, subject))) {
		d.putOnce(follower, "graph.follow", object{"subject": subject.did})
	}
}

func (d *dataset) upload(author *account, mimeType string, content []byte) json.RawMessage {
	blob, err := author.UploadBlob(d.t.Context(), mimeType, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
	requireNoError(d.t, err)
	return blob
}

func (d *dataset) uploadImage(author *account) json.RawMessage {
	var encoded bytes.Buffer
	requireNoError(d.t, png.Encode(&encoded, image.NewGray(image.Rect(0, 0, 1+d.random.IntN(100), 1))))
	return d.upload(author, "image/png", encoded.Bytes())
}

func (d *dataset) newVideo(author *account) object {
	video := d.upload(author, "video/mp4", []byte("\x00\x00\x00\x18ftypmp42\x00\x00\x00\x00mp42isom"))
	return object{"$type": "app.bsky.embed.video", "video": video, "alt": "a video", "aspectRatio": object{"width": 16, "height": 9}}
}

func (d *dataset) newMedia(author *account) object {
	aspectRatio := object{"width": 4, "height": 3}
	switch d.random.IntN(5) {
	case 0:
		return d.newVideo(author)
	case 1:
		return object{"$type": "app.bsky.embed.external", "external": object{"uri": "https://link.test/a", "title": "A", "description": "B", "thumb": d.uploadImage(author)}}
	case 2:
		return object{"$type": "app.bsky.embed.gallery", "items": []object{{"$type": "app.bsky.embed.gallery#image", "image": d.uploadImage(author), "alt": "", "aspectRatio": aspectRatio}}}
	}
	return object{"$type": "app.bsky.embed.images", "images": []object{{"image": d.uploadImage(author), "alt": "an image", "aspectRatio": aspectRatio}}}
}

func newMention(subject *account) object {
	feature := object{"$type": "app.bsky.richtext.facet#mention", "did": subject.did}
	return object{"facets": []object{{"index": object{"byteStart": 0, "byteEnd": 4}, "features": []object{feature}}}}
}

func newRecordEmbed(ref client.Ref) object {
	return object{"$type": "app.bsky.embed.record", "record": ref}
}

func newSelfLabel(value string) object {
	return object{"$type": "com.atproto.label.defs#selfLabels", "values": []object{{"val": value}}}
}

// addPost takes the further fields of the record. An "embed" among them becomes the media of a quote.
func (d *dataset) addPost(author *account, parent, quote *post, fields object) *post {
	added := &post{author: author, parent: parent, quote: quote}
	record := object{"text": fmt.Sprint("post ", len(d.posts), []string{" coffee", " tea", " water"}[d.pickUnevenly(3)]), "langs": []string{"en"}}
	maps.Copy(record, fields)
	added.mentioned = d.findAccount(fmt.Sprint(fields["facets"]))
	if parent != nil {
		added.root = parent.getRoot()
		record["reply"] = object{"parent": parent.Ref, "root": added.root.Ref}
	}
	if media := record["embed"]; quote != nil && media != nil {
		record["embed"] = object{"$type": "app.bsky.embed.recordWithMedia", "record": newRecordEmbed(quote.Ref), "media": media}
	} else if quote != nil {
		record["embed"] = newRecordEmbed(quote.Ref)
	}
	added.Ref = d.put(author, "feed.post", "", record)
	d.posts, d.postsByURI[added.URI] = append(d.posts, added), added
	return added
}

// addExample is addPost for a post whose thread every viewer requests.
func (d *dataset) addExample(authorIndex int, parent, quote *post, fields object) *post {
	d.examples = append(d.examples, d.addPost(d.accounts[authorIndex], parent, quote, fields))
	return d.examples[len(d.examples)-1]
}

func (d *dataset) performRandomAction() {
	choice := d.random.IntN(100)
	if choice < 45 || len(d.posts) == 0 {
		d.addRandomPost()
		return
	}
	author, subject := d.pickAccount(), d.pickPost()
	record := object{"subject": subject.Ref}
	if via, isReposted := d.reposts[subject]; isReposted && d.random.IntN(3) == 0 {
		record["via"] = via
	}
	if choice < 85 {
		d.putOnce(author, "feed.like", record)
	} else if ref := d.putOnce(author, "feed.repost", record); ref.URI != "" {
		d.reposts[subject] = ref
	}
}

func (d *dataset) addRandomPost() {
	var parent, quote *post
	author, fields := d.pickPopularAccount(), object{}
	if d.random.IntN(8) == 0 {
		fields = newMention(d.pickPopularAccount())
	}
	if d.random.IntN(5) == 0 {
		fields["embed"] = d.newMedia(author)
	}
	if d.random.IntN(30) == 0 {
		fields["labels"] = newSelfLabel("graphic-media")
	}
	if len(d.posts) > 5 && d.random.IntN(5) < 3 {
		parent = d.pickPost()
	}
	if len(d.posts) > 5 && d.random.IntN(6) == 0 {
		quote = d.pickPost()
	}
	d.addPost(author, parent, quote, fields)
}

// The indexes of dataset.lists.
const (
	curatedList = iota
	blockedList
	mutedList
	packList
)

var listMembers = [][]int{curatedList: {0, 2, 3, 5, 9, 11, 22}, blockedList: {7, 14}, mutedList: {6, 15}, packList: {0, 1, 3, 4, 9, 21}}

func (d *dataset) seedLists() {
	for index, purpose := range []string{"curatelist", "modlist", "modlist", "referencelist"} {
		owner := d.accounts[1+index%2]
		list := d.put(owner, "graph.list", "", object{"name": "List " + purpose, "description": "Members", "purpose": "app.bsky.graph.defs#" + purpose, "avatar": d.uploadImage(owner)})
		for _, member := range listMembers[index] {
			d.put(owner, "graph.listitem", "", object{"list": list.URI, "subject": d.accounts[member].did})
		}
		d.lists = append(d.lists, list)
	}
	owner := d.accounts[2]
	for _, name := range []string{"coffee", "tea"} {
		d.feeds = append(d.feeds, d.put(owner, "feed.generator", name, object{"did": d.servicesDID, "displayName": name, "description": "A feed"}))
	}
	d.packs = append(d.packs, d.put(owner, "graph.starterpack", "", object{"name": "Coffee pack", "list": d.lists[packList].URI, "feeds": []object{{"uri": d.feeds[0].URI}}}))
	labeler := d.put(d.accounts[8], "labeler.service", "self", object{"policies": object{"labelValues": []string{"spam"}}})
	for index, ref := range []client.Ref{d.lists[curatedList], d.feeds[0], d.packs[0], labeler} {
		d.addExample(index, nil, nil, object{"embed": newRecordEmbed(ref)})
	}
	for _, liker := range d.accounts[:4] {
		d.putOnce(liker, "feed.like", object{"subject": d.feeds[0]})
		d.putOnce(liker, "feed.like", object{"subject": labeler})
	}
}

func (d *dataset) seedThreads() {
	for _, authors := range [][]int{{0, 0, 0, 0}, {1, 2, 1, 1}, {0, 1, 2, 4, 5, 6, 8, 10}, {0, 3, 2, 0}, {4, 9, 1, 4}, {9, 1, 2}, {1, 7, 2}, {3, 5, 0, 2}, {0, 1, 0, 2, 4}} {
		var parent *post
		for _, author := range authors {
			parent = d.addExample(author, parent, nil, nil)
		}
	}
	var quoted *post
	for _, author := range []int{0, 1, 2, 4, 0, 3, 9, 1} {
		quoted = d.addExample(author, nil, quoted, nil)
	}
	parent := d.addExample(1, nil, nil, object{"embed": d.newVideo(d.accounts[1])})
	d.addExample(2, parent, nil, newMention(parent.author))
	d.addExample(4, parent, parent, nil)
	ownRepost := d.putOnce(parent.author, "feed.repost", object{"subject": parent.Ref})
	d.putOnce(d.accounts[0], "feed.like", object{"subject": parent.Ref, "via": ownRepost})
	d.seenAt = d.clock // That of the like.
	d.popular = d.addExample(8, nil, nil, nil)
	for range popularReplyCount {
		d.addPost(d.accounts[16+d.random.IntN(4)], d.popular, nil, nil)
	}
}

func getRecordKey(uri string) string { return uri[strings.LastIndex(uri, "/")+1:] }

func (d *dataset) putGate(collection string, gated *post, record object) {
	record["post"], gated.hasThreadgate = gated.URI, collection == "feed.threadgate"
	d.put(gated.author, collection, getRecordKey(gated.URI), record)
}

func (d *dataset) seedGates() {
	const rulePrefix = "app.bsky.feed.threadgate#"
	d.follow(d.accounts[0], d.accounts[1])
	for _, rules := range [][]object{
		{}, {{"$type": rulePrefix + "mentionRule"}}, {{"$type": rulePrefix + "followerRule"}}, {{"$type": rulePrefix + "followingRule"}},
		{{"$type": rulePrefix + "listRule", "list": d.lists[curatedList].URI}},
	} {
		gated := d.addExample(1, nil, nil, newMention(d.accounts[2]))
		d.addPost(d.accounts[12], gated, nil, nil) // Precedes the gate.
		d.putGate("feed.threadgate", gated, object{"allow": rules})
		for _, author := range []int{0, 1, 2, 4, 10, 13} {
			if reply := d.addPost(d.accounts[author], gated, nil, nil); author == 4 {
				d.examples = append(d.examples, reply)
				d.addExample(2, reply, nil, nil)
			} else if author == 0 && len(rules) > 0 && rules[0]["$type"] == rulePrefix+"followerRule" {
				d.lapsed = reply
			}
		}
	}
	root := d.addExample(0, nil, nil, nil)
	hidden := d.addExample(2, root, nil, nil)
	d.putGate("feed.threadgate", root, object{"hiddenReplies": []string{hidden.URI}})
	d.addExample(1, hidden, nil, nil)
	d.addExample(4, root, nil, nil)

	quoted := d.addExample(2, nil, nil, nil)
	detached := d.addExample(1, nil, quoted, nil)
	detached.isDetached = true
	d.addExample(4, nil, quoted, nil)
	d.putGate("feed.postgate", quoted, object{"detachedEmbeddingUris": []string{detached.URI}, "embeddingRules": []object{{"$type": "app.bsky.feed.postgate#disableRule"}}})
	d.addExample(0, nil, quoted, nil)
	d.addExample(2, nil, quoted, nil)
}

// seedDuplicates writes each kind of reaction twice, and deletes the first of one pair. Each must count once.
func (d *dataset) seedDuplicates() {
	subject := d.addExample(0, nil, nil, nil)
	d.duplicated = subject
	for _, author := range []*account{d.accounts[1], d.accounts[13]} {
		for _, collection := range []string{"feed.like", "feed.repost"} {
			first := d.put(author, collection, "", object{"subject": subject.Ref})
			if d.put(author, collection, "", object{"subject": subject.Ref}); author == d.accounts[13] {
				d.deleteRecord(author, first.URI)
			}
		}
	}
}

// seedProfiles leaves every fifth account without a profile.
func (d *dataset) seedProfiles() {
	for index, owner := range d.accounts {
		profile := object{"displayName": fmt.Sprint("Person ", index), "description": "About " + owner.name}
		switch index % 5 {
		case 0:
			profile["avatar"], profile["banner"] = d.uploadImage(owner), d.uploadImage(owner)
			profile["pinnedPost"] = d.addPost(owner, nil, nil, nil).Ref
			d.addPost(owner, nil, nil, nil)
		case 1:
			profile["pronouns"], profile["website"], profile["joinedViaStarterPack"] = "they/them", "https://site.test", d.packs[0]
		case 4:
			continue
		}
		if index == signedInOnlyAccount {
			profile["labels"] = newSelfLabel("!no-unauthenticated")
		}
		d.put(owner, "actor.profile", "self", profile)
	}
}

func (d *dataset) seedBlocks() {
	for _, pair := range [][2]int{{0, 3}, {3, 5}, {5, 3}, {11, 1}, {22, 2}} {
		blocker, subject := d.accounts[pair[0]], d.accounts[pair[1]]
		d.follow(blocker, subject)
		d.follow(subject, blocker)
		d.put(blocker, "graph.block", "", object{"subject": subject.did})
		d.blocks[accountPair{blocker.did, subject.did}] = true
	}
	d.put(d.accounts[1], "graph.listblock", "", object{"subject": d.lists[blockedList].URI})
	for _, member := range listMembers[blockedList] {
		d.blocks[accountPair{d.accounts[1].did, d.accounts[member].did}] = true
	}
}

// hasBlock reports whether either account blocks the other.
func (d *dataset) hasBlock(first, second string) bool {
	return d.blocks[accountPair{first, second}] || d.blocks[accountPair{second, first}]
}

// callBothViews sends a procedure through the caller's host to each view.
func (d *dataset) callBothViews(caller *account, method string, input object) {
	for _, side := range d.getViewSides() {
		response := side.send(request{caller: caller, method: "app.bsky." + method, input: input})
		if response["status"] != "200" {
			d.t.Fatalf("%s by %s with %v: %v", method, caller.name, input, response)
		}
	}
}

// mutingAccount is the index of the account that has private state.
const mutingAccount = 2

func (d *dataset) seedPrivateState() {
	viewer := d.accounts[mutingAccount]
	for _, subject := range []*account{d.accounts[0], d.accounts[1], d.accounts[4], d.quiet} {
		d.follow(viewer, subject)
	}
	d.put(d.findAccount(d.lists[mutedList].URI), "graph.listitem", "", object{"list": d.lists[mutedList].URI, "subject": d.quiet.did})
	d.addPost(d.quiet, nil, nil, nil)
	d.muted = map[*account]bool{}
	for _, index := range append([]int{4, 10}, listMembers[mutedList]...) {
		d.muted[d.accounts[index]] = true
	}
	// In this order, the newest is never the first by DID.
	for _, muted := range slices.SortedFunc(slices.Values([]*account{d.accounts[4], d.accounts[10]}), func(a, b *account) int { return cmp.Compare(a.did, b.did) }) {
		d.callBothViews(viewer, "graph.muteActor", object{"actor": muted.handle})
		d.waitForReferenceView(nil)
	}
	d.callBothViews(viewer, "graph.muteActor", object{"actor": d.accounts[12].did})
	d.callBothViews(viewer, "graph.unmuteActor", object{"actor": d.accounts[12].did})
	d.callBothViews(viewer, "graph.muteActor", object{"actor": d.accounts[0].did, "onlyReposts": true})
	d.callBothViews(viewer, "graph.muteActor", object{"actor": d.accounts[1].did, "onlyQuoteposts": true})
	d.callBothViews(viewer, "graph.muteActorList", object{"list": d.lists[mutedList].URI})
	// The reference fails to index a record whose only notification is muted, so these precede the mute.
	d.mutedThread = d.addExample(mutingAccount, nil, nil, nil)
	d.putOnce(d.accounts[1], "feed.like", object{"subject": d.mutedThread.Ref})
	d.addExample(4, d.addPost(d.accounts[0], d.mutedThread, nil, nil), nil, nil)
	d.callBothViews(viewer, "graph.muteThread", object{"root": d.mutedThread.URI})
	for _, bookmarked := range d.examples[:24] {
		d.callBothViews(viewer, "bookmark.createBookmark", object{"uri": bookmarked.URI, "cid": bookmarked.CID})
		d.waitForReferenceView(nil)
	}
	d.callBothViews(viewer, "draft.createDraft", object{"draft": object{"posts": []object{{"text": "a draft"}}}})
	d.callBothViews(viewer, "notification.putPreferencesV2", object{"like": object{"include": "all", "list": true, "push": false}})
	d.callBothViews(viewer, "bookmark.deleteBookmark", object{"uri": d.examples[1].URI})
	for _, reader := range d.accounts[:3] {
		d.callBothViews(reader, "notification.updateSeen", object{"seenAt": d.seenAt.UTC().Format(time.RFC3339)})
	}
	d.waitForReferenceView(nil)
}

func (d *dataset) seedDeletions() {
	for index := 0; index < len(d.randomReactions); index += 20 {
		d.deleteRecord(d.findAccount(d.randomReactions[index]), d.randomReactions[index])
	}
	d.deleteRecord(d.lapsed.author, d.written[fmt.Sprint(d.lapsed.author.name, " graph.follow ", d.lapsed.parent.author.did)])
	for index, deleted := range d.posts {
		if index%17 == 9 && index < d.randomPostCount || deleted == d.examples[5] || deleted == d.examples[12] {
			d.deleteRecord(deleted.author, deleted.URI)
			deleted.isDeleted = true
		}
	}
	d.waitForViews() // Mumble's view treats an account that it has never read as unknown.
	returning, renamed := d.accounts[6], d.accounts[11]
	requireNoError(d.t, returning.Procedure(d.t.Context(), "com.atproto.server.deactivateAccount", object{}, nil))
	d.inactive[returning.did] = true
	d.waitForViews()
	requireNoError(d.t, returning.Procedure(d.t.Context(), "com.atproto.server.activateAccount", nil, nil))
	delete(d.inactive, returning.did)
	renamed.handle = "renamed" + d.hostDomain
	requireNoError(d.t, renamed.Procedure(d.t.Context(), "com.atproto.identity.updateHandle", object{"handle": renamed.handle}, nil))
	for _, index := range []int{9, 23} {
		requireNoError(d.t, d.accounts[index].Procedure(d.t.Context(), "com.atproto.server.deactivateAccount", object{}, nil))
		d.inactive[d.accounts[index].did] = true
	}
}

// findAccount returns the account of a DID or a record's URI, or nil.
func (d *dataset) findAccount(identifier string) *account {
	for _, candidate := range append(d.accounts[:accountCount:accountCount], d.quiet) {
		if strings.Contains(identifier, candidate.did) {
			return candidate
		}
	}
	return nil
}

// waitForViews waits until both views have the last commit, the handle and the status of each account.
func (d *dataset) waitForViews() {
	for subject := range d.lastRevs {
		for _, viewURL := range []string{d.view.URL, d.referenceViewURL} {
			daemontest.WaitUntil(d.t, viewURL+" to have "+subject.name, func() error {
				view := xrpc.Client{HTTP: httpClient, BaseURL: viewURL, Header: http.Header{"Mumble-Min-Rev": {subject.did + "=" + d.lastRevs[subject]}}}
				var profile struct{ Handle string }
				err := view.Query(d.t.Context(), "app.bsky.actor.getProfile", url.Values{"actor": {subject.did}}, &profile)
				if isInactive := d.inactive[subject.did]; isInactive && xrpc.HasErrorName(err, "AccountDeactivated") || !isInactive && profile.Handle == subject.handle {
					return nil
				}
				return fmt.Errorf("handle is %q with error %v", profile.Handle, err)
			})
		}
	}
}
