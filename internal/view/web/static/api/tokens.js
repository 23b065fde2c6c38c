// Service tokens, each valid for one query method of one service. They are renewed in the background.

import { getStoredAnswer, storeAnswer, waitForHost } from './outage.js';
import { callHost, getSession } from './session.js';

/** Hosts allow an hour, and this browser's clock may be ahead. */
const TOKEN_LIFETIME_MS = 30 * 60_000;
const RENEWAL_AGE_MS = 5 * 60_000;
const TOKEN_TIMEOUT_MS = 10_000;

/** @typedef {{aud: string, lxm: string}} TokenScope */

/** @type {Map<string, Promise<string | undefined>>} */
const pendingTokens = new Map();

/** @param {TokenScope} scope */
const formatKey = ({ aud, lxm }) => `${getSession()?.did} ${aud} ${lxm}`;

/** Returns those that have not expired. @returns {Record<string, {token: string, timeMs: number} | undefined>} */
function readTokens() {
  return Object.fromEntries(Object.entries(getStoredAnswer('tokens') ?? {}).filter(([, { timeMs }]) => Date.now() - timeMs < TOKEN_LIFETIME_MS));
}

/** @param {string} did @param {TokenScope} scope */
async function fetchToken(did, scope) {
  const [key, timeMs] = [formatKey(scope), Date.now()];
  try {
    const parameters = { ...scope, exp: Math.floor((timeMs + TOKEN_LIFETIME_MS) / 1000) };
    const { token } = await callHost('com.atproto.server.getServiceAuth', { parameters, timeoutMs: TOKEN_TIMEOUT_MS });
    storeAnswer(did, 'tokens', { ...readTokens(), [key]: { token, timeMs } });
    return token;
  } catch (cause) {
    if (!getSession()) return undefined;
    throw new Error(`Your host did not confirm who you are, so your blocks cannot be applied. ${/** @type {Error} */ (cause).message}`, { cause });
  } finally {
    pendingTokens.delete(key);
  }
}

/** Requests a token unless a recent one is stored. getServiceToken reports a failure. @param {TokenScope} scope */
export function prefetchToken(scope) {
  const [did, key] = [getSession()?.did, formatKey(scope)];
  if (!did || pendingTokens.has(key) || Date.now() - (readTokens()[key]?.timeMs ?? 0) < RENEWAL_AGE_MS) return;
  const request = fetchToken(did, scope);
  pendingTokens.set(key, request);
  request.catch(() => {});
}

/** Returns undefined without a session, or if the user reads without the host. @param {TokenScope} scope */
export async function getServiceToken(scope) {
  prefetchToken(scope);
  const request = pendingTokens.get(formatKey(scope));
  return readTokens()[formatKey(scope)]?.token ?? (request && waitForHost(request));
}

/** @param {TokenScope} scope */
export function discardToken(scope) {
  storeAnswer(getSession()?.did ?? '', 'tokens', { ...readTokens(), [formatKey(scope)]: undefined });
}
