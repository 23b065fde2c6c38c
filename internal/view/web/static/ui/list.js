// Paged lists, and the tabs that select one.

import { trackLoad } from '../api/unindexed.js';
import { queryView } from '../api/view.js';
import { createElement } from './dom.js';
import { renderButton } from './feedback.js';
import { setChildrenKeepingPanels } from './provenance.js';
import { partUpdaters } from './router.js';

export const PAGE_LENGTH = 25;

/** @param {string} text */
export function renderPlaceholder(text) {
  return createElement('p', { class: 'placeholder' }, text);
}

/** Identifies a post, a repost, a thread, an account or a like among the items of a list. @param {any} item */
function getItemKey({ post, reason, uri, did, actor }) {
  return `${post?.uri ?? uri ?? did ?? actor?.did} ${reason?.by?.did}`;
}

/** One record that violates its lexicon must not hide its whole page. @template Item @param {Item[]} items @param {(item: Item) => HTMLElement} renderItem */
export function renderItems(items, renderItem) {
  return items.map((item) => {
    try {
      const element = renderItem(item);
      element.dataset.key = getItemKey(item);
      return element;
    } catch {
      return renderPlaceholder('This item is malformed.');
    }
  });
}

/** New items can push the reader's item beyond the pages that were loaded. An update looks for it in this many more. */
const MAX_EXTRA_PAGES = 4;

/**
 * Loads the first page. Later pages load on request, so that keyboard users can reach the end.
 * @param {(cursor?: string) => Promise<{elements: HTMLElement[], cursor?: string}>} loadPage
 * @param {string} emptyText
 */
export async function loadList(loadPage, emptyText) {
  const list = createElement('div', { class: 'list' });
  /** @type {string | undefined} */
  let cursor;
  let updateCount = 0;
  const getPageCount = () => Number(list.dataset.pageCount ?? 1);
  const moreButton = renderButton('Load more', async () => {
    const updateIndex = updateCount;
    const page = await trackLoad(() => loadPage(cursor));
    if (updateIndex !== updateCount) return; // The cursor is that of the replaced items.
    cursor = page.cursor;
    list.dataset.pageCount = String(getPageCount() + 1);
    moreButton.before(...page.elements);
    page.elements[0]?.setAttribute('tabindex', '-1');
    page.elements[0]?.focus({ preventScroll: true });
    if (!cursor) moreButton.remove();
  }, 'load-more');
  /** @type {PartUpdater} */
  const fetchItems = async ({ visibleKeys = [], minPageCount = 1, keepsFirstItem }) => {
    let [page, count] = [await loadPage(), 1];
    const elements = [...page.elements];
    const lacksVisibleItems = () => visibleKeys.length > 0 && !elements.some(({ dataset }) => visibleKeys.includes(dataset.key));
    for (; page.cursor && count < Math.max(minPageCount, getPageCount()) + (lacksVisibleItems() ? MAX_EXTRA_PAGES : 0); count++) {
      page = await loadPage(page.cursor);
      elements.push(...page.elements);
    }
    return () => {
      [cursor, updateCount] = [page.cursor, updateCount + 1];
      list.dataset.pageCount = String(count);
      const shownKeys = new Set([...list.children].map((child) => child.getAttribute('data-key')));
      if (keepsFirstItem) elements.splice(0, elements.findIndex(({ dataset }) => shownKeys.has(dataset.key ?? '')));
      setChildrenKeepingPanels(list, ...elements, cursor ? moreButton : elements.length === 0 && renderPlaceholder(emptyText));
    };
  };
  (await fetchItems({}))();
  partUpdaters.set(list, fetchItems);
  return list;
}

/** Entities keep the elements of these fields current. @param {string} name @param {unknown} value */
const omitBoundFields = (name, value) => (/Count$|^(like|repost|following)$/.test(name) ? undefined : value);

/**
 * Returns a part of a page that is updated with the page's list. Its elements stay, with their focus and playback, unless more than counts has changed.
 * @template T @param {T} value @param {() => Promise<T>} fetchValue @param {(value: T) => Child[]} render It merges the entities of value.
 */
export function renderUpdatablePart(value, fetchValue, render) {
  const container = createElement('div', {}, ...render(value));
  let shownJson = JSON.stringify(value, omitBoundFields);
  partUpdaters.set(container, async () => {
    const current = await fetchValue();
    const [children, json] = [render(current), JSON.stringify(current, omitBoundFields)];
    return () => {
      if (json !== shownJson) setChildrenKeepingPanels(container, ...children);
      shownJson = json;
    };
  });
  return container;
}

/**
 * Lists the array outputField of a query to the view.
 * @param {{nsid: string, parameters?: QueryParameters, outputField: string, renderItem: (item: any) => HTMLElement, emptyText: string}} query
 */
export function loadViewList({ nsid, parameters, outputField, renderItem, emptyText }) {
  return loadList(async (cursor) => {
    const output = await queryView(nsid, { ...parameters, limit: PAGE_LENGTH, cursor });
    return { elements: renderItems(output[outputField], renderItem), cursor: output.cursor };
  }, emptyText);
}

/** @param {string} name @param {{label: string, href: string, isCurrent: boolean}[]} tabs */
export function renderTabs(name, tabs) {
  return createElement('nav', { class: 'tabs', 'aria-label': name },
    ...tabs.map(({ label, href, isCurrent }) => createElement('a', { href, 'aria-current': isCurrent && 'page' }, label)));
}
