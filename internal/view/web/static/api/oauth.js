// The client side of the OAuth profile of AT Protocol. The user enters the password on the host's own page.

import { config } from './config.js';
import { deleteValue } from './database.js';
import { createProofKey, hashText, sendWithProof } from './dpop.js';
import { parseWebUrl } from './syntax.js';
import { XrpcError, hasErrorCode, readJson, sendRequest } from './xrpc.js';

const STORAGE_KEY = 'mumble.authorization';
const CLIENT_ID = location.origin + config.oauth.metadataPath;
const REDIRECT_URI = `${location.origin}/`;

/** Says why only a password can open a session at a host. A host that fails is not such a reason. */
export class OAuthUnavailableError extends Error {}

/** Returns undefined if the server has no such document. @param {string} origin @param {string} name */
async function fetchMetadata(origin, name) {
  try {
    return await readJson(await sendRequest(`${origin}/.well-known/${name}`));
  } catch (error) {
    if (!(error instanceof XrpcError && error.status === 404)) throw error;
  }
}

/** @param {string} hostUrl @returns {Promise<string>} */
export async function findIssuer(hostUrl) {
  return (await fetchMetadata(hostUrl, 'oauth-protected-resource'))?.authorization_servers[0] ?? hostUrl;
}

/** @param {string} hostUrl */
export async function describeAuthorizationServer(hostUrl) {
  if (!isSecureContext) throw new OAuthUnavailableError('OAuth needs this page to be served over HTTPS.');
  const issuer = await findIssuer(hostUrl);
  const server = await fetchMetadata(issuer, 'oauth-authorization-server');
  if (!server) throw new OAuthUnavailableError('This host does not offer OAuth.');
  if (server.issuer !== issuer) throw new Error(`${issuer} calls itself ${server.issuer}. Use that address.`);
  return server;
}

/** @param {string} keyId @param {string} url @param {Record<string, string>} fields */
async function postForm(keyId, url, fields) {
  const input = new Blob([new URLSearchParams({ client_id: CLIENT_ID, ...fields }).toString()], { type: 'application/x-www-form-urlencoded' });
  return readJson(await sendWithProof(keyId, url, { input }));
}

/** Leaves for the host's page. @param {string} hostUrl @param {AuthorizationPurpose} purpose @param {Record<string, string>} fields */
export async function startAuthorization(hostUrl, purpose, fields) {
  const server = await describeAuthorizationServer(hostUrl);
  const pageUrl = parseWebUrl(server.authorization_endpoint);
  if (!pageUrl) throw new Error(`${hostUrl} names no web page for signing in.`);
  const [keyId, state, verifier] = [await createProofKey(), crypto.randomUUID(), crypto.randomUUID() + crypto.randomUUID()];
  const pushed = await postForm(keyId, server.pushed_authorization_request_endpoint, {
    ...fields, response_type: 'code', redirect_uri: REDIRECT_URI, scope: config.oauth.scope, state, code_challenge: await hashText(verifier), code_challenge_method: 'S256',
  }).catch((cause) => {
    const isLocalhostRefused = location.hostname === 'localhost' && hasErrorCode(cause, 'invalid_request'); // By the reference PDS.
    if (!isLocalhostRefused && !hasErrorCode(cause, 'invalid_client', 'invalid_client_metadata')) throw cause;
    throw new OAuthUnavailableError('This host cannot reach this view, which OAuth requires.', { cause });
  });
  const oauth = { keyId, issuer: server.issuer, tokenUrl: server.token_endpoint, revocationUrl: server.revocation_endpoint };
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify({ hostUrl, purpose, oauth, state, verifier }));
  pageUrl.searchParams.set('client_id', CLIENT_ID);
  pageUrl.searchParams.set('request_uri', pushed.request_uri);
  location.assign(pageUrl);
}

/** Returns undefined unless the host's page has just redirected here. @returns {Promise<{purpose: AuthorizationPurpose, session: Session} | undefined>} */
export async function completeAuthorization() {
  const response = new URLSearchParams(location.search);
  if (!response.has('state')) return undefined;
  history.replaceState(null, '', '/');
  const { hostUrl, purpose, oauth, state, verifier } = JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? '{}');
  if (response.get('state') !== state || response.get('iss') !== oauth.issuer) throw new Error('This tab did not start that sign-in. Sign in again.');
  sessionStorage.removeItem(STORAGE_KEY);
  const code = response.get('code');
  if (!code) throw new Error(`${hostUrl} did not sign you in: ${response.get('error_description') ?? response.get('error')}`);
  const tokens = await postForm(oauth.keyId, oauth.tokenUrl, { grant_type: 'authorization_code', code, code_verifier: verifier, redirect_uri: REDIRECT_URI });
  return { purpose, session: { hostUrl, oauth, did: tokens.sub, handle: tokens.sub, accessJwt: tokens.access_token, refreshJwt: tokens.refresh_token } };
}

/** @param {OAuthBinding} oauth @param {string} refreshToken @returns {Promise<Pick<Session, 'accessJwt' | 'refreshJwt'>>} */
export async function refreshTokens({ keyId, tokenUrl }, refreshToken) {
  const tokens = await postForm(keyId, tokenUrl, { grant_type: 'refresh_token', refresh_token: refreshToken });
  return { accessJwt: tokens.access_token, refreshJwt: tokens.refresh_token };
}

/** @param {OAuthBinding} oauth @param {string} token */
export async function revokeTokens({ keyId, revocationUrl }, token) {
  try {
    if (revocationUrl) await postForm(keyId, revocationUrl, { token });
  } finally {
    await deleteValue(keyId);
  }
}
