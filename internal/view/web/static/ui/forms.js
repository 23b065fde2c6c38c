// Labeled fields, and forms that report their errors.

import { isLoopback, normalizeServerUrl } from '../api/syntax.js';
import { ConnectionError } from '../api/xrpc.js';
import { createElement } from './dom.js';
import { renderError, runAction } from './feedback.js';

/** Attributes of an input whose value is not prose. */
export const IDENTIFIER_ATTRIBUTES = { required: true, autocapitalize: 'none', spellcheck: 'false' };

let fieldCount = 0;

/** @param {string} label @param {HTMLElement} control @param {Child} [hint] */
export function renderField(label, control, hint) {
  control.id = `field-${++fieldCount}`;
  if (hint) control.setAttribute('aria-describedby', `${control.id}-hint`);
  return createElement('div', { class: 'field' },
    createElement('label', { for: control.id }, label),
    control,
    hint && createElement('small', { id: `${control.id}-hint` }, hint));
}

/** @param {string} label */
export function renderSubmitButton(label) {
  return createElement('button', { class: 'button primary' }, label);
}

/** A failed submission keeps the input. @param {() => unknown} submit @param {Child[]} children */
export function renderForm(submit, ...children) {
  const errorRegion = createElement('div');
  const form = createElement('form', { class: 'stack' }, ...children, errorRegion);
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    errorRegion.replaceChildren();
    runAction(form, submit, (error) => {
      errorRegion.replaceChildren(renderError(error));
      errorRegion.scrollIntoView({ block: 'nearest' });
    });
  });
  return form;
}

/** @param {string} text */
export function countGraphemes(text) {
  return [...new Intl.Segmenter().segment(text.trim())].length;
}

/** The lexicons allow this many bytes for each grapheme of a limit. */
const BYTES_PER_GRAPHEME = 10;

/** @param {string} name @param {string} text @param {number} maxGraphemes */
export function checkLength(name, text, maxGraphemes) {
  const graphemeCount = countGraphemes(text);
  if (graphemeCount > maxGraphemes) throw new Error(`The ${name} has ${graphemeCount} characters, and the limit is ${maxGraphemes}.`);
  if (new TextEncoder().encode(text.trim()).length > maxGraphemes * BYTES_PER_GRAPHEME) throw new Error(`The ${name} has too many emoji or combined characters. Shorten it.`);
}

/** Calls action with the server address that the user has typed. @param {HTMLInputElement} input @param {(url: string) => Promise<unknown>} action */
export function submitAddress(input, action) {
  const url = normalizeServerUrl(input.value);
  return action(url).catch((cause) => {
    throw cause instanceof ConnectionError && cause.origin === url ? new Error(`${url} did not respond. Check the address and your connection.`, { cause }) : cause;
  });
}

/** Names the origin that will receive a password. @param {string} hostUrl @param {string} reason Why this page must ask for it. */
export function renderPasswordDestination(hostUrl, reason) {
  const { origin, protocol, hostname } = new URL(hostUrl);
  return createElement('p', { class: 'notice' }, `${reason} Your password is sent only to `, createElement('strong', {}, origin), '. Continue only if that is your host.',
    protocol === 'http:' && !isLoopback(hostname) && ' This connection is not encrypted.');
}
