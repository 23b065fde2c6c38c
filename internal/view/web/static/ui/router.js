// Shows the page that the URL's fragment names, such as #/profile/alice.test.

import { parseAtUri } from '../api/syntax.js';
import { createElement, setChildren } from './dom.js';
import { renderButton, renderError } from './feedback.js';

/** Browsers keep this many history entries. */
const MAX_CACHED_PAGES = 50;

/** @typedef {{page: Page, route: string, scrollY: number, focusedElement?: Element | null}} CachedPage */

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

/** @param {{isReload?: boolean, keepsPosition?: boolean}} [options] */
async function showPage({ isReload, keepsPosition } = {}) {
  const navigationIndex = ++navigationCount;
  if (typeof history.state !== 'number') history.replaceState(Math.random(), '');
  const entryKey = history.state;
  if (current) Object.assign(current, { scrollY, focusedElement: document.activeElement });
  outlet.setAttribute('aria-busy', 'true');
  const cached = isReload ? undefined : cachedPages.get(entryKey);
  const next = cached ?? { route: location.hash, page: await loadPage(), scrollY: keepsPosition ? scrollY : 0 };
  if (navigationIndex !== navigationCount) return;
  cachedPages.delete(entryKey);
  if (!next.page.isVolatile) cachedPages.set(entryKey, next);
  if (cachedPages.size > MAX_CACHED_PAGES) cachedPages.delete([...cachedPages.keys()][0]);

  const { title, content, focusTarget } = next.page;
  const heading = createElement('h1', { tabindex: -1 }, title);
  document.title = `${title} · Mumble`;
  setChildren(outlet, heading, ...content);
  outlet.removeAttribute('aria-busy');
  scrollTo(0, next.scrollY);
  const restoredFocus = next.focusedElement instanceof HTMLElement && outlet.contains(next.focusedElement) ? next.focusedElement : undefined;
  // The first page leaves the focus at the start of the document, as any page load does.
  (restoredFocus ?? focusTarget ?? (current && heading))?.focus({ preventScroll: !!cached || keepsPosition });
  current = next;
  next.page.onShow?.();
  dispatchEvent(new Event('routechange'));
}

/** @param {{keepsPosition?: boolean}} [options] */
export function reloadPage(options) {
  return showPage({ ...options, isReload: true });
}

/** Makes Back load the pages again that a write has outdated. @param {(route: string) => boolean} [isOutdated] */
export function discardCachedPages(isOutdated = () => true) {
  for (const [entryKey, { route }] of cachedPages) if (isOutdated(route)) cachedPages.delete(entryKey);
}

export function reloadAllPages() {
  cachedPages.clear();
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
