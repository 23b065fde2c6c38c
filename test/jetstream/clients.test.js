import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { test } from 'node:test'
import { setTimeout } from 'node:timers/promises'
import { JetstreamSubscription } from '@atcute/jetstream'
import { Jetstream } from '@skyware/jetstream'

/** @typedef {import('@atcute/jetstream').JetstreamEvent} JetstreamEvent */

const POST = 'app.bsky.feed.post'
const ACCOUNT_COUNT = 8
const TIMEOUT_MS = 120_000

/** @type {{ nodes: { role: string, url: string }[] }} */
const { nodes } = JSON.parse(readFileSync(process.env.MUMBLE_CLUSTER ?? '', 'utf8'))
/** @param {string} role */
const listUrls = (role) => nodes.filter((node) => node.role === role).map((node) => node.url)
const viewUrls = listUrls('view').map((url) => url.replace('http', 'ws'))

/**
 * @param {string} method
 * @param {object} [input]
 * @param {string} [token]
 */
async function callHost(method, input, token) {
  const headers = { 'content-type': 'application/json', ...(token && { authorization: `Bearer ${token}` }) }
  const response = await fetch(`${listUrls('host')[0]}/xrpc/com.atproto.${method}`, input && { method: 'POST', headers, body: JSON.stringify(input) })
  const body = await response.text()
  assert.ok(response.ok, body)
  return JSON.parse(body || '{}')
}

test('clients receive every event, and resume on another query node', { timeout: TIMEOUT_MS }, async ({ signal }) => {
  /** @type {JetstreamEvent[]} */
  const events = []
  /** @type {unknown[]} */
  const errors = []
  /** @param {() => boolean} isSatisfied */
  async function waitUntil(isSatisfied) {
    while (errors.length === 0 && !isSatisfied()) await setTimeout(10, undefined, { signal })
    assert.deepEqual(errors, [])
  }
  async function collectEvents() {
    // This client validates each event, and sends its filter as an options_update message.
    const subscription = new JetstreamSubscription({ url: viewUrls[0], wantedCollections: [POST], onError: (error) => errors.push(error) })
    for await (const event of subscription) events.push(event)
  }
  void collectEvents()

  const { availableUserDomains } = await callHost('server.describeServer')
  /** @param {number} index */
  async function exerciseAccount(index) {
    const { did, handle, accessJwt } = await callHost('server.createAccount', { handle: `reader${index}${availableUserDomains[0]}`, password: 'a long password' })
    const listEvents = () => events.filter((event) => event.did === did)
    const listCommits = () => listEvents().flatMap((event) => (event.kind === 'commit' ? [event.commit] : []))
    await waitUntil(() => listEvents().some((event) => event.kind === 'identity' && event.identity.handle === handle))
    await callHost('repo.putRecord', { repo: did, collection: 'app.bsky.actor.profile', rkey: 'self', record: {} }, accessJwt)
    const path = { collection: POST, rkey: '3kaaaaaaaaaa2' }
    /** @type {object[]} */
    const expected = []
    for (const operation of ['create', 'update']) {
      const record = { $type: POST, text: operation, createdAt: new Date().toISOString() }
      const { cid, commit } = await callHost('repo.putRecord', { repo: did, ...path, record }, accessJwt)
      expected.push({ ...path, operation, rev: commit.rev, cid, record })
    }
    const { commit } = await callHost('repo.deleteRecord', { repo: did, ...path }, accessJwt)
    expected.push({ ...path, operation: 'delete', rev: commit.rev })
    await waitUntil(() => listCommits().length >= expected.length)
    await callHost('server.deactivateAccount', {}, accessJwt)
    await waitUntil(() => listEvents().some((event) => event.kind === 'account' && !event.account.active))
    assert.deepEqual(listCommits(), expected)
  }
  await Promise.all(Array.from({ length: ACCOUNT_COUNT }, (_, index) => exerciseAccount(index)))

  /** @param {{ time_us: number, did: string, kind: string }} event */
  const summarizeEvent = (event) => `${event.time_us} ${event.did} ${event.kind}`
  const laterEvents = events.slice(events.length / 2)
  /** @type {string[]} */
  const resumed = []
  const client = new Jetstream({ endpoint: `${viewUrls[1]}/subscribe`, wantedCollections: [POST], cursor: laterEvents[0].time_us })
  client.on('commit', (event) => resumed.push(summarizeEvent(event)))
  client.on('account', (event) => resumed.push(summarizeEvent(event)))
  client.on('identity', (event) => resumed.push(summarizeEvent(event)))
  client.on('error', (error) => errors.push(error))
  client.start()
  await waitUntil(() => resumed.length >= laterEvents.length)
  assert.deepEqual(resumed.slice(0, laterEvents.length), laterEvents.map(summarizeEvent))
})
