import { readFileSync } from 'node:fs'
import { setTimeout as sleep } from 'node:timers/promises'
import { AtpAgent } from '@atproto/api'

export const { adminTokenFile, nodes } = JSON.parse(readFileSync(process.env.MUMBLE_CLUSTER, 'utf8'))
export const selectRole = (role) => nodes.filter((node) => node.role === role)
export const [hosts, views, relays] = ['host', 'view', 'relay'].map(selectRole)

export async function waitUntil(check) {
  for (const deadline = Date.now() + 60_000; ; await sleep(50)) {
    try {
      return await check()
    } catch (error) {
      if (Date.now() > deadline) throw error
    }
  }
}

export async function signUp(host, name) {
  const agent = new AtpAgent({ service: host.url })
  const { data } = await agent.com.atproto.server.describeServer()
  await agent.createAccount({ handle: name + data.availableUserDomains[0], email: `${name}@example.test`, password: `${name}-password` })
  return agent
}

// Returns an agent that reads from the view through the account's host, at the
// given accounts' current revisions or later.
export async function readAfterWrites(agent, view, writers) {
  const revisions = await Promise.all(writers.map(async (writer) => {
    const { data } = await writer.com.atproto.sync.getLatestCommit({ did: writer.did })
    return `${writer.did}=${data.rev}`
  }))
  const reader = agent.withProxy('bsky_appview', view.did)
  reader.setHeader('Mumble-Min-Rev', revisions.join(', '))
  await waitUntil(() => reader.getTimeline())
  return reader
}
