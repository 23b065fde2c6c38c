// Status messages, errors and modal dialogs.

import { XrpcError } from '../api/xrpc.js';
import { createElement } from './dom.js';

const MIN_TOAST_DURATION_MS = 6000;
const TOAST_MS_PER_CHARACTER = 80;

export const toastRegion = createElement('div', { class: 'toasts', role: 'status' });

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}

/** Replaces the previous toast. @param {Child[]} content */
export function showToast(...content) {
  const toast = createElement('div', { class: 'toast' }, ...content);
  toastRegion.replaceChildren(toast);
  toast.querySelector('details')?.addEventListener('toggle', () => toast.querySelector('[open]') || toast.remove());
  setTimeout(() => toast.querySelector('[open]') || toast.remove(), Math.max(MIN_TOAST_DURATION_MS, toast.textContent.length * TOAST_MS_PER_CHARACTER));
}

/** Returns a disclosure with the server's own words about error or one of its causes. @param {unknown} error @returns {Child} */
export function renderServerMessage(error) {
  if (!(error instanceof XrpcError)) return error instanceof Error && renderServerMessage(error.cause);
  return createElement('details', { class: 'server-message' }, createElement('summary', {}, 'Details'), error.serverMessage);
}

/** @param {unknown} error @param {string} [context] A sentence about the consequence. */
export function showErrorToast(error, context) {
  showToast(context && `${context} `, describeError(error), renderServerMessage(error));
}

/** @type {WeakMap<object, unknown>} The argument of renderError, by its result. */
export const errorsByElement = new WeakMap();

/** @param {unknown} error */
export function renderError(error) {
  const element = createElement('div', { class: 'notice failure' }, createElement('p', { role: 'alert' }, describeError(error)), renderServerMessage(error));
  errorsByElement.set(element, error);
  return element;
}

/**
 * Runs action unless control's previous action is still running. The control is not disabled,
 * because that would remove the keyboard focus from it.
 * @param {HTMLElement} control @param {() => unknown} action @param {(error: unknown) => void} [reportError]
 */
export async function runAction(control, action, reportError = showErrorToast) {
  if (control.hasAttribute('aria-busy')) return;
  control.setAttribute('aria-busy', 'true');
  try {
    await action();
  } catch (error) {
    reportError(error);
  } finally {
    control.removeAttribute('aria-busy');
  }
}

/** @param {string} label @param {() => unknown} action @param {string} [className] */
export function renderButton(label, action, className = '') {
  /** @type {HTMLButtonElement} */
  const button = createElement('button', { type: 'button', class: `button ${className}`, click: () => runAction(button, action) }, label);
  return button;
}

/** The browser keeps the focus in the dialog, and restores it on close. @param {string} title @param {Child[]} content */
export function openDialog(title, ...content) {
  const dialog = createElement('dialog', { 'aria-label': title }, createElement('h2', {}, title), ...content);
  dialog.addEventListener('close', () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/** @param {string} title @param {string} explanation @param {string} confirmLabel @returns {Promise<boolean>} */
export function requestConfirmation(title, explanation, confirmLabel) {
  /** @type {HTMLDialogElement} */
  const dialog = openDialog(title, createElement('p', {}, explanation), createElement('div', { class: 'button-row' },
    renderButton('Cancel', () => dialog.close()),
    renderButton(confirmLabel, () => dialog.close('confirmed'), 'danger')));
  return new Promise((resolve) => dialog.addEventListener('close', () => resolve(dialog.returnValue === 'confirmed')));
}
