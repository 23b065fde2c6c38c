import assert from 'node:assert/strict'
import { execFileSync } from 'node:child_process'
import { mkdtempSync, rmSync } from 'node:fs'
import { tmpdir } from 'node:os'
import { test } from 'node:test'
import { createImageFile } from './chromium.js'
import { approveAtHost, enterHandle, findButton, findLink, findPost, holdRequests, loadOriginalImage, openClient, signInAtHost, submitDraft, waitForText } from './client.js'
import { beginMove, enterCodeFromHost, finishMove, openHostPage, openSettings } from './move-steps.js'
import { callXrpc, changeHandle, createAccount, createInviteCode, createPost, createRecords, directoryUrl, hostUrls, listRecords, takeDownAccount, viewUrl, waitUntil } from './network.js'

const fetchIdentity = async ({ did }) => (await fetch(`${directoryUrl}/${did}/data`)).json()

async function downloadFile(page, buttonName) {
  const [download] = await Promise.all([page.waitForEvent('download'), findButton(page, buttonName).click()])
  return download.path()
}

async function uploadBlob(account, content) {
  const headers = { Authorization: `Bearer ${account.accessJwt}`, 'Content-Type': 'text/plain' }
  const { blob } = await (await fetch(`${account.hostUrl}/xrpc/com.atproto.repo.uploadBlob`, { method: 'POST', headers, body: content })).json()
  return blob
}

// Returns a function that reads the blob from a host.
async function createBlob(account, content) {
  const blob = await uploadBlob(account, content)
  await createRecords(account, 'com.example.file', [{ blob }])
  return async (hostUrl) => (await fetch(`${hostUrl}/xrpc/com.atproto.sync.getBlob?did=${account.did}&cid=${blob.ref.$link}`)).text()
}

// Returns a page whose move is signed, and whose request to publish it has failed.
async function interruptMove(t, account, writeDuringCopy) {
  const page = await beginMove(t, account)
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
  let readBlob, unreferencedBlob
  const page = await interruptMove(t, account, async () => {
    readBlob = await createBlob(account, 'late content')
    unreferencedBlob = await uploadBlob(account, 'unreferenced content')
    await createPost(account, 'Written after the first copy')
  })
  // The new host fetches such blobs too, but only once the move is published.
  const { accessJwt: token } = await callXrpc(hostUrls[1], 'com.atproto.server.createSession', { input: { identifier: account.did, password: 'another-secret-password' } })
  const { unreferenced } = await callXrpc(hostUrls[1], `com.atproto.sync.listBlobs?did=${account.did}&unreferenced=true`, { token })
  assert.deepEqual(unreferenced, [unreferencedBlob.ref.$link])
  await findButton(page, 'Move my account').click()
  await waitForText(page, `Your account is now on ${hostUrls[1]}`)
  await findLink(page, 'Home').click()
  await findButton(page, 'New post').click()
  await submitDraft(page, 'On the new host')
  const posts = await listRecords({ ...account, hostUrl: hostUrls[1] }, 'app.bsky.feed.post')
  assert.deepEqual(posts.map(({ text }) => text), ['On the new host', 'Written after the first copy'])
  assert.equal(await readBlob(hostUrls[1]), 'late content')
  const session = await callXrpc(hostUrls[1], 'com.atproto.server.createSession', { input: { identifier: account.did, password: 'another-secret-password' } })
  await createRecords({ ...account, ...session, hostUrl: hostUrls[1] }, 'com.example.file', [{ blob: unreferencedBlob }])
  await findPost(page, 'On the new host').waitFor()

  const otherBrowser = await openClient(t, { account })
  await waitForText(otherBrowser, 'Your account has moved to another host')
  await findLink(otherBrowser, 'Sign in').waitFor()
})

test('an account that is taken down moves', async (t) => {
  const account = await createAccount('bannedmover')
  await createPost(account, 'Before the takedown')
  const readBlob = await createBlob(account, 'content')
  const page = await beginMove(t, account, () => takeDownAccount(account))
  await findButton(page, 'Copy my data').click()
  await enterCodeFromHost(page, account.password)
  await findButton(page, 'Move my account').click()
  await waitForText(page, `Your account is now on ${hostUrls[1]}`)
  assert.equal((await listRecords({ ...account, hostUrl: hostUrls[1] }, 'app.bsky.feed.post')).length, 1)
  assert.equal(await readBlob(hostUrls[1]), 'content')
})

test('an account that is taken down abandons an unsigned move', async (t) => {
  const account = await createAccount('bannedstayer')
  const page = await beginMove(t, account, () => takeDownAccount(account))
  await findButton(page, 'Stay on the current host').click()
  await waitForText(page, 'Your account stays on its host')
})

test('an account that is taken down cannot abandon a move whose signature was lost', async (t) => {
  const account = await createAccount('bannedsigner')
  const page = await beginMove(t, account, () => takeDownAccount(account))
  await findButton(page, 'Copy my data').click()
  await enterCodeFromHost(page, account.password)
  await page.route('**/com.atproto.identity.signPlcOperation', (route) => route.fetch().then(() => route.abort()))
  await findButton(page, 'Move my account').click()
  await page.getByRole('alert').waitFor()
  await page.reload()
  await findButton(page, 'Stay on the current host').click()
  await waitForText(page, 'Your host may have signed the move')
})

test('an account that is taken down abandons a move after a wrong code', async (t) => {
  const account = await createAccount('bannedtypist')
  const page = await beginMove(t, account, () => takeDownAccount(account))
  await findButton(page, 'Copy my data').click()
  await enterCodeFromHost(page, account.password)
  await page.route('**/com.atproto.identity.signPlcOperation', (route) => route.continue({ postData: { ...route.request().postDataJSON(), token: 'wrong code' } }))
  await findButton(page, 'Move my account').click()
  await page.getByRole('alert').waitFor()
  await page.reload()
  await findButton(page, 'Stay on the current host').click()
  await waitForText(page, 'Your account stays on its host')
})

test('a wrong code does not hide a signature that was lost in another tab', async (t) => {
  const account = await createAccount('bannedtabs')
  const page = await beginMove(t, account, () => takeDownAccount(account))
  /** Returns a function that passes the held request to handleRoute, and waits for the error. */
  async function holdSignatureRequest(tab, handleRoute) {
    await enterCodeFromHost(tab, account.password)
    const [arrival, release] = [Promise.withResolvers(), Promise.withResolvers()]
    await tab.route('**/com.atproto.identity.signPlcOperation', (route) => {
      arrival.resolve()
      return release.promise.then(() => handleRoute(route))
    })
    await findButton(tab, 'Move my account').click()
    await arrival.promise
    return () => {
      release.resolve()
      return tab.getByRole('alert').waitFor()
    }
  }
  await findButton(page, 'Copy my data').click()
  const sendWrongCode = await holdSignatureRequest(page, (route) => route.continue({ postData: { ...route.request().postDataJSON(), token: 'wrong code' } }))
  const otherPage = await page.context().newPage()
  await otherPage.goto(page.url())
  const loseSignature = await holdSignatureRequest(otherPage, (route) => route.fetch().then(() => route.abort()))
  await sendWrongCode()
  await loseSignature()
  await page.reload()
  await findButton(page, 'Stay on the current host').click()
  await waitForText(page, 'Your host may have signed the move')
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

const fetchStatus = async (hostUrl, { did }) => (await callXrpc(hostUrl, `com.atproto.sync.getRepoStatus?did=${did}`)).status
const deactivateAccount = ({ hostUrl, accessJwt }) => callXrpc(hostUrl, 'com.atproto.server.deactivateAccount', { input: {}, token: accessJwt })

async function signInAtSecondHost({ did }) {
  const session = await callXrpc(hostUrls[1], 'com.atproto.server.createSession', { input: { identifier: did, password: 'another-secret-password' } })
  return { ...session, hostUrl: hostUrls[1] }
}

// Moves the account to its inactive copy on the second host with the command line. Returns a function that moves it back.
function moveElsewhere(t, account) {
  const cwd = mkdtempSync(`${tmpdir()}/mumble-move-`)
  t.after(() => rmSync(cwd, { recursive: true }))
  const runCommand = (input, ...args) => execFileSync(process.env.MUMBLE_EXECUTABLE, ['account', ...args, '--directory', directoryUrl, '--config-dir', cwd], { input, stdio: 'pipe' })
  runCommand(account.password, 'login', account.did)
  runCommand('another-secret-password', 'migrate', '--to', hostUrls[1], '--plc-token', account.password)
  return () => runCommand(account.password, 'migrate', '--to', hostUrls[0], '--plc-token', 'another-secret-password')
}

test('a deactivated account stays so after an abandoned move and after a completed one', async (t) => {
  for (const [name, buttonName, message, hostUrl] of [
    ['hiddenstayer', 'Stay on the current host', 'Your account stays on its host', hostUrls[0]], ['hiddenmover', 'Move my account', 'Your account is now on', hostUrls[1]],
  ]) {
    const account = await createAccount(name)
    await createPost(account, 'Hidden')
    await deactivateAccount(account)
    const page = await beginMove(t, account)
    await findButton(page, 'Copy my data').click()
    await enterCodeFromHost(page, account.password)
    await findButton(page, buttonName).click()
    await waitForText(page, message)
    assert.equal(await fetchStatus(hostUrl, account), 'deactivated')
  }
})

test('abandons a signed move of which the browser has no record', async (t) => {
  const account = await createAccount('forgetful')
  const page = await interruptMove(t, account)
  await page.evaluate(() => localStorage.setItem('mumble.destination', JSON.stringify({ ...JSON.parse(localStorage['mumble.destination']), copy: undefined, operation: undefined })))
  await page.reload()
  await findButton(page, 'Stay on the current host').click()
  await waitForText(page, 'Your account stays on its host')
  await createPost(account, 'Accepted again')
})

test('a move that another device has completed is neither copied over nor changed at the former host', async (t) => {
  const account = await createAccount('overtaken')
  const [page, otherBrowser] = [await beginMove(t, account), await openClient(t, { account, route: '#/account/deactivation' })]
  await findButton(otherBrowser, 'Deactivate').waitFor()
  await otherBrowser.route(/app\.bsky\.|getServiceAuth/, () => {}) // No other request may reveal the move.
  moveElsewhere(t, account)
  await findButton(otherBrowser, 'Deactivate').click()
  await waitForText(otherBrowser, 'Your account has moved to another host')

  const moved = await signInAtSecondHost(account)
  await createPost(moved, 'On the new host')
  await deactivateAccount(moved)
  await findButton(page, 'Copy my data').click()
  await page.getByLabel('Address of the new host').waitFor()
  await callXrpc(moved.hostUrl, 'com.atproto.server.activateAccount', { input: {}, token: moved.accessJwt })
  assert.equal((await listRecords(moved, 'app.bsky.feed.post')).length, 1)
})

test('a move whose activation was not confirmed ends without the old host, and keeps newer preferences', async (t) => {
  const account = await createAccount('unconfirmed')
  const page = await interruptMove(t, account)
  await page.route('**/com.atproto.server.activateAccount', async (route) => {
    const response = await route.fetch()
    await (response.ok() ? route.abort() : route.fulfill({ response }))
  })
  await findButton(page, 'Move my account').click()
  await page.getByRole('alert').waitFor()
  await page.unrouteAll()
  const { accessJwt: token } = await signInAtSecondHost(account)
  const preferences = [{ $type: 'app.bsky.actor.defs#interestsPref', tags: ['later'] }]
  await callXrpc(hostUrls[1], 'app.bsky.actor.putPreferences', { input: { preferences }, token })
  await page.route(`${hostUrls[0]}/**`, (route) => route.abort())
  await findButton(page, 'Move my account').click()
  await waitForText(page, 'Your account is now on')
  assert.match(JSON.stringify(await callXrpc(hostUrls[1], 'app.bsky.actor.getPreferences', { token })), /later/)
})

test('a move is refused from a host that lacks commits, or that cannot stop its writes', async (t) => {
  const page = await openClient(t, { account: await createAccount('incomplete'), route: '#/account/move' })
  await page.getByLabel('Address of the new host').fill(hostUrls[1])
  for (const [lacksCommits, message] of [[true, 'lost your last changes'], [undefined, 'Your host is not a Mumble host']]) {
    await page.route('**/com.atproto.server.checkAccountStatus', (route) => route.fulfill({ json: { activated: true, lacksCommits } }))
    await findButton(page, 'Continue').click()
    await waitForText(page, message)
  }
})

test('a backup has an image that the browser has cached', async (t) => {
  const account = await createAccount('cacher')
  const page = await openClient(t, { account })
  await findButton(page, 'New post').click()
  await page.locator('input[type=file]').setInputFiles(await createImageFile(page, 'image.png'))
  await submitDraft(page, 'Cached')
  await page.waitForFunction(() => document.querySelector('main .images img')?.naturalWidth > 0)
  await loadOriginalImage(page, account)
  await findLink(page, 'Account').click()
  await downloadFile(page, 'Download backup')
  await page.getByText('The backup is ready.', { exact: true }).waitFor()
})

test('a move keeps notifications read', async (t) => {
  const account = await createAccount('wellread')
  const seenAt = '2026-01-02T03:04:05.000Z'
  await callXrpc(account.hostUrl, 'app.bsky.notification.updateSeen', { input: { seenAt }, token: account.accessJwt })
  const page = await interruptMove(t, account)
  await findButton(page, 'Move my account').click()
  await waitForText(page, 'Your account is now on')
  const { accessJwt: token } = await signInAtSecondHost(account)
  await waitUntil(async () => assert.equal((await callXrpc(hostUrls[1], 'app.bsky.notification.listNotifications', { token })).seenAt, seenAt))
})

// Delays the next response to a request that matches pattern. Resolves once the host has sent it, with the function that delivers it.
async function clickAndDelayResponse(page, buttonName, pattern) {
  const { promise, resolve } = Promise.withResolvers()
  let isDelayed = false
  await page.route(pattern, async (route) => {
    const response = await route.fetch()
    if (isDelayed || !response.ok()) return route.fulfill({ response })
    isDelayed = true
    resolve(() => route.fulfill({ response }))
  })
  await findButton(page, buttonName).click()
  return promise
}

const waitUntilIdle = (page) => waitUntil(async () => assert.equal(await page.locator('[aria-busy]').count(), 0))

for (const [name, slowMethod] of [['slowrepo', 'getRepo'], ['slowblob', 'getBlob']]) {
  test(`a slow ${slowMethod} in another tab does not replace the last copy`, async (t) => {
    const account = await createAccount(name)
    await createBlob(account, 'content')
    const slowTab = await beginMove(t, account)
    const deliverDownload = await clickAndDelayResponse(slowTab, 'Copy my data', `**/com.atproto.sync.${slowMethod}?*`)
    await createPost(account, 'During the download')
    const page = await slowTab.context().newPage()
    await page.goto(slowTab.url())
    await findButton(page, 'Copy my data').click()
    await enterCodeFromHost(page, account.password)
    const deliverPublication = await clickAndDelayResponse(page, 'Move my account', /submitPlcOperation/)
    await deliverDownload()
    await waitUntilIdle(slowTab)
    await deliverPublication()
    await waitForText(page, 'Your account is now on')
    assert.equal((await listRecords({ ...account, hostUrl: hostUrls[1] }, 'app.bsky.feed.post')).length, 1)
  })
}

for (const [name, slowMethod] of [['latecommit', 'getLatestCommit'], ['laterepo', 'getRepo'], ['lateimport', 'importRepo']]) {
  test(`a slow ${slowMethod} does not overwrite an account that the command line has moved`, async (t) => {
    const account = await createAccount(name)
    const page = await beginMove(t, account)
    const deliverResponse = await clickAndDelayResponse(page, 'Copy my data', new RegExp(`\\.${slowMethod}\\b`))
    moveElsewhere(t, account)
    const moved = await signInAtSecondHost(account)
    const [token, preferences] = [moved.accessJwt, [{ $type: 'app.bsky.actor.defs#interestsPref', tags: ['later'] }]]
    await createPost(moved, 'On the new host')
    await callXrpc(moved.hostUrl, 'app.bsky.actor.putPreferences', { input: { preferences }, token })
    await deactivateAccount(moved)
    await deliverResponse()
    await waitUntilIdle(page)
    await callXrpc(moved.hostUrl, 'com.atproto.server.activateAccount', { input: {}, token })
    assert.equal((await listRecords(moved, 'app.bsky.feed.post')).length, 1)
    assert.deepEqual((await callXrpc(moved.hostUrl, 'app.bsky.actor.getPreferences', { token })).preferences, preferences)
  })
}

for (const [name, slowMethod] of [['hiddenincopy', 'importRepo'], ['hiddeninswitch', 'submitPlcOperation']]) {
  test(`a deactivation during the last ${slowMethod} of a move stays, if the old host ignores freezeStatus`, async (t) => {
    const account = await createAccount(name)
    const page = await beginMove(t, account)
    await page.route(/fenceAccount/, (route) => route.continue({ postData: { ...route.request().postDataJSON(), freezeStatus: undefined } }))
    await findButton(page, 'Copy my data').click()
    await enterCodeFromHost(page, account.password)
    await page.route(`**/*.${slowMethod}`, (route) => deactivateAccount(account).then(() => route.continue()))
    await findButton(page, 'Move my account').click()
    await waitForText(page, 'Your account is now on')
    assert.equal(await fetchStatus(hostUrls[1], account), 'deactivated')
  })
}

test('an account that is taken down cannot abandon a signed move of which the browser has no record', async (t) => {
  const account = await createAccount('bannedforgetful')
  const page = await interruptMove(t, account)
  await takeDownAccount(account)
  await page.evaluate(() => localStorage.setItem('mumble.destination', JSON.stringify({ ...JSON.parse(localStorage['mumble.destination']), signatureRequestCount: undefined, operation: undefined })))
  await findButton(page, 'Stay on the current host').click()
  await waitUntilIdle(page)
  assert.match(await page.innerText('body'), /Your host may have signed the move/)
})

test('a second sign-in at the new host keeps the record of a delayed request for a signature', async (t) => {
  const account = await createAccount('bannedtwice')
  const page = await beginMove(t, account, () => takeDownAccount(account))
  await findButton(page, 'Copy my data').click()
  await enterCodeFromHost(page, account.password)
  await page.route('**/com.atproto.identity.signPlcOperation', (route) => route.abort())
  await findButton(page, 'Move my account').click()
  await page.getByRole('alert').waitFor()
  // This is what a tab does that still shows the first step.
  await page.evaluate((hostUrl) => void import(new URL('account/move.js', document.querySelector('script[type=module]').src)).then(({ startMove }) => startMove(hostUrl)), hostUrls[1])
  await page.waitForURL(`${hostUrls[1]}/oauth/authorize?**`)
  await approveAtHost(page, 'another-secret-password')
  await findButton(page, 'Stay on the current host').click()
  await waitUntilIdle(page)
  assert.match(await page.innerText('body'), /Your host may have signed the move/)
})

test('a backup reports a file that the host lacks', async (t) => {
  const account = await createAccount('blobless')
  await createBlob(account, 'lost content')
  const page = await beginMove(t, account)
  await page.route(/sync\.getBlob/, (route) => route.fulfill({ status: 400, json: { error: 'BlobNotFound' } }))
  await page.route(/submitPlcOperation/, (route) => route.continue({ postData: { ...route.request().postDataJSON(), skipPreviousHost: true } }))
  await findButton(page, 'Copy my data').click()
  await enterCodeFromHost(page, account.password)
  await findButton(page, 'Move my account').click()
  await waitForText(page, 'Your account is now on')
  await page.unrouteAll()
  await page.reload()
  await downloadFile(page, 'Download backup')
  assert.match(await page.getByText('The backup is ready.').innerText(), /could not deliver 1 of/)
})

test('a browser whose move was completed and reversed elsewhere moves again', async (t) => {
  const account = await createAccount('returner')
  const page = await interruptMove(t, account)
  await page.goto('about:blank')
  moveElsewhere(t, account)()
  const returned = { ...account, ...(await callXrpc(account.hostUrl, 'com.atproto.server.createSession', { input: { identifier: account.did, password: account.password } })) }
  await createPost(returned, 'After the return')
  const { hostUrl, did, handle, accessJwt, refreshJwt } = returned
  await page.goto(`${viewUrl}/readyz`)
  await page.evaluate((session) => localStorage.setItem('mumble.session', JSON.stringify(session)), { hostUrl, did, handle, accessJwt, refreshJwt })
  await page.goto(`${viewUrl}/#/account/move`)
  await findButton(page, 'Move my account').click()
  assert.match(await page.getByRole('alert').innerText(), /Reload this page to sign it again/)
  await page.reload()
  await page.getByLabel('Confirmation code').fill(account.password)
  await findButton(page, 'Move my account').click()
  await waitForText(page, 'Your account is now on')
  assert.equal((await listRecords({ ...account, hostUrl: hostUrls[1] }, 'app.bsky.feed.post')).length, 1)
})

test('a backup records that the account is deactivated', async (t) => {
  const account = await createAccount('hiddenarchivist')
  const page = await openClient(t, { account, route: '#/account' })
  const listBackupFiles = async () => execFileSync('tar', ['-tf', await downloadFile(page, 'Download backup')], { encoding: 'utf8' })
  assert.doesNotMatch(await listBackupFiles(), /deactivated/)
  await callXrpc(account.hostUrl, 'com.atproto.server.deactivateAccount', { input: {}, token: account.accessJwt })
  assert.match(await listBackupFiles(), /^mumble-backup\/deactivated$/m)
})

test('a move keeps the notifications that were read just before its signature', async (t) => {
  const [account, seenAt] = [await createAccount('latereader'), '2026-01-02T03:04:05.000Z']
  const page = await beginMove(t, account)
  await findButton(page, 'Copy my data').click()
  await enterCodeFromHost(page, account.password)
  await page.route(/signPlcOperation/, async (route) => {
    await callXrpc(account.hostUrl, 'app.bsky.notification.updateSeen', { input: { seenAt }, token: account.accessJwt })
    await route.continue()
  }, { times: 1 })
  await findButton(page, 'Move my account').click()
  await waitForText(page, 'Your account is now on')
  const { accessJwt: token } = await signInAtSecondHost(account)
  await waitUntil(async () => assert.equal((await callXrpc(hostUrls[1], 'app.bsky.notification.listNotifications', { token })).seenAt, seenAt))
})

test('a file that the new host has taken down does not stop a move', async (t) => {
  const account = await createAccount('moderatedmover')
  await createBlob(account, 'taken down')
  const page = await beginMove(t, account)
  await page.route(/repo\.uploadBlob/, (route) => route.fulfill({ status: 400, json: { error: 'BlobTakendown' }, headers: { 'Access-Control-Allow-Origin': '*' } }))
  await findButton(page, 'Copy my data').click()
  await enterCodeFromHost(page, account.password)
  await findButton(page, 'Move my account').click()
  await waitForText(page, 'Your account is now on')
})

test('a backup does not record the takedown of a standard host as a deactivation', async (t) => {
  const page = await openClient(t, { account: await createAccount('bannedarchivist'), route: '#/account' })
  await findButton(page, 'Download backup').waitFor()
  const headers = { 'Access-Control-Allow-Origin': '*' }
  await page.route(/getRepoStatus/, (route) => route.fulfill({ headers, json: { active: false, status: 'takendown' } }))
  await page.route(/checkAccountStatus/, (route) => route.fulfill({ headers, json: { activated: false } }))
  assert.doesNotMatch(execFileSync('tar', ['-tf', await downloadFile(page, 'Download backup')], { encoding: 'utf8' }), /deactivated/)
})

test('a reactivation makes a standard host sign the repository', async (t) => {
  const account = await createAccount('unsignedmover')
  const page = await openClient(t, { account, route: '#/account' })
  await findLink(page, 'Deactivate or reactivate').waitFor()
  await deactivateAccount(account)
  await page.route(/checkAccountStatus/, (route) => route.fulfill({ headers: { 'Access-Control-Allow-Origin': '*' }, json: { activated: false } }))
  const inputs = []
  page.on('request', (request) => request.url().includes('applyWrites') && inputs.push(request.postDataJSON()))
  await findLink(page, 'Deactivate or reactivate').click()
  await findButton(page, 'Reactivate').click()
  await waitForText(page, 'Your account is active again')
  assert.deepEqual(inputs, [{ repo: account.did, writes: [] }])
})

test('a move does not replace a later copy on the new host', async (t) => {
  const page = await beginMove(t, await createAccount('behind'))
  await page.route(`${hostUrls[1]}/xrpc/com.atproto.server.checkAccountStatus`, (route) => route.fulfill({ json: { indexedRecords: 1, repoRev: 'jzzzzzzzzzzzz' } }))
  await findButton(page, 'Copy my data').click()
  await waitForText(page, 'has a later copy of your account')
})

// Returns a function that runs mumble with a configuration directory of its own.
function createCommandRunner(t, password) {
  const cwd = mkdtempSync(`${tmpdir()}/mumble-recovery-`)
  t.after(() => rmSync(cwd, { recursive: true }))
  return (...args) => execFileSync(process.env.MUMBLE_EXECUTABLE, [...args, '--config-dir', cwd], {
    cwd, input: password, stdio: 'pipe', env: { ...process.env, MUMBLE_DIRECTORY: directoryUrl },
  })
}

// Starts a return from the second host to the first, which must keep its only post.
async function expectRefusedReturn(t, { did, password, reportsLostRevs }) {
  const signIn = (hostUrl) => callXrpc(hostUrl, 'com.atproto.server.createSession', { input: { identifier: did, password } })
  const account = { ...(await signIn(hostUrls[1])), hostUrl: hostUrls[1], password }
  await createPost(account, 'After the recovery')

  const page = await signInAtHost(t, account, { destinationUrl: hostUrls[0] })
  const routeOfHeads = `${hostUrls[1]}/xrpc/social.mumble.sync.getHeads`
  if (!reportsLostRevs) await page.route(routeOfHeads, (route) => route.fulfill({ headers: { 'Access-Control-Allow-Origin': '*' }, json: { heads: [{ did }] } }))
  await openSettings(page, 'Move to another host')
  await page.getByLabel('Address of the new host').fill(hostUrls[0])
  await findButton(page, 'Continue').click()
  await approveAtHost(page, password, 'Create account and allow')
  await findButton(page, 'Copy my data').click()
  await waitForText(page, 'lost in a recovery')
  const { accessJwt: token } = await signIn(hostUrls[0])
  const { records } = await callXrpc(hostUrls[0], `com.atproto.repo.listRecords?repo=${did}&collection=app.bsky.feed.post`, { token })
  assert.deepEqual(records.map(({ value }) => value.text), ['Not in the backup'])
}

// The host of the second account reports no range, as for a write that the former host acknowledged after the activation.
for (const [name, reportsLostRevs] of [['recovered', true], ['laterecovered', false]]) {
  test(`a return does not replace writes that a recovery left behind, reportsLostRevs=${reportsLostRevs}`, async (t) => {
    const password = `${name}-secret-password`
    const runCommand = createCommandRunner(t, password)
    const { did } = JSON.parse(runCommand('account', 'create', name, '--host', hostUrls[0], '--json'))
    runCommand('account', 'backup', 'backup')
    runCommand('post', 'Not in the backup')
    runCommand('account', 'migrate', '--to', hostUrls[1], '--invite-code', await createInviteCode(hostUrls[1]), '--from-backup', 'backup')
    await expectRefusedReturn(t, { did, password, reportsLostRevs })
  })
}

// The last operation names the same revision as its predecessor, and binds it to itself.
test('a return does not replace writes that a second recovery from one backup left behind', async (t) => {
  const password = 'twicerecovered-secret-password'
  const runCommand = createCommandRunner(t, password)
  const { did } = JSON.parse(runCommand('account', 'create', 'twicerecovered', '--host', hostUrls[1], '--invite-code', await createInviteCode(hostUrls[1]), '--json'))
  runCommand('account', 'backup', 'backup')
  runCommand('account', 'migrate', '--to', hostUrls[0], '--from-backup', 'backup')
  runCommand('post', 'Not in the backup')
  runCommand('account', 'migrate', '--to', hostUrls[1], '--from-backup', 'backup')
  assert.match((await fetchIdentity({ did })).services.mumble_move.endpoint, /\?prev=/)
  await expectRefusedReturn(t, { did, password, reportsLostRevs: false })
})

for (const [name, moment] of [['earlyrenamer', 'before'], ['laterenamer', 'after']]) {
  test(`the host's page acts on the account although another one takes its handle ${moment} that page opens`, async (t) => {
    const account = await createAccount(name)
    const page = await openClient(t, { account, route: '#/account' })
    await page.waitForLoadState('networkidle')
    const passHandleOn = () => changeHandle(account, `${name}2`).then(() => createAccount(name))
    let successor = moment === 'before' && (await passHandleOn())
    const [hostPage] = await Promise.all([page.context().waitForEvent('page'), findLink(page, 'Delete account').click()])
    await hostPage.getByLabel('Password').waitFor()
    successor ||= await passHandleOn()
    await approveAtHost(hostPage, account.password, 'Sign in')
    await hostPage.getByLabel('Type your handle').fill(await hostPage.getByText(/^@/).innerText())
    await findButton(hostPage, 'Delete permanently').click()
    await waitForText(hostPage, 'Your account has been deleted')
    assert.deepEqual([await fetchStatus(account.hostUrl, account), await fetchStatus(account.hostUrl, successor)], ['deleted', undefined])
  })
}

test('a slow action does not reach an account that another tab has signed in to', async (t) => {
  const [account, other] = await Promise.all([createAccount('slowactor'), createAccount('nextactor')])
  for (const [route, buttonName, pattern] of [['#/account/deactivation', 'Deactivate', `${directoryUrl}/*`], ['#/edit-profile', 'Save', /repo\.getRecord/]]) {
    const page = await openClient(t, { account, route })
    await findButton(page, buttonName).waitFor()
    const form = await page.locator('main form').elementHandle()
    const { arrival, release } = await holdRequests(page, pattern)
    await findButton(page, buttonName).click()
    await arrival
    await page.evaluate((session) => localStorage.setItem('mumble.session', JSON.stringify(session)), other)
    release()
    await waitUntil(async () => assert.equal(await form.getAttribute('aria-busy'), null))
  }
  assert.deepEqual([await fetchStatus(other.hostUrl, other), await listRecords(other, 'app.bsky.actor.profile')], [undefined, []])
})

test('a move publishes the handle that was changed meanwhile, and keeps the email address', async (t) => {
  const account = await createAccount('formername', { email: 'formername@example.test' })
  const message = await finishMove(await beginMove(t, account), account.password, () => changeHandle(account, 'presentname'))
  assert.match((await fetchIdentity(account)).alsoKnownAs[0], /^at:\/\/presentname\./)
  assert.equal((await signInAtSecondHost(account)).email, 'formername@example.test')
  assert.match(message, /Password resets go to formername@example.test\./)
})

test('a move reports a handle that the new host refuses, and a missing email address', async (t) => {
  const [account] = await Promise.all([createAccount('contested'), createAccount('occupied', { hostUrl: hostUrls[1] })])
  const message = await finishMove(await beginMove(t, account), account.password, () => changeHandle(account, 'occupied'))
  assert.match(message, /Your handle there is @contested\..*refused @occupied\..*no email address/)
})

test('a return replaces the password, the email address and the handle of the earlier stay', async (t) => {
  const account = await createAccount('homecomer', { email: 'earlier@example.test' })
  const page = await beginMove(t, account)
  await finishMove(page, account.password)
  const moved = await signInAtSecondHost(account)
  await changeHandle(moved, 'homecomer2')
  await callXrpc(moved.hostUrl, 'com.atproto.server.updateEmail', { input: { email: 'later@example.test', token: 'another-secret-password' }, token: moved.accessJwt })
  await findLink(page, 'Move to another host').click()
  await page.getByLabel('Address of the new host').fill(hostUrls[0])
  await findButton(page, 'Continue').click()
  await approveAtHost(page, 'third-secret-password', 'Create account and allow')
  await page.route(/signPlcOperation/, (route) => route.request().postDataJSON().services.mumble_move ? route.abort() : route.continue())
  await page.route(`${directoryUrl}/${account.did}/data`, async (route) => { // As after a move with the command line.
    const response = await route.fetch()
    const json = await response.json()
    await route.fulfill({ response, json: { ...json, services: { ...json.services, mumble_move: { type: 'MumbleMovedRevision', endpoint: 'urn:mumble:rev:3aaaaaaaaaaaa' } } } })
  })
  await finishMove(page, 'another-secret-password')
  const signIn = (password) => callXrpc(hostUrls[0], 'com.atproto.server.createSession', { input: { identifier: account.did, password } })
  await assert.rejects(signIn(account.password), /AuthenticationRequired/)
  const { handle, email } = await signIn('third-secret-password')
  assert.deepEqual([handle.split('.')[0], email], ['homecomer2', 'later@example.test'])
})

test('the old host refuses a deactivation during the last step of a move', async (t) => {
  const account = await createAccount('frozenmover')
  const page = await beginMove(t, account)
  const { arrival, release } = await holdRequests(page, /submitPlcOperation/)
  const completion = finishMove(page, account.password)
  await arrival
  await assert.rejects(deactivateAccount(account).finally(release), /AccountMigrated/)
  await completion
  assert.equal(await fetchStatus(hostUrls[1], account), undefined)
})

test('an unfinished move is shown after a new sign-in, and keeps the handle that was chosen', async (t) => {
  const account = await createAccount('pausedmover')
  const page = await beginMove(t, account)
  await changeHandle(await signInAtSecondHost(account), 'chosenname')
  await findLink(page, 'Account').click()
  await findButton(page, 'Sign out').click()
  await findLink(page, 'Sign in').click()
  await enterHandle(page, account.handle)
  await findButton(page, 'Continue to the host').click()
  await approveAtHost(page, account.password)
  await findLink(page, 'Finish or abandon it').click()
  await findButton(page, 'Continue').click()
  await approveAtHost(page, 'another-secret-password')
  assert.match(await finishMove(page, account.password), /Your handle there is @chosenname\./)
  await findLink(page, 'Finish or abandon it').waitFor({ state: 'hidden' })
})

test('another browser shows a signed move, and abandons it', async (t) => {
  const account = await createAccount('strandedmover')
  await interruptMove(t, account)
  const page = await openClient(t, { account })
  await findLink(page, 'Finish or abandon it').click()
  await findButton(page, 'Stay on the current host').click()
  await waitForText(page, 'Your account stays on its host')
  await findLink(page, 'Finish or abandon it').waitFor({ state: 'hidden' })
  await createPost(account, 'Accepted again')
})
