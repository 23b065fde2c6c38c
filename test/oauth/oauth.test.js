import assert from 'node:assert/strict'
import { once } from 'node:events'
import { readFileSync } from 'node:fs'
import { createServer } from 'node:http'
import { after, test } from 'node:test'
import { buildAtprotoLoopbackClientMetadata, NodeOAuthClient, requestLocalLock } from '@atproto/oauth-client-node'
import { chromium } from 'playwright-core'

/** @import { OAuthSession } from '@atproto/oauth-client-node' */
/** @import { Page } from 'playwright-core' */

/** @type {{nodes: {role: string, url: string, did: string}[]}} */
const { nodes } = JSON.parse(readFileSync(process.env.MUMBLE_CLUSTER ?? '', 'utf8'))
const listUrls = (/** @type {string} */ role) => nodes.filter((node) => node.role === role).map((node) => node.url)
const memberUrls = listUrls('host')
const [hostUrl] = memberUrls
const password = 'correct horse battery'

const browser = await chromium.launch({ executablePath: process.env.MUMBLE_CHROMIUM })
const callbackServer = createServer((_, response) => response.end('Signed in.')).listen(0, '127.0.0.1')
await once(callbackServer, 'listening')
const redirectUri = `http://127.0.0.1:${/** @type {import('node:net').AddressInfo} */ (callbackServer.address()).port}/callback`
after(() => browser.close())

/** @template Value */
function createStore() {
  /** @type {Map<string, Value>} */
  const values = new Map()
  return {
    get: async (/** @type {string} */ key) => values.get(key),
    set: async (/** @type {string} */ key, /** @type {Value} */ value) => void values.set(key, value),
    del: async (/** @type {string} */ key) => void values.delete(key),
  }
}

let requestCount = 0

/**
 * Sends each request for the host to its next member, as a load balancer does.
 * @param {string | URL | Request} input
 * @param {RequestInit} [init]
 */
async function fetchRoundRobin(input, init) {
  const request = new Request(input, init)
  const url = request.url.replace(hostUrl, () => memberUrls[requestCount++ % memberUrls.length])
  const response = await fetch(url, { method: request.method, headers: request.headers, body: request.body && (await request.blob()) })
  return new Response(response.body, response)
}

/** @param {string} scope */
function createClient(scope) {
  return new NodeOAuthClient({
    clientMetadata: buildAtprotoLoopbackClientMetadata({ scope, redirect_uris: [redirectUri] }),
    stateStore: createStore(), sessionStore: createStore(), requestLock: requestLocalLock,
    allowHttp: true, fetch: fetchRoundRobin, handleResolver: hostUrl, plcDirectoryUrl: listUrls('directory')[0],
  })
}

/** @param {object} input */
const encodeProcedure = (input) => ({ method: 'POST', headers: { 'Content-Type': 'application/json' }, body: JSON.stringify(input) })

/**
 * @param {Promise<Response>} pending
 * @returns {Promise<any>}
 */
async function readJson(pending) {
  const response = await pending
  const text = await response.text()
  assert.ok(response.ok, text)
  return JSON.parse(text)
}

/** @param {string} name */
async function createAccount(name) {
  const { availableUserDomains } = await readJson(fetch(`${hostUrl}/xrpc/com.atproto.server.describeServer`))
  const input = { handle: name + availableUserDomains[0], email: `${name}@example.test`, password }
  return readJson(fetch(`${hostUrl}/xrpc/com.atproto.server.createAccount`, encodeProcedure(input)))
}

/** @param {URL | string} url */
async function openPage(url) {
  const page = await browser.newPage()
  await page.goto(url.toString())
  return page
}

/**
 * @param {Page} page
 * @param {Record<string, string>} valueByLabel
 * @param {string} buttonName
 */
async function submitForm(page, valueByLabel, buttonName) {
  for (const [label, value] of Object.entries(valueByLabel)) await page.getByLabel(label, { exact: true }).fill(value)
  await page.getByRole('button', { name: buttonName }).click()
}

/**
 * @param {NodeOAuthClient} client
 * @param {Page} page
 */
async function completeAuthorization(client, page) {
  await page.waitForURL((url) => url.href.startsWith(redirectUri))
  return (await client.callback(new URL(page.url()).searchParams)).session
}

/**
 * @param {OAuthSession} session
 * @param {string} collection
 */
function createRecord(session, collection) {
  const record = { $type: collection, text: 'Signed in with OAuth', createdAt: new Date().toISOString() }
  return session.fetchHandler('/xrpc/com.atproto.repo.createRecord', encodeProcedure({ repo: session.did, collection, record }))
}

test('signs in, posts, reads the timeline, refreshes, mutes and is revoked', async () => {
  const account = await createAccount('alice')
  const client = createClient('atproto transition:generic')
  const page = await openPage(await client.authorize(account.handle))
  await submitForm(page, { Password: 'wrong' }, 'Sign in and allow')
  assert.match(await page.getByRole('alert').innerText(), /Invalid identifier or password/)
  await submitForm(page, { Password: password }, 'Sign in and allow')
  const session = await completeAuthorization(client, page)
  assert.equal(session.did, account.did)

  const { uri, commit } = await readJson(createRecord(session, 'app.bsky.feed.post'))
  await session.getTokenInfo(true)
  const headers = { 'Mumble-Min-Rev': `${account.did}=${commit.rev}`, 'Mumble-Min-Rev-Timeout-Ms': '5000' }
  const getTimeline = () => session.fetchHandler('/xrpc/app.bsky.feed.getTimeline', { headers })
  for (const deadline = Date.now() + 60_000; Date.now() < deadline && !(await getTimeline()).ok; );
  assert.equal((await readJson(getTimeline())).feed[0].post.uri, uri)

  for (const _ of memberUrls) assert.ok((await session.fetchHandler('/xrpc/app.bsky.graph.muteActor', encodeProcedure({ actor: account.did }))).ok)
  assert.deepEqual((await readJson(getTimeline())).feed, [])

  await page.goto(`${hostUrl}/account?identifier=alice`)
  await submitForm(page, { Password: password }, 'Sign in')
  await submitForm(page, {}, 'Sign this app out')
  await page.getByRole('status').waitFor()
  assert.equal((await createRecord(session, 'app.bsky.feed.post')).status, 401)
})

test('signs up, gets only the requested permission, and signs out', async () => {
  const client = createClient('atproto repo:app.bsky.feed.post?action=create')
  const page = await openPage(await client.authorize(hostUrl, { prompt: 'create' }))
  await page.getByText('Write (create) records of app.bsky.feed.post').waitFor()
  await submitForm(page, { Handle: 'bob', Password: password }, 'Create account and allow')
  const session = await completeAuthorization(client, page)
  await readJson(createRecord(session, 'app.bsky.feed.post'))
  assert.equal((await createRecord(session, 'com.example.note')).status, 403)
  await session.signOut()
  const { accessJwt } = await readJson(fetch(`${hostUrl}/xrpc/com.atproto.server.createSession`, encodeProcedure({ identifier: session.did, password })))
  const listed = fetch(`${hostUrl}/xrpc/social.mumble.server.listAuthorizations`, { headers: { Authorization: `Bearer ${accessJwt}` } })
  assert.deepEqual(await readJson(listed), { authorizations: [] })
})

test('resets a forgotten password with the code in the mailbox', async () => {
  const account = await createAccount('carol')
  const client = createClient('atproto')
  const page = await openPage(await client.authorize(account.did))
  await page.getByRole('link', { name: 'Forgot your password?' }).click()
  await submitForm(page, { 'Email address': 'carol@example.test' }, 'Send a code')
  await page.getByRole('status').waitFor()
  const mailbox = await openPage(`${memberUrls[1]}/mailbox`)
  const [code] = (await mailbox.locator('pre').innerText()).split('\n')
  await submitForm(page, { Code: code, 'New password': 'battery staple' }, 'Set the password')
  await submitForm(page, { Password: 'battery staple' }, 'Sign in and allow')
  assert.equal((await completeAuthorization(client, page)).did, account.did)
})

test('reports a denial to the client', async () => {
  const client = createClient('atproto')
  const page = await openPage(await client.authorize(hostUrl))
  await submitForm(page, {}, 'Deny')
  await assert.rejects(completeAuthorization(client, page), /Access denied/)
})
