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
const ORIGIN = String.raw`(?:https?://|www\.)(?:(?!(?=${CJK})(?<=[.:][a-z0-9-]+))[^\s<>"/?#,・\u2012-\u2027\p{Extended_Pictographic}\p{Regional_Indicator}\u3000-\u303f\uff00-\uff65])+`;
/** The longest possible path. findLinkEnd decides which of its CJK letters are the sentence's. */
const PATH = String.raw`[/?#](?:(?!……|——|’${CJK}|・https?://|(?<=${CJK})https?://)[^\s<>"“”${CJK_PUNCTUATION}])*`;

const FACET_PATTERN = new RegExp([
  `(?:${WORD_START}|(?<=${CJK}))(?<origin>${ORIGIN})(?<path>${PATH})?`,
  String.raw`(?:${WORD_START}|(?<=${CJK}))[@＠][a-z0-9-]+(?:\.[a-z0-9-]+)+`,
  String.raw`${WORD_START}[#＃](?:[a-z]#\B|(?!\d+(?![\p{L}\p{N}_])|[\p{M}+.-])(?:[\p{L}\p{M}\p{N}_+]|[-.](?=[\p{L}\p{N}_])){1,64})`,
].join('|'), 'giu');

/** Where an ASCII letter or digit is followed by CJK text, which can continue the path or the sentence. */
const SCRIPT_CHANGE = new RegExp(`(?<=[a-z0-9])(?:${CJK}|・)+`, 'giu');
/** Particles that begin no word: the Japanese object marker, and a Korean one that ends its phrase. */
const CERTAIN_PARTICLE = /^(?:を|(?:[은는이가을를의와과도만]|(?:에서?|으?로|부터|까지|처럼|이?랑)[는도만]?|입니다|이?에요|예요|이?라고)$)/u;
/** Japanese particles are Hiragana. Chinese sentences mostly continue with one of these words. */
const PROBABLE_PARTICLE = /^(?:[\p{sc=Hiragana}・的了是和或就也吧吗嗎这這请請]|可以|查看|看看|[里裡]面)/u;
/** A path that names a title, or already has CJK letters, is not limited to ASCII. */
const TITLE_PATH = new RegExp(`/wiki/|${CJK}`, 'iu');
/** What follows a CJK word only in a URL: another segment or parameter, or a file extension. */
const URL_CONTINUATION = /^(?:[/_]|[?&]\w+=|\.[a-z][a-z0-9]{1,3}\b)/i;
const DATE_UNIT = /\d[年月日년월일]$/u;
const ENDS_WITH_CJK = new RegExp(`${CJK}$`, 'u');
const OPENING_BRACKETS = new Map([[')', '('], [']', '['], ['}', '{']]);

/** @param {string} text */
function countBytes(text) {
  return new TextEncoder().encode(text).length;
}

/**
 * Returns the length of the part of path that belongs to the link. Text alone cannot always tell, so CJK letters stay
 * in the path unless they begin with a particle, or the writer has put no space before the link either.
 * @param {string} path @param {boolean} followsCjkLetter
 */
function findLinkEnd(path, followsCjkLetter) {
  for (const { 0: word, index } of path.matchAll(SCRIPT_CHANGE)) {
    if (URL_CONTINUATION.test(path.slice(index + word.length))) continue;
    if (CERTAIN_PARTICLE.test(word)) return index;
    if (TITLE_PATH.test(path.slice(0, index)) || DATE_UNIT.test(path.slice(0, index + 1))) continue;
    if (followsCjkLetter || PROBABLE_PARTICLE.test(word)) return index;
  }
  return path.length;
}

/** Yields each link, mention and hashtag, with its index in text. @param {string} text */
function* findTokens(text) {
  const pattern = new RegExp(FACET_PATTERN);
  for (let match = pattern.exec(text); match; match = pattern.exec(text)) {
    const { origin, path } = match.groups ?? {};
    const token = path ? origin + path.slice(0, findLinkEnd(path, ENDS_WITH_CJK.test(text.slice(0, match.index)))) : match[0];
    pattern.lastIndex = match.index + token.length;
    yield { token: trimPunctuation(token), index: match.index };
  }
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
  if (/^[#＃]/.test(token)) return { $type: 'app.bsky.richtext.facet#tag', tag: token.slice(1) };
  if (/^[@＠]/.test(token)) return createMention(token.slice(1));
  const url = parseWebUrl(token.replace(/^www\./i, 'https://$&'));
  return url && { $type: 'app.bsky.richtext.facet#link', uri: url.href };
}

/** @param {string} text @returns {Promise<Facet[]>} */
export async function detectFacets(text) {
  const facets = await Promise.all([...findTokens(text)].map(async ({ token, index }) => {
    const feature = await createFeature(token);
    const byteStart = countBytes(text.slice(0, index));
    return feature ? [{ index: { byteStart, byteEnd: byteStart + countBytes(token) }, features: [feature] }] : [];
  }));
  return facets.flat();
}
