// Authenticated requests. Tokens go only to the host that issued them, and all tabs share them through localStorage.

import { MissingKeyError, sendWithProof } from './dpop.js';
import { refreshTokens, revokeTokens } from './oauth.js';
import { XrpcError, callXrpc, formatXrpcUrl, hasErrorCode, readJson, sendRequest } from './xrpc.js';
/** @import { RequestOptions } from './xrpc.js' */

/** @param {unknown} error */
function isTokenRejection(error) {
  if (hasErrorCode(error, 'AccountDeactivated', 'use_dpop_nonce')) return false;
  return error instanceof MissingKeyError || hasErrorCode(error, 'ExpiredToken', 'InvalidToken', 'invalid_grant') || (error instanceof XrpcError && error.status === 401);
}

/** @param {Session} session @param {string} nsid @param {RequestOptions} [options] */
export function sendWithSession({ hostUrl, oauth, accessJwt: token }, nsid, options = {}) {
  const url = formatXrpcUrl(hostUrl, nsid, options.parameters);
  return oauth ? sendWithProof(oauth.keyId, url, { ...options, token }) : sendRequest(url, { ...options, token });
}

/** One stored session. */
export class HostClient {
  #storageKey;
  /** @type {Promise<void> | undefined} */
  #pendingRefresh;

  /** @param {string} storageKey */
  constructor(storageKey) {
    this.#storageKey = storageKey;
  }

  /** @returns {Session | undefined} */
  getSession() {
    return JSON.parse(localStorage.getItem(this.#storageKey) ?? 'null') ?? undefined;
  }

  requireSession() {
    const session = this.getSession();
    if (!session) throw new Error(this.hasExpired ? 'Your session has ended. Sign in again.' : 'Sign in to do this.');
    return session;
  }

  /** @param {Session | undefined} session */
  storeSession(session) {
    if (session) localStorage.setItem(this.#storageKey, JSON.stringify(session));
    else localStorage.removeItem(this.#storageKey);
    if (session) localStorage.removeItem(`${this.#storageKey}.expired`);
    dispatchEvent(new Event('sessionchange'));
  }

  /** Removes a session that the user has not ended. */
  expireSession() {
    localStorage.setItem(`${this.#storageKey}.expired`, 'true');
    this.storeSession(undefined);
  }

  /** Whether the last session has ended without a sign-out, in any tab. */
  get hasExpired() {
    return !this.getSession() && localStorage.getItem(`${this.#storageKey}.expired`) !== null;
  }

  /** @param {Partial<Session>} fields */
  updateSession(fields) {
    this.storeSession({ ...this.requireSession(), ...fields });
  }

  /** Removes the session from this browser, even if the host then fails to revoke it. */
  async signOut() {
    const { hostUrl, oauth, refreshJwt: token } = this.requireSession();
    this.storeSession(undefined);
    await (oauth ? revokeTokens(oauth, token) : callXrpc(hostUrl, 'com.atproto.server.deleteSession', { method: 'POST', token }));
  }

  /** Replaces the tokens of expired, unless another request or tab has done so. @param {Session} expired */
  async #refreshSession({ hostUrl, oauth, refreshJwt: token }) {
    const isCurrent = () => this.getSession()?.refreshJwt === token;
    if (!isCurrent()) return;
    try {
      const { accessJwt, refreshJwt } = await (oauth ? refreshTokens(oauth, token) : callXrpc(hostUrl, 'com.atproto.server.refreshSession', { method: 'POST', token }));
      if (isCurrent()) this.updateSession({ accessJwt, refreshJwt });
    } catch (error) {
      if (!isTokenRejection(error)) throw error;
      if (isCurrent()) this.expireSession();
    }
  }

  /** @param {string} nsid @param {RequestOptions} [options] */
  async sendRequest(nsid, options) {
    const session = this.requireSession();
    try {
      return await sendWithSession(session, nsid, options);
    } catch (error) {
      if (!isTokenRejection(error)) throw error;
    }
    // A standard host ends an OAuth session whose refresh token two tabs use.
    const refresh = async () => (session.oauth ? navigator.locks.request(this.#storageKey, () => this.#refreshSession(session)) : this.#refreshSession(session));
    await (this.#pendingRefresh ??= refresh().finally(() => (this.#pendingRefresh = undefined)));
    const refreshed = this.getSession();
    if (refreshed?.did !== session.did) throw new Error('Your session has ended. Sign in again.');
    return sendWithSession(refreshed, nsid, options);
  }

  /** @param {string} nsid @param {RequestOptions} [options] */
  async callMethod(nsid, options) {
    return readJson(await this.sendRequest(nsid, options));
  }
}
