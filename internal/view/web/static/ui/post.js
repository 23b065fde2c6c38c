// Renders a post and its actions.

import { deletePostAndPoll, findPollUri, getStrongRef } from '../api/records.js';
import { getSession } from '../api/session.js';
import { applyExpectedRelations, posts, profiles } from '../api/store.js';
import { getQuotedUri } from '../api/syntax.js';
import { getDisplayName, mergeProfile, renderActorLink, renderAvatar } from './actor.js';
import { openComposer } from './composer.js';
import { createElement, setChildren } from './dom.js';
import { renderEmbeds } from './embed.js';
import { requestConfirmation, runAction, showToast } from './feedback.js';
import { formatCount, renderTime } from './format.js';
import { createIcon } from './icons.js';
import { renderPlaceholder } from './list.js';
import { applyLabels, openReportDialog } from './moderation.js';
import { renderPoll } from './poll.js';
import { ProvenanceRegion } from './provenance.js';
import { renderRichText } from './rich-text.js';
import { formatPostRoute, invalidatePages } from './router.js';
import { renderToggle, runSignedIn } from './toggle.js';
/** @import { Entity } from '../api/store.js' */
/** @import { IconName } from './icons.js' */

/** @param {HTMLButtonElement} button @param {IconName} icon @param {string} label @param {number} [count] */
function fillAction(button, icon, label, count) {
  button.className = `action action-${icon}`;
  button.title = label;
  button.ariaLabel = count ? `${label} (${count})` : label;
  setChildren(button, createIcon(icon), !!count && formatCount(count));
  return button;
}

/** @param {IconName} icon @param {string} label @param {(button: HTMLButtonElement) => unknown} action */
function renderAction(icon, label, action) {
  const button = createElement('button', { type: 'button' });
  button.addEventListener('click', () => runAction(button, () => action(button)));
  return fillAction(button, icon, label);
}

/** @param {Entity<Post>} post @param {'like' | 'repost'} kind @param {string} label */
function renderReaction(post, kind, label) {
  return renderToggle({
    entity: post,
    relation: kind,
    subject: getStrongRef(post.value),
    renderState(button, isActive) {
      fillAction(button, kind, label, applyExpectedRelations(post.value)[`${kind}Count`]).ariaPressed = String(isActive);
    },
  });
}

/** @param {Entity<Post>} post @param {'reply' | 'quote'} kind @param {string} label @param {DraftReferences} references */
function renderComposeAction(post, kind, label, references) {
  const button = renderAction(kind, label, () => runSignedIn(() => openComposer(references)));
  return post.bindElement(button, (value) => fillAction(button, kind, label, value[`${kind}Count`]));
}

/** @param {Post} post @param {HTMLElement} article */
async function deletePost(post, article) {
  if (!(await requestConfirmation('Delete this post?', 'It is removed from your repository, and then from every view.', 'Delete'))) return;
  await deletePostAndPoll(post);
  invalidatePages((route) => route.startsWith('#/notifications'));
  posts.findEntity(post.uri)?.updateFields({ isDeleted: true });
  posts.findEntity(post.record.reply?.parent.uri)?.adjustCount('replyCount', -1);
  posts.findEntity(getQuotedUri(post.record))?.adjustCount('quoteCount', -1);
  profiles.findEntity(post.author.did)?.adjustCount('postsCount', -1);
  article.querySelector('p')?.focus();
  showToast('Post deleted.');
}

/** @param {HTMLElement} article */
function showAsDeleted(article) {
  article.className = '';
  setChildren(article, Object.assign(renderPlaceholder('You deleted this post.'), { tabIndex: -1 }));
}

/** A click on a post opens its thread, as its time link does for keyboards. @param {MouseEvent} event @param {string} route */
function openThread(event, route) {
  // The path is fixed at dispatch, so it is complete even if a button has replaced its icon since.
  const isInteractive = event.composedPath().some((target) => target instanceof Element && target.matches('a, button, summary, video, .provenance, .placeholder'));
  if (!isInteractive && !getSelection()?.toString()) location.hash = route;
}

/** @param {Post} post @param {{context?: Child, className?: string, hasPoll?: boolean}} [options] context is a line above the author. */
export function renderPost(post, { context, className = '', hasPoll } = {}) {
  const [entity, author] = [posts.mergeValue(post), mergeProfile(post.author)];
  const pollUri = post.record.pollUri ?? (hasPoll && findPollUri(post));
  const route = formatPostRoute(post.uri);
  const provenanceButton = renderAction('shield', 'Verify provenance', () => provenanceRegion.togglePanel());
  /** @type {ProvenanceRegion} */
  const provenanceRegion = new ProvenanceRegion(provenanceButton, () => ({ ...post, author: author.value }));
  const article = createElement('article', {
    class: `row post ${className}`,
    'aria-label': `Post by ${getDisplayName(post.author)}`,
    click: (event) => openThread(event, route),
  });
  setChildren(article,
    context && createElement('p', { class: 'context muted' }, context),
    renderAvatar(author),
    createElement('div', { class: 'row-body' },
      createElement('div', { class: 'byline' },
        renderActorLink(author),
        createElement('a', { class: 'muted', href: route }, createElement('span', { class: 'visually-hidden' }, 'Open thread, '), renderTime(post.record.createdAt))),
      ...applyLabels(post, renderRichText(post.record), pollUri && renderPoll(entity, pollUri), ...renderEmbeds(post)),
      createElement('div', { class: 'actions' },
        renderComposeAction(entity, 'reply', 'Reply', { parent: post }),
        renderReaction(entity, 'repost', 'Repost'),
        renderReaction(entity, 'like', 'Like'),
        renderComposeAction(entity, 'quote', 'Quote', { quoted: post }),
        post.author.did === getSession()?.did
          ? renderAction('trash', 'Delete post', () => deletePost(post, article))
          : renderAction('flag', 'Report post', () => runSignedIn(() => openReportDialog(post))),
        provenanceButton),
      provenanceRegion.element));
  author.bindElement(article, ({ viewer }) => (article.hidden = !!viewer?.blocking));
  return entity.bindElement(article, ({ isDeleted }) => isDeleted && showAsDeleted(article));
}

/** @param {FeedItem} item @param {boolean} [hasPoll] */
export function renderFeedItem({ post, reason, reply }, hasPoll) {
  const parentAuthor = reply?.parent.record && reply.parent.author;
  const replyContext = post.record.reply && `Reply to ${parentAuthor ? getDisplayName(parentAuthor) : 'an unavailable post'}`;
  return renderPost(post, { context: reason?.by ? `Reposted by ${getDisplayName(reason.by)}` : replyContext, hasPoll });
}
