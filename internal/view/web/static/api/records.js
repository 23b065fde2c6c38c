// Writes to the user's repository.

import { readCar } from '../proof/car.js';
import { decodeCbor } from '../proof/cbor.js';
import { findRecord as findRecordInTree } from '../proof/mst.js';
import { resolveDid } from './identity.js';
import { callHost, requireSession, sendToHost } from './session.js';
import { POST_COLLECTION, generateTid, namesList, parseAtUri } from './syntax.js';
import { queryView } from './view.js';
import { retryWrite, writeRecord } from './writes.js';
import { callXrpc, hasErrorCode, iteratePages } from './xrpc.js';

export const POLL_COLLECTION = 'social.mumble.poll.poll';
/** @type {Record<Relation, string>} The collection of each. */
export const RELATIONS = { like: 'app.bsky.feed.like', repost: 'app.bsky.feed.repost', following: 'app.bsky.graph.follow', blocking: 'app.bsky.graph.block' };
const PROFILE_KEY = { collection: 'app.bsky.actor.profile', rkey: 'self' };
const MAX_PROFILE_ATTEMPTS = 5;

/** @type {string | undefined} A repeated save reuses it, which invalidates the delayed requests of the failed one. */
let unconfirmedProfileRequestId;

/** @param {string} uri @param {string} collection */
export async function deleteRecord(uri, collection) {
  const target = parseAtUri(uri);
  // The view supplies uri, and must not be able to turn "unlike" into the deletion of a post.
  if (target.did !== requireSession().did || target.collection !== collection) {
    throw new Error(`${uri} is not one of your ${collection} records.`);
  }
  const requestId = generateTid();
  await retryWrite(() => writeRecord('deleteRecord', { repo: target.did, collection, rkey: target.rkey }, requestId));
}

/** The poll is first, so that the post stays for another attempt. @param {Post} post */
export async function deletePostAndPoll({ uri, record: { pollUri } }) {
  const { did, rkey } = parseAtUri(uri);
  if (pollUri === `at://${did}/${POLL_COLLECTION}/${rkey}`) await deleteRecord(pollUri, POLL_COLLECTION);
  await deleteRecord(uri, POST_COLLECTION);
}

/** Returns the host's copy of one of the user's records. @param {{collection: string, rkey: string}} key @returns {Promise<{cid: string, value: any} | undefined>} */
export async function findRecord(key) {
  try {
    return await callHost('com.atproto.repo.getRecord', { parameters: { repo: requireSession().did, ...key } });
  } catch (error) {
    if (!hasErrorCode(error, 'RecordNotFound')) throw error;
  }
}

/** Returns the URI of the user's record about subject, and throws if the view cannot tell. @param {Relation} relation @param {string | StrongRef} subject */
async function findOwnRecord(relation, subject) {
  const [nsid, parameters] = typeof subject === 'string' ? ['app.bsky.actor.getProfiles', { actors: subject }] : ['app.bsky.feed.getPosts', { uris: subject.uri }];
  const output = await queryView(nsid, parameters, undefined, { allowsStaleRead: false });
  const [item] = output.profiles ?? output.posts;
  if (!item) throw new Error(`${nsid} omitted the subject.`);
  const uri = item.viewer?.[relation];
  return namesList(uri) ? undefined : uri;
}

/** Reads the whole collection from the host. @param {string} collection @param {(value: any) => boolean} isMatch */
export async function deleteMatchingRecords(collection, isMatch) {
  const repo = requireSession().did;
  for await (const { records, takendown = [] } of iteratePages((cursor) => callHost('com.atproto.repo.listRecords', { parameters: { repo, collection, cursor, limit: 100 } }))) {
    for (const record of records) if (isMatch(record.value)) await deleteRecord(record.uri, collection);
    for (const uri of takendown) {
      const record = await findHiddenRecord(collection, parseAtUri(uri).rkey);
      if (record && isMatch(record.value)) await deleteRecord(uri, collection);
    }
  }
}

/** Is findRecord for a record that the host has taken down. Only its proof has its content. @param {string} collection @param {string} rkey */
async function findHiddenRecord(collection, rkey) {
  const response = await sendToHost('com.atproto.sync.getRecord', { parameters: { did: requireSession().did, collection, rkey } });
  const proof = await readCar(new Uint8Array(await response.arrayBuffer()));
  const { cid } = findRecordInTree(proof, decodeCbor(proof.getBlock(proof.rootCid)).data, `${collection}/${rkey}`);
  return cid ? { value: decodeCbor(proof.getBlock(cid)) } : undefined;
}

/** With more taken-down records than this, an undo lists their collection instead of reading each. */
const MAX_TAKEDOWN_READS = 20;

/** Is deleteMatchingRecords for the records that the view omits. @param {string} collection @param {(value: any) => boolean} isMatch */
async function deleteTakenDownRecords(collection, isMatch) {
  const { did } = requireSession();
  const parameters = { did, collection, limit: MAX_TAKEDOWN_READS + 1 };
  const { records, cursor } = await queryView('social.mumble.view.listTakedownPaths', parameters, undefined, { allowsStaleRead: false }).catch(() => ({}));
  if (!records || cursor || records.length > MAX_TAKEDOWN_READS) return deleteMatchingRecords(collection, isMatch);
  for (const { path } of records) {
    const uri = `at://${did}/${path}`;
    const { rkey } = parseAtUri(uri);
    const record = await findRecord({ collection, rkey }).catch((error) => {
      if (!hasErrorCode(error, 'RecordTakendown')) throw error;
      return findHiddenRecord(collection, rkey);
    });
    if (record && isMatch(record.value)) await deleteRecord(uri, collection);
  }
}

/**
 * Deletes the records that other devices made for the same subject as the one at deletedUri.
 * @param {string} deletedUri @param {Relation} relation @param {string | StrongRef} subject
 */
export async function deleteDuplicates(deletedUri, relation, subject) {
  const collection = RELATIONS[relation];
  const getTarget = (/** @type {string | StrongRef | undefined} */ value) => (typeof value === 'string' ? value : value?.uri);
  const isMatch = (/** @type {any} */ value) => getTarget(value.subject) === getTarget(subject);
  for (let uri; (uri = await findOwnRecord(relation, subject).catch(() => deletedUri)); deletedUri = uri) {
    if (uri === deletedUri) return deleteMatchingRecords(collection, isMatch); // The view lags or fails, so only the host knows the others.
    // The view must not be able to have the records of other subjects deleted.
    const record = await findRecord({ collection, rkey: parseAtUri(uri).rkey });
    if (record && !isMatch(record.value)) throw new Error(`The view named ${uri}, which has another subject.`);
    await deleteRecord(uri, collection);
  }
  await deleteTakenDownRecords(collection, isMatch);
}

/** @param {StrongRef} post */
export function getStrongRef({ uri, cid }) {
  return { uri, cid };
}

/** @param {Blob} blob @returns {Promise<BlobRef>} */
async function uploadBlob(blob) {
  return (await callHost('com.atproto.repo.uploadBlob', { input: blob, timeoutMs: 10 * 60_000 })).blob;
}

/** @param {Attachment[]} attachments */
async function buildMedia(attachments) {
  const [{ blob, alt }] = attachments;
  if (blob.type.startsWith('video/')) return { $type: 'app.bsky.embed.video', video: await uploadBlob(blob), alt };
  const uploads = attachments.map(async ({ blob, alt, aspectRatio }) => ({ image: await uploadBlob(blob), alt, aspectRatio }));
  return { $type: 'app.bsky.embed.images', images: await Promise.all(uploads) };
}

/** @param {Draft} draft */
async function buildEmbed({ attachments, quoted }) {
  const media = attachments.length > 0 ? await buildMedia(attachments) : undefined;
  const record = quoted && { $type: 'app.bsky.embed.record', record: getStrongRef(quoted) };
  return media && record ? { $type: 'app.bsky.embed.recordWithMedia', media, record } : (media ?? record);
}

/** Uploads the attachments. @param {Draft} draft @param {Facet[]} facets */
export async function buildPostFields(draft, facets) {
  const { text, parent } = draft;
  const embed = await buildEmbed(draft);
  const reply = parent && { root: getStrongRef(parent.record.reply?.root ?? parent), parent: getStrongRef(parent) };
  const langs = [navigator.language.split(/[-@]/)[0]];
  return { text, facets: facets.length > 0 ? facets : undefined, embed, reply, langs };
}

/** Returns the host's copy of the profile. @returns {Promise<{cid: string | null, value: Partial<Profile>}>} */
export async function getProfileRecord() {
  return (await findRecord(PROFILE_KEY)) ?? { cid: null, value: {} };
}

/** Keeps every other field, also one that another device has just changed. @param {Partial<Profile>} texts @param {Blob | null} [avatar] Null removes it. */
export async function updateProfile(texts, avatar) {
  const repo = requireSession().did;
  const changes = { ...texts, ...(avatar !== undefined && { avatar: avatar ? await uploadBlob(avatar) : undefined }) };
  const storageKey = `mumble.profileRequestId ${repo}`; // The ID must outlive a reload.
  unconfirmedProfileRequestId ??= localStorage.getItem(storageKey) ?? undefined;
  for (let attemptCount = 0; attemptCount < MAX_PROFILE_ATTEMPTS; attemptCount++) {
    const { cid, value } = await retryWrite(getProfileRecord);
    // The host recognizes a retry only if its record is the same too.
    const input = { repo, ...PROFILE_KEY, record: { ...value, $type: PROFILE_KEY.collection, ...changes }, swapRecord: cid };
    const isReused = unconfirmedProfileRequestId !== undefined;
    const requestId = (unconfirmedProfileRequestId ??= generateTid());
    localStorage.setItem(storageKey, requestId);
    try {
      const { unchanged } = await retryWrite(() => writeRecord('putRecord', input, requestId));
      unconfirmedProfileRequestId = undefined;
      localStorage.removeItem(storageKey);
      // Otherwise the host may have executed the failed save, and another device may have replaced it since.
      if (!isReused || !unchanged) return;
    } catch (error) {
      if (hasErrorCode(error, 'RequestHistoryLost')) unconfirmedProfileRequestId = undefined; // The user has just asked for this save.
      else if (!hasErrorCode(error, 'InvalidSwap')) throw error;
    }
  }
  throw new Error('Your profile kept changing on another device. Try again.');
}

/** Searches the author's latest polls, for a post that does not name its own. @param {Post} post @returns {Promise<string>} */
export async function findPollUri({ uri, author }) {
  const parameters = { repo: author.did, collection: POLL_COLLECTION, limit: 100 };
  /** @type {{records: {uri: string, value: {post?: string}}[]}} */
  const { records } = await callXrpc((await resolveDid(author.did)).hostUrl, 'com.atproto.repo.listRecords', { parameters });
  const poll = records.find(({ value }) => value.post === uri);
  if (!poll) throw new Error("It is not among the author's latest polls.");
  return poll.uri;
}
