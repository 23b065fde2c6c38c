import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { test } from 'node:test'
import { createImageFile } from './chromium.js'
import { approveAtHost, enterHandle, findButton, findLink, findPost, holdRequests, openClient, submitDraft, waitForText } from './client.js'
import { callXrpc, createAccount, createPost, createRecords, hostUrls, listRecords, viewUrl, waitUntil } from './network.js'

const [PROFILE, POSTS] = ['app.bsky.actor.profile', 'app.bsky.feed.post']
const headers = { 'Access-Control-Allow-Origin': '*' }

// Returns a GIF of one pixel, with one or two frames.
function createGif(frameCount) {
  const frames = ['44', '4c'].slice(0, frameCount).map((code) => `21f904000a0000002c0000000001000100000202${code}0100`)
  return Buffer.from(`47494638396101000100800000ff00000000ff${frames.join('')}3b`, 'hex')
}

async function readAlert(page, route) {
  await page.goto(`${viewUrl}/${route}`)
  await page.reload()
  return page.getByRole('alert').innerText()
}

test('blocks and missing subjects are explained without identifiers', async (t) => {
  const [account, blocked, blocker] = await Promise.all(['plainreader', 'plainblocked', 'plainblocker'].map((name) => createAccount(name)))
  await createRecords(account, 'app.bsky.graph.block', [{ subject: blocked.did }])
  await createRecords(blocker, 'app.bsky.graph.block', [{ subject: account.did }])
  const page = await openClient(t, { account })
  for (const [route, expected] of [
    [`#/profile/did:plc:${'a'.repeat(24)}`, 'This account does not exist, or is not available.'],
    [`#/post/${account.did}/3aaaaaaaaaaaa`, 'This is deleted or not available.'],
    [`#/profile/${blocked.did}`, 'You have blocked this account.'],
    [`#/profile/${blocker.did}`, 'This account has blocked you.'],
  ]) assert.equal(await readAlert(page, route), expected)
  await findButton(page.locator('main'), `Block @${blocker.handle}`).waitFor()
  assert.equal(await findButton(page.locator('main'), `Follow @${blocker.handle}`).isVisible(), false)
})

test('a failed save is explained without the words of a lexicon or a program', async (t) => {
  const account = await createAccount('plainwriter')
  const page = await openClient(t, { account, route: '#/edit-profile' })
  const submitName = async (name) => {
    await page.getByLabel('Display name').fill(name)
    await findButton(page, 'Save').click()
    return page.getByRole('alert').innerText()
  }
  assert.equal(await submitName('a'.repeat(65)), 'The display name has 65 characters, and the limit is 64.')
  assert.match(await submitName('👨‍👩‍👧‍👦'.repeat(30)), /too many emoji/)
  for (const [response, expected] of [
    [{ status: 400, json: { error: 'InvalidRequest', message: 'record/displayName: expected a string' } }, `${account.hostUrl} refused this.`],
    [{ status: 400, json: { error: 'InvalidRequest', message: 'that name is not allowed' } }, 'That name is not allowed.'],
    [{ status: 502, json: { error: 'UpstreamFailure', message: 'context deadline exceeded' } }, `${account.hostUrl} could not do this now. Try again in a moment.`],
    [{ body: '<html>' }, `${account.hostUrl} did not answer as an AT Protocol server.`],
    [undefined, `${account.hostUrl} did not respond. Check your connection, or try again later.`],
  ]) {
    await page.route(/repo\.putRecord/, (route) => (response ? route.fulfill({ headers, ...response }) : route.abort()))
    assert.equal(await submitName('Alice'), expected)
  }
})

test('a typed address that does not respond is to be checked, and a host explains its own form', async (t) => {
  const page = await openClient(t, { hostUrl: hostUrls[1], route: '#/sign-up' })
  await page.route(`${hostUrls[1]}/**`, (route) => route.abort(), { times: 1 })
  await page.getByLabel('Address of any host').fill(hostUrls[1])
  await findButton(page, 'Continue').click()
  await waitForText(page, 'did not respond. Check the address')
  await findButton(page, 'Continue').click()
  await page.getByLabel('Invite code').fill('wrong')
  await page.getByLabel('Handle', { exact: true }).fill('uninvited')
  await approveAtHost(page, 'a-secret-password', 'Create account and allow')
  assert.match(await page.getByRole('alert').innerText(), /^The invite code is wrong/)
})

test('a form keeps its input when the session ends, until the same account signs in again', async (t) => {
  const account = await createAccount('interrupted')
  const page = await openClient(t, { account, route: '#/edit-profile' })
  await page.getByLabel('Description').fill('A long text')
  await callXrpc(account.hostUrl, 'com.atproto.server.deleteSession', { input: {}, token: account.refreshJwt })
  await findButton(page, 'Save').click()
  await waitForText(page.locator('form'), 'Your session has ended. Your input stays here.')
  const [tab] = await Promise.all([page.context().waitForEvent('page'), findLink(page, 'Sign in in a new tab').click()])
  await enterHandle(tab, account.handle)
  await findButton(tab, 'Continue to the host').click()
  await approveAtHost(tab, account.password)
  await findLink(page, 'Sign in in a new tab').waitFor({ state: 'detached' })
  await findButton(page, 'Save').click()
  await page.waitForURL(/#\/profile/)
  assert.equal((await listRecords(account, PROFILE))[0].description, 'A long text')
})

test('the input of an ended session is not offered to another account', async (t) => {
  const [account, other] = await Promise.all([createAccount('endedfirst'), createAccount('endedsecond')])
  const page = await openClient(t, { account, route: '#/edit-profile' })
  await page.getByLabel('Description').fill('Private')
  await callXrpc(account.hostUrl, 'com.atproto.server.deleteSession', { input: {}, token: account.refreshJwt })
  await findButton(page, 'Save').click()
  await findLink(page, 'Sign in in a new tab').waitFor()
  const tab = await page.context().newPage()
  await tab.goto(viewUrl)
  await tab.evaluate((session) => localStorage.setItem('mumble.session', JSON.stringify(session)), other)
  await findLink(page, 'Sign in in a new tab').waitFor({ state: 'detached' })
  assert.equal(await page.getByLabel('Description').inputValue(), '')
})

test('an avatar is removed', async (t) => {
  const account = await createAccount('faceless')
  const page = await openClient(t, { account, route: '#/edit-profile' })
  await page.getByLabel('Display name').fill('Kept')
  await page.getByLabel('Avatar').setInputFiles(await createImageFile(page, 'avatar.png'))
  await findButton(page, 'Save').click()
  await page.locator('.profile .avatar img').waitFor()
  await findLink(page, 'Edit profile').click()
  await page.getByLabel('Remove the current image').check()
  await findButton(page, 'Save').click()
  await page.locator('.profile .avatar').waitFor()
  assert.equal(await page.locator('.profile .avatar img').count(), 0)
  assert.deepEqual(await listRecords(account, PROFILE), [{ $type: PROFILE, displayName: 'Kept' }])
})

test('a reply to another account in the thread is not called a reply to the user', async (t) => {
  const [account, other] = await Promise.all([createAccount('threadstarter'), createAccount('threadjoiner')])
  const root = await createPost(account, 'Root')
  await createPost(other, 'Nested', { reply: { root, parent: await createPost(other, 'Direct', { reply: { root, parent: root } }) } })
  const page = await openClient(t, { account, route: '#/notifications' })
  assert.match(await findPost(page, 'Nested').innerText(), /Replied in your thread/)
  assert.match(await findPost(page, 'Direct').innerText(), /Replied to you/)
})

test('a sign-up with an existing handle and its password does not sign in', async (t) => {
  const account = await createAccount('resigner')
  const page = await openClient(t, { hostUrl: account.hostUrl, route: '#/sign-up' })
  await page.getByLabel('Address of any host').fill(account.hostUrl)
  await findButton(page, 'Continue').click()
  await page.getByLabel('Handle', { exact: true }).fill('resigner')
  await approveAtHost(page, account.password, 'Create account and allow')
  assert.match(await page.getByRole('alert').innerText(), /is taken/)
  await findLink(page, 'Sign in instead').waitFor()
})

test('a visitor is told what is wrong with a search or an identifier', async (t) => {
  const page = await openClient(t)
  for (const [q, expected] of [['word since:yesterday', /Write a date as since:/], ['from:a!b', /^This search is not valid/], ['from:me word', /^Sign in to see this\.$/]]) {
    assert.match(await readAlert(page, `#/search?${new URLSearchParams({ q, kind: 'post' })}`), expected)
  }
  for (const [identifier, expected] of [['alice@mumble.test', /An email address does not tell where/], ['a b.test', /No account has that handle/]]) {
    await findLink(page, 'Sign in').click()
    await enterHandle(page, identifier)
    assert.match(await page.locator('main small').innerText(), expected)
  }
})

test('the words of the server are available for a refusal without an explanation', async (t) => {
  const page = await openClient(t)
  await page.route(/searchActors/, (route) => route.fulfill({ status: 400, json: { error: 'Unheard', message: 'limit=25: too high' } }))
  assert.equal(await readAlert(page, '#/search?q=word'), 'This view refused this.')
  await page.getByText('Details').click()
  assert.match(await page.locator('main').innerText(), /limit=25: too high/)
})

test('a page that the view never serves, or that it fails through the host, names the view', async (t) => {
  const page = await openClient(t, { account: await createAccount('partialreader') })
  // As a view with --collection.
  await page.route(/xrpc\/app\.bsky\.(feed\.get(Timeline|AuthorFeed)|actor\.get(Profile|Suggestions)|notification\.)/, (route) => route.fulfill({ headers, status: 501, json: { error: 'MethodNotImplemented' } }))
  for (const route of ['#/notifications', '#/profile/alice.test', '#/']) {
    assert.equal(await readAlert(page, route), 'This view does not offer this. Use the web client of a full view.')
    assert.equal(await findButton(page, 'Try again').count(), 0)
  }
  await page.getByRole('navigation', { name: 'Feeds' }).waitFor()
  await page.route(/listNotifications/, (route) => route.fulfill({ headers, status: 502, json: { error: 'UpstreamFailure' } }))
  assert.match(await readAlert(page, '#/notifications'), /^This view could not do this now/)
})

test('a post or a reply that the view cannot show is reported with the outage', async (t) => {
  const account = await createAccount('unviewed')
  await createPost(account, 'Parent')
  const page = await openClient(t, { account })
  await findPost(page, 'Parent').waitFor()
  await page.route(`${viewUrl}/xrpc/**`, (route) => route.abort())
  for (const buttonName of ['Reply', 'New post']) {
    await findButton(page, buttonName).click()
    await submitDraft(page, buttonName)
    await waitForText(page, /^Posted, but not shown here yet\..*This view is not available now/)
    await page.locator('.toast').evaluate((toast) => toast.remove())
  }
  assert.equal((await listRecords(account, POSTS)).length, 3)
})

test('a hung lookup of a mention names the view, and a discard then stops the post', async (t) => {
  const account = await createAccount('blamer')
  const page = await openClient(t, { account })
  const { release } = await holdRequests(page, /identity\.resolveHandle/)
  await findButton(page, 'New post').click()
  await page.getByLabel('Text', { exact: true }).fill(`Hello @${account.handle}`)
  await findButton(page, 'Post').click()
  await waitForText(page, 'This view has not looked up the mentions yet')
  await findButton(page, 'Cancel').click()
  await waitForText(page, 'It has not been posted.')
  await Promise.all([page.waitForEvent('requestfinished', (request) => request.url().includes('resolveHandle')), release()])
  await findButton(page, 'Discard').click()
  await findButton(page, 'New post').click()
  await submitDraft(page, 'The next one')
  assert.deepEqual((await listRecords(account, POSTS)).map(({ text }) => text), ['The next one'])
})

test('a draft whose upload has failed is not said to be published, and its files are checked', async (t) => {
  const page = await openClient(t, { account: await createAccount('attacher') })
  const fileInput = page.locator('input[type=file]')
  await findButton(page, 'New post').click()
  const video = readFileSync(new URL('testdata/red-then-blue.mp4', import.meta.url))
  const audioOnly = Buffer.from(video.toString('latin1').replaceAll('vide', 'soun'), 'latin1')
  for (const [name, buffer] of Object.entries({ 'notes.mp4': Buffer.from('This is text, and not a video.\n'), 'half.mp4': video.subarray(0, -100), 'audio.mp4': audioOnly })) {
    await fileInput.setInputFiles({ name, mimeType: 'video/mp4', buffer })
    await waitForText(page, `"${name}" is not an MP4 video`)
  }
  await fileInput.setInputFiles([['still.gif', 1], ['animated.gif', 2]].map(([name, frameCount]) => ({ name, mimeType: 'image/gif', buffer: createGif(frameCount) })))
  await page.getByLabel('Alt text for animated.gif').waitFor()
  assert.match((await page.locator('.attachment .notice').allInnerTexts()).join(), /^Only the first frame of "animated.gif" will be posted[^"]*$/)
  await page.route(/repo\.uploadBlob/, (route) => route.abort())
  await findButton(page, 'Post').click()
  await waitForText(page, 'did not respond')
  await findButton(page, 'Cancel').click()
  await waitForText(page, 'It has not been posted.')
})

test('a page from before a block allows no follow, like or reply', async (t) => {
  const [account, blocker] = await Promise.all([createAccount('latefollower'), createAccount('earlyblocker')])
  await createPost(blocker, 'Before the block')
  const page = await openClient(t, { account, route: `#/profile/${blocker.did}` })
  await findPost(page, 'Before the block').waitFor()
  await createRecords(blocker, 'app.bsky.graph.block', [{ subject: account.did }])
  await page.clock.install()
  await page.clock.pauseAt(Date.now() + 60_000) // The timeout of the check must not pass on a slow machine.
  for (const buttonName of [`Follow @${blocker.handle}`, 'Like']) {
    await findButton(page.locator('main'), buttonName).click()
    await waitForText(page, 'This account has blocked you.')
    await page.locator('.toast').evaluate((toast) => toast.remove())
  }
  await findButton(page, 'Reply').click()
  await page.getByLabel('Text', { exact: true }).fill('Unwelcome')
  await findButton(page, 'Post').click()
  assert.equal(await page.getByRole('alert').innerText(), 'This account has blocked you.')
  for (const collection of ['app.bsky.graph.follow', 'app.bsky.feed.like', POSTS]) assert.deepEqual(await listRecords(account, collection), [])
})

test('a like and its undo reach the host while the check for a block hangs', async (t) => {
  const [account, author] = await Promise.all([createAccount('hastyliker'), createAccount('hastilyliked')])
  await createPost(author, 'Liked at once')
  const page = await openClient(t, { account, route: `#/profile/${author.did}` })
  await findPost(page, 'Liked at once').waitFor()
  await holdRequests(page, `${viewUrl}/xrpc/**`)
  await page.clock.install()
  await page.clock.pauseAt(Date.now() + 60_000) // The timeout of the check never passes.
  for (const [buttonName, expectedCount] of [['Like', 1], ['Like (1)', 0]]) {
    await findButton(page, buttonName).click()
    await waitUntil(async () => assert.equal((await listRecords(account, 'app.bsky.feed.like')).length, expectedCount))
  }
})

for (const [name, isPublished] of [['published', true], ['unsent', false]]) {
  test(`a reply that is repeated after a block is refused only if it is not published: ${name}`, async (t) => {
    const [account, blocker] = await Promise.all([createAccount(`${name}replier`), createAccount(`${name}blocker`)])
    await createPost(blocker, 'Parent')
    const page = await openClient(t, { account, route: `#/profile/${blocker.did}` })
    await page.route(/repo\.createRecord/, async (route) => {
      if (isPublished) await route.fetch()
      await route.abort()
    })
    await page.route(/repo\.getRecord/, (route) => route.abort())
    await findButton(page, 'Reply').click()
    await page.getByLabel('Text', { exact: true }).fill('Unconfirmed')
    await findButton(page, 'Post').click()
    await waitForText(page, 'This may have been saved')
    await page.unrouteAll({ behavior: 'wait' })
    await createRecords(blocker, 'app.bsky.graph.block', [{ subject: account.did }])
    await page.clock.install()
    await page.clock.pauseAt(Date.now() + 60_000) // The timeout of the check must not pass on a slow machine.
    await findButton(page, 'Post').click()
    assert.match(await page.getByText(/^Posted\. |This account has blocked you/).innerText(), isPublished ? /^Posted/ : /blocked you/)
    assert.equal((await listRecords(account, POSTS)).length, Number(isPublished))
  })
}
