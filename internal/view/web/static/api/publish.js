// Creates a post, and its poll in the same commit. It only creates, so it cannot replace a post that has the key.
// A request has a swapCommit, so any later commit invalidates a delayed one. Under contention it has the
// migrationVersion instead, which an edited draft advances first.

import { advanceVersion } from './preferences.js';
import { POLL_COLLECTION, findRecord } from './records.js';
import { callHost } from './session.js';
import { POST_COLLECTION } from './syntax.js';
import { writeInOrder } from './version.js';
import { checkNotWithdrawn } from './withdrawals.js';
import { describeUnknownOutcome, retryWrite, writeRecord } from './writes.js';
import { XrpcError, hasErrorCode } from './xrpc.js';

/** After this many conflicts swapCommit is omitted, so that another app's writes cannot starve a post. */
const MAX_SWAP_ATTEMPTS = 3;

/** @typedef {{swapCommit?: string, headers?: Record<string, string>}} Precondition */

/** Returns the JSON of record without its time, and with sorted keys. @param {object | undefined} record */
function formatContent(record) {
  const sortKeys = (/** @type {string} */ _, /** @type {any} */ value) =>
    (value?.constructor === Object ? Object.fromEntries(Object.entries(value).sort(([first], [second]) => (first < second ? -1 : 1))) : value);
  return JSON.stringify({ ...record, createdAt: undefined, langs: undefined }, sortKeys);
}

/** @param {{$type: string}[]} records @param {string} rkey @returns {Promise<PublicationOutcome>} */
async function compareWithHost(records, rkey) {
  const stored = await Promise.all(records.map(async ({ $type }) => (await findRecord({ collection: $type, rkey }))?.value));
  if (!stored[0]) return 'deleted';
  return records.every((record, index) => formatContent(record) === formatContent(stored[index])) ? 'published' : 'different';
}

/** @param {{$type: string}[]} records @param {string} repo @param {string} rkey @param {Precondition} precondition */
function sendRecords(records, repo, rkey, { swapCommit, headers }) {
  const writes = records.map((value) => ({ $type: 'com.atproto.repo.applyWrites#create', collection: value.$type, rkey, value }));
  return records.length > 1
    ? writeRecord('applyWrites', { repo, writes, swapCommit }, rkey, headers)
    : writeRecord('createRecord', { repo, collection: POST_COLLECTION, rkey, record: records[0], swapCommit }, rkey, headers);
}

/** @typedef {{repo: string, rkey: string, createdAt: string, formerKeys: string[]}} Attempt formerKeys are those of the draft's earlier versions. */

/** @param {{$type: string}[]} records @param {Attempt} attempt @returns {Promise<PublicationOutcome>} */
async function createRecordsInOrder(records, { repo, rkey, formerKeys }) {
  const createUnlessPublished = async (/** @type {Precondition} */ precondition) => {
    const formerPosts = await Promise.all(formerKeys.map((formerKey) => findRecord({ collection: POST_COLLECTION, rkey: formerKey })));
    checkNotWithdrawn(repo, rkey);
    return formerPosts.some(Boolean) ? 'different' : createRecords(records, repo, rkey, precondition);
  };
  if (formerKeys.length > 0) await advanceVersion();
  for (let attemptCount = 0; attemptCount < MAX_SWAP_ATTEMPTS; attemptCount++) {
    const { cid } = await callHost('com.atproto.sync.getLatestCommit', { parameters: { did: repo } });
    try {
      return await createUnlessPublished({ swapCommit: cid });
    } catch (error) {
      if (!hasErrorCode(error, 'InvalidSwap')) throw error;
    }
  }
  return writeInOrder((headers) => createUnlessPublished({ headers }));
}

/** @param {{$type: string}[]} records @param {string} repo @param {string} rkey @param {Precondition} precondition @returns {Promise<PublicationOutcome>} */
async function createRecords(records, repo, rkey, precondition) {
  try {
    const { commit, unchanged } = await sendRecords(records, repo, rkey, precondition);
    if (commit && !unchanged) return 'published';
  } catch (error) {
    // Hosts have no common error for a key that is taken.
    const outcome = error instanceof XrpcError ? await compareWithHost(records, rkey).catch(() => undefined) : undefined;
    if (!outcome || outcome === 'deleted') throw error;
    return outcome;
  }
  return compareWithHost(records, rkey);
}

/** @param {Draft} draft @param {object} postFields @param {Attempt} attempt Equal for the repetitions of a draft. */
export async function publishPost(draft, postFields, attempt) {
  const { repo, rkey, createdAt } = attempt;
  const [uri, pollUri] = [POST_COLLECTION, POLL_COLLECTION].map((collection) => `at://${repo}/${collection}/${rkey}`);
  const post = { $type: POST_COLLECTION, createdAt, ...postFields, pollUri: draft.pollOptions && pollUri };
  const polls = draft.pollOptions ? [{ $type: POLL_COLLECTION, createdAt, post: uri, options: draft.pollOptions }] : [];
  return { uri, outcome: await retryWrite(() => createRecordsInOrder([post, ...polls], attempt)).catch(describeUnknownOutcome) };
}
