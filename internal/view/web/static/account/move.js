// Moves the account to another Mumble host. The old host signs the move, which stops its writes, and the new host
// refuses to publish or activate without the last of them. So every function here can be interrupted and repeated.

import { resolveDid } from '../api/identity.js';
import { describeAuthorizationServer, startAuthorization } from '../api/oauth.js';
import { adoptSession, callHost, currentHost, destinationHost, requireSession, sendToHost } from '../api/session.js';
import { callXrpc, hasErrorCode } from '../api/xrpc.js';
import { TRANSFER_TIMEOUT_MS, fetchBlob, iteratePages, readRepository } from './backup.js';
import { fetchRotationKeys } from './keys.js';

const SIGN_UP_TOKEN_LIFETIME_SECONDS = 1800;

/** Returns the session at the new host, if the user's account has begun to move. */
export function getDestination() {
  const destination = destinationHost.getSession();
  const { did, hostUrl } = requireSession();
  return destination?.did === did && destination.hostUrl !== hostUrl ? destination : undefined;
}

/** Leaves for the new host's page, where the user creates an inactive account or signs in to an earlier one. @param {string} hostUrl */
export async function startMove(hostUrl) {
  const { did, handle, hostUrl: currentUrl } = requireSession();
  if (hostUrl === currentUrl) throw new Error('Your account is already on that host.');
  if (!(await describeAuthorizationServer(hostUrl)).mumble_service_token_supported) {
    throw new Error(`${hostUrl} is not a Mumble host. Move there with the command "mumble account migrate".`);
  }
  const status = await callXrpc(hostUrl, 'com.atproto.sync.getRepoStatus', { parameters: { did } }).catch((error) => {
    if (!hasErrorCode(error, 'RepoNotFound')) throw error;
  });
  if (status && status.status !== 'deleted') return startAuthorization(hostUrl, 'move', { login_hint: did });
  const server = await callXrpc(hostUrl, 'com.atproto.server.describeServer');
  const parameters = { aud: server.did, lxm: 'com.atproto.server.createAccount', exp: Math.floor(Date.now() / 1000) + SIGN_UP_TOKEN_LIFETIME_SECONDS };
  const { token } = await callHost('com.atproto.server.getServiceAuth', { parameters });
  const { availableUserDomains } = await callXrpc(currentUrl, 'com.atproto.server.describeServer');
  const isOwnDomain = !availableUserDomains.some((/** @type {string} */ domain) => handle.endsWith(domain));
  return startAuthorization(hostUrl, 'move', { prompt: 'create', login_hint: isOwnDomain ? handle : handle.split('.')[0], mumble_service_token: token });
}

/** @param {ProgressListener} reportProgress */
async function copyData(reportProgress) {
  const [parameters, timeoutMs] = [{ did: requireSession().did }, TRANSFER_TIMEOUT_MS];
  reportProgress('Copying the repository');
  const { rev } = await callHost('com.atproto.sync.getLatestCommit', { parameters });
  const repository = await readRepository(await sendToHost('com.atproto.sync.getRepo', { parameters, timeoutMs }));
  await destinationHost.callMethod('com.atproto.repo.importRepo', { input: repository, timeoutMs });
  destinationHost.updateSession({ copy: { rev, missingCount: await copyAttachments(reportProgress) } });
}

/** Returns the number of files that the old host could not deliver. @param {ProgressListener} reportProgress */
async function copyAttachments(reportProgress) {
  await destinationHost.callMethod('app.bsky.actor.putPreferences', { input: await callHost('app.bsky.actor.getPreferences') });
  let [blobCount, missingCount] = [0, 0];
  for await (const { blobs } of iteratePages((cursor) => destinationHost.callMethod('com.atproto.repo.listMissingBlobs', { parameters: { cursor } }))) {
    for (const { cid, recordUri } of blobs) {
      reportProgress(`Copying file ${++blobCount}`);
      const input = await fetchBlob(cid);
      if (!input) missingCount++;
      else await destinationHost.callMethod('com.atproto.repo.uploadBlob', { input, timeoutMs: TRANSFER_TIMEOUT_MS }).catch((cause) => {
        throw new Error(`The new host did not take the file in ${recordUri}. ${cause.message}`, { cause });
      });
    }
  }
  return missingCount;
}

/** @param {string} token */
async function signMove(token) {
  const [{ identity, ownKeys }, recommended] = await Promise.all([fetchRotationKeys(), destinationHost.callMethod('com.atproto.identity.getRecommendedDidCredentials')]);
  // Entries that belong to neither host are kept.
  const input = {
    token,
    rotationKeys: [...new Set([...ownKeys, ...recommended.rotationKeys])],
    alsoKnownAs: [...recommended.alsoKnownAs, ...identity.alsoKnownAs.filter((alias) => !alias.startsWith('at://'))],
    verificationMethods: { ...identity.verificationMethods, atproto_kem: undefined, ...recommended.verificationMethods },
    services: { ...identity.services, ...recommended.services },
  };
  destinationHost.updateSession({ operation: (await callHost('com.atproto.identity.signPlcOperation', { input })).operation });
}

/** Copies the data while the old host still accepts writes. @param {ProgressListener} reportProgress */
export async function prepareMove(reportProgress) {
  await destinationHost.callMethod('com.atproto.server.deactivateAccount', { input: { onlyIfMoved: true } });
  await copyData(reportProgress);
}

/** @param {string} token The old host's confirmation code, unless it has signed already. @param {ProgressListener} reportProgress */
async function publishMove(token, reportProgress) {
  if (!destinationHost.requireSession().operation) await signMove(token);
  await copyData(reportProgress);
  reportProgress('Publishing the move');
  try {
    await destinationHost.callMethod('com.atproto.identity.submitPlcOperation', { input: { operation: destinationHost.requireSession().operation } });
  } catch (cause) {
    if (!hasErrorCode(cause, 'InvalidMove')) throw cause;
    destinationHost.updateSession({ operation: undefined });
    throw new Error('The move was canceled in the meantime. Reload this page to sign it again.', { cause });
  }
}

/** Returns the number of files that the old host could not deliver. @param {string} token @param {ProgressListener} reportProgress */
export async function completeMove(token, reportProgress) {
  const { did, hostUrl } = destinationHost.requireSession();
  if ((await resolveDid(did)).hostUrl !== hostUrl) await publishMove(token, reportProgress);
  else await copyAttachments(reportProgress); // The new host may have been restored since.
  const activate = () => destinationHost.callMethod('com.atproto.server.activateAccount', { input: { minRev: getDestination()?.copy?.rev, skipPreviousHost: true } });
  await activate().catch(async (error) => {
    if (!hasErrorCode(error, 'RepoBehind')) throw error;
    await copyData(reportProgress); // A delayed import or a restore has replaced the last import.
    await activate();
  });
  // The network no longer listens to the old host, so a failure there does no harm.
  await currentHost.callMethod('com.atproto.server.deactivateAccount', { input: { onlyIfMoved: true } }).catch(() => undefined);
  const destination = destinationHost.requireSession();
  await adoptSession(destination);
  destinationHost.storeSession(undefined);
  return destination.copy?.missingCount ?? 0;
}

export async function abortMove() {
  const { did, hostUrl, copy } = destinationHost.requireSession();
  if ((await resolveDid(did)).hostUrl === hostUrl) throw new Error('The move has been published, so it can only be completed.');
  // The old host may have signed although its response was lost.
  if (copy) await callHost('com.atproto.server.activateAccount', { method: 'POST' });
  await destinationHost.signOut();
}
