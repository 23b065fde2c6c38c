// A post with its ancestors and replies, and the accounts that reacted to it.

import { loadMutes } from '../api/mutes.js';
import { ownReplyUris, posts } from '../api/store.js';
import { POST_COLLECTION } from '../api/syntax.js';
import { queryView } from '../api/view.js';
import { hideWhileMuted, renderActorRow } from '../ui/actor.js';
import { createElement } from '../ui/dom.js';
import { renderStatistic } from '../ui/format.js';
import { PAGE_LENGTH, loadList, loadViewList, renderItems, renderPlaceholder, renderUpdatablePart } from '../ui/list.js';
import { renderPost } from '../ui/post.js';
import { formatPostRoute } from '../ui/router.js';

const REPLY_DEPTH = 3;
const REACTION_QUERIES = {
  like: { title: 'Likes', nsid: 'app.bsky.feed.getLikes', outputField: 'likes', renderItem: (/** @type {{actor: Profile}} */ like) => renderActorRow(like.actor) },
  repost: { title: 'Reposts', nsid: 'app.bsky.feed.getRepostedBy', outputField: 'repostedBy', renderItem: renderActorRow },
  quote: { title: 'Quotes', nsid: 'app.bsky.feed.getQuotes', outputField: 'posts', renderItem: renderPost },
};
const REACTION_KINDS = /** @type {const} */ (['like', 'repost', 'quote']);

/** @param {Thread} thread @param {string} [className] */
function renderThreadPost({ post }, className) {
  return post ? renderPost(post, { className }) : renderPlaceholder('This post is deleted or not available.');
}

/** @param {Thread} thread @param {Set<string>} mutes @returns {HTMLElement} */
function renderReply(thread, mutes) {
  const { post, replies = [] } = thread;
  const hasMore = post && (post.replyCount ?? 0) > replies.length;
  return createElement('div', {}, hideWhileMuted(renderThreadPost(thread), post?.author, mutes),
    createElement('div', { class: 'replies' }, ...renderItems(replies, (reply) => renderReply(reply, mutes)),
      hasMore && createElement('a', { class: 'caption', href: formatPostRoute(post.uri) }, 'Show more replies')));
}

/** Puts the replies whose parent is deleted below one placeholder for each such parent. @param {Thread} thread @returns {Thread[]} */
function groupDetachedReplies({ detachedReplies = [] }) {
  const parentUris = new Set(detachedReplies.map(({ parent }) => parent?.uri));
  return [...parentUris].map((uri) => ({ uri, replies: detachedReplies.filter(({ parent }) => parent?.uri === uri) }));
}

/** Returns the oldest first. @param {Thread} thread @returns {Thread[]} */
function listAncestors({ parent }) {
  return parent ? [...listAncestors(parent), parent] : [];
}

/** A deleted ancestor ends the chain, so this also fetches the thread's root. @param {Thread} thread @returns {Promise<Thread[]>} */
async function fetchAncestors(thread) {
  const [ancestors, rootUri] = [listAncestors(thread), thread.post?.record.reply?.root.uri];
  if (!rootUri || ancestors.length === 0 || (ancestors[0].post ?? ancestors[0]).uri === rootUri) return ancestors;
  const { posts: [root] } = await queryView('app.bsky.feed.getPosts', { uris: rootUri });
  return root ? [{ post: root }, ...ancestors] : ancestors;
}

/** @param {Post} post */
function renderReactionLinks(post) {
  return createElement('p', { class: 'caption statistics' },
    ...REACTION_KINDS.map((kind) => renderStatistic(formatPostRoute(post.uri, 'reactions', kind), posts.mergeValue(post), `${kind}Count`, kind)));
}

/** Adds the replies that this tab has posted beyond the depth or the limit of the response. @param {Thread} thread @returns {Promise<Thread>} */
async function addOwnReplies(thread) {
  const replies = thread.replies ?? [];
  const uris = (ownReplyUris.get(thread.post?.uri ?? '') ?? []).filter((uri) => !replies.some(({ post }) => post?.uri === uri)).slice(0, PAGE_LENGTH);
  /** @type {Post[]} */
  const missingPosts = uris.length > 0 ? (await queryView('app.bsky.feed.getPosts', { uris })).posts : [];
  return { ...thread, replies: await Promise.all([...missingPosts.map((post) => ({ post })), ...replies].map(addOwnReplies)) };
}

/** Returns the anchor without its replies, preceded by its ancestors. @param {Thread} thread @returns {Promise<Thread[]>} */
async function fetchChain(thread) {
  return [...(await fetchAncestors(thread)), thread].map(({ uri, post }) => ({ uri, post }));
}

/** @param {Thread[]} chain */
function renderChain(chain) {
  const thread = chain[chain.length - 1];
  const ancestors = renderItems(chain.slice(0, -1), (ancestor) => renderThreadPost(ancestor, 'ancestor'));
  return [...ancestors, Object.assign(renderThreadPost(thread, 'anchor'), { tabIndex: -1 }), thread.post && renderReactionLinks(thread.post)];
}

/** @type {PageLoader} */
export async function loadThreadPage([actor, rkey]) {
  /** @param {number} depth @param {string} [cursor] @returns {Promise<{thread: Thread, cursor?: string}>} */
  const fetchThread = (depth, cursor) =>
    queryView('app.bsky.feed.getPostThread', { uri: `at://${actor}/${POST_COLLECTION}/${rkey}`, depth, limit: PAGE_LENGTH, cursor });
  /** @type {Thread} With the replies of the first page. */
  let thread = {};
  const replyList = await loadList(async (cursor) => {
    const [page, mutes] = await Promise.all([fetchThread(REPLY_DEPTH, cursor), loadMutes()]);
    if (!cursor) thread = await addOwnReplies(page.thread);
    const laterReplies = (page.thread.replies ?? []).filter(({ post }) => !post || !thread.replies?.some((first) => first.post?.uri === post.uri));
    const otherReplies = await Promise.all([...(cursor ? laterReplies : []), ...groupDetachedReplies(page.thread)].map(addOwnReplies));
    const replies = [...((!cursor && thread.replies) || []), ...otherReplies];
    return { elements: renderItems(replies, (reply) => renderReply(reply, mutes)), cursor: page.cursor };
  }, 'No replies yet.');
  const chain = await fetchChain(thread);
  const chainPart = renderUpdatablePart(chain, async () => fetchChain((await fetchThread(0)).thread), renderChain);
  return { title: 'Thread', content: [chainPart, replyList], focusTarget: chain.length > 1 ? /** @type {HTMLElement} */ (chainPart.children[chain.length - 1]) : undefined };
}

/** @type {PageLoader} */
export async function loadReactionsPage([actor, rkey, kindName]) {
  const query = REACTION_QUERIES[REACTION_KINDS.find((kind) => kind === kindName) ?? 'like'];
  const parameters = { uri: `at://${actor}/${POST_COLLECTION}/${rkey}` };
  return { title: query.title, content: [await loadViewList({ ...query, parameters, emptyText: 'None yet.' })] };
}
