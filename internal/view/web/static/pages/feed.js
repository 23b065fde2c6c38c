// The timeline, and the feeds of the view's apps.

import { loadMutes } from '../api/mutes.js';
import { isReadingAsVisitor } from '../api/outage.js';
import { loadPreferences } from '../api/preferences.js';
import { getSession } from '../api/session.js';
import { listFeeds, queryView } from '../api/view.js';
import { parseAtUri } from '../api/syntax.js';
import { hasErrorCode } from '../api/xrpc.js';
import { hideWhileMuted } from '../ui/actor.js';
import { createElement } from '../ui/dom.js';
import { renderError, showErrorToast } from '../ui/feedback.js';
import { renderFeedSummary, renderPinButton } from '../ui/generator.js';
import { PAGE_LENGTH, loadList, renderItems, renderTabs } from '../ui/list.js';
import { renderFeedItem } from '../ui/post.js';
import { formatPostRoute, formatRoute } from '../ui/router.js';
import { loadSuggestions } from './search.js';

/** @param {Feed} feed */
function getFeedName(feed) {
  return parseAtUri(feed.uri).rkey;
}

function renderWelcome() {
  return createElement('section', { class: 'welcome' },
    createElement('h2', {}, 'Short posts, signed by their authors.'),
    createElement('p', {}, 'Your account lives on a host that you choose. Read it through any view, and verify any post yourself.'),
    createElement('a', { class: 'button', href: '#/sign-up' }, 'Create an account'));
}

/** @param {string} nsid @param {QueryParameters} parameters @param {string} emptyText @param {string} [generatorDid] */
export function loadFeedList(nsid, parameters, emptyText, generatorDid) {
  const hasPolls = !generatorDid && String(parameters.feed).endsWith('/polls');
  return loadList(async (cursor) => {
    /** @type {{feed: FeedItem[], cursor?: string}} */
    const page = await queryView(nsid, { ...parameters, limit: PAGE_LENGTH, cursor }, generatorDid);
    const mutes = await loadMutes();
    const elements = renderItems(page.feed, (item) => {
      const element = renderFeedItem(item, hasPolls);
      // The user has asked for the items on a profile.
      return parameters.actor ? element : hideWhileMuted(hideWhileMuted(element, item.post.author, mutes), item.reason?.by, mutes);
    });
    return { elements, cursor: page.cursor };
  }, emptyText);
}

/** A failure does not hide the timeline. @returns {Promise<Feed[]>} */
async function listPinnedFeeds() {
  const items = (await loadPreferences()).savedFeedsPrefV2?.items ?? [];
  const feeds = items.filter(({ type, pinned }) => type === 'feed' && pinned).map(({ value }) => value);
  try {
    return feeds.length > 0 ? (await queryView('app.bsky.feed.getFeedGenerators', { feeds })).feeds : [];
  } catch (error) {
    showErrorToast(error, 'Your pinned feeds cannot be listed.');
    return [];
  }
}

/** @param {Feed[]} feeds Those of the view. @param {Feed[]} pinnedFeeds @param {string} [currentUri] Undefined for the timeline. */
function renderFeedTabs(feeds, pinnedFeeds, currentUri) {
  /** @param {Feed} feed @param {string} href */
  const describeTab = (feed, href) => ({ label: feed.displayName, href, isCurrent: feed.uri === currentUri });
  const tabs = [
    ...(isReadingAsVisitor() ? [] : [{ label: 'Timeline', href: '#/', isCurrent: !currentUri }]),
    ...pinnedFeeds.filter((feed) => !feeds.some(({ uri }) => uri === feed.uri)).map((feed) => describeTab(feed, formatPostRoute(feed.uri, 'feed'))),
    ...feeds.map((feed) => describeTab(feed, formatRoute('feed', getFeedName(feed)))),
  ];
  return tabs.length > 0 && renderTabs('Feeds', tabs);
}

/** @param {string} uri @returns {Promise<Page>} */
async function loadCustomFeedPage(uri) {
  const [feeds, pinnedFeeds, { feeds: [feed] }] = await Promise.all([listFeeds(), listPinnedFeeds(), queryView('app.bsky.feed.getFeedGenerators', { feeds: uri })]);
  if (!feed) throw new Error('This feed is deleted or not available.');
  // The user must be able to unpin a feed whose generator fails.
  const list = await loadFeedList('app.bsky.feed.getFeed', { feed: uri }, 'This feed has no posts yet.', feed.did).catch(renderError);
  const pinButton = renderPinButton(feed, pinnedFeeds.some((pinned) => pinned.uri === uri));
  return { title: 'Home', content: [renderFeedTabs(feeds, pinnedFeeds, uri), renderFeedSummary(feed, 'caption', pinButton), list] };
}

/** A view of selected collections has no timeline, but can have other feeds. @param {unknown} error */
function renderIfUnserved(error) {
  if (!hasErrorCode(error, 'MethodNotImplemented')) throw error;
  return renderError(error);
}

/** @type {PageLoader} */
export async function loadFeedPage([requestedName, rkey], query) {
  if (rkey) return loadCustomFeedPage(`at://${requestedName}/app.bsky.feed.generator/${rkey}`);
  const isSignedIn = !!getSession();
  const tag = query.get('tag') ?? undefined;
  const isTimeline = !isReadingAsVisitor() && !requestedName;
  const [feeds, pinnedFeeds, timeline] = await Promise.all([
    listFeeds(),
    listPinnedFeeds(),
    isTimeline && loadFeedList('app.bsky.feed.getTimeline', {}, 'Your posts, and those of the accounts that you follow, appear here.').catch(renderIfUnserved),
  ]);
  const selected = isTimeline ? undefined : feeds.find((feed) => !requestedName || getFeedName(feed) === requestedName);
  if (requestedName && !selected) throw new Error(`This view offers you no feed named "${requestedName}".`);
  const list = selected ? await loadFeedList('app.bsky.feed.getFeed', { feed: selected.uri, tag }, 'This feed has no posts yet.') : timeline;
  return {
    title: tag ? `#${tag}` : 'Home',
    content: [
      !isSignedIn && renderWelcome(),
      renderFeedTabs(feeds, pinnedFeeds, selected?.uri),
      !tag && selected?.description && createElement('p', { class: 'caption muted' }, selected.description),
      list,
      !(list && list.querySelector('article')) && (await loadSuggestions()),
    ],
  };
}
