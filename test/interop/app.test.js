// Calls the methods that the screens of bluesky-social/social-app need. @atproto/api validates each response.
import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { test } from 'node:test'
import { AtpAgent } from '@atproto/api'
import { adminTokenFile, hosts, readAfterWrites, signUp, views, waitUntil } from './network.js'

const [view] = views
const [alice, bob, carol] = await Promise.all(['alice', 'bob-smith', 'carol'].map((name, index) => signUp(hosts[index], name)))
const getReader = (agent = alice) => readAfterWrites(agent, view, [alice, bob, carol])
const getMethods = async (agent = alice) => (await getReader(agent)).app.bsky
const listUris = (items) => items.map((item) => item.uri ?? item.post.uri)
const listDids = (profiles) => profiles.map(({ did }) => did)

async function createRecord(agent, collection, fields) {
  const record = { createdAt: new Date().toISOString(), ...fields }
  return (await agent.com.atproto.repo.createRecord({ repo: agent.did, collection: `app.bsky.${collection}`, record })).data.uri
}

async function createList(agent, purpose, member) {
  const list = await createRecord(agent, 'graph.list', { name: purpose, purpose: `app.bsky.graph.defs#${purpose}` })
  await createRecord(agent, 'graph.listitem', { list, subject: member.did })
  return list
}

// The app has this method's lexicon, but @atproto/api does not.
async function getGroups(query = '') {
  const response = await (await getReader()).fetchHandler(`/xrpc/app.bsky.notification.getGroupedNotifications?${query}`, { headers: {} })
  const { groups, relatedViews } = await response.json()
  const relatedKeys = relatedViews.map((related) => related.did ?? related.uri)
  for (const { kind } of groups) {
    for (const key of [kind.post, kind.parent, ...(kind.items ?? []).map(({ actor }) => actor)]) assert.ok(!key || relatedKeys.includes(key), key)
  }
  return groups.map(({ kind, count, isRead }) => `${count} ${isRead ? 'read' : 'unread'} ${kind.$type.split('#')[1]}`).sort()
}

await bob.upsertProfile(() => ({ displayName: 'José' }))
await Promise.all([alice.follow(bob.did), bob.follow(carol.did), carol.follow(alice.did)])
const root = await alice.post({ text: 'Café in 東京', tags: ['coffee'] })
const middle = await bob.post({ text: 'which cafe?', tags: ['Coffee'], reply: { root, parent: root } })
const nested = await carol.post({ text: 'art of the cafe', reply: { root, parent: middle } })
await Promise.all([bob.like(root.uri, root.cid), carol.like(root.uri, root.cid)])
const [curated, moderated, reference] = await Promise.all(['curatelist', 'modlist', 'referencelist'].map((purpose) => createList(carol, purpose, bob)))
const generator = await createRecord(carol, 'feed.generator', { did: 'did:web:feeds.test', displayName: 'Espresso' })
const pack = await createRecord(carol, 'graph.starterpack', { name: 'Baristas', list: reference, feeds: [{ uri: generator }] })

test('sign-in', async () => {
  const agent = new AtpAgent({ service: hosts[2].url })
  await agent.login({ identifier: alice.session.handle, password: 'alice-password' })
  await agent.sessionManager.refreshSession()
  assert.equal((await agent.com.atproto.server.getSession()).data.did, alice.did)
  assert.equal((await agent.resolveHandle({ handle: bob.session.handle })).data.did, bob.did)
  await agent.overwriteSavedFeeds([{ id: 'a', type: 'list', value: curated, pinned: true }])
  assert.equal((await agent.getPreferences()).savedFeeds[0].value, curated)
  assert.equal((await (await getMethods(agent)).unspecced.getConfig()).data.checkEmailConfirmed, false)
})

test('home', async () => {
  const { feed, unspecced } = await getMethods()
  assert.deepEqual(listUris((await feed.getTimeline()).data.feed), [middle.uri, root.uri])
  assert.deepEqual(listUris((await feed.getListFeed({ list: curated })).data.feed), [middle.uri])
  assert.deepEqual(listUris((await feed.getFeedGenerators({ feeds: [generator] })).data.feeds), [generator])
  const feeds = listUris((await unspecced.getPopularFeedGenerators()).data.feeds)
  assert.equal(feeds.at(-1), generator)
  assert.deepEqual(listUris((await unspecced.getSuggestedFeeds({ limit: 25 })).data.feeds), feeds)
  assert.ok((await feed.getFeedGenerator({ feed: feeds[0] })).data.isOnline)
  assert.ok((await feed.getFeed({ feed: feeds[0] })).success)
})

test('profile', async () => {
  const { actor, feed, graph } = await getMethods()
  const params = { actor: carol.did }
  assert.deepEqual((await actor.getProfile(params)).data.associated, { lists: 3, feedgens: 1, starterPacks: 1, labeler: false })
  assert.deepEqual(listDids((await actor.getProfiles({ actors: [bob.did] })).data.profiles), [bob.did])
  assert.deepEqual(listUris((await feed.getAuthorFeed(params)).data.feed), [nested.uri])
  assert.deepEqual(listUris((await feed.getActorFeeds(params)).data.feeds), [generator])
  assert.deepEqual(listDids((await graph.getFollows(params)).data.follows), [alice.did])
  assert.deepEqual(listDids((await graph.getFollowers(params)).data.followers), [bob.did])
  assert.deepEqual(listDids((await graph.getKnownFollowers(params)).data.followers), [bob.did])
  assert.deepEqual((await graph.getKnownFollowers({ actor: alice.did })).data.followers, [])
  assert.deepEqual(listDids((await graph.getSuggestedFollowsByActor({ actor: bob.did })).data.suggestions), [carol.did])
  assert.deepEqual(listUris((await graph.getLists(params)).data.lists).sort(), [curated, moderated].sort())
  assert.equal((await graph.getList({ list: curated })).data.items[0].subject.did, bob.did)
  assert.deepEqual(listUris((await graph.getActorStarterPacks(params)).data.starterPacks), [pack])
  assert.equal((await graph.getStarterPacks({ uris: [pack] })).data.starterPacks[0].listItemCount, 1)
  const { starterPack } = (await graph.getStarterPack({ starterPack: pack })).data
  assert.deepEqual([starterPack.list.uri, starterPack.feeds[0].uri, starterPack.listItemsSample[0].subject.did], [reference, generator, bob.did])

  const own = await getMethods(carol)
  assert.deepEqual(listUris((await own.feed.getActorLikes(params)).data.feed), [root.uri])
  for (const [member, expected] of [[bob.did, bob.did], [alice.did, undefined]]) {
    const { listsWithMembership } = (await own.graph.getListsWithMembership({ actor: member, purposes: ['modlist'] })).data
    assert.deepEqual(listsWithMembership.map(({ list, listItem }) => [list.uri, listItem?.subject.did]), [[moderated, expected]])
    assert.equal((await own.graph.getStarterPacksWithMembership({ actor: member })).data.starterPacksWithMembership[0].listItem?.subject.did, expected)
  }
})

test('search', async () => {
  const { actor, feed, graph, unspecced } = await getMethods()
  assert.deepEqual(listUris((await feed.searchPosts({ q: 'CAFE' })).data.posts), [nested.uri, middle.uri, root.uri])
  assert.deepEqual(listUris((await feed.searchPosts({ q: '東京' })).data.posts), [root.uri])
  assert.deepEqual(listUris((await feed.searchPostsV2({ hashtags: ['coffee'], sort: 'top' })).data.posts), [root.uri, middle.uri])
  await waitUntil(async () => assert.deepEqual(listDids((await actor.searchActors({ q: 'smith jose' })).data.actors), [bob.did]))
  await waitUntil(async () => assert.deepEqual(listDids((await actor.searchActorsTypeahead({ q: 'car' })).data.actors), [carol.did]))
  assert.deepEqual(listUris((await unspecced.getPopularFeedGenerators({ query: 'espr' })).data.feeds), [generator])
  assert.deepEqual(listUris((await graph.searchStarterPacksV2({ q: 'barista' })).data.starterPacks), [pack])
  assert.deepEqual(listUris((await unspecced.getSuggestedStarterPacks()).data.starterPacks), [pack])
  assert.deepEqual(listUris((await unspecced.getOnboardingSuggestedStarterPacks()).data.starterPacks), [pack])
  const forBob = await getMethods(bob)
  assert.deepEqual(listDids((await forBob.actor.getSuggestions()).data.actors), [alice.did])
  for (const method of ['getSuggestedUsersForDiscover', 'getSuggestedUsersForSeeMore', 'getSuggestedOnboardingUsers']) {
    assert.deepEqual(listDids((await forBob.unspecced[method]()).data.actors), [alice.did])
  }
  assert.deepEqual(listDids((await unspecced.getSuggestedUsersForExplore({ category: 'art' })).data.actors), [carol.did])
  assert.deepEqual((await unspecced.getSuggestedUsersForExplore({ category: 'sports' })).data.actors, [])
  assert.deepEqual((await unspecced.getTrends()).data.trends.map(({ link, postCount }) => [link, postCount]), [['/hashtag/Coffee', 2]])
})

test('notifications', async () => {
  const { notification } = await getMethods()
  assert.deepEqual(await getGroups(), ['1 unread followGroup', '1 unread replyNotification', '1 unread replyNotification', '2 unread likeGroup'])
  assert.deepEqual(await getGroups('feed=people-i-follow'), ['1 unread likeGroup', '1 unread replyNotification'])
  assert.equal((await notification.getUnreadCount()).data.count, 5)

  const { preferences } = (await notification.getPreferences()).data
  await notification.putPreferencesV2({ like: { include: 'follows', list: true, push: false } })
  assert.equal((await notification.putPreferencesV2({ follow: { include: 'all', list: false, push: false } })).data.preferences.like.include, 'follows')
  assert.deepEqual(await getGroups(), ['1 unread likeGroup', '1 unread replyNotification', '1 unread replyNotification'])
  assert.equal((await notification.getUnreadCount()).data.count, 3)
  await notification.putPreferencesV2(preferences)

  await notification.updateSeen({ seenAt: new Date().toISOString() })
  assert.deepEqual(await getGroups('feed=conversations'), ['1 read replyNotification', '1 read replyNotification'])
  assert.deepEqual((await notification.listNotifications()).data.notifications.map(({ isRead }) => isRead), [true, true, true, true, true])
})

test('mutes and list blocks', async () => {
  const repost = await bob.repost(nested.uri, nested.cid)
  const { actor, feed, graph, notification, unspecced } = await getMethods()
  const getTimeline = async () => listUris((await feed.getTimeline()).data.feed)
  const getNotifiers = async () => listDids((await notification.listNotifications()).data.notifications.map(({ author }) => author))
  const getViewerState = async () => (await actor.getProfile({ actor: bob.did })).data.viewer

  await graph.muteActorList({ list: moderated })
  assert.deepEqual(await getTimeline(), [root.uri])
  assert.deepEqual(await getNotifiers(), [carol.did, carol.did, carol.did])
  assert.equal((await getViewerState()).mutedByList.uri, moderated)
  assert.deepEqual((await graph.getListMutes()).data.lists.map(({ uri, viewer }) => [uri, viewer.muted]), [[moderated, true]])
  const { thread, hasOtherReplies } = (await unspecced.getPostThreadV2({ anchor: root.uri })).data
  assert.ok(hasOtherReplies && thread.every(({ value }) => value.post.author.did !== bob.did))
  const { value } = (await unspecced.getPostThreadOtherV2({ anchor: root.uri })).data.thread[0]
  assert.ok(value.mutedByViewer && value.post.author.viewer.muted)
  await graph.unmuteActorList({ list: moderated })
  assert.deepEqual((await graph.getListMutes()).data.lists, [])

  await graph.muteActor({ actor: bob.did })
  assert.deepEqual(listDids((await graph.getMutes()).data.mutes), [bob.did])
  await graph.muteActor({ actor: bob.did, onlyReposts: true })
  assert.deepEqual(await getTimeline(), [middle.uri, root.uri])
  assert.ok((await getViewerState()).mutedOnlyReposts)
  await graph.unmuteActor({ actor: bob.did })
  assert.deepEqual(await getTimeline(), [nested.uri, middle.uri, root.uri])

  await graph.muteThread({ root: root.uri })
  assert.deepEqual(await getNotifiers(), [carol.did])
  assert.deepEqual(await getGroups(), ['1 read followGroup'])
  assert.ok((await feed.getPosts({ uris: [nested.uri] })).data.posts[0].viewer.threadMuted)
  await graph.unmuteThread({ root: root.uri })
  await assert.rejects(graph.muteThread({ root: moderated }), { error: 'InvalidRequest' })

  await alice.blockModList(moderated)
  const blocking = await getMethods()
  assert.deepEqual(listUris((await blocking.graph.getListBlocks()).data.lists), [moderated])
  assert.deepEqual(listUris((await blocking.feed.searchPosts({ q: 'cafe' })).data.posts), [nested.uri, root.uri])
  await Promise.all([alice.unblockModList(moderated), bob.deleteRepost(repost.uri)])
})

test('compose', async () => {
  const { draft } = alice.app.bsky
  const first = (await draft.createDraft({ draft: { posts: [{ text: 'first' }] } })).data.id
  const second = (await draft.createDraft({ draft: { posts: [{ text: 'second' }] } })).data.id
  await draft.updateDraft({ draft: { id: first, draft: { posts: [{ text: 'edited' }] } } })
  await alice.setAdultContentEnabled(true) // It writes back all preferences.
  const page = (await draft.getDrafts({ limit: 1 })).data
  assert.equal(page.drafts[0].id, second)
  assert.equal((await draft.getDrafts({ cursor: page.cursor })).data.drafts[0].draft.posts[0].text, 'edited')
  await draft.deleteDraft({ id: first })
  const large = { draft: { posts: Array(50).fill({ text: '語'.repeat(1000) }) } }
  await draft.createDraft(large)
  await assert.rejects(draft.createDraft(large), /the limit is 262144/)
  assert.equal((await draft.getDrafts()).data.drafts.length, 2)

  const { blob } = (await alice.uploadBlob(new Uint8Array([1, 2, 3]), { encoding: 'image/png' })).data
  const media = { $type: 'app.bsky.embed.images', images: [{ image: blob, alt: 'a teapot' }] }
  const value = { text: '', createdAt: new Date().toISOString(), embed: { $type: 'app.bsky.embed.recordWithMedia', record: { record: root }, media } }
  const { results } = (await alice.com.atproto.repo.applyWrites({ repo: alice.did, writes: [{ $type: 'com.atproto.repo.applyWrites#create', collection: 'app.bsky.feed.post', value }] })).data
  const { feed } = await getMethods()
  assert.deepEqual(listUris((await feed.searchPostsV2({ query: 'teapot', hasMedia: true })).data.posts), listUris(results))
  assert.deepEqual(listUris((await feed.getQuotes({ uri: root.uri })).data.posts), listUris(results))
})

test('threads, bookmarks and search follow a deletion and a takedown', async () => {
  for (const post of [root, middle, root]) await alice.app.bsky.bookmark.createBookmark({ uri: post.uri, cid: post.cid })
  await bob.deletePost(middle.uri)
  const { bookmark, feed, unspecced } = await getMethods()
  const { thread } = (await unspecced.getPostThreadV2({ anchor: root.uri })).data
  assert.deepEqual(thread.map(({ uri, depth, value }) => [uri, depth, 'post' in value]), [[root.uri, 0, true], [middle.uri, 1, false], [nested.uri, 2, true]])
  assert.deepEqual((await unspecced.getPostThreadOtherV2({ anchor: root.uri })).data.thread, [])
  assert.equal((await feed.getLikes({ uri: root.uri })).data.likes.length, 2)
  assert.deepEqual((await feed.getRepostedBy({ uri: nested.uri })).data.repostedBy, [])
  assert.deepEqual((await bookmark.getBookmarks()).data.bookmarks.map(({ item }) => [item.uri, item.notFound, item.viewer?.bookmarked]), [[middle.uri, true, undefined], [root.uri, undefined, true]])
  await bookmark.deleteBookmark({ uri: middle.uri })
  assert.equal((await bookmark.getBookmarks()).data.bookmarks.length, 1)

  const expectResults = async (expected) => assert.deepEqual(listUris((await feed.searchPosts({ q: 'cafe' })).data.posts), expected)
  await expectResults([nested.uri, root.uri])
  const operator = new AtpAgent({ service: view.url, headers: [['authorization', `Bearer ${readFileSync(adminTokenFile, 'utf8').trim()}`]] })
  for (const applied of [true, false]) {
    await operator.com.atproto.admin.updateSubjectStatus({ subject: { $type: 'com.atproto.repo.strongRef', uri: nested.uri, cid: nested.cid }, takedown: { applied } })
    await waitUntil(() => expectResults(applied ? [root.uri] : [nested.uri, root.uri]))
  }
})

test('a malformed record fails no response', async (t) => {
  const stranger = await signUp(hosts[0], 'stranger')
  const [actor, rkey, file] = [stranger.did, '3jzfcijpj2z2a', { cid: 'part1', mimeType: 'image/png' }]
  const reads = {
    'feed.post': ({ feed }) => feed.getAuthorFeed({ actor }),
    'actor.profile': (methods) => methods.actor.getProfile({ actor }),
    'graph.list': ({ graph }) => graph.getList({ list: `at://${actor}/app.bsky.graph.list/${rkey}` }),
    'labeler.service': ({ labeler }) => labeler.getServices({ dids: [actor], detailed: true }),
  }
  const buildList = (feature) => ({ name: 'a', purpose: 'a', descriptionFacets: [{ index: { byteStart: 0, byteEnd: 1 }, features: [feature] }] })
  const buildLabeler = (locale) => ({
    policies: { labelValueDefinitions: [{ identifier: 'a', severity: 'none', blurs: 'none', locales: [{ name: 'a', description: 'a', ...locale }] }] },
  })
  for (const [name, collection, record] of [
    ['legacy blob in a post', 'feed.post', { text: 'a', file }],
    ['legacy blob in a facet', 'graph.list', buildList({ $type: 'a', file })],
    ['legacy blob in a label definition', 'labeler.service', buildLabeler({ lang: 'en', file })],
    ['language', 'labeler.service', buildLabeler({ lang: 'en-1' })],
    ['datetime', 'actor.profile', { createdAt: '2024-01-01T00:00:00+24:00' }],
    ['graphemes', 'actor.profile', { displayName: '\r\n\u0301'.repeat(64) }],
    ...['a#b#c', '#a', 'lex:app.bsky.richtext.facet#link'].map(($type) => [`feature ${$type}`, 'graph.list', buildList({ $type })]),
  ]) {
    await t.test(name, async () => {
      await stranger.com.atproto.repo.putRecord({
        repo: actor, collection: `app.bsky.${collection}`, rkey: /profile|service/.test(collection) ? 'self' : rkey, record, validate: false,
      })
      await reads[collection]((await readAfterWrites(alice, view, [stranger])).app.bsky)
    })
  }
})
