// Shows the page that the URL's fragment names, such as #/profile/alice.test.

import { parseAtUri } from '../api/syntax.js';
import { trackLoad } from '../api/unindexed.js';
import { createElement, setChildren } from './dom.js';
import { renderButton, renderError } from './feedback.js';
import { capturePosition, restorePosition } from './reading-position.js';
/** @import { ReadingPosition } from './reading-position.js' */

/** Browsers keep this many history entries. */
const MAX_CACHED_PAGES = 50;

/** @typedef {{page: Page, route: string, position: ReadingPosition, isOutdated?: boolean}} CachedPage */

/** @type {WeakMap<object, ListUpdater>} By the element of a list, which is part of a page's content. */
export const listUpdaters = new WeakMap();

/** @type {Map<number, CachedPage>} By history entry, least recently shown first, so that Back restores a paged list, its position and the focus. */
const cachedPages = new Map();
/** @type {CachedPage | undefined} */
let current;
/** @type {HTMLElement} */
let outlet;
/** @type {Map<string, PageLoader>} */
let loaders;
let navigationCount = 0;

/** @param {string[]} segments */
export function formatRoute(...segments) {
  return `#/${segments.map((segment) => encodeURIComponent(segment).replaceAll('%3A', ':')).join('/')}`;
}

/** @param {string} uri @param {string} [pageName] @param {string[]} suffix */
export function formatPostRoute(uri, pageName = 'post', ...suffix) {
  const { did, rkey } = parseAtUri(uri);
  return formatRoute(pageName, did, rkey, ...suffix);
}

/** @returns {Promise<Page>} */
async function loadPage() {
  const [path, query] = location.hash.replace(/^#\/?/, '').split('?');
  try {
    const [name, ...segments] = path.split('/').map(decodeURIComponent);
    const loader = loaders.get(name);
    if (!loader) throw new Error(`There is no page named "${name}".`);
    return await loader(segments, new URLSearchParams(query));
  } catch (error) {
    const content = [createElement('div', { class: 'stack' }, renderError(error), renderButton('Try again', reloadPage))];
    return { title: 'Not available', content, isVolatile: true };
  }
}

/** Returns the functions that show the current items of a page's lists. @param {CachedPage} entry */
function fetchListUpdates(entry) {
  const updaters = entry.page.content.flatMap((child) => (child instanceof Element && listUpdaters.get(child)) || []);
  entry.isOutdated = false;
  return trackLoad(() => Promise.all(updaters.map((fetchItems) => fetchItems(entry.position.visibleItems.map(({ key }) => key)))));
}

/** Returns entry with current lists. A page is loaded again if it has none, or if their update fails. @param {CachedPage} entry @returns {Promise<CachedPage>} */
async function updateCachedPage(entry) {
  if (!entry.isOutdated) return entry;
  const updates = await fetchListUpdates(entry).catch(() => []);
  for (const showItems of updates) showItems();
  entry.isOutdated ||= updates.length === 0;
  return updates.length > 0 ? entry : { ...entry, isOutdated: false, page: await trackLoad(loadPage) };
}

/** Updates the lists of the page that is shown, and keeps the reader's position and the rest of the page. */
export async function updateCurrentPage() {
  const entry = current;
  if (!entry) return;
  entry.position = capturePosition(outlet);
  const updates = await fetchListUpdates(entry).catch((error) => {
    entry.isOutdated = true;
    throw error;
  });
  const position = capturePosition(outlet);
  for (const showItems of updates) showItems();
  if (entry === current) restorePosition(outlet, position)?.focus({ preventScroll: true });
}

/** @param {{isReload?: boolean, keepsPosition?: boolean}} [options] */
async function showPage({ isReload, keepsPosition } = {}) {
  const navigationIndex = ++navigationCount;
  if (typeof history.state !== 'number') history.replaceState(Math.random(), '');
  const entryKey = history.state;
  if (current) current.position = capturePosition(outlet);
  outlet.setAttribute('aria-busy', 'true');
  const cached = isReload ? undefined : cachedPages.get(entryKey);
  const next = cached
    ? await updateCachedPage(cached)
    : { route: location.hash, page: await trackLoad(loadPage), position: { scrollY: keepsPosition ? scrollY : 0, visibleItems: [] } };
  if (navigationIndex !== navigationCount) return;
  cachedPages.delete(entryKey);
  if (!next.page.isVolatile) cachedPages.set(entryKey, next);
  if (cachedPages.size > MAX_CACHED_PAGES) cachedPages.delete([...cachedPages.keys()][0]);

  const { title, content, focusTarget } = next.page;
  const heading = createElement('h1', { tabindex: -1 }, title);
  document.title = `${title} · Mumble`;
  setChildren(outlet, heading, ...content);
  outlet.removeAttribute('aria-busy');
  dispatchEvent(new Event('routechange')); // Its listeners can change the layout.
  const restoredFocus = restorePosition(outlet, next.position);
  // The first page leaves the focus at the start of the document, as any page load does.
  (restoredFocus ?? focusTarget ?? (current && heading))?.focus({ preventScroll: !!cached || keepsPosition });
  current = next;
  next.page.onShow?.();
}

/** @param {{keepsPosition?: boolean}} [options] */
export function reloadPage(options) {
  return showPage({ ...options, isReload: true });
}

/** Makes Back update the lists that a write has changed. @param {(route: string) => boolean} [isOutdated] */
export function invalidatePages(isOutdated = () => true) {
  for (const entry of cachedPages.values()) entry.isOutdated ||= isOutdated(entry.route);
}

export function discardCachedPages() {
  cachedPages.clear();
}

export function reloadAllPages() {
  discardCachedPages();
  return showPage();
}

/** @param {string} route */
export function navigateTo(route) {
  if (route !== location.hash) history.pushState(null, '', route);
  return reloadPage();
}

/** @param {HTMLElement} element @param {Map<string, PageLoader>} pageLoaders By the first segment of the path. */
export function startRouter(element, pageLoaders) {
  [outlet, loaders] = [element, pageLoaders];
  history.scrollRestoration = 'manual';
  addEventListener('hashchange', () => showPage());
  // A link to the current page causes no hashchange, and users expect it to refresh.
  addEventListener('click', ({ target }) => {
    if (target instanceof Element && target.closest('a')?.getAttribute('href') === (location.hash || '#/')) reloadPage();
  });
  showPage();
}
