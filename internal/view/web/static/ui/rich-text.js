// Renders the text of a post with its facets.

import { parseWebUrl } from '../api/syntax.js';
import { listFeeds } from '../api/view.js';
import { createElement } from './dom.js';
import { formatRoute } from './router.js';

/** Returns label as plain text unless uri is http or https. @param {string | undefined} uri @param {string} label */
export function renderExternalLink(uri, label) {
  const url = parseWebUrl(uri);
  if (!url) return label;
  // The author chooses the label, so the destination is added unless the label starts with that host.
  const isLabelAccurate = `${label.replace(/^https?:\/\//, '')}/`.startsWith(`${url.host}/`);
  return createElement('a', { href: url.href, target: '_blank', rel: 'noopener noreferrer nofollow' }, label, !isLabelAccurate && ` (${url.host})`);
}

/** The link becomes text if the view has no feed of topics. @param {string} tag @param {string} label */
function renderTag(tag, label) {
  const link = createElement('a', { href: `#/feed/topics?${new URLSearchParams({ tag })}` }, label);
  // After a failure the link stays, and its page reports that.
  listFeeds().then((feeds) => feeds.some(({ uri }) => uri.endsWith('/topics')) || link.replaceWith(label), () => {});
  return link;
}

/** @param {FacetFeature} feature @param {string} label */
function renderFeature({ uri, did, tag }, label) {
  if (did) return createElement('a', { href: formatRoute('profile', did) }, label);
  if (tag) return renderTag(tag, label);
  return renderExternalLink(uri, label);
}

/** Ignores facets that overlap, exceed the text or split a character. @param {PostRecord} record */
export function renderRichText({ text, facets = [] }) {
  const bytes = new TextEncoder().encode(text);
  /** @param {number} start @param {number} [end] */
  const sliceText = (start, end) => new TextDecoder().decode(bytes.subarray(start, end));
  /** @param {number} offset */
  const isBoundary = (offset) => offset <= bytes.length && (bytes[offset] & 0xc0) !== 0x80;
  const paragraph = createElement('p', { class: 'text', dir: 'auto' });
  let offset = 0;
  for (const { index: { byteStart, byteEnd }, features } of facets.toSorted((first, second) => first.index.byteStart - second.index.byteStart)) {
    if (byteStart < offset || byteEnd <= byteStart || !isBoundary(byteStart) || !isBoundary(byteEnd) || !features[0]) continue;
    paragraph.append(sliceText(offset, byteStart), renderFeature(features[0], sliceText(byteStart, byteEnd)));
    offset = byteEnd;
  }
  paragraph.append(sliceText(offset));
  return paragraph;
}
