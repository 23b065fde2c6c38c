// The user's notifications. Opening the page marks them as read.

import { callNotifications, queryView } from '../api/view.js';
import { mergeProfile, renderActorLink, renderAvatar } from '../ui/actor.js';
import { createElement } from '../ui/dom.js';
import { renderTime } from '../ui/format.js';
import { PAGE_LENGTH, loadList, renderItems } from '../ui/list.js';
import { hasWarning } from '../ui/moderation.js';
import { renderPost } from '../ui/post.js';
import { formatPostRoute } from '../ui/router.js';
import { updateUnreadBadge } from '../ui/shell.js';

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
  const description = `${isRead ? '' : 'New · '}${DESCRIPTIONS[reason] ?? reason}`;
  const className = isRead ? '' : 'unread';
  if (post && isPostNotification(notification)) return renderPost(post, { context: description, className });
  return createElement('div', { class: `row ${className}` },
    createElement('p', { class: 'context muted' }, description),
    renderAvatar(author),
    createElement('div', { class: 'row-body' },
      createElement('div', { class: 'byline' }, renderActorLink(author), createElement('span', { class: 'muted' }, renderTime(indexedAt))),
      post && createElement('a', { class: 'text muted', dir: 'auto', href: formatPostRoute(post.uri) }, (!hasWarning(post.labels) && post.record.text) || 'Open the post')));
}

/** @param {string} [cursor] */
async function loadNotifications(cursor) {
  /** @type {{notifications: AccountNotification[], cursor?: string, seenSet?: string}} */
  const { notifications, cursor: nextCursor, seenSet } = await callNotifications('listNotifications', {
    parameters: { limit: PAGE_LENGTH, cursor, includeSeenSet: String(!cursor) },
  });
  const uris = [...new Set(notifications.flatMap((notification) => getPostUri(notification) ?? []))];
  const { posts } = uris.length > 0 ? await queryView('app.bsky.feed.getPosts', { uris }) : { posts: [] };
  // A delayed notification can be unread on a later page.
  if (!cursor && notifications.length > 0 && (nextCursor || notifications.some(({ isRead }) => !isRead))) {
    // The newest time shown, not the clock, so that a later arrival stays unread. A failure leaves them all unread.
    callNotifications('updateSeen', { input: { seenAt: notifications[0].indexedAt, seenSet } }).then(updateUnreadBadge, () => {});
  }
  return { elements: renderItems(notifications, (notification) => renderNotification(notification, posts)), cursor: nextCursor };
}

/** @type {PageLoader} */
export async function loadNotificationsPage() {
  return { title: 'Notifications', content: [await loadList(loadNotifications, 'No notifications yet.')] };
}
