// Drives a running network with the official TypeScript packages. Every
// response is validated against the official lexicons by @atproto/api.
import assert from 'node:assert/strict'
import { test } from 'node:test'
import { AtpAgent, AtUri } from '@atproto/api'
import { decodeAll } from '@atproto/lex-cbor'
import { MemoryBlockstore, MST, readCarWithRoot, verifyProofs, verifyRepoCar } from '@atproto/repo'
import { hosts, readAfterWrites, relays, selectRole, signUp, views, waitUntil } from './network.js'

async function getSigningKey(did) {
  const response = await fetch(`${selectRole('directory')[0].url}/${did}/data`)
  return (await response.json()).verificationMethods.atproto
}

const alice = await signUp(hosts[0], 'alice')
const bob = await signUp(hosts[1], 'bob')

test('two accounts on two hosts see each other in both views', async () => {
  await bob.upsertProfile(() => ({ displayName: 'Bob <b>' }))
  const follow = await alice.follow(bob.did)
  const first = await bob.post({ text: 'first' })
  const removed = await bob.post({ text: 'to be deleted' })
  const reply = await alice.post({ text: 'a reply', reply: { root: first, parent: first } })
  const quote = await alice.post({ text: 'a quote', embed: { $type: 'app.bsky.embed.record', record: removed } })
  const like = await alice.like(first.uri, first.cid)
  await alice.deleteLike((await alice.like(reply.uri, reply.cid)).uri)
  await bob.repost(reply.uri, reply.cid)
  await bob.deletePost(removed.uri)

  for (const view of views) {
    const reader = await readAfterWrites(alice, view, [alice, bob])
    const { feed } = (await reader.getTimeline()).data
    assert.deepEqual(
      feed.map((item) => [item.post.uri, item.reason?.by.did]),
      [[reply.uri, bob.did], [quote.uri, undefined], [reply.uri, undefined], [first.uri, undefined]],
    )
    assert.equal(feed[1].post.embed.record.$type, 'app.bsky.embed.record#viewNotFound')
    assert.equal(feed[2].reply.parent.uri, first.uri)
    assert.deepEqual([feed[2].post.likeCount, feed[2].post.repostCount], [0, 1])
    const { post } = feed[3]
    assert.deepEqual([post.likeCount, post.replyCount, post.viewer.like, post.author.displayName], [1, 1, like.uri, 'Bob <b>'])

    const firstPage = (await reader.getTimeline({ limit: 3 })).data
    const secondPage = (await reader.getTimeline({ limit: 3, cursor: firstPage.cursor })).data
    assert.deepEqual([...firstPage.feed, ...secondPage.feed].map((item) => item.post.uri), feed.map((item) => item.post.uri))

    const { thread } = (await reader.getPostThread({ uri: first.uri })).data
    assert.deepEqual(thread.replies.map((node) => node.post.uri), [reply.uri])
    assert.deepEqual((await reader.getLikes({ uri: first.uri })).data.likes.map((entry) => entry.actor.did), [alice.did])
    assert.deepEqual((await reader.getRepostedBy({ uri: reply.uri })).data.repostedBy.map((actor) => actor.did), [bob.did])
    assert.deepEqual((await reader.getFollowers({ actor: bob.did })).data.followers.map((actor) => actor.did), [alice.did])
    assert.deepEqual((await reader.getFollows({ actor: alice.did })).data.follows.map((actor) => actor.did), [bob.did])
    assert.deepEqual((await reader.getPosts({ uris: [removed.uri, first.uri] })).data.posts.map((entry) => entry.uri), [first.uri])
    assert.equal((await reader.getAuthorFeed({ actor: bob.did })).data.feed.length, 2)
    const profile = await waitUntil(async () => (await reader.getProfile({ actor: bob.session.handle })).data)
    assert.deepEqual([profile.did, profile.followersCount, profile.postsCount, profile.viewer.following], [bob.did, 1, 1, follow.uri])
  }
})

test('a session can be created, refreshed and ended', async () => {
  const agent = new AtpAgent({ service: hosts[0].url })
  await assert.rejects(agent.login({ identifier: alice.session.handle, password: 'wrong' }), { status: 401 })
  await agent.login({ identifier: alice.session.handle, password: 'alice-password' })
  await agent.sessionManager.refreshSession()
  assert.equal((await agent.com.atproto.server.getSession()).data.did, alice.did)
  const { refreshJwt } = agent.session
  await agent.logout()
  await assert.rejects(agent.com.atproto.server.refreshSession(undefined, { headers: { authorization: `Bearer ${refreshJwt}` } }))
})

test('@atproto/repo verifies an export and a record proof', async () => {
  const key = await getSigningKey(alice.did)
  const { creates } = await verifyRepoCar((await alice.com.atproto.sync.getRepo({ did: alice.did })).data, alice.did, key)
  assert.deepEqual(creates.map((record) => record.collection).sort(),
    ['app.bsky.feed.like', 'app.bsky.feed.post', 'app.bsky.feed.post', 'app.bsky.graph.follow'])

  const { collection, rkey, cid } = creates[0]
  const proof = await alice.com.atproto.sync.getRecord({ did: alice.did, collection, rkey })
  assert.equal((await verifyProofs(proof.data, [{ collection, rkey, cid }], alice.did, key)).verified.length, 1)
})

async function verifyCommitFrame(commit) {
  const claims = commit.ops.map((op) => {
    const { collection, rkey } = new AtUri(`at://${commit.repo}/${op.path}`)
    return { collection, rkey, cid: op.cid }
  })
  const { unverified } = await verifyProofs(commit.blocks, claims, commit.repo, await getSigningKey(commit.repo))
  assert.deepEqual(unverified, [])

  const { root, blocks } = await readCarWithRoot(commit.blocks)
  const [signed] = decodeAll(blocks.get(root))
  let tree = MST.load(new MemoryBlockstore(blocks), signed.data)
  for (const op of commit.ops) {
    if (op.action === 'create') tree = await tree.delete(op.path)
    else tree = op.action === 'update' ? await tree.update(op.path, op.prev) : await tree.add(op.path, op.prev)
  }
  if (commit.since) assert.equal(String(await tree.getPointer()), String(commit.prevData))
}

test('@atproto/repo verifies and inverts the frames of every relay', async () => {
  for (const relay of relays) {
    const live = await bob.post({ text: `through ${relay.name}` })
    const socket = new WebSocket(`${relay.url.replace('http', 'ws')}/xrpc/com.atproto.sync.subscribeRepos?cursor=0`)
    socket.binaryType = 'arraybuffer'
    const commits = []
    socket.onmessage = ({ data }) => {
      const [header, body] = decodeAll(new Uint8Array(data))
      if (header.t === '#commit') commits.push(body)
    }
    await waitUntil(() => assert(commits.some((commit) => commit.ops.some((op) => live.uri.endsWith(op.path)))))
    socket.close()
    assert(commits.some((commit) => commit.ops.some((op) => op.action === 'delete')))
    for (const commit of commits) await verifyCommitFrame(commit)
  }
})
