// Reads from the view that served the page. It receives only service tokens, each valid for one query method.

import { config } from './config.js';
import { isReadingAsVisitor } from './outage.js';
import { getPosition, mergePosition } from './position.js';
import { loadPreferences } from './preferences.js';
import { callHost, endSessionIfMoved, getSession } from './session.js';
import { parseAtUri } from './syntax.js';
import { discardToken, getServiceToken, prefetchToken } from './tokens.js';
import { confirmWrite } from './unindexed.js';
import { XrpcError, callXrpc, hasErrorCode, readJson, sendXrpc } from './xrpc.js';

const MIN_REV_TIMEOUT_MS = 3000;
const BLOCK_CHECK_TIMEOUT_MS = 2000;
/** Reads stop requiring a write after this time, so a view that never receives it does not delay each one. */
const MIN_REV_LIFETIME_MS = 5 * 60_000;

/** @type {Promise<Feed[]> | undefined} */
let feeds;

/** Lets the feeds open even if the host stops answering before their first read. */
export function prefetchHostAnswers() {
  for (const lxm of ['app.bsky.feed.getTimeline', 'app.bsky.feed.getFeed']) prefetchToken({ aud: config.viewDid, lxm });
  loadPreferences().catch(() => {}); // A page that needs them reports the failure.
}

/**
 * Sends a read that reflects the user's last write and is not older than this tab's last response.
 * If the view cannot promise that, it reads what the view has, and emits "staleread" unless that includes the write.
 * @param {(headers: Record<string, string>) => Promise<Response>} send
 * @param {boolean} [allowsStaleRead] If false, it throws instead.
 */
async function readMonotonically(send, allowsStaleRead = true) {
  const { did, lastWrite } = getSession() ?? {};
  const position = getPosition();
  const minRev = lastWrite && Date.now() - lastWrite.timeMs < MIN_REV_LIFETIME_MS ? lastWrite.rev : '';
  if (!minRev) confirmWrite(lastWrite?.rev);
  try {
    const response = await send({
      ...(position && { 'Mumble-Min-Position': position }),
      ...(minRev && { 'Mumble-Min-Rev': `${did}=${minRev}`, 'Mumble-Min-Rev-Timeout-Ms': String(MIN_REV_TIMEOUT_MS) }),
    });
    if (minRev) confirmWrite(minRev);
    return response;
  } catch (error) {
    if (!allowsStaleRead || !(position || minRev) || !hasErrorCode(error, 'NotYet', 'ServiceUnavailable')) throw error;
  }
  const response = await send({});
  if ((response.headers.get('Atproto-Repo-Rev') ?? '') < minRev) dispatchEvent(new Event('staleread'));
  return response;
}

/** Without this header, the view applies its default labelers. @returns {Promise<Record<string, string>>} */
async function formatLabelerHeader() {
  const subscriptions = config.labelers && (await loadPreferences()).labelersPref?.labelers;
  if (!subscriptions?.length) return {};
  return { 'atproto-accept-labelers': [...(config.defaultLabelers ?? []).map((did) => `${did};redact`), ...subscriptions.map(({ did }) => did)].join() };
}

/**
 * @param {string} nsid @param {QueryParameters} [parameters] @param {string} [generatorDid] The service of a custom feed, which the view passes the token to.
 * @param {{allowsStaleRead?: boolean}} [options] See readMonotonically.
 */
export async function queryView(nsid, parameters, generatorDid, { allowsStaleRead } = {}) {
  const scope = generatorDid ? { aud: generatorDid, lxm: 'app.bsky.feed.getFeedSkeleton' } : { aud: config.viewDid, lxm: nsid };
  const send = async () => {
    const [token, labelerHeader] = await Promise.all([getServiceToken(scope), formatLabelerHeader()]);
    return readJson(await readMonotonically((headers) => sendXrpc(location.origin, nsid, {
      parameters, token, headers: { ...headers, ...labelerHeader }, observeHeaders: mergePosition,
    }), allowsStaleRead));
  };
  try {
    return await send();
  } catch (error) {
    if (!(error instanceof XrpcError && error.status === 401)) throw error;
    if (!getSession()) throw new Error('Sign in to see this.');
    if (isReadingAsVisitor()) throw new Error('This needs your host, which is not answering.');
    // The token has expired, or the account's key has changed.
    discardToken(scope);
    await endSessionIfMoved(error);
    return send();
  }
}

/**
 * Throws if the account, or the author of the post, blocks the user. A page can be older than the block, and a record
 * from then would count once the block ends. A write must not depend on the view, so a failed or late answer allows it.
 * @param {string | StrongRef} subject
 */
export async function checkNotBlocked(subject) {
  const actor = typeof subject === 'string' ? subject : parseAtUri(subject.uri).did;
  if (actor === getSession()?.did) return;
  const nsid = 'app.bsky.actor.getProfile';
  const request = getServiceToken({ aud: config.viewDid, lxm: nsid }).then((token) => callXrpc(location.origin, nsid, { parameters: { actor }, token }));
  const profile = await Promise.race([request.catch(() => undefined), new Promise((resolve) => setTimeout(resolve, BLOCK_CHECK_TIMEOUT_MS))]);
  if (profile?.viewer?.blockedBy) throw new Error('This account has blocked you.');
}

/** Calls this view through the host's proxy. @param {string} nsid @param {import('./xrpc.js').RequestOptions} [options] */
export async function callThroughHost(nsid, options) {
  const headers = { ...options?.headers, 'atproto-proxy': `${config.viewDid}#bsky_appview`, ...(await formatLabelerHeader()) };
  return callHost(nsid, { ...options, headers }).catch((error) => {
    const isOfView = hasErrorCode(error, 'UpstreamFailure', 'UpstreamTimeout', 'MethodNotImplemented');
    throw isOfView ? new XrpcError(location.origin, error.status, error.code, error.serverMessage) : error;
  });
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
  return allFeeds.filter((feed) => !feed.requiresViewer || !isReadingAsVisitor());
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
