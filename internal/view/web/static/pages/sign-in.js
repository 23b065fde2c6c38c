// Sign-in has two steps, so that the password field appears only together with the host that receives it.

import { resolveHost } from '../api/identity.js';
import { getSession, signIn } from '../api/session.js';
import { normalizeIdentifier, normalizeServerUrl } from '../api/syntax.js';
import { createElement } from '../ui/dom.js';
import { describeError } from '../ui/feedback.js';
import { IDENTIFIER_ATTRIBUTES, renderField, renderForm, renderSubmitButton, showPasswordDestination } from '../ui/forms.js';
import { loadFeedPage } from './feed.js';

/** Shows the home page instead of a form to a user who is signed in. */
export function redirectHome() {
  history.replaceState(history.state, '', '#/');
  return loadFeedPage([], new URLSearchParams());
}

/** @param {HTMLElement} container @param {string} identifier */
async function showPasswordStep(container, identifier) {
  const { hostUrl, hint } = await resolveHost(identifier).then(
    (url) => ({ hostUrl: url, hint: 'The directory names this host for the account.' }),
    (error) => ({ hostUrl: '', hint: `The host was not found automatically. ${describeError(error)}` }),
  );
  const hostInput = createElement('input', { ...IDENTIFIER_ATTRIBUTES, value: hostUrl, inputmode: 'url' });
  const passwordInput = createElement('input', { type: 'password', required: true, autocomplete: 'current-password', 'aria-describedby': 'destination' });
  const notice = showPasswordDestination(createElement('p', { class: 'notice', id: 'destination' }), hostUrl);
  hostInput.addEventListener('input', () => showPasswordDestination(notice, hostInput.value));
  container.replaceChildren(renderForm(() => signIn(normalizeServerUrl(hostInput.value), { identifier, password: passwordInput.value }),
    renderField('Handle', createElement('input', { value: identifier, readonly: true, autocomplete: 'username' })),
    renderField('Host', hostInput, hint),
    notice,
    renderField('Password', passwordInput),
    renderSubmitButton('Sign in'),
    createElement('a', { href: '#/sign-in' }, 'Use another account')));
  (hostUrl ? passwordInput : hostInput).focus();
}

/** @type {PageLoader} */
export function loadSignInPage() {
  if (getSession()) return redirectHome();
  const handleInput = createElement('input', { ...IDENTIFIER_ATTRIBUTES, autocomplete: 'username', placeholder: 'alice.host.example' });
  const step = createElement('div');
  step.append(renderForm(() => showPasswordStep(step, normalizeIdentifier(handleInput.value)),
    renderField('Handle', handleInput),
    renderSubmitButton('Continue'),
    createElement('p', { class: 'muted' }, 'No account yet? ', createElement('a', { href: '#/sign-up' }, 'Create one'), '.')));
  return { title: 'Sign in', content: [step], focusTarget: handleInput };
}
