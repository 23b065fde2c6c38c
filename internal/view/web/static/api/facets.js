// Finds the links, mentions and hashtags in the text of a new post.

import { resolveHandle } from './identity.js';
import { parseWebUrl } from './syntax.js';
import { XrpcError } from './xrpc.js';

/** Chinese, Japanese and Korean have no space between a link and the next word. */
const CJK = String.raw`[\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}\p{sc=Hangul}ー]`;
const CJK_PUNCTUATION = String.raw`\u3000-\u3004\u3008-\u3020\uff01-\uff0f\uff1a-\uff20\uff3b-\uff40\uff5b-\uff65`;
/** Outside a word, a path or a character reference. */
const WORD_START = String.raw`(?<![\p{L}\p{N}_/.&#@])`;
/** An emoji, a comma, a dash or full-width punctuation ends a domain. So does a CJK letter, unless it is in a label of CJK letters. */
const ORIGIN = String.raw`(?:https?://|www\.)(?:(?!(?=${CJK})(?<=[.:][a-z0-9-]+))[^\s<>"/?#,\u2012-\u2027\p{Extended_Pictographic}\p{Regional_Indicator}\u3000-\u303f\uff00-\uff65])+`;

/** A path can have CJK letters, as in /wiki/東京. It ends where a letter of endPattern follows an ASCII one or a digit. @param {string} endPattern */
const formatLinkPattern = (endPattern) => String.raw`${ORIGIN}(?:[/?#](?:(?!(?<=[a-z0-9])${endPattern}|……|——|’${CJK})[^\s<>"“”${CJK_PUNCTUATION}])*)?`;

const FACET_PATTERN = new RegExp([
  `(?<=${CJK}|[${CJK_PUNCTUATION}])${formatLinkPattern(CJK)}`,
  // In text with spaces, only a particle ends a path, so /wiki/2024年 stays whole.
  WORD_START + formatLinkPattern(String.raw`[\p{sc=Hiragana}\p{sc=Hangul}]`),
  String.raw`(?:${WORD_START}|(?<=${CJK}))@[a-z0-9-]+(?:\.[a-z0-9-]+)+`,
  String.raw`${WORD_START}#(?:[a-z]#\B|(?!\d+(?![\p{L}\p{N}_])|[\p{M}+.-])(?:[\p{L}\p{M}\p{N}_+]|[-.](?=[\p{L}\p{N}_])){1,64})`,
].join('|'), 'giu');
const OPENING_BRACKETS = new Map([[')', '('], [']', '['], ['}', '{']]);

/** @param {string} text */
function countBytes(text) {
  return new TextEncoder().encode(text).length;
}

/** Removes sentence punctuation, and each closing bracket that the URL did not open. @param {string} token @returns {string} */
function trimPunctuation(token) {
  const trimmed = token.replace(/[.,;:!?'’»]+$/, '');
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
