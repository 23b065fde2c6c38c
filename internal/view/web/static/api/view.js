// Reads from the view that served the page. It receives only service tokens, each valid for one query method.

import { config } from './config.js';
import { callHost, endSessionIfMoved, getSession } from './session.js';
import { XrpcError, callXrpc, hasErrorCode } from './xrpc.js';

const TOKEN_LIFETIME_SECONDS = 1800;
const TOKEN_TIMEOUT_MS = 10_000;
const MIN_REV_TIMEOUT_MS = 3000;
/** Reads stop requiring a write after this time, so a view that never receives it does not delay each one. */
const MIN_REV_LIFETIME_MS = 5 * 60_000;

/** @type {Map<string, Promise<string | undefined>>} By DID and method. */
const tokens = new Map();
/** @type {Promise<Feed[]> | undefined} */
let feeds;

/** Returns undefined if the session has ended. @param {string} key @param {string} nsid */
function getServiceToken(key, nsid) {
  if (!tokens.has(key)) {
    const parameters = { aud: config.viewDid, lxm: nsid, exp: Math.floor(Date.now() / 1000) + TOKEN_LIFETIME_SECONDS };
    tokens.set(key, callHost('com.atproto.server.getServiceAuth', { parameters, timeoutMs: TOKEN_TIMEOUT_MS }).then(
      ({ token }) => token,
      (cause) => {
        tokens.delete(key);
        if (!getSession()) return undefined;
        throw new Error(`Your host did not confirm who you are, so your blocks cannot be applied. Try again, or sign out to read without them. ${cause.message}`, { cause });
      },
    ));
  }
  return tokens.get(key);
}

/** Sends a read that reflects the user's last write, or else emits "staleread". @param {(headers: Record<string, string>) => Promise<any>} send */
async function readOwnWrites(send) {
  const { did, lastWrite } = getSession() ?? {};
  if (lastWrite && Date.now() - lastWrite.timeMs < MIN_REV_LIFETIME_MS) {
    try {
      return await send({ 'Mumble-Min-Rev': `${did}=${lastWrite.rev}`, 'Mumble-Min-Rev-Timeout-Ms': String(MIN_REV_TIMEOUT_MS) });
    } catch (error) {
      if (!hasErrorCode(error, 'NotYet')) throw error;
      dispatchEvent(new Event('staleread'));
    }
  }
  return send({});
}

/** @param {string} nsid @param {QueryParameters} [parameters] */
export async function queryView(nsid, parameters) {
  const session = getSession();
  if (!session) return callXrpc(location.origin, nsid, { parameters });
  const key = `${session.did} ${nsid}`;
  const send = async () => {
    const token = await getServiceToken(key, nsid);
    return readOwnWrites((headers) => callXrpc(location.origin, nsid, { parameters, token, headers }));
  };
  try {
    return await send();
  } catch (error) {
    if (!(error instanceof XrpcError && error.status === 401)) throw error;
    // The token has expired, or the account's key has changed.
    tokens.delete(key);
    await endSessionIfMoved(error);
    return send();
  }
}

/** Calls this view through the host's proxy. @param {string} nsid @param {import('./xrpc.js').RequestOptions} [options] */
export function callThroughHost(nsid, options) {
  return callHost(nsid, { ...options, headers: { 'atproto-proxy': `${config.viewDid}#bsky_appview` } });
}

/** The host stores the read state of notifications. @param {string} method @param {import('./xrpc.js').RequestOptions} [options] */
export function callNotifications(method, options) {
  return callThroughHost(`app.bsky.notification.${method}`, options);
}

/** Returns the feeds that the user can read. */
export async function listFeeds() {
  feeds ??= callXrpc(location.origin, 'app.bsky.feed.getSuggestedFeeds').then((output) => output.feeds);
  const allFeeds = await feeds.catch((error) => {
    feeds = undefined;
    throw error;
  });
  return allFeeds.filter((feed) => !feed.requiresViewer || getSession());
}

/** @param {number} limit @returns {Promise<Profile[]>} */
export async function listSuggestions(limit) {
  return (await queryView('app.bsky.actor.getSuggestions', { limit })).actors;
}

/** Returns the configured hosts, or else those of recently active accounts. @returns {Promise<string[]>} */
export async function listKnownHosts() {
  if (config.hostUrls) return config.hostUrls;
  const statuses = await Promise.all((await listSuggestions(12)).map(({ did }) =>
    callXrpc(location.origin, 'social.mumble.view.getRepoStatus', { parameters: { did } })));
  return [...new Set(statuses.map(({ host }) => host))];
}
