// Writes to the user's repository.

import { detectFacets } from './facets.js';
import { callHost, recordWrite, requireSession } from './session.js';
import { POST_COLLECTION, parseAtUri } from './syntax.js';
import { hasErrorCode } from './xrpc.js';

const PROFILE_KEY = { collection: 'app.bsky.actor.profile', rkey: 'self' };

/** @param {string} method @param {object} input */
async function writeRecord(method, input) {
  const { did } = requireSession();
  const output = await callHost(`com.atproto.repo.${method}`, { input: { repo: did, ...input } });
  if (output.commit) recordWrite(did, output.commit.rev);
  return output;
}

/** Returns the new record's URI. @param {string} collection @param {object} fields @returns {Promise<string>} */
export async function createRecord(collection, fields) {
  const record = { $type: collection, createdAt: new Date().toISOString(), ...fields };
  return (await writeRecord('createRecord', { collection, record })).uri;
}

/** @param {string} uri @param {string} collection */
export async function deleteRecord(uri, collection) {
  const target = parseAtUri(uri);
  // The view supplies uri, and must not be able to turn "unlike" into the deletion of a post.
  if (target.did !== requireSession().did || target.collection !== collection) {
    throw new Error(`${uri} is not one of your ${collection} records.`);
  }
  await writeRecord('deleteRecord', { collection, rkey: target.rkey });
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

/** @param {Draft} draft */
export async function createPost(draft) {
  const { text, parent } = draft;
  const [facets, embed] = await Promise.all([detectFacets(text), buildEmbed(draft)]);
  const reply = parent && { root: getStrongRef(parent.record.reply?.root ?? parent), parent: getStrongRef(parent) };
  const langs = [navigator.language.split(/[-@]/)[0]];
  return createRecord(POST_COLLECTION, { text, facets: facets.length > 0 ? facets : undefined, embed, reply, langs });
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
  await writeRecord('putRecord', { ...PROFILE_KEY, record, swapRecord: previous.cid });
}
