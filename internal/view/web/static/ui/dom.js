// Builds elements. A string child always becomes a text node, so no input is parsed as markup.

/** @param {Child[]} children @returns {(Node | string)[]} */
function removeEmptyChildren(children) {
  return children.filter((child) => child !== false && child !== null && child !== undefined);
}

/** @param {Element} parent @param {Child[]} children */
export function setChildren(parent, ...children) {
  parent.replaceChildren(...removeEmptyChildren(children));
}

/**
 * A function in attributes is the listener of the event with that name. False and undefined are omitted.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | number | boolean | undefined | ((event: any) => unknown)>} [attributes]
 * @param {Child[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') element.addEventListener(name, value);
    else if (value !== undefined && value !== false) element.setAttribute(name, value === true ? '' : String(value));
  }
  setChildren(element, ...children);
  return element;
}
