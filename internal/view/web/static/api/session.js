// The user's session.

import { config } from './config.js';
import { HostClient, sendWithSession } from './host-client.js';
import { resolveDid } from './identity.js';
import { findIssuer } from './oauth.js';
import { callXrpc, hasErrorCode, readJson } from './xrpc.js';
/** @import { RequestOptions } from './xrpc.js' */

export const currentHost = new HostClient('mumble.session');
/** It has a session only while the account is moving. */
export const destinationHost = new HostClient('mumble.destination');

export const getSession = () => currentHost.getSession();
export const requireSession = () => currentHost.requireSession();

/** Throws if another tab has changed the account since an action on did began. @param {string} did */
export function requireAccount(did) {
  if (requireSession().did !== did) throw new Error('Another account has signed in, so this change was not saved.');
}

/** Calls listener when any tab signs in or out, or completes a move. @param {(lastDid: string | undefined) => void} listener It receives the last account that was signed in. */
export function watchAccount(listener) {
  const identifyAccount = () => `${getSession()?.did} ${getSession()?.hostUrl}`;
  let [account, lastDid] = [identifyAccount(), getSession()?.did];
  const compareAccount = () => {
    if (account === identifyAccount()) return;
    account = identifyAccount();
    listener(lastDid);
    lastDid = getSession()?.did ?? lastDid;
  };
  addEventListener('sessionchange', compareAccount);
  addEventListener('storage', compareAccount);
}

/** Records the revision of a write by did, which later reads must reflect. @param {string} did @param {string} rev */
export function recordWrite(did, rev) {
  const session = getSession();
  if (session?.did === did && rev > (session.lastWrite?.rev ?? '')) currentHost.updateSession({ lastWrite: { rev, timeMs: Date.now() } });
}

/** Makes session the user's. @param {Session} session */
export async function adoptSession({ hostUrl, did, oauth, accessJwt, refreshJwt }) {
  const session = { hostUrl, did, handle: did, oauth, accessJwt, refreshJwt };
  const [{ handle }, head] = await Promise.all([
    sendWithSession(session, 'com.atproto.server.getSession').then(readJson),
    // The view may not have indexed the account yet, or a write from another device.
    callXrpc(hostUrl, 'com.atproto.sync.getLatestCommit', { parameters: { did } }).catch(() => undefined),
  ]);
  currentHost.storeSession({ ...session, handle, lastWrite: head && { rev: head.rev, timeMs: Date.now() } });
}

/** Any server can claim to have signed in any account, so the account's DID document must lead to that server. @param {Session} session */
export async function adoptAuthorizedSession(session) {
  const hostUrl = config.directoryUrl ? (await resolveDid(session.did)).hostUrl : session.hostUrl;
  if (hostUrl !== session.hostUrl && (await findIssuer(hostUrl)) !== session.oauth?.issuer) {
    throw new Error(`That account is on ${hostUrl}, not on ${session.hostUrl}. Sign in there.`);
  }
  await adoptSession({ ...session, hostUrl });
}

/** @param {string} hostUrl @param {{identifier: string, password: string}} input */
export async function signIn(hostUrl, input) {
  await adoptSession({ ...(await callXrpc(hostUrl, 'com.atproto.server.createSession', { input: { ...input, allowTakendown: true } })), hostUrl, oauth: undefined });
}

/** @param {string} hostUrl @param {{handle: string, password: string, email?: string, inviteCode?: string}} input */
export async function signUp(hostUrl, input) {
  await adoptSession({ ...(await callXrpc(hostUrl, 'com.atproto.server.createAccount', { input })), hostUrl, oauth: undefined });
}

/** Learns of a handle that was changed on another device. After a failure, the stored one stays. */
export async function refreshHandle() {
  const { did, handle } = await callHost('com.atproto.server.getSession').catch(() => ({}));
  if (did && did === getSession()?.did) currentHost.updateSession({ handle });
}

export async function signOut() {
  await Promise.all([currentHost, destinationHost].filter((host) => host.getSession()).map((host) => host.signOut()));
}

/** Ends the session, and emits "accountmoved", if another device has moved the account. @param {Session} session @param {string} hostUrl The host that the directory names. */
function endSessionIfElsewhere(session, hostUrl) {
  if ([session.hostUrl, destinationHost.getSession()?.hostUrl].includes(hostUrl) || getSession()?.hostUrl !== session.hostUrl) return;
  currentHost.expireSession();
  dispatchEvent(new Event('accountmoved'));
}

/** Ends the session if the cause of error is that another device has moved the account. @param {unknown} error */
export async function endSessionIfMoved(error) {
  const session = getSession();
  if (!session || !config.directoryUrl || !hasErrorCode(error, 'AccountMigrated', 'AccountDeactivated', 'BadJwtSignature')) return;
  // Without the directory, the caller reports error itself.
  endSessionIfElsewhere(session, (await resolveDid(session.did).catch(() => session)).hostUrl);
}

/** Throws unless the directory names the session's host. It precedes a change that a former host would apply to its old copy. */
export async function requireCurrentHost() {
  const session = requireSession();
  const { hostUrl } = config.directoryUrl ? await resolveDid(session.did) : session;
  requireAccount(session.did);
  if (hostUrl === session.hostUrl) return;
  endSessionIfElsewhere(session, hostUrl);
  throw new Error(`Your account has moved to ${hostUrl}, so nothing was changed.`);
}

/** Sends an authenticated request to the user's host. @param {string} nsid @param {RequestOptions} [options] */
export async function sendToHost(nsid, options) {
  try {
    return await currentHost.sendRequest(nsid, options);
  } catch (error) {
    await endSessionIfMoved(error);
    throw error;
  }
}

/** @param {string} nsid @param {RequestOptions} [options] */
export async function callHost(nsid, options) {
  return readJson(await sendToHost(nsid, options));
}
