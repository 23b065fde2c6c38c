// Renders the images, link and quote of a post. They come from the record, not from the view's
// rendering of it, so that verifying the record verifies what is displayed.

import { config } from '../api/config.js';
import { posts, profiles } from '../api/store.js';
import { POST_COLLECTION, formatBlobUrl, formatImageUrl, formatVideoUrl, getImageOrigin, getQuotedUri, parseAtUri } from '../api/syntax.js';
import { mergeProfile, renderActorLink } from './actor.js';
import { createElement, setChildren } from './dom.js';
import { openDialog, renderButton } from './feedback.js';
import { renderFeedSummary } from './generator.js';
import { applyLabels } from './moderation.js';
import { renderExternalLink, renderRichText } from './rich-text.js';
import { formatPostRoute } from './router.js';

/** @param {RecordImage} image @param {string} src @param {string} enlargedSrc */
function renderImage({ alt, aspectRatio }, src, enlargedSrc) {
  const enlargeImage = () => {
    /** @type {HTMLDialogElement} */
    const dialog = openDialog('Image', createElement('img', { class: 'enlarged', src: enlargedSrc, alt }), createElement('p', { dir: 'auto' }, alt),
      createElement('div', { class: 'button-row' }, renderButton('Close', () => dialog.close())));
  };
  return createElement('button', { type: 'button', click: enlargeImage },
    createElement('img', { src, alt: alt || 'Image without a description', loading: 'lazy', width: aspectRatio?.width, height: aspectRatio?.height }));
}

/** @param {Post} post */
function renderMedia(post) {
  if (!post.record.embed) return undefined;
  const { $type, items, images = items, video, alt, external } = post.record.embed.media ?? post.record.embed;
  const origin = getImageOrigin(post);
  const { did, rkey } = parseAtUri(post.uri);
  const isAtView = origin === config.mediaUrl; // A query node of an earlier release names the author's host.
  if (video && origin) {
    const src = isAtView ? formatVideoUrl(origin, did, rkey, video) : formatBlobUrl(origin, post.author.did, video);
    return createElement('video', { src, controls: true, preload: 'none', 'aria-label': alt || 'Video without a description' });
  }
  if (images && origin) {
    const formatUrl = (/** @type {RecordImage} */ { image }, /** @type {'feed_thumbnail' | 'feed_fullsize'} */ preset) =>
      (isAtView ? formatImageUrl(origin, did, rkey, image, preset) : formatBlobUrl(origin, post.author.did, image));
    return createElement('div', { class: 'images' }, ...images.map((image) => renderImage(image, formatUrl(image, 'feed_thumbnail'), formatUrl(image, 'feed_fullsize'))));
  }
  if (external) {
    return createElement('div', { class: 'embed' }, renderExternalLink(external.uri, external.title || external.uri),
      createElement('p', { class: 'muted', dir: 'auto' }, external.description));
  }
  return $type !== 'app.bsky.embed.record' && createElement('p', { class: 'embed muted' }, `This client cannot show the attachment (${$type}).`);
}

/** @param {Post} post @param {Child} [link] */
export function renderExcerpt(post, link) {
  const author = profiles.findEntity(post.author.did) ?? mergeProfile(post.author);
  return createElement('blockquote', { class: 'embed' }, createElement('div', { class: 'byline' }, renderActorLink(author), link),
    ...applyLabels(post, renderRichText(post.record), ...renderEmbeds(post)));
}

const UNAVAILABLE_TEXT = 'The quoted post is not available.';

/** @param {string} uri @param {QuoteView | undefined} view */
function renderQuote(uri, view) {
  // A view includes quotes only to a fixed depth.
  if (!view && uri.includes(`/${POST_COLLECTION}/`)) return createElement('p', { class: 'embed' }, createElement('a', { href: formatPostRoute(uri) }, 'Open the quoted post'));
  if (view?.uri === uri && view.$type === 'app.bsky.feed.defs#generatorView') return renderFeedSummary(/** @type {Feed} */ (view), 'embed');
  if (view?.uri !== uri || !view.cid || !view.author || !view.value) return createElement('p', { class: 'embed muted' }, UNAVAILABLE_TEXT);
  const quoted = { uri, cid: view.cid, author: view.author, record: view.value, labels: view.labels, embed: view.embeds?.[0] };
  const excerpt = renderExcerpt(quoted, createElement('a', { href: formatPostRoute(uri), 'aria-label': 'Open the quoted post' }, 'Open'));
  return (posts.findEntity(uri) ?? posts.mergeValue(quoted)).bindElement(excerpt, ({ isDeleted }) => isDeleted && setChildren(excerpt, UNAVAILABLE_TEXT));
}

/** @param {Post} post @returns {Child[]} */
export function renderEmbeds(post) {
  const quotedUri = getQuotedUri(post.record);
  return [renderMedia(post), quotedUri && renderQuote(quotedUri, post.embed?.record?.record ?? post.embed?.record)];
}
