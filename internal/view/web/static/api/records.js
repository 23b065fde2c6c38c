// Writes to the user's repository.

import { detectFacets } from './facets.js';
import { callHost, requireSession } from './session.js';
import { parseAtUri } from './syntax.js';
import { queryView } from './view.js';
import { retryWrite, writeRecord } from './writes.js';
import { hasErrorCode } from './xrpc.js';
/** @import { NewRecord } from './writes.js' */

const PROFILE_KEY = { collection: 'app.bsky.actor.profile', rkey: 'self' };

/** @param {string} uri @param {string} collection */
export async function deleteRecord(uri, collection) {
  const target = parseAtUri(uri);
  // The view supplies uri, and must not be able to turn "unlike" into the deletion of a post.
  if (target.did !== requireSession().did || target.collection !== collection) {
    throw new Error(`${uri} is not one of your ${collection} records.`);
  }
  await retryWrite(() => writeRecord('deleteRecord', { collection, rkey: target.rkey }));
}

/** Returns the URI of the user's like, repost or follow of subject. @param {string} collection @param {string | StrongRef} subject */
async function findOwnRecord(collection, subject) {
  if (typeof subject === 'string') return (await queryView('app.bsky.actor.getProfiles', { actors: subject })).profiles[0]?.viewer?.following;
  const { posts } = await queryView('app.bsky.feed.getPosts', { uris: subject.uri });
  return posts[0]?.viewer?.[collection.slice(collection.lastIndexOf('.') + 1)];
}

/**
 * Deletes the records that other devices made for the same subject as the one at deletedUri.
 * @param {string} deletedUri @param {string} collection @param {string | StrongRef} subject
 */
export async function deleteDuplicates(deletedUri, collection, subject) {
  const getTarget = (/** @type {string | StrongRef} */ value) => (typeof value === 'string' ? value : value.uri);
  for (let uri; (uri = await findOwnRecord(collection, subject)) && uri !== deletedUri; deletedUri = uri) {
    // The view must not be able to have the records of other subjects deleted.
    const { value } = await callHost('com.atproto.repo.getRecord', { parameters: { repo: requireSession().did, collection, rkey: parseAtUri(uri).rkey } });
    if (getTarget(value.subject) !== getTarget(subject)) throw new Error(`The view named ${uri}, which has another subject.`);
    await deleteRecord(uri, collection);
  }
}

/** @param {StrongRef} post */
export function getStrongRef({ uri, cid }) {
  return { uri, cid };
}

/** @param {Blob} blob @returns {Promise<BlobRef>} */
async function uploadBlob(blob) {
  return (await callHost('com.atproto.repo.uploadBlob', { input: blob, timeoutMs: 120_000 })).blob;
}

/** @param {Draft} draft */
async function buildEmbed({ images, quoted }) {
  const uploads = images.map(async ({ blob, alt, aspectRatio }) => ({ image: await uploadBlob(blob), alt, aspectRatio }));
  const media = images.length > 0 ? { $type: 'app.bsky.embed.images', images: await Promise.all(uploads) } : undefined;
  const record = quoted && { $type: 'app.bsky.embed.record', record: getStrongRef(quoted) };
  return media && record ? { $type: 'app.bsky.embed.recordWithMedia', media, record } : (media ?? record);
}

/** @param {NewRecord} post @param {Draft} draft */
export async function savePost(post, draft) {
  const { text, parent } = draft;
  const [facets, embed] = await Promise.all([detectFacets(text), buildEmbed(draft)]);
  const reply = parent && { root: getStrongRef(parent.record.reply?.root ?? parent), parent: getStrongRef(parent) };
  const langs = [navigator.language.split(/[-@]/)[0]];
  return post.save({ text, facets: facets.length > 0 ? facets : undefined, embed, reply, langs });
}

/** Returns the host's copy of the profile. @returns {Promise<{cid: string | null, value: Partial<Profile>}>} */
export async function getProfileRecord() {
  try {
    return await callHost('com.atproto.repo.getRecord', { parameters: { repo: requireSession().did, ...PROFILE_KEY } });
  } catch (error) {
    if (!hasErrorCode(error, 'RecordNotFound')) throw error;
    return { cid: null, value: {} };
  }
}

/**
 * Keeps the other fields of previous, and fails if the profile has changed since previous was read.
 * @param {Awaited<ReturnType<typeof getProfileRecord>>} previous
 * @param {{displayName: string, description: string, avatar?: Blob}} changes
 */
export async function updateProfile(previous, { avatar, ...texts }) {
  const record = { ...previous.value, $type: PROFILE_KEY.collection, ...texts, ...(avatar && { avatar: await uploadBlob(avatar) }) };
  await retryWrite(() => writeRecord('putRecord', { ...PROFILE_KEY, record, swapRecord: previous.cid }));
}
