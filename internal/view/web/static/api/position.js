// The position token of this tab. For each partition of the view, it has the tag of a feed and a big-endian offset.

import { decodeBase64Url, formatBase64Url, formatBinaryString } from '../proof/encoding.js';

const STORAGE_KEY = 'mumble.position';
const [TAG_BYTES, ELEMENT_BYTES] = [4, 12];

export function getPosition() {
  return sessionStorage.getItem(STORAGE_KEY) ?? '';
}

/** Keeps the higher offset of each feed, because concurrent responses arrive in any order. @param {Headers} headers */
export function mergePosition(headers) {
  const [stored, merged] = [getPosition(), headers.get('Mumble-Position') ?? ''].map(decodeBase64Url);
  for (let start = 0; start < merged.length && stored.length === merged.length; start += ELEMENT_BYTES) {
    const [old, current] = [stored, merged].map((bytes) => formatBinaryString(bytes.subarray(start, start + ELEMENT_BYTES)));
    if (current.startsWith(old.slice(0, TAG_BYTES)) && old > current) merged.set(stored.subarray(start, start + ELEMENT_BYTES), start);
  }
  if (merged.length > 0) sessionStorage.setItem(STORAGE_KEY, formatBase64Url(merged));
}
