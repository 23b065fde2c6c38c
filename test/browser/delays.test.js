import assert from 'node:assert/strict'
import { test } from 'node:test'
import { findButton, findPost, openClient, submitDraft, waitForText } from './client.js'
import { callXrpc, createAccount, createRecords, listRecords, viewUrl, waitUntil } from './network.js'

const [POSTS, PROFILE, VOTES] = ['app.bsky.feed.post', 'app.bsky.actor.profile', 'social.mumble.poll.vote']

// Fails the requests that match pattern, as a proxy would that forwards them later. Returns the function that forwards them.
async function delayRequests(page, pattern, options) {
  const requests = []
  await page.route(pattern, (route) => {
    requests.push(route.request())
    return route.abort()
  }, options)
  return async () => {
    assert.notEqual(requests.length, 0)
    for (const request of requests) await (await fetch(request.url(), { method: 'POST', headers: request.headers(), body: request.postData() })).text()
  }
}

async function clickAndWait(page, button) {
  await button.click()
  await waitUntil(async () => assert.equal(await page.locator('[aria-busy]').count(), 0))
}

async function submitUnconfirmedDraft(page, text) {
  await findButton(page, 'New post').click()
  await page.getByLabel('Text', { exact: true }).fill(text)
  await findButton(page, 'Post').click()
  await waitForText(page, 'may have been saved')
  await page.unrouteAll()
}

test('a draft that is edited while its request is delayed is published once', async (t) => {
  const account = await createAccount('corrector')
  const page = await openClient(t, { account })
  const forwardRequests = await delayRequests(page, /repo\.createRecord/)
  await submitUnconfirmedDraft(page, 'helo')
  await submitDraft(page, 'hello')
  await forwardRequests()
  assert.deepEqual((await listRecords(account, POSTS)).map(({ text }) => text), ['hello'])
})

test('an edited draft does not take the URI of its unconfirmed post that was deleted', async (t) => {
  const account = await createAccount('rewriter')
  const listUris = async () => (await callXrpc(account.hostUrl, `com.atproto.repo.listRecords?repo=${account.did}&collection=${POSTS}`)).records.map(({ uri }) => uri)
  const page = await openClient(t, { account })
  const forwardRequests = await delayRequests(page, /repo\.createRecord/)
  await submitUnconfirmedDraft(page, 'Deleted')
  await forwardRequests()
  const [uri] = await listUris()
  await callXrpc(account.hostUrl, 'com.atproto.repo.deleteRecord', { input: { repo: account.did, collection: POSTS, rkey: uri.split('/').at(-1) }, token: account.accessJwt })
  await submitDraft(page, 'Another text')
  assert.deepEqual((await listUris()).map((newUri) => newUri === uri), [false])
})

for (const [name, retrier, routeOptions] of [['autoretrier', 'client', { times: 1 }], ['manualretrier', 'user']]) {
  test(`a delayed profile write that the ${retrier} has repeated does not undo a later edit`, async (t) => {
    const account = await createAccount(name)
    await createRecords(account, PROFILE, [{ displayName: 'Alice' }], 'self')
    const page = await openClient(t, { account })
    const submitName = async (displayName) => {
      await page.goto(`${viewUrl}/#/edit-profile`)
      await page.getByLabel('Display name').fill(displayName)
      await findButton(page, 'Save').click()
    }
    const waitForName = (displayName) => page.getByRole('heading', { name: displayName }).first().waitFor()
    const forwardRequests = await delayRequests(page, /repo\.putRecord/, routeOptions)
    await submitName('Mistake')
    if (retrier === 'user') {
      await waitForText(page, 'did not respond')
      await page.unrouteAll()
      await findButton(page, 'Save').click()
    }
    await waitForName('Mistake')
    await submitName('Alice')
    await waitForName('Alice')
    await forwardRequests()
    assert.equal((await listRecords(account, PROFILE))[0].displayName, 'Alice')
  })
}

for (const [name, kind] of [['delayedmuter', 'mute'], ['delayedpinner', 'preference']]) {
  test(`a delayed ${kind} does not undo a later change`, async (t) => {
    const [account, did] = [await createAccount(name), `did:plc:${'a'.repeat(24)}`]
    const page = await openClient(t, { account })
    const setEnabled = (isEnabled) => page.evaluate(async ([kind, did, isEnabled]) => {
      const importModule = (path) => import(new URL(path, document.querySelector('script[type=module]').src))
      if (kind === 'mute') return (await importModule('api/mutes.js')).setMuted(did, isEnabled)
      return (await importModule('api/preferences.js')).updatePreference('labelersPref', () => ({ labelers: isEnabled ? [{ did }] : [] }))
    }, [kind, did, isEnabled])
    await setEnabled(false)
    const forwardRequests = await delayRequests(page, /muteActor|putPreferences/, { times: 1 })
    await assert.rejects(setEnabled(true), /did not respond/)
    await setEnabled(true)
    await setEnabled(false)
    await forwardRequests()
    assert.doesNotMatch(JSON.stringify(await callXrpc(account.hostUrl, 'app.bsky.actor.getPreferences', { token: account.accessJwt })), new RegExp(did))
  })
}

test('a vote is withdrawn with its duplicates, although the view lags', async (t) => {
  const account = await createAccount('laggingvoter')
  const page = await openClient(t, { account })
  await findButton(page, 'New post').click()
  await findButton(page, 'Add poll').click()
  await page.getByLabel('Poll options').fill('Tea\nCoffee')
  await submitDraft(page, 'Lagging poll')
  const button = findPost(page, 'Lagging poll').getByRole('button', { name: 'Tea' })
  await button.waitFor()
  const options = ['Tea', 'Coffee'].map((text) => ({ text, voteCount: 0 }))
  await page.route(/\/xrpc\/(app\.bsky|social\.mumble)\./, (route) => {
    if (route.request().headers()['mumble-min-rev']) return route.fulfill({ status: 503, json: { error: 'NotYet' } })
    return route.request().url().includes('poll.getResults') ? route.fulfill({ json: { options } }) : route.continue()
  })
  await clickAndWait(page, button)
  assert.deepEqual([await button.getAttribute('aria-pressed'), await button.textContent()], ['true', 'Tea 1 vote'])
  await createRecords(account, VOTES, await listRecords(account, VOTES))
  await clickAndWait(page, button)
  assert.deepEqual([await listRecords(account, VOTES), await button.textContent()], [[], 'Tea 0 votes'])
})

const listPostKeys = async ({ hostUrl, did }) => (await callXrpc(hostUrl, `com.atproto.repo.listRecords?repo=${did}&collection=${POSTS}`)).records.map(({ uri }) => uri.split('/').at(-1))
const deletePost = ({ hostUrl, did, accessJwt }, rkey) => callXrpc(hostUrl, 'com.atproto.repo.deleteRecord', { input: { repo: did, collection: POSTS, rkey }, token: accessJwt })

test('a delayed version of a draft does not appear after the edited post is deleted', async (t) => {
  const account = await createAccount('retractor')
  const page = await openClient(t, { account })
  const forwardRequests = await delayRequests(page, /repo\.createRecord/)
  await submitUnconfirmedDraft(page, 'helo')
  await submitDraft(page, 'hello')
  await deletePost(account, (await listPostKeys(account))[0])
  await forwardRequests()
  assert.deepEqual(await listRecords(account, POSTS), [])
})

test('an edited draft does not take the URI of its deleted post on a host without request IDs', async (t) => {
  const account = await createAccount('standardwriter')
  const page = await openClient(t, { account })
  let input
  await page.route(/repo\.createRecord/, (route) => {
    input = route.request().postDataJSON()
    return route.abort()
  })
  await submitUnconfirmedDraft(page, 'Deleted')
  await callXrpc(account.hostUrl, 'com.atproto.repo.createRecord', { input, token: account.accessJwt })
  await deletePost(account, input.rkey)
  await submitDraft(page, 'Another text')
  assert.deepEqual((await listPostKeys(account)).map((rkey) => rkey === input.rkey), [false])
})

test('a delayed version that overtakes the edited draft is the only one published', async (t) => {
  const account = await createAccount('overtakenwriter')
  const page = await openClient(t, { account })
  const forwardRequests = await delayRequests(page, /repo\.createRecord/)
  await submitUnconfirmedDraft(page, 'helo')
  await page.route(/repo\.createRecord/, (route) => (route.request().postData().includes('hello') ? forwardRequests().then(() => route.continue()) : route.continue()))
  await page.getByLabel('Text', { exact: true }).fill('hello')
  await findButton(page, 'Post').click()
  await waitForText(page, 'An earlier version of this draft was published')
  assert.deepEqual((await listRecords(account, POSTS)).map(({ text }) => text), ['helo'])
})

test('a post is published although another write precedes its request', async (t) => {
  const account = await createAccount('contendedwriter')
  const page = await openClient(t, { account })
  await page.route(/repo\.createRecord/, (route) => createRecords(account, PROFILE, [{}], 'self').then(() => route.continue()), { times: 1 })
  await findButton(page, 'New post').click()
  await submitDraft(page, 'Contended')
  assert.equal((await listPostKeys(account)).length, 1)
})

test('a mute is not sent if its version cannot be read', async (t) => {
  const [account, did] = [await createAccount('unorderedmuter'), `did:plc:${'a'.repeat(24)}`]
  const page = await openClient(t, { account })
  await page.route(/checkAccountStatus/, (route) => route.abort())
  await assert.rejects(page.evaluate(async (did) => (await import(new URL('api/mutes.js', document.querySelector('script[type=module]').src))).setMuted(did, true), did), /did not respond/)
  assert.doesNotMatch(JSON.stringify(await callXrpc(account.hostUrl, 'app.bsky.actor.getPreferences', { token: account.accessJwt })), new RegExp(did))
})

test('a post is published although another write precedes each of its requests', async (t) => {
  const account = await createAccount('busywriter')
  const page = await openClient(t, { account })
  await page.route(/repo\.createRecord/, (route) => createRecords(account, 'test.mumble.item', [{}]).then(() => route.continue()))
  await findButton(page, 'New post').click()
  await submitDraft(page, 'Contended')
  assert.equal((await listPostKeys(account)).length, 1)
})

for (const [name, state] of [['opentabwriter', 'open'], ['closedtabwriter', 'closed']]) {
  test(`a draft that another tab has corrected is not published again by the tab that was ${state}`, async (t) => {
    const account = await createAccount(name)
    const page = await openClient(t, { account })
    await delayRequests(page, /repo\.createRecord/)
    await submitUnconfirmedDraft(page, 'helo')
    const tab = await page.context().newPage()
    await tab.goto(viewUrl)
    await findButton(tab, 'New post').click()
    await tab.getByLabel('Text', { exact: true }).fill('hello')
    await waitUntil(async () => assert.match(await tab.evaluate(() => Object.values(localStorage).join()), /"text":"helo"/))
    if (state === 'closed') await page.reload()
    await submitDraft(tab, 'hello')
    if (state === 'closed') await findButton(page, 'New post').click()
    await findButton(page, 'Post').click()
    await waitForText(page, 'An earlier version of this draft was published')
    assert.deepEqual((await listRecords(account, POSTS)).map(({ text }) => text), ['hello'])
  })
}

async function submitDisplayName(page, displayName) {
  await page.getByLabel('Display name').fill(displayName)
  await findButton(page, 'Save').click()
}

test('the former name is saved again after an unconfirmed profile write', async (t) => {
  const account = await createAccount('namerestorer')
  await createRecords(account, PROFILE, [{ displayName: 'Alice' }], 'self')
  const page = await openClient(t, { account })
  await page.goto(`${viewUrl}/#/edit-profile`)
  await page.route(/repo\.putRecord/, (route) => route.fetch().then(() => route.abort()))
  await submitDisplayName(page, 'Mistake')
  await waitForText(page, 'did not respond')
  await page.unrouteAll()
  await submitDisplayName(page, 'Alice')
  await page.waitForURL(/#\/profile/)
  assert.equal((await listRecords(account, PROFILE))[0].displayName, 'Alice')
})

test('an unconfirmed profile write that is repeated after a reload does not undo a later edit', async (t) => {
  const account = await createAccount('profilereloader')
  await createRecords(account, PROFILE, [{ displayName: 'Alice' }], 'self')
  const page = await openClient(t, { account })
  await page.goto(`${viewUrl}/#/edit-profile`)
  const forwardRequests = await delayRequests(page, /repo\.putRecord/)
  await submitDisplayName(page, 'Mistake')
  await waitForText(page, 'did not respond')
  await page.unrouteAll()
  await page.reload()
  for (const displayName of ['Mistake', 'Alice']) {
    await submitDisplayName(page, displayName)
    await page.getByRole('heading', { name: displayName }).first().waitFor()
    await page.goto(`${viewUrl}/#/edit-profile`)
  }
  await forwardRequests()
  assert.equal((await listRecords(account, PROFILE))[0].displayName, 'Alice')
})

test('a contended draft that is edited while its request is delayed is published once', async (t) => {
  const account = await createAccount('contendedcorrector')
  const page = await openClient(t, { account })
  const forwardRequests = await delayRequests(page, /repo\.createRecord/)
  await page.route(/repo\.createRecord/, async (route) => {
    if (!route.request().postDataJSON().swapCommit) return route.fallback()
    await createRecords(account, 'test.mumble.item', [{}])
    await route.continue()
  })
  await submitUnconfirmedDraft(page, 'helo')
  await submitDraft(page, 'hello')
  await forwardRequests()
  assert.deepEqual((await listRecords(account, POSTS)).map(({ text }) => text), ['hello'])
})

test('concurrent mutes of two tabs all succeed, and the last change of an account is final', async (t) => {
  const account = await createAccount('concurrentmuter')
  const page = await openClient(t, { account })
  const tab = await page.context().newPage()
  await tab.goto(viewUrl)
  const dids = [...'abcdefghijklmnop'].map((letter) => `did:plc:${letter.repeat(24)}`)
  await Promise.all([page, tab].map((target, index) => target.evaluate(async (dids) => {
    const { setMuted } = await import(new URL('api/mutes.js', document.querySelector('script[type=module]').src))
    await Promise.all([...dids.map((did) => setMuted(did, true)), setMuted(dids.at(-1), false)])
  }, dids.slice(8 * index, 8 * index + 8))))
  const { preferences } = await callXrpc(account.hostUrl, 'app.bsky.actor.getPreferences', { token: account.accessJwt })
  assert.deepEqual(preferences[0].dids.toSorted(), dids.filter((_, index) => index % 8 !== 7))
})

test('a contended post outlasts a burst of mutes from another device', async (t) => {
  const account = await createAccount('contendedmuter')
  const page = await openClient(t, { account })
  const [letters, token] = [[...'abcdefg'], account.accessJwt]
  await page.route(/repo\.createRecord/, async (route) => {
    const version = route.request().headers()['mumble-expected-version']
    await createRecords(account, 'test.mumble.item', [{}])
    if (version && letters.length > 0) {
      const headers = { Authorization: `Bearer ${token}`, 'Content-Type': 'application/json', 'Mumble-Expected-Version': version }
      await fetch(`${account.hostUrl}/xrpc/app.bsky.graph.muteActor`, { method: 'POST', headers, body: JSON.stringify({ actor: `did:plc:${letters.pop().repeat(24)}` }) })
    }
    await route.continue()
  })
  await findButton(page, 'New post').click()
  await submitDraft(page, 'hello')
  assert.deepEqual(letters, [])
  assert.deepEqual((await listRecords(account, POSTS)).map(({ text }) => text), ['hello'])
})
