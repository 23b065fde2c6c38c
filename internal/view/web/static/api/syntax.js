// Parsing of identifiers and URLs.

export const POST_COLLECTION = 'app.bsky.feed.post';

/** @param {string} uri */
export function parseAtUri(uri) {
  const match = /^at:\/\/([^/]+)\/([^/]+)\/([^/]+)$/.exec(uri);
  if (!match) throw new Error(`"${uri}" is not the URI of a record.`);
  return { did: match[1], collection: match[2], rkey: match[3] };
}

/** Returns undefined unless text is an absolute http or https URL. @param {string | undefined} text */
export function parseWebUrl(text = '') {
  const url = URL.canParse(text) ? new URL(text) : undefined;
  return url && ['http:', 'https:'].includes(url.protocol) ? url : undefined;
}

/** @param {string} hostname */
export function isLoopback(hostname) {
  return ['localhost', '127.0.0.1', '[::1]'].includes(hostname);
}

/** Returns the origin of a server. The default scheme is https, except on loopback. @param {string} text */
export function normalizeServerUrl(text) {
  const address = text.trim();
  const scheme = isLoopback(parseWebUrl(`http://${address}`)?.hostname ?? '') ? 'http' : 'https';
  const url = parseWebUrl(address.includes('://') ? address : `${scheme}://${address}`);
  if (!url) throw new Error(`"${address}" is not a server address, such as https://host.example.`);
  return url.origin;
}

/** Accepts a handle or DID as people type it, such as " @Alice.Test". @param {string} text */
export function normalizeIdentifier(text) {
  const identifier = text.trim().replace(/^@/, '');
  return identifier.startsWith('did:') ? identifier : identifier.toLowerCase();
}

/** @param {string} hostUrl @param {string} did @param {BlobRef} blob */
export function formatBlobUrl(hostUrl, did, blob) {
  return `${hostUrl}/xrpc/com.atproto.sync.getBlob?${new URLSearchParams({ did, cid: blob.ref?.$link ?? blob.cid ?? '' })}`;
}

/** Returns the origin that the view names for the images or the video of post, if it has any. @param {Post} post */
export function getImageOrigin({ embed }) {
  const media = embed?.media ?? embed;
  return parseWebUrl(media?.playlist ?? (media?.images ?? media?.items)?.[0]?.fullsize)?.origin;
}

/** @param {PostRecord} record */
export function getQuotedUri({ embed }) {
  return (embed?.record?.record ?? embed?.record)?.uri;
}

const TID_ALPHABET = '234567abcdefghijklmnopqrstuvwxyz';
const TID_LENGTH = 13;
/** A TID counts microseconds, each with 1,024 clock identifiers. */
const TIDS_PER_MS = 1000 * 1024;

/** Returns a random record key within the current millisecond. */
export function generateTid() {
  return formatTid(BigInt(Date.now()) * BigInt(TIDS_PER_MS) + BigInt(Math.floor(Math.random() * TIDS_PER_MS)));
}

/** @param {string} tid @param {bigint} offset */
export function addToTid(tid, offset) {
  return formatTid([...tid].reduce((sum, digit) => sum * 32n + BigInt(TID_ALPHABET.indexOf(digit)), 0n) + offset);
}

/** @param {bigint} value */
function formatTid(value) {
  return value.toString(32).padStart(TID_LENGTH, '0').replace(/./g, (digit) => TID_ALPHABET[parseInt(digit, 32)]);
}

/** Without a block record, viewer.blocking can name a blocked list. @param {string | undefined} uri */
export function namesList(uri) {
  return !!uri?.includes('/app.bsky.graph.list/');
}

/** @param {BlobRef} blob */
const encodeBlobCid = (blob) => encodeURIComponent(blob.ref?.$link ?? blob.cid ?? '');

/** @param {string} did */
const encodeDid = (did) => did.replaceAll('%', '%25');

/**
 * Returns the view's copy of an image of a post.
 * @param {string} mediaUrl @param {string} did @param {string} rkey @param {BlobRef} blob @param {'feed_thumbnail' | 'feed_fullsize'} preset
 */
export function formatImageUrl(mediaUrl, did, rkey, blob, preset) {
  return `${mediaUrl}/img/${preset}/plain/${encodeDid(did)}/${encodeBlobCid(blob)}@jpeg?r=${rkey}`;
}

/** Returns the view's copy of the MP4, because not every browser plays HLS. @param {string} mediaUrl @param {string} did @param {string} rkey @param {BlobRef} blob */
export function formatVideoUrl(mediaUrl, did, rkey, blob) {
  return `${mediaUrl}/video/${encodeDid(did)}/${rkey}/${encodeBlobCid(blob)}/video.mp4`;
}
