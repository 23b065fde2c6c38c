import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { test } from 'node:test'
import { alterResponses, findButton, findLink, findPost, formatThreadRoute, openClient, submitDraft, waitForText } from './client.js'
import { callXrpc, createAccount, createPost, createRecords, directoryUrl, hostUrls, listRecords, waitUntil } from './network.js'

const WRITES = /com\.atproto\.repo\.(create|put|delete)Record/
const listPosts = (account) => listRecords(account, 'app.bsky.feed.post')

async function loseResponse(route) {
  await route.fetch()
  await route.abort()
}

async function submitFailingDraft(page, text, expectedError) {
  await findButton(page, 'New post').click()
  await page.getByLabel('Text', { exact: true }).fill(text)
  await findButton(page, 'Post').click()
  await waitForText(page.getByRole('dialog'), expectedError)
}

test('a post whose response is lost is published once', async (t) => {
  const account = await createAccount('retrier')
  const page = await openClient(t, { account })
  await page.route(WRITES, loseResponse, { times: 1 })
  await findButton(page, 'New post').click()
  await submitDraft(page, 'Retried by the client')
  await page.route(WRITES, loseResponse)
  await submitFailingDraft(page, 'Retried by the user', 'may have been saved')
  await page.unroute(WRITES)
  await submitDraft(page, 'Retried by the user')
  assert.deepEqual((await listPosts(account)).map(({ text }) => text), ['Retried by the user', 'Retried by the client'])
})

test('a draft that was published neither replaces nor deletes its post', async (t) => {
  const account = await createAccount('discarder')
  const page = await openClient(t, { account })
  const submitUnconfirmedDraft = async (text) => {
    await page.route(WRITES, loseResponse)
    await submitFailingDraft(page, text, 'may have been saved')
    await page.unrouteAll()
    await page.reload()
    await findButton(page, 'New post').click()
  }
  await submitUnconfirmedDraft('Discarded')
  await page.getByLabel('Text', { exact: true }).fill('')
  await findButton(page, 'Cancel').click()
  await submitUnconfirmedDraft('Edited')
  await page.getByLabel('Text', { exact: true }).fill('Another post')
  await findButton(page, 'Post').click()
  await waitForText(page, 'An earlier version of this draft was published')
  await submitDraft(page, 'Another post')
  assert.deepEqual((await listPosts(account)).map(({ text }) => text), ['Another post', 'Edited', 'Discarded'])
})

test('a repeated follow is saved although another device has undone its unconfirmed attempt', async (t) => {
  const [account, author] = await Promise.all([createAccount('refollower'), createAccount('refollowed')])
  const page = await openClient(t, { account, route: `#/profile/${author.did}` })
  const followButton = findButton(page.locator('main'), `Follow @${author.handle}`)
  await page.route(WRITES, loseResponse)
  const [request] = await Promise.all([page.waitForRequest(WRITES), followButton.click()])
  await waitForText(page, 'may have been saved')
  await page.unroute(WRITES)
  const { repo, collection, rkey } = request.postDataJSON()
  await callXrpc(account.hostUrl, 'com.atproto.repo.deleteRecord', { input: { repo, collection, rkey }, token: account.accessJwt })
  await followButton.click()
  await waitUntil(async () => assert.equal((await listRecords(account, collection)).length, 1))
})

test('an undo removes the duplicates that other devices made', async (t) => {
  const [account, author] = await Promise.all([createAccount('undoer'), createAccount('undone')])
  const post = await createPost(author, 'Liked three times')
  await createRecords(account, 'app.bsky.feed.like', Array(3).fill({ subject: post }))
  await createRecords(account, 'app.bsky.graph.follow', Array(3).fill({ subject: author.did }))
  const page = await openClient(t, { account, route: `#/profile/${author.did}` })
  await findButton(findPost(page, 'Liked three times'), 'Like (1)').click()
  await findButton(page.locator('main'), `Unfollow @${author.handle}`).click()
  for (const collection of ['app.bsky.feed.like', 'app.bsky.graph.follow']) {
    await waitUntil(async () => assert.deepEqual(await listRecords(account, collection), []))
  }
})

test('a post is not published without its mentions while the view is down', async (t) => {
  const [account, mentioned] = await Promise.all([createAccount('mentioner'), createAccount('unresolved', { hostUrl: hostUrls[1] })])
  const page = await openClient(t, { account })
  const text = `Hello @${mentioned.handle}`
  await page.route('**/com.atproto.identity.resolveHandle?*', (route) => route.fulfill({ status: 503, json: {} }))
  await submitFailingDraft(page, text, `@${mentioned.handle} could not be looked up`)
  assert.deepEqual(await listPosts(account), [])
  await page.unrouteAll()
  await submitDraft(page, text)
  assert.equal((await listPosts(account))[0].facets[0].features[0].did, mentioned.did)
})

test('a blocked account is not shown while the host is down', async (t) => {
  const [account, blocked] = await Promise.all([createAccount('hostless'), createAccount('unwelcome')])
  const post = await createPost(blocked, 'From a blocked account')
  await createRecords(account, 'app.bsky.graph.block', [{ subject: blocked.did }])
  const page = await openClient(t, { account, route: '#/account' })
  await findLink(page, 'Home').waitFor()
  await page.route(`${account.hostUrl}/**`, (route) => route.abort())
  await page.evaluate((route) => (location.hash = route), formatThreadRoute(post))
  await waitForText(page.locator('main'), 'your blocks cannot be applied')
  assert.equal(await findPost(page, 'From a blocked account').count(), 0)
})

test('feeds open with blocks and mutes while the host hangs, and other pages as a visitor', async (t) => {
  const [account, blocked, muted] = await Promise.all(['stalled', 'stallblocked', 'stallmuted'].map((name) => createAccount(name)))
  const [post] = await Promise.all([account, blocked, muted].map((author) => createPost(author, `Written by ${author.handle}`)))
  await createRecords(account, 'app.bsky.graph.follow', [{ subject: blocked.did }, { subject: muted.did }])
  await createRecords(account, 'app.bsky.graph.block', [{ subject: blocked.did }])
  await callXrpc(account.hostUrl, 'app.bsky.graph.muteActor', { input: { actor: muted.did }, token: account.accessJwt })
  const page = await openClient(t, { account })
  await findPost(page, account.handle).waitFor()
  await waitUntil(async () => assert.match(await page.evaluate(() => localStorage['mumble.host-answers']), /feed\.getFeed"/))
  await page.addInitScript(() => (AbortSignal.timeout = () => new AbortController().signal)) // No timeout can end a wait.
  await page.route(`${account.hostUrl}/**`, () => {})
  await page.reload()
  await findPost(page, account.handle).waitFor()
  assert.equal(await page.locator('article:visible').count(), 1)
  const [response] = await Promise.all([page.waitForResponse('**/app.bsky.feed.getFeed?*'), page.locator('.tabs a').nth(1).click()])
  assert.ok(response.ok() && response.request().headers().authorization)

  await page.evaluate((route) => (location.hash = route), formatThreadRoute(post))
  await findButton(page, 'Read as a visitor').click()
  await page.locator('article.anchor').waitFor()
  await waitForText(page, 'Your blocks and mutes may not apply')
})

test('reads return the position token, and continue without it at a node that is behind', async (t) => {
  const author = await createAccount('positioned')
  const post = await createPost(author, 'Read in order')
  const page = await openClient(t, { route: `#/profile/${author.did}` })
  await findPost(page, 'Read in order').waitFor()
  const hasPositions = []
  await page.route('**/app.bsky.feed.getPostThread?*', (route) => {
    hasPositions.push('mumble-min-position' in route.request().headers())
    return hasPositions.at(-1) ? route.fulfill({ status: 412, json: { error: 'NotYet' } }) : route.continue()
  })
  await page.evaluate((route) => (location.hash = route), formatThreadRoute(post))
  await page.locator('article.anchor').waitFor()
  assert.deepEqual(hasPositions, [true, false])
})

test('a late response does not lower the position token', async (t) => {
  const author = await createAccount('reordered')
  const post = await createPost(author, 'Read late')
  const page = await openClient(t, { route: `#/profile/${author.did}` })
  await findPost(page, 'Read late').waitFor()
  const readOffset = (token) => Buffer.from(token, 'base64url').readBigUInt64BE(4)
  const requestedOffsets = []
  await page.route('**/app.bsky.feed.getPosts?*', (route) => {
    const token = route.request().headers()['mumble-min-position']
    requestedOffsets.push(readOffset(token))
    return route.fulfill({ json: {}, headers: { 'Mumble-Position': Buffer.from(token, 'base64url').fill(0, 4).toString('base64url') } })
  })
  await page.evaluate(async () => {
    const { queryView } = await import(new URL('api/view.js', document.querySelector('script[type=module]').src).href)
    for (const uris of ['first', 'second']) await queryView('app.bsky.feed.getPosts', { uris })
  })
  assert.ok(requestedOffsets[0] > 0n && requestedOffsets[1] >= requestedOffsets[0], String(requestedOffsets))
})

test('a reactivation gives up lost commits only after a warning', async (t) => {
  const account = await createAccount('restored')
  await callXrpc(account.hostUrl, 'com.atproto.server.deactivateAccount', { input: {}, token: account.accessJwt })
  const page = await openClient(t, { account, route: '#/account/deactivation' })
  await findButton(page, 'Reactivate').waitFor()
  let activationCount = 0
  page.on('request', (request) => (activationCount += request.method() === 'POST' && request.url().endsWith('.activateAccount')))
  const headers = { 'Access-Control-Allow-Origin': '*' }
  await page.route('**/com.atproto.server.checkAccountStatus', (route) => route.fulfill({ headers, json: { lacksCommits: true } }))
  await findButton(page, 'Reactivate').click()
  await waitForText(page.locator('main'), 'lost your last changes')
  assert.equal(activationCount, 0)
  await findButton(page, 'Give up the lost changes').click()
  await waitForText(page, 'Your account is active again')
})

test('a count that the view omits is not shown as zero', async (t) => {
  const author = await createAccount('uncounted')
  const page = await openClient(t)
  await alterResponses(page, 'app.bsky.actor.getProfile', (profile) => delete profile.followersCount)
  await page.evaluate((did) => (location.hash = `#/profile/${did}`), author.did)
  await findLink(page, '? followers').waitFor()
})

test('the download comes from the host that the directory names', async (t) => {
  const account = await createAccount('relocated')
  const page = await openClient(t, { account, route: '#/account' })
  const headers = { 'Access-Control-Allow-Origin': '*' }
  await page.route(`${directoryUrl}/${account.did}`, async (route) => {
    await route.fulfill({ headers, body: (await (await route.fetch()).text()).replace(hostUrls[0], hostUrls[1]) })
  })
  await page.route(`${hostUrls[1]}/xrpc/com.atproto.sync.getRepo?*`, (route) => route.fulfill({ headers, body: 'current copy' }))
  const [download] = await Promise.all([page.waitForEvent('download'), findButton(page, 'Download repository').click()])
  assert.equal(readFileSync(await download.path(), 'utf8'), 'current copy')
})
