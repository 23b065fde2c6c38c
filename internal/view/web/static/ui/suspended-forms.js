// Keeps the forms with unsaved input while the user has no session, until the same account signs in again.

import { createElement } from './dom.js';

/** @param {HTMLFormElement} form */
function hasInput(form) {
  return [...form.querySelectorAll(/** @type {'input'} */ ('input:not([type=search]), textarea'))]
    .some((input) => input.value !== input.defaultValue && (input.type !== 'checkbox' || input.checked));
}

/** Adds a notice to each form with input. Returns whether there is one. A sign-in leaves the page, so it opens in a new tab. */
export function suspendForms() {
  const forms = [...document.forms].filter(hasInput);
  for (const form of forms) {
    form.lastElementChild?.before(createElement('p', { class: 'notice session-notice' }, 'Your session has ended. Your input stays here. ',
      createElement('a', { href: '#/sign-in', target: '_blank' }, 'Sign in in a new tab'), ', and then continue.'));
  }
  return forms.length > 0;
}

/** Returns whether any form was still suspended. */
export function resumeForms() {
  const notices = document.querySelectorAll('.session-notice');
  for (const notice of notices) notice.parentElement?.querySelector('.failure')?.remove();
  for (const notice of notices) notice.remove();
  return notices.length > 0;
}
