// Finds the links, mentions and hashtags in the text of a new post.

import { resolveHandle } from './identity.js';
import { parseWebUrl } from './syntax.js';
import { XrpcError } from './xrpc.js';

const FACET_PATTERN = /(?<=^|[\s(])(?:https?:\/\/[^\s<>"]+|@[a-z0-9-]+(?:\.[a-z0-9-]+)+|#(?!\d+\b)[\p{L}\p{M}\p{N}_]{1,64})/giu;

/** @param {string} text */
function countBytes(text) {
  return new TextEncoder().encode(text).length;
}

/** Removes sentence punctuation, but keeps a parenthesis that belongs to a URL. @param {string} token */
function trimPunctuation(token) {
  return token.replace(token.includes('(') ? /[.,;:!?]+$/ : /[.,;:!?)]+$/, '');
}

/** A handle that no account has stays plain text. @param {string} handle @returns {Promise<FacetFeature | undefined>} */
async function createMention(handle) {
  try {
    return { $type: 'app.bsky.richtext.facet#mention', did: await resolveHandle(handle) };
  } catch (cause) {
    if (cause instanceof XrpcError && cause.status === 400) return undefined;
    throw new Error(`@${handle} could not be looked up, because this view is unavailable. Try again, or remove the @.`, { cause });
  }
}

/** @param {string} token @returns {Promise<FacetFeature | undefined>} */
async function createFeature(token) {
  if (token.startsWith('#')) return { $type: 'app.bsky.richtext.facet#tag', tag: token.slice(1) };
  if (token.startsWith('@')) return createMention(token.slice(1));
  const url = parseWebUrl(token);
  return url && { $type: 'app.bsky.richtext.facet#link', uri: url.href };
}

/** @param {string} text @returns {Promise<Facet[]>} */
export async function detectFacets(text) {
  const facets = await Promise.all([...text.matchAll(FACET_PATTERN)].map(async (match) => {
    const token = trimPunctuation(match[0]);
    const feature = await createFeature(token);
    const byteStart = countBytes(text.slice(0, match.index));
    return feature ? [{ index: { byteStart, byteEnd: byteStart + countBytes(token) }, features: [feature] }] : [];
  }));
  return facets.flat();
}
