// Renders a post and its actions.

import { deleteRecord, getStrongRef } from '../api/records.js';
import { getSession } from '../api/session.js';
import { POST_COLLECTION } from '../api/syntax.js';
import { getDisplayName, renderActorLink, renderAvatar } from './actor.js';
import { openComposer } from './composer.js';
import { createElement, setChildren } from './dom.js';
import { renderEmbeds } from './embed.js';
import { requestConfirmation, runAction, showToast } from './feedback.js';
import { formatCount, renderTime } from './format.js';
import { createIcon } from './icons.js';
import { renderPlaceholder } from './list.js';
import { renderProvenance } from './provenance.js';
import { renderRichText } from './rich-text.js';
import { formatPostRoute } from './router.js';
import { renderToggle, runSignedIn } from './toggle.js';
/** @import { IconName } from './icons.js' */

/** @param {HTMLButtonElement} button @param {IconName} icon @param {string} label @param {number} [count] */
function fillAction(button, icon, label, count) {
  button.className = `action action-${icon}`;
  button.title = label;
  button.ariaLabel = count ? `${label} (${count})` : label;
  setChildren(button, createIcon(icon), !!count && formatCount(count));
  return button;
}

/** @param {IconName} icon @param {string} label @param {(button: HTMLButtonElement) => unknown} action @param {number} [count] */
function renderAction(icon, label, action, count) {
  const button = createElement('button', { type: 'button' });
  button.addEventListener('click', () => runAction(button, () => action(button)));
  return fillAction(button, icon, label, count);
}

/** @param {Post} post @param {'like' | 'repost'} kind @param {string} label */
function renderReaction(post, kind, label) {
  const recordUri = post.viewer?.[kind];
  const othersCount = (post[`${kind}Count`] ?? 0) - (recordUri ? 1 : 0);
  return renderToggle({
    collection: `app.bsky.feed.${kind}`,
    subject: getStrongRef(post),
    recordUri,
    renderState(button, isActive) {
      fillAction(button, kind, label, othersCount + (isActive ? 1 : 0)).ariaPressed = String(isActive);
    },
  });
}

/** @param {Post} post @param {HTMLElement} region */
function renderProvenanceAction(post, region) {
  const action = renderAction('shield', 'Verify provenance', (button) => {
    const isExpanded = !region.hasChildNodes();
    button.ariaExpanded = String(isExpanded);
    setChildren(region, isExpanded && renderProvenance(post));
  });
  action.ariaExpanded = 'false';
  return action;
}

/** @param {Post} post @param {HTMLElement} article */
async function deletePost(post, article) {
  if (!(await requestConfirmation('Delete this post?', 'It is removed from your repository, and then from every view.', 'Delete'))) return;
  await deleteRecord(post.uri, POST_COLLECTION);
  const placeholder = renderPlaceholder('You deleted this post.');
  placeholder.tabIndex = -1;
  article.replaceWith(placeholder);
  placeholder.focus();
  showToast('Post deleted.');
}

/** A click on a post opens its thread, as its time link does for keyboards. @param {MouseEvent} event @param {string} route */
function openThread(event, route) {
  // The path is fixed at dispatch, so it is complete even if a button has replaced its icon since.
  const isInteractive = event.composedPath().some((target) => target instanceof Element && target.matches('a, button, .provenance'));
  if (!isInteractive && !getSelection()?.toString()) location.hash = route;
}

/** @param {Post} post @param {{context?: Child, className?: string}} [options] context is a line above the author. */
export function renderPost(post, { context, className = '' } = {}) {
  const route = formatPostRoute(post.uri);
  const provenanceRegion = createElement('div');
  const article = createElement('article', {
    class: `row post ${className}`,
    'aria-label': `Post by ${getDisplayName(post.author)}`,
    click: (event) => openThread(event, route),
  });
  setChildren(article,
    context && createElement('p', { class: 'context muted' }, context),
    renderAvatar(post.author),
    createElement('div', { class: 'row-body' },
      createElement('div', { class: 'byline' },
        renderActorLink(post.author),
        createElement('a', { class: 'muted', href: route }, createElement('span', { class: 'visually-hidden' }, 'Open thread, '), renderTime(post.record.createdAt))),
      renderRichText(post.record),
      ...renderEmbeds(post),
      createElement('div', { class: 'actions' },
        renderAction('reply', 'Reply', () => runSignedIn(() => openComposer({ parent: post })), post.replyCount),
        renderReaction(post, 'repost', 'Repost'),
        renderReaction(post, 'like', 'Like'),
        renderAction('quote', 'Quote', () => runSignedIn(() => openComposer({ quoted: post })), post.quoteCount),
        post.author.did === getSession()?.did && renderAction('trash', 'Delete post', () => deletePost(post, article)),
        renderProvenanceAction(post, provenanceRegion)),
      provenanceRegion));
  return article;
}

/** @param {FeedItem} item */
export function renderFeedItem({ post, reason, reply }) {
  const parentAuthor = reply?.parent.record && reply.parent.author;
  const replyContext = post.record.reply && `Reply to ${parentAuthor ? getDisplayName(parentAuthor) : 'an unavailable post'}`;
  return renderPost(post, { context: reason?.by ? `Reposted by ${getDisplayName(reason.by)}` : replyContext });
}
