// Tests the client's verifier outside the browser, against interop vectors, OpenSSL and damaged proofs.
import assert from 'node:assert/strict'
import { createECDH, createHash, createPrivateKey, sign } from 'node:crypto'
import { readFileSync } from 'node:fs'
import { test } from 'node:test'
import { decodeCbor, matchesJson } from '../../internal/view/web/static/proof/cbor.js'
import { K256, decompressPoint } from '../../internal/view/web/static/proof/curves.js'
import { computeSha256, decodeInteger, encodeInteger } from '../../internal/view/web/static/proof/encoding.js'
import { parsePublicKey, verifySignature } from '../../internal/view/web/static/proof/signature.js'
import { FormerHostError, verifyPost } from '../../internal/view/web/static/proof/verify.js'
import { callXrpc, createAccount, createRecords, directoryUrl, viewUrl } from './network.js'

const readVectors = (name) => JSON.parse(readFileSync(new URL(`../../testdata/interop/${name}`, import.meta.url)))
const decodeBase64 = (text) => new Uint8Array(Buffer.from(text, 'base64'))
const deriveBytes = (seed) => createHash('sha256').update(String(seed)).digest()

test('agrees with the signature vectors', async () => {
  const vectors = readVectors('crypto/signature-fixtures.json')
  assert.ok(vectors.length >= 6)
  for (const { comment, publicKeyDid, messageBase64, signatureBase64, validSignature } of vectors) {
    const key = parsePublicKey(publicKeyDid.replace('did:key:', ''))
    assert.equal(await verifySignature(key, decodeBase64(messageBase64), decodeBase64(signatureBase64)), validSignature, comment)
  }
})

test('agrees with the data model vectors', () => {
  const vectors = readVectors('data-model/data-model-fixtures.json')
  assert.ok(vectors.length > 1)
  vectors.forEach(({ cbor_base64: encoded }, index) => {
    const value = decodeCbor(decodeBase64(encoded))
    assert.deepEqual(vectors.map(({ json }) => matchesJson(value, json)), vectors.map((_, otherIndex) => otherIndex === index))
  })
})

test('accepts K-256 signatures by OpenSSL, and no variation of them', async () => {
  // The keys 1 and n - 1 are the generator and its negation, which reach the special cases of point addition.
  const secrets = [1n, 2n, K256.n - 1n, ...Array.from({ length: 8 }, (_, seed) => decodeInteger(deriveBytes(seed)))]
  for (const secret of secrets) {
    const pair = createECDH('secp256k1')
    pair.setPrivateKey(encodeInteger(secret, 32))
    const [x, y] = [pair.getPublicKey().subarray(1, 33), pair.getPublicKey().subarray(33)]
    const [jwkX, jwkY, jwkD] = [x, y, Buffer.from(encodeInteger(secret, 32))].map((bytes) => bytes.toString('base64url'))
    const privateKey = createPrivateKey({ format: 'jwk', key: { kty: 'EC', crv: 'secp256k1', x: jwkX, y: jwkY, d: jwkD } })
    const message = deriveBytes(secret)
    const signature = sign('sha256', message, { key: privateKey, dsaEncoding: 'ieee-p1363' })
    const [r, s] = [signature.subarray(0, 32), signature.subarray(32)].map(decodeInteger)
    const lowS = s > K256.n / 2n ? K256.n - s : s
    const key = { curve: K256, point: decompressPoint(K256, decodeInteger(x), y[31] % 2 === 1) }
    const verifyScalars = (...scalars) => verifySignature(key, message, Uint8Array.from(scalars.flatMap((scalar) => [...encodeInteger(scalar, 32)])))
    assert.ok(await verifyScalars(r, lowS), `signature ${signature.toString('hex')} by ${secret}`)
    for (const scalars of [[r, K256.n - lowS], [r + 1n, lowS], [r, lowS + 1n], [0n, 0n], [r, 0n], [K256.n, lowS]]) {
      assert.equal(await verifyScalars(...scalars), false, `scalars ${scalars} by ${secret}`)
    }
  }
  assert.throws(() => decompressPoint(K256, 5n, false), /not a point/)
})

test('the CBOR decoder bounds nesting, and rejects random input with its own errors', () => {
  const nestArrays = (depth) => Uint8Array.from([...Array(depth).fill(0x81), 0])
  assert.equal(decodeCbor(nestArrays(128)).flat(Infinity)[0], 0)
  assert.throws(() => decodeCbor(nestArrays(129)), /nested deeper/)
  for (let seed = 0; seed < 5000; seed++) {
    try {
      decodeCbor(new Uint8Array(deriveBytes(seed).subarray(0, seed % 32)))
    } catch (error) {
      assert.match(error.message, /CBOR|truncated|not valid for encoding/, `seed ${seed}`)
    }
  }
})

test('verifies proofs from a host, and rejects every damaged one', async () => {
  const account = await createAccount('prover', { keyType: 'p256' })
  const references = await createRecords(account, 'app.bsky.feed.post', Array.from({ length: 25 }, (_, index) => ({ text: `Proven ${index}` })))
  const { posts } = await callXrpc(viewUrl, `app.bsky.feed.getPosts?${new URLSearchParams(references.map(({ uri }) => ['uris', uri]))}`)
  const { verificationMethods } = await (await fetch(`${directoryUrl}/${account.did}/data`)).json()
  const identity = { ...account, handles: [account.handle], signingKey: verificationMethods.atproto.replace('did:key:', '') }
  let proof
  assert.equal(posts.length, references.length)
  for (const post of posts) {
    const query = new URLSearchParams({ did: account.did, collection: 'app.bsky.feed.post', rkey: post.uri.split('/').at(-1) })
    proof = await (await fetch(`${account.hostUrl}/xrpc/com.atproto.sync.getRecord?${query}`)).bytes()
    await verifyPost(post, identity, proof)
  }
  const post = posts.at(-1)
  for (const { publicKeyDid } of readVectors('crypto/signature-fixtures.json').slice(0, 2)) {
    await assert.rejects(verifyPost(post, { ...identity, signingKey: publicKeyDid.replace('did:key:', '') }, proof), /not signed by the key/)
  }
  for (let offset = 0; offset < proof.length; offset++) {
    await assert.rejects(verifyPost(post, identity, proof.with(offset, proof[offset] ^ (1 << (offset % 8)))), `bit flip at ${offset}`)
    if (offset % 8 === 0) await assert.rejects(verifyPost(post, identity, proof.slice(0, offset)), `truncation at ${offset}`)
  }
})

test('images from a former host are neither verified nor a forgery, and hide none', async () => {
  const [account, formerHostUrl] = [await createAccount('formerprover'), 'https://former.test']
  const [{ uri }] = await createRecords(account, 'app.bsky.feed.post', [{ text: 'Signed' }])
  const { posts: [signed] } = await callXrpc(viewUrl, `app.bsky.feed.getPosts?uris=${uri}`)
  const { verificationMethods } = await (await fetch(`${directoryUrl}/${account.did}/data`)).json()
  const identity = { ...account, handles: [account.handle], signingKey: verificationMethods.atproto.replace('did:key:', '') }
  const proof = await (await fetch(`${account.hostUrl}/xrpc/com.atproto.sync.getRecord?did=${account.did}&collection=app.bsky.feed.post&rkey=${uri.split('/').at(-1)}`)).bytes()
  const post = { ...signed, embed: { images: [{ fullsize: `${formerHostUrl}/1`, thumb: `${formerHostUrl}/1` }] } }
  const movedIdentity = { ...identity, formerHostUrls: [formerHostUrl] }
  await assert.rejects(verifyPost(post, movedIdentity, proof), FormerHostError)
  await assert.rejects(verifyPost(post, identity, proof), /loads the images from/)
  await assert.rejects(verifyPost({ ...post, record: { ...post.record, text: 'Forged' } }, movedIdentity, proof), /differs from the record signed/)
})

test('computes SHA-256 without WebCrypto', async (t) => {
  t.mock.getter(crypto, 'subtle', () => undefined)
  const bytes = Uint8Array.from({ length: 1 << 20 }, (_, index) => index * index >> 3)
  for (const length of [...Array(200).keys(), bytes.length]) {
    const input = bytes.subarray(1, 1 + length)
    assert.deepEqual(Buffer.from(await computeSha256(input)), createHash('sha256').update(input).digest(), `length ${length}`)
  }
})

test('a record matches with the mark of an invalid legacy blob, and with no other addition', () => {
  const blob = { cid: 'part1', mimeType: 'image/png' }
  assert.ok(matchesJson({ blob }, { blob: { ...blob, $invalid: true } }))
  assert.ok(!matchesJson({ blob }, { blob, $invalid: true }))
  assert.ok(!matchesJson(blob, { ...blob, cid: 'other', $invalid: true }))
})
