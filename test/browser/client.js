// Opens the web client. Every test that does so also checks that the page had no uncaught error or
// policy violation, contacted only the network's nodes, and sent credentials only to the user's host.
import assert from 'node:assert/strict'
import { after } from 'node:test'
import { launchChromium } from './chromium.js'
import { directoryUrl, hostUrls, listRecords, viewUrl } from './network.js'

const browser = await launchChromium()
after(() => browser.close())

function checkRequest(request, ownHostUrls, generatorDid) {
  const { origin, pathname } = new URL(request.url())
  if (ownHostUrls.includes(origin)) return
  assert.ok([viewUrl, directoryUrl, ...hostUrls].includes(origin), `request to ${origin}`)
  assert.equal(request.method(), 'GET', `${request.method()} ${request.url()}`)
  const { authorization = '', ...otherHeaders } = request.headers()
  assert.doesNotMatch(request.url() + JSON.stringify(otherHeaders), /secret-password|eyJ[\w-]*\.eyJ/) // A random code can contain the first letters of a JWT.
  if (!authorization) return
  assert.equal(origin, viewUrl, `token sent to ${request.url()}`)
  const { aud, lxm, scope } = JSON.parse(Buffer.from(authorization.split('.')[1], 'base64url'))
  const expected = { aud: `did:web:${encodeURIComponent(new URL(viewUrl).host)}`, lxm: pathname.replace('/xrpc/', ''), scope: undefined }
  if (generatorDid && expected.lxm === 'app.bsky.feed.getFeed') Object.assign(expected, { aud: generatorDid, lxm: 'app.bsky.feed.getFeedSkeleton' })
  assert.deepEqual({ aud, lxm, scope }, expected)
}

// With account, the page starts signed in. destinationUrl is a host that the account moves to.
// generatorDid is the service of a custom feed that the page reads. Other options are those of a browser context.
export async function openClient(t, { account, hostUrl = account?.hostUrl, destinationUrl, generatorDid, route = '', ...options } = {}) {
  const { did, handle, accessJwt, refreshJwt } = account ?? {}
  const localStorage = account ? [{ name: 'mumble.session', value: JSON.stringify({ hostUrl, did, handle, accessJwt, refreshJwt }) }] : []
  const context = await browser.newContext({ storageState: { cookies: [], origins: [{ origin: viewUrl, localStorage }] }, locale: 'en-US', ...options })
  const [requests, errors] = [[], []]
  context.on('request', (request) => requests.push(request))
  context.on('weberror', (event) => errors.push(event.error().stack))
  context.on('console', (message) => /Content Security Policy|Trusted/.test(message.text()) && errors.push(message.text()))
  t.after(async () => {
    await context.close()
    assert.deepEqual(errors, [])
    for (const request of requests) checkRequest(request, [hostUrl, destinationUrl], generatorDid)
  })
  const page = await context.newPage()
  await page.goto(`${viewUrl}/${route}`)
  return page
}

export const formatThreadRoute = ({ uri }) => uri.replace('at://', '#/post/').replace('app.bsky.feed.post/', '')

// Returns the post whose own text, not that of a quote, contains text.
export const findPost = (page, text) => page.locator('article', { has: page.locator('.row-body > .text', { hasText: text }) })

export const findButton = (scope, name) => scope.getByRole('button', { name, exact: true })

export const findLink = (scope, name) => scope.getByRole('link', { name, exact: true })

export const waitForText = (scope, text) => scope.getByText(text).first().waitFor()

// The label is exact, because the previous page stays until hashchange, and the search field's label contains "handle".
export async function enterHandle(page, handle) {
  await page.getByLabel('Handle', { exact: true }).fill(handle)
  await findButton(page, 'Continue').click()
  await findButton(page, 'Continue to the host').waitFor()
}

export async function approveAtHost(page, password, buttonName = 'Sign in and allow') {
  await page.getByLabel('Password').fill(password)
  await findButton(page, buttonName).click()
}

// Opens the client, and signs in through OAuth.
export async function signInAtHost(t, account, options) {
  const page = await openClient(t, { hostUrl: account.hostUrl, route: '#/sign-in', ...options })
  await enterHandle(page, `@${account.handle.toUpperCase()}`)
  await findButton(page, 'Continue to the host').click()
  await page.waitForURL(`${account.hostUrl}/oauth/authorize?**`)
  await approveAtHost(page, account.password)
  await findButton(page, 'New post').waitFor()
  return page
}

export async function submitDraft(page, text) {
  await page.locator('dialog[open]').getByLabel('Text', { exact: true }).fill(text)
  await findButton(page, 'Post').click()
  await page.getByRole('dialog').waitFor({ state: 'detached' })
}

// Loads the first image of the account's newest post from its host, as an <img> element does, and returns its size.
export async function loadOriginalImage(page, account) {
  const [{ embed }] = await listRecords(account, 'app.bsky.feed.post')
  return page.evaluate(async (src) => {
    const image = Object.assign(new Image(), { src })
    await image.decode()
    return { width: image.naturalWidth, height: image.naturalHeight }
  }, `${account.hostUrl}/xrpc/com.atproto.sync.getBlob?did=${account.did}&cid=${embed.images[0].image.ref.$link}`)
}

// Holds the requests that match pattern. Returns a promise of the first one's arrival, and the function that forwards them all.
export async function holdRequests(page, pattern) {
  const [arrival, release] = [Promise.withResolvers(), Promise.withResolvers()]
  await page.route(pattern, (route) => {
    arrival.resolve()
    return release.promise.then(() => route.continue())
  })
  return { arrival: arrival.promise, release: release.resolve }
}

// Changes the JSON responses of one method of the view, as a lying view would.
export function alterResponses(page, nsid, alter) {
  return page.route(`${viewUrl}/xrpc/${nsid}?*`, async (route) => {
    const json = await (await route.fetch()).json()
    alter(json)
    await route.fulfill({ json })
  })
}
