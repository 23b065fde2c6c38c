// Shows the page that the URL's fragment names, such as #/profile/alice.test.

import { parseAtUri } from '../api/syntax.js';
import { trackLoad } from '../api/unindexed.js';
import { XrpcError, isServiceFailure } from '../api/xrpc.js';
import { createElement, setChildren } from './dom.js';
import { errorsByElement, renderButton, renderError, showErrorToast } from './feedback.js';
import { capturePosition, loadPositions, restorePosition, storePositions } from './reading-position.js';
/** @import { ReadingPosition } from './reading-position.js' */

/** Browsers keep this many history entries. */
const MAX_CACHED_PAGES = 50;
/** After this time, Back shows the cached page and updates it later, unless the user's own write has outdated it. */
const UPDATE_WAIT_MS = 1000;

/** @typedef {{page: Page, route: string, position: ReadingPosition, isOutdated?: boolean, updateCount?: number}} CachedPage */

/** @type {WeakMap<object, PartUpdater>} By an element of a page's content. */
export const partUpdaters = new WeakMap();

/** @type {Map<number, CachedPage>} By history entry, least recently shown first, so that Back restores a paged list, its position and the focus. */
const cachedPages = new Map();
/** Those of the pages that were cached before the browser reloaded the client. */
const storedPositions = loadPositions();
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
    const isPermanent = error instanceof XrpcError && error.status === 501;
    const notice = createElement('div', { class: 'stack' }, renderError(error), !isPermanent && renderButton('Try again', reloadPage));
    errorsByElement.set(notice, error);
    return { title: 'Not available', content: [notice] };
  }
}

/** Returns the error that page shows in place of its content or of its list. @param {Page} page */
function findPageError({ content }) {
  return content.map((child) => child instanceof Element && errorsByElement.get(child)).find(Boolean);
}

/** Whether error says that the content is gone or forbidden. Any other failure leaves the last content the best there is. @param {unknown} error */
function isRefusal(error) {
  return error instanceof XrpcError && !isServiceFailure(error) && ![412, 429].includes(error.status);
}

/** @param {unknown} error */
function reportOutdatedPage(error) {
  showErrorToast(error, 'This page could not be updated.');
}

/** @param {Page} page */
function listUpdaters({ content }) {
  return content.flatMap((child) => (child instanceof Element && partUpdaters.get(child)) || []);
}

/** Updates the parts of a page. If it is shown by then, the reader's position and the focus stay. @param {CachedPage} entry @param {boolean} [keepsFirstItem] */
async function updatePage(entry, keepsFirstItem) {
  const [{ visibleItems, pageCount }, wasOutdated] = [entry.position, entry.isOutdated];
  const updateIndex = (entry.updateCount = (entry.updateCount ?? 0) + 1);
  entry.isOutdated = false;
  const options = { visibleKeys: visibleItems.map(({ key }) => key), minPageCount: pageCount, keepsFirstItem };
  const fetchUpdates = () => Promise.all(listUpdaters(entry.page).map((fetchUpdate) => fetchUpdate(options)));
  const updates = await trackLoad(fetchUpdates).catch((error) => {
    entry.isOutdated ||= wasOutdated;
    throw error;
  });
  if (updateIndex !== entry.updateCount) return; // The responses of a later update can be newer.
  const position = entry === current && capturePosition(outlet);
  for (const showUpdate of updates) showUpdate();
  if (position) restorePosition(outlet, position)?.focus({ preventScroll: true });
}

export async function updateCurrentPage() {
  if (!current) return;
  current.position = capturePosition(outlet);
  await updatePage(current);
}

/** Loads the page of the URL, with as much of its list as position needs. @param {ReadingPosition} position @returns {Promise<CachedPage>} */
async function loadEntry(position) {
  const entry = { route: location.hash, page: await trackLoad(loadPage), position };
  if (position.visibleItems.length > 0) await updatePage(entry).catch(reportOutdatedPage);
  return entry;
}

/** Returns the page to show for a cached one, which other accounts and devices may have changed. @param {CachedPage} entry @returns {Promise<CachedPage>} */
async function revalidateEntry(entry) {
  const { isOutdated } = entry;
  if (isOutdated && listUpdaters(entry.page).length === 0) return loadEntry(entry.position);
  // A reader who has scrolled has seen the list up to there, so unseen items above would pass for read.
  const failure = updatePage(entry, !isOutdated && entry.position.scrollY > 0).catch((error) => error);
  const isLate = !isOutdated && (await Promise.race([failure.then(() => false), new Promise((resolve) => setTimeout(resolve, UPDATE_WAIT_MS, true))]));
  if (isLate) {
    failure.then((error) => error && entry === current && (isRefusal(error) ? reloadPage() : reportOutdatedPage(error)));
    return entry;
  }
  const error = await failure;
  if (entry.route !== location.hash) return entry; // The user has navigated again.
  if (isRefusal(error)) return loadEntry(entry.position);
  if (error) reportOutdatedPage(error);
  return entry;
}

/** @param {{isReload?: boolean, keepsPosition?: boolean}} [options] */
async function showPage({ isReload, keepsPosition } = {}) {
  const navigationIndex = ++navigationCount;
  if (typeof history.state !== 'number') history.replaceState(Math.random(), '');
  const entryKey = history.state;
  if (current) current.position = capturePosition(outlet);
  outlet.setAttribute('aria-busy', 'true');
  const cached = cachedPages.get(entryKey);
  const position = storedPositions.get(entryKey) ?? { scrollY: keepsPosition ? scrollY : 0, visibleItems: [] };
  let next = await (cached && !isReload ? revalidateEntry(cached) : loadEntry(position));
  if (navigationIndex !== navigationCount) return;
  const error = findPageError(next.page);
  if (error && !isRefusal(error) && cached) {
    reportOutdatedPage(error);
    next = cached;
  }
  cachedPages.delete(entryKey);
  if (!findPageError(next.page)) {
    storedPositions.delete(entryKey);
    if (!next.page.isVolatile) cachedPages.set(entryKey, next);
  }
  if (cachedPages.size > MAX_CACHED_PAGES) cachedPages.delete([...cachedPages.keys()][0]);

  const { title, content, focusTarget } = next.page;
  const heading = createElement('h1', { tabindex: -1 }, title);
  document.title = `${title} · Mumble`;
  setChildren(outlet, heading, ...content);
  outlet.removeAttribute('aria-busy');
  dispatchEvent(new Event('routechange')); // Its listeners can change the layout.
  const restoredFocus = restorePosition(outlet, next.position);
  // The first page leaves the focus at the start of the document, as any page load does.
  (restoredFocus ?? focusTarget ?? (current && heading))?.focus({ preventScroll: next.position.scrollY > 0 || keepsPosition || next === cached });
  current = next;
  next.page.onShow?.();
}

/** @param {{keepsPosition?: boolean}} [options] */
export function reloadPage(options) {
  return showPage({ ...options, isReload: true });
}

/** Makes Back wait for the update of the pages that a write has changed. @param {(route: string) => boolean} [isOutdated] */
export function invalidatePages(isOutdated = () => true) {
  for (const entry of cachedPages.values()) entry.isOutdated ||= isOutdated(entry.route);
}

export function discardCachedPages() {
  cachedPages.clear();
  storedPositions.clear();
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

function storeAllPositions() {
  if (current) current.position = capturePosition(outlet);
  const positions = new Map(storedPositions);
  for (const [entryKey, { position }] of cachedPages) positions.set(entryKey, position);
  storePositions([...positions].slice(-MAX_CACHED_PAGES));
}

/** @param {HTMLElement} element @param {Map<string, PageLoader>} pageLoaders By the first segment of the path. */
export function startRouter(element, pageLoaders) {
  [outlet, loaders] = [element, pageLoaders];
  history.scrollRestoration = 'manual';
  addEventListener('hashchange', () => showPage());
  // A link to the current page causes no hashchange, and users expect it to refresh.
  addEventListener('click', (event) => {
    const link = event.target instanceof Element ? event.target.closest('a') : null;
    if (link?.getAttribute('href') !== (location.hash || '#/') || link.target || event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    reloadPage();
  });
  // A phone can discard a hidden tab without pagehide.
  addEventListener('pagehide', storeAllPositions);
  document.addEventListener('visibilitychange', storeAllPositions);
  showPage();
}
