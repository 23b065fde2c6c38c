// The pages for blocks, mutes, the handle, the recovery key and deactivation.

import { fetchRotationKeys, generateRecoveryKey, publishRecoveryKey } from '../account/keys.js';
import { callHost, currentHost, refreshHandle, requireCurrentHost, requireSession } from '../api/session.js';
import { profiles } from '../api/store.js';
import { normalizeIdentifier } from '../api/syntax.js';
import { callThroughHost } from '../api/view.js';
import { callXrpc } from '../api/xrpc.js';
import { renderCodeFields, saveFile } from '../ui/account-forms.js';
import { renderActorRow, renderBlockButton, renderMuteButton } from '../ui/actor.js';
import { createElement } from '../ui/dom.js';
import { renderButton, showToast } from '../ui/feedback.js';
import { IDENTIFIER_ATTRIBUTES, renderField, renderForm, renderSubmitButton } from '../ui/forms.js';
import { loadList, loadViewList, renderItems } from '../ui/list.js';
import { navigateTo } from '../ui/router.js';

/** @param {string} message */
export function returnToAccount(message) {
  showToast(message);
  return navigateTo('#/account');
}

/** @returns {Promise<Page>} */
export async function loadHandlePage() {
  await refreshHandle();
  const { did, handle, hostUrl } = requireSession();
  const { availableUserDomains: [domain = ''] } = await callXrpc(hostUrl, 'com.atproto.server.describeServer');
  const handleInput = createElement('input', { ...IDENTIFIER_ATTRIBUTES, value: handle });
  const changeHandle = async () => {
    const name = normalizeIdentifier(handleInput.value);
    const input = { handle: name.includes('.') ? name : name + domain };
    await requireCurrentHost();
    await callHost('com.atproto.identity.updateHandle', { input });
    currentHost.updateSession(input);
    profiles.findEntity(did)?.updateFields(input);
    await returnToAccount(`You are now @${input.handle}.`);
  };
  const hint = `A name without a dot gets the ending ${domain}. For a domain of your own, first give _atproto.DOMAIN the TXT record did=${did}.`;
  return { title: 'Change handle', content: [renderForm(changeHandle, renderField('New handle', handleInput, hint), renderSubmitButton('Save'))], focusTarget: handleInput };
}

/** @returns {Promise<Page>} */
export async function loadRecoveryKeyPage() {
  const [{ ownKeys }, { publicKey, privateKey }] = await Promise.all([fetchRotationKeys(), generateRecoveryKey()]);
  const { codeInput, codeFields } = renderCodeFields();
  let isSaved = false;
  const saveKey = () => {
    saveFile(`${requireSession().handle}.key`, new Blob([`${privateKey}\n`], { type: 'application/octet-stream' }));
    isSaved = true;
  };
  const addKey = async () => {
    if (!isSaved) throw new Error('Download the key first. It is stored nowhere else.');
    await requireCurrentHost();
    await publishRecoveryKey(publicKey, codeInput.value.trim());
    await returnToAccount('Your recovery key has been added. Keep its file safe.');
  };
  return {
    title: 'Recovery key',
    content: [renderForm(addKey,
      createElement('p', {}, 'With a recovery key and a backup, the command "mumble account migrate" moves your account even if your host is gone or refuses. Anyone who has the key can take the account.'),
      createElement('p', { class: 'notice' }, ownKeys.length > 0 ? `Besides your host's, the account has these keys: ${ownKeys.join(', ')}` : 'Only your host has a key now.'),
      renderButton('Download a new key', saveKey, 'tinted'),
      ...codeFields,
      renderSubmitButton('Add the key'))],
  };
}

/** @returns {Promise<Page>} */
export async function loadDeactivationPage() {
  const { active = true, status } = await callHost('com.atproto.server.getSession');
  let mayBeUnsigned = false;
  const changeStatus = async () => {
    await requireCurrentHost();
    await (active ? callHost('com.atproto.server.deactivateAccount', { input: {} }) : callHost('com.atproto.server.activateAccount', { method: 'POST' }));
    // After a move, a standard host signs the repository only with a commit. If this one fails, the next write does that.
    if (mayBeUnsigned) await callHost('com.atproto.repo.applyWrites', { input: { repo: requireSession().did, writes: [] } }).catch(() => undefined);
    await returnToAccount(active ? 'Your account is deactivated.' : 'Your account is active again.');
  };
  const warningRegion = createElement('div', { class: 'stack', 'aria-live': 'polite' });
  const changeStatusUnlessLossy = async () => {
    if (active) return changeStatus();
    const { lacksCommits } = await callHost('com.atproto.server.checkAccountStatus');
    mayBeUnsigned = lacksCommits === undefined;
    if (!lacksCommits) return changeStatus();
    const warning = 'Your host lost your last changes in a restore. Reactivating gives them up, and views then remove them. To keep them, import a newer export or recover from a backup first.';
    warningRegion.replaceChildren(createElement('p', { class: 'notice' }, warning), renderButton('Give up the lost changes', changeStatus));
  };
  const explanation = active ? 'Your profile and posts will be hidden, and you cannot post. Nothing is deleted, and you can reactivate here.' : `Your account is hidden. Its status is "${status}".`;
  const title = active ? 'Deactivate' : 'Reactivate';
  return { title, content: [renderForm(changeStatusUnlessLossy, createElement('p', {}, explanation), renderSubmitButton(title), warningRegion)] };
}

/** @returns {Promise<Page>} */
export async function loadBlocksPage() {
  const query = { nsid: 'app.bsky.graph.getBlocks', outputField: 'blocks', emptyText: 'You have blocked no one.' };
  return { title: 'Blocked accounts', content: [await loadViewList({ ...query, renderItem: (actor) => renderActorRow(actor, renderBlockButton) })] };
}

/** @returns {Promise<Page>} */
export async function loadMutesPage() {
  const list = await loadList(async (cursor) => {
    /** @type {{mutes: Profile[], cursor?: string}} */
    const page = await callThroughHost('app.bsky.graph.getMutes', { parameters: { cursor } });
    return { elements: renderItems(page.mutes, (actor) => renderActorRow({ ...actor, isMuted: true }, renderMuteButton)), cursor: page.cursor };
  }, 'You have muted no one.');
  return { title: 'Muted accounts', content: [list] };
}
