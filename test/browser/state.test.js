import assert from 'node:assert/strict'
import { test } from 'node:test'
import { AtpAgent } from '@atproto/api'
import { createImageFile } from './chromium.js'
import { alterResponses, findButton, findLink, findPost, formatThreadRoute, openClient, submitDraft, waitForText } from './client.js'
import { callXrpc, createAccount, createPost, createRecords, listRecords, waitUntil, waitUntilIndexed } from './network.js'

const POSTS = 'app.bsky.feed.post'
const waitForHeading = (page, name) => page.getByRole('heading', { name, level: 1 }).waitFor()
const waitForWrites = (page) => page.locator('button[aria-busy]').waitFor({ state: 'detached' })

async function writeElsewhere(account, method, input) {
  await callXrpc(account.hostUrl, `com.atproto.repo.${method}`, { input: { repo: account.did, ...input }, token: account.accessJwt })
  await waitUntilIndexed(account)
}

test('Back restores the position and the focus after a like, a reply and many threads, with current counts', async (t) => {
  const account = await createAccount('browsing')
  await createRecords(account, POSTS, Array.from({ length: 30 }, (_, index) => ({ text: `Entry ${100 + index}` })))
  const page = await openClient(t, { account })
  await findButton(page, 'Load more').click()
  const post = findPost(page, 'Entry 101')
  const link = post.getByRole('link', { name: 'Open thread' })
  await findButton(post, 'Reply').click()
  await submitDraft(page, 'From the list')
  await link.focus()
  const expectedScrollY = await page.evaluate(() => scrollY)
  for (let visitIndex = 0; visitIndex < 12; visitIndex++) {
    await page.keyboard.press('Enter')
    await waitForHeading(page, 'Thread')
    if (visitIndex === 0) {
      await findButton(post, 'Like').click()
      await findLink(page, '1 like').waitFor()
      await waitForWrites(page)
      await findButton(post, 'Reply (1)').click()
      await submitDraft(page, 'From the thread')
      await findPost(page, 'From the thread').waitFor()
    }
    await page.goBack()
    await waitForHeading(page, 'Home')
  }
  assert.ok(expectedScrollY > 0)
  assert.equal(await page.evaluate(() => scrollY), expectedScrollY)
  for (const name of ['Like (1)', 'Reply (2)']) await findButton(post, name).waitFor()
})

test('a deletion reaches the repost and the quote, which shows the image until then', async (t) => {
  const account = await createAccount('regretful')
  const page = await openClient(t, { account })
  await findButton(page, 'New post').click()
  await page.locator('input[type=file]').setInputFiles(await createImageFile(page, 'image.png'))
  await submitDraft(page, 'Regretted')
  await findButton(page, 'Repost').click()
  await waitForWrites(page)
  await findButton(page, 'Quote').click()
  await submitDraft(page, 'Commentary')
  await page.locator('main blockquote .images img').waitFor()
  assert.equal(await page.getByText('Regretted').count(), 3)
  await findButton(findPost(page, 'Regretted'), 'Delete post').first().click()
  await findButton(page, 'Delete').click()
  await waitForText(page, 'The quoted post is not available.')
  assert.equal(await page.getByText('Regretted').count(), 0)
})

test('follows, blocks and unblocks', async (t) => {
  const [account, other] = await Promise.all([createAccount('blocker'), createAccount('nuisance')])
  await createPost(other, 'Annoying')
  const page = await openClient(t, { account, route: `#/profile/${other.did}` })
  await findButton(page.locator('main'), `Follow @${other.handle}`).click()
  await findLink(page, '1 follower').waitFor()
  await findButton(page, `Block @${other.handle}`).click()
  await findPost(page, 'Annoying').waitFor({ state: 'hidden' })
  await findLink(page, 'Account').click()
  await findLink(page, 'Blocked accounts').click()
  await findButton(page, `Unblock @${other.handle}`).click()
  await waitUntil(async () => assert.deepEqual(await listRecords(account, 'app.bsky.graph.block'), []))
})

test('an unblock beside a blocked list deletes only the block record', async (t) => {
  const [account, other] = await Promise.all([createAccount('lister'), createAccount('listed')])
  const [list] = await createRecords(account, 'app.bsky.graph.list', [{ name: 'Spam', purpose: 'app.bsky.graph.defs#modlist' }])
  await createRecords(account, 'app.bsky.graph.listitem', [{ list: list.uri, subject: other.did }])
  await createRecords(account, 'app.bsky.graph.listblock', [{ subject: list.uri }])
  await createRecords(account, 'app.bsky.graph.block', [{ subject: other.did }])
  const page = await openClient(t, { account, route: `#/profile/${other.did}` })
  await findButton(page, `Unblock @${other.handle}`).click()
  await waitForText(page, 'Blocked by a list')
  assert.deepEqual(await listRecords(account, 'app.bsky.graph.block'), [])
})

test('a dash or a comma ends the domain of a link', async (t) => {
  const page = await openClient(t, { account: await createAccount('dasher') })
  await findButton(page, 'New post').click()
  await submitDraft(page, 'https://a.test—really https://b-c.test,too')
  const links = findPost(page, 'really').locator('.text a')
  await links.first().waitFor()
  assert.deepEqual(await links.allTextContents(), ['https://a.test', 'https://b-c.test'])
})

test('a mute in the browser also applies to the reference client', async (t) => {
  const [account, other, third] = await Promise.all(['muter', 'loud', 'louder'].map((name) => createAccount(name)))
  await createRecords(account, 'app.bsky.graph.follow', [{ subject: other.did }])
  const root = await createPost(account, 'Quiet')
  await createPost(other, 'Noisy', { reply: { root, parent: root } })
  const agent = new AtpAgent({ service: account.hostUrl })
  await agent.login({ identifier: account.handle, password: account.password })
  const readState = async () => ({
    postCount: (await agent.getTimeline()).data.feed.length,
    notificationCount: (await agent.listNotifications()).data.notifications.length,
    unreadCount: (await agent.countUnreadNotifications()).data.count,
    isMarked: !!(await agent.getPostThread({ uri: root.uri })).data.thread.replies[0].post.author.viewer?.muted,
  })
  const page = await openClient(t, { account })
  await findPost(page, 'Noisy').getByRole('link', { name: other.handle }).click()
  await findButton(page, `Mute @${other.handle}`).click()
  await findButton(page, `Unmute @${other.handle}`).waitFor()
  for (const showTimeline of [() => page.goBack(), () => page.reload()]) {
    await showTimeline()
    await findPost(page, 'Quiet').waitFor()
    assert.ok(await findPost(page, 'Noisy').isHidden())
  }
  assert.deepEqual(await readState(), { postCount: 1, notificationCount: 0, unreadCount: 0, isMarked: true })
  await agent.mute(third.handle)
  const { data: { mutes, cursor } } = await agent.app.bsky.graph.getMutes({ limit: 1 })
  mutes.push(...(await agent.app.bsky.graph.getMutes({ cursor })).data.mutes)
  assert.deepEqual(mutes.map(({ did }) => did), [other.did, third.did].sort())
  await findLink(page, 'Account').click()
  await findLink(page, 'Muted accounts').click()
  await findButton(page, `Unmute @${other.handle}`).click()
  await findButton(page, `Mute @${other.handle}`).waitFor()
  assert.deepEqual(await readState(), { postCount: 2, notificationCount: 1, unreadCount: 1, isMarked: false })
})

test('a draft survives Enter in its alt text, a reload and repeated Escape, and is published once', async (t) => {
  const account = await createAccount('drafter')
  const page = await openClient(t, { account })
  const [textInput, altInput] = [page.getByLabel('Text', { exact: true }), page.getByLabel('Alt text for image.png')]
  await findButton(page, 'New post').click()
  await textInput.fill('Kept')
  await page.locator('input[type=file]').setInputFiles(await createImageFile(page, 'image.png'))
  await altInput.fill('Gray')
  await altInput.press('Enter')
  assert.equal(await page.locator('dialog form:not([aria-busy])').count(), 1)
  await page.route(/repo\.(create|put)Record/, (route) => route.fetch().then(() => route.abort()))
  await findButton(page, 'Post').click()
  await waitForText(page, 'may have been saved')
  await page.unrouteAll()
  for (let pressCount = 0; pressCount < 4; pressCount++) await page.keyboard.press('Escape')
  await page.reload()
  await findButton(page, 'New post').click()
  assert.deepEqual([await textInput.inputValue(), await altInput.inputValue()], ['Kept', 'Gray'])
  await submitDraft(page, 'Kept')
  assert.deepEqual((await listRecords(account, POSTS)).map(({ text, embed }) => [text, embed.images[0].alt]), [['Kept', 'Gray']])
  await findButton(page, 'New post').click()
  assert.equal(await textInput.inputValue(), '')
})

test('creates a poll and votes, also on one from another client', async (t) => {
  const account = await createAccount('pollster')
  await createRecords(account, 'social.mumble.poll.poll', [{ post: (await createPost(account, 'Foreign poll')).uri, options: ['Left', 'Right'] }])
  const page = await openClient(t, { account })
  await findButton(page, 'New post').click()
  await findButton(page, 'Add poll').click()
  await page.getByLabel('Poll options').fill(' Tea \n\nCoffee\n')
  await submitDraft(page, 'Which?')
  await findButton(page, 'Tea 0 votes').click()
  await findButton(page, 'Tea 1 vote').click()
  await findButton(page, 'Tea 0 votes').waitFor()
  await findLink(page, 'Polls').click()
  await findButton(page, 'Right 0 votes').click()
  await findButton(page, 'Right 1 vote').waitFor()
})

test('posts a video and plays it', async (t) => {
  const page = await openClient(t, { account: await createAccount('filmmaker') })
  const bytes = await page.evaluate(async () => {
    const canvas = document.createElement('canvas')
    const context = canvas.getContext('2d')
    const [recorder, chunks] = [new MediaRecorder(canvas.captureStream(), { mimeType: 'video/mp4' }), []]
    recorder.ondataavailable = ({ data }) => chunks.push(data)
    const painter = setInterval(() => context.fillRect(Math.random() * 300, 0, 9, 9), 20)
    await new Promise((resolve) => Object.assign(recorder, { onstart: () => setTimeout(resolve, 300) }).start())
    await new Promise((resolve) => Object.assign(recorder, { onstop: resolve }).stop())
    clearInterval(painter)
    return [...new Uint8Array(await new Blob(chunks).arrayBuffer())]
  })
  await findButton(page, 'New post').click()
  await page.locator('input[type=file]').setInputFiles({ name: 'clip.mp4', mimeType: 'video/mp4', buffer: Buffer.from(bytes) })
  await submitDraft(page, 'A clip')
  assert.equal(await page.locator('video').evaluate((video) => video.play().then(() => video.videoWidth)), 300)
})

test('detects links in brackets, www and a tag after an emoji, and does not link a tag without topics', async (t) => {
  const account = await createAccount('linker')
  const page = await openClient(t, { account })
  await findButton(page, 'New post').click()
  await submitDraft(page, '[https://a.test/x] (https://b.test/y_(z)). www.c.test, 🎉#party a@b.test https://d.test/#no')
  const links = findPost(page, 'party').locator('.text a')
  await links.first().waitFor()
  assert.deepEqual(await links.allTextContents(), ['https://a.test/x', 'https://b.test/y_(z)', 'www.c.test', '#party', 'https://d.test/#no'])
  await page.route('**/app.bsky.feed.getSuggestedFeeds', (route) => route.fulfill({ json: { feeds: [] } }))
  await page.reload()
  await waitUntil(async () => assert.equal(await links.count(), 4))
})

test('a reply below a deleted one shows the root, and an account that is gone has a plain name', async (t) => {
  const account = await createAccount('threader')
  const root = await createPost(account, 'Thread root')
  const middle = await createPost(account, 'Middle', { reply: { root, parent: root } })
  const leaf = await createPost(account, 'Leaf', { reply: { root, parent: middle } })
  await writeElsewhere(account, 'deleteRecord', { collection: POSTS, rkey: middle.uri.split('/').at(-1) })
  const page = await openClient(t, { route: formatThreadRoute(leaf) })
  await findPost(page, 'Thread root').waitFor()
  await page.evaluate((route) => (location.hash = route), formatThreadRoute(root))
  await waitForText(page.locator('.replies'), 'Leaf')
  await alterResponses(page, 'app.bsky.graph.getFollows', ({ follows }) => follows.push({ did: `did:plc:${'a'.repeat(24)}`, handle: 'handle.invalid' }))
  await page.evaluate((did) => (location.hash = `#/graph/${did}/follows`), account.did)
  await waitForText(page.locator('main'), 'Unknown account')
})

test('saving the profile keeps a change from another device', async (t) => {
  const account = await createAccount('concurrent')
  const page = await openClient(t, { account, route: '#/edit-profile' })
  await page.getByLabel('Display name').fill('From the browser')
  await writeElsewhere(account, 'putRecord', { collection: 'app.bsky.actor.profile', rkey: 'self', record: { description: 'From elsewhere' } })
  await findButton(page, 'Save').click()
  await page.getByRole('heading', { name: 'From the browser' }).waitFor()
  await waitForText(page, 'From elsewhere')
})

const measureTop = async (locator) => Math.round((await locator.boundingBox()).y)

for (const [name, action] of [['backreposter', 'repost'], ['backquoter', 'quote'], ['backfollower', 'follow']]) {
  test(`Back keeps the pages and the position after a ${action}, and shows its result`, async (t) => {
    const [account, other] = await Promise.all([createAccount(name), createAccount(`${name}2`)])
    await createRecords(account, POSTS, Array.from({ length: 50 }, (_, index) => ({ text: `Entry ${100 + index}` })))
    const subject = await createPost(other, 'Of another account')
    const page = await openClient(t, { account })
    await findButton(page, 'Load more').click()
    const post = findPost(page, 'Entry 110')
    await post.getByRole('link', { name: 'Open thread' }).focus()
    const expectedTop = await measureTop(post)
    await page.evaluate((route) => (location.hash = route), action === 'follow' ? `#/profile/${other.did}` : formatThreadRoute(subject))
    await findPost(page, 'Of another account').waitFor()
    await findButton(page.locator('main'), { repost: 'Repost', quote: 'Quote', follow: `Follow @${other.handle}` }[action]).click()
    await (action === 'quote' ? submitDraft(page, 'Commentary') : waitForWrites(page))
    await page.goBack()
    await waitForHeading(page, 'Home')
    assert.equal(await post.count(), 1)
    assert.ok(Math.abs((await measureTop(post)) - expectedTop) <= 1)
    assert.equal(await post.locator('a:focus').count(), 1)
    assert.match(await page.locator('article').first().innerText(), /Of another account/)
  })
}

test('a reply on a later page of a thread appears there', async (t) => {
  const account = await createAccount('latereplier')
  const root = await createPost(account, 'Root')
  await createRecords(account, POSTS, Array.from({ length: 40 }, (_, index) => ({ text: `Entry ${100 + index}`, reply: { root, parent: root } })))
  const page = await openClient(t, { account, route: formatThreadRoute(root) })
  await findButton(page, 'Load more').click()
  const parent = findPost(page, 'Entry 108')
  await findButton(parent, 'Reply').click()
  const expectedTop = await measureTop(parent)
  await submitDraft(page, 'On the second page')
  await findPost(page, 'On the second page').waitFor()
  assert.ok(Math.abs((await measureTop(parent)) - expectedTop) <= 1)
  assert.equal(await page.locator('article').count(), 42)
})
