// The reader's position in a page. It refers to items, so it stays valid when a list gains or loses some.

/**
 * @typedef {object} ReadingPosition
 * @property {number} scrollY
 * @property {{key: string | undefined, top: number}[]} visibleItems
 * @property {number} [pageCount] The loaded pages of the list.
 * @property {Element | null} [focusedElement]
 * @property {{key: string | undefined, index: number}} [focusedControl] The item of focusedElement, and its index among that item's controls.
 */

const STORAGE_KEY = 'mumble.reading-positions';
const [ITEM_SELECTOR, CONTROL_SELECTOR] = ['.list > [data-key]', 'a, button'];

/** @param {HTMLElement} container @returns {HTMLElement[]} */
const listItems = (container) => /** @type {HTMLElement[]} */ ([...container.querySelectorAll(ITEM_SELECTOR)]);

/** @param {HTMLElement} container @returns {ReadingPosition} */
export function capturePosition(container) {
  const [items, focusedElement] = [listItems(container), document.activeElement];
  const visibleItems = items.flatMap((item) => {
    const { top, bottom, height } = item.getBoundingClientRect();
    return height > 0 && bottom > 0 && top < innerHeight ? [{ key: item.dataset.key, top }] : [];
  });
  const focusedItem = items.find((item) => item.contains(focusedElement));
  const controls = [...(focusedItem?.querySelectorAll(CONTROL_SELECTOR) ?? [])];
  const focusedControl = focusedItem && { key: focusedItem.dataset.key, index: controls.findIndex((control) => control === focusedElement) };
  const pageCount = Number(container.querySelector('.list')?.getAttribute('data-page-count') ?? 1);
  // At the top, the reader expects to see new items.
  return { scrollY, visibleItems: scrollY > 0 ? visibleItems : [], pageCount, focusedElement, focusedControl };
}

/** Scrolls to position, and returns the element that should have the focus. @param {HTMLElement} container @param {ReadingPosition} position */
export function restorePosition(container, { scrollY: offset, visibleItems, focusedElement, focusedControl }) {
  const items = new Map(listItems(container).map((item) => [item.dataset.key, item]));
  const anchor = visibleItems.find(({ key }) => items.get(key)?.offsetHeight);
  scrollTo(0, anchor ? scrollY + (items.get(anchor.key)?.getBoundingClientRect().top ?? 0) - anchor.top : offset);
  const control = container.contains(focusedElement ?? null) ? focusedElement : focusedControl && items.get(focusedControl.key)?.querySelectorAll(CONTROL_SELECTOR)[focusedControl.index];
  return control instanceof HTMLElement ? control : undefined;
}

/** Keeps positions for the next page load of this tab. @param {[number, ReadingPosition][]} entries By history entry. */
export function storePositions(entries) {
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify(entries.map(([entryKey, position]) => [entryKey, { ...position, focusedElement: undefined }])));
}

/** @returns {Map<number, ReadingPosition>} By history entry. */
export function loadPositions() {
  return new Map(JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? '[]'));
}
