import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { test } from 'node:test'
import { findButton, findLink, findPost, formatThreadRoute, openClient, submitDraft, waitForText } from './client.js'
import { createAccount, createPost, createRecords, directoryUrl, hostUrls, listRecords, waitUntil } from './network.js'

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
  await submitDraft(page, 'Retried by the user, after an edit')
  assert.deepEqual((await listPosts(account)).map(({ text }) => text), ['Retried by the user, after an edit', 'Retried by the client'])
})

test('an unconfirmed post that is discarded is deleted once the host answers', async (t) => {
  const account = await createAccount('discarder')
  const page = await openClient(t, { account })
  await page.route(WRITES, loseResponse)
  await page.route('**/com.atproto.repo.deleteRecord', (route) => route.abort())
  await submitFailingDraft(page, 'Discarded', 'may have been saved')
  await findButton(page, 'Cancel').click()
  await Promise.all([page.waitForRequest('**/com.atproto.repo.deleteRecord'), findButton(page, 'Discard').click()])
  assert.equal((await listPosts(account)).length, 1)
  await page.unrouteAll()
  await page.reload()
  await waitUntil(async () => assert.deepEqual(await listPosts(account), []))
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
