// Search of accounts, posts and feeds, with suggestions while there is no query.

import { loadMutes } from '../api/mutes.js';
import { listSuggestions } from '../api/view.js';
import { XrpcError, hasErrorCode } from '../api/xrpc.js';
import { hideWhileMuted, renderActorRow } from '../ui/actor.js';
import { createElement } from '../ui/dom.js';
import { renderError } from '../ui/feedback.js';
import { renderForm, renderSubmitButton } from '../ui/forms.js';
import { renderFeedSummary } from '../ui/generator.js';
import { loadViewList, renderItems, renderTabs } from '../ui/list.js';
import { renderPost } from '../ui/post.js';
import { navigateTo } from '../ui/router.js';

export async function loadSuggestions() {
  const actors = await listSuggestions(10).catch((error) => (hasErrorCode(error, 'MethodNotImplemented') ? [] : Promise.reject(error)));
  return actors.length > 0 && createElement('section', {},
    createElement('h2', { class: 'caption' }, 'Suggested accounts'), ...renderItems(actors, renderActorRow));
}

/** @type {{label: string, noun: string, nsid: string, parameter: string, outputField: string, renderItem: (item: any, mutes: Set<string>) => HTMLElement}[]} */
const KINDS = [
  { label: 'Accounts', noun: 'account', nsid: 'app.bsky.actor.searchActors', parameter: 'q', outputField: 'actors', renderItem: (actor) => renderActorRow(actor) },
  { label: 'Posts', noun: 'post', nsid: 'app.bsky.feed.searchPosts', parameter: 'q', outputField: 'posts', renderItem: (post, mutes) => hideWhileMuted(renderPost(post), post.author, mutes) },
  { label: 'Feeds', noun: 'feed', nsid: 'app.bsky.unspecced.getPopularFeedGenerators', parameter: 'query', outputField: 'feeds', renderItem: (feed) => renderFeedSummary(feed) },
];

/** @param {string} text @param {string} noun */
const formatSearchRoute = (text, noun) => `#/search?${new URLSearchParams({ q: text, kind: noun })}`;

/** The text is the only parameter that a user can make invalid. @param {any} error */
function renderSearchError(error) {
  return renderError(hasErrorCode(error, 'InvalidRequest') ? new XrpcError(location.origin, error.status, 'BadQueryString', error.serverMessage) : error);
}

/** @param {string} text @param {typeof KINDS[number]} kind */
async function loadResults(text, kind) {
  const mutes = await loadMutes();
  const tabs = KINDS.map(({ label, noun }) => ({ label, href: formatSearchRoute(text, noun), isCurrent: noun === kind.noun }));
  const emptyText = `No ${kind.noun} matches "${text}".`;
  return [renderTabs('Results', tabs), await loadViewList({ ...kind, parameters: { [kind.parameter]: text }, renderItem: (item) => kind.renderItem(item, mutes), emptyText }).catch(renderSearchError)];
}

/** @type {PageLoader} */
export async function loadSearchPage(_segments, query) {
  const [text, kind] = [query.get('q')?.trim() ?? '', KINDS.find(({ noun }) => noun === query.get('kind')) ?? KINDS[0]];
  const input = createElement('input', { type: 'search', 'aria-label': 'Name, handle or words', placeholder: 'Name, handle or words', value: text });
  const form = renderForm(() => navigateTo(formatSearchRoute(input.value, kind.noun)),
    createElement('div', { class: 'button-row', role: 'search' }, input, renderSubmitButton('Search')));
  return { title: 'Search', content: [form, ...(text ? await loadResults(text, kind) : [await loadSuggestions()])], focusTarget: input };
}
