// The user's account: its identity, the repository download and sign-out.

import { config } from '../api/config.js';
import { resolveDid } from '../api/identity.js';
import { requireSession, sendToHost, signOut } from '../api/session.js';
import { sendXrpc } from '../api/xrpc.js';
import { createElement } from '../ui/dom.js';
import { renderButton } from '../ui/feedback.js';
import { renderFacts } from '../ui/format.js';

const DOWNLOAD_TIMEOUT_MS = 10 * 60_000;

/** A former host gives its outdated copy only to the owner, so the session is used only at the host that the directory names. */
async function requestExport() {
  const { did, hostUrl } = requireSession();
  const currentHostUrl = config.directoryUrl && (await resolveDid(did)).hostUrl;
  const [nsid, options] = ['com.atproto.sync.getRepo', { parameters: { did }, timeoutMs: DOWNLOAD_TIMEOUT_MS }];
  return currentHostUrl === hostUrl ? sendToHost(nsid, options) : sendXrpc(currentHostUrl || hostUrl, nsid, options);
}

async function downloadRepository() {
  const { handle } = requireSession();
  const response = await requestExport();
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
