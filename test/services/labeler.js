// A labeler on loopback, built on @atproto/xrpc-server.
import { EventEmitter, once } from 'node:events'
import { schemas } from '@atproto/api'
import { Secp256k1Keypair } from '@atproto/crypto'
import { encode } from '@atproto/lex-cbor'
import { createServer } from '@atproto/xrpc-server'

export async function startLabeler(port) {
  const [did, key, server, labels, events] = [`did:web:localhost%3A${port}`, await Secp256k1Keypair.create(), createServer(schemas), [], new EventEmitter()]
  server.router.get('/.well-known/did.json', (_, response) => response.json({
    id: did,
    verificationMethod: [{ id: `${did}#atproto_label`, type: 'Multikey', controller: did, publicKeyMultibase: key.did().replace('did:key:', '') }],
    service: [{ id: '#atproto_labeler', type: 'AtprotoLabeler', serviceEndpoint: `http://localhost:${port}` }],
  }))
  server.addStreamMethod('com.atproto.label.subscribeLabels', async function* ({ params, signal }) {
    for (let seq = (params.cursor ?? labels.length) + 1; ; seq++) {
      if (seq > labels.length) await once(events, 'label', { signal })
      yield { $type: '#labels', seq, labels: [labels[seq - 1]] }
    }
  })
  // A server accepts subscriptions only once it is mounted in another application.
  await once(createServer().router.use(server.router).listen(port, '127.0.0.1'), 'listening')
  const publishLabel = async (fields) => {
    const label = { ver: 1, src: did, cts: new Date().toISOString(), ...fields }
    labels.push({ ...label, sig: await key.sign(encode(label)) })
    events.emit('label')
  }
  return { did, key, publishLabel }
}
