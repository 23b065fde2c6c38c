// The user's session. This is the only module that handles passwords and session tokens, and it sends
// them only to the session's hostUrl. All tabs share the session through localStorage.

import { XrpcError, callXrpc, hasErrorCode, readJson, sendXrpc } from './xrpc.js';
/** @import { RequestOptions } from './xrpc.js' */

const STORAGE_KEY = 'mumble.session';

/** @type {Promise<void> | undefined} */
let pendingRefresh;

/** @returns {Session | undefined} */
export function getSession() {
  return JSON.parse(localStorage.getItem(STORAGE_KEY) ?? 'null') ?? undefined;
}

export function requireSession() {
  const session = getSession();
  if (!session) throw new Error('Sign in to do this.');
  return session;
}

/** @param {Session | undefined} session */
function storeSession(session) {
  if (session) localStorage.setItem(STORAGE_KEY, JSON.stringify(session));
  else localStorage.removeItem(STORAGE_KEY);
  dispatchEvent(new Event('sessionchange'));
}

/** Calls listener when any tab signs in or out. @param {() => void} listener */
export function watchAccount(listener) {
  let did = getSession()?.did;
  const compareAccount = () => {
    if (did === getSession()?.did) return;
    did = getSession()?.did;
    listener();
  };
  addEventListener('sessionchange', compareAccount);
  addEventListener('storage', compareAccount);
}

/** Records the revision of a write by did, which later reads must reflect. @param {string} did @param {string} rev */
export function recordWrite(did, rev) {
  const session = getSession();
  if (session?.did === did && rev > (session.lastWrite?.rev ?? '')) storeSession({ ...session, lastWrite: { rev, timeMs: Date.now() } });
}

/** @param {string} hostUrl @param {string} nsid @param {object} input */
async function startSession(hostUrl, nsid, input) {
  const { did, handle, accessJwt, refreshJwt } = await callXrpc(hostUrl, nsid, { input });
  // The view may not have indexed the account yet, or a write from another device.
  const head = await callXrpc(hostUrl, 'com.atproto.sync.getLatestCommit', { parameters: { did } }).catch(() => undefined);
  storeSession({ hostUrl, did, handle, accessJwt, refreshJwt, lastWrite: head && { rev: head.rev, timeMs: Date.now() } });
}

/** @param {string} hostUrl @param {{identifier: string, password: string}} input */
export function signIn(hostUrl, input) {
  return startSession(hostUrl, 'com.atproto.server.createSession', input);
}

/** @param {string} hostUrl @param {{handle: string, password: string, email?: string, inviteCode?: string}} input */
export function signUp(hostUrl, input) {
  return startSession(hostUrl, 'com.atproto.server.createAccount', input);
}

/** Removes the session from this browser, even if the host then fails to revoke it. */
export async function signOut() {
  const { hostUrl, refreshJwt } = requireSession();
  storeSession(undefined);
  await sendXrpc(hostUrl, 'com.atproto.server.deleteSession', { method: 'POST', token: refreshJwt });
}

/** @param {unknown} error */
function isTokenRejection(error) {
  return hasErrorCode(error, 'ExpiredToken', 'InvalidToken') || (error instanceof XrpcError && error.status === 401);
}

/** Replaces the tokens of expired, unless another request or tab has done so. @param {Session} expired */
async function refreshSession({ hostUrl, refreshJwt: token }) {
  const isCurrent = () => getSession()?.refreshJwt === token;
  if (!isCurrent()) return;
  try {
    const { handle, accessJwt, refreshJwt } = await callXrpc(hostUrl, 'com.atproto.server.refreshSession', { method: 'POST', token });
    if (isCurrent()) storeSession({ ...requireSession(), handle, accessJwt, refreshJwt });
  } catch (error) {
    if (!isTokenRejection(error)) throw error;
    if (isCurrent()) storeSession(undefined);
  }
}

/** Sends an authenticated request to the user's host. @param {string} nsid @param {RequestOptions} [options] */
export async function sendToHost(nsid, options) {
  const session = requireSession();
  try {
    return await sendXrpc(session.hostUrl, nsid, { ...options, token: session.accessJwt });
  } catch (error) {
    if (!isTokenRejection(error)) throw error;
  }
  await (pendingRefresh ??= refreshSession(session).finally(() => (pendingRefresh = undefined)));
  const refreshed = getSession();
  if (refreshed?.did !== session.did) throw new Error('Your session has ended. Sign in again.');
  return sendXrpc(refreshed.hostUrl, nsid, { ...options, token: refreshed.accessJwt });
}

/** @param {string} nsid @param {RequestOptions} [options] */
export async function callHost(nsid, options) {
  return readJson(await sendToHost(nsid, options));
}
