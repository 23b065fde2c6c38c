// Sets up accounts and records through the HTTP API of the network in MUMBLE_CLUSTER.
import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'

const { nodes, adminTokenFile } = JSON.parse(readFileSync(process.env.MUMBLE_CLUSTER, 'utf8'))
const listUrls = (role) => nodes.filter((node) => node.role === role).map((node) => node.url)

export const hostUrls = listUrls('host')
export const [viewUrl] = listUrls('view')
export const [directoryUrl] = listUrls('directory')

export async function callXrpc(url, method, { input, token, headers } = {}) {
  const response = await fetch(`${url}/xrpc/${method}`, {
    method: input ? 'POST' : 'GET',
    body: input && JSON.stringify(input),
    headers: { 'Content-Type': 'application/json', ...headers, ...(token && { Authorization: `Bearer ${token}` }) },
  })
  const output = JSON.parse((await response.text()) || '{}')
  assert.ok(response.ok, `${method}: ${JSON.stringify(output)}`)
  return output
}

export async function createInviteCode(hostUrl) {
  const token = readFileSync(adminTokenFile, 'utf8').trim()
  return (await callXrpc(hostUrl, 'com.atproto.server.createInviteCode', { input: { useCount: 1 }, token })).code
}

export async function takeDownAccount({ hostUrl, did }) {
  const token = readFileSync(adminTokenFile, 'utf8').trim()
  await callXrpc(hostUrl, 'com.atproto.admin.updateSubjectStatus', { input: { subject: { did }, takedown: { applied: true } }, token })
}

export const takeDownRecordInView = (record) => takeDownRecord(viewUrl, record)

export async function takeDownRecord(serviceUrl, { uri, cid }) {
  const token = readFileSync(adminTokenFile, 'utf8').trim()
  await callXrpc(serviceUrl, 'com.atproto.admin.updateSubjectStatus', { input: { subject: { $type: 'com.atproto.repo.strongRef', uri, cid }, takedown: { applied: true } }, token })
}

// Returns once the view has the account's current revision.
export async function waitUntilIndexed({ hostUrl, did }) {
  const { rev } = await callXrpc(hostUrl, `com.atproto.sync.getLatestCommit?did=${did}`)
  const headers = { 'Mumble-Min-Rev': `${did}=${rev}`, 'Mumble-Min-Rev-Timeout-Ms': '5000' }
  const url = `${viewUrl}/xrpc/app.bsky.actor.getProfile?actor=${did}`
  await waitUntil(async () => assert.notEqual((await (await fetch(url, { headers })).json()).handle ?? 'handle.invalid', 'handle.invalid'))
}

export async function waitUntil(check) {
  for (const deadline = Date.now() + 30_000; ; await new Promise((resolve) => setTimeout(resolve, 50))) {
    try {
      return await check()
    } catch (error) {
      if (Date.now() > deadline) throw error
    }
  }
}

export async function createAccount(name, { hostUrl = hostUrls[0], keyType, email } = {}) {
  const { availableUserDomains: [domain], inviteCodeRequired } = await callXrpc(hostUrl, 'com.atproto.server.describeServer')
  const password = `${name}-secret-password`
  const input = { handle: name + domain, password, keyType, email, inviteCode: inviteCodeRequired ? await createInviteCode(hostUrl) : undefined }
  const account = { ...(await callXrpc(hostUrl, 'com.atproto.server.createAccount', { input })), hostUrl, password }
  await waitUntilIndexed(account)
  return account
}

export function changeHandle({ hostUrl, handle, accessJwt }, name) {
  return callXrpc(hostUrl, 'com.atproto.identity.updateHandle', { input: { handle: handle.replace(/^[^.]+/, name) }, token: accessJwt })
}

// Returns a strong reference to each new record, once the view has them all.
export async function createRecords(account, collection, records, rkey) {
  const writes = records.map((fields) => ({
    $type: 'com.atproto.repo.applyWrites#create', collection, rkey, value: { $type: collection, createdAt: new Date().toISOString(), ...fields },
  }))
  const { results } = await callXrpc(account.hostUrl, 'com.atproto.repo.applyWrites', { input: { repo: account.did, writes }, token: account.accessJwt })
  await waitUntilIndexed(account)
  return results.map(({ uri, cid }) => ({ uri, cid }))
}

export async function createPost(account, text, fields) {
  return (await createRecords(account, 'app.bsky.feed.post', [{ text, ...fields }]))[0]
}

export async function listRecords({ hostUrl, did }, collection) {
  const { records } = await callXrpc(hostUrl, `com.atproto.repo.listRecords?repo=${did}&collection=${collection}`)
  return records.map(({ value }) => value)
}
