// The scenario of TestContendedDraftOnAStandardHostCanBePublishedTwice, which checks the printed postCount.
import { test } from 'node:test'
import { findButton, openClient, submitDraft, waitForText } from './client.js'
import { createAccount, createRecords, listRecords } from './network.js'

test('a request without swapCommit is delayed until its draft has been edited and published', async (t) => {
  const account = await createAccount('contendededitor')
  const page = await openClient(t, { account })
  await page.route(/checkAccountStatus/, (route) => route.fulfill({ json: { activated: true }, headers: { 'Access-Control-Allow-Origin': '*' } })) // As a standard host.
  let request
  await page.route(/repo\.createRecord/, async (route) => {
    request = route.request()
    if (!request.postDataJSON().swapCommit) return route.abort()
    await createRecords(account, 'test.mumble.item', [{}])
    await route.continue()
  })
  await findButton(page, 'New post').click()
  await page.getByLabel('Text', { exact: true }).fill('helo')
  await findButton(page, 'Post').click()
  await waitForText(page, 'may have been saved')
  await page.unrouteAll()
  await submitDraft(page, 'hello')
  await (await fetch(request.url(), { method: 'POST', headers: request.headers(), body: request.postData() })).text()
  console.log(`postCount=${(await listRecords(account, 'app.bsky.feed.post')).length}`)
})
