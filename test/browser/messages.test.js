import assert from 'node:assert/strict'
import { test } from 'node:test'
import { createImageFile } from './chromium.js'
import { approveAtHost, enterHandle, findButton, findLink, findPost, openClient, waitForText } from './client.js'
import { callXrpc, createAccount, createPost, createRecords, hostUrls, listRecords, viewUrl } from './network.js'

const PROFILE = 'app.bsky.actor.profile'
const headers = { 'Access-Control-Allow-Origin': '*' }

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
  await page.getByLabel('Handle').fill('uninvited')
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
