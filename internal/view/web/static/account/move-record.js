// What this browser knows of an account's move. Unlike the session at the new host, it outlives a sign-out.

import { requireSession } from '../api/session.js';

/**
 * @typedef {object} MoveRecord
 * @property {string} hostUrl The new host.
 * @property {boolean} [isBegun] Whether the account exists there.
 * @property {string} [sourceHandle] The handle that the account had when it got its handle there.
 */

const formatKey = () => `mumble.move ${requireSession().did}`;

/** @returns {MoveRecord | undefined} */
export function readMoveRecord() {
  const record = JSON.parse(localStorage.getItem(formatKey()) ?? 'null');
  return record && record.hostUrl !== requireSession().hostUrl ? record : undefined;
}

/** @param {MoveRecord | undefined} record */
export function storeMoveRecord(record) {
  if (record) localStorage.setItem(formatKey(), JSON.stringify(record));
  else localStorage.removeItem(formatKey());
  dispatchEvent(new Event('movechange'));
}
