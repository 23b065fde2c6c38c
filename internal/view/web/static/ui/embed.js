// Renders the images, link and quote of a post. They come from the record, not from the view's
// rendering of it, so that verifying the record verifies what is displayed.

import { formatBlobUrl, getImageOrigin } from '../api/syntax.js';
import { renderActorLink } from './actor.js';
import { createElement } from './dom.js';
import { openDialog, renderButton } from './feedback.js';
import { renderExternalLink, renderRichText } from './rich-text.js';
import { formatPostRoute } from './router.js';

/** @param {RecordImage} image @param {string} src */
function renderImage({ alt, aspectRatio }, src) {
  const enlargeImage = () => {
    /** @type {HTMLDialogElement} */
    const dialog = openDialog('Image', createElement('img', { class: 'enlarged', src, alt }), createElement('p', { dir: 'auto' }, alt),
      createElement('div', { class: 'button-row' }, renderButton('Close', () => dialog.close())));
  };
  return createElement('button', { type: 'button', click: enlargeImage },
    createElement('img', { src, alt: alt || 'Image without a description', loading: 'lazy', width: aspectRatio?.width, height: aspectRatio?.height }));
}

/** @param {Post} post @param {RecordEmbed} media */
function renderMedia(post, { $type, images, external }) {
  const origin = getImageOrigin(post);
  if (images && origin) {
    return createElement('div', { class: 'images' }, ...images.map((image) => renderImage(image, formatBlobUrl(origin, post.author.did, image.image))));
  }
  if (external) {
    return createElement('div', { class: 'embed' }, renderExternalLink(external.uri, external.title || external.uri),
      createElement('p', { class: 'muted', dir: 'auto' }, external.description));
  }
  return $type !== 'app.bsky.embed.record' && createElement('p', { class: 'embed muted' }, `This client cannot show the attachment (${$type}).`);
}

/** @param {Profile} author @param {PostRecord} record @param {Child} [link] */
export function renderExcerpt(author, record, link) {
  return createElement('blockquote', { class: 'embed' }, createElement('div', { class: 'byline' }, renderActorLink(author), link), renderRichText(record));
}

/** @param {string} uri @param {QuoteView | undefined} view */
function renderQuote(uri, view) {
  if (view?.uri !== uri || !view.author || !view.value) return createElement('p', { class: 'embed muted' }, 'The quoted post is not available.');
  return renderExcerpt(view.author, view.value, createElement('a', { href: formatPostRoute(uri), 'aria-label': 'Open the quoted post' }, 'Open'));
}

/** @param {Post} post @returns {Child[]} */
export function renderEmbeds(post) {
  const { embed } = post.record;
  if (!embed) return [];
  const quotedUri = (embed.record?.record ?? embed.record)?.uri;
  const quoteView = post.embed?.record?.record ?? post.embed?.record;
  return [renderMedia(post, embed.media ?? embed), quotedUri && renderQuote(quotedUri, quoteView)];
}
