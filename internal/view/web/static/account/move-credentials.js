// Carries the handle and the email address through a move.

import { resolveDid } from '../api/identity.js';
import { callHost, currentHost, destinationHost, requireSession } from '../api/session.js';
import { XrpcError, callXrpc } from '../api/xrpc.js';
import { readMoveRecord, storeMoveRecord } from './move-record.js';

/** Returns the name that the new host puts under its domain, or else a whole domain of the user's own. @param {string} handle */
export async function removeHostDomain(handle) {
  const { availableUserDomains } = await callXrpc(requireSession().hostUrl, 'com.atproto.server.describeServer');
  return availableUserDomains.some((/** @type {string} */ domain) => handle.endsWith(domain)) ? handle.split('.')[0] : handle;
}

/** Returns the handle to request at the new host, if the account's own has changed since it got its handle there. */
async function findHandleChange() {
  const { did, hostUrl } = destinationHost.requireSession();
  const [[sourceHandle], record] = [(await resolveDid(did)).handles, readMoveRecord()];
  if (!sourceHandle || (record?.hostUrl === hostUrl && record.sourceHandle === sourceHandle)) return undefined;
  const [name, { availableUserDomains: [domain = ''] }] = await Promise.all([removeHostDomain(sourceHandle), callXrpc(hostUrl, 'com.atproto.server.describeServer')]);
  return { hostUrl, sourceHandle, handle: name.includes('.') ? name : name + domain };
}

/** Repeats at the new host a change of the handle since the sign-up there. A refusal only adds a warning, so that it cannot stop the move. */
export async function copyHandleChange() {
  const change = await findHandleChange();
  if (!change) return;
  const { hostUrl, sourceHandle, handle } = change;
  try {
    await destinationHost.callMethod('com.atproto.identity.updateHandle', { input: { handle } });
    destinationHost.updateSession({ refusedHandle: undefined });
  } catch (error) {
    if (!(error instanceof XrpcError && error.status === 400)) throw error;
    destinationHost.updateSession({ refusedHandle: handle });
  }
  storeMoveRecord({ hostUrl, sourceHandle, isBegun: true });
}

/** Returns undefined if the account has no address, or if the session may not read it. @returns {Promise<string | undefined>} */
export async function fetchEmail() {
  return (await callHost('com.atproto.server.getSession')).email;
}

/** Says which handle and email address the account has at the new host. @param {number} sourceTimeoutMs @param {boolean} [isUnsigned] Whether copyHandleChange will run again. */
export async function describeCredentials(sourceTimeoutMs, isUnsigned) {
  const change = isUnsigned ? await findHandleChange() : undefined;
  const [{ handle, email }, source] = await Promise.all([
    destinationHost.callMethod('com.atproto.server.getSession'),
    currentHost.callMethod('com.atproto.server.getSession', { timeoutMs: sourceTimeoutMs }).catch(() => ({})),
  ]);
  const { refusedHandle } = destinationHost.requireSession();
  const handleText = change && change.handle !== handle
    ? `Your handle there is @${change.handle}. If that host refuses it, you get @${handle}.`
    : `Your handle there is @${handle}${refusedHandle ? `, because that host refused @${refusedHandle}` : ''}.`;
  if (!email) return `${handleText} That host has no email address for you, so it cannot reset your password until you add one on its account page.`;
  return `${handleText} Password resets go to ${email}${source.email && source.email !== email ? `, not to ${source.email}` : ''}.`;
}
