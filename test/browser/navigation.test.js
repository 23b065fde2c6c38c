// Back, a reload and a refresh, and what a thread shows.
import assert from 'node:assert/strict'
import { test } from 'node:test'
import { alterResponses, findButton, findLink, findPost, formatThreadRoute, holdRequests, openClient, submitDraft, waitForText } from './client.js'
import { callXrpc, createAccount, createPost, createRecords, viewUrl, waitUntil, waitUntilIndexed } from './network.js'

const POSTS = 'app.bsky.feed.post'
const VIEW_METHODS = `${viewUrl}/xrpc/**`

const measureTop = async (locator) => Math.round((await locator.boundingBox()).y)

// A click of Playwright would first scroll the link out of the scroll padding.
const selectLink = (page, name) => findLink(page, name).dispatchEvent('click')

async function deleteElsewhere(account, { uri }) {
  await callXrpc(account.hostUrl, 'com.atproto.repo.deleteRecord', { input: { repo: account.did, collection: POSTS, rkey: uri.split('/').at(-1) }, token: account.accessJwt })
  await waitUntilIndexed(account)
}

// Runs action while the Account page is shown.
async function leaveAndReturn(page, action) {
  await selectLink(page, 'Account')
  await findButton(page, 'Sign out').waitFor()
  await action()
  await page.goBack()
  await findButton(page, 'Sign out').waitFor({ state: 'detached' })
}

test('the position in the timeline outlasts a reload, a failed refresh and a failed Back', async (t) => {
  const account = await createAccount('reloader')
  await createRecords(account, POSTS, Array.from({ length: 50 }, (_, index) => ({ text: `Entry ${100 + index}` })))
  const page = await openClient(t, { account })
  await findButton(page, 'Load more').click()
  const post = findPost(page, 'Entry 110')
  await post.scrollIntoViewIfNeeded()
  const expectedTop = await measureTop(post)
  const checkPosition = async () => {
    const top = await measureTop(post)
    assert.ok(Math.abs(top - expectedTop) <= 1, `top=${top}, expected ${expectedTop}`)
  }
  await createPost(account, 'Pushes the others down')
  await page.reload()
  await checkPosition()
  await leaveAndReturn(page, () => page.reload())
  await checkPosition()

  await page.route(VIEW_METHODS, (route) => route.abort())
  for (const navigate of [() => selectLink(page, 'Home'), () => leaveAndReturn(page, () => {})]) {
    await navigate()
    await waitForText(page, 'This page could not be updated. This view did not respond')
    await page.locator('.toast').evaluate((toast) => toast.remove())
    await checkPosition()
  }
  await page.reload()
  await findButton(page, 'Try again').waitFor()
  await page.unrouteAll()
  await findButton(page, 'Try again').click()
  await checkPosition()
})

test('Back shows the deletions and the counts of other devices', async (t) => {
  const [account, fan] = await Promise.all([createAccount('backdeleter'), createAccount('backfan')])
  const [root, other] = await createRecords(account, POSTS, [{ text: 'Root' }, { text: 'Deleted elsewhere' }])
  const reply = await createPost(account, 'Anchor', { reply: { root, parent: root } })
  const page = await openClient(t, { account, route: `#/profile/${account.did}` })
  await findPost(page, 'Deleted elsewhere').waitFor()
  await leaveAndReturn(page, () => Promise.all([deleteElsewhere(account, other), createRecords(fan, 'app.bsky.graph.follow', [{ subject: account.did }])]))
  await findPost(page, 'Deleted elsewhere').waitFor({ state: 'detached' })
  await findLink(page, '1 follower').waitFor()

  await page.evaluate((route) => (location.hash = route), formatThreadRoute(reply))
  await findLink(page, '0 likes').waitFor()
  await leaveAndReturn(page, () => Promise.all([deleteElsewhere(account, root), createRecords(fan, 'app.bsky.feed.like', [{ subject: reply }])]))
  await findLink(page, '1 like').waitFor()
  await findPost(page, 'Root').waitFor({ state: 'detached' })
  await leaveAndReturn(page, () => deleteElsewhere(account, reply))
  await findPost(page, 'Anchor').waitFor({ state: 'detached' })
  await waitForText(page, 'This is deleted or not available.')
})

test('Back shows the cached page while the view hangs, and updates it later', async (t) => {
  const account = await createAccount('backwaiter')
  const post = await createPost(account, 'Deleted late')
  const page = await openClient(t, { account })
  await findPost(page, 'Deleted late').waitFor()
  const { release } = await holdRequests(page, VIEW_METHODS)
  await leaveAndReturn(page, () => deleteElsewhere(account, post))
  await findPost(page, 'Deleted late').waitFor()
  release()
  await findPost(page, 'Deleted late').waitFor({ state: 'detached' })
})

test('replies beyond the depth of a thread are shown to their author', async (t) => {
  const account = await createAccount('deepreplier')
  const root = await createPost(account, 'Level 0')
  for (let [level, parent] = [1, root]; level <= 3; level++) parent = await createPost(account, `Level ${level}`, { reply: { root, parent } })
  const page = await openClient(t, { account, route: formatThreadRoute(root) })
  for (const level of [4, 5]) {
    await findButton(findPost(page, `Level ${level - 1}`), 'Reply').click()
    await submitDraft(page, `Level ${level}`)
    await findPost(page, `Level ${level}`).waitFor()
  }
  assert.equal(await page.locator('article').count(), 6)
})

test('a quote shows the post that it quotes, or a link to it', async (t) => {
  const account = await createAccount('nestedquoter')
  let post = await createPost(account, 'Innermost')
  for (const text of ['Deep', 'Inner', 'Middle', 'Outer']) post = await createPost(account, text, { embed: { $type: 'app.bsky.embed.record', record: post } })
  const page = await openClient(t, { route: formatThreadRoute(post) })
  await waitForText(page.locator('.anchor blockquote blockquote'), /^Inner$/)
  await page.getByText('Open the quoted post').click()
  await waitUntil(async () => assert.match(await page.locator('.anchor > .row-body > .text').innerText(), /^(Deep|Innermost)$/))
})

test('Back marks the notifications that it adds as read, and not those that it omits', async (t) => {
  const [account, fan] = await Promise.all([createAccount('backnotified'), createAccount('backliker')])
  const posts = await createRecords(account, POSTS, Array.from({ length: 22 }, (_, index) => ({ text: `Liked ${100 + index}` })))
  const waitForUnreadCount = (count) => waitUntil(async () =>
    assert.deepEqual(await callXrpc(account.hostUrl, 'app.bsky.notification.getUnreadCount', { token: account.accessJwt }), { count }))
  const likePosts = async (subjects) => {
    await createRecords(fan, 'app.bsky.feed.like', subjects.map((subject) => ({ subject })))
    await waitForUnreadCount(subjects.length)
  }
  await likePosts(posts.slice(0, 20))
  const page = await openClient(t, { account, route: '#/notifications' })
  await waitForUnreadCount(0)
  await leaveAndReturn(page, () => likePosts([posts[20]]))
  await waitForText(page, 'Liked 120')
  await waitForUnreadCount(0)

  await page.evaluate(() => scrollTo(0, 500))
  const firstRow = await page.locator('.list > .row').first().elementHandle()
  await leaveAndReturn(page, () => likePosts([posts[21]]))
  await page.waitForFunction((row) => !row.isConnected, firstRow) // The update has replaced the rows.
  await assert.rejects(page.waitForRequest(/updateSeen/, { timeout: 500 }), /Timeout/)
  assert.equal(await page.getByText('Liked 121').count(), 0)
  await waitForUnreadCount(1)
})

test('Back keeps a provenance panel open, and verifies a changed post again', async (t) => {
  const account = await createAccount('backverifier')
  await createPost(account, 'Signed text')
  const page = await openClient(t, { account })
  const post = findPost(page, 'Signed text')
  await findButton(post, 'Verify provenance').click()
  await waitForText(post, 'Verified in your browser')
  await leaveAndReturn(page, () => createPost(account, 'Newer'))
  await findPost(page, 'Newer').waitFor()
  assert.equal(await post.getByText('Verified in your browser').count(), 1)
  assert.equal(await page.locator('.provenance').count(), 1)
  assert.equal(await findButton(post, 'Verify provenance').getAttribute('aria-expanded'), 'true')

  await leaveAndReturn(page, () => alterResponses(page, 'app.bsky.feed.getTimeline', ({ feed }) => (feed.at(-1).post.record.text += ', altered')))
  await waitForText(findPost(page, 'Signed text, altered'), 'Verification failed')
  await findButton(post, 'Verify provenance').click()
  assert.equal(await page.locator('.provenance').count(), 0)
})
