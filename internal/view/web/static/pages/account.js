// The user's account: its identity, the repository download and sign-out.

import { requireSession, sendToHost, signOut } from '../api/session.js';
import { createElement } from '../ui/dom.js';
import { renderButton } from '../ui/feedback.js';
import { renderFacts } from '../ui/format.js';

const DOWNLOAD_TIMEOUT_MS = 10 * 60_000;

async function downloadRepository() {
  const { did, handle } = requireSession();
  const response = await sendToHost('com.atproto.sync.getRepo', { parameters: { did }, timeoutMs: DOWNLOAD_TIMEOUT_MS });
  // The type is fixed, because a blob URL has this page's origin and the host must not choose HTML.
  const href = URL.createObjectURL(new Blob([await response.blob()], { type: 'application/vnd.ipld.car' }));
  createElement('a', { href, download: `${handle}.car` }).click();
  setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_TIMEOUT_MS);
}

function leaveAccount() {
  history.replaceState(null, '', '#/');
  return signOut();
}

/** @type {PageLoader} */
export function loadAccountPage() {
  const { handle, did, hostUrl } = requireSession();
  return {
    title: 'Account',
    content: [createElement('div', { class: 'stack' },
      renderFacts({ Handle: `@${handle}`, DID: did, Host: hostUrl, View: location.origin }),
      createElement('h2', {}, 'Your data'),
      createElement('p', { class: 'muted' }, 'Your repository is one signed CAR file with every post, like and follow. Images are not in it.'),
      renderButton('Download repository', downloadRepository, 'tinted'),
      createElement('h2', {}, 'Session'),
      renderButton('Sign out', leaveAccount))],
  };
}
