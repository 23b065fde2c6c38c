import assert from 'node:assert/strict'
import { test } from 'node:test'
import { alterResponses, findButton, findPost, formatThreadRoute, openClient, waitForText } from './client.js'
import { callXrpc, createAccount, createPost, createRecords, directoryUrl, hostUrls, waitUntilIndexed } from './network.js'

async function verifyAnchor(page) {
  await findButton(page.locator('.anchor'), 'Verify provenance').click()
  const panel = page.getByRole('region', { name: 'Provenance' })
  await panel.getByRole('heading').waitFor()
  return panel.textContent()
}

for (const [keyType, curveName] of [['k256', 'K-256'], ['p256', 'P-256']]) {
  test(`verifies a post signed with ${curveName}`, async (t) => {
    const account = await createAccount(`signer-${keyType}`, { keyType })
    const post = await createPost(account, 'Signed', { extra: { count: -7, bytes: { $bytes: 'AQI' }, list: [null, true] } })
    const report = await verifyAnchor(await openClient(t, { route: formatThreadRoute(post) }))
    const { verificationMethods } = await (await fetch(`${directoryUrl}/${account.did}/data`)).json()
    for (const expected of ['Verified in your browser', `valid ${curveName}`, directoryUrl, account.hostUrl, verificationMethods.atproto, post.cid]) {
      assert.ok(report.includes(expected), `"${report}" lacks "${expected}"`)
    }
  })
}

test('provenance fails when the view alters a post', async (t) => {
  const [author, other] = await Promise.all([createAccount('author'), createAccount('bystander')])
  const [signed, sibling] = [await createPost(author, 'I agree'), await createPost(author, 'Another signed post')]
  const page = await openClient(t, { route: formatThreadRoute(signed) })
  // A suggestion of the author would replace a forged handle on the page with the true one.
  await alterResponses(page, 'app.bsky.actor.getSuggestions', (output) => (output.actors = []))
  const alterations = [
    ['text', (post) => (post.record.text = 'I disagree'), /differs from the record signed/],
    ['added field', (post) => (post.record.facets = []), /differs from the record signed/],
    ['CID', (post) => (post.cid = sibling.cid), /differs from the record signed/],
    ['invented post', (post) => (post.uri = post.uri.replace(/\w+$/, '3aaaaaaaaaaaa')), /has no such post/, /^Not in the account now/],
    ['author', (post) => Object.assign(post.author, { did: other.did, handle: other.handle }), /The view attributes/],
    ['handle', (post) => (post.author.handle = other.handle), /does not claim/],
    ['image origin', (post) => (post.embed = { images: [{ fullsize: `${hostUrls[1]}/image` }] }), /loads the images from/],
  ]
  for (const [name, alter, expected, expectedHeading = /^Verification failed/] of alterations) {
    await t.test(name, async () => {
      await alterResponses(page, 'app.bsky.feed.getPostThread', ({ thread }) => alter(thread.post))
      await page.reload()
      const report = await verifyAnchor(page)
      assert.match(report, expectedHeading)
      assert.match(report, expected)
    })
  }
})

test('a handle that has changed since the page loaded is not reported as a forgery', async (t) => {
  const account = await createAccount('earlier')
  const page = await openClient(t, { route: formatThreadRoute(await createPost(account, 'Signed before')) })
  await findPost(page, 'Signed before').waitFor()
  const handle = account.handle.replace('earlier', 'later')
  await callXrpc(account.hostUrl, 'com.atproto.identity.updateHandle', { input: { handle }, token: account.accessJwt })
  assert.match(await verifyAnchor(page), new RegExp(`^Verified in your browser.*@${handle} signed exactly this post`))
})

test('a directory cannot forge the identity that a post is verified with', async (t) => {
  const [account, other] = await Promise.all([createAccount('logged'), createAccount('unlogged')])
  const post = await createPost(account, 'Signed by the owner')
  for (const name of ['relogged', 'logged']) {
    await callXrpc(account.hostUrl, 'com.atproto.identity.updateHandle', { input: { handle: account.handle.replace('logged', name) }, token: account.accessJwt })
  }
  await waitUntilIndexed(account)
  const page = await openClient(t, { route: formatThreadRoute(post) })
  const [[genesis, renaming, head], otherLog] = await Promise.all([account, other].map(async ({ did }) => (await fetch(`${directoryUrl}/${did}/log`)).json()))
  for (const [json, expected] of [
    [[genesis, renaming, head], /^Verified in your browser/],
    [[genesis, renaming, { ...head, rotationKeys: [] }], /^Verification failed.*not signed by a rotation key/],
    [[genesis, head], /^Verification failed.*does not follow/],
    [otherLog, /^Verification failed.*belongs to/],
    [[genesis, renaming, { ...head, sig: undefined }], /^Verification failed/],
    [[genesis, null], /^Verification failed.*malformed/],
    [[], /^Verification failed.*empty/],
  ]) {
    await page.route(`${directoryUrl}/${account.did}/log`, (route) => route.fulfill({ json, headers: { 'Access-Control-Allow-Origin': '*' } }))
    await page.reload()
    assert.match(await verifyAnchor(page), expected)
  }
})

test('an unreachable host or an oversized proof is not reported as a forgery', async (t) => {
  const post = await createPost(await createAccount('unreachable'), 'No proof')
  const page = await openClient(t, { route: formatThreadRoute(post) })
  const respondWithBytes = (byteCount) => (route) => route.fulfill({ body: Buffer.alloc(byteCount) })
  for (const [respond, expected] of [
    [(route) => route.abort(), /^Could not be verified.*did not respond/],
    [respondWithBytes((4 << 20) + 1), /^Could not be verified.*more than 4194304 bytes/],
    [respondWithBytes(4 << 20), /^Verification failed/],
  ]) {
    await page.route('**/com.atproto.sync.getRecord?*', respond)
    await page.reload()
    assert.match(await verifyAnchor(page), expected)
  }
})

test('an unreachable host does not hide a forged author or handle', async (t) => {
  const [author, other] = await Promise.all([createAccount('silentauthor'), createAccount('framed')])
  const page = await openClient(t, { route: formatThreadRoute(await createPost(author, 'Misattributed')) })
  await alterResponses(page, 'app.bsky.actor.getSuggestions', (output) => (output.actors = []))
  await page.route('**/com.atproto.sync.getRecord?*', (route) => route.abort())
  for (const fields of [{ did: other.did }, { handle: other.handle }]) {
    await alterResponses(page, 'app.bsky.feed.getPostThread', ({ thread }) => Object.assign(thread.post.author, fields))
    await page.reload()
    assert.match(await verifyAnchor(page), /^Verification failed/)
  }
})

test('markup and script URLs stay text', async (t) => {
  const markup = '<img src=x onerror=alert(1)><script>alert(2)</script>'
  const account = await createAccount('hostile')
  const createLink = (byteStart, byteEnd, uri) => ({ index: { byteStart, byteEnd }, features: [{ $type: 'app.bsky.richtext.facet#link', uri }] })
  const text = `bank.test é ${markup}`
  await createRecords(account, 'app.bsky.actor.profile', [{ displayName: markup, description: markup }], 'self')
  await createPost(account, text, {
    facets: [
      createLink(0, 9, 'https://other.test/'), createLink(2, 5, 'https://overlap.test/'), createLink(11, 12, 'https://split.test/'),
      createLink(13, 17, 'javascript:alert(3)'), createLink(18, 21, 'data:text/html,x'), createLink(30, 9000, 'https://beyond.test/'),
    ],
    embed: { $type: 'app.bsky.embed.external', external: { uri: 'javascript:alert(4)', title: markup, description: markup } },
  })
  const page = await openClient(t, { route: `#/profile/${account.did}` })
  const post = findPost(page, 'bank.test')
  assert.equal(await post.locator('.text').textContent(), `bank.test (other.test) é ${markup}`)
  assert.equal(await page.locator('.profile h2').textContent(), markup)
  assert.equal(await page.locator('main img, main script').count(), 0)
  assert.deepEqual(await page.locator('a:not([href^="#/"])').evaluateAll((links) => links.map(({ href }) => href)), ['https://other.test/'])

  await alterResponses(page, 'app.bsky.feed.getAuthorFeed', ({ feed }) => feed.push({ post: { ...feed[0].post, record: { facets: 7 } } }))
  await page.reload()
  await waitForText(page, 'This item is malformed.')
  await post.waitFor()
})

test('an edit, a maintenance page and a deactivation are not reported as forgeries', async (t) => {
  const account = await createAccount('lateeditor')
  const post = await createPost(account, 'First version')
  const page = await openClient(t, { route: formatThreadRoute(post) })
  const verifyAndClose = () => verifyAnchor(page).finally(() => findButton(page.locator('.anchor'), 'Verify provenance').click())
  const callHost = (method, input) => callXrpc(account.hostUrl, method, { input, token: account.accessJwt })
  for (const pattern of [/sync\.getRecord/, `${directoryUrl}/${account.did}/log`]) {
    for (const response of [{ contentType: 'text/html', body: '<h1>Maintenance</h1>' }, { json: { status: 'maintenance' } }, { body: '' }]) {
      await page.route(pattern, (route) => route.fulfill({ ...response, headers: { 'Access-Control-Allow-Origin': '*' } }))
      assert.match(await verifyAndClose(), /^Could not be verified.*did not answer/)
    }
    await page.unrouteAll()
  }
  const record = { text: 'Second version', createdAt: new Date().toISOString() }
  await callHost('com.atproto.repo.putRecord', { repo: account.did, collection: 'app.bsky.feed.post', rkey: post.uri.split('/').at(-1), record })
  assert.match(await verifyAndClose(), /^Not the current version.*"Second version"/)
  await callHost('com.atproto.server.deactivateAccount', {})
  assert.match(await verifyAndClose(), /^Could not be verified.*The account is deactivated/)
})
