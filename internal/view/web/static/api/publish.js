// Creates a post, and its poll in the same commit. It only creates, so it cannot replace a post that has the key.

import { POLL_COLLECTION, buildPostFields, findRecord } from './records.js';
import { POST_COLLECTION } from './syntax.js';
import { describeUnknownOutcome, retryWrite, writeRecord } from './writes.js';
import { XrpcError } from './xrpc.js';

/** The CID of an empty tree, which no commit has. */
const UNMATCHABLE_COMMIT = 'bafyreie5737gdxlw5i64vzichcalba3z2v5n6icifvx5xytvske7mr3hpm';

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

/** @param {{$type: string}[]} records @param {string} repo @param {string} rkey @param {string} [swapCommit] */
function sendRecords(records, repo, rkey, swapCommit) {
  const writes = records.map((value) => ({ $type: 'com.atproto.repo.applyWrites#create', collection: value.$type, rkey, value }));
  return records.length > 1
    ? writeRecord('applyWrites', { repo, writes, swapCommit }, rkey)
    : writeRecord('createRecord', { repo, collection: POST_COLLECTION, rkey, record: records[0], swapCommit }, rkey);
}

/**
 * Whether a Mumble host has created records, even if they have been deleted since. It repeats the request with a
 * condition that always fails, which the host skips for an executed request ID.
 * @param {{$type: string}[]} records @param {string} repo @param {string} rkey
 */
export async function hasCreatedRecords(records, repo, rkey) {
  try {
    await retryWrite(() => sendRecords(records, repo, rkey, UNMATCHABLE_COMMIT));
    return true;
  } catch (error) {
    if (!(error instanceof XrpcError && [400, 413].includes(error.status))) throw error;
    return error.code === 'BlobNotFound'; // The deletion of a post deletes its blobs.
  }
}

/** @param {{$type: string}[]} records @param {string} repo @param {string} rkey @returns {Promise<PublicationOutcome>} */
async function createRecords(records, repo, rkey) {
  try {
    const { commit, unchanged } = await sendRecords(records, repo, rkey);
    if (commit && !unchanged) return 'published';
  } catch (error) {
    // Hosts have no common error for a key that is taken.
    const outcome = error instanceof XrpcError ? await compareWithHost(records, rkey).catch(() => undefined) : undefined;
    if (!outcome || outcome === 'deleted') throw error;
    return outcome;
  }
  return compareWithHost(records, rkey);
}

/**
 * @param {Draft} draft @param {{repo: string, rkey: string, createdAt: string}} attempt Equal for the repetitions of a draft.
 * @param {(records: {$type: string}[]) => void} observeRecords Called before they are sent.
 */
export async function publishPost(draft, { repo, rkey, createdAt }, observeRecords) {
  const [uri, pollUri] = [POST_COLLECTION, POLL_COLLECTION].map((collection) => `at://${repo}/${collection}/${rkey}`);
  const post = { $type: POST_COLLECTION, createdAt, ...(await buildPostFields(draft)), pollUri: draft.pollOptions && pollUri };
  const polls = draft.pollOptions ? [{ $type: POLL_COLLECTION, createdAt, post: uri, options: draft.pollOptions }] : [];
  observeRecords([post, ...polls]);
  return { uri, outcome: await retryWrite(() => createRecords([post, ...polls], repo, rkey)).catch(describeUnknownOutcome) };
}
