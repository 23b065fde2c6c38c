// The timeline, and the feeds of the view's apps.

import { loadMutes } from '../api/mutes.js';
import { getSession } from '../api/session.js';
import { listFeeds, queryView } from '../api/view.js';
import { parseAtUri } from '../api/syntax.js';
import { hideWhileMuted } from '../ui/actor.js';
import { createElement } from '../ui/dom.js';
import { PAGE_LENGTH, loadList, renderItems, renderTabs } from '../ui/list.js';
import { renderFeedItem } from '../ui/post.js';
import { formatRoute } from '../ui/router.js';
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

/** @param {string} nsid @param {QueryParameters} parameters @param {string} emptyText */
export function loadFeedList(nsid, parameters, emptyText) {
  const hasPolls = String(parameters.feed).endsWith('/polls');
  return loadList(async (cursor) => {
    /** @type {{feed: FeedItem[], cursor?: string}} */
    const page = await queryView(nsid, { ...parameters, limit: PAGE_LENGTH, cursor });
    const mutes = await loadMutes();
    const elements = renderItems(page.feed, (item) => {
      const element = renderFeedItem(item, hasPolls);
      // The user has asked for the items on a profile.
      return parameters.actor ? element : hideWhileMuted(hideWhileMuted(element, item.post.author, mutes), item.reason?.by, mutes);
    });
    return { elements, cursor: page.cursor };
  }, emptyText);
}

/** @type {PageLoader} */
export async function loadFeedPage([requestedName], query) {
  const isSignedIn = !!getSession();
  const tag = query.get('tag') ?? undefined;
  const isTimeline = isSignedIn && !requestedName;
  const [feeds, timeline] = await Promise.all([
    listFeeds(),
    isTimeline && loadFeedList('app.bsky.feed.getTimeline', {}, 'Your posts, and those of the accounts that you follow, appear here.'),
  ]);
  const selected = isTimeline ? undefined : feeds.find((feed) => !requestedName || getFeedName(feed) === requestedName);
  if (requestedName && !selected) throw new Error(`This view offers you no feed named "${requestedName}".`);
  const list = selected ? await loadFeedList('app.bsky.feed.getFeed', { feed: selected.uri, tag }, 'This feed has no posts yet.') : timeline;
  const tabs = feeds.map((feed) => ({ label: feed.displayName, href: formatRoute('feed', getFeedName(feed)), isCurrent: feed === selected }));
  if (isSignedIn) tabs.unshift({ label: 'Timeline', href: '#/', isCurrent: isTimeline });
  return {
    title: tag ? `#${tag}` : 'Home',
    content: [
      !isSignedIn && renderWelcome(),
      tabs.length > 0 && renderTabs('Feeds', tabs),
      !tag && selected?.description && createElement('p', { class: 'caption muted' }, selected.description),
      list,
      !(list && list.querySelector('article')) && (await loadSuggestions()),
    ],
  };
}
