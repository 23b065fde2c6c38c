// What the pages say during and after a move.
import assert from 'node:assert/strict'
import { test } from 'node:test'
import { approveAtHost, findButton, findLink, waitForText } from './client.js'
import { beginMove, enterCodeFromHost, finishMove, openSettings } from './move-steps.js'
import { callXrpc, changeHandle, createAccount, directoryUrl, hostUrls } from './network.js'

const DESTINATION_PASSWORD = 'another-secret-password'

const fetchPublishedHandle = async ({ did }) => (await (await fetch(`${directoryUrl}/${did}/data`)).json()).alsoKnownAs[0].replace('at://', '')

async function openAccountPage(page, hostUrl, { did }, password) {
  await page.goto(`${hostUrl}/account?identifier=${did}`)
  await approveAtHost(page, password, 'Sign in')
  await findButton(page, 'Delete permanently').waitFor()
}

async function deleteAtHost(page) {
  await page.getByLabel('Type your handle').fill((await page.getByText(/^@/).innerText()).match(/@(\S+)/)[1])
  await findButton(page, 'Delete permanently').click()
  return page.getByRole('status').innerText()
}

test('a deletion after a move leads to the copy at the former host', async (t) => {
  const account = await createAccount('movedleaver')
  const page = await beginMove(t, account)
  await finishMove(page, account.password)
  await openAccountPage(page, hostUrls[1], account, DESTINATION_PASSWORD)
  await waitForText(page, `Your former host ${account.hostUrl} may still have a copy`)
  assert.equal(await deleteAtHost(page), 'Your account has been deleted.')
  await findLink(page, account.hostUrl).click()
  await approveAtHost(page, account.password, 'Sign in')
  assert.match(await deleteAtHost(page), /^The copy on this host has been deleted/)
  await assert.rejects(callXrpc(account.hostUrl, 'com.atproto.server.createSession', { input: { identifier: account.did, password: account.password } }))
})

test('a deletion of the copy at a former host says where the account stays', async (t) => {
  const account = await createAccount('copyeraser')
  const page = await beginMove(t, account)
  await finishMove(page, account.password)
  await openAccountPage(page, account.hostUrl, account, account.password)
  await page.getByRole('heading', { name: 'Delete the copy on this host' }).waitFor()
  assert.equal(await deleteAtHost(page), `The copy on this host has been deleted. Your account has moved to ${hostUrls[1]}, and stays there.`)
  assert.ok((await callXrpc(hostUrls[1], `com.atproto.sync.getRepoStatus?did=${account.did}`)).active)
})

test('a repeated move explains its password, offers no other account, and leaves only a copy', async (t) => {
  const account = await createAccount('abandoner')
  const page = await beginMove(t, account)
  await findButton(page, 'Stay on the current host').click()
  await waitForText(page, 'Your account stays on its host')
  await openSettings(page, 'Move to another host')
  await page.getByLabel('Address of the new host').fill(hostUrls[1])
  await findButton(page, 'Continue').click()
  await waitForText(page, 'enter the password that you chose for this host then')
  assert.equal(await findLink(page, 'Create an account').count(), 0)
  await approveAtHost(page, DESTINATION_PASSWORD)
  await findButton(page, 'Copy my data').waitFor()
  await openAccountPage(page, hostUrls[1], account, DESTINATION_PASSWORD)
  assert.equal(await deleteAtHost(page), `The copy on this host has been deleted. Your account stays on ${account.hostUrl}.`)
})

test('the last step of a move shows the handle that it publishes', async (t) => {
  const account = await createAccount('earlyname')
  const page = await beginMove(t, account)
  await changeHandle(account, 'middlename')
  await findButton(page, 'Copy my data').click()
  await waitForText(page, 'Your handle there is @middlename.')
  await changeHandle(account, 'latename')
  await page.evaluate(() => dispatchEvent(new Event('focus'))) // A headless page never loses the focus.
  const [, shownHandle] = (await page.getByText('Your handle there is @latename.').innerText()).match(/@(\S+)\. /)
  await enterCodeFromHost(page, account.password)
  await findButton(page, 'Move my account').click()
  await waitForText(page, 'Your account is now on')
  assert.equal(await fetchPublishedHandle(account), shownHandle)
})

test('a move explains a truncated copy and a lost signature, and is then completed', async (t) => {
  const account = await createAccount('truncatedmover')
  const page = await beginMove(t, account)
  await page.route(/repo\.importRepo/, (route) => route.continue({ postData: Buffer.from([0x3a]) })) // The first byte of an archive.
  await findButton(page, 'Copy my data').click()
  assert.match(await page.getByRole('alert').innerText(), /^The move was interrupted\. The copy of your repository did not reach .* repeat this step\.$/)
  await page.unrouteAll()
  await findButton(page, 'Copy my data').click()
  await enterCodeFromHost(page, account.password)
  await page.route(/signPlcOperation/, (route) => route.fetch().then(() => route.abort()))
  for (let attemptCount = 0; attemptCount < 2; attemptCount++) { // The second has the used code.
    await findButton(page, 'Move my account').click()
    assert.match(await page.getByRole('alert').innerText(), /^Your host has signed the move.*Enter a new code/)
    await page.unrouteAll()
  }
  await enterCodeFromHost(page, account.password)
  await findButton(page, 'Move my account').click()
  await waitForText(page, `Your account is now on ${hostUrls[1]}`)
})
