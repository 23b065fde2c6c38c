import assert from 'node:assert/strict'
import { existsSync, readFileSync } from 'node:fs'
import { test } from 'node:test'
import { setTimeout } from 'node:timers/promises'
import { AtpAgent, moderatePost } from '@atproto/api'
import { verifySignature } from '@atproto/crypto'
import { encode } from '@atproto/lex-cbor'
import { startLabeler } from './labeler.js'

// The network is ready, and writes its manifest, only once its default labeler answers.
const [moderator, curator] = await Promise.all([process.env.DEFAULT_LABELER_PORT, process.env.OPTIONAL_LABELER_PORT].map(Number).map(startLabeler))
while (!existsSync(process.env.MUMBLE_CLUSTER)) await setTimeout(50)
const { findButton, findLink, findPost, formatThreadRoute, openClient, waitForText } = await import('../browser/client.js')
const { callXrpc, createAccount, createPost, createRecords, hostUrls, waitUntil } = await import('../browser/network.js')
const { startGenerator } = await import('./generator.js')

const readManifest = () => JSON.parse(readFileSync(process.env.MUMBLE_CLUSTER, 'utf8'))
const listViews = () => readManifest().nodes.filter(({ role }) => role === 'view')
const adminToken = readFileSync(readManifest().adminTokenFile, 'utf8').trim()
const asAdmin = { headers: { Authorization: `Basic ${btoa(`admin:${adminToken}`)}` } }
AtpAgent.configure({ appLabelers: [moderator.did] })
const viewAgents = listViews().map(({ url }) => new AtpAgent({ service: url }))

// Each request goes to the host's next member, as behind a load balancer.
function createHostAgent() {
  let requestCount = 0
  return new AtpAgent({
    service: hostUrls[0],
    async fetch(input, init) {
      const request = new Request(input, init)
      const url = request.url.replace(hostUrls[0], hostUrls[requestCount++ % hostUrls.length])
      return fetch(url, { method: request.method, headers: request.headers, body: request.body && (await request.blob()) })
    },
  })
}

async function signIn({ did, password }) {
  const agent = createHostAgent()
  await agent.login({ identifier: did, password })
  return agent
}

async function waitForEachView(read, expected) {
  for (const agent of viewAgents) await waitUntil(async () => assert.deepEqual(await read(agent), expected))
}

// Returns undefined for a post that is not shown.
const readLabels = ({ uri }) => async (agent) => (await agent.getPosts({ uris: [uri] })).data.posts.map(({ labels = [] }) => labels.map(({ val }) => val).sort())[0]

test('labels reach every query node, pass through the host, and survive a crash', async () => {
  const [author, reader] = await Promise.all([createAccount('labeled'), createAccount('reader')])
  const [post, agent] = await Promise.all([createPost(author, 'A labeled post'), signIn(reader)])
  await moderator.publishLabel({ ...post, val: '!warn' })
  await moderator.publishLabel({ uri: post.uri, val: 'expired', exp: '2020-01-01T00:00:00Z' })
  await curator.publishLabel({ uri: post.uri, val: 'satire' })
  await waitForEachView(readLabels(post), ['!warn'])

  agent.configureLabelers([curator.did])
  await waitUntil(async () => assert.equal((await agent.getTimeline()).headers['atproto-content-labelers'], `${moderator.did};redact, ${curator.did}`))
  await waitUntil(async () => assert.deepEqual(await readLabels(post)(agent), ['!warn', 'satire']))
  const prefs = { adultContentEnabled: true, labels: {}, labelers: [{ did: moderator.did, labels: {} }], mutedWords: [], hiddenPosts: [] }
  assert.ok(moderatePost((await agent.getPostThread({ uri: post.uri })).data.thread.post, { userDid: reader.did, prefs }).ui('contentList').blur)
  const { data: { labels: [{ sig, ...signed }] } } = await waitUntil(() => viewAgents[1].com.atproto.label.queryLabels({ uriPatterns: [`at://${author.did}/*`], sources: [curator.did] }))
  assert.ok(await verifySignature(curator.key.did(), encode(signed), sig))

  const { pid } = listViews()[1]
  process.kill(pid, 'SIGKILL')
  await moderator.publishLabel({ uri: author.did, val: '!takedown' })
  await waitForEachView(readLabels(post), undefined)
  await assert.rejects(agent.getProfile({ actor: author.did }), { error: 'AccountTakedown' })
  await moderator.publishLabel({ uri: author.did, val: '!takedown', neg: true })
  await waitForEachView(readLabels(post), ['!warn'])

  await createRecords(author, 'app.bsky.labeler.service', [{ policies: { labelValues: ['satire'] } }], 'self')
  await waitForEachView(async (view) => (await view.getLabelers({ dids: [author.did], detailed: true })).data.views[0].policies.labelValues, ['satire'])
})

test('a generator gets the token of the viewer, and its feed follows blocks and takedowns', async (t) => {
  const [author, blocked, reader] = await Promise.all(['publisher', 'blocked', 'subscriber'].map((name) => createAccount(name)))
  const [first, redacted, last] = await createRecords(author, 'app.bsky.feed.post', ['First pick', 'Redacted', 'Last pick'].map((text) => ({ text })))
  const did = await startGenerator([first, redacted, await createPost(blocked, 'Blocked'), last].map(({ uri }) => ({ post: uri })))
  const [{ uri: feed }] = await createRecords(author, 'app.bsky.feed.generator', [{ did, displayName: 'Picks', description: 'Chosen by another server' }], 'picks')
  await createRecords(reader, 'app.bsky.graph.block', [{ subject: blocked.did }])
  await moderator.publishLabel({ uri: redacted.uri, val: '!takedown' })
  const readFeed = async (agent, parameters) => (await agent.app.bsky.feed.getFeed({ feed, ...parameters })).data.feed.map(({ post, feedContext }) => `${post.record.text} for ${feedContext}`)
  await waitForEachView(readFeed, ['First pick for visitor', 'Blocked for visitor', 'Last pick for visitor'])

  const agent = await signIn(reader)
  await waitUntil(async () => assert.deepEqual(await readFeed(agent), [`First pick for ${reader.did}`, `Last pick for ${reader.did}`]))
  await agent.mute(blocked.did) // The host then decodes the response.
  assert.deepEqual(await readFeed(agent, { limit: 2, cursor: '2' }), [`Last pick for ${reader.did}`])
  const { view, isOnline, isValid } = (await agent.app.bsky.feed.getFeedGenerator({ feed })).data
  assert.deepEqual([view.did, isOnline, isValid], [did, true, true])
  await assert.rejects(agent.app.bsky.feed.getFeed({ feed: `${feed}x` }), { error: 'UnknownFeed' })

  const page = await openClient(t, { account: reader, route: `#/profile/${author.did}/feeds`, generatorDid: did })
  const [response] = await Promise.all([page.waitForResponse('**/app.bsky.feed.getFeed?*'), findLink(page, 'Picks').click()])
  assert.equal((await response.json()).feed[0].feedContext, reader.did)
  await findButton(page, 'Pin to Home').click()
  await findButton(page, 'Unpin').waitFor()
  assert.deepEqual((await agent.getPreferences()).savedFeeds.map(({ value, pinned }) => [value, pinned]), [[feed, true]])
  await findLink(page.getByRole('navigation', { name: 'Feeds' }), 'Picks').waitFor()
  await findPost(page, 'Last pick').waitFor()
})

test('the web client conceals labeled posts, subscribes to a labeler and reports', async (t) => {
  const [author, reader] = await Promise.all([createAccount('warned'), createAccount('cautious')])
  const post = await createPost(author, 'Concealed text')
  await moderator.publishLabel({ uri: post.uri, val: 'graphic-media' })
  await curator.publishLabel({ uri: author.did, val: '<b>parody</b>' })
  await waitForEachView(async (view) => (await view.com.atproto.label.queryLabels({ uriPatterns: [post.uri, author.did] })).data.labels.length, 2)
  const page = await openClient(t, { account: reader, route: '#/account/labelers' })
  await findButton(page, 'Subscribe').click()
  await findButton(page, 'Unsubscribe').waitFor()
  await page.evaluate((route) => (location.hash = route), formatThreadRoute(post))
  for (const name of ['Graphic media', '<b>parody</b>']) await findLink(page.locator('main'), name).waitFor()
  assert.equal(await page.getByText('Concealed text').isVisible(), false)
  await page.getByText('Labeled content').click()
  await waitForText(page, 'Concealed text')

  await findButton(page, 'Report post').click()
  await page.getByLabel('Reason').fill('From the browser')
  await findButton(page, 'Send report').click()
  await waitForText(page, 'Your report has been sent')
  const { reports } = await callXrpc(hostUrls[1], 'social.mumble.admin.listReports', { token: adminToken })
  assert.equal(reports.find(({ subject }) => subject.uri === post.uri).reason, 'From the browser')
})

test('a report leads to takedowns at the view and the host, which are reversed', async () => {
  const [author, reporter] = await Promise.all([createAccount('spammer'), createAccount('reporter')])
  const [post, agent] = await Promise.all([createPost(author, 'Spam'), signIn(reporter)])
  const [record, account] = [{ $type: 'com.atproto.repo.strongRef', ...post }, { $type: 'com.atproto.admin.defs#repoRef', did: author.did }]
  const { data: { id } } = await agent.createModerationReport({ reasonType: 'com.atproto.moderation.defs#reasonSpam', subject: record })
  for (const url of hostUrls) assert.ok((await callXrpc(url, 'social.mumble.admin.listReports', { token: adminToken })).reports.some((report) => report.id === id))
  for (const [operator, subject] of [[viewAgents[0], record], [viewAgents[1], account], [createHostAgent(), account]]) {
    for (const applied of [true, false]) {
      await operator.com.atproto.admin.updateSubjectStatus({ subject, takedown: { applied } }, asAdmin)
      await waitForEachView(readLabels(post), applied ? undefined : [])
    }
  }
})

test('confirms an email address, and resets the password with it', async () => {
  const [agent, email] = [createHostAgent(), 'forgetful@example.test']
  const { server } = agent.com.atproto
  const readCode = async () => (await (await fetch(`${hostUrls[2]}/mailbox.json`)).json()).messages[0].body.split('\n')[0]
  const { data: { did } } = await agent.createAccount({ handle: `forgetful${(await server.describeServer()).data.availableUserDomains[0]}`, email, password: 'first password' })
  await server.requestEmailConfirmation()
  await server.confirmEmail({ email, token: await readCode() })
  assert.ok((await server.getSession()).data.emailConfirmed)
  const usedCode = await readCode()
  await server.requestPasswordReset({ email })
  await waitUntil(async () => assert.notEqual(await readCode(), usedCode))
  await server.resetPassword({ token: await readCode(), password: 'second password' })
  await assert.rejects(signIn({ did, password: 'first password' }), { status: 401 })
  await signIn({ did, password: 'second password' })
})
