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
  /** @type {ReadState} The host's before this page has first replaced it. Later pages and updates are compared with that. */
  let previousReadState = {};
  /** @type {WeakMap<Element, ReadState>} By the newest row of a response. An update omits that row for a reader who has scrolled. */
  const pendingReadStates = new WeakMap();
  /** @type {NotificationPage | undefined} The first page, until a page has a notification. */
  let firstPage;
  const list = await loadList(async (cursor) => {
    const page = await fetchNotifications(cursor, previousReadState);
    const { notifications, cursor: nextCursor } = page;
    const uris = [...new Set(notifications.flatMap((notification) => getPostUri(notification) ?? []))];
    const { posts } = uris.length > 0 ? await queryView('app.bsky.feed.getPosts', { uris }) : { posts: [] };
    const elements = renderItems(notifications, (notification) => renderNotification(notification, posts));
    if (!cursor) firstPage = page;
    if (firstPage && notifications.length > 0) {
      // The newest time shown, not the clock, so that a later arrival stays unread.
      const readState = { seenAt: notifications[0].indexedAt, seenSet: firstPage.seenSet };
      // A delayed notification can be unread on a later page.
      if (nextCursor || notifications.some(({ isRead }) => !isRead)) pendingReadStates.set(elements[0], readState);
      firstPage = undefined;
    }
    return { elements, cursor: nextCursor };
  }, 'No notifications yet.');
  const markAsRead = async (/** @type {ReadState} */ readState) => {
    if (!previousReadState.seenAt) previousReadState = await fetchStoredReadState();
    await callNotifications('updateSeen', { input: readState });
  };
  const markShownAsRead = () => {
    const newestRow = list.children[0];
    const readState = list.isConnected && pendingReadStates.get(newestRow);
    if (!readState) return;
    pendingReadStates.delete(newestRow);
    markAsRead(readState).then(updateUnreadBadge, () => {}); // A failure leaves them all unread.
  };
  new MutationObserver(markShownAsRead).observe(list, { childList: true });
  return { title: 'Notifications', content: [list], onShow: markShownAsRead };
}
