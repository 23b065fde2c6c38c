// Identity resolution. DID documents come from the directory or the DID's own domain, never from the view.

import { verifyOperations } from '../proof/operations.js';
import { config } from './config.js';
import { nameService } from './explanations.js';
import { normalizeServerUrl, parseWebUrl } from './syntax.js';
import { callXrpc, readJson, sendRequest } from './xrpc.js';

/** @param {string} did */
function locateDocument(did) {
  if (/^did:web:[\w.-]+(%3A\d+)?$/.test(did)) {
    return `${normalizeServerUrl(decodeURIComponent(did.slice('did:web:'.length)))}/.well-known/did.json`;
  }
  if (!/^did:plc:[a-z2-7]{24}$/.test(did)) throw new Error(`"${did}" is not a did:plc or did:web identifier.`);
  if (!config.directoryUrl) throw new Error('This view names no directory. Its operator can set --web-directory.');
  return `${config.directoryUrl}/${did}`;
}

/** @param {{alsoKnownAs?: string[]}} identity */
function listHandles({ alsoKnownAs = [] }) {
  return alsoKnownAs.filter((alias) => alias.startsWith('at://')).map((alias) => alias.slice('at://'.length).toLowerCase());
}

/** @param {string} did @returns {Promise<Identity>} */
export async function resolveDid(did) {
  const documentUrl = locateDocument(did);
  const didDocument = await readJson(await sendRequest(documentUrl));
  if (didDocument.id !== did) throw new Error(`${documentUrl} describes ${didDocument.id}, expected ${did}.`);
  /** @param {Record<string, string>[] | undefined} entries @param {string} fragment */
  const findEntry = (entries, fragment) => entries?.find(({ id }) => id === fragment || id === did + fragment);
  const endpoint = findEntry(didDocument.service, '#atproto_pds')?.serviceEndpoint;
  const signingKey = findEntry(didDocument.verificationMethod, '#atproto')?.publicKeyMultibase;
  if (!endpoint || !signingKey) throw new Error(`${documentUrl} lacks a host or a signing key.`);
  return { did, documentUrl, hostUrl: normalizeServerUrl(endpoint), signingKey, handles: listHandles(didDocument) };
}

/** Returns the verified data of each operation of a did:plc, oldest first. @param {string} did */
export async function fetchHistory(did) {
  const url = `${locateDocument(did)}/log`;
  const operations = await readJson(await sendRequest(url));
  if (!Array.isArray(operations)) throw new Error(`${nameService(new URL(url).origin)} did not answer with an operation log. Try again later.`);
  return verifyOperations(did, operations);
}

/**
 * Is resolveDid without trust in the directory. It also returns every handle and host that a did:plc has named.
 * @param {string} did @returns {Promise<Identity & {formerHandles: string[], formerHostUrls: string[]}>}
 */
export async function resolveVerifiedDid(did) {
  if (!did.startsWith('did:plc:')) return { ...(await resolveDid(did)), formerHandles: [], formerHostUrls: [] };
  const [documentUrl, history] = [locateDocument(did), await fetchHistory(did)];
  const head = history[history.length - 1];
  if (!head.endpoint || !head.signingKey) throw new Error(`${did} lacks a host or a signing key.`);
  const [hostUrl, signingKey] = [normalizeServerUrl(head.endpoint), head.signingKey.replace('did:key:', '')];
  const formerHostUrls = history.flatMap(({ endpoint }) => parseWebUrl(endpoint ?? '')?.origin ?? []);
  return { did, documentUrl, hostUrl, signingKey, handles: listHandles(head), formerHandles: history.flatMap(listHandles), formerHostUrls };
}

/** Returns the DID that the view reports for handle. @param {string} handle @returns {Promise<string>} */
export async function resolveHandle(handle) {
  return (await callXrpc(location.origin, 'com.atproto.identity.resolveHandle', { parameters: { handle } })).did;
}

/**
 * Returns the host of a handle or DID. A view can still name another account that claims the same
 * handle, so the user must see the result before a password is sent to it.
 * @param {string} identifier
 */
export async function resolveHost(identifier) {
  if (identifier.startsWith('did:')) return (await resolveDid(identifier)).hostUrl;
  const identity = await resolveDid(await resolveHandle(identifier));
  if (!identity.handles.includes(identifier)) throw new Error(`The view named ${identity.did}, which does not claim ${identifier}.`);
  return identity.hostUrl;
}
