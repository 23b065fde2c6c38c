import assert from 'node:assert/strict'
import { test } from 'node:test'
import { createImageFile } from './chromium.js'
import { findButton, findPost, openClient, submitDraft, waitForText } from './client.js'
import { callXrpc, createAccount, listRecords, viewUrl, waitUntil } from './network.js'

const [POSTS, POLLS] = ['app.bsky.feed.post', 'social.mumble.poll.poll']
const findText = (page) => page.getByLabel('Text', { exact: true })
const listTexts = async (account) => (await listRecords(account, POSTS)).map(({ text }) => text).sort()

async function openSecondTab(page) {
  const tab = await page.context().newPage()
  await tab.goto(viewUrl)
  return tab
}

test('a repeated draft does not bring back a post that was deleted meanwhile', async (t) => {
  const account = await createAccount('draftrepeater')
  const page = await openClient(t, { account })
  await page.route(/repo\.(create|put)Record/, (route) => route.fetch().then(() => route.abort()))
  await findButton(page, 'New post').click()
  await findText(page).fill('Regretted')
  await findButton(page, 'Post').click()
  await waitForText(page, 'may have been saved')
  await page.unrouteAll()
  const { records: [{ uri }] } = await callXrpc(account.hostUrl, `com.atproto.repo.listRecords?repo=${account.did}&collection=${POSTS}`)
  await callXrpc(account.hostUrl, 'com.atproto.repo.deleteRecord', { input: { repo: account.did, collection: POSTS, rkey: uri.split('/').at(-1) }, token: account.accessJwt })
  await findButton(page, 'Post').click()
  await waitForText(page, 'that post has been deleted')
  assert.deepEqual(await listTexts(account), [])
})

test('a draft cannot change while it is sent, and a slow host is reported', async (t) => {
  const page = await openClient(t, { account: await createAccount('impatient') })
  const { promise: isReleased, resolve: release } = Promise.withResolvers()
  await page.route('**/com.atproto.repo.createRecord', (route) => isReleased.then(() => route.continue()))
  await findButton(page, 'New post').click()
  await findText(page).fill('Slow')
  await findButton(page, 'Post').click()
  await waitForText(page, 'has not confirmed this yet')
  assert.equal(await findText(page).isEditable(), false)
  release()
  await findPost(page, 'Slow').waitFor()
})

test('two tabs publish a shared draft once, and keep different ones', async (t) => {
  const account = await createAccount('twotabs')
  const first = await openClient(t, { account })
  const second = await openSecondTab(first)
  await findButton(first, 'New post').click()
  await findText(first).fill('Shared')
  await waitUntil(async () => assert.match(await second.evaluate(() => JSON.stringify(localStorage)), /Shared/))
  await findButton(second, 'New post').click()
  for (const tab of [first, second]) await submitDraft(tab, 'Shared')
  assert.deepEqual(await listTexts(account), ['Shared'])

  for (const [tab, text] of [[first, 'Of the first tab'], [second, 'Of the second tab']]) {
    await findButton(tab, 'New post').click()
    await findText(tab).fill(text)
  }
  await waitUntil(async () => assert.match(await second.evaluate(() => Object.values(localStorage).sort().join()), /Of the first tab.*Of the second tab/))
  await submitDraft(second, 'Of the second tab')
  await first.reload()
  await findButton(first, 'New post').click()
  assert.equal(await findText(first).inputValue(), 'Of the first tab')
})

test('a draft is not published under an account that another tab has signed in to', async (t) => {
  const [account, { hostUrl, did, handle, accessJwt, refreshJwt }] = await Promise.all([createAccount('firstauthor'), createAccount('secondauthor')])
  const page = await openClient(t, { account })
  await findButton(page, 'New post').click()
  await findText(page).fill('Private')
  const tab = await openSecondTab(page)
  await tab.evaluate((session) => localStorage.setItem('mumble.session', JSON.stringify(session)), { hostUrl, did, handle, accessJwt, refreshJwt })
  await page.getByRole('dialog').waitFor({ state: 'detached' })
  await findButton(page, 'New post').click()
  assert.equal(await findText(page).inputValue(), '')
})

test('a poll is published and deleted with its post, and is not called verified', async (t) => {
  const account = await createAccount('pollwriter')
  const page = await openClient(t, { account })
  const submitPoll = async (options, expectedError) => {
    await page.getByLabel('Poll options').fill(options)
    await findButton(page, 'Post').click()
    await waitForText(page, expectedError)
  }
  await findButton(page, 'New post').click()
  await findText(page).fill('Question')
  await findButton(page, 'Add poll').click()
  await submitPoll(`Short\n${'é'.repeat(101)}`, 'Option 2 of the poll has more than 200 bytes')
  await page.route(/repo\.(createRecord|applyWrites)/, (route) => (route.request().postData()?.includes('Question') === false ? route.continue() : route.abort()))
  await submitPoll('Removed\nOptions', 'may have been saved')
  await page.unrouteAll()
  await page.getByLabel('Poll options').fill('')
  await submitDraft(page, 'Without a poll')
  assert.deepEqual(await listRecords(account, POLLS), [])

  await findButton(page, 'New post').click()
  await findButton(page, 'Add poll').click()
  await page.getByLabel('Poll options').fill('Tea\nCoffee')
  await submitDraft(page, 'With a poll')
  await findButton(findPost(page, 'With a poll'), 'Verify provenance').click()
  await waitForText(page, 'Its poll is another record, and is not verified')
  await findButton(findPost(page, 'With a poll'), 'Delete post').click()
  await findButton(page, 'Delete').click()
  await waitForText(page, 'Post deleted')
  assert.deepEqual([await listTexts(account), await listRecords(account, POLLS)], [['Without a poll'], []])
})

test('an emoji ends a domain, and a tag can begin with digits', async (t) => {
  const account = await createAccount('celebrant')
  const page = await openClient(t, { account })
  await findButton(page, 'New post').click()
  await submitDraft(page, 'https://a.test🎉 https://b.test。次 #2024年 #2024')
  const [{ facets }] = await listRecords(account, POSTS)
  assert.deepEqual(facets.map(({ features: [{ uri, tag }] }) => uri ?? tag), ['https://a.test/', 'https://b.test/', '2024年'])
})

test('a tag keeps its inner punctuation', async (t) => {
  const account = await createAccount('punctuator')
  const page = await openClient(t, { account })
  await findButton(page, 'New post').click()
  await submitDraft(page, '#C++, #F# and #anti-war. #-x #AI#人工智能')
  const [{ facets }] = await listRecords(account, POSTS)
  assert.deepEqual(facets.map(({ features: [{ tag }] }) => tag), ['C++', 'F#', 'anti-war', 'AI'])
})

test('a draft that another tab has published and deleted gets a new URI for another text', async (t) => {
  const account = await createAccount('keyreuser')
  const listUris = async () => (await callXrpc(account.hostUrl, `com.atproto.repo.listRecords?repo=${account.did}&collection=${POSTS}`)).records.map(({ uri }) => uri)
  const first = await openClient(t, { account })
  const second = await openSecondTab(first)
  await findButton(first, 'New post').click()
  await findText(first).fill('Shared')
  await waitUntil(async () => assert.match(await second.evaluate(() => JSON.stringify(localStorage)), /Shared/))
  await findButton(second, 'New post').click()
  await submitDraft(first, 'Shared')
  const [uri] = await listUris()
  await findButton(first, 'Delete post').click()
  await findButton(first, 'Delete').click()
  await waitForText(first, 'Post deleted')
  await submitDraft(second, 'Another text')
  assert.notEqual((await listUris())[0], uri)
})

test('an image stays in the draft of the tab that added it', async (t) => {
  const account = await createAccount('tabimages')
  const first = await openClient(t, { account })
  const second = await openSecondTab(first)
  for (const tab of [first, second]) await findButton(tab, 'New post').click()
  await second.locator('input[type=file]').setInputFiles(await createImageFile(second, 'image.png'))
  await second.getByLabel('Alt text for image.png').waitFor()
  for (const [tab, observer, text] of [[first, second, 'Without an image'], [second, first, 'With an image']]) {
    await findText(tab).fill(text)
    await waitUntil(async () => assert.ok((await observer.evaluate(() => JSON.stringify(localStorage))).includes(text)))
  }
  await first.reload()
  for (let index = 0; index < 2; index++) {
    await findButton(first, 'New post').click()
    await submitDraft(first, await findText(first).inputValue())
  }
  const posts = (await listRecords(account, POSTS)).map(({ text, embed }) => [text, embed?.images.length ?? 0])
  assert.deepEqual(posts.sort(), [['With an image', 1], ['Without an image', 0]])
})
