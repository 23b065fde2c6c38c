import assert from 'node:assert/strict'
import { test } from 'node:test'
import { createImageFile } from './chromium.js'
import { findButton, findPost, holdRequests, openClient, submitDraft, waitForText } from './client.js'
import { callXrpc, createAccount, createPost, listRecords, viewUrl, waitUntil } from './network.js'

const [POSTS, POLLS] = ['app.bsky.feed.post', 'social.mumble.poll.poll']
// A closed dialog stays in the document until its close event.
const findText = (page) => page.locator('dialog[open]').getByLabel('Text', { exact: true })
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

async function discardDraft(page) {
  await findButton(page, 'Cancel').click()
  await findButton(page, 'Discard').click()
  await page.getByRole('dialog').first().waitFor({ state: 'detached' })
}

// Returns a function that waits until the submission has ended.
async function beginSubmission(page, text) {
  await findButton(page, 'New post').click()
  await findText(page).fill(text)
  const form = await page.locator('dialog form').elementHandle()
  await findButton(page, 'Post').click()
  return () => waitUntil(async () => assert.equal(await form.getAttribute('aria-busy'), null))
}

for (const [name, location] of [['hungdialog', 'its dialog'], ['hungreopened', 'a reopened dialog'], ['hungtab', 'another tab']]) {
  test(`a draft that is discarded in ${location} while its host hangs is not sent`, async (t) => {
    const account = await createAccount(name)
    const page = await openClient(t, { account })
    await findButton(page, 'New post').waitFor()
    const { arrival, release } = await holdRequests(page, /getLatestCommit/)
    let requestCount = 0
    page.on('request', (request) => request.postData()?.includes('Discarded') && requestCount++)
    const waitForSubmission = await beginSubmission(page, 'Discarded')
    await arrival
    const tab = location === 'another tab' ? await openSecondTab(page) : page
    if (location === 'a reopened dialog') await page.getByRole('dialog').evaluate((dialog) => dialog.close())
    if (location !== 'its dialog') await findButton(tab, 'New post').click()
    await discardDraft(tab)
    await waitUntil(async () => assert.doesNotMatch(await page.evaluate(() => JSON.stringify(localStorage)), /Discarded/))
    release()
    await waitForSubmission()
    assert.deepEqual([requestCount, await listTexts(account)], [0, []])
    assert.doesNotMatch(await page.evaluate(() => JSON.stringify(localStorage)), /Discarded/)
  })
}

const waitForWithdrawal = (page) => waitUntil(async () => assert.match(await page.evaluate(() => JSON.stringify(localStorage)), /isComplete/))

test('the request of a discarded draft is refused if it arrives late', async (t) => {
  const account = await createAccount('latediscarder')
  const page = await openClient(t, { account })
  const { arrival, release } = await holdRequests(page, /repo\.createRecord/)
  const waitForSubmission = await beginSubmission(page, 'Discarded')
  await arrival
  await discardDraft(page)
  await waitForWithdrawal(page).finally(release)
  await waitForSubmission()
  assert.deepEqual(await listTexts(account), [])
})

test('a post that its host publishes after the discard is deleted, also after a reload', async (t) => {
  const account = await createAccount('overtakendiscarder')
  const page = await openClient(t, { account })
  await holdRequests(page, /repo\.applyWrites/)
  const { arrival, release } = await holdRequests(page, /repo\.createRecord/)
  const waitForSubmission = await beginSubmission(page, 'Discarded')
  await arrival
  await discardDraft(page)
  release()
  await waitForSubmission()
  assert.deepEqual(await listTexts(account), ['Discarded'])
  await openSecondTab(page)
  await waitUntil(async () => assert.deepEqual(await listTexts(account), []))
})

for (const [name, action, endDraft] of [['imageposter', 'posts', (tab) => submitDraft(tab, 'Shared')], ['imagediscarder', 'discards', discardDraft]]) {
  test(`a draft keeps its image if another tab ${action} it`, async (t) => {
    const first = await openClient(t, { account: await createAccount(name) })
    await findButton(first, 'New post').click()
    await findText(first).fill('Shared')
    await first.locator('input[type=file]').setInputFiles(await createImageFile(first, 'image.png'))
    await first.getByLabel('Alt text for image.png').waitFor()
    const second = await openSecondTab(first)
    await findButton(second, 'New post').click()
    await second.getByLabel('Alt text for image.png').waitFor()
    await endDraft(second)
    await waitUntil(async () => assert.doesNotMatch(await first.evaluate(() => JSON.stringify(localStorage)), /Shared/))
    await findText(first).fill('Continued')
    await second.reload()
    await findButton(second, 'New post').click()
    assert.equal(await findText(second).inputValue(), 'Continued')
    await second.waitForFunction(() => document.querySelector('.attachment img')?.naturalWidth > 0)
  })
}

test('the draft of a reply is reopened, also once its parent is deleted', async (t) => {
  const account = await createAccount('orphanwriter')
  const [kept, deleted] = [await createPost(account, 'Kept parent'), await createPost(account, 'Deleted parent')]
  const page = await openClient(t, { account })
  for (const name of ['Kept', 'Deleted']) {
    await findButton(findPost(page, `${name} parent`), 'Reply').click()
    await findText(page).fill(`To ${name}`)
    await page.reload()
  }
  await findButton(findPost(page, 'Deleted parent'), 'Delete post').click()
  await findButton(page, 'Delete').click()
  await waitForText(page, 'Post deleted')
  for (const [name, expectedText] of [['Kept', 'Kept parent'], ['Deleted', 'is deleted or not available']]) {
    await findButton(page, 'New post').click()
    await findButton(page, `Reply: To ${name}`).click()
    await waitForText(page.getByRole('dialog'), expectedText)
    await submitDraft(page, await findText(page).inputValue())
  }
  assert.deepEqual((await listRecords(account, POSTS)).map(({ text, reply }) => [text, reply?.parent.uri]), [['To Deleted', undefined], ['To Kept', kept.uri], ['Kept parent', undefined]])
  assert.doesNotMatch(await page.evaluate(() => Object.keys(localStorage).join()), new RegExp(deleted.uri))
})

test('links and mentions are found next to Chinese, Japanese and Korean text, and end at its punctuation', async (t) => {
  const account = await createAccount('cjkwriter')
  const page = await openClient(t, { account })
  const cases = [
    ['https://a.test/x。次の文 https://a.test/y?z=1，然后', ['https://a.test/x', 'https://a.test/y?z=1']],
    ['请看https://a.test了解 请看https://a.test/p/123了解', ['https://a.test', 'https://a.test/p/123']],
    ['詳しくはwww.a.testへ https://a.test/pageを見て（https://a.test/x）です', ['www.a.test', 'https://a.test/page', 'https://a.test/x']],
    ['https://a.test:8080에서 https://a.test/wiki/2024年 https://a.test/wiki/佐々木 https://例え.test/', ['https://a.test:8080', 'https://a.test/wiki/2024年', 'https://a.test/wiki/佐々木', 'https://例え.test/']],
    [`こんにちは@${account.handle}さん、见https://a.test/x。@${account.handle}`, [`@${account.handle}`, 'https://a.test/x', `@${account.handle}`]],
    ['https://a.test/x……然后 https://a.test/y——然后 ‘https://a.test/z’然后', ['https://a.test/x', 'https://a.test/y', 'https://a.test/z']],
    ['https://a.test/wiki/2024년 参考：https://a.test/wiki/JR東日本 见https://a.test/wiki/Mr.Childrenの作品', ['https://a.test/wiki/2024년', 'https://a.test/wiki/JR東日本', 'https://a.test/wiki/Mr.Childrenの作品']],
    ['https://a.test/tags/K리그 参考：https://a.test/tags/JR東日本 见https://a.test/第1章 见https://a.test/v2説明.pdf 见https://a.test/2024年', ['https://a.test/tags/K리그', 'https://a.test/tags/JR東日本', 'https://a.test/第1章', 'https://a.test/v2説明.pdf', 'https://a.test/2024年']],
    ['https://a.test/p/123에서 https://a.test/wiki/Goを見て 参考：https://a.test/p/123了解 https://a.test/xとhttps://a.test/y', ['https://a.test/p/123', 'https://a.test/wiki/Go', 'https://a.test/p/123', 'https://a.test/x', 'https://a.test/y']],
    ['https://a.test・次 https://a.test/x・次 https://a.test/x/・https://a.test/wiki/J・K・ローリング', ['https://a.test', 'https://a.test/x', 'https://a.test/x/', 'https://a.test/wiki/J・K・ローリング']],
    [`＠${account.handle} こんにちは＠${account.handle}さん ＃東京`, [`＠${account.handle}`, `＠${account.handle}`, '＃東京']],
    [`xhttps://a.test é@${account.handle}`, []],
  ]
  for (const [text, expected] of cases) {
    await findButton(page, 'New post').click()
    await submitDraft(page, text)
    const [{ facets = [] }] = await listRecords(account, POSTS)
    assert.deepEqual(facets.map(({ index }) => Buffer.from(text).subarray(index.byteStart, index.byteEnd).toString()), expected)
  }
})

test('discarding another text in a second tab does not delete the post that the first tab has published', async (t) => {
  const account = await createAccount('editeddiscarder')
  const first = await openClient(t, { account })
  const { arrival, release } = await holdRequests(first, /repo\.createRecord/)
  await beginSubmission(first, 'Confirmed')
  await arrival
  const second = await openSecondTab(first)
  await findButton(second, 'New post').click()
  await findText(second).fill('Another text')
  await waitUntil(async () => assert.match(await first.evaluate(() => JSON.stringify(localStorage)), /Another text/))
  release()
  await waitForText(first, 'Posted.')
  await discardDraft(second)
  await waitForWithdrawal(second)
  assert.deepEqual(await listTexts(account), ['Confirmed'])
})

test('canceling an emptied draft does not delete the post whose response a reload has lost', async (t) => {
  const account = await createAccount('emptieddiscarder')
  const page = await openClient(t, { account })
  await page.route(/repo\.createRecord/, (route) => route.fetch())
  await beginSubmission(page, 'Published')
  await waitUntil(async () => assert.deepEqual(await listTexts(account), ['Published']))
  await openSecondTab(page).then(async (tab) => {
    await page.close()
    await findButton(tab, 'New post').click()
    await findText(tab).fill('')
    await findButton(tab, 'Cancel').click()
    await waitForWithdrawal(tab)
  })
  assert.deepEqual(await listTexts(account), ['Published'])
})
