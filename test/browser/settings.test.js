import assert from 'node:assert/strict'
import { execFileSync } from 'node:child_process'
import { mkdtempSync, rmSync } from 'node:fs'
import { tmpdir } from 'node:os'
import { test } from 'node:test'
import { approveAtHost, findButton, findLink, findPost, openClient, signInAtHost, submitDraft, waitForText } from './client.js'
import { callXrpc, createAccount, createInviteCode, createPost, createRecords, directoryUrl, hostUrls, listRecords } from './network.js'

const fetchIdentity = async ({ did }) => (await fetch(`${directoryUrl}/${did}/data`)).json()

async function openSettings(page, linkName) {
  await findLink(page, 'Account').click()
  await findLink(page, linkName).click()
}

async function openHostPage(page, linkName, password) {
  const [hostPage] = await Promise.all([page.context().waitForEvent('page'), findLink(page, linkName).click()])
  await approveAtHost(hostPage, password, 'Sign in')
  return hostPage
}

async function enterCodeFromHost(page, password) {
  const hostPage = await openHostPage(page, "your host's account page", password)
  await findButton(hostPage, 'Show a code').click()
  await page.getByLabel('Confirmation code').fill(await hostPage.locator('code').innerText())
  await hostPage.close()
}

async function downloadFile(page, buttonName) {
  const [download] = await Promise.all([page.waitForEvent('download'), findButton(page, buttonName).click()])
  return download.path()
}

// Returns a function that reads the blob from a host.
async function createBlob(account, content) {
  const headers = { Authorization: `Bearer ${account.accessJwt}`, 'Content-Type': 'text/plain' }
  const { blob } = await (await fetch(`${account.hostUrl}/xrpc/com.atproto.repo.uploadBlob`, { method: 'POST', headers, body: content })).json()
  await createRecords(account, 'com.example.file', [{ blob }])
  return async (hostUrl) => (await fetch(`${hostUrl}/xrpc/com.atproto.sync.getBlob?did=${account.did}&cid=${blob.ref.$link}`)).text()
}

// Returns a page whose move is signed, and whose request to publish it has failed.
async function interruptMove(t, account, writeDuringCopy) {
  const page = await signInAtHost(t, account, { destinationUrl: hostUrls[1] })
  await openSettings(page, 'Move to another host')
  await page.getByLabel('Address of the new host').fill(hostUrls[1])
  await findButton(page, 'Continue').click()
  await page.getByLabel('Invite code').fill(await createInviteCode(hostUrls[1]))
  await approveAtHost(page, 'another-secret-password', 'Create account and allow')
  await findButton(page, 'Copy my data').click()
  await enterCodeFromHost(page, account.password)
  await writeDuringCopy?.()
  await page.route('**/com.atproto.identity.submitPlcOperation', (route) => route.abort(), { times: 1 })
  await findButton(page, 'Move my account').click()
  await page.getByRole('alert').waitFor()
  await assert.rejects(createPost(account, 'Refused'), /AccountMigrated/)
  await page.reload()
  return page
}

test('moves with every write, although interrupted, and tells other browsers', async (t) => {
  const account = await createAccount('mover')
  let readBlob
  const page = await interruptMove(t, account, async () => {
    readBlob = await createBlob(account, 'late content')
    await createPost(account, 'Written after the first copy')
  })
  await findButton(page, 'Move my account').click()
  await waitForText(page, `Your account is now on ${hostUrls[1]}`)
  await findLink(page, 'Home').click()
  await findButton(page, 'New post').click()
  await submitDraft(page, 'On the new host')
  const posts = await listRecords({ ...account, hostUrl: hostUrls[1] }, 'app.bsky.feed.post')
  assert.deepEqual(posts.map(({ text }) => text), ['On the new host', 'Written after the first copy'])
  assert.equal(await readBlob(hostUrls[1]), 'late content')
  await findPost(page, 'On the new host').waitFor()

  const otherBrowser = await openClient(t, { account })
  await waitForText(otherBrowser, 'Your account has moved to another host')
  await findLink(otherBrowser, 'Sign in').waitFor()
})

test('abandons a signed move', async (t) => {
  const account = await createAccount('stayer')
  const page = await interruptMove(t, account)
  const { operation } = await page.evaluate(() => JSON.parse(localStorage.getItem('mumble.destination')))
  await findButton(page, 'Stay on the current host').click()
  await waitForText(page, 'Your account stays on its host')
  await createPost(account, 'Accepted again')
  assert.equal((await fetch(`${directoryUrl}/${account.did}`, { method: 'POST', body: JSON.stringify(operation) })).status, 400)
})

test('the command line recovers an account with the key and the backup from the browser', async (t) => {
  const account = await createAccount('prepared', { hostUrl: hostUrls[1] })
  const readBlob = await createBlob(account, 'content')
  const page = await signInAtHost(t, account)
  await openSettings(page, 'Recovery key')
  await enterCodeFromHost(page, account.password)
  await findButton(page, 'Add the key').click()
  await waitForText(page, 'Download the key first')
  const keyPath = await downloadFile(page, 'Download a new key')
  await findButton(page, 'Add the key').click()
  const backupPath = await downloadFile(page, 'Download backup')

  const cwd = mkdtempSync(`${tmpdir()}/mumble-recovery-`)
  t.after(() => rmSync(cwd, { recursive: true }))
  execFileSync('tar', ['-xf', backupPath], { cwd })
  execFileSync(process.env.MUMBLE_EXECUTABLE, [
    'account', 'migrate', '--to', hostUrls[0], '--directory', directoryUrl, '--config-dir', cwd, '--from-backup', 'mumble-backup', '--rotation-key-file', keyPath,
  ], { cwd, input: account.password, stdio: 'pipe' })
  assert.equal((await fetchIdentity(account)).services.atproto_pds.endpoint, hostUrls[0])
  assert.equal(await readBlob(hostUrls[0]), 'content')
})

test('changes the handle, deactivates, reactivates and deletes', async (t) => {
  const account = await createAccount('leaver')
  const getStatus = async () => (await callXrpc(account.hostUrl, `com.atproto.sync.getRepoStatus?did=${account.did}`)).status
  const page = await signInAtHost(t, account)
  const handle = account.handle.replace('leaver', 'renamed')
  await openSettings(page, 'Change handle')
  await page.getByLabel('New handle').fill(' @Renamed')
  await findButton(page, 'Save').click()
  await waitForText(page.locator('main'), `@${handle}`)
  assert.deepEqual((await fetchIdentity(account)).alsoKnownAs, [`at://${handle}`])
  for (const [buttonName, expectedStatus] of [['Deactivate', 'deactivated'], ['Reactivate', undefined]]) {
    await findLink(page, 'Deactivate or reactivate').click()
    await findButton(page, buttonName).click()
    await findButton(page, 'Sign out').waitFor()
    assert.equal(await getStatus(), expectedStatus)
  }
  const hostPage = await openHostPage(page, 'Delete account', account.password)
  await hostPage.getByLabel('Type your handle').fill(handle)
  await findButton(hostPage, 'Delete permanently').click()
  await waitForText(hostPage, 'Your account has been deleted')
  assert.equal(await getStatus(), 'deleted')
  await page.reload()
  await findLink(page, 'Sign in').waitFor()
})
