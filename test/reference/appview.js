// Runs the reference AppView, its PostgreSQL data plane and its store of private state.
// GET CONTROL_PORT/?did=DID&rev=REV responds once all of that commit, and all private state, is indexed.
import http from 'node:http'
import { setTimeout as sleep } from 'node:timers/promises'
import * as bsky from '@atproto/bsky'
import { BsyncService, envToCfg } from '@atproto/bsync'
import { Secp256k1Keypair } from '@atproto/crypto'

const { env } = process
const config = bsky.ServerConfig.readEnv()

const privateStore = await BsyncService.create(
  envToCfg({ port: Number(new URL(config.bsyncUrl).port), dbUrl: env.DATABASE_URL, dbSchema: 'bsync', apiKeys: [config.bsyncApiKey] }),
)
await privateStore.ctx.db.migrateToLatestOrThrow()
await privateStore.start()

const database = new bsky.Database({ url: env.DATABASE_URL, schema: 'bsky', poolSize: 10 })
await database.migrateToLatestOrThrow()
const dataPlane = await bsky.DataPlaneServer.create(database, Number(new URL(config.dataplaneUrls[0]).port), config.didPlcUrl, fetch)
const appView = bsky.BskyAppView.create({ config, signingKey: await Secp256k1Keypair.create() })

// A .test handle has no DNS record, so its host resolves it.
const hostsByDomain = JSON.parse(env.HOSTS_BY_DOMAIN)
async function resolveHandle(handle) {
  const host = hostsByDomain[handle.slice(handle.indexOf('.'))]
  if (!host) return undefined
  const response = await fetch(`${host}/xrpc/com.atproto.identity.resolveHandle?handle=${handle}`)
  return (await response.json()).did
}
dataPlane.idResolver.handle.resolve = appView.ctx.idResolver.handle.resolve = resolveHandle

// The store's own client of the data plane needs HTTP/2, which this data plane lacks.
privateStore.ctx.dataplaneClients.push(appView.ctx.dataplane)

const commits = new bsky.RepoSubscription({ service: env.RELAY_URL, db: database, idResolver: dataPlane.idResolver })
const privateOperations = new bsky.BsyncSubscription({ config, db: database })
await commits.start()
privateOperations.start()

async function getLastID(table) {
  const { rows } = await privateStore.ctx.db.pool.query(`SELECT max(id)::text AS id FROM bsync.${table}`)
  return rows[0].id ?? undefined
}

async function waitForCommit(did, rev) {
  const query = 'SELECT 1 FROM bsky.actor_sync WHERE did = $1 AND "repoRev" >= $2'
  while ((await database.pool.query(query, [did, rev])).rowCount === 0) await sleep(1)
  await commits.processAll()
}

http
  .createServer(async (request, response) => {
    const parameters = new URL(request.url, 'http://localhost').searchParams
    if (parameters.has('rev')) await waitForCommit(parameters.get('did'), parameters.get('rev'))
    else await privateOperations.processAll({ op: await getLastID('operation'), mute: await getLastID('mute_op') }, 60_000)
    response.end()
  })
  .listen(Number(env.CONTROL_PORT), '127.0.0.1')
await appView.start()
