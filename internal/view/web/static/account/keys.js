// The user's own rotation keys.

import { resolveDid } from '../api/identity.js';
import { ES256 } from '../api/dpop.js';
import { callHost, requireSession } from '../api/session.js';
import { readJson, sendRequest } from '../api/xrpc.js';
import { decodeBase64Url, formatBase58 } from '../proof/encoding.js';

const [PUBLIC_KEY_MULTICODEC, PRIVATE_KEY_MULTICODEC] = [[0x80, 0x24], [0x86, 0x26]];

/** Returns the identity's data, and its rotation keys that are not the host's. */
export async function fetchRotationKeys() {
  const { did } = requireSession();
  if (!did.startsWith('did:plc:')) throw new Error('The keys and the host of a did:web change only by an edit of its DID document.');
  /** @type {{rotationKeys: string[], alsoKnownAs: string[], verificationMethods: object, services: object}[]} */
  const [identity, recommended] = await Promise.all([
    sendRequest(`${(await resolveDid(did)).documentUrl}/data`).then(readJson),
    callHost('com.atproto.identity.getRecommendedDidCredentials'),
  ]);
  return { identity, ownKeys: identity.rotationKeys.filter((key) => !recommended.rotationKeys.includes(key)) };
}

/** Returns a P-256 key as a did:key, and in the form of `mumble account export-key`. */
export async function generateRecoveryKey() {
  if (!isSecureContext) throw new Error('A page without HTTPS cannot generate a key. Use `mumble account rotate-key --rotation-key`.');
  const { x, y, d } = await crypto.subtle.exportKey('jwk', (await crypto.subtle.generateKey(ES256, true, ['sign'])).privateKey);
  const [xBytes, yBytes, scalar] = [x, y, d].map((text = '') => decodeBase64Url(text));
  return {
    publicKey: `did:key:z${formatBase58(Uint8Array.of(...PUBLIC_KEY_MULTICODEC, 2 + (yBytes[31] & 1), ...xBytes))}`,
    privateKey: `z${formatBase58(Uint8Array.of(...PRIVATE_KEY_MULTICODEC, ...scalar))}`,
  };
}

/** Gives publicKey the highest priority. @param {string} publicKey @param {string} token */
export async function publishRecoveryKey(publicKey, token) {
  const { rotationKeys } = (await fetchRotationKeys()).identity;
  if (rotationKeys[0] === publicKey) return;
  const signed = await callHost('com.atproto.identity.signPlcOperation', { input: { token, rotationKeys: [publicKey, ...rotationKeys] } });
  await callHost('com.atproto.identity.submitPlcOperation', { input: signed });
}
