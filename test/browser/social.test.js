import assert from 'node:assert/strict'
import { test } from 'node:test'
import { createImageFile } from './chromium.js'
import { findButton, findLink, findPost, formatThreadRoute, loadOriginalImage, openClient, submitDraft, waitForText } from './client.js'
import { callXrpc, createAccount, createPost, createRecords, hostUrls, listRecords, viewUrl, waitUntil, waitUntilIndexed } from './network.js'

const POSTS = 'app.bsky.feed.post'

const waitForRecordCount = (account, collection, expected) =>
  waitUntil(async () => assert.equal((await listRecords(account, collection)).length, expected))

test('two users on different hosts interact', async (t) => {
  const [alice, bob] = await Promise.all([createAccount('alice'), createAccount('bob', { hostUrl: hostUrls[1] })])
  await createRecords(bob, 'app.bsky.actor.profile', [{ displayName: 'Robert Example' }], 'self')
  const original = await createPost(bob, 'Original by Bob')
  const page = await openClient(t, { account: alice, route: '#/search' })
  const main = page.getByRole('main')
  const post = findPost(page, 'Original by Bob').first()

  await t.test('search and follow', async () => {
    await page.getByRole('searchbox').fill('robert')
    await findButton(page, 'Search').click()
    await main.getByText('Suggested accounts').waitFor({ state: 'detached' })
    await findButton(main, `Follow @${bob.handle}`).click()
    await main.locator('button[aria-busy]').waitFor({ state: 'detached' })
    await findLink(page, 'Home').click()
    await post.waitFor()
  })

  await t.test('like and repost', async () => {
    await findButton(post, 'Like').click()
    await findButton(post, 'Repost').click()
    await waitForRecordCount(alice, 'app.bsky.feed.repost', 1)
    await main.locator('button[aria-busy]').first().waitFor({ state: 'detached' })
    await page.reload()
    await waitForText(main, 'Reposted by alice')
    assert.equal(await findButton(post, 'Like (1)').getAttribute('aria-pressed'), 'true')
    assert.deepEqual((await listRecords(alice, 'app.bsky.feed.like'))[0].subject, original)
  })

  await t.test('quote, and reply in a thread', async () => {
    await findButton(post, 'Quote').click()
    await submitDraft(page, 'Quote by Alice')
    await waitForText(findPost(page, 'Quote by Alice').locator('blockquote'), 'Original by Bob')
    await post.getByRole('link', { name: 'Open thread' }).click()
    await page.getByRole('heading', { name: 'Thread' }).waitFor()
    await findButton(post, 'Reply').click()
    await submitDraft(page, 'First reply')
    await findButton(findPost(page, 'First reply'), 'Reply').click()
    await submitDraft(page, 'Second reply')
    await main.getByText('Second reply').click()
    await main.locator('.anchor', { hasText: 'Second reply' }).waitFor()
    assert.deepEqual(await main.locator('article .text').allTextContents(), ['Original by Bob', 'First reply', 'Second reply'])
    assert.deepEqual((await listRecords(alice, POSTS))[0].reply.root, original)
  })

  await t.test('notifications, likes and followers', async (t) => {
    const bobPage = await openClient(t, { account: bob })
    await bobPage.getByRole('link', { name: /Notifications \d unread/ }).click()
    for (const text of ['Followed you', 'Liked your post', 'Reposted your post', 'Quoted your post', 'Replied to you']) {
      await waitForText(bobPage, `New · ${text}`)
    }
    await findLink(bobPage, 'Notifications').waitFor()
    await findLink(bobPage, 'Original by Bob').first().click()
    await findLink(bobPage, '1 like').click()
    await waitForText(bobPage.locator('main .actor-row'), alice.handle)
    await findLink(bobPage, 'Profile').click()
    await findLink(bobPage, '1 follower').click()
    await waitForText(bobPage.locator('main .actor-row'), alice.handle)
  })

  await t.test('undo and delete', async () => {
    await findButton(post, 'Like (1)').click()
    await findButton(post, 'Repost (1)').click()
    await findButton(findPost(page, 'Second reply'), 'Delete post').click()
    await findButton(page, 'Delete').click()
    await waitForText(main, 'You deleted this post.')
    await post.getByRole('link', { name: 'Robert Example' }).click()
    await findButton(main, `Unfollow @${bob.handle}`).click()
    for (const collection of ['app.bsky.feed.like', 'app.bsky.feed.repost', 'app.bsky.graph.follow']) await waitForRecordCount(alice, collection, 0)
    assert.deepEqual((await listRecords(alice, POSTS)).map(({ text }) => text), ['First reply', 'Quote by Alice'])
  })
})

test('posts images, links, mentions and tags, which visitors find in feeds', async (t) => {
  const account = await createAccount('photographer')
  const page = await openClient(t, { account })
  await findButton(page, 'New post').click()
  const fileInput = page.locator('input[type=file]')
  await fileInput.setInputFiles({ name: 'notes.png', mimeType: 'image/png', buffer: Buffer.from('not an image') })
  await waitForText(page, '"notes.png" is not an image')
  const [small, large] = [await createImageFile(page, 'small.png'), await createImageFile(page, 'large.png', { width: 2100, height: 300, hasNoise: true })]
  assert.ok(large.buffer.length > 1_000_000)
  await fileInput.setInputFiles([large, ...['b', 'c', 'd', 'e'].map((name) => ({ ...small, name }))])
  await waitForText(page, 'at most 4 images')
  await findButton(page, 'Remove d').click()
  await page.getByLabel('Alt text for large.png').fill('Colored noise')
  await submitDraft(page, `Café 📷 #noise by @${account.handle} (https://example.test/a).`)
  await waitUntilIndexed(account)

  const visitor = await openClient(t)
  await findLink(visitor, 'Media').click()
  const post = findPost(visitor, 'Café 📷')
  await waitUntil(async () => assert.ok(await post.getByAltText('Colored noise').evaluate((image) => image.naturalWidth > 0)))
  assert.equal((await loadOriginalImage(visitor, account)).width, 2000)
  assert.equal(await post.locator('.images img').count(), 3)
  assert.deepEqual(await post.locator('.text a').allTextContents(), ['#noise', `@${account.handle}`, 'https://example.test/a'])
  await findLink(post, '#noise').click()
  await visitor.getByRole('heading', { name: '#noise' }).waitFor()
  await findButton(post, 'Verify provenance').click()
  await waitForText(post, 'Verified in your browser')
  await findButton(post, 'Like').click()
  await visitor.getByRole('heading', { name: 'Sign in' }).waitFor()
})

test('two buttons for one subject share their record, and a failed write changes neither', async (t) => {
  const account = await createAccount('repeater')
  await createRecords(account, 'app.bsky.feed.repost', [{ subject: await createPost(account, 'Shown twice') }])
  const page = await openClient(t, { account })
  await page.route('**/com.atproto.repo.*Record', (route) => route.abort())
  await findButton(page, 'Like').first().click()
  await waitForText(page, 'did not respond')
  await page.unrouteAll()
  assert.equal(await findButton(page, 'Like').count(), 2)
  // The buttons change before the host confirms the write.
  const waitForWrite = () => page.locator('button[aria-busy]').waitFor({ state: 'detached' })
  await findButton(page, 'Like').first().click()
  await waitForWrite()
  assert.equal((await listRecords(account, 'app.bsky.feed.like')).length, 1)
  await findButton(page, 'Like (1)').nth(1).click()
  await waitForWrite()
  assert.equal(await findButton(page, 'Like').count(), 2)
  assert.deepEqual(await listRecords(account, 'app.bsky.feed.like'), [])
})

test('accepts 300 graphemes and refuses 301', async (t) => {
  const page = await openClient(t, { account: await createAccount('verbose') })
  await findButton(page, 'New post').click()
  await page.getByLabel('Text', { exact: true }).fill('e\u0301'.repeat(301))
  await findButton(page, 'Post').click()
  await waitForText(page, 'The text has 301 characters')
  await submitDraft(page, 'e\u0301'.repeat(300))
  await findPost(page, 'e\u0301'.repeat(300)).waitFor()
})

test('pages without repeats or gaps, and Back restores the list', async (t) => {
  const account = await createAccount('prolific')
  const root = await createPost(account, 'Root')
  const texts = Array.from({ length: 30 }, (_, index) => `Item ${100 + index}`)
  await createRecords(account, POSTS, texts.map((text) => ({ text, reply: { root, parent: root } })))
  const page = await openClient(t, { account, route: '#/' }) // With another hash, the first iteration could page the previous list.
  const items = page.locator('article .text', { hasText: 'Item' })
  for (const route of ['#/', formatThreadRoute(root)]) {
    await page.evaluate((hash) => (location.hash = hash), route)
    await findButton(page, 'Load more').click()
    await findButton(page, 'Load more').waitFor({ state: 'detached' })
    assert.deepEqual((await items.allTextContents()).sort(), texts)
  }
  await page.goBack()
  await page.getByRole('heading', { name: 'Home' }).waitFor()
  assert.equal(await items.count(), texts.length)
  assert.ok(await page.evaluate(() => scrollY > 0))
})

test('a visitor sees a public feed and suggestions', async (t) => {
  const account = await createAccount('popular')
  await createRecords(account, 'app.bsky.feed.like', [{ subject: await createPost(account, 'A trending post') }])
  const page = await openClient(t)
  await waitUntil(async () => {
    await findLink(page, 'Home').click()
    await findPost(page, 'A trending post').waitFor({ timeout: 1000 })
  })
  assert.equal(await findLink(page, 'Following').count(), 0)
  await page.getByRole('complementary').getByRole('button', { name: 'Follow' }).first().waitFor()
})

test('finds posts by their words', async (t) => {
  const author = await createAccount('searchable')
  await createPost(author, 'Quokkas are marsupials')
  await waitUntil(async () => assert.equal((await callXrpc(viewUrl, 'app.bsky.feed.searchPosts?q=quokkas')).posts.length, 1))
  const page = await openClient(t, { route: '#/search' })
  await page.getByRole('searchbox').fill('quokkas')
  await findButton(page, 'Search').click()
  await waitForText(page, 'No account matches')
  await findLink(page, 'Posts').click()
  await findPost(page, 'Quokkas are marsupials').waitFor()
})
