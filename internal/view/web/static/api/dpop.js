// DPoP proofs (RFC 9449). Each key is stored in IndexedDB and cannot be exported, so a copied token is useless.

import { computeSha256, formatBase64Url } from '../proof/encoding.js';
import { hasErrorCode, sendRequest } from './xrpc.js';
/** @import { RequestOptions } from './xrpc.js' */

export const ES256 = { name: 'ECDSA', namedCurve: 'P-256', hash: 'SHA-256' };
const KEY_STORE = 'keys';

/** @type {Map<string, string>} By origin. */
const nonces = new Map();
/** @type {Promise<IDBDatabase> | undefined} */
let database;

/** @template T @param {IDBRequest<T>} request @returns {Promise<T>} */
function waitForResult(request) {
  return new Promise((resolve, reject) => Object.assign(request, { onsuccess: () => resolve(request.result), onerror: () => reject(request.error) }));
}

/** Resolves once the transaction is committed. @template T @param {IDBTransactionMode} mode @param {(store: IDBObjectStore) => IDBRequest<T>} operation @returns {Promise<T>} */
async function accessKeys(mode, operation) {
  if (!database) {
    const opening = indexedDB.open('mumble');
    opening.onupgradeneeded = () => opening.result.createObjectStore(KEY_STORE);
    database = waitForResult(opening);
  }
  const transaction = (await database).transaction(KEY_STORE, mode);
  const request = operation(transaction.objectStore(KEY_STORE));
  return new Promise((resolve, reject) => Object.assign(transaction, { oncomplete: () => resolve(request.result), onabort: () => reject(transaction.error) }));
}

/** Returns the ID of a new key. */
export async function createProofKey() {
  const [keyId, keyPair] = [crypto.randomUUID(), await crypto.subtle.generateKey(ES256, false, ['sign'])];
  await accessKeys('readwrite', (store) => store.put(keyPair, keyId));
  return keyId;
}

/** @param {string} keyId */
export function deleteProofKey(keyId) {
  return accessKeys('readwrite', (store) => store.delete(keyId));
}

/** Returns SHA-256 in base64url, as in the ath claim and in a PKCE challenge. @param {string} text */
export async function hashText(text) {
  return formatBase64Url(await computeSha256(new TextEncoder().encode(text)));
}

export class MissingKeyError extends Error {}

/** @param {string} keyId @param {object} claims */
async function signProof(keyId, claims) {
  /** @type {CryptoKeyPair | undefined} */
  const keyPair = await accessKeys('readonly', (store) => store.get(keyId));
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
