// Searches a Merkle search tree whose nodes are in a proof.

import { decodeCbor } from './cbor.js';
import { formatBinaryString } from './encoding.js';
/** @import { Link } from './cbor.js' */

/** @typedef {{l: Link | null, e: {p: number, k: Bytes, v: Link, t: Link | null}[]}} TreeNode */

/** Returns the value of path in node, or else the subtree that covers path. @param {TreeNode} node @param {string} path */
function searchNode(node, path) {
  let [key, subtree] = ['', node.l];
  for (const entry of node.e) {
    key = key.slice(0, entry.p) + formatBinaryString(entry.k);
    if (key === path) return { value: entry.v, subtree: null };
    if (key > path) break;
    subtree = entry.t;
  }
  return { subtree };
}

/**
 * Returns the CID of the record at path, which is undefined if the tree has no such record. The
 * search ends because verified hashes cannot form a cycle.
 * @param {import('./car.js').BlockSet} proof @param {Link} root @param {string} path
 */
export function findRecord(proof, root, path) {
  for (let link = root, nodeCount = 1; ; nodeCount++) {
    const { value, subtree } = searchNode(decodeCbor(proof.getBlock(link.$link)), path);
    if (!subtree) return { cid: value?.$link, nodeCount };
    link = subtree;
  }
}
