// The user's account: its identity, its data and its session.

import { createBackup, fetchRepository } from '../account/backup.js';
import { getDestination } from '../account/move.js';
import { requireSession, signOut } from '../api/session.js';
import { describeMissingFiles, renderHostPageLink, renderProgress, saveFile } from '../ui/account-forms.js';
import { createElement } from '../ui/dom.js';
import { renderButton } from '../ui/feedback.js';
import { renderFacts } from '../ui/format.js';
import { loadBlocksPage, loadDeactivationPage, loadHandlePage, loadMutesPage, loadRecoveryKeyPage } from './account-settings.js';
import { loadLabelersPage } from './labelers.js';
import { loadMovePage } from './move.js';

const SUBPAGES = new Map(Object.entries({
  'blocks': loadBlocksPage, 'mutes': loadMutesPage, 'labelers': loadLabelersPage, 'handle': loadHandlePage,
  'recovery-key': loadRecoveryKeyPage, 'move': loadMovePage, 'deactivation': loadDeactivationPage,
}));

function leaveAccount() {
  history.replaceState(null, '', '#/');
  return signOut();
}

/** @param {string} title @param {string} explanation @param {Child[]} controls */
function renderSection(title, explanation, ...controls) {
  return [createElement('h2', {}, title), createElement('p', { class: 'muted' }, explanation), createElement('div', { class: 'host-choices' }, ...controls)];
}

/** @param {string} name @param {string} label */
function renderSubpageLink(name, label) {
  return createElement('a', { href: `#/account/${name}`, class: 'button tinted' }, label);
}

/** @type {PageLoader} */
export async function loadAccountPage([subpage]) {
  return { ...(await (SUBPAGES.get(subpage) ?? loadOverview)()), isVolatile: true };
}

/** @returns {Page} */
function loadOverview() {
  const { handle, did, hostUrl } = requireSession();
  const { status, reportProgress } = renderProgress();
  const downloadBackup = async () => {
    const { archive, missingCount } = await createBackup(reportProgress).finally(() => reportProgress(''));
    saveFile(`${handle}.tar`, archive);
    reportProgress(`The backup is ready.${describeMissingFiles(missingCount)}`);
  };
  return {
    title: 'Account',
    content: [createElement('div', { class: 'stack' },
      renderFacts({ Handle: `@${handle}`, DID: did, Host: hostUrl, View: location.origin }),
      renderButton('Sign out', leaveAccount),
      ...renderSection('Identity', 'Your followers and links stay when you change your handle or your host.',
        renderSubpageLink('handle', 'Change handle'),
        renderSubpageLink('recovery-key', 'Recovery key'),
        renderSubpageLink('move', getDestination() ? 'Continue the move' : 'Move to another host')),
      ...renderSection('Other accounts', 'Blocks are public, and hide each of the two accounts from the other. Mutes are private, and only hide posts from you. Labelers mark posts and accounts.',
        renderSubpageLink('blocks', 'Blocked accounts'),
        renderSubpageLink('mutes', 'Muted accounts'),
        renderSubpageLink('labelers', 'Labelers')),
      ...renderSection('Your data', 'Your repository is one signed file with every post, like and follow. A backup also has your images, videos and preferences.',
        renderButton('Download backup', downloadBackup, 'tinted'),
        renderButton('Download repository', async () => saveFile(`${handle}.car`, await fetchRepository()), 'tinted')),
      status,
      ...renderSection('Security', "These are on your host's own page, so that only your host sees your password.",
        renderHostPageLink('Password, email and apps', 'button tinted')),
      ...renderSection('Leaving', 'Deactivation hides your account until you return. Deletion is permanent.',
        renderSubpageLink('deactivation', 'Deactivate or reactivate'),
        renderHostPageLink('Delete account', 'button')))],
  };
}
