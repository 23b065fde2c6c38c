// Downloads of the account's data. A backup is a tar file with the layout that `mumble account migrate --from-backup` reads.

import { config } from '../api/config.js';
import { resolveDid } from '../api/identity.js';
import { callHost, requireCurrentHost, requireSession, sendToHost } from '../api/session.js';
import { XrpcError, hasErrorCode, iteratePages, sendXrpc } from '../api/xrpc.js';
import { computeSha256, formatCid } from '../proof/encoding.js';
import { fetchLostRevs } from './lost-writes.js';

export const TRANSFER_TIMEOUT_MS = 10 * 60_000;
/** CID version 1, the raw codec, and a SHA-256 digest of 32 bytes. */
const BLOB_CID_PREFIX = [0x01, 0x55, 0x12, 0x20];
const TAR_BLOCK_BYTES = 512;
const MAX_BACKUP_ATTEMPTS = 3;

async function findCurrentHost() {
  const { did, hostUrl } = requireSession();
  return config.directoryUrl ? (await resolveDid(did)).hostUrl : hostUrl;
}

/** The type is fixed, because a blob URL has this page's origin and the host must not choose HTML. @param {Response} response */
export async function readRepository(response) {
  return new Blob([await response.blob()], { type: 'application/vnd.ipld.car' });
}

/** A former host gives its outdated copy only to the owner, so the session is used only at the host that the directory names. */
export async function fetchRepository() {
  const { did, hostUrl } = requireSession();
  const currentHostUrl = await findCurrentHost();
  const [nsid, options] = ['com.atproto.sync.getRepo', { parameters: { did }, timeoutMs: TRANSFER_TIMEOUT_MS }];
  return readRepository(await (config.directoryUrl && currentHostUrl === hostUrl ? sendToHost(nsid, options) : sendXrpc(currentHostUrl, nsid, options)));
}

/** Returns undefined if the host lacks the blob, or delivers other content. @param {string} cid @param {'true'} [unreferenced] */
export async function fetchBlob(cid, unreferenced) {
  try {
    const blob = await (await sendToHost('com.atproto.sync.getBlob', { parameters: { did: requireSession().did, cid, unreferenced }, timeoutMs: TRANSFER_TIMEOUT_MS })).blob();
    const digest = await computeSha256(new Uint8Array(await blob.arrayBuffer()));
    return formatCid(Uint8Array.of(...BLOB_CID_PREFIX, ...digest)) === cid ? blob : undefined;
  } catch (error) {
    // The reference host has no error code for the case.
    if (!hasErrorCode(error, 'BlobNotFound', 'BlobTakendown') && !(error instanceof XrpcError && error.serverMessage === 'Blob not found')) throw error;
  }
}

/** Returns a ustar header, the content and its padding. @param {string} name @param {Blob} content @returns {BlobPart[]} */
function encodeTarEntry(name, content) {
  const header = new Uint8Array(TAR_BLOCK_BYTES);
  const writeField = (/** @type {number} */ offset, /** @type {string} */ text) => header.set(new TextEncoder().encode(text), offset);
  const formatOctal = (/** @type {number} */ value, /** @type {number} */ digitCount) => value.toString(8).padStart(digitCount, '0');
  const offsets = { name: 0, mode: 100, size: 124, modifiedAt: 136, checksum: 148, type: 156, magic: 257 };
  writeField(offsets.name, name);
  writeField(offsets.mode, '0000600');
  writeField(offsets.size, formatOctal(content.size, 11));
  writeField(offsets.modifiedAt, formatOctal(Math.floor(Date.now() / 1000), 11));
  writeField(offsets.checksum, ' '.repeat(8));
  writeField(offsets.type, '0');
  writeField(offsets.magic, 'ustar\x0000');
  writeField(offsets.checksum, `${formatOctal(header.reduce((sum, byte) => sum + byte), 6)}\0`);
  return [header, content, new Uint8Array(-content.size & (TAR_BLOCK_BYTES - 1))];
}

/** Returns the CIDs that records name and the host lacks, which a Mumble host omits from listBlobs. */
async function listMissingBlobs() {
  /** @type {string[]} */
  const cids = [];
  try {
    for await (const { blobs } of iteratePages((cursor) => callHost('com.atproto.repo.listMissingBlobs', { parameters: { cursor } }))) {
      for (const { cid } of blobs) cids.push(cid);
    }
  } catch (error) {
    // The reference host refuses this after a takedown, but its listBlobs includes the missing ones.
    if (!hasErrorCode(error, 'AccountTakedown', 'InvalidToken', 'MethodNotImplemented')) throw error;
  }
  return cids;
}

/** Returns an export and the CIDs of the blobs at the same revision. */
async function fetchRepositoryAndBlobList() {
  const parameters = { did: requireSession().did };
  const fetchRevision = async () => (await callHost('com.atproto.sync.getLatestCommit', { parameters })).rev;
  for (let attemptCount = 0; attemptCount < MAX_BACKUP_ATTEMPTS; attemptCount++) {
    const [rev, repository] = [await fetchRevision(), await fetchRepository()];
    const cids = await listMissingBlobs();
    for await (const page of iteratePages((cursor) => callHost('com.atproto.sync.listBlobs', { parameters: { ...parameters, cursor } }))) cids.push(...page.cids);
    if ((await fetchRevision()) === rev) return { repository, cids: [...new Set(cids)] };
  }
  throw new Error('Your account kept changing during the backup. Try again.');
}

async function isDeactivated() {
  const { status } = await callHost('com.atproto.sync.getRepoStatus', { parameters: { did: requireSession().did } }).catch(() => ({ status: 'unknown' }));
  if (!status || status === 'deactivated') return Boolean(status);
  try { // Another status, such as a takedown, hides a deactivation.
    const { activated, lacksCommits } = await callHost('com.atproto.server.checkAccountStatus');
    // Only a Mumble host has lacksCommits. A standard one reports every takedown as activated=false.
    if (lacksCommits === undefined && ['takendown', 'suspended'].includes(status)) return false;
    return !activated && !lacksCommits;
  } catch (error) {
    if (!hasErrorCode(error, 'AccountTakedown', 'InvalidToken')) throw error;
    return false;
  }
}

/** @param {ProgressListener} reportProgress */
export async function createBackup(reportProgress) {
  await requireCurrentHost();
  reportProgress('Downloading the repository');
  const { repository, cids } = await fetchRepositoryAndBlobList();
  const files = new Map([
    ['repo.car', repository],
    ['preferences.json', new Blob([JSON.stringify(await callHost('app.bsky.actor.getPreferences'))])],
  ]);
  const lostRevs = await fetchLostRevs();
  if (lostRevs.length > 0) files.set('lost-revisions.json', new Blob([JSON.stringify(lostRevs)]));
  if (await isDeactivated()) files.set('deactivated', new Blob());
  let missingCount = 0;
  for (const [index, cid] of cids.entries()) {
    reportProgress(`Downloading file ${index + 1}`);
    const blob = await fetchBlob(cid);
    if (blob) files.set(`blobs/${cid}`, blob).set(`blobs/${cid}.type`, new Blob([blob.type]));
    else missingCount++;
  }
  const parts = [...files].flatMap(([name, content]) => encodeTarEntry(`mumble-backup/${name}`, content));
  return { archive: new Blob([...parts, new Uint8Array(2 * TAR_BLOCK_BYTES)], { type: 'application/x-tar' }), missingCount };
}
