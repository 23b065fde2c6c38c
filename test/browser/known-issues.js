// Shows the open bugs of the web client, for knownissues_test.go. Once a bug is fixed, its test moves to a *.test.js file.
import assert from 'node:assert/strict'
import { describe, test } from 'node:test'
import { approveAtHost, enterHandle, findButton, findLink, findPost, formatThreadRoute, holdRequests, openClient, signInAtHost, submitDraft, waitForText } from './client.js'
import { callXrpc, changeHandle, createAccount, createPost, createRecords, directoryUrl, hostUrls, listRecords, viewUrl, waitUntilIndexed } from './network.js'

const [POST, FOLLOW, BLOCK] = ['app.bsky.feed.post', 'app.bsky.graph.follow', 'app.bsky.graph.block']
const DESTINATION_PASSWORD = 'another-secret-password'
const VIEW_METHODS = `${viewUrl}/xrpc/**`
// Two frames of one pixel.
const ANIMATED_GIF = Buffer.from('47494638396101000100800000ff00000000ff' + ['44', '4c'].map((code) => `21f904000a0000002c0000000001000100000202${code}0100`).join('') + '3b', 'hex')

// findViolation returns a description of the bug, or a falsy value if it did not show. An exception is a failed set-up.
function testKnownIssue(name, findViolation) {
  test(name, async (t) => {
    const outcome = await findViolation(t).then((violation) => ({ violation: violation || '' }), (error) => ({ setupError: error.stack }))
    console.log(`outcome=${encodeURIComponent(JSON.stringify({ name, ...outcome }))}`) // The TAP reporter would escape backslashes.
  })
}

const readText = async (locator) => (await locator.innerText()).replace(/\s+/g, ' ')
const waitUntilIdle = (page) => page.locator('[aria-busy]').first().waitFor({ state: 'detached' })
const callHost = (account, method, input) => callXrpc(account.hostUrl, method, { input, token: account.accessJwt })
const formatRecordKey = ({ did }, { uri }) => ({ repo: did, collection: uri.split('/').at(-2), rkey: uri.split('/').at(-1) })

async function deleteRecord(account, record) {
  await callHost(account, 'com.atproto.repo.deleteRecord', formatRecordKey(account, record))
  await waitUntilIndexed(account)
}

// The client updates the page after it has closed the dialog and shown "Posted.", and has no signal for the end of that update.
async function submitAndWaitForUpdate(page, text) {
  await submitDraft(page, text)
  await waitForText(page, 'Posted.')
  await page.waitForTimeout(3000)
}

// Returns the embed of the new post, or undefined if the dialog has a notice about the file.
async function publishFile(t, accountName, file) {
  const account = await createAccount(accountName)
  const page = await openClient(t, { account })
  await findButton(page, 'New post').click()
  await page.locator('input[type=file]').setInputFiles(file)
  const notice = page.getByRole('dialog').locator('.notice')
  await page.getByLabel(`Alt text for ${file.name}`).or(notice).first().waitFor()
  if (await notice.count()) return undefined
  await submitDraft(page, 'With a file')
  return (await listRecords(account, POST))[0].embed
}

async function verifyAnchor(page) {
  await findButton(page.locator('.anchor'), 'Verify provenance').click()
  const panel = page.getByRole('region', { name: 'Provenance' })
  await panel.getByRole('heading').waitFor()
  return readText(panel)
}

async function openDestinationPage(page) {
  await findLink(page, 'Account').click()
  await findLink(page, 'Move to another host').click()
  await page.getByLabel('Address of the new host').fill(hostUrls[1])
  await findButton(page, 'Continue').click()
  await page.waitForURL(`${hostUrls[1]}/oauth/authorize?**`)
}

// Returns a page that offers to copy the data to the second host.
async function beginMove(t, account) {
  const page = await signInAtHost(t, account, { destinationUrl: hostUrls[1] })
  await openDestinationPage(page)
  await approveAtHost(page, DESTINATION_PASSWORD, 'Create account and allow')
  await findButton(page, 'Copy my data').waitFor()
  return page
}

async function openHostPage(page, hostUrl, { did }, password) {
  const hostPage = await page.context().newPage()
  await hostPage.goto(`${hostUrl}/account?identifier=${did}`)
  await approveAtHost(hostPage, password, 'Sign in')
  await findButton(hostPage, 'Delete permanently').waitFor()
  return hostPage
}

async function completeMove(page, account) {
  const hostPage = await openHostPage(page, account.hostUrl, account, account.password)
  await findButton(hostPage, 'Show a code').click()
  await page.getByLabel('Confirmation code').fill(await hostPage.locator('code').innerText())
  await findButton(page, 'Move my account').click()
  await waitForText(page, `Your account is now on ${hostUrls[1]}`)
}

// Returns a page, and the account's handle at the second host.
async function moveAccount(t, account) {
  const page = await beginMove(t, account)
  await findButton(page, 'Copy my data').click()
  await completeMove(page, account)
  return { page, handle: await fetchPublishedHandle(account) }
}

async function fetchPublishedHandle({ did }) {
  return (await (await fetch(`${directoryUrl}/${did}/data`)).json()).alsoKnownAs[0].replace('at://', '')
}

// Returns the text of the page before and after the deletion.
async function deleteAtHost(hostPage, handle) {
  const formText = await readText(hostPage.locator('body'))
  await hostPage.getByLabel('Type your handle').fill(handle)
  await Promise.all([hostPage.waitForEvent('load'), findButton(hostPage, 'Delete permanently').click()])
  return { formText, resultText: await readText(hostPage.locator('body')) }
}

// Returns a page that shows the last of 50 posts in the timeline.
async function openSecondTimelinePage(t, accountName) {
  const account = await createAccount(accountName)
  await createRecords(account, POST, Array.from({ length: 50 }, (_, index) => ({ text: `Numbered ${index}` })))
  const page = await openClient(t, { account })
  await findButton(page, 'Load more').click()
  await page.locator('article').nth(49).scrollIntoViewIfNeeded()
  return page
}

async function findGenericRefusal(locator) {
  const text = await readText(locator)
  return /refused this\./.test(text) && `the message is "${text}"`
}

describe('known issues', { concurrency: 4 }, () => {
  testKnownIssue('deletion after a move leaves the former copy', async (t) => {
    const account = await createAccount('movedleaver', { email: 'movedleaver@mumble.test' })
    const { page, handle } = await moveAccount(t, account)
    const { formText, resultText } = await deleteAtHost(await openHostPage(page, hostUrls[1], account, DESTINATION_PASSWORD), handle)
    assert.match(resultText, /deleted/)
    const { email } = await callXrpc(account.hostUrl, 'com.atproto.server.createSession', { input: { identifier: account.did, password: account.password } }).catch(() => ({}))
    return email && !(formText + resultText).includes(new URL(account.hostUrl).host) && `the former host still accepts the password and has ${email}, and the deletion's pages do not name it`
  })

  testKnownIssue('deletion of a former copy is reported as that of the account', async (t) => {
    const account = await createAccount('copyeraser')
    const { page } = await moveAccount(t, account)
    const { resultText } = await deleteAtHost(await openHostPage(page, account.hostUrl, account, account.password), account.handle)
    assert.ok((await callXrpc(hostUrls[1], `com.atproto.sync.getRepoStatus?did=${account.did}`)).active)
    return resultText.includes('Your account has been deleted') && 'the former host says "Your account has been deleted" about an account that is active on its new host'
  })

  testKnownIssue('repeated move offers to create an unrelated account', async (t) => {
    const account = await createAccount('abandoner')
    const page = await beginMove(t, account)
    await findButton(page, 'Stay on the current host').click()
    await waitForText(page, 'Your account stays on its host')
    await openDestinationPage(page)
    if (!(await findLink(page, 'Create an account').count())) return undefined
    await findLink(page, 'Create an account').click()
    await page.getByLabel('Handle').fill('unrelated')
    await approveAtHost(page, DESTINATION_PASSWORD, 'Create account and allow')
    await page.waitForURL(`${viewUrl}/**`)
    const { availableUserDomains: [domain] } = await callXrpc(hostUrls[1], 'com.atproto.server.describeServer')
    const { did } = await callXrpc(hostUrls[1], `com.atproto.identity.resolveHandle?handle=unrelated${domain}`)
    return did !== account.did && `"Create an account" in a repeated move created the public account ${did}`
  })

  testKnownIssue('last step of a move shows another handle than it publishes', async (t) => {
    const account = await createAccount('earlyname')
    const page = await beginMove(t, account)
    await changeHandle(account, 'latename')
    await findButton(page, 'Copy my data').click()
    const [, shownHandle] = (await readText(page.getByText('Your handle there is'))).match(/@(\S+)\. /)
    await completeMove(page, account)
    const publishedHandle = await fetchPublishedHandle(account)
    return shownHandle !== publishedHandle && `the page showed @${shownHandle}, and published @${publishedHandle}`
  })

  testKnownIssue('post is not shown while the view is down', async (t) => {
    const page = await openClient(t, { account: await createAccount('unviewed') })
    await waitForText(page, 'Your posts, and those of')
    await page.route(VIEW_METHODS, (route) => route.abort())
    await findButton(page, 'New post').click()
    await submitAndWaitForUpdate(page, 'Not in the timeline')
    const text = (await page.locator('main, .toasts').allInnerTexts()).join()
    return !/Not in the timeline|did not respond|[Tt]h(e|is) view/.test(text) && 'the page says "Posted.", lacks the post, and reports no failure of the view'
  })

  testKnownIssue('hung lookup of a mention is reported as a wait for the host', async (t) => {
    const [account, mentioned] = await Promise.all([createAccount('blamer'), createAccount('hungmention', { hostUrl: hostUrls[1] })])
    const page = await openClient(t, { account })
    await findButton(page, 'New post').click()
    const { arrival } = await holdRequests(page, `${viewUrl}/xrpc/com.atproto.identity.resolveHandle?*`)
    await page.getByLabel('Text', { exact: true }).fill(`Hello @${mentioned.handle}`)
    await findButton(page, 'Post').click()
    const status = await readText(page.getByRole('dialog').locator('[role=status]:not(:empty), [role=alert]').first())
    assert.ok(await Promise.race([arrival.then(() => true), page.waitForTimeout(1000)]), 'the client sent no resolveHandle to the view')
    assert.deepEqual(await listRecords(account, POST), [])
    return status.includes('Your host') && `while the view hangs, the dialog says "${status}"`
  })

  testKnownIssue('blocked account follows from an earlier page', async (t) => {
    const [account, blocker] = await Promise.all([createAccount('latefollower'), createAccount('earlyblocker')])
    const page = await openClient(t, { account, route: `#/profile/${blocker.did}` })
    const followButton = findButton(page.locator('main'), `Follow @${blocker.handle}`)
    await followButton.waitFor()
    const [block] = await createRecords(blocker, BLOCK, [{ subject: account.did }])
    await Promise.all([page.waitForResponse((response) => response.request().method() === 'POST' && response.url().includes('com.atproto.repo.')), followButton.click()])
    if ((await listRecords(account, FOLLOW)).length === 0) return undefined
    await Promise.all([waitUntilIndexed(account), deleteRecord(blocker, block)])
    const { followers } = await callXrpc(viewUrl, `app.bsky.graph.getFollowers?actor=${blocker.did}`)
    return followers.some(({ did }) => did === account.did) && 'a follow from the time of the block counts after the block is deleted'
  })

  testKnownIssue('animated GIF becomes a JPEG', async (t) => {
    const embed = await publishFile(t, 'animator', { name: 'animated.gif', mimeType: 'image/gif', buffer: ANIMATED_GIF })
    return embed?.images?.[0].image.mimeType === 'image/jpeg' && 'a GIF of two frames is published as image/jpeg, without a notice'
  })

  testKnownIssue('text file is published as a video', async (t) => {
    const embed = await publishFile(t, 'misnamer', { name: 'notes.mp4', mimeType: 'video/mp4', buffer: Buffer.from('This is text.\n') })
    return embed?.video && `a text file is published as ${embed.$type}`
  })

  testKnownIssue('edited post is reported as a forgery', async (t) => {
    const account = await createAccount('lateeditor')
    const post = await createPost(account, 'First version')
    const page = await openClient(t, { route: formatThreadRoute(post) })
    await findPost(page, 'First version').waitFor()
    await callHost(account, 'com.atproto.repo.putRecord', { ...formatRecordKey(account, post), record: { $type: POST, text: 'Second version', createdAt: new Date().toISOString() } })
    const verdict = await verifyAnchor(page)
    return verdict.startsWith('Verification failed') && verdict
  })

  testKnownIssue('maintenance page of the host is reported as a forgery', async (t) => {
    const page = await openClient(t, { route: formatThreadRoute(await createPost(await createAccount('maintained'), 'Signed')) })
    await page.route('**/com.atproto.sync.getRecord?*', (route) => route.fulfill({ contentType: 'text/html', body: '<h1>Maintenance</h1>', headers: { 'Access-Control-Allow-Origin': '*' } }))
    const verdict = await verifyAnchor(page)
    return verdict.startsWith('Verification failed') && verdict
  })

  // A view with --collection answers getTimeline with 501.
  testKnownIssue('status 501 is reported as temporary', async (t) => {
    const page = await openClient(t, { account: await createAccount('partialreader'), route: '#/account' })
    await page.route(`${viewUrl}/xrpc/app.bsky.feed.getTimeline?*`, (route) => route.fulfill({ status: 501, json: { error: 'MethodNotImplemented' } }))
    await findLink(page, 'Home').click()
    const text = await readText(page.getByRole('alert'))
    return text.includes('Try again in a moment') && `the message is "${text}"`
  })

  testKnownIssue('reload loses the position in the timeline', async (t) => {
    const page = await openSecondTimelinePage(t, 'reloader')
    await page.reload()
    await page.locator('article').first().waitFor()
    return (await page.evaluate(() => scrollY)) === 0 && 'the page showed post 50, and is at the top after a reload'
  })

  testKnownIssue('failed refresh discards the timeline', async (t) => {
    const page = await openSecondTimelinePage(t, 'refresher')
    await page.route(VIEW_METHODS, (route) => route.abort())
    await findLink(page, 'Home').click()
    await waitForText(page, 'did not respond')
    return (await page.locator('article').count()) === 0 && 'an error replaces the 50 loaded posts'
  })

  testKnownIssue('reply at the fourth level is not shown', async (t) => {
    const account = await createAccount('deepreplier')
    const root = await createPost(account, 'Level 0')
    for (let [level, parent] = [1, root]; level <= 3; level++) parent = await createPost(account, `Level ${level}`, { reply: { root, parent } })
    const page = await openClient(t, { account, route: formatThreadRoute(root) })
    await findButton(findPost(page, 'Level 3'), 'Reply').click()
    await submitDraft(page, 'Level 4')
    await findLink(page, 'Show more replies').or(findPost(page, 'Level 4')).first().waitFor()
    return (await findPost(page, 'Level 4').count()) === 0 && 'the updated thread lacks the new reply'
  })

  testKnownIssue('quote of a quote omits the inner post', async (t) => {
    const account = await createAccount('nestedquoter')
    let post = await createPost(account, 'Inner')
    for (const text of ['Middle', 'Outer']) post = await createPost(account, text, { embed: { $type: 'app.bsky.embed.record', record: post } })
    const page = await openClient(t, { route: formatThreadRoute(post) })
    const excerpt = page.locator('.anchor blockquote').first()
    const text = await readText(excerpt)
    return !/Inner|quot/i.test(text.replaceAll('nestedquoter', '')) && `the excerpt is "${text}", with no sign of the post that it quotes`
  })

  testKnownIssue('Back shows a deleted post', async (t) => {
    const account = await createAccount('backdeleter')
    const post = await createPost(account, 'Deleted elsewhere')
    const page = await openClient(t, { account })
    await findPost(page, 'Deleted elsewhere').waitFor()
    await findLink(page, 'Account').click()
    await findButton(page, 'Sign out').waitFor()
    await deleteRecord(account, post)
    await page.goBack()
    await page.getByRole('heading', { name: 'Home' }).waitFor()
    await waitUntilIdle(page)
    return (await findPost(page, 'Deleted elsewhere').count()) > 0 && 'the restored timeline has a post that the view has deleted'
  })

  testKnownIssue('invalid search has no explanation', async (t) => {
    const page = await openClient(t, { route: `#/search?${new URLSearchParams({ q: 'word since:yesterday', kind: 'post' })}` })
    return findGenericRefusal(page.locator('main').locator('[role=alert], .list').first())
  })

  testKnownIssue('email address at sign-in has no explanation', async (t) => {
    const page = await openClient(t, { route: '#/sign-in' })
    await enterHandle(page, 'alice@mumble.test')
    return findGenericRefusal(page.locator('main small').first())
  })

  testKnownIssue('verification for a deactivated author has no explanation', async (t) => {
    const account = await createAccount('latedeactivator')
    const page = await openClient(t, { route: formatThreadRoute(await createPost(account, 'Signed')) })
    await findPost(page, 'Signed').waitFor()
    await callHost(account, 'com.atproto.server.deactivateAccount', {})
    await verifyAnchor(page)
    return findGenericRefusal(page.getByRole('region', { name: 'Provenance' }))
  })

  testKnownIssue('interrupted move has no explanation', async (t) => {
    const page = await beginMove(t, await createAccount('truncatedmover'))
    await page.route('**/com.atproto.repo.importRepo', (route) => route.continue({ postData: Buffer.from([0x3a]) })) // The first byte of an archive.
    await findButton(page, 'Copy my data').click()
    return findGenericRefusal(page.getByRole('alert'))
  })

  testKnownIssue('signed-out reader gets a message about tokens', async (t) => {
    const page = await openClient(t, { route: '#/search?q=from:me+word&kind=post' })
    const text = await readText(page.getByRole('alert'))
    return /token/i.test(text) && `the message is "${text}"`
  })

  testKnownIssue('sign-up with an existing handle and its password signs in', async (t) => {
    const account = await createAccount('resigner')
    const page = await openClient(t, { hostUrl: account.hostUrl, route: '#/sign-up' })
    await page.getByLabel('Address of any host').fill(account.hostUrl)
    await findButton(page, 'Continue').click()
    await page.getByLabel('Handle').fill('resigner')
    await approveAtHost(page, account.password, 'Create account and allow')
    await findButton(page, 'New post').or(page.getByRole('alert')).first().waitFor()
    return page.url().startsWith(viewUrl) && !/already|exist/.test(await readText(page.locator('body'))) && 'the client is signed in to the existing account, without a notice'
  })
})
