// DPoP proofs (RFC 9449). Each key is stored in IndexedDB and cannot be exported, so a copied token is useless.

import { computeSha256, formatBase64Url } from '../proof/encoding.js';
import { readValue, writeValue } from './database.js';
import { hasErrorCode, sendRequest } from './xrpc.js';
/** @import { RequestOptions } from './xrpc.js' */

export const ES256 = { name: 'ECDSA', namedCurve: 'P-256', hash: 'SHA-256' };

/** @type {Map<string, string>} By origin. */
const nonces = new Map();

/** Returns the ID of a new key. */
export async function createProofKey() {
  const [keyId, keyPair] = [crypto.randomUUID(), await crypto.subtle.generateKey(ES256, false, ['sign'])];
  await writeValue(keyId, keyPair);
  return keyId;
}

/** Returns SHA-256 in base64url, as in the ath claim and in a PKCE challenge. @param {string} text */
export async function hashText(text) {
  return formatBase64Url(await computeSha256(new TextEncoder().encode(text)));
}

export class MissingKeyError extends Error {}

/** @param {string} keyId @param {object} claims */
async function signProof(keyId, claims) {
  /** @type {CryptoKeyPair | undefined} */
  const keyPair = await readValue(keyId);
  if (!keyPair) throw new MissingKeyError('This browser has deleted the key of your session.');
  const { kty, crv, x, y } = await crypto.subtle.exportKey('jwk', keyPair.publicKey);
  const segments = [{ typ: 'dpop+jwt', alg: 'ES256', jwk: { kty, crv, x, y } }, { ...claims, jti: crypto.randomUUID(), iat: Math.floor(Date.now() / 1000) }];
  const content = segments.map((segment) => formatBase64Url(new TextEncoder().encode(JSON.stringify(segment)))).join('.');
  const signature = await crypto.subtle.sign(ES256, keyPair.privateKey, new TextEncoder().encode(content));
  return `${content}.${formatBase64Url(new Uint8Array(signature))}`;
}

/** Sends a request with a proof, and once more if the server asks for another nonce. @param {string} keyId @param {string} url @param {RequestOptions} options */
export async function sendWithProof(keyId, url, { token, ...options }) {
  const { origin, pathname } = new URL(url);
  const claims = { htm: options.method ?? (options.input ? 'POST' : 'GET'), htu: origin + pathname, ath: token && (await hashText(token)) };
  const send = async () => sendRequest(url, {
    ...options,
    headers: { ...options.headers, DPoP: await signProof(keyId, { ...claims, nonce: nonces.get(origin) }), ...(token && { Authorization: `DPoP ${token}` }) },
    observeHeaders(headers) {
      const nonce = headers.get('DPoP-Nonce');
      if (nonce) nonces.set(origin, nonce);
    },
  });
  try {
    return await send();
  } catch (error) {
    if (!hasErrorCode(error, 'use_dpop_nonce')) throw error;
    return send();
  }
}
