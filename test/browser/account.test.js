import assert from 'node:assert/strict'
import { once } from 'node:events'
import { readFileSync } from 'node:fs'
import { createServer } from 'node:http'
import { test } from 'node:test'
import { verifyRepoCar } from '@atproto/repo'
import { createImageFile } from './chromium.js'
import { alterResponses, approveAtHost, enterHandle, findButton, findLink, findPost, openClient, signInAtHost, submitDraft, waitForText } from './client.js'
import { callXrpc, createAccount, createInviteCode, createPost, createRecords, directoryUrl, hostUrls, listRecords, viewUrl, waitUntil } from './network.js'

const readSession = (page) => page.evaluate(() => JSON.parse(localStorage.getItem('mumble.session')))

async function continueWithoutOAuth(page) {
  await page.route('**/.well-known/oauth-*', (route) => route.fulfill({ status: 404, json: {} }))
  await findButton(page, 'Continue to the host').click()
}

async function enterPassword(page, password) {
  await page.getByLabel('Password').fill(password)
  await findButton(page, 'Sign in').click()
}

test('signs up at an offered host, and reads its first post at once', async (t) => {
  const page = await openClient(t, { hostUrl: hostUrls[0], route: '#/sign-up' })
  await findButton(page, new URL(hostUrls[0]).host).click()
  await page.getByLabel('Handle', { exact: true }).fill(' @Newcomer ')
  await page.getByLabel('Password').fill('newcomer-secret-password')
  assert.equal(await page.getByLabel('Invite code').count(), 0)
  await findButton(page, 'Create account and allow').click()
  await findButton(page, 'New post').click()
  await submitDraft(page, 'My first post')
  await findPost(page, 'My first post').waitFor()
  assert.match((await readSession(page)).handle, /^newcomer\./)
})

test('offers the hosts of active accounts if the view is configured with none', async (t) => {
  await createPost(await createAccount('resident'), 'This makes the host known.')
  const page = await openClient(t, { route: '#/sign-up' })
  await page.route(`${viewUrl}/`, async (route) => {
    const html = await (await route.fetch()).text()
    await route.fulfill({ contentType: 'text/html', body: html.replace('hostUrls', 'ignored') })
  })
  await Promise.all([page.waitForResponse('**/social.mumble.view.getRepoStatus?*'), page.reload()])
  await findButton(page, new URL(hostUrls[0]).host).waitFor()
})

test('signs up at a typed host with an invite code', async (t) => {
  const page = await openClient(t, { hostUrl: hostUrls[1], route: '#/sign-up' })
  await page.getByLabel('Address of any host').fill(` ${new URL(hostUrls[1]).host}/ `)
  await findButton(page, 'Continue').click()
  await page.getByLabel('Handle', { exact: true }).fill('invited')
  await page.getByLabel('Password').fill('invited-secret-password')
  await page.getByLabel('Invite code').fill('wrong-code')
  await findButton(page, 'Create account and allow').click()
  assert.match(await page.getByRole('alert').textContent(), /invite/i)
  await page.getByLabel('Invite code').fill(await createInviteCode(hostUrls[1]))
  await approveAtHost(page, 'invited-secret-password', 'Create account and allow')
  await findButton(page, 'New post').waitFor()
  assert.equal((await readSession(page)).hostUrl, hostUrls[1])
})

test('signs in at the host, refreshes an expired token, and signs out', async (t) => {
  const account = await createAccount('authorizer')
  const page = await signInAtHost(t, account)
  const listAuthorizations = async () => (await callXrpc(account.hostUrl, 'social.mumble.server.listAuthorizations', { token: account.accessJwt })).authorizations
  const original = await readSession(page)
  await assert.rejects(callXrpc(account.hostUrl, 'com.atproto.server.getSession', { token: original.accessJwt }), /InvalidToken/)
  await page.reload()
  const expiry = { status: 401, json: { error: 'invalid_token' } }
  await page.route('**/com.atproto.repo.createRecord', (route) => route.fulfill(expiry), { times: 1 })
  await findButton(page, 'New post').click()
  await submitDraft(page, 'Written after a refresh')
  await findPost(page, 'Written after a refresh').waitFor()
  assert.notEqual((await readSession(page)).refreshJwt, original.refreshJwt)
  assert.equal((await listAuthorizations()).length, 1)
  await findLink(page, 'Account').click()
  await findButton(page, 'Sign out').click()
  await waitUntil(async () => assert.deepEqual(await listAuthorizations(), []))
})

test('a response that this tab did not ask for, or a failing host, leads to no session and no password field', async (t) => {
  const page = await openClient(t, { hostUrl: hostUrls[0], route: `?state=forged&code=code&iss=${hostUrls[0]}` })
  await waitForText(page, 'This tab did not start that sign-in')
  await page.route('**/.well-known/oauth-*', (route) => route.fulfill({ status: 503, json: {} }))
  await findLink(page, 'Sign in').click()
  await enterHandle(page, 'alice')
  await findButton(page, 'Continue to the host').click()
  await waitForText(page, `${hostUrls[0]} could not do this now`)
  assert.equal(await page.getByLabel('Password').count(), 0)
  assert.equal(await readSession(page), null)
})

test('signs in with a password at a host without OAuth, refreshes an expired session, and signs out', async (t) => {
  const account = await createAccount('returning', { hostUrl: hostUrls[1] })
  const page = await openClient(t, { hostUrl: account.hostUrl, route: '#/sign-in' })
  await enterHandle(page, `@${account.handle.toUpperCase()}`)
  await continueWithoutOAuth(page)
  await waitForText(page, `sent only to ${account.hostUrl}`)
  await enterPassword(page, 'wrong-secret-password')
  await page.getByRole('alert').waitFor()
  await enterPassword(page, account.password)
  await findButton(page, 'New post').click()

  const original = await readSession(page)
  const expiry = { status: 400, json: { error: 'ExpiredToken' } }
  await page.route('**/com.atproto.repo.createRecord', (route) => route.fulfill(expiry), { times: 1 })
  await submitDraft(page, 'Written after a refresh')
  await findPost(page, 'Written after a refresh').waitFor()
  const { refreshJwt } = await readSession(page)
  assert.notEqual(refreshJwt, original.refreshJwt)

  await findLink(page, 'Account').click()
  await Promise.all([page.waitForResponse('**/com.atproto.server.deleteSession'), findButton(page, 'Sign out').click()])
  await findLink(page, 'Sign in').waitFor()
  assert.equal(await readSession(page), null)
  await assert.rejects(callXrpc(account.hostUrl, 'com.atproto.server.refreshSession', { input: {}, token: refreshJwt }), /revoked/)
})

test('a session that the host has revoked ends', async (t) => {
  const account = await createAccount('revoked')
  const page = await openClient(t, { account: { ...account, accessJwt: 'invalid', refreshJwt: 'invalid' } })
  await findLink(page, 'Sign in').waitFor()
  assert.equal(await readSession(page), null)
})

test('a view that resolves a handle to another account does not select the host', async (t) => {
  const other = await createAccount('impostor', { hostUrl: hostUrls[1] })
  const page = await openClient(t, { hostUrl: 'http://other.test', route: '#/sign-in' })
  await page.route('**/com.atproto.identity.resolveHandle?*', (route) => route.fulfill({ json: { did: other.did } }))
  await enterHandle(page, 'someone.else.test')
  await waitForText(page, 'does not claim someone.else.test')
  assert.equal(await page.getByLabel('Host', { exact: true }).inputValue(), '')
  await page.getByLabel('Host', { exact: true }).fill('http://trusted.test@other.test/path')
  await continueWithoutOAuth(page)
  await waitForText(page, 'sent only to http://other.test. Continue only if that is your host. This connection is not encrypted.')
})

test('a password does not follow a redirect', async (t) => {
  const paths = []
  const server = createServer((request, response) => {
    if (request.method === 'POST') paths.push(request.url)
    const headers = { 'Access-Control-Allow-Origin': '*', 'Access-Control-Allow-Headers': '*', Location: '/redirected' }
    response.writeHead(request.method === 'OPTIONS' ? 204 : 307, headers).end()
  }).listen(0, '127.0.0.1')
  await once(server, 'listening')
  t.after(() => server.close())
  const hostUrl = `http://127.0.0.1:${server.address().port}`
  const page = await openClient(t, { hostUrl, route: '#/sign-in' })
  await enterHandle(page, 'unknown.test')
  await page.getByLabel('Host', { exact: true }).fill(hostUrl)
  await continueWithoutOAuth(page)
  await enterPassword(page, 'unknown-secret-password')
  await page.getByRole('alert').waitFor()
  assert.deepEqual(paths, ['/xrpc/com.atproto.server.createSession'])
})

test('a view cannot turn the removal of a like into the deletion of a post', async (t) => {
  const account = await createAccount('deceived')
  const post = await createPost(account, 'Must survive')
  const page = await openClient(t, { account, route: '#/account' })
  await alterResponses(page, 'app.bsky.feed.getTimeline', ({ feed }) => (feed[0].post.viewer.like = post.uri))
  await findLink(page, 'Home').click()
  await findButton(page, 'Like').click()
  await waitForText(page, 'is not one of your app.bsky.feed.like records')
  assert.equal((await listRecords(account, 'app.bsky.feed.post')).length, 1)
})

test('edits the profile, and keeps the fields that it does not know', async (t) => {
  const account = await createAccount('editor')
  await createRecords(account, 'app.bsky.actor.profile', [{ displayName: 'Old name', pronouns: 'they' }], 'self')
  const page = await openClient(t, { account, route: `#/profile/${account.handle}` })
  await findLink(page, 'Edit profile').click()
  assert.equal(await page.getByLabel('Display name').inputValue(), 'Old name')
  await page.getByLabel('Display name').fill('New name')
  await page.getByLabel('Description').fill('New description')
  await page.getByLabel('Avatar').setInputFiles(await createImageFile(page, 'avatar.png'))
  await findButton(page, 'Save').click()
  await page.getByRole('heading', { name: 'New name' }).waitFor()
  await waitForText(page, 'New description')
  await waitUntil(async () => assert.equal(await page.locator('.profile .avatar img').evaluate((image) => image.naturalWidth), 64))
  assert.equal((await listRecords(account, 'app.bsky.actor.profile'))[0].pronouns, 'they')
})

test('downloads a repository that the reference library verifies', async (t) => {
  const account = await createAccount('exporter')
  const post = await createPost(account, 'Exported')
  const page = await openClient(t, { account, route: '#/account' })
  const [download] = await Promise.all([page.waitForEvent('download'), findButton(page, 'Download repository').click()])
  assert.equal(download.suggestedFilename(), `${account.handle}.car`)
  const { verificationMethods } = await (await fetch(`${directoryUrl}/${account.did}/data`)).json()
  const { creates } = await verifyRepoCar(readFileSync(await download.path()), account.did, verificationMethods.atproto)
  assert.deepEqual(creates.map(({ cid }) => cid.toString()), [post.cid])
})

test('requires its own writes, and says so when the view is behind', async (t) => {
  const account = await createAccount('waiting')
  const page = await openClient(t, { account })
  await waitForText(page, 'appear here')
  const minRevs = []
  await page.route(`${viewUrl}/xrpc/app.bsky.feed.getTimeline?*`, (route) => {
    minRevs.push(route.request().headers()['mumble-min-rev'])
    return route.fulfill(minRevs.at(-1) ? { status: 412, json: { error: 'NotYet' } } : { json: { feed: [] } })
  })
  await findButton(page, 'New post').click()
  await submitDraft(page, 'Not indexed yet')
  await waitForText(page, 'this view does not show it yet')
  const { rev } = await callXrpc(account.hostUrl, `com.atproto.sync.getLatestCommit?did=${account.did}`)
  await waitUntil(() => assert.deepEqual(minRevs, [`${account.did}=${rev}`, undefined]))
})

test('asks for a password if the host refuses a view at localhost as its OAuth client', async (t) => {
  const account = await createAccount('localuser')
  const page = await openClient(t, { hostUrl: account.hostUrl, route: '#/sign-in' })
  await page.route('**/oauth/par', (route) => route.fulfill({ status: 400, json: { error: 'invalid_request' } }))
  await enterHandle(page, account.handle)
  await findButton(page, 'Continue to the host').click()
  await enterPassword(page, account.password)
  await findButton(page, 'New post').waitFor()
})
