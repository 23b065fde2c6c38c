// Finds the links, mentions and hashtags in the text of a new post.

import { resolveHandle } from './identity.js';
import { parseWebUrl } from './syntax.js';
import { XrpcError } from './xrpc.js';

/** A facet starts anywhere outside a word, a path or a character reference. An emoji, a comma, a dash or full-width punctuation ends a domain. */
const FACET_PATTERN = /(?<![\p{L}\p{N}_/.&#@])(?:(?:https?:\/\/|www\.)[^\s<>"/?#,\u2012-\u2027\p{Extended_Pictographic}\p{Regional_Indicator}\u3000-\u303f\uff00-\uff65]+(?:[/?#][^\s<>"]*)?|@[a-z0-9-]+(?:\.[a-z0-9-]+)+|#[a-z]#\B|#(?!\d+(?![\p{L}\p{N}_])|[\p{M}+.-])(?:[\p{L}\p{M}\p{N}_+]|[-.](?=[\p{L}\p{N}_])){1,64})/giu;
const OPENING_BRACKETS = new Map([[')', '('], [']', '['], ['}', '{']]);

/** @param {string} text */
function countBytes(text) {
  return new TextEncoder().encode(text).length;
}

/** Removes sentence punctuation, and each closing bracket that the URL did not open. @param {string} token @returns {string} */
function trimPunctuation(token) {
  const trimmed = token.replace(/[.,;:!?'’”»。、）」]+$/, '');
  const closing = trimmed.slice(-1);
  const opening = OPENING_BRACKETS.get(closing);
  return opening && trimmed.split(closing).length > trimmed.split(opening).length ? trimPunctuation(trimmed.slice(0, -1)) : trimmed;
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
  const url = parseWebUrl(token.replace(/^www\./i, 'https://$&'));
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
