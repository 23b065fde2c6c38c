// Paged lists, and the tabs that select one.

import { queryView } from '../api/view.js';
import { createElement } from './dom.js';
import { renderButton } from './feedback.js';

export const PAGE_LENGTH = 25;

/** @param {string} text */
export function renderPlaceholder(text) {
  return createElement('p', { class: 'placeholder' }, text);
}

/** One record that violates its lexicon must not hide its whole page. @template Item @param {Item[]} items @param {(item: Item) => HTMLElement} renderItem */
export function renderItems(items, renderItem) {
  return items.map((item) => {
    try {
      return renderItem(item);
    } catch {
      return renderPlaceholder('This item is malformed.');
    }
  });
}

/**
 * Loads the first page. Later pages load on request, so that keyboard users can reach the end.
 * @param {(cursor?: string) => Promise<{elements: HTMLElement[], cursor?: string}>} loadPage
 * @param {string} emptyText
 */
export async function loadList(loadPage, emptyText) {
  let page = await loadPage();
  if (page.elements.length === 0 && !page.cursor) return renderPlaceholder(emptyText);
  const moreButton = renderButton('Load more', async () => {
    page = await loadPage(page.cursor);
    moreButton.before(...page.elements);
    page.elements[0]?.setAttribute('tabindex', '-1');
    page.elements[0]?.focus({ preventScroll: true });
    if (!page.cursor) moreButton.remove();
  }, 'load-more');
  return createElement('div', { class: 'list' }, ...page.elements, !!page.cursor && moreButton);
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
