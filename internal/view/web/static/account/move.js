// Moves the account to another Mumble host. The old host signs the move, which stops its writes, and the new host
// refuses to publish or activate without the last of them. So every function here can be interrupted and repeated.

import { resolveDid, resolveVerifiedDid } from '../api/identity.js';
import { describeAuthorizationServer, startAuthorization } from '../api/oauth.js';
import { adoptSession, callHost, currentHost, destinationHost, requireCurrentHost, requireSession, sendToHost } from '../api/session.js';
import { formatVersionHeader } from '../api/version.js';
import { callNotifications } from '../api/view.js';
import { XrpcError, callXrpc, hasErrorCode, isServiceFailure, iteratePages } from '../api/xrpc.js';
import { TRANSFER_TIMEOUT_MS, fetchBlob, readRepository } from './backup.js';
import { fetchRotationKeys } from './keys.js';
import { hasLostWrites } from './lost-writes.js';
import { copyHandleChange, describeCredentials, fetchEmail, removeHostDomain } from './move-credentials.js';
import { readMoveRecord, storeMoveRecord } from './move-record.js';
/** @import { HostClient } from '../api/host-client.js' */
/** @import { RequestOptions } from '../api/xrpc.js' */

const SIGN_UP_TOKEN_LIFETIME_SECONDS = 1800;
export const FORMER_HOST_TIMEOUT_MS = 5000;

/** Returns the session at the new host, if the user's account has begun to move. */
export function getDestination() {
  const destination = destinationHost.getSession();
  const { did, hostUrl } = requireSession();
  return destination?.did === did && destination.hostUrl !== hostUrl ? destination : undefined;
}

/** Stores a new session at the new host, and keeps what other tabs have recorded about the move. @param {Session} session */
export function storeDestination(session) {
  const previous = getDestination();
  destinationHost.storeSession({ ...(previous?.hostUrl === session.hostUrl && previous), signatureRequestCount: previous?.signatureRequestCount, ...session });
  const record = readMoveRecord();
  storeMoveRecord({ ...(record?.hostUrl === session.hostUrl && record), hostUrl: session.hostUrl, isBegun: true });
}

/** Whether this browser has begun a move, or the host has signed one, which has been neither completed nor abandoned. */
export async function hasUnfinishedMove() {
  if (getDestination() || readMoveRecord()?.isBegun) return true;
  const status = await callHost('com.atproto.server.checkAccountStatus', { timeoutMs: FORMER_HOST_TIMEOUT_MS }).catch(() => ({}));
  return Boolean(status.hasSignedMove);
}

/** Leaves for the new host's page, where the user creates an inactive account or signs in to an earlier one. @param {string} hostUrl */
export async function startMove(hostUrl) {
  const { did, hostUrl: currentUrl } = requireSession();
  await requireCurrentHost();
  await checkSource();
  if (hostUrl === currentUrl) throw new Error('Your account is already on that host.');
  if (!(await describeAuthorizationServer(hostUrl)).mumble_service_token_supported) {
    throw new Error(`${hostUrl} is not a Mumble host. Move there with the command "mumble account migrate".`);
  }
  const status = await callXrpc(hostUrl, 'com.atproto.sync.getRepoStatus', { parameters: { did } }).catch((error) => {
    if (!hasErrorCode(error, 'RepoNotFound')) throw error;
  });
  const { handles: [sourceHandle = ''], formerHostUrls } = await resolveVerifiedDid(did);
  const record = readMoveRecord();
  // A sign-up at a former host replaces the password, the email address and the handle of the earlier stay.
  const isReturn = formerHostUrls.includes(hostUrl) && !(record?.hostUrl === hostUrl && record.isBegun);
  const server = await callXrpc(hostUrl, 'com.atproto.server.describeServer');
  const parameters = { aud: server.did, lxm: 'com.atproto.server.createAccount', exp: Math.floor(Date.now() / 1000) + SIGN_UP_TOKEN_LIFETIME_SECONDS };
  const { token } = await callHost('com.atproto.server.getServiceAuth', { parameters });
  // With the token, the host's page explains the earlier attempt, and offers no sign-up of another account.
  if (status && status.status !== 'deleted' && !isReturn) return startAuthorization(hostUrl, 'move', { login_hint: did, mumble_service_token: token });
  const [name, email = ''] = await Promise.all([removeHostDomain(sourceHandle), fetchEmail()]);
  storeMoveRecord({ hostUrl, sourceHandle });
  return startAuthorization(hostUrl, 'move', { prompt: 'create', login_hint: name, mumble_service_token: token, mumble_email_hint: email });
}

/** @param {HostClient} host */
const fetchStatus = (host) => host.callMethod('com.atproto.server.checkAccountStatus');

/** Calls a procedure that the host refuses if it is delayed until after a later one. @param {HostClient} host @param {string} nsid @param {RequestOptions} options */
async function callInOrder(host, nsid, options) {
  const { migrationVersion } = await fetchStatus(host);
  return host.callMethod(nsid, { ...options, headers: formatVersionHeader(migrationVersion) });
}

/** Whether the new host has completed the move, even if the account is deactivated now. */
async function hasArrived() {
  const input = { dids: [destinationHost.requireSession().did] };
  const { heads: [head] } = await callXrpc(destinationHost.requireSession().hostUrl, 'social.mumble.sync.getHeads', { input });
  return Boolean(head.active || head.hasArrived);
}

/**
 * Sends the result of download to the new host. It reads migrationVersion before the download, so the host refuses the
 * upload if any tab or device has uploaded or activated since. isSuperseded detects a move that ended before that read.
 * @param {string} nsid @param {() => Promise<object>} download @param {() => Promise<boolean>} isSuperseded
 */
async function transferInOrder(nsid, download, isSuperseded) {
  const message = 'Another tab or device has continued this move. Reload this page, and try again.';
  const { migrationVersion } = await fetchStatus(destinationHost);
  const input = await download();
  if (await isSuperseded()) throw new Error(message);
  await destinationHost.callMethod(nsid, { input, headers: formatVersionHeader(migrationVersion), timeoutMs: TRANSFER_TIMEOUT_MS }).catch((cause) => {
    throw hasErrorCode(cause, 'InvalidSwap') ? new Error(message, { cause }) : cause;
  });
}

/** @param {number} delta */
function addSignatureRequests(delta) {
  destinationHost.updateSession({ signatureRequestCount: (getDestination()?.signatureRequestCount ?? 0) + delta });
}

/** Returns the status at the old host, and throws if a move from there would give up writes. */
async function checkSource() {
  const status = await fetchStatus(currentHost);
  // Only a Mumble host reports this field, and only it stops its writes when it signs a move.
  if (status.lacksCommits === undefined) throw new Error('Your host is not a Mumble host. Move from there with the command "mumble account migrate".');
  if (status.lacksCommits) throw new Error('Your host lost your last changes in a restore, so a move would give them up. Recover from a backup with "mumble account migrate".');
  return status;
}

/** @param {ProgressListener} reportProgress @param {() => Promise<boolean>} isSuperseded See transferInOrder. */
async function copyData(reportProgress, isSuperseded) {
  const [parameters, timeoutMs] = [{ did: requireSession().did }, TRANSFER_TIMEOUT_MS];
  const previousRev = getDestination()?.copy?.rev;
  reportProgress('Copying the repository');
  await checkSource();
  const { rev } = await callHost('com.atproto.sync.getLatestCommit', { parameters });
  await transferInOrder('com.atproto.repo.importRepo', () => sendToHost('com.atproto.sync.getRepo', { parameters, timeoutMs }).then(readRepository), isSuperseded);
  const missingCount = await copyAttachments(reportProgress, isSuperseded);
  await copyUnreferencedBlobs(reportProgress);
  const { activated } = await fetchStatus(currentHost); // A host of the previous release ignores freezeStatus.
  const storedRev = getDestination()?.copy?.rev ?? '';
  if (storedRev !== previousRev && storedRev > rev) return; // Another tab has completed a later copy meanwhile.
  destinationHost.updateSession({ copy: { rev, missingCount, isDeactivated: !activated } });
}

/** Returns the number of files that the old host could not deliver, or that the new one has taken down. @param {ProgressListener} reportProgress @param {() => Promise<boolean>} isSuperseded */
async function copyAttachments(reportProgress, isSuperseded) {
  await transferInOrder('app.bsky.actor.putPreferences', () => callHost('app.bsky.actor.getPreferences'), isSuperseded);
  let [blobCount, missingCount] = [0, 0];
  for await (const { blobs } of iteratePages((cursor) => destinationHost.callMethod('com.atproto.repo.listMissingBlobs', { parameters: { cursor } }))) {
    for (const { cid, recordUri } of blobs) {
      reportProgress(`Copying file ${++blobCount}`);
      const input = await fetchBlob(cid);
      if (!input) missingCount++;
      else await destinationHost.callMethod('com.atproto.repo.uploadBlob', { input, timeoutMs: TRANSFER_TIMEOUT_MS }).catch((cause) => {
        if (!hasErrorCode(cause, 'BlobTakendown')) throw new Error(`The new host did not take the file in ${recordUri}. ${cause.message}`, { cause });
        missingCount++;
      });
    }
  }
  return missingCount;
}

/** Returns the recent uploads that no record refers to yet. An earlier release lists none. @param {HostClient} host */
async function listUnreferencedBlobs(host) {
  const cids = [];
  const fetchPage = (/** @type {string | undefined} */ cursor) => host.callMethod('com.atproto.sync.listBlobs', { parameters: { did: requireSession().did, unreferenced: 'true', cursor } });
  for await (const { unreferenced } of iteratePages(fetchPage)) {
    if (!unreferenced) break;
    cids.push(...unreferenced);
  }
  return cids;
}

/** No record needs such a blob yet, so one that the new host refuses does not stop the move. @param {ProgressListener} reportProgress */
async function copyUnreferencedBlobs(reportProgress) {
  const cids = await listUnreferencedBlobs(currentHost);
  const copiedCids = new Set(cids.length > 0 ? await listUnreferencedBlobs(destinationHost) : []);
  for (const cid of cids.filter((candidate) => !copiedCids.has(candidate))) {
    reportProgress('Copying recent uploads');
    const input = await fetchBlob(cid, 'true');
    if (input) await destinationHost.callMethod('com.atproto.repo.uploadBlob', { input, timeoutMs: TRANSFER_TIMEOUT_MS }).catch((error) => {
      if (!(error instanceof XrpcError && [400, 403, 413].includes(error.status))) throw error;
    });
  }
}

/** An earlier release needs its view for the read state of notifications, so a failure to copy it does not stop the move. */
async function recordReadState() {
  const { seenAt, seenSet } = await callNotifications('listNotifications', { parameters: { limit: 1, includeSeenSet: 'stored' } }).catch(() => ({}));
  if (seenAt) destinationHost.updateSession({ seenAt, seenSet });
}

/** @param {string} token */
async function signMove(token) {
  await checkSource();
  await recordReadState();
  await copyHandleChange();
  const [{ identity, ownKeys }, recommended] = await Promise.all([fetchRotationKeys(), destinationHost.callMethod('com.atproto.identity.getRecommendedDidCredentials')]);
  // Entries that belong to neither host are kept. mumble_move is the last revision of an earlier move, and that of this one is not known yet.
  const input = {
    token,
    rotationKeys: [...new Set([...ownKeys, ...recommended.rotationKeys])],
    alsoKnownAs: [...recommended.alsoKnownAs, ...identity.alsoKnownAs.filter((alias) => !alias.startsWith('at://'))],
    verificationMethods: { ...identity.verificationMethods, atproto_kem: undefined, ...recommended.verificationMethods },
    services: { ...identity.services, mumble_move: undefined, ...recommended.services },
  };
  const { migrationVersion } = await fetchStatus(currentHost);
  addSignatureRequests(1);
  try {
    destinationHost.updateSession({ operation: (await callInOrder(currentHost, 'com.atproto.identity.signPlcOperation', { input })).operation });
  } catch (error) {
    // The refusal may be that of a request that was sent twice, but a signature advances migrationVersion.
    if (hasErrorCode(error, 'InvalidToken') && (await fetchStatus(currentHost)).migrationVersion === migrationVersion) {
      addSignatureRequests(-1);
    }
    const mayBeSigned = isServiceFailure(error) || hasErrorCode(error, 'InvalidToken');
    if (!mayBeSigned || !(await fetchStatus(currentHost).catch(() => ({}))).hasSignedMove) throw error;
    throw new Error('Your host has signed the move, but its answer did not reach this page. That has used up the code, and you cannot post now. Enter a new code to finish the move, or stay on the current host.', { cause: error });
  }
}

/** Whether the directory names the new host. It throws if that names neither host. */
async function isPublished() {
  const { did, hostUrl } = destinationHost.requireSession();
  if ((await resolveDid(did)).hostUrl === hostUrl) return true;
  await requireCurrentHost();
  return false;
}

/** Throws if the move would replace a later copy from an earlier stay, as it can after a restore of the old host. */
async function checkSourceIsNotBehind() {
  const { indexedRecords, repoRev } = await fetchStatus(destinationHost);
  if (indexedRecords > 0 && repoRev > (await checkSource()).repoRev) {
    throw new Error('The new host has a later copy of your account than your current host, so a move would replace it. The command "mumble account migrate" saves that copy, and lets you choose.');
  }
}

/** Throws if the move would replace the last copy of writes that a recovery or a restore has left out. */
async function checkDestinationHasNoLostWrites() {
  const { indexedRecords, repoRev } = await fetchStatus(destinationHost);
  if (indexedRecords > 0 && (await hasLostWrites(destinationHost, repoRev))) {
    throw new Error('The new host has changes that your account lost in a recovery or a restore, so a move would erase them. The command "mumble account migrate" saves them, and then moves.');
  }
}

/** Copies the data while the old host still accepts writes. @param {ProgressListener} reportProgress */
export async function prepareMove(reportProgress) {
  if (await isPublished()) return adoptDestination(); // Another device has moved the account, so this copy would be outdated.
  await destinationHost.callMethod('com.atproto.server.deactivateAccount', { input: { onlyIfMoved: true } });
  await checkSourceIsNotBehind();
  await checkDestinationHasNoLostWrites();
  await copyData(reportProgress, isPublished);
  await copyHandleChange();
}

async function adoptDestination() {
  await adoptSession(destinationHost.requireSession());
  storeMoveRecord(undefined);
  destinationHost.storeSession(undefined);
}

/** Ends the fence. @param {HostClient} host @param {{keepDeactivated?: boolean, minRev?: string, skipPreviousHost?: boolean}} input */
function activateAccount(host, input) {
  return host.callMethod('com.atproto.server.activateAccount', { input });
}

/** Whether the new host offers another signing key than the operation names, as it does once the account has arrived and left. */
async function isOperationOutdated() {
  const { verificationMethods } = await destinationHost.callMethod('com.atproto.identity.getRecommendedDidCredentials');
  return destinationHost.requireSession().operation?.verificationMethods.atproto !== verificationMethods.atproto;
}

/** @param {string} token The old host's confirmation code, unless it has signed already. @param {ProgressListener} reportProgress */
async function publishMove(token, reportProgress) {
  await checkDestinationHasNoLostWrites(); // The account may have stayed there since this browser's first copy.
  if (!destinationHost.requireSession().operation) await signMove(token);
  const { did, operation } = destinationHost.requireSession();
  try {
    // The old host then refuses updateSeen and deactivateAccount, so what is read next is final.
    await callXrpc(requireSession().hostUrl, 'social.mumble.server.fenceAccount', { input: { did, operation, freezeStatus: true } });
    await recordReadState();
    await copyData(reportProgress, isPublished);
    reportProgress('Publishing the move');
    await destinationHost.callMethod('com.atproto.identity.submitPlcOperation', { input: { operation } });
  } catch (cause) {
    if (!hasErrorCode(cause, 'InvalidMove') && !(hasErrorCode(cause, 'InvalidRequest') && (await isOperationOutdated()))) throw cause;
    destinationHost.updateSession({ operation: undefined });
    throw new Error('The move was canceled in the meantime. Reload this page to sign it again.', { cause });
  }
}

/** Does nothing if the account has been in use on the new host, whose state is then newer than the copy. @param {ProgressListener} reportProgress */
async function activateDestination(reportProgress) {
  const [{ copy, operation }, status] = [destinationHost.requireSession(), await fetchStatus(destinationHost)];
  if (!copy || !operation || status.activated) return;
  // The old host may be gone, which must not stop a published move.
  const source = await currentHost.callMethod('com.atproto.server.checkAccountStatus', { timeoutMs: FORMER_HOST_TIMEOUT_MS }).catch(() => ({}));
  // Another device's import can have a later revision too.
  const hasOwnCommit = status.repoRev > copy.rev && status.indexedRecords > 0 && status.repoCommit !== source.repoCommit;
  if (hasOwnCommit || (await hasArrived())) return;
  if (source.activated === false) destinationHost.updateSession({ copy: Object.assign(copy, { isDeactivated: true }) });
  // The new host may have been restored since.
  if (status.expectedBlobs - status.importedBlobs > copy.missingCount) await copyAttachments(reportProgress, hasArrived);
  const activate = () => activateAccount(destinationHost, { minRev: getDestination()?.copy?.rev, skipPreviousHost: true, keepDeactivated: copy.isDeactivated });
  await activate().catch(async (error) => {
    if (!hasErrorCode(error, 'RepoBehind')) throw error;
    await copyData(reportProgress, hasArrived); // A restore has replaced the last import.
    await activate();
  });
}

/** Returns the number of missing files, and the status and credentials on the new host. @param {string} token @param {ProgressListener} reportProgress */
export async function completeMove(token, reportProgress) {
  if (!(await isPublished())) await publishMove(token, reportProgress);
  await activateDestination(reportProgress);
  const { seenAt, seenSet } = destinationHost.requireSession();
  if (seenAt) await destinationHost.callMethod('app.bsky.notification.updateSeen', { input: { seenAt, seenSet } }).catch(() => undefined);
  // The network no longer listens to the old host, so a failure there does no harm. A device that has yet to activate
  // the account would take this deactivation for the owner's.
  if (await hasArrived()) await currentHost.callMethod('com.atproto.server.deactivateAccount', { input: { onlyIfMoved: true } }).catch(() => undefined);
  const [{ copy }, { activated }] = [destinationHost.requireSession(), await fetchStatus(destinationHost)];
  const credentialsText = await describeCredentials(FORMER_HOST_TIMEOUT_MS);
  await adoptDestination();
  return { missingCount: copy?.missingCount ?? 0, isDeactivated: !activated, credentialsText };
}

/** It needs no session at the new host. */
export async function abortMove() {
  if (!getDestination()) await requireCurrentHost();
  else if (await isPublished()) throw new Error('The move has been published, so it can only be completed.');
  const { activated, lacksCommits, hasSignedMove } = await fetchStatus(currentHost);
  const isMumbleHost = lacksCommits !== undefined;
  if (!isMumbleHost && getDestination()?.operation) throw new Error('Your host has signed the move and cannot cancel it, so it can only be completed.');
  // The old host may have signed although this browser has no record of that. It signs no move while it lacks commits.
  if (isMumbleHost && !lacksCommits) {
    await activateAccount(currentHost, { keepDeactivated: !activated }).catch((cause) => {
      if (!hasErrorCode(cause, 'AccountTakedown')) throw cause;
      if (getDestination()?.operation) throw new Error('Your host has signed the move and cannot cancel it while your account is taken down, so it can only be completed.', { cause });
      if (hasSignedMove || getDestination()?.signatureRequestCount) throw new Error('Your host may have signed the move and cannot cancel it while your account is taken down. Complete the move, or try again after the takedown.', { cause });
    });
  }
  const signOut = getDestination() && destinationHost.signOut();
  storeMoveRecord(undefined);
  await signOut;
}
