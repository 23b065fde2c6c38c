// Verifies a displayed post against a record proof. It does no I/O.

import { getImageOrigin, parseAtUri } from '../api/syntax.js';
import { readCar } from './car.js';
import { Link, decodeCbor, matchesJson, removeMapEntry } from './cbor.js';
import { findRecord } from './mst.js';
import { parsePublicKey, verifySignature } from './signature.js';

/** The proof is valid, and shows that the repository has no such record. */
export class AbsentRecordError extends Error {}

/** The proof is valid, and has another record under the key. A repository keeps no earlier versions, so an edit looks like an invention. */
export class ReplacedRecordError extends Error {}

/** @param {Bytes} block @param {Pick<Identity, 'did' | 'signingKey'>} identity */
export async function verifyCommit(block, { did, signingKey }) {
  const commit = decodeCbor(block);
  if (commit?.version !== 3 || typeof commit.rev !== 'string' || !(commit.data instanceof Link) || !(commit.sig instanceof Uint8Array)) {
    throw new Error('The root of the proof is not a version 3 commit.');
  }
  if (commit.did !== did) throw new Error(`The commit belongs to ${commit.did}, expected ${did}.`);
  const key = parsePublicKey(signingKey);
  if (!(await verifySignature(key, removeMapEntry(block, 'sig'), commit.sig))) {
    throw new Error('The commit is not signed by the key in the DID document.');
  }
  return { rev: commit.rev, data: commit.data, curveName: key.curve.name };
}

/** The page may be older than its author's move, so this is no evidence of forgery. */
export class FormerHostError extends Error {}

/** It needs no server, so no outage hides this forgery. @param {Post} post */
export function verifyAuthor({ uri, author }) {
  if (author.did !== parseAtUri(uri).did) throw new Error(`The view attributes ${uri} to ${author.did}.`);
}

/** @param {Post} post @param {Identity} identity */
export function verifyHandle({ author }, { handles }) {
  if (author.handle !== 'handle.invalid' && !handles.includes(author.handle)) {
    throw new Error(`The view shows the handle ${author.handle}, which the DID document does not claim.`);
  }
}

/** @param {Post} post @param {Identity & {formerHostUrls?: string[]}} identity @param {string} [mediaUrl] */
function verifyImageOrigin(post, { hostUrl, formerHostUrls = [] }, mediaUrl) {
  const imageOrigin = getImageOrigin(post) ?? hostUrl;
  if (imageOrigin === mediaUrl) return;
  if (imageOrigin !== hostUrl && formerHostUrls.includes(imageOrigin)) {
    throw new FormerHostError(`The images are from ${imageOrigin}, which the author has left. Reload the page, and verify the post again.`);
  }
  if (imageOrigin !== hostUrl) throw new Error(`The view loads the images from ${imageOrigin}, expected ${hostUrl}.`);
}

/**
 * Throws unless carBytes proves that identity's key signed exactly post.record at post.uri.
 * @param {Post} post @param {Identity} identity @param {Bytes} carBytes @param {string} [mediaUrl] Where the view serves its copies of images.
 */
export async function verifyPost(post, identity, carBytes, mediaUrl) {
  verifyAuthor(post);
  verifyHandle(post, identity);
  const proof = await readCar(carBytes);
  const { rev, data, curveName } = await verifyCommit(proof.getBlock(proof.rootCid), identity);
  const { collection, rkey } = parseAtUri(post.uri);
  const { cid, nodeCount } = findRecord(proof, data, `${collection}/${rkey}`);
  if (!cid) throw new AbsentRecordError(`The signed repository has no such post at revision ${rev}. Its author has deleted it, or never wrote it.`);
  const signedRecord = decodeCbor(proof.getBlock(cid));
  const isSameContent = matchesJson(signedRecord, post.record);
  if (cid !== post.cid && !isSameContent) {
    const signedText = typeof signedRecord?.text === 'string' ? ` The signed text is "${signedRecord.text}".` : '';
    throw new ReplacedRecordError(`The signed repository has another version of this post at revision ${rev}. Its author has edited it, or never wrote this one.${signedText}`);
  }
  // No edit gives two contents one CID, or one content two.
  if (cid !== post.cid || !isSameContent) {
    throw new Error(`The post that this view shows differs from the record signed at revision ${rev}.`);
  }
  verifyImageOrigin(post, identity, mediaUrl); // It is last, because a FormerHostError must not hide a forgery.
  return { rev, curveName, nodeCount, blockCount: proof.blocks.size, commitCid: proof.rootCid };
}
