// The user's notifications. Opening the page marks them as read.

import { getSession } from '../api/session.js';
import { callNotifications, queryView } from '../api/view.js';
import { mergeProfile, renderActorLink, renderAvatar } from '../ui/actor.js';
import { createElement } from '../ui/dom.js';
import { renderTime } from '../ui/format.js';
import { PAGE_LENGTH, loadList, renderItems } from '../ui/list.js';
import { hasWarning } from '../ui/moderation.js';
import { renderPost } from '../ui/post.js';
import { formatPostRoute } from '../ui/router.js';
import { updateUnreadBadge } from '../ui/shell.js';

/** The badge counts within the newest 100 notifications. */
const MAX_EMPTY_PAGES = 4;

/** @type {Record<string, string>} */
const DESCRIPTIONS = {
  like: 'Liked your post', repost: 'Reposted your post', follow: 'Followed you',
  reply: 'Replied to you', quote: 'Quoted your post', mention: 'Mentioned you',
};

/** @param {AccountNotification} notification */
function isPostNotification({ reason }) {
  return ['reply', 'quote', 'mention'].includes(reason);
}

/** @param {AccountNotification} notification */
function getPostUri(notification) {
  return isPostNotification(notification) ? notification.uri : notification.reasonSubject;
}

/** @param {AccountNotification} notification @param {Post[]} posts */
function renderNotification(notification, posts) {
  const author = mergeProfile(notification.author);
  const { reason, isRead, indexedAt } = notification;
  const post = posts.find(({ uri }) => uri === getPostUri(notification));
  const isIndirectReply = reason === 'reply' && post?.record.reply?.parent.uri.startsWith(`at://${getSession()?.did}/`) === false;
  const description = `${isRead ? '' : 'New · '}${isIndirectReply ? 'Replied in your thread' : (DESCRIPTIONS[reason] ?? reason)}`;
  const className = isRead ? '' : 'unread';
  if (post && isPostNotification(notification)) return renderPost(post, { context: description, className });
  return createElement('div', { class: `row ${className}` },
    createElement('p', { class: 'context muted' }, description),
    renderAvatar(author),
    createElement('div', { class: 'row-body' },
      createElement('div', { class: 'byline' }, renderActorLink(author), createElement('span', { class: 'muted' }, renderTime(indexedAt))),
      post && createElement('a', { class: 'text muted', dir: 'auto', href: formatPostRoute(post.uri) }, (!hasWarning(post.labels) && post.record.text) || 'Open the post')));
}

/** @typedef {{notifications: AccountNotification[], cursor?: string, seenSet?: string}} NotificationPage */

/** @typedef {{seenAt?: string, seenSet?: string}} ReadState */

/** Skips pages that have only muted notifications. @param {string | undefined} cursor @param {ReadState} readState Empty for the host's. @returns {Promise<NotificationPage>} */
async function fetchNotifications(cursor, readState, pageCount = 1) {
  /** @type {NotificationPage} */
  const page = await callNotifications('listNotifications', { parameters: { ...readState, limit: PAGE_LENGTH, cursor, includeSeenSet: String(!cursor) } });
  if (page.notifications.length > 0 || !page.cursor || pageCount === MAX_EMPTY_PAGES) return page;
  return { ...(await fetchNotifications(page.cursor, readState, pageCount + 1)), seenSet: page.seenSet };
}

/** @returns {Promise<ReadState>} */
async function fetchStoredReadState() {
  const { seenAt = new Date(0).toISOString(), seenSet } = await callNotifications('listNotifications', { parameters: { limit: 1, includeSeenSet: 'stored' } });
  return { seenAt, seenSet };
}

/** @type {PageLoader} */
export async function loadNotificationsPage() {
  /** @type {ReadState} */
  const readState = {};
  /** @type {ReadState} The host's before this page has replaced it. Later pages are compared with that. */
  let previousReadState = {};
  const markAsRead = async () => {
    previousReadState = await fetchStoredReadState();
    await callNotifications('updateSeen', { input: readState });
  };
  let onShow = () => {};
  /** @type {Promise<void>} */
  const shown = new Promise((resolve) => (onShow = resolve));
  const list = await loadList(async (cursor) => {
    const { notifications, cursor: nextCursor, seenSet } = await fetchNotifications(cursor, previousReadState);
    const uris = [...new Set(notifications.flatMap((notification) => getPostUri(notification) ?? []))];
    const { posts } = uris.length > 0 ? await queryView('app.bsky.feed.getPosts', { uris }) : { posts: [] };
    readState.seenSet ??= seenSet;
    if (!readState.seenAt && notifications.length > 0) {
      // The newest time shown, not the clock, so that a later arrival stays unread. A failure leaves them all unread.
      readState.seenAt = notifications[0].indexedAt;
      // A delayed notification can be unread on a later page.
      if (nextCursor || notifications.some(({ isRead }) => !isRead)) shown.then(markAsRead).then(updateUnreadBadge, () => {});
    }
    return { elements: renderItems(notifications, (notification) => renderNotification(notification, posts)), cursor: nextCursor };
  }, 'No notifications yet.');
  return { title: 'Notifications', content: [list], onShow };
}
