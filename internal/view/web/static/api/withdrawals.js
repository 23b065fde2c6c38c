// Withdraws the requests of a discarded draft. A withdrawal is stored, so it stops the submissions of every tab, and
// outlives a host that hangs for longer than the page is open.

import { advanceVersion } from './preferences.js';
import { POLL_COLLECTION, deleteRecord, findRecord } from './records.js';
import { getSession } from './session.js';
import { POST_COLLECTION } from './syntax.js';
import { writeRecord } from './writes.js';

/** No submission lasts this long, so a completed withdrawal is then removed. */
const WITHDRAWAL_LIFETIME_MS = 24 * 60 * 60_000;

/** @typedef {{timeMs: number, deletesPost: boolean, isComplete?: boolean}} Withdrawal */

/** @param {string} did @param {string} rkey */
const formatKey = (did, rkey) => `mumble.withdrawal ${did} ${rkey}`;

/** @param {string} did @param {string} rkey */
export function checkNotWithdrawn(did, rkey) {
  if (localStorage.getItem(formatKey(did, rkey))) throw new Error('This draft was discarded in another tab. Select Post to publish it all the same.');
}

/** @param {string} did @param {string} rkey */
export function cancelWithdrawal(did, rkey) {
  localStorage.removeItem(formatKey(did, rkey));
}

/** @param {string} did @param {string} rkey @param {boolean} deletesPost Whether to delete the post if a request has arrived first. */
export function storeWithdrawal(did, rkey, deletesPost) {
  localStorage.setItem(formatKey(did, rkey), JSON.stringify({ timeMs: Date.now(), deletesPost }));
  completeWithdrawals();
}

/** @param {string} repo @param {string} rkey @param {Withdrawal} withdrawal */
async function completeWithdrawal(repo, rkey, withdrawal) {
  const isCanceled = () => !localStorage.getItem(formatKey(repo, rkey));
  // A request has a swapCommit or a version, and these two invalidate both.
  await writeRecord('applyWrites', { repo, writes: [] });
  await advanceVersion();
  for (const collection of withdrawal.deletesPost ? [POLL_COLLECTION, POST_COLLECTION] : []) {
    if ((await findRecord({ collection, rkey })) && !isCanceled()) await deleteRecord(`at://${repo}/${collection}/${rkey}`, collection);
  }
  if (!isCanceled()) localStorage.setItem(formatKey(repo, rkey), JSON.stringify({ ...withdrawal, isComplete: true }));
}

/** After a failure, the next call tries again. */
export async function completeWithdrawals() {
  const did = getSession()?.did ?? '';
  const prefix = formatKey(did, '');
  for (const [key, text] of Object.entries(localStorage).filter(([key]) => key.startsWith(prefix))) {
    /** @type {Withdrawal} */
    const withdrawal = JSON.parse(text);
    if (!withdrawal.isComplete) await completeWithdrawal(did, key.slice(prefix.length), withdrawal).catch(() => {});
    else if (Date.now() - withdrawal.timeMs > WITHDRAWAL_LIFETIME_MS) localStorage.removeItem(key);
  }
}
