// A feed generator on loopback, built on @atproto/xrpc-server.
import assert from 'node:assert/strict'
import { createHash } from 'node:crypto'
import { once } from 'node:events'
import { schemas } from '@atproto/api'
import { Secp256k1Keypair } from '@atproto/crypto'
import { encode } from '@atproto/lex-cbor'
import { createServer, verifyJwt } from '@atproto/xrpc-server'
import { directoryUrl } from '../browser/network.js'

async function registerGenerator(endpoint) {
  const key = await Secp256k1Keypair.create()
  const operation = { type: 'plc_operation', prev: null, rotationKeys: [key.did()], verificationMethods: {}, alsoKnownAs: [], services: { bsky_fg: { type: 'BskyFeedGenerator', endpoint } } }
  operation.sig = Buffer.from(await key.sign(encode(operation))).toString('base64url')
  const digits = BigInt(`0x${createHash('sha256').update(encode(operation)).digest('hex').slice(0, 30)}`).toString(32).padStart(24, '0')
  const did = `did:plc:${digits.replace(/./g, (digit) => 'abcdefghijklmnopqrstuvwxyz234567'[parseInt(digit, 32)])}`
  const response = await fetch(`${directoryUrl}/${did}`, { method: 'POST', headers: { 'Content-Type': 'application/json' }, body: JSON.stringify(operation) })
  assert.ok(response.ok, await response.text())
  return did
}

// Returns the generator's did:plc. Each item's feedContext is the viewer whose token it has verified.
export async function startGenerator(items) {
  const server = createServer(schemas)
  const listener = server.router.listen(0, '127.0.0.1')
  await once(listener, 'listening')
  const did = await registerGenerator(`http://localhost:${listener.address().port}`)
  const fetchSigningKey = async (issuer) => (await (await fetch(`${directoryUrl}/${issuer}/data`)).json()).verificationMethods.atproto
  server.addMethod('app.bsky.feed.getFeedSkeleton', async ({ params: { cursor = 0, limit }, req: { headers: { authorization } } }) => {
    const feedContext = authorization ? (await verifyJwt(authorization.replace('Bearer ', ''), did, 'app.bsky.feed.getFeedSkeleton', fetchSigningKey)).iss : 'visitor'
    const end = Number(cursor) + limit
    return { encoding: 'application/json', body: { feed: items.slice(cursor, end).map((item) => ({ ...item, feedContext })), cursor: String(end) } }
  })
  return did
}
