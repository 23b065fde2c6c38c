import assert from 'node:assert/strict'
import { test } from 'node:test'
import { findButton, findLink, findPost, formatThreadRoute, holdRequests, openClient, submitDraft, waitForText } from './client.js'
import { callXrpc, createAccount, createPost, createRecords, listRecords, takeDownRecord, takeDownRecordInView, viewUrl, waitUntil, waitUntilIndexed } from './network.js'

const [LIKES, FOLLOWS] = ['app.bsky.feed.like', 'app.bsky.graph.follow']
const waitForWrites = (page) => page.locator('button[aria-busy]').waitFor({ state: 'detached' })
const openRoute = (page, route) => page.evaluate((route) => (location.hash = route), route)

// From now on, the view answers nsid as it did when the page first read it, and refuses a minimum revision.
async function freezeView(page, nsid, json) {
  await page.route(`${viewUrl}/xrpc/${nsid}?*`, (route) =>
    route.fulfill(route.request().headers()['mumble-min-rev'] ? { status: 412, json: { error: 'NotYet' } } : { json }))
}

test('a like stays while the view lags, and is not made twice', async (t) => {
  const account = await createAccount('lagliker')
  await createPost(account, 'Liked once')
  const page = await openClient(t, { account, route: '#/account' })
  const [response] = await Promise.all([page.waitForResponse('**/app.bsky.feed.getTimeline?*'), findLink(page, 'Home').click()])
  await freezeView(page, 'app.bsky.feed.getTimeline', await response.json())
  await findButton(page, 'Like').click()
  await waitForWrites(page)
  await findLink(page, 'Home').click()
  await waitForText(page, 'this view does not show it yet')
  await page.locator('main:not([aria-busy])').waitFor()
  await findButton(page, 'Like (1)').click()
  await waitUntil(async () => assert.deepEqual(await listRecords(account, LIKES), []))
})

test('an undo removes every duplicate while the view lags', async (t) => {
  const [account, author] = await Promise.all([createAccount('lagundoer'), createAccount('lagundone')])
  await createRecords(account, FOLLOWS, Array(2).fill({ subject: author.did }))
  const page = await openClient(t, { account, route: '#/account' })
  const [response] = await Promise.all([page.waitForResponse('**/app.bsky.actor.getProfile?*'), openRoute(page, `#/profile/${author.did}`)])
  await freezeView(page, 'app.bsky.actor.getProfiles', { profiles: [await response.json()] })
  await findButton(page.locator('main'), `Unfollow @${author.handle}`).click()
  await waitUntil(async () => assert.deepEqual(await listRecords(account, FOLLOWS), []))
})

for (const [name, description, omitsSubject] of [['unseen', 'has indexed none', false], ['omitted', 'omits their subject', true]]) {
  test(`an undo removes every duplicate if the view ${description}`, async (t) => {
    const [account, author] = await Promise.all([createAccount(`${name}undoer`), createAccount(`${name}undone`)])
    await createRecords(account, FOLLOWS, Array(2).fill({ subject: author.did }))
    const page = await openClient(t, { account, route: `#/profile/${author.did}` })
    if (omitsSubject) await page.route('**/app.bsky.actor.getProfiles?*', (route) => route.fulfill({ json: { profiles: [] } }))
    else await freezeView(page, 'app.bsky.actor.getProfiles', { profiles: [{ did: author.did, handle: author.handle, viewer: {} }] })
    await findButton(page.locator('main'), `Unfollow @${author.handle}`).click()
    await waitUntil(async () => assert.deepEqual(await listRecords(account, FOLLOWS), []))
  })
}

test('a delayed notification is new once', async (t) => {
  const [account, early, late] = await Promise.all(['notified', 'punctual', 'belated'].map((name) => createAccount(name)))
  const page = await openClient(t, { account, route: '#/account' })
  const countNew = async (expectedTotal) => {
    let notifications
    await waitUntil(async () => {
      ({ notifications } = await callXrpc(account.hostUrl, 'app.bsky.notification.listNotifications', { token: account.accessJwt }))
      assert.equal(notifications.length, expectedTotal)
    })
    return notifications.filter(({ isRead }) => !isRead).length
  }
  for (const [index, follower] of [early, late].entries()) {
    await createRecords(follower, FOLLOWS, [{ subject: account.did, createdAt: new Date(Date.now() - index * 60_000).toISOString() }])
    assert.equal(await countNew(index + 1), 1)
    await Promise.all([page.waitForResponse('**/app.bsky.notification.updateSeen'), page.getByRole('link', { name: /^Notifications/ }).click()])
    await waitUntil(async () => assert.equal(await countNew(index + 1), 0))
    await findLink(page, 'Account').click()
  }
})

test('Back shows no item that an unfollow has removed, and a new post', async (t) => {
  const [account, other] = await Promise.all([createAccount('backer'), createAccount('unfollowed')])
  await createRecords(account, FOLLOWS, [{ subject: other.did }])
  await Promise.all([createPost(account, 'Own post'), createPost(other, 'Followed post')])
  const page = await openClient(t, { account })
  await findPost(page, 'Followed post').getByRole('link', { name: other.handle }).click()
  await findButton(page.locator('main'), `Unfollow @${other.handle}`).click()
  await waitForWrites(page)
  await page.goBack()
  await findPost(page, 'Own post').waitFor()
  assert.equal(await findPost(page, 'Followed post').count(), 0)

  await findLink(page, 'Account').click()
  await findButton(page, 'New post').click()
  await submitDraft(page, 'Written elsewhere')
  await page.goBack()
  await findPost(page, 'Written elsewhere').waitFor()
})

test('an unblock removes the notice, and a deleted text leaves the notifications', async (t) => {
  const [account, other] = await Promise.all([createAccount('unblocker'), createAccount('unblocked')])
  const [post] = await Promise.all([createPost(account, 'Soon deleted'), createPost(other, 'Shown again')])
  await createRecords(other, LIKES, [{ subject: post }])
  await createRecords(account, 'app.bsky.graph.block', [{ subject: other.did }])
  const page = await openClient(t, { account, route: `#/profile/${other.did}` })
  await findButton(page, `Unblock @${other.handle}`).click()
  await findPost(page, 'Shown again').waitFor()

  await page.getByRole('link', { name: /^Notifications/ }).click()
  await waitForText(page.locator('main'), 'Soon deleted')
  await openRoute(page, formatThreadRoute(post))
  await findButton(page, 'Delete post').click()
  await findButton(page, 'Delete').click()
  await waitForText(page, 'Post deleted')
  await page.goBack()
  await page.getByRole('heading', { name: 'Notifications', level: 1 }).waitFor()
  assert.equal(await page.getByText('Soon deleted').count(), 0)
})

test('a mute in another tab reaches the next timeline', async (t) => {
  const [account, other] = await Promise.all([createAccount('tabmuter'), createAccount('tabmuted')])
  await createRecords(account, FOLLOWS, [{ subject: other.did }])
  await Promise.all([createPost(account, 'Own post'), createPost(other, 'Muted in a tab')])
  const page = await openClient(t, { account, route: '#/account' })
  await page.waitForLoadState('networkidle')
  const otherTab = await page.context().newPage()
  await otherTab.goto(`${viewUrl}/#/profile/${other.did}`)
  await otherTab.getByRole('button', { name: /^Mute/ }).click()
  await otherTab.getByRole('button', { name: /^Unmute/ }).waitFor()
  await findLink(page, 'Home').click()
  await findPost(page, 'Own post').waitFor()
  await findPost(page, 'Muted in a tab').waitFor({ state: 'hidden' })
})

test('a notification behind a page of muted ones is marked as read', async (t) => {
  const [account, follower, muted] = await Promise.all(['pagereader', 'pagefollower', 'pagemuted'].map((name) => createAccount(name)))
  const token = account.accessJwt
  const posts = await createRecords(account, 'app.bsky.feed.post', Array(25).fill({ text: 'Liked' }))
  await createRecords(follower, FOLLOWS, [{ subject: account.did }])
  await createRecords(muted, LIKES, posts.map((subject) => ({ subject })))
  await callXrpc(account.hostUrl, 'app.bsky.graph.muteActor', { input: { actor: muted.did }, token })
  const expectUnread = (count) => waitUntil(async () => assert.deepEqual(await callXrpc(account.hostUrl, 'app.bsky.notification.getUnreadCount', { token }), { count }))
  await expectUnread(1)
  const page = await openClient(t, { account, route: '#/notifications' })
  await expectUnread(0)
  await waitForText(page, 'New · Followed you')
})

test('notifications stay unread if the user leaves before they are shown', async (t) => {
  const [account, follower] = await Promise.all([createAccount('pageleaver'), createAccount('unshown')])
  await createRecords(follower, FOLLOWS, [{ subject: account.did }])
  const page = await openClient(t, { account, route: '#/account' })
  const { promise: heldRoute, resolve: holdRoute } = Promise.withResolvers()
  await page.route('**/app.bsky.notification.listNotifications?*', holdRoute)
  await page.getByRole('link', { name: /^Notifications/ }).click()
  const route = await heldRoute
  await findLink(page, 'Home').click()
  await page.locator('main:not([aria-busy])').waitFor()
  const update = page.waitForRequest('**/app.bsky.notification.updateSeen', { timeout: 2000 })
  await Promise.all([route.continue(), assert.rejects(update, /Timeout/)])
})

test('a mute from another device and the ages of posts reach an open page', async (t) => {
  const [account, other] = await Promise.all([createAccount('remotemuter'), createAccount('remotelymuted')])
  await createRecords(account, FOLLOWS, [{ subject: other.did }])
  await Promise.all([createPost(account, 'Ageing'), createPost(other, 'Muted elsewhere')])
  const page = await openClient(t, { account })
  await findPost(page, 'Muted elsewhere').waitFor()
  await findLink(page, 'Account').click()
  await callXrpc(account.hostUrl, 'app.bsky.graph.muteActor', { input: { actor: other.did }, token: account.accessJwt })
  await page.evaluate(() => (Date.now = ((now) => () => now() + 2.5 * 3_600_000)(Date.now)))
  await page.goBack()
  await waitForText(findPost(page, 'Ageing'), '2h')
  await findPost(page, 'Muted elsewhere').waitFor({ state: 'hidden' })
})

test('a change of the preferences keeps what another device has changed meanwhile', async (t) => {
  const account = await createAccount('twodevices')
  const page = await openClient(t, { account })
  const other = { $type: 'app.bsky.actor.defs#adultContentPref', enabled: true }
  await page.route('**/app.bsky.actor.putPreferences', async (route) => {
    await callXrpc(account.hostUrl, 'app.bsky.actor.putPreferences', { token: account.accessJwt, input: { preferences: [other] } })
    await route.continue()
  }, { times: 1 })
  await page.evaluate(async () => {
    const { updatePreference } = await import(new URL('api/preferences.js', document.querySelector('script[type=module]').src))
    await updatePreference('savedFeedsPrefV2', () => ({ items: [] }))
  })
  const { preferences } = await callXrpc(account.hostUrl, 'app.bsky.actor.getPreferences', { token: account.accessJwt })
  assert.deepEqual(preferences.map(({ $type }) => $type), [other.$type, 'app.bsky.actor.defs#savedFeedsPrefV2'])
})

test('two changes of the preferences that overlap are both kept', async (t) => {
  const account = await createAccount('pinner')
  const page = await openClient(t, { account })
  await page.evaluate(async () => {
    const { updatePreference } = await import(new URL('api/preferences.js', document.querySelector('script[type=module]').src))
    await Promise.all(['one', 'two'].map((value) =>
      updatePreference('savedFeedsPrefV2', (saved) => ({ items: [...(saved?.items ?? []), { id: value, type: 'feed', value, pinned: false }] }))))
  })
  const { preferences } = await callXrpc(account.hostUrl, 'app.bsky.actor.getPreferences', { token: account.accessJwt })
  assert.deepEqual(preferences.flatMap(({ items = [] }) => items.map(({ value }) => value)), ['one', 'two'])
})

test('an undo removes a duplicate that the view has taken down', async (t) => {
  const [account, author] = await Promise.all([createAccount('moderatedundoer'), createAccount('moderatedundone')])
  await takeDownRecordInView((await createRecords(account, FOLLOWS, Array(2).fill({ subject: author.did })))[0])
  const page = await openClient(t, { account, route: `#/profile/${author.did}` })
  await findButton(page.locator('main'), `Unfollow @${author.handle}`).click()
  await waitUntil(async () => assert.deepEqual(await listRecords(account, FOLLOWS), []))
})

test('an undo removes a duplicate that the host has taken down', async (t) => {
  const [account, author] = await Promise.all([createAccount('hiddenundoer'), createAccount('hiddenundone')])
  const [hidden] = await createRecords(account, FOLLOWS, Array(2).fill({ subject: author.did }))
  await Promise.all([takeDownRecordInView(hidden), takeDownRecord(account.hostUrl, hidden)])
  const page = await openClient(t, { account, route: `#/profile/${author.did}` })
  await findButton(page.locator('main'), `Unfollow @${author.handle}`).click()
  await waitUntil(async () => {
    const { records, takendown = [] } = await callXrpc(account.hostUrl, `com.atproto.repo.listRecords?repo=${account.did}&collection=${FOLLOWS}`)
    assert.deepEqual([...records, ...takendown], [])
  })
})

test('an unlike removes a duplicate that the view has taken down', async (t) => {
  const [account, collection] = [await createAccount('moderatedliker'), 'app.bsky.feed.like']
  const subject = await createPost(account, 'Liked twice')
  const [hidden, visible] = await createRecords(account, collection, [{ subject }, { subject }])
  await takeDownRecordInView(hidden)
  await callXrpc(account.hostUrl, 'com.atproto.repo.deleteRecord', { input: { repo: account.did, collection, rkey: visible.uri.split('/').at(-1) }, token: account.accessJwt })
  await waitUntilIndexed(account) // A lagging view would make the client list the host's records.
  const page = await openClient(t, { account })
  await page.evaluate(async ([uri, subject]) => {
    const { deleteDuplicates } = await import(new URL('api/records.js', document.querySelector('script[type=module]').src))
    await deleteDuplicates(uri, 'like', subject)
  }, [visible.uri, subject])
  assert.deepEqual(await listRecords(account, collection), [])
})

test('an undo removes a taken-down duplicate of any age, without a listing if the view is current', async (t) => {
  const [account, author] = await Promise.all([createAccount('boundedundoer'), createAccount('boundedundone')])
  const [oldest] = await createRecords(account, FOLLOWS, [{ subject: author.did }])
  await takeDownRecordInView(oldest)
  for (let index = 0; index < 6; index++) await createRecords(account, FOLLOWS, Array(200).fill({ subject: `did:plc:${'a'.repeat(24)}` }))
  await createRecords(account, FOLLOWS, [{ subject: author.did }])
  const page = await openClient(t, { account, route: `#/profile/${author.did}` })
  let listingCount = 0
  page.on('request', (request) => request.url().includes('repo.listRecords') && listingCount++)
  await findButton(page.locator('main'), `Unfollow @${author.handle}`).click()
  await waitForWrites(page)
  await assert.rejects(callXrpc(account.hostUrl, `com.atproto.repo.getRecord?repo=${account.did}&collection=${FOLLOWS}&rkey=${oldest.uri.split('/').at(-1)}`), /RecordNotFound/)
  assert.equal(listingCount, 0)
})

for (const [name, outcome] of [['threadliker', 'succeeds'], ['failedliker', 'fails']]) {
  test(`the like count is right if a thread is opened during a write that ${outcome}`, async (t) => {
    const account = await createAccount(name)
    await createPost(account, 'Liked slowly')
    const page = await openClient(t, { account })
    const { promise: heldRoute, resolve: holdRoute } = Promise.withResolvers()
    await page.route(/repo\.createRecord/, holdRoute)
    await findButton(page, 'Like').click()
    const button = await findButton(page, 'Like (1)').elementHandle()
    await page.getByRole('link', { name: 'Open thread' }).click()
    await page.locator('.anchor').waitFor()
    assert.equal(await findLink(page, '1 like').count(), 1)
    const route = await heldRoute
    await (outcome === 'succeeds' ? route.continue() : route.fulfill({ status: 429, json: { error: 'RateLimitExceeded' }, headers: { 'Access-Control-Allow-Origin': '*' } }))
    await waitUntil(async () => assert.equal(await button.getAttribute('aria-busy'), null))
    assert.equal(await findLink(page, outcome === 'succeeds' ? '1 like' : '0 likes').count(), 1)
  })
}

test('a response from before an unlike does not bring the like back', async (t) => {
  const account = await createAccount('overtakenliker')
  await createRecords(account, LIKES, [{ subject: await createPost(account, 'Unliked') }])
  const page = await openClient(t, { account })
  const { promise: heldDelivery, resolve: holdDelivery } = Promise.withResolvers()
  await page.route(/getPostThread\?/, (route) => route.fetch().then((response) => holdDelivery(() => route.fulfill({ response }))))
  await page.getByRole('link', { name: 'Open thread' }).click()
  const deliverThread = await heldDelivery
  await findButton(page, 'Like (1)').click()
  await waitForWrites(page)
  await deliverThread()
  await page.locator('.anchor').waitFor()
  assert.deepEqual([await findButton(page, 'Like').count(), await findLink(page, '0 likes').count()], [1, 1])
})

for (const [name, method] of [['earlyreliker', 'deleteRecord'], ['latereliker', 'getPosts']]) {
  test(`a click during the ${method} of an unlike counts`, async (t) => {
    const account = await createAccount(name)
    await createRecords(account, LIKES, [{ subject: await createPost(account, 'Liked again') }])
    const page = await openClient(t, { account })
    const { arrival, release } = await holdRequests(page, new RegExp(method))
    await findButton(page, 'Like (1)').click()
    await arrival
    await findButton(page, 'Like').click()
    release()
    await waitForWrites(page)
    assert.deepEqual([(await listRecords(account, LIKES)).length, await findButton(page, 'Like (1)').count()], [1, 1])
  })
}

for (const [name, readCount] of [['firstreader', 0], ['secondreader', 5]]) {
  test(`unread notifications on later pages are shown as new, after ${readCount} that were read`, async (t) => {
    const [account, liker] = await Promise.all([createAccount(name), createAccount(`${name}fan`)])
    const [token, posts] = [account.accessJwt, await createRecords(account, 'app.bsky.feed.post', Array(30 + readCount).fill({ text: 'Liked' }))]
    const likePosts = (subjects) => createRecords(liker, LIKES, subjects.map((subject) => ({ subject })))
    const expectUnread = (count) => waitUntil(async () => assert.deepEqual(await callXrpc(account.hostUrl, 'app.bsky.notification.getUnreadCount', { token }), { count }))
    if (readCount > 0) {
      await likePosts(posts.slice(30))
      await expectUnread(readCount)
      await callXrpc(account.hostUrl, 'app.bsky.notification.updateSeen', { input: { seenAt: new Date().toISOString() }, token })
    }
    await likePosts(posts.slice(0, 30))
    await expectUnread(30)
    const page = await openClient(t, { account, route: '#/notifications' })
    await expectUnread(0)
    await findButton(page, 'Load more').click()
    await findButton(page, 'Load more').waitFor({ state: 'detached' })
    assert.deepEqual([await page.getByText('New · Liked').count(), await page.getByText('Liked your post').count()], [30, 30 + readCount])
  })
}
