// A restore or a recovery signs older content at a higher revision, so a higher revision does not show that the account has
// the writes of a lower one. See journal/decisions/no-command-destroys-the-last-copy.md.

import { fetchHistory } from '../api/identity.js';
import { requireSession } from '../api/session.js';
import { addToTid } from '../api/syntax.js';
import { XrpcError, callXrpc } from '../api/xrpc.js';
import { readCar } from '../proof/car.js';
import { verifyCommit } from '../proof/verify.js';
/** @import { HostClient } from '../api/host-client.js' */
/** @typedef {{first: string, last: string}} RevRange */

/** @param {RevRange} range @param {string} rev */
const containsRev = ({ first, last }, rev) => first <= rev && rev <= last;

/** Returns the ranges of revisions that restores and moves have lost. A standard host reports none. @returns {Promise<RevRange[]>} */
export async function fetchLostRevs() {
  const { did, hostUrl } = requireSession();
  const { heads: [{ lostRevs = [], lastImport } = {}] = [] } = await callXrpc(hostUrl, 'social.mumble.sync.getHeads', { input: { dids: [did] } }).catch((error) => {
    if (error instanceof XrpcError && [400, 401, 404, 405, 501].includes(error.status)) return {};
    throw error;
  });
  if (!lastImport) return lostRevs;
  // The import of a lost revision has brought back the earlier ones of its range.
  const first = addToTid(lastImport.rev, 1n);
  return [...lostRevs.map((/** @type {RevRange} */ range) => (containsRev(range, lastImport.rev) ? { ...range, first } : range)), { first, last: addToTid(lastImport.nextRev, -1n) }];
}

/** Returns the signed head of the copy at host. Any record's proof has it, even that of an absent one. @param {HostClient} host */
async function fetchCommitBlock(host) {
  const parameters = { did: requireSession().did, collection: 'app.bsky.actor.profile', rkey: 'self' };
  const response = await host.sendRequest('com.atproto.sync.getRecord', { parameters });
  const proof = await readCar(new Uint8Array(await response.arrayBuffer()));
  return proof.getBlock(proof.rootCid);
}

/**
 * Whether a move, after the epoch that signed the copy at host, has kept a revision below rev. No range covers the writes that
 * a former host acknowledged after the new host's activation.
 * @param {HostClient} host @param {string} rev
 */
async function isLostInMove(host, rev) {
  const { did } = requireSession();
  const history = did.startsWith('did:plc:') ? await fetchHistory(did) : [];
  if (!history.some(({ keptRev }) => keptRev && keptRev < rev)) return false;
  const block = await fetchCommitBlock(host);
  let [isAfterSigner, isLost] = [false, false];
  for (const [index, { signingKey = '', keptRev, hasOwnKeptRev }] of history.entries()) {
    if (isAfterSigner && keptRev && (hasOwnKeptRev || keptRev !== history[index - 1].keptRev)) isLost = keptRev < rev || (isLost && keptRev !== rev);
    const isSigner = await verifyCommit(block, { did, signingKey: signingKey.replace('did:key:', '') }).then(() => true, () => false);
    if (isSigner) [isAfterSigner, isLost] = [true, false];
  }
  return isLost;
}

/** Whether the account lacks writes of the copy at another host, whose revision is rev. @param {HostClient} host @param {string} rev */
export async function hasLostWrites(host, rev) {
  return (await fetchLostRevs()).some((range) => containsRev(range, rev)) || isLostInMove(host, rev);
}
