// Parts that the account pages share.

import { TRANSFER_TIMEOUT_MS } from '../account/backup.js';
import { callHost, requireSession } from '../api/session.js';
import { createElement } from './dom.js';
import { renderButton, showToast } from './feedback.js';
import { IDENTIFIER_ATTRIBUTES, renderField } from './forms.js';

/** @param {string} fileName @param {Blob} content */
export function saveFile(fileName, content) {
  const href = URL.createObjectURL(content);
  createElement('a', { href, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(href), TRANSFER_TIMEOUT_MS);
}

/** Returns a link to the host's own page for everything that needs the password. @param {string} label @param {string} [className] */
export function renderHostPageLink(label, className) {
  const { hostUrl, did, oauth } = requireSession();
  const href = `${new URL(oauth?.issuer ?? hostUrl).origin}/account?${new URLSearchParams({ identifier: did })}`;
  return createElement('a', { href, target: '_blank', class: className }, label);
}

/** Returns the controls with which the owner confirms a change of the identity. */
export function renderCodeFields() {
  const codeInput = createElement('input', { ...IDENTIFIER_ATTRIBUTES, autocomplete: 'one-time-code', placeholder: 'XXXXX-XXXXX' });
  const requestEmail = async () => {
    await callHost('com.atproto.identity.requestPlcOperationSignature', { method: 'POST' });
    showToast('If your host has your email address and sends email, a code is on its way.');
  };
  const hint = createElement('span', {}, 'Get one on ', renderHostPageLink("your host's account page"), ', or by email.');
  return { codeInput, codeFields: [renderField('Confirmation code', codeInput, hint), renderButton('Email me a code', requestEmail)] };
}

/** @returns {{status: HTMLElement, reportProgress: ProgressListener}} */
export function renderProgress() {
  const status = createElement('div', { class: 'muted', 'aria-live': 'polite' });
  return { status, reportProgress: (text) => (status.textContent = text) };
}

/** @param {number} missingCount */
export function describeMissingFiles(missingCount) {
  return missingCount > 0 ? ` The host could not deliver ${missingCount} of your files.` : '';
}
