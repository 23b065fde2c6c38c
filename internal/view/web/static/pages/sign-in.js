// Sign-in has two steps, so that the user sees the host before going to its page.

import { storeDestination } from '../account/move.js';
import { resolveHost } from '../api/identity.js';
import { OAuthUnavailableError, completeAuthorization, startAuthorization } from '../api/oauth.js';
import { adoptAuthorizedSession, getSession, signIn } from '../api/session.js';
import { normalizeIdentifier } from '../api/syntax.js';
import { listKnownHosts } from '../api/view.js';
import { hasErrorCode } from '../api/xrpc.js';
import { createElement } from '../ui/dom.js';
import { describeError, showErrorToast } from '../ui/feedback.js';
import { IDENTIFIER_ATTRIBUTES, renderField, renderForm, renderPasswordDestination, renderSubmitButton, submitAddress } from '../ui/forms.js';
import { loadFeedPage } from './feed.js';

/** Shows the home page instead of a form to a user who is signed in. */
export function redirectHome() {
  history.replaceState(history.state, '', '#/');
  return loadFeedPage([], new URLSearchParams());
}

/** Stores the new session if a host's page has just redirected here. */
export async function resumeAuthorization() {
  try {
    const { purpose, session } = (await completeAuthorization()) ?? {};
    if (!session) return;
    if (purpose === 'sign-in') return await adoptAuthorizedSession(session);
    history.replaceState(null, '', '#/account/move');
    if (session.did !== getSession()?.did) throw new Error('You signed in to another account at the new host. Start the move again.');
    storeDestination(session);
  } catch (error) {
    showErrorToast(error);
  }
}

/** @param {HTMLElement} container @param {string} hostUrl @param {string} identifier @param {string} reason */
function showPasswordStep(container, hostUrl, identifier, reason) {
  const passwordInput = createElement('input', { type: 'password', required: true, autocomplete: 'current-password' });
  container.replaceChildren(renderForm(() => signIn(hostUrl, { identifier, password: passwordInput.value }),
    renderPasswordDestination(hostUrl, reason),
    renderField('Handle', createElement('input', { value: identifier, readonly: true, autocomplete: 'username' })),
    renderField('Password', passwordInput, 'Use an app password if your host offers them.'),
    renderSubmitButton('Sign in')));
  passwordInput.focus();
}

/** @param {string} identifier */
async function suggestHost(identifier) {
  if (identifier.includes('@')) return { hostUrl: '', hint: 'An email address does not tell where the account is. Enter the address of your host, or use your handle instead.' };
  try {
    if (/[.:]/.test(identifier)) return { hostUrl: await resolveHost(identifier), hint: 'The directory names this host for the account.' };
    return { hostUrl: (await listKnownHosts())[0], hint: `Several hosts can have the name "${identifier}". Check that this one is yours, or use your whole handle.` };
  } catch (error) {
    return { hostUrl: '', hint: `The host was not found automatically. ${hasErrorCode(error, 'InvalidRequest') ? 'No account has that handle.' : describeError(error)}` };
  }
}

/** @param {HTMLElement} container @param {string} identifier */
async function showHostStep(container, identifier) {
  const { hostUrl, hint } = await suggestHost(identifier);
  const hostInput = createElement('input', { ...IDENTIFIER_ATTRIBUTES, value: hostUrl, inputmode: 'url' });
  const continueAtHost = (/** @type {string} */ typedUrl) => startAuthorization(typedUrl, 'sign-in', { login_hint: identifier }).catch((error) => {
    if (!(error instanceof OAuthUnavailableError)) throw error;
    showPasswordStep(container, typedUrl, identifier, error.message);
  });
  container.replaceChildren(renderForm(() => submitAddress(hostInput, continueAtHost),
    renderField('Host', hostInput, hint),
    createElement('p', { class: 'notice' }, "You enter your password on that host's own page. Continue only if it is your host."),
    renderSubmitButton('Continue to the host'),
    createElement('a', { href: '#/sign-in' }, 'Use another account')));
  hostInput.focus();
}

/** @type {PageLoader} */
export function loadSignInPage() {
  if (getSession()) return redirectHome();
  const handleInput = createElement('input', { ...IDENTIFIER_ATTRIBUTES, autocomplete: 'username', placeholder: 'alice.host.example' });
  const step = createElement('div');
  step.append(renderForm(() => showHostStep(step, normalizeIdentifier(handleInput.value)),
    renderField('Handle', handleInput),
    renderSubmitButton('Continue'),
    createElement('p', { class: 'muted' }, 'No account yet? ', createElement('a', { href: '#/sign-up' }, 'Create one'), '.')));
  return { title: 'Sign in', content: [step], focusTarget: handleInput };
}
