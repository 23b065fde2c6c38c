// Sign-up: first the host, then the account, on the host's own page if it offers OAuth.

import { OAuthUnavailableError, startAuthorization } from '../api/oauth.js';
import { getSession, signUp } from '../api/session.js';
import { normalizeIdentifier, normalizeServerUrl } from '../api/syntax.js';
import { listKnownHosts } from '../api/view.js';
import { callXrpc } from '../api/xrpc.js';
import { createElement } from '../ui/dom.js';
import { renderButton } from '../ui/feedback.js';
import { IDENTIFIER_ATTRIBUTES, renderField, renderForm, renderPasswordDestination, renderSubmitButton, submitAddress } from '../ui/forms.js';
import { redirectHome } from './sign-in.js';

/** @param {HTMLElement} container @param {string} hostUrl */
function continueAtHost(container, hostUrl) {
  return startAuthorization(hostUrl, 'sign-in', { prompt: 'create' }).catch((error) => {
    if (!(error instanceof OAuthUnavailableError)) throw error;
    return showAccountStep(container, hostUrl, error.message);
  });
}

/** @param {HTMLElement} container @param {string} hostUrl @param {string} reason */
async function showAccountStep(container, hostUrl, reason) {
  const { availableUserDomains: [domain = ''], inviteCodeRequired } = await callXrpc(hostUrl, 'com.atproto.server.describeServer');
  const nameInput = createElement('input', { ...IDENTIFIER_ATTRIBUTES, autocomplete: 'username' });
  const emailInput = createElement('input', { type: 'email', autocomplete: 'email' });
  const passwordInput = createElement('input', { type: 'password', required: true, minlength: 8, autocomplete: 'new-password' });
  const inviteInput = createElement('input', IDENTIFIER_ATTRIBUTES);
  const getHandle = () => {
    const name = normalizeIdentifier(nameInput.value) || 'name';
    return name.includes('.') ? name : name + domain;
  };
  const handlePreview = createElement('span', {}, `Your handle will be @${getHandle()}`);
  nameInput.addEventListener('input', () => (handlePreview.textContent = `Your handle will be @${getHandle()}`));
  const createAccount = () => signUp(hostUrl, {
    handle: getHandle(), password: passwordInput.value, email: emailInput.value || undefined, inviteCode: inviteInput.value.trim() || undefined,
  });
  container.replaceChildren(renderForm(createAccount,
    renderPasswordDestination(hostUrl, reason),
    renderField('Username', nameInput, handlePreview),
    renderField('Password', passwordInput, 'At least 8 characters.'),
    !!inviteCodeRequired && renderField('Invite code', inviteInput, 'This host requires one. Ask its operator.'),
    renderField('Email', emailInput, 'Optional on Mumble hosts.'),
    renderSubmitButton('Create account'),
    createElement('a', { href: '#/sign-up' }, 'Choose another host')));
  nameInput.focus();
}

/** @type {PageLoader} */
export async function loadSignUpPage() {
  if (getSession()) return redirectHome();
  // The user can enter a host even if the view lists none.
  const hostUrls = (await listKnownHosts().catch(() => [])).map(normalizeServerUrl);
  const hostInput = createElement('input', { ...IDENTIFIER_ATTRIBUTES, inputmode: 'url', placeholder: 'https://host.example' });
  const step = createElement('div');
  step.append(renderForm(() => submitAddress(hostInput, (hostUrl) => continueAtHost(step, hostUrl)),
    createElement('p', {}, 'Choose a host. It stores and signs your posts, and you can move to another one later.'),
    hostUrls.length > 0 && createElement('div', { class: 'host-choices', role: 'group', 'aria-label': 'Known hosts' },
      ...hostUrls.map((hostUrl) => renderButton(new URL(hostUrl).host, () => continueAtHost(step, hostUrl), 'tinted'))),
    renderField('Address of any host', hostInput),
    renderSubmitButton('Continue')));
  return { title: 'Sign up', content: [step] };
}
