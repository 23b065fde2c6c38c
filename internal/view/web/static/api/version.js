// Orders the requests that have no request ID. Each one advances migrationVersion, which invalidates every earlier one.

import { callHost, requireAccount, requireSession } from './session.js';
import { hasErrorCode } from './xrpc.js';

const MAX_ATTEMPTS = 10;
/** The upper bound of the random delay grows by this after each conflict. */
const BACKOFF_STEP_MS = 100;
/** With these, a host refuses checkAccountStatus to this session, or lacks the method. */
const REFUSAL_STATUSES = [400, 403, 404, 501];

/** @type {Promise<unknown>} */
let lastWrite = Promise.resolve();

/** A standard host has no migrationVersion. @param {string} [migrationVersion] @returns {Record<string, string>} */
export function formatVersionHeader(migrationVersion) {
  return migrationVersion ? { 'Mumble-Expected-Version': migrationVersion } : {};
}

/**
 * Calls write with the header of the current version, and again after InvalidSwap. Calls would invalidate each other, so they
 * run one at a time, and write must not make one. Only a secure page can also exclude other tabs.
 * @template T @param {(headers: Record<string, string>) => Promise<T>} write @returns {Promise<T>}
 */
export async function writeInOrder(write) {
  const { did } = requireSession();
  const writeAsSameAccount = () => writeWithVersion((headers) => {
    requireAccount(did);
    return write(headers);
  });
  const writeExclusively = async () => (isSecureContext ? navigator.locks.request('mumble.preferences', writeAsSameAccount) : writeAsSameAccount());
  return (lastWrite = lastWrite.then(writeExclusively, writeExclusively));
}

/** @template T @param {(headers: Record<string, string>) => Promise<T>} write @returns {Promise<T>} */
async function writeWithVersion(write) {
  for (let attemptCount = 1; ; attemptCount++) {
    // With versionOnly, a Mumble host answers without the directory.
    const { migrationVersion } = await callHost('com.atproto.server.checkAccountStatus', { parameters: { versionOnly: 'true' } }).catch((error) => {
      if (!REFUSAL_STATUSES.includes(error.status)) throw error;
      return {};
    });
    try {
      return await write(formatVersionHeader(migrationVersion));
    } catch (error) {
      if (!hasErrorCode(error, 'InvalidSwap') || attemptCount === MAX_ATTEMPTS) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, Math.random() * attemptCount * BACKOFF_STEP_MS));
  }
}
